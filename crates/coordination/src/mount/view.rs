//! What a mount believes the keys hold: the index, under every batch that is not yet checkpointed.
//!
//! Batches are applied as they arrive. That is the right order for any one key, because each
//! write to it needed a lease, and the lease came after the write before.

use std::collections::BTreeMap;
use std::ops::Add;
use std::sync::Arc;

use bytes::Bytes;
use tarn_chunks::Reader;
use tarn_format::{
    Batch, BatchId, Change, ChunkId, DurableBatch, Key, KeyRange, LooseBatch, Manifest, Totals,
    WriterId,
};
use tarn_host::Task;
use tarn_index::{Index, Miss};

use super::listeners::Replica;
use super::undo::UndoLog;
use crate::Setup;
use crate::message::{Excerpt, Watermark};
use crate::weight::Weight;

/// Writers wait for a checkpoint while the uncheckpointed changes weigh this much. Every mount
/// holds them in memory, and a newcomer is sent them in one message.
const UNCHECKPOINTED_BYTES_MAX: usize = 32 << 20;

/// Which index a lookup was made in. An object may be deleted once a later one has replaced it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Generation(u64);

impl Generation {
    /// Stands for any of an earlier daemon's.
    pub const INHERITED: Self = Self(u64::MAX);
}

pub(super) struct View {
    pub(super) index: Index,
    pub(super) totals: Totals,
    pub(super) generation: Generation,
    /// How often it has started again.
    pub(super) resets: u64,
    /// A newer index, which is being warmed so that no operation has to wait for it.
    pub(super) next: Option<NextIndex>,
    overlay: BTreeMap<Key, (Option<Bytes>, BatchId)>,
    /// What each of the overlay's batches weighs, overwritten changes included, and their sum.
    weights: BTreeMap<BatchId, Weight>,
    weight: Weight,
    /// What all the volume's uncheckpointed batches weigh, if the steward has had to say.
    pub(super) told_weight: Weight,
    /// Whether it has been kept by excerpts, so that `applied` does not say what it has.
    pub(super) is_partial: bool,
    /// The last batch of each writer that is in the view.
    pub(super) applied: BTreeMap<WriterId, u64>,
    /// The highest stamp that has been seen or used.
    pub(super) stamp: u64,
    /// The chunks of batches that are not yet durable.
    frames: BTreeMap<ChunkId, Bytes>,
    pub(super) replica: Option<Arc<dyn Replica>>,
    pub(super) undo_log: UndoLog,
}

pub(super) struct NextIndex {
    pub(super) index: Index,
    pub(super) totals: Totals,
    pub(super) watermarks: Vec<Watermark>,
    pub(super) _warming: Task,
}

impl View {
    pub(super) fn new(reader: Reader, manifest: &Manifest) -> Self {
        Self::on(Index::new(reader, &manifest.runs), manifest.totals, Generation(0))
    }

    fn on(index: Index, totals: Totals, generation: Generation) -> Self {
        let (overlay, applied, frames) = Default::default();
        Self {
            index,
            totals,
            generation,
            resets: 0,
            next: None,
            overlay,
            weights: BTreeMap::new(),
            weight: Weight::default(),
            told_weight: Weight::default(),
            is_partial: false,
            applied,
            stamp: 0,
            frames,
            replica: None,
            undo_log: UndoLog::default(),
        }
    }

    /// Starts again from an index that holds everything up to `watermarks`.
    pub(super) fn reset(&mut self, manifest: &Manifest, watermarks: &[Watermark]) {
        let fresh = Self::on(
            self.index.with_runs(&manifest.runs),
            manifest.totals,
            Generation(self.generation.0 + 1),
        );
        self.tell_replica(|replica| replica.void_all());
        let replica = self.replica.take();
        *self = Self {
            replica,
            resets: self.resets + 1,
            stamp: self.stamp,
            applied: sequences(watermarks),
            ..fresh
        };
    }

    /// Moves to the newer index, if there is one, and lets go of what it holds.
    pub(super) fn switch_index(&mut self, setup: &Setup) {
        if let Some(NextIndex { index, totals, watermarks, .. }) = self.next.take() {
            let checkpointed = sequences(&watermarks);
            let uncheckpointed =
                self.overlay.iter().filter(|(_, (_, batch))| !is_within(&checkpointed, *batch));
            let uncheckpointed =
                uncheckpointed.map(|(key, value)| (key.clone(), value.clone())).collect();
            setup.discard(std::mem::replace(&mut self.overlay, uncheckpointed).into_iter());
            self.weights.retain(|batch, _| !is_within(&checkpointed, *batch));
            self.undo_log.note_checkpoint();
            self.weight = self.weights.values().copied().fold(Weight::default(), Add::add);
            (self.index, self.totals, self.generation) =
                (index, totals, Generation(self.generation.0 + 1));
        }
    }

    /// Whether writers should wait for a checkpoint.
    pub(super) fn is_full(&self) -> bool {
        self.weight.metadata.max(self.told_weight.metadata) >= UNCHECKPOINTED_BYTES_MAX
    }

    /// The bytes of files that the lanes hold, as far as this mount has heard.
    pub(super) fn backlog(&self) -> usize {
        self.weight.chunks.max(self.told_weight.chunks)
    }

    pub(super) fn has_applied(&self, batch: BatchId) -> bool {
        is_within(&self.applied, batch)
    }

    /// Applies a batch that is not yet durable. False if the view already had it.
    pub(super) fn apply_loose(&mut self, loose: &LooseBatch) -> bool {
        let is_new = self.apply(&loose.batch);
        if is_new {
            self.frames.extend(
                loose.batch.chunks.iter().map(|chunk| chunk.id).zip(loose.frames.iter().cloned()),
            );
        }
        is_new
    }

    /// Applies a durable batch if need be, and notes where its chunks now are.
    pub(super) fn apply_durable(&mut self, durable: &DurableBatch) {
        self.apply(&durable.batch);
        self.write(durable.batch.id, durable.place_changes());
        durable.batch.chunks.iter().for_each(|chunk| _ = self.frames.remove(&chunk.id));
    }

    pub(super) fn apply_excerpt(&mut self, excerpt: Excerpt) {
        let Excerpt { batch, stamp, changes, is_checkpointed } = excerpt;
        if !is_checkpointed || self.next.is_some() {
            self.undo_log.record(batch, &changes, &self.overlay, &self.index);
            self.write(batch, changes.into_iter());
            self.weights.entry(batch).or_default();
            self.stamp = self.stamp.max(stamp);
        }
    }

    fn apply(&mut self, batch: &Batch) -> bool {
        let is_new = !self.has_applied(batch.id);
        if is_new {
            self.undo_log.record(batch.id, &batch.changes, &self.overlay, &self.index);
            self.write(batch.id, batch.changes.iter().cloned());
            self.note_applied(batch);
        }
        is_new
    }

    pub(super) fn note_applied(&mut self, batch: &Batch) {
        self.applied.insert(batch.id.writer, batch.id.sequence);
        self.stamp = self.stamp.max(batch.stamp);
        let weight = Weight::of(batch);
        self.weights.insert(batch.id, weight);
        self.weight = self.weight + weight;
    }

    pub(super) fn write(&mut self, batch: BatchId, changes: impl Iterator<Item = Change>) {
        for (key, value) in changes {
            self.tell_replica(|replica| replica.void_key(&key));
            self.overlay.insert(key, (value, batch));
        }
    }

    pub(super) fn tell_replica(&self, tell: impl FnOnce(&dyn Replica)) {
        self.replica.as_deref().map(tell);
    }

    pub(super) fn add_frame(&mut self, chunk: ChunkId, frame: Bytes) {
        self.frames.insert(chunk, frame);
    }

    pub(super) fn frame(&self, chunk: ChunkId) -> Option<Bytes> {
        self.frames.get(&chunk).cloned()
    }

    /// The batch that last wrote `key`, unless it is checkpointed.
    pub(super) fn last_write(&self, key: &Key) -> Option<BatchId> {
        self.overlay.get(key).map(|(_, batch)| *batch)
    }

    /// All that overrides the index.
    pub(super) fn uncheckpointed(&self) -> BTreeMap<Key, Option<Bytes>> {
        self.overlay.iter().map(|(key, (value, _))| (key.clone(), value.clone())).collect()
    }

    pub(super) fn get(&self, key: &Key) -> Result<Option<Bytes>, Miss> {
        match self.overlay.get(key) {
            Some((value, _)) => Ok(value.clone()),
            None => self.index.get(key),
        }
    }

    pub(super) fn scan(&self, range: &KeyRange, limit: usize) -> Result<Vec<(Key, Bytes)>, Miss> {
        let mut found = Vec::new();
        let (mut rest, mut stride) = (range.clone(), limit);
        while found.len() < limit && !rest.is_empty() {
            let below = self.index.scan(&rest, stride)?;
            // The index may have more, so nothing is known yet beyond its last key.
            let horizon = match below.last() {
                Some((last, _)) if below.len() == stride => last.successor(),
                _ => rest.end.clone(),
            };
            let mut below = below.into_iter().peekable();
            for (key, (value, _)) in self.overlay.range(&rest.start..&horizon) {
                found.extend(std::iter::from_fn(|| below.next_if(|(lower, _)| lower < key)));
                below.next_if(|(hidden, _)| hidden == key);
                found.extend(value.clone().map(|value| (key.clone(), value)));
                if found.len() >= limit {
                    break;
                }
            }
            found.extend(below);
            (rest.start, stride) = (horizon, stride.saturating_mul(4));
        }
        found.truncate(limit);
        Ok(found)
    }
}

fn sequences(watermarks: &[Watermark]) -> BTreeMap<WriterId, u64> {
    watermarks.iter().map(|watermark| (watermark.writer, watermark.sequence)).collect()
}

fn is_within(sequences: &BTreeMap<WriterId, u64>, batch: BatchId) -> bool {
    sequences.get(&batch.writer).is_some_and(|last| batch.sequence <= *last)
}
