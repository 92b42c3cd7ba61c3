//! Deciding whether a suspended writer may resume: only if nothing that it had returned or carried is lost.
//!
//! Its own batches that did not survive become offers, if nobody has had their keys (`vacated.rs`). Those whose calls had
//! not returned are void, and their numbers are used again. So when a sealed writer's numbering becomes final, every other
//! sealed writer is given a *cutoff*: the last of those batches that it can rely on.
//!
//! A batch that it carries may have been lost with a maker that is still away. That is *salvaged* on the same condition.

use tarn_format::{BatchId, DurableBatch, LooseBatch, WriterId};

use super::Steward;
use super::peer::Peer;
use super::peers::Peers;
use super::vacated::changes_quota;
use crate::lease::is_leased;
use crate::message::{Join, Refusal, Resumption};

impl Steward {
    /// Judges the `join` of `writer`, all of whose surviving batches are checkpointed. Gives the last batch that it will then
    /// have. `None` while another writer has yet to store a batch that this one was carrying.
    pub(super) fn judge_resumption(
        &self,
        writer: WriterId,
        join: &Join,
    ) -> Option<Result<u64, Refusal>> {
        let Resumption { carried, .. } = join.resumption.as_ref()?;
        let peer = &self.peers[writer];
        let unstored = || carried.iter().filter(|batch| !self.ledger.is_published(**batch));
        let is_on_its_way = |batch: &BatchId| {
            !self.peers[batch.writer].holds_nothing() || self.offers.has_any_of(batch.writer)
        };
        let is_cut_off = carried.iter().any(|batch| peer.is_cut_off_from(*batch));
        if !is_cut_off && unstored().any(is_on_its_way) {
            return None;
        }
        if is_cut_off || unstored().next().is_some() {
            return Some(Err(Refusal::CarriedLost));
        }
        let mut last = self.ledger.watermark(writer).sequence;
        for loose in &join.offers {
            if loose.batch.id.sequence <= last {
                continue;
            }
            let Some(vacated) = self.table.vacated.get(&peer.record.seat) else {
                return Some(Err(Refusal::Unknown));
            };
            let mut keys = loose.batch.changes.iter().map(|(key, _)| key);
            if keys.any(|key| is_leased(key) && vacated.is_taken(key)) {
                return Some(Err(Refusal::Overtaken));
            }
            last = loose.batch.id.sequence;
        }
        Some(Ok(last))
    }

    /// The batches to put back on offer, so that none which the resuming `writer` carries is lost. They include its own
    /// earlier ones, returned or not, on which those may depend.
    pub(super) fn salvage(&self, writer: WriterId, join: &Join) -> Option<Vec<LooseBatch>> {
        let Resumption { carried, outbox, .. } = join.resumption.as_ref()?;
        let mut lost = outbox.clone();
        lost.retain(|loose| !self.ledger.is_published(loose.batch.id));
        lost.truncate(lost.iter().rposition(|loose| loose.batch.id.writer != writer)? + 1);
        let is_unseen = |LooseBatch { batch, .. }: &LooseBatch| {
            let vacated = self.table.vacated.get(&self.peers[batch.id.writer].record.seat);
            let mut keys = batch.changes.iter().map(|(key, _)| key).filter(|key| is_leased(key));
            vacated.is_some_and(|vacated| keys.all(|key| vacated.is_untouched(key)))
        };
        let may_salvage = !carried.iter().any(|batch| self.peers[writer].is_cut_off_from(*batch))
            && lost.iter().all(is_unseen)
            // With nobody to store them, the offers would only be dropped again.
            && self.peers.iter().any(|peer| peer.is_live() && peer.may_store);
        may_salvage.then_some(lost)
    }

    pub(super) fn note_unleased_changes(&mut self, published: &[DurableBatch]) {
        if !self.table.vacated.is_empty() && changes_quota(published) {
            self.table.vacated.clear();
        }
    }
}

impl Peer {
    fn is_cut_off_from(&self, batch: BatchId) -> bool {
        self.cutoffs.iter().any(|last| last.writer == batch.writer && *last < batch)
    }
}

impl Peers {
    /// Notes that no batch of a sealed writer after `last` will ever be stored under its number.
    pub(super) fn note_cutoff(&mut self, last: BatchId) {
        for peer in
            self.iter_mut().filter(|peer| peer.is_sealed() && peer.record.writer != last.writer)
        {
            match peer.cutoffs.iter_mut().find(|known| known.writer == last.writer) {
                Some(known) => *known = last.min(*known),
                None => peer.cutoffs.push(last),
            }
        }
    }
}
