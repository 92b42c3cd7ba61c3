//! Changes that are not yet part of a closed batch.

use std::collections::BTreeMap;

use bytes::Bytes;
use tarn_format::{InlineChunk, Ino, Key};

/// What one or more operations change.
#[derive(Clone, Default)]
pub(super) struct Record {
    pub(super) changes: BTreeMap<Key, Option<Bytes>>,
    pub(super) chunks: Vec<(InlineChunk, Bytes)>,
    pub(super) freed_bytes: u64,
    /// The files to which it commits writes, each with the version that lacks them.
    pub(super) commits: Vec<(Ino, u64)>,
    /// Whether a program in no run has made or seen any of those writes.
    pub(super) has_told_writes: bool,
}

impl Record {
    /// The bytes of its chunks' frames.
    pub(super) fn chunk_bytes(&self) -> usize {
        self.chunks.iter().map(|(_, frame)| frame.len()).sum()
    }

    /// Roughly the bytes of its keys and values.
    pub(super) fn metadata_bytes(&self) -> usize {
        let size = |(key, value): (&Key, &Option<Bytes>)| {
            key.as_bytes().len() + value.as_ref().map_or(0, Bytes::len)
        };
        self.changes.iter().map(size).sum()
    }
}
