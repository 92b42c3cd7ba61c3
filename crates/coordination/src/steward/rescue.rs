//! Checkpointing during a recovery that cannot end, since a lane cannot be sealed without the fast log.
//!
//! The log may be lost, and the mounts that have joined then have the only copies of their commits. Those can go into the
//! index ahead of the unread lanes if they depend on nothing there. A mount's view holds all that any batch in it depends
//! on. So a view whose batches have all been found *vouches* for each of them.

use std::collections::BTreeMap;

use tarn_format::{BatchId, DurableBatch, WriterId};

use super::chores::Chores;
use super::ledger::Ledger;
use super::{End, Steward};
use crate::timing;

/// The last batch of each writer that a view has.
type Applied = BTreeMap<WriterId, u64>;

impl Steward {
    pub(super) fn advance_rescue(&mut self) -> Result<(), End> {
        let is_stuck =
            self.is_cut_off_from_log || self.peers.iter().any(|peer| peer.has_unreadable_lane);
        let is_at_risk = is_stuck && self.renewal.head().log.is_some();
        let Some(recovery) = self.recovery.as_mut().filter(|_| is_at_risk) else { return Ok(()) };
        if self.now >= recovery.next_rescue_at {
            recovery.next_rescue_at = self.now + timing::RESPITE;
            let views = self.peers.iter().filter_map(|peer| Some(&peer.progress.as_ref()?.applied));
            if are_vouched_for(&recovery.durable, views, &self.ledger) {
                recovery.publish(&mut self.ledger)?;
                self.chores.note_recovered(&self.ledger);
                // Only now does the tail have every batch of the slots that a checkpoint records.
                self.with_chores(Chores::checkpoint_if_needed);
            }
        }
        Ok(())
    }
}

fn are_vouched_for<'a>(
    found: &[DurableBatch],
    views: impl Iterator<Item = &'a Applied>,
    ledger: &Ledger,
) -> bool {
    let mut ids = Vec::from_iter(found.iter().map(|durable| durable.batch.id));
    ids.retain(|id| !ledger.is_published(*id));
    ids.sort_unstable();
    ids.dedup();
    let has_all_through = |(&writer, &sequence): (&WriterId, &u64)| {
        let batches = (1..=sequence).rev().map(|sequence| BatchId { writer, sequence });
        batches.take_while(|id| !ledger.is_published(*id)).all(|id| ids.binary_search(&id).is_ok())
    };
    let whole = Vec::from_iter(views.filter(|view| view.iter().all(has_all_through)));
    ids.iter().all(|id| whole.iter().any(|view| view.get(&id.writer) >= Some(&id.sequence)))
}
