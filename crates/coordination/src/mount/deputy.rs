//! Keeping the second copies of the mounts on the steward's machine, as its deputy.
//!
//! A deputy neither applies nor stores them. It brings them to the next steward, which takes them for offers.

use std::collections::BTreeMap;

use tarn_format::{BatchId, DurableBatch, LooseBatch};

use crate::message::BurstScope;

#[derive(Default)]
pub(super) struct Kept {
    batches: BTreeMap<BatchId, LooseBatch>,
    pub(super) scope: Option<BurstScope>,
}

impl Kept {
    pub(super) fn add(&mut self, batches: Vec<LooseBatch>) {
        self.batches.extend(batches.into_iter().map(|loose| (loose.batch.id, loose)));
    }

    /// A copy can arrive after the news that it is durable, and then goes with its writer's next.
    pub(super) fn note_durable(&mut self, batches: &[DurableBatch]) {
        for last in batches.iter().map(|durable| durable.batch.id) {
            let durable = BatchId { sequence: 0, ..last }..=last;
            self.batches.extract_if(durable, |_, _| true).for_each(drop);
        }
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = BatchId> {
        self.batches.keys().copied()
    }

    pub(super) fn bytes(&self) -> usize {
        self.batches.values().map(LooseBatch::size).sum()
    }

    /// Each after all that it depends on.
    pub(super) fn in_order(&self) -> Vec<LooseBatch> {
        let mut batches = Vec::from_iter(self.batches.values().cloned());
        batches.sort_by_key(|loose| (loose.batch.stamp, loose.batch.id));
        batches
    }
}
