//! Keeping the second copies of the mounts on the steward's machine, as its deputy.
//!
//! A deputy neither applies nor stores them. It brings them to the next steward, which takes them for offers.

use std::collections::BTreeMap;

use tarn_format::{BatchId, DurableBatch, LooseBatch};

#[derive(Default)]
pub(super) struct Kept(BTreeMap<BatchId, LooseBatch>);

impl Kept {
    pub(super) fn add(&mut self, batches: Vec<LooseBatch>) {
        self.0.extend(batches.into_iter().map(|loose| (loose.batch.id, loose)));
    }

    /// A copy can arrive after the news that it is durable, and then goes with its writer's next.
    pub(super) fn note_durable(&mut self, batches: &[DurableBatch]) {
        for last in batches.iter().map(|durable| durable.batch.id) {
            let durable = BatchId { sequence: 0, ..last }..=last;
            self.0.extract_if(durable, |_, _| true).for_each(drop);
        }
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = BatchId> {
        self.0.keys().copied()
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.values().map(LooseBatch::size).sum()
    }

    /// Each after all that it depends on.
    pub(super) fn in_order(&self) -> Vec<LooseBatch> {
        let mut batches = Vec::from_iter(self.0.values().cloned());
        batches.sort_by_key(|loose| (loose.batch.stamp, loose.batch.id));
        batches
    }
}
