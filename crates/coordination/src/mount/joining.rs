//! Presenting a mount to a steward, and catching up from its welcome.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use tarn_format::{Epoch, WriterId};
use tarn_host::Moment;

use super::Shared;
use super::session::Session;
use super::state::{State, Writer};
use crate::lease::Lease;
use crate::message::{Heartbeat, Join, Progress, Sender, ToSteward, Welcome};
use crate::previews::Previews;

/// A link on which a [`Join`] has been sent.
pub(super) struct Joining {
    pub(super) link_number: u64,
    pub(super) hosts_steward: bool,
    pub(super) heartbeat: Heartbeat,
    /// The last slot that the join told of.
    pub(super) settled_slot: u64,
}

impl Shared {
    /// Waits until all that this mount has is durable, and describes it. `reserved` is the id that it gave
    /// itself, if it took over as a newcomer.
    pub(super) async fn prepare_join(
        self: &Arc<Self>,
        link_number: u64,
        hosts_steward: bool,
        reserved: Option<WriterId>,
    ) -> (Join, Joining) {
        let (kept, forgetting) = self.with_state(|state| {
            self.dispatch(state);
            state.forgettings += 1;
            self.setup.kernel.forget_most()
        });
        let shared = self.clone();
        let note_done = move |()| {
            shared.with_state(|state| state.forgettings -= 1);
            shared.progress.notify_waiters();
        };
        self.setup.host.spawn(forgetting.map(note_done).boxed());
        self.until(|state| {
            let is_stored = state.writer.as_ref().is_none_or(|writer| writer.outbox.is_empty());
            (is_stored && state.forgettings == 0).then_some(())
        })
        .await;
        self.with_state(|state| {
            if let Some(writer) = state.writer.as_mut().filter(|_| state.is_leaving) {
                // If it has asked to leave, its keys may have gone to others with no record of that.
                writer.retained = None;
            }
            let leases = state.writer.as_mut().map(|writer| writer.leases_for(state.epoch));
            let lane = state.writer.as_ref().map(|writer| &writer.lane);
            let heartbeat = state.first_heartbeat();
            let join = Join {
                writer: state.writer_id().or(reserved),
                address: self.setup.network.address(),
                epoch: state.epoch,
                number: link_number,
                segments: lane.iter().flat_map(|lane| lane.unfolded_after(0)).collect(),
                progress: state.progress().filter(|_| self.setup.may_store),
                leases: leases.unwrap_or_default(),
                kept,
                lapse: state.lapse.clone().filter(|_| !state.may_revive),
                may_store: self.setup.may_store,
                heartbeat,
            };
            let settled_slot = lane.map_or(0, |lane| lane.settled_slot());
            (join, Joining { link_number, hosts_steward, heartbeat, settled_slot })
        })
    }

    pub(super) fn handle_welcome(
        self: &Arc<Self>,
        state: &mut State,
        welcome: Welcome,
        sender: Sender,
        joining: &Joining,
    ) {
        tracing::info!(epoch = %welcome.epoch, writer = %welcome.writer, "joined the volume");
        state.epoch = welcome.epoch;
        // What became durable since the last link broke will never be published to this mount.
        state.taps.clear();
        match welcome.keeps_view {
            true => state.view.previews = Previews::default(),
            false => state.view.reset(&welcome.manifest, &welcome.marks),
        }
        welcome.tail.iter().for_each(|durable| state.view.apply_durable(durable));
        state.view.add_previews(welcome.previews);

        let writer = state.writer.get_or_insert_with(|| Writer::new(welcome.writer, welcome.seat));
        assert_eq!(
            writer.id, welcome.writer,
            "a steward welcomes a writer under its own id, or not at all"
        );
        writer.note_folded(&welcome.marks, &self.setup);
        writer.lane.note_welcome(state.now, welcome.epoch);
        writer
            .lane
            .unfolded_after(joining.settled_slot)
            .for_each(|stored| sender.send(&ToSteward::Stored(stored)));
        for (sequence, previews) in writer.unannounced.iter().cloned() {
            sender.send(&ToSteward::Announce { sequence, previews });
        }
        if !joining.hosts_steward {
            self.reader.take_noted_reads().for_each(|reads| sender.send(&ToSteward::Reads(reads)));
        }
        if !state.collections.is_empty() {
            sender.send(&ToSteward::CollectGarbage);
        }
        state.shares_lane = welcome.share_lane;
        state.session = Some(Session {
            sender,
            epoch: welcome.epoch,
            hosts_steward: joining.hosts_steward,
            has_asked_to_leave: false,
            holdings: writer.retained.take().map(|(_, holdings)| holdings).unwrap_or_default(),
            requests: BTreeMap::new(),
            recalls: Vec::new(),
            grants_seen: 0,
            releasing: Vec::new(),
            valid_until: Moment::default(),
            heartbeat: joining.heartbeat,
            renewed_for: Moment::default(),
            heard_at: state.now,
        });
        self.reader.set_epoch(welcome.epoch);
        self.handle_roster(state, welcome.roster);
        if let (None, Some(hint)) = (state.lease_until, welcome.manifest.hint) {
            self.reader.follow_hint(hint);
        }
        let index = state.view.index.clone();
        self.setup.host.spawn(async move { index.warm().await }.boxed());
        self.rearm.notify_one();
    }
}

impl State {
    /// For a link that has brought no grant yet.
    pub(super) fn first_heartbeat(&self) -> Heartbeat {
        Heartbeat { sent: self.now.0, in_use: self.is_in_use(), grants_settled: 0 }
    }

    /// A writer with an empty outbox has only durable batches in its view.
    fn progress(&self) -> Option<Progress> {
        let (revision, _) = self.revision.filter(|_| self.writer.is_some())?;
        Some(Progress { revision, applied: self.view.applied.clone() })
    }
}

impl Writer {
    /// The leases that it may bring to the steward of `epoch`.
    ///
    /// Those of one epoch never conflict, so a steward can rebuild its table from what the mounts
    /// say. Older ones might: a steward grants shared leases on a sealed writer's keys before the
    /// head records the seal, and if it dies then, that writer is still listed.
    fn leases_for(&mut self, epoch: Epoch) -> Vec<Lease> {
        self.retained.take_if(|(vouched_in, _)| vouched_in.0 + 1 < epoch.0);
        self.retained.iter().flat_map(|(_, holdings)| holdings.leases()).collect()
    }
}
