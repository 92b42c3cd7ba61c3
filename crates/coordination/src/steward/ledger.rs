//! The durable batches that are not yet in the index, in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tarn_format::{BatchId, DurableBatch, Member, ObjectId, QuotaKey, WriterId};

use super::omissions::Omissions;
use crate::message::{Stored, Watermark};
use crate::weight::Weight;

/// A decoded key costs several times its stored size.
const METADATA_WEIGHT: usize = 8;
/// So many of the writers that have been dismissed are remembered.
const DISMISSED_MAX: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Ledger {
    /// How far each listed writer's batches are published, and its lane is known.
    watermarks: BTreeMap<WriterId, Watermark>,
    /// The last durable batches of the writers that this steward has dismissed, oldest first.
    dismissed: VecDeque<Watermark>,
    /// The batches that have been published, each after all that it depends on.
    tail: Vec<DurableBatch>,
    /// The segments that hold second copies of the tail's batches.
    copies: Vec<(BatchId, ObjectId)>,
    totals: Totals,
    pub(super) omissions: Omissions,
}

/// Of the tail.
#[derive(Debug, Default)]
struct Totals {
    weight: Weight,
    metadata_size: usize,
    changes_accounts: bool,
}

/// A batch or a slot came before its predecessor, so something has been lost.
#[derive(Debug, thiserror::Error)]
#[error("writer {0}'s history has a gap: an object of some lane has been lost")]
pub(super) struct Gap(WriterId);

impl Watermark {
    pub(crate) fn checkpointed(member: &Member) -> Self {
        Self {
            writer: member.writer,
            sequence: member.checkpointed_sequence,
            slot: member.checkpointed_slot,
        }
    }
}

impl Ledger {
    pub(super) fn admit(&mut self, member: &Member) {
        self.watermarks.insert(member.writer, Watermark::checkpointed(member));
    }

    /// From now on, late copies of `writer`'s batches are ignored.
    pub(super) fn dismiss(&mut self, writer: WriterId) {
        self.dismissed.extend(self.watermarks.remove(&writer));
        if self.dismissed.len() > DISMISSED_MAX {
            self.dismissed.pop_front();
        }
    }

    /// The last of its writer's batches up to `batch` that is known to be durable, even if that writer has been dismissed.
    pub(super) fn last_survivor(&self, batch: BatchId) -> Option<BatchId> {
        let mut known = self.watermarks.values().chain(&self.dismissed);
        let last = known.find(|it| it.writer == batch.writer)?.sequence;
        Some(BatchId { sequence: last.min(batch.sequence), ..batch })
    }

    pub(super) fn watermark(&self, writer: WriterId) -> Watermark {
        self.watermarks[&writer]
    }

    pub(super) fn watermarks(&self) -> Vec<Watermark> {
        self.watermarks.values().copied().collect()
    }

    /// How far each writer is checkpointed once only the tail's first `count` batches are.
    ///
    /// No segment with any copy of a later batch is, since a mount may be reading that batch's chunks there.
    pub(super) fn watermarks_after(&self, count: usize) -> Vec<Watermark> {
        let mut watermarks = self.watermarks.clone();
        let later = &self.tail[count..];
        for BatchId { writer, sequence } in later.iter().map(|durable| durable.batch.id) {
            watermarks.entry(writer).and_modify(|it| it.sequence = it.sequence.min(sequence - 1));
        }
        let copies = self.copies_of(later).map(|(_, segment)| segment);
        for segment in later.iter().map(|durable| durable.segment).chain(copies) {
            if let ObjectId::Segment { writer, slot } = segment {
                watermarks.entry(writer).and_modify(|it| it.slot = it.slot.min(slot - 1));
            }
        }
        watermarks.into_values().collect()
    }

    fn copies_of(&self, batches: &[DurableBatch]) -> impl Iterator<Item = (BatchId, ObjectId)> {
        let ids = BTreeSet::from_iter(batches.iter().map(|durable| durable.batch.id));
        self.copies.iter().copied().filter(move |(batch, _)| ids.contains(batch))
    }

    /// Whether the index holds all that is known of `member`'s lane and batches.
    pub(super) fn is_checkpointed(&self, member: &Member) -> bool {
        self.watermark(member.writer) == Watermark::checkpointed(member)
    }

    pub(super) fn tail(&self) -> &[DurableBatch] {
        &self.tail
    }

    pub(super) fn tail_and_omissions(&mut self) -> (&[DurableBatch], &mut Omissions) {
        (&self.tail, &mut self.omissions)
    }

    /// Roughly the bytes that the tail takes up, in lanes and in memory.
    pub(super) fn tail_weight(&self) -> usize {
        self.totals.weight.chunks + self.totals.metadata_size * METADATA_WEIGHT
    }

    /// The same as a mount counts it, to decide whether its writers should wait.
    pub(super) fn weight(&self) -> Weight {
        self.totals.weight
    }

    pub(super) fn changes_accounts(&self) -> bool {
        self.totals.changes_accounts
    }

    pub(super) fn take_checkpointed(&mut self, count: usize) -> Vec<DurableBatch> {
        let uncheckpointed = self.tail.split_off(count);
        self.copies = self.copies_of(&uncheckpointed).collect();
        self.totals = Totals::default();
        uncheckpointed.iter().for_each(|durable| self.totals.add(durable));
        let mut needless = self.omissions.note_checkpoint(uncheckpointed.len());
        needless.extend(std::mem::replace(&mut self.tail, uncheckpointed));
        needless
    }

    /// Notes slots of `writer`'s lane, and returns the batches of those that are news.
    pub(super) fn advance_lane(
        &mut self,
        writer: WriterId,
        slots: Vec<Stored>,
    ) -> Result<Vec<DurableBatch>, Gap> {
        let watermark =
            self.watermarks.get_mut(&writer).expect("only a listed writer's lane is read");
        let mut batches = Vec::new();
        for stored in slots {
            if stored.slot > watermark.slot + 1 {
                return Err(Gap(writer));
            } else if stored.slot > watermark.slot {
                watermark.slot = stored.slot;
                batches.extend(stored.batches);
            }
        }
        Ok(batches)
    }

    /// Adds to the tail, and returns what was not there yet: a batch may be in several lanes.
    pub(super) fn publish(&mut self, batches: Vec<DurableBatch>) -> Result<Vec<DurableBatch>, Gap> {
        let start = self.tail.len();
        for durable in batches {
            let BatchId { writer, sequence } = durable.batch.id;
            let Some(watermark) = self.watermarks.get_mut(&writer) else { continue };
            if sequence > watermark.sequence + 1 {
                return Err(Gap(writer));
            } else if sequence > watermark.sequence {
                tracing::trace!(writer = writer.0, sequence, "published a batch");
                watermark.sequence = sequence;
                self.totals.add(&durable);
                self.tail.push(durable);
            } else {
                tracing::trace!("ignoring a second copy of a batch");
                self.copies.push((durable.batch.id, durable.segment));
            }
        }
        Ok(self.tail[start..].to_vec())
    }

    pub(super) fn is_published(&self, batch: BatchId) -> bool {
        self.watermarks
            .get(&batch.writer)
            .is_none_or(|watermark| batch.sequence <= watermark.sequence)
    }
}

impl Totals {
    fn add(&mut self, DurableBatch { batch, .. }: &DurableBatch) {
        self.weight = self.weight + Weight::of(batch);
        self.metadata_size += batch.metadata_size();
        self.changes_accounts |= batch.keys_in(&QuotaKey::all()).next().is_some();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tarn_format::Batch;

    use super::*;

    const AUTHOR: WriterId = WriterId(1);
    const CARRIER: WriterId = WriterId(2);

    /// Reports a `slot` of the lane of `writer`, which holds the author's batch of that `sequence`.
    fn store(ledger: &mut Ledger, writer: WriterId, slot: u64, sequence: u64) {
        let (id, changes, chunks) = (BatchId { writer: AUTHOR, sequence }, Vec::new(), Vec::new());
        let batch = Arc::new(Batch { id, stamp: sequence, changes, chunks, freed_bytes: 0 });
        let segment = ObjectId::Segment { writer, slot };
        let batches = vec![DurableBatch { batch, segment, payload_offset: 0 }];
        let batches = ledger.advance_lane(writer, vec![Stored { slot, batches }]).unwrap();
        ledger.publish(batches).unwrap();
    }

    #[test]
    fn a_part_of_a_checkpoint_keeps_every_copy_of_the_later_batches() {
        let mut ledger = Ledger::default();
        for writer in [AUTHOR, CARRIER] {
            ledger.watermarks.insert(writer, Watermark { writer, sequence: 0, slot: 0 });
        }
        (1..=3).for_each(|number| store(&mut ledger, AUTHOR, number, number));
        store(&mut ledger, CARRIER, 1, 1);
        store(&mut ledger, CARRIER, 2, 3);
        let slots_after = |ledger: &Ledger, count| {
            Vec::from_iter(ledger.watermarks_after(count).iter().map(|it| it.slot))
        };
        assert_eq!(slots_after(&ledger, 1), [1, 1]);
        ledger.take_checkpointed(1);
        assert_eq!(slots_after(&ledger, 1), [2, 1]);
        assert_eq!(slots_after(&ledger, 2), [3, 2]);
    }
}
