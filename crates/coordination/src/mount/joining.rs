//! Presenting a mount to a steward, and catching up from its welcome.

#[cfg(test)]
pub(super) mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use tarn_format::{BatchId, DurableBatch, Ino, LooseBatch, WriterId};
use tarn_host::{Link, Moment};

use super::holdings::Holdings;
use super::own_lane::OwnLane;
use super::session::Session;
use super::shared::Shared;
use super::state::State;
use super::view::View;
use super::writer::Writer;
use crate::lease::{Mode, is_leased};
use crate::message::{Heartbeat, Join, Progress, Sender, ToSteward, Watermark, Welcome};
use crate::previews::{News, Preview, Previews};

/// A mount joins only once it has no more than this that is not durable, since all of it may have
/// to go in one message.
const UNDURABLE_BYTES_MAX: usize = Link::MESSAGE_BYTES_MAX / 2;

/// A link on which a [`Join`] has been sent.
pub(super) struct Joining {
    pub(super) link_number: u64,
    pub(super) hosts_steward: bool,
    pub(super) heartbeat: Heartbeat,
    /// The last slot that the join told of.
    pub(super) settled_slot: u64,
}

impl Shared {
    /// Builds the message that tells a steward all that this mount has. `reserved` is the id that
    /// the mount gave itself, if it became steward as a newcomer.
    ///
    /// `None` if the link has been given up. Its task may run on for a moment, and must not mark batches
    /// as offered that the next link knows nothing of.
    pub(super) async fn prepare_join(
        self: &Arc<Self>,
        link_number: u64,
        hosts_steward: bool,
        reserved: Option<WriterId>,
    ) -> Option<(Join, Joining)> {
        self.with_state(|state| self.dispatch(state));
        self.until(|state| {
            if state.link_number != link_number {
                return Some(None);
            }
            let bytes = state.writer.as_ref().map_or(0, |writer| writer.outbox.bytes());
            (bytes <= UNDURABLE_BYTES_MAX)
                .then(|| Some(self.describe(state, link_number, hosts_steward, reserved)))
        })
        .await
    }

    fn describe(
        &self,
        state: &mut State,
        link_number: u64,
        hosts_steward: bool,
        reserved: Option<WriterId>,
    ) -> (Join, Joining) {
        let (mut leases, mut offers) = Default::default();
        if let Some(writer) = &mut state.writer {
            if state.is_leaving {
                // If the mount has asked to leave, the last steward may have given its keys to
                // others without recording that in the head.
                writer.retained = Holdings::default();
            }
            writer.announce_afresh();
            (leases, offers) = (writer.retained.leases().collect(), writer.offer_afresh());
        }
        let lane = state.writer.as_ref().map(|writer| &writer.lane);
        let suspended = state.writer.as_ref().filter(|writer| writer.is_suspended);
        let heartbeat = self.liveness.lock().heartbeat(state.now);
        let join = Join {
            writer: state.writer_id().or(reserved),
            address: self.setup.network.address(),
            epoch: state.epoch,
            number: link_number,
            segments: lane.iter().flat_map(|lane| lane.uncheckpointed_after(0)).collect(),
            progress: state.progress().filter(|_| self.setup.may_store && suspended.is_none()),
            leases,
            offers,
            lapse: state.lapse.clone().filter(|_| !state.may_revive()),
            may_store: self.setup.may_store,
            heartbeat,
            resumed_after: state.writer.as_ref().and_then(|it| it.outbox.redo.resumed_after()),
            testimony: state.uses.testimony(&state.roster),
            suspended_at: suspended.map(|writer| writer.lane.settled_slot()),
            next_index: state.uses.next_index.clone(),
            read_leases_left: state
                .read_leases_end
                .map(|(revision, end)| (revision, end - state.now)),
        };
        let settled_slot = lane.map_or(0, |lane| lane.settled_slot());
        (join, Joining { link_number, hosts_steward, heartbeat, settled_slot })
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
        state.read_lease_max = welcome.read_lease_max.map(|longest| (welcome.epoch, longest));
        // What became durable since the last link broke will never be published to this mount.
        state.taps.clear();
        state.uses.note_welcome(&welcome);
        state.alert(None, Vec::new());
        match welcome.keeps_view {
            true => state.view.previews = Previews::default(),
            false => state.view.reset(&welcome.manifest, &welcome.watermarks),
        }
        let is_listed = |writer| welcome.watermarks.iter().any(|it| it.writer == writer);
        let gone = welcome.published.iter().filter(|it| !is_listed(it.writer));
        state.view.applied.extend(gone.map(|it| (it.writer, it.sequence)));
        let writer = state.writer.get_or_insert_with(|| Writer::new(welcome.writer, welcome.seat));
        assert_eq!(
            writer.id, welcome.writer,
            "a steward welcomes a writer under its own id, or not at all"
        );
        writer.catch_up(&mut state.view, &welcome, joining.settled_slot);
        if writer.is_suspended {
            writer.resume(&mut state.view, &welcome, &self.in_use.locked());
        }
        if writer.outbox.redo.is_pending() && !welcome.knows_reads {
            writer.outbox.redo.meanwhile.note_unknown_reads();
        }
        state.view.add_previews(welcome.previews);
        writer.note_checkpointed(&welcome.watermarks, &self.setup);
        writer
            .lane
            .uncheckpointed_after(joining.settled_slot)
            .for_each(|stored| sender.send(&ToSteward::Stored(stored)));
        for (sequence, news) in writer.unannounced.iter().cloned() {
            sender.send(&ToSteward::Announce { sequence, news });
        }
        if !joining.hosts_steward {
            self.reader.take_noted_reads().for_each(|reads| sender.send(&ToSteward::Reads(reads)));
        }
        if !state.collections.is_empty() {
            sender.send(&ToSteward::CollectGarbage);
        }
        self.nameless.note_welcome(state.now, (welcome.epoch, &welcome.roster), &sender);
        state.shares_lane = welcome.share_lane;
        self.liveness.lock().connect(state.now, sender.clone(), joining.heartbeat);
        self.in_use.tokens.keep_only(&writer.retained);
        state.session = Some(Session {
            sender,
            hosts_steward: joining.hosts_steward,
            has_asked_to_leave: false,
            holdings: std::mem::take(&mut writer.retained).resumed(state.now),
            requests: BTreeMap::new(),
            recalls: Vec::new(),
            grants_seen: 0,
            releasing: Vec::new(),
            valid_until: Moment::default(),
        });
        self.reader.set_epoch(welcome.epoch);
        self.handle_roster(state, welcome.roster);
        state.first_new_writer = None;
        if let Some(hint) = welcome.manifest.trusted_hint().filter(|_| state.is_mounting()) {
            self.reader.follow_hint(hint);
        }
        let index = state.view.index.clone();
        self.setup.host.spawn(async move { index.warm().await }.boxed());
        self.rearm.notify_one();
        self.quicken.notify_one();
        self.progress.notify_waiters();
    }
}

impl State {
    fn progress(&self) -> Option<Progress> {
        let (writer, revision) = self.writer.as_ref().zip(self.liveness.lock().revision())?;
        let mut applied = self.view.applied.clone();
        for BatchId { writer, sequence } in writer.outbox.closed().rev().map(|it| it.loose.batch.id)
        {
            applied.insert(writer, sequence - 1);
        }
        Some(Progress { revision, applied })
    }
}

impl Writer {
    /// Carries on from where the head says that this writer's lane and its batches now stand.
    fn resume(&mut self, view: &mut View, welcome: &Welcome, locked: &BTreeSet<Ino>) {
        let watermark = welcome.watermarks.iter().find(|watermark| watermark.writer == self.id);
        let Watermark { sequence, slot, .. } =
            *watermark.expect("a writer is welcomed once it is listed");
        tracing::info!(writer = self.id.0, sequence, "resuming after the batches that survived");
        // The welcome lists only the keys that were missed during this suspension. That is not
        // enough if steps are left over from an earlier one.
        let missed = welcome.missed.as_ref().filter(|_| !self.outbox.redo.is_pending());
        self.outbox.restart(BatchId { writer: self.id, sequence: sequence + 1 });
        self.outbox.redo.resume(self.id, sequence, locked);
        view.missed =
            missed.filter(|_| self.outbox.redo.is_pending()).map(|it| it.iter().cloned().collect());
        self.unannounced.retain(|(announced, _)| *announced <= sequence);
        (self.lane, self.is_suspended) = (OwnLane::after(slot), false);
    }

    /// The batches that a steward must have before it frees the keys that this writer does not
    /// declare. Those are all that were on offer. If the link broke in the middle of a release, the
    /// batches that were never offered are included too.
    fn offer_afresh(&mut self) -> Vec<LooseBatch> {
        let secrets = self.outbox.closed().filter(|pending| !pending.offered);
        let are_held = (secrets.flat_map(|pending| &pending.loose.batch.changes))
            .all(|(key, _)| !is_leased(key) || self.retained.covers(&key.alone(), Mode::Exclusive));
        self.outbox.closed_mut().for_each(|pending| pending.offered |= !are_held);
        let offered = self.outbox.closed().filter(|pending| pending.offered);
        offered.map(|pending| pending.loose.clone()).collect()
    }

    /// Queues every announcement again, since a new steward knows of no previews, and a batch may
    /// become durable before the steward hears that it has.
    fn announce_afresh(&mut self) {
        let own = (self.outbox.closed().map(|pending| &pending.loose.batch))
            .filter(|batch| batch.id.writer == self.id)
            .map(|batch| {
                (batch.id.sequence, News { previews: Preview::all_in(batch), ..News::default() })
            })
            .filter(|(_, news)| !news.is_empty());
        let all: BTreeMap<_, _> = own.chain(self.unannounced.drain(..)).collect();
        self.unannounced.extend(all);
    }

    /// Brings `view` and the outbox up to date with a welcome. The steward has yet to hear of the
    /// slots after `told_slot`.
    fn catch_up(&mut self, view: &mut View, welcome: &Welcome, told_slot: u64) {
        let mut published: BTreeMap<_, _> = welcome
            .watermarks
            .iter()
            .map(|watermark| (watermark.writer, watermark.sequence))
            .collect();
        for durable in &welcome.tail {
            view.apply_durable(durable);
            published.insert(durable.batch.id.writer, durable.batch.id.sequence);
        }
        // A writer is listed until all its batches are checkpointed.
        let is_published =
            |id: &BatchId| published.get(&id.writer).is_none_or(|last| id.sequence <= *last);
        let ids = self.outbox.closed().map(|pending| pending.loose.batch.id);
        let done: Vec<_> = ids.filter(is_published).collect();
        done.into_iter().for_each(|id| _ = self.outbox.remove(id));
        if !welcome.keeps_view {
            let untold =
                self.lane.uncheckpointed_after(told_slot).flat_map(|stored| stored.batches);
            let is_news = |durable: &DurableBatch| !is_published(&durable.batch.id);
            untold.filter(is_news).for_each(|durable| view.apply_durable(&durable));
            self.outbox.closed().for_each(|pending| _ = view.apply_loose(&pending.loose));
        }
    }
}
