//! Deciding whether a suspended writer may resume: only if nothing that it had returned or carried is lost.
//!
//! Its own batches that did not survive become offers, if nobody has had their keys (`vacated.rs`). Those whose calls had
//! not returned are void, and their numbers are used again. So when a sealed writer's numbering becomes final, every other
//! sealed writer is given a *cutoff*: the last of those batches that it can rely on.

use tarn_format::{BatchId, DurableBatch, QuotaKey, WriterId};

use super::Steward;
use super::peers::Peers;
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
        let (peer, mut is_undecided) = (&self.peers[writer], false);
        for batch in carried {
            let is_cut_off =
                |last: &BatchId| last.writer == batch.writer && last.sequence < batch.sequence;
            let is_stored = self.ledger.is_published(*batch);
            let is_stranded = || {
                self.peers[batch.writer].holds_nothing() && !self.offers.has_any_of(batch.writer)
            };
            if peer.cutoffs.iter().any(is_cut_off) || (!is_stored && is_stranded()) {
                return Some(Err(Refusal::CarriedLost));
            }
            is_undecided |= !is_stored;
        }
        if is_undecided {
            return None;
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

    /// Every change reads the quota, with no lease. One that was made without a quota would be missing from its count.
    pub(super) fn note_unleased_changes(&mut self, published: &[DurableBatch]) {
        let mut changes = published.iter().flat_map(|durable| &durable.batch.changes);
        let limits = QuotaKey::Limits.key();
        if !self.table.vacated.is_empty() && changes.any(|(key, _)| *key == limits) {
            self.table.vacated.clear();
        }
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
