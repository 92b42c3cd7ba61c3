//! Keeping a suspended writer listed for the length of a write lease, so that it can resume.
//!
//! A *suspended* writer holds no leases, but stays listed in the head. That keeps its id, its seat, its locks
//! and the packs that it has uploaded, and no orphan is reclaimed meanwhile. If it asks to resume, and may,
//! its lane is opened again beyond the seal, and it is welcomed like any other mount.

use std::time::Duration;

use tarn_format::{BatchId, Garbage, WriterId};

use super::job::Applicant;
use super::peer::{Peer, Standing};
use super::{End, Steward};
use crate::lane::{RESUMPTION_GAP, slots_beyond_seal};
use crate::message::ToMount;
use crate::timing;

impl Steward {
    /// Takes the join of a writer that does not know that it has been evicted.
    ///
    /// Without the fast log no seal can be written, and the writer's memory may have the only copy of its lane. So it is
    /// then taken back with its leases, as a successor would take it. If a seal has landed after all, it meets that.
    pub(super) fn handle_return(
        &mut self,
        writer: WriterId,
        applicant: Applicant,
    ) -> Result<(), End> {
        let peer = &self.peers[writer];
        if !self.may_take_back(peer) {
            applicant.sender.send(&ToMount::Suspended);
        } else if self.is_cut_off_from_log || peer.has_unreadable_lane {
            tracing::info!(%writer, "taking back a mount whose lane cannot be sealed");
            self.table.vacated.remove(&peer.record.seat);
            return self.attach(writer, applicant);
        }
        // With no answer, it joins again in a moment.
        Ok(())
    }

    /// Whether the eviction of `peer` may yet be given up, so that it must not be told to drop its leases.
    pub(super) fn may_take_back(&self, peer: &Peer) -> bool {
        self.renewal.head().log.is_some() && !peer.is_sealed() && !peer.is_dead
    }

    /// Takes the join of a listed writer that was suspended when its lane had reached `slot`.
    pub(super) fn handle_resumption(
        &mut self,
        writer: WriterId,
        slot: u64,
        applicant: Applicant,
    ) -> Result<(), End> {
        if self.peers[writer].is_live() {
            if self.ledger.watermark(writer).slot >= slot + RESUMPTION_GAP {
                // Its lane has been opened again already, and the welcome was lost.
                return self.attach(writer, applicant);
            }
            // The writer has met a seal that no head records, written by a deposed steward, and has
            // stopped using its lane.
            self.seal(writer, "it has asked to resume");
        }
        let peer = &mut self.peers[writer];
        peer.last_join = applicant.join.number;
        peer.resumption = Some(applicant);
        self.broadcast_roster();
        Ok(())
    }

    /// Lets a suspended writer resume, or gives it up, if the time for either has come.
    pub(super) fn advance_suspension(&mut self, writer: WriterId) -> Result<(), End> {
        let peer = &self.peers[writer];
        if peer.is_dead {
            self.give_up(writer);
            return Ok(());
        }
        if let Some(applicant) = &peer.resumption {
            // Only once its lane is checkpointed is it certain which of the writer's batches have
            // survived.
            let is_certain =
                self.chores.is_checkpointed_for_good(&peer.record, &self.ledger, &self.offers);
            match is_certain.then(|| self.judge_resumption(writer, &applicant.join)).flatten() {
                Some(Ok(last)) => self.resume(writer, last)?,
                Some(Err(refusal)) => {
                    if let Some(lost) = self.salvage(writer, &applicant.join) {
                        tracing::info!(%writer, "salvaging the batches that a suspended mount carries");
                        self.take_offers(None, lost);
                        return Ok(());
                    }
                    tracing::info!(%writer, "a suspended mount may not resume: {refusal}");
                    applicant.sender.send(&ToMount::Refused(refusal));
                    self.give_up(writer);
                }
                None => {}
            }
            return Ok(());
        }
        // A mount that is thought to have crashed is given up early if it is in the way: of a
        // collection, of closing the volume, or of a newcomer that needs its seat.
        let is_in_the_way =
            self.chores.is_urgent() || self.retirement.is_some() || !self.lobby.is_empty();
        let has_ignored_knock =
            peer.is_long_silent && self.renewal.waited(self.now, peer.heard_at) > timing::GRACE;
        let is_out_of_time = self.silence_of(peer) > timing::LEASE + timing::GRACE;
        // A mount cannot ask to resume while the store is down, which only a swap's absence shows.
        let is_overdue = (has_ignored_knock || is_out_of_time) && self.renewal.is_recent(self.now);
        if is_overdue || (self.may_give_up_early(peer) && is_in_the_way) {
            tracing::debug!(%writer, "a suspended mount has not come back");
            self.give_up(writer);
        } else if is_in_the_way && peer.job.is_none() {
            self.summon(writer, Duration::ZERO);
        }
        Ok(())
    }

    /// How much of its write lease a suspended writer has used up. A vanished machine's locks must end, though stewards keep dying.
    pub(super) fn silence_of(&self, peer: &Peer) -> Duration {
        peer.earlier_silence + self.renewal.waited(self.now, peer.heard_at)
    }

    fn give_up(&mut self, writer: WriterId) {
        let peer = &mut self.peers[writer];
        (peer.standing, peer.resumption) = (Standing::Ended, None);
        self.table.vacated.remove(&peer.record.seat);
        self.peers.revivable.push(writer);
        self.broadcast_roster();
    }

    /// Tells the mounts once the head has dropped a writer that was given up, which ends its locks.
    pub(super) fn advance_giving_up(&mut self) {
        let (head, before) = (self.renewal.head(), self.peers.revivable.len());
        self.peers.revivable.retain(|writer| head.member(*writer).is_some());
        if self.peers.revivable.len() < before {
            self.broadcast_roster();
        }
    }

    /// The writer's batches up to `last` have survived, or are among its join's offers.
    fn resume(&mut self, writer: WriterId, last: u64) -> Result<(), End> {
        tracing::info!(%writer, "opening a suspended mount's lane again");
        let revision = self.renewal.record_promptly();
        self.peers.note_cutoff(BatchId { writer, sequence: last });
        let peer = &mut self.peers[writer];
        self.table.vacated.remove(&peer.record.seat);
        let applicant = peer.resumption.take().expect("it has asked to resume");
        let last_slot = peer.record.end.take().expect("it was sealed").last_slot;
        peer.record.checkpointed_slot = last_slot + RESUMPTION_GAP;
        peer.recorded_in = revision;
        self.ledger.admit(&peer.record);
        // The seal can now be deleted, since the writer has said that it will acknowledge nothing
        // more from its old slots.
        let slots = vec![(writer, last_slot + 1..slots_beyond_seal(last_slot).end)];
        self.chores.garbage.add(revision, Garbage { slots, objects: Vec::new() });
        self.attach(writer, applicant)
    }
}
