//! The three ways in which a mount can lose some of what it has.
//!
//! If its link breaks, a mount loses its read lease. If it is suspended, it also loses its leases
//! on keys, and cannot store its changes until it has resumed. If it lapses, it loses those changes,
//! and with them its right to write.

use std::collections::BTreeSet;

use tarn_format::{Ino, WriterId};
use tarn_host::Moment;

use super::deputy::Kept;
use super::doubt::Doubt;
use super::outbox::Loss;
use super::own_lane::OwnLane;
use super::shared::Shared;
use super::state::State;
use super::writer::Writer;
use crate::election::Event;
use crate::message::ToSteward;
use crate::timing::LEASE;

impl State {
    /// Takes all that is in `doubt` for lost. It is kept for as long as a steward's word could change the outcome.
    fn note_losses(&mut self, doubt: Doubt) {
        self.lost.extend(doubt.losses());
        self.lost_changes = doubt.returned_changes();
        self.is_loss_told = doubt.is_told();
        self.lost_commits.extend(doubt.returned_commits());
        self.doubt = Some(doubt).filter(|_| !self.lost_changes.is_empty());
    }

    /// Has `narrow` take the batches that have survived out of the doubt.
    pub(super) fn narrow_doubt(&mut self, narrow: impl FnOnce(&mut Doubt)) {
        let Some(mut doubt) = self.doubt.take() else { return };
        let doubted = BTreeSet::from_iter(doubt.returned_commits());
        self.lost_commits.retain(|commit| !doubted.contains(commit));
        self.lost.values_mut().for_each(|loss| *loss = Loss::Lock);
        narrow(&mut doubt);
        self.note_losses(doubt);
        self.record_standing();
    }

    /// To be called when a steward has answered a heartbeat, since word of a survival comes before that.
    pub(super) fn end_doubt(&mut self) {
        if self.doubt.take().is_none() {
            return;
        }
        // The estate has counted that already.
        self.end_spell();
        if self.needs_asking() {
            tracing::error!(
                "changes that had returned may be lost, so this mount needs `tarn rejoin`"
            );
        } else {
            tracing::warn!("only runs' changes may be lost, so this mount rejoins once they end");
        }
    }

    /// Fails every run.
    pub(super) fn end_spell(&mut self) {
        self.spells.send_modify(|spells| *spells += 1);
    }

    fn unsaved_inodes(&self) -> impl Iterator<Item = Ino> {
        self.writer.iter().flat_map(|writer| writer.outbox.unsaved_inodes())
    }

    /// Whether its outbox has any change that programs may have seen.
    fn has_shown_unsaved(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.outbox.pending_changes().is_some())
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
            if self.setup.may_store && state.has_shown_unsaved() {
                state.end_spell();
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
        let welcomed_in = state.read_lease_max.map(|(epoch, _)| epoch).unwrap_or_default();
        let doubt = state.writer.as_ref().map(|writer| Doubt::of(writer, welcomed_in));
        match (state.lapse.replace(reason.into()), doubt) {
            (None, Some(doubt)) => state.note_losses(doubt),
            (None, None) => state.lost_changes.clear(),
            (Some(_), doubt) => {
                for (ino, loss) in doubt.iter().flat_map(Doubt::losses) {
                    let known = state.lost.entry(ino).or_insert(loss);
                    *known = loss.max(*known);
                }
                state.end_doubt();
                state.end_spell();
            }
        }
        self.in_use.forfeit_stakes();
        state.end_spell_unless_spared(&self.in_use);
        state.alert_to_loss(None);
        tracing::error!(
            "this mount has lapsed, and refuses writes until it rejoins or is mounted again: {reason}"
        );
        for (ino, is_told) in self.in_use.find_staged.get().into_iter().flat_map(|find| find()) {
            state.stop_for(ino, is_told);
        }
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
