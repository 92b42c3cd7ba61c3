//! What the names and attributes in a view were before other mounts' latest batches.
//!
//! A watch is found some time after it was added. The names that are then read already hold the batches that it is owed,
//! and a batch does not say what it has replaced.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tarn_chunks::ReadError;
use tarn_format::{Batch, BatchId, Change, Key, Part};
use tarn_index::Index;

use super::listeners::FeedPosition;

const KEYS_MAX: usize = 1 << 14;
/// How many replaced indexes are kept open.
const INDEXES_MAX: u64 = 2;

/// A view's record.
#[derive(Default)]
pub(super) struct UndoLog {
    steps: VecDeque<Arc<Step>>,
    keys: usize,
    checkpoints: u64,
    forgotten: FeedPosition,
}

struct Step {
    batch: BatchId,
    checkpoints: u64,
    index: Index,
    /// Each with its earlier value, unless that is in `index`.
    keys: Vec<(Key, Option<Option<Bytes>>)>,
}

/// Takes a reading of the keys back to before the batches that it holds already, as each comes out of a feed.
#[derive(Default)]
pub struct Undo {
    steps: BTreeMap<BatchId, Vec<Arc<Step>>>,
    /// Their keys, but for those that a batch has set since the reading.
    untouched: BTreeSet<Key>,
    forgotten: FeedPosition,
}

impl UndoLog {
    /// Call it before `changes` are written over `overlay`, which overrides `index`.
    pub(super) fn record(
        &mut self,
        batch: BatchId,
        changes: &[Change],
        overlay: &BTreeMap<Key, (Option<Bytes>, BatchId)>,
        index: &Index,
    ) {
        let keys = changes.iter().map(|(key, _)| key);
        let keys = keys.filter(|key| matches!(key.part(), Some(Part::Entry(_) | Part::Attributes)));
        // A value may be part of a large message, which must not be kept for it.
        let earlier = |key| overlay.get(key).map(|it| it.0.as_deref().map(Bytes::copy_from_slice));
        let keys = Vec::from_iter(keys.take(KEYS_MAX + 1).map(|key| (key.clone(), earlier(key))));
        if !keys.is_empty() {
            self.keys += keys.len();
            let (checkpoints, index) = (self.checkpoints, index.clone());
            self.steps.push_back(Arc::new(Step { batch, checkpoints, index, keys }));
            self.trim();
        }
    }

    pub(super) fn note_checkpoint(&mut self) {
        self.checkpoints += 1;
        self.trim();
    }

    fn trim(&mut self) {
        while let Some(step) = self.steps.front()
            && (self.keys > KEYS_MAX || step.checkpoints + INDEXES_MAX < self.checkpoints)
        {
            self.keys -= step.keys.len();
            if !self.forgotten.has_passed(step.batch) {
                self.forgotten.pass([step.batch].into_iter());
            }
            self.steps.pop_front();
        }
    }

    pub(super) fn undo(&self) -> Undo {
        let mut undo = Undo { forgotten: self.forgotten.clone(), ..Undo::default() };
        for step in &self.steps {
            undo.untouched.extend(step.keys.iter().map(|(key, _)| key.clone()));
            undo.steps.entry(step.batch).or_default().push(step.clone());
        }
        undo
    }
}

impl Undo {
    /// What to put back before `batch` is applied. `None` if that is no longer known. Call it for every batch, in order.
    pub async fn before(&mut self, batch: &Batch) -> Option<Vec<Change>> {
        let keys = batch.changes.iter().map(|(key, _)| key);
        let wanted = BTreeSet::from_iter(keys.filter(|key| self.untouched.remove(key)));
        let (steps, mut reads) = (self.steps.remove(&batch.id).unwrap_or_default(), Vec::new());
        // A batch can come in several excerpts. The earliest value is put back last.
        for step in steps.iter().rev() {
            for (key, value) in step.keys.iter().filter(|(key, _)| wanted.contains(key)) {
                reads.push(step.read(key, value.clone()));
            }
        }
        let earlier = try_join_all(reads).await.inspect_err(|_| self.steps.clear());
        earlier.ok().filter(|_| !self.forgotten.has_passed(batch.id))
    }
}

impl Step {
    async fn read(&self, key: &Key, known: Option<Option<Bytes>>) -> Result<Change, ReadError> {
        let mut loaded = Vec::new();
        loop {
            match known.clone().map_or_else(|| self.index.get(key), Ok) {
                Ok(value) => return Ok((key.clone(), value)),
                Err(miss) => loaded.push(self.index.load(miss).await?),
            }
        }
    }
}
