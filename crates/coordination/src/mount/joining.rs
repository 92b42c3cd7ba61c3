//! Presenting a mount to a steward, and catching up from its welcome.

#[cfg(test)]
pub(super) mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use tarn_format::{BatchId, DurableBatch, Levels, LooseBatch, WriterId};
use tarn_host::{Link, Moment};

use super::deputy::Kept;
use super::holdings::Holdings;
use super::session::{Copies, Session};
use super::shared::Shared;
use super::state::State;
use super::view::View;
use super::writer::Writer;
use crate::lease::{Mode, is_leased};
use crate::message::{Heartbeat, Join, Progress, Sender, ToSteward, Welcome};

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
            // A suspended mount can store nothing, and brings only its own batches, which are few enough.
            let storing = state.writer.as_ref().filter(|writer| !writer.is_suspended);
            let bytes = storing.map_or(0, |writer| writer.outbox.bytes());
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
        self.close_batch(state);
        let (mut leases, mut offers, mut resumption) = (Vec::new(), Vec::new(), None);
        if let Some(writer) = state.writer.as_ref().filter(|writer| writer.is_suspended) {
            let request;
            (request, offers) = writer.ask_to_resume();
            resumption = Some(request);
        } else if let Some(writer) = &mut state.writer {
            if state.is_leaving {
                // If the mount has asked to leave, the last steward may have given its keys to
                // others without recording that in the head.
                writer.retained = Holdings::default();
                writer.in_flight.note_shown(&tarn_format::Key::everything());
            }
            (leases, offers) = (writer.retained.leases().collect(), writer.offer_afresh());
        }
        let lane = state.writer.as_ref().map(|writer| &writer.lane);
        // Their maker has them too, so it takes a second fault to lose those that do not fit.
        let bytes = offers.iter().map(LooseBatch::size).sum::<usize>() + state.kept.bytes();
        let brings_kept = self.setup.may_store && bytes <= UNDURABLE_BYTES_MAX;
        let kept = if brings_kept { state.kept.in_order() } else { Vec::new() };
        let heartbeat = self.liveness.lock().heartbeat(state.now);
        let is_at_work = state.writer.as_ref().is_some_and(|writer| !writer.is_suspended)
            && !state.is_mounting()
            && state.doubt.is_none();
        let may_be_selective = is_at_work && self.setup.may_store && !state.wants_all();
        let join = Join {
            open: may_be_selective.then(|| self.in_use.open()),
            writer: state.writer_id().or(reserved),
            address: self.setup.network.address(),
            epoch: state.epoch,
            number: link_number,
            segments: lane.iter().flat_map(|lane| lane.uncheckpointed_after(0)).collect(),
            progress: state.progress().filter(|_| self.setup.may_store && resumption.is_none()),
            leases,
            offers,
            lapse: state.lasting_lapse(&self.in_use),
            kept,
            may_store: self.setup.may_store,
            heartbeat,
            resumption,
            levels: Levels::SPOKEN,
            namespace: self.setup.network.namespace(),
            memoirs: Some(state.memoirs.lock().clone()).filter(|it| !it.is_empty()),
            probed: Some(self.setup.store.probed()).filter(|it| !it.is_empty()),
            first_writer: state.first_writer,
            doubted: state.doubt.as_ref().map(|doubt| doubt.last_returned),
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
        mut welcome: Welcome,
        sender: Sender,
        joining: &Joining,
    ) {
        tracing::info!(epoch = %welcome.epoch, writer = %welcome.writer, "joined the volume");
        state.epoch = welcome.epoch;
        state.first_writer.get_or_insert(welcome.writer);
        state.memoirs.lock().retain(|epoch, _| *epoch >= welcome.epoch);
        // A steward that is still in office has had its offers stored. Otherwise no fsync may say that they were.
        let dropped = std::mem::take(&mut state.dropped);
        if state.read_lease_max.is_none_or(|(epoch, _)| epoch != welcome.epoch) {
            dropped.into_iter().for_each(|ino| state.note_earlier_loss(ino, false));
        }
        state.read_lease_max = Some((welcome.epoch, welcome.read_lease_max));
        state.narrow_doubt(|doubt| doubt.note_welcome(&welcome));
        state.restart_feeds(&welcome);
        // The steward now has these on offer.
        state.kept = Kept::default();
        state.alert(None, Vec::new());
        if !welcome.keeps_view {
            state.view.reset(&welcome.manifest, &welcome.watermarks);
        }
        if let Some(selection) = &mut welcome.selection {
            tracing::debug!(
                excerpts = selection.excerpts.len(),
                "this mount joins as a selective one"
            );
            state.view.is_partial = true;
            selection.excerpts.drain(..).for_each(|excerpt| state.view.apply_excerpt(excerpt));
        }
        let writer = state.writer.get_or_insert_with(|| Writer::new(welcome.writer, welcome.seat));
        assert_eq!(
            writer.id, welcome.writer,
            "a steward welcomes a writer under its own id, or not at all"
        );
        let estate = state.estate.clone();
        let resumption = estate.together();
        let inherited = std::mem::take(&mut writer.inherited_through);
        if !writer.is_suspended {
            // Programs can see those changes from now on.
            writer.outbox.promised = writer.outbox.promised.max(inherited);
        }
        let is_whole = !writer.is_suspended || writer.resume(&welcome);
        state.record_writer();
        state.record_standing();
        drop(resumption);
        if !is_whole {
            return self.lapse(state, "a change was lost after its call had given up waiting");
        }
        let writer = state.writer.as_mut().expect("just seen");
        writer.catch_up(&mut state.view, &welcome, joining.settled_slot);
        writer.note_checkpointed(&welcome.watermarks, &self.setup);
        writer
            .lane
            .uncheckpointed_after(joining.settled_slot)
            .for_each(|stored| sender.send(&ToSteward::Stored(stored)));
        self.in_use.tell_of_all().inspect(|open| sender.send(open));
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
            has_awaited_answers: None,
            awaits_checkpoint: false,
            is_selective: welcome.selection.is_some(),
            wants_all: false,
            has_watches: false,
            previews: Default::default(),
            previewed_ticket: None,
            copies: Copies::default(),
            paused_until: Moment::default(),
            holdings: std::mem::take(&mut writer.retained).resumed(state.now),
            requests: BTreeMap::new(),
            recalls: Vec::new(),
            grants_seen: 0,
            releasing: Vec::new(),
            valid_until: Moment::default(),
        });
        self.reader.set_epoch(welcome.epoch);
        self.handle_roster(state, welcome.roster);
        state.dead.iter().for_each(|writer| state.send(&ToSteward::Died(*writer)));
        state.missing.iter().for_each(|writer| state.send(&ToSteward::Missing(*writer)));
        state.start_copying();
        state.say_if_all_is_wanted();
        state.first_new_writer = None;
        if let Some(hint) =
            welcome.manifest.trusted_hint().filter(|_| state.is_mounting() && !state.has_woken())
        {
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
        (!self.view.is_partial).then_some(Progress { revision, applied })
    }
}

impl Writer {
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

    /// Brings `view` and the outbox up to date with a welcome. The steward has yet to hear of the
    /// slots after `told_slot`.
    fn catch_up(&mut self, view: &mut View, welcome: &Welcome, told_slot: u64) {
        welcome.tail.iter().for_each(|durable| view.apply_durable(durable));
        let is_published = welcome.publishes();
        let ids = self.outbox.closed().map(|pending| pending.loose.batch.id);
        let done: Vec<_> = ids.filter(|id| is_published(*id)).collect();
        done.into_iter().for_each(|id| _ = self.outbox.remove(id));
        if !welcome.keeps_view {
            let untold =
                self.lane.uncheckpointed_after(told_slot).flat_map(|stored| stored.batches);
            let is_news = |durable: &DurableBatch| !is_published(durable.batch.id);
            untold.filter(is_news).for_each(|durable| view.apply_durable(&durable));
            self.outbox.closed().for_each(|pending| _ = view.apply_loose(&pending.loose));
        }
    }
}
