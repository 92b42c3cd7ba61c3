//! The three ways in which a mount can lose some of what it has.
//!
//! If its link breaks, a mount loses its read lease. If it is suspended, it also loses its leases
//! on keys, and cannot store its changes until it has resumed. If it lapses, it loses those changes,
//! and with them its right to write.

use tarn_format::{BatchId, Ino, WriterId};
use tarn_host::Moment;

use super::deputy::Kept;
use super::outbox::Loss;
use super::own_lane::OwnLane;
use super::shared::Shared;
use super::state::{Doubt, State};
use super::writer::Writer;
use crate::election::Event;
use crate::message::ToSteward;
use crate::timing::LEASE;

impl State {
    fn note_lost_changes(&mut self) {
        let outbox = self.writer.as_ref().map(|writer| &writer.outbox);
        self.lost_changes = outbox.iter().flat_map(|it| it.returned_changes()).collect();
        self.lost_commits.extend(outbox.iter().flat_map(|it| it.returned_commits()));
        let welcomed_in = self.read_lease_max.map(|(epoch, _)| epoch).unwrap_or_default();
        self.doubt = outbox.filter(|_| !self.lost_changes.is_empty()).map(|outbox| {
            let writer = outbox.open_id().writer;
            let has_carried = outbox.closed().any(|it| it.loose.batch.id.writer != writer);
            Doubt {
                last_returned: BatchId { writer, sequence: outbox.promised },
                carried_in: has_carried.then_some(welcomed_in),
                is_last: outbox.promised + 1 >= outbox.open_id().sequence,
            }
        });
    }

    pub(super) fn note_survival(&mut self, batch: BatchId) {
        let welcomed_in = self.read_lease_max.map(|(epoch, _)| epoch);
        let doubt = self.doubt.filter(|it| it.last_returned == batch);
        let Some(Doubt { carried_in, is_last, .. }) = doubt else { return };
        if carried_in.is_none() || carried_in == welcomed_in {
            (self.lost_changes, self.doubt) = Default::default();
            if is_last {
                self.lost.values_mut().for_each(|loss| *loss = Loss::Lock);
            }
        }
        self.record_standing();
    }

    /// To be called when a steward has answered a heartbeat, since word of a survival comes before that.
    pub(super) fn end_doubt(&mut self) {
        if self.doubt.take().is_some() {
            tracing::error!(
                "changes that had returned may be lost, so this mount needs `tarn rejoin`"
            );
        }
    }

    fn unsaved_inodes(&self) -> impl Iterator<Item = Ino> {
        let losses = self.writer.iter().flat_map(|writer| writer.outbox.losses());
        losses.filter(|(_, loss)| *loss > Loss::Lock).map(|(ino, _)| ino)
    }
}

impl Shared {
    /// Gives up the link, or stops polling. What is not durable now goes to this mount's own lane.
    pub(super) fn disconnect(&self, state: &mut State) {
        state.view.tell_replica(|replica| replica.void_all());
        state.link_number += 1;
        state.polling = None;
        self.liveness.lock().disconnect();
        self.quicken.notify_one();
        if let (Some(session), Some(writer)) = (state.session.take(), &mut state.writer) {
            if self.setup.may_store {
                writer.retained = session.holdings;
            } else {
                // A read-only mount cannot store the batches that it carries, so it drops them,
                // along with the leases that they came with.
                writer.outbox.abandon_carried();
            }
        }
        state.watches.clear();
        self.rearm.notify_one();
        self.progress.notify_waiters();
    }

    /// Stops using the lane and the leases of `writer`, which is sealed, and asks to resume.
    pub(super) fn suspend(&self, state: &mut State, writer: WriterId) {
        if !self.setup.may_store || state.is_leaving {
            return self.expire(state, writer);
        }
        let is_news = |current: &Writer| current.id == writer && !current.is_suspended;
        if !state.writer.as_ref().is_some_and(is_news) {
            return;
        }
        tracing::warn!(%writer, "this mount has been suspended, and will ask to resume");
        self.disconnect(state);
        self.close_batch(state);
        // The steward that has sealed this mount may have voided them, and their numbers will be used again.
        state.kept = Kept::default();
        let estate = state.estate.clone();
        let _whole = estate.together();
        let writer = state.writer.as_mut().expect("just seen");
        writer.promised_by_suspension = writer.outbox.promised;
        writer.lane = OwnLane::after(writer.lane.settled_slot());
        writer.retained = Default::default();
        (writer.is_suspended, writer.suspensions) = (true, writer.suspensions + 1);
        state.record_writer();
        self.tell_election(Event::Restart);
    }

    /// Carries on as a new writer, since the id of `writer` is no longer kept for it.
    pub(super) fn expire(&self, state: &mut State, writer: WriterId) {
        if state.writer_id() == Some(writer) {
            self.lose_id(state, "it was suspended, and did not come back within its lease");
        }
    }

    /// Carries on as a new writer, which has lapsed for `reason` if the old one had anything to lose.
    pub(super) fn lose_id(&self, state: &mut State, reason: &str) {
        // Within its lease, changes that a mount has already stored do not make it lapse; only what it still holds does.
        let renewed_at = self.liveness.lock().renewed_at();
        let as_of = renewed_at.filter(|at| state.now - *at > LEASE).unwrap_or(state.now + LEASE);
        if self.holds_write_lease(state, as_of) {
            self.lapse(state, reason);
        } else {
            let writer = state.writer_id().unwrap_or_default();
            tracing::info!(%writer, "this mount's lane has ended, and it had nothing to lose");
            let open = self.in_use.open_among(state.unsaved_inodes());
            state.dropped.extend(open);
            let has_shown_any = |writer: &Writer| writer.outbox.pending_changes().is_some();
            if self.setup.may_store && state.writer.as_ref().is_some_and(has_shown_any) {
                state.spells.send_modify(|spells| *spells += 1);
            }
            self.start_afresh(state);
        }
    }

    /// Whether a program may yet sync a file that it has reached through a change which this mount carries. Working
    /// directories are not known, so any change of paths counts.
    pub(super) fn may_rely_on_carried(&self, state: &State) -> bool {
        state.writer.as_ref().is_some_and(|writer| writer.outbox.has_waypoint())
            || !self.in_use.open_among(state.unsaved_inodes()).is_empty()
    }

    /// Whether this mount has a write lease to lose: it has unsaved changes, locks or files open
    /// for writing, or it changed something in the lease's length before `as_of`. Expendable changes do not count.
    pub(super) fn holds_write_lease(&self, state: &State, as_of: Moment) -> bool {
        let has_unsaved = state.writer.as_ref().is_some_and(|it| it.outbox.has_own());
        let has_changed = state.changed_at.is_some_and(|at| as_of - at < LEASE);
        state.lapse.is_none() && (has_unsaved || has_changed || self.in_use.has_stakes())
    }

    pub(super) fn lapse(&self, state: &mut State, reason: &str) {
        if state.lapse.is_none() {
            state.note_lost_changes();
        }
        state.lapse = Some(reason.into());
        state.spells.send_modify(|spells| *spells += 1);
        self.in_use.forfeit_stakes();
        state.alert_to_loss(None);
        for (ino, loss) in state.writer.iter().flat_map(|writer| writer.outbox.losses()) {
            state.lost.entry(ino).and_modify(|known| *known = loss.max(*known)).or_insert(loss);
        }
        tracing::error!(
            "this mount has lapsed, and refuses writes until it rejoins or is mounted again: {reason}"
        );
        self.start_afresh(state);
    }

    fn start_afresh(&self, state: &mut State) {
        let estate = state.estate.clone();
        let forfeit = estate.together();
        state.abandon_lane();
        state.dead.extend(state.writer.take().map(|writer| writer.id));
        state.record_writer();
        state.record_standing();
        drop(forfeit);
        state.send(&ToSteward::Forfeit);
        state.kept = Kept::default();
        self.disconnect(state);
        self.tell_election(Event::Restart);
    }
}
