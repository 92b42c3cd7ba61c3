//! The values that a mapping's stores have replaced.
//!
//! Another mount commits its stores as whole pages, so the rest of each page moves to a new chunk and keeps its value.
//! Stores to that rest destroy nothing, which only the values can show (journal/stores-in-an-outage.md).

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

const BLOCK_BYTES: u64 = 64 << 10;

/// Stretches that only stores replace, by where they start. None overlap.
#[derive(Default)]
pub(super) struct Overstored(BTreeMap<u64, Stretch>);

#[derive(Clone)]
pub(crate) struct Stretch {
    pub(crate) range: Range<u64>,
    /// Its part of the baseline's digest.
    pub(super) digest: u64,
    /// A hash of the bytes that the mapping showed there before the stores.
    values: u64,
}

impl Stretch {
    /// Those that start in one block are read together.
    pub(crate) fn block(&self) -> u64 {
        self.range.start / BLOCK_BYTES
    }

    /// Whether the stores were made over just these bytes.
    pub(crate) fn had(&self, bytes: &[u8]) -> bool {
        self.values == hash(bytes)
    }
}

impl Overstored {
    pub(super) fn insert(&mut self, range: Range<u64>, digest: u64, bytes: &[u8]) {
        self.0.insert(range.start, Stretch { range, digest, values: hash(bytes) });
    }

    /// Forgets each stretch that has bytes in `range`.
    pub(super) fn remove(&mut self, range: &Range<u64>) {
        while let Some((&start, last)) = self.0.range(..range.end).next_back()
            && last.range.end > range.start
        {
            self.0.remove(&start);
        }
    }

    pub(super) fn stretches(&self) -> Vec<Stretch> {
        self.0.values().cloned().collect()
    }

    /// Gives the stretch at `start` a new digest, and returns its old one.
    pub(super) fn replace_digest(&mut self, start: u64, digest: u64) -> Option<u64> {
        Some(std::mem::replace(&mut self.0.get_mut(&start)?.digest, digest))
    }
}

fn hash(bytes: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes)
}
