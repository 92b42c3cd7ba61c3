//! The [previews](super::previewing) that have come over one link, of batches that are not yet durable.

use std::collections::BTreeMap;
use std::sync::Arc;

use tarn_format::{Batch, BatchId, Key, Part, WriterId};

use super::listeners::FeedPosition;
use crate::weight::Weight;

/// A new feed begins with all the previews, and must have room for them.
const BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub(super) struct Previews {
    batches: BTreeMap<BatchId, Arc<Batch>>,
    /// The last of them to change each name.
    names: BTreeMap<Key, BatchId>,
    bytes: usize,
}

impl Previews {
    /// Each comes after those that it depends on.
    pub(super) fn in_order(&self) -> Vec<Arc<Batch>> {
        let mut batches = Vec::from_iter(self.batches.values().cloned());
        batches.sort_by_key(|batch| batch.stamp);
        batches
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = &BatchId> {
        self.batches.keys()
    }

    pub(super) fn last_to_change(&self, name: &Key) -> Option<&Batch> {
        Some(&self.batches[self.names.get(name)?])
    }

    fn last_of(&self, writer: WriterId) -> Option<u64> {
        let all = BatchId { writer, sequence: 0 }..=BatchId { writer, sequence: u64::MAX };
        self.batches.range(all).next_back().map(|(id, _)| id.sequence)
    }

    /// Those of `batches` that are new, or none at all if one would pass an earlier batch of its writer. The last is
    /// their sender's own, so once a message has been dropped, so is every later one that could depend on it.
    pub(super) fn sequel(
        &self,
        published: &FeedPosition,
        batches: Vec<Arc<Batch>>,
    ) -> Vec<Arc<Batch>> {
        let (mut lasts, mut sequel, mut bytes) = (BTreeMap::new(), Vec::new(), self.bytes);
        for batch in batches {
            let BatchId { writer, sequence } = batch.id;
            let known = || self.last_of(writer).unwrap_or(published.last_of(writer));
            let last = lasts.entry(writer).or_insert_with(known);
            if sequence > *last {
                bytes += Weight::of(&batch).metadata;
                if sequence > *last + 1 || bytes > BYTES_MAX {
                    return Vec::new();
                }
                *last = sequence;
                sequel.push(batch);
            }
        }
        sequel
    }

    pub(super) fn add(&mut self, batch: Arc<Batch>) {
        self.bytes += Weight::of(&batch).metadata;
        self.names.extend(names_in(&batch).map(|name| (name.clone(), batch.id)));
        self.batches.insert(batch.id, batch);
    }

    pub(super) fn take(&mut self, id: BatchId) -> Option<Arc<Batch>> {
        let batch = self.batches.remove(&id)?;
        self.bytes -= Weight::of(&batch).metadata;
        for name in names_in(&batch) {
            if self.names.get(name) == Some(&id) {
                self.names.remove(name);
            }
        }
        Some(batch)
    }
}

fn names_in(batch: &Batch) -> impl Iterator<Item = &Key> {
    batch.changes.iter().map(|(key, _)| key).filter(|it| matches!(it.part(), Some(Part::Entry(_))))
}
