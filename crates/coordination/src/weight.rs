//! What batches weigh until they are checkpointed.

use std::ops::Add;

use minicbor::{Decode, Encode};
use tarn_format::Batch;

/// What holding a change in memory costs, besides its key and value.
const CHANGE_OVERHEAD_BYTES: usize = 96;

/// In bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Weight {
    #[n(0)] pub(crate) metadata: usize,
    #[n(1)] pub(crate) chunks: usize,
}

impl Weight {
    pub(crate) fn of(batch: &Batch) -> Self {
        Self {
            metadata: batch.metadata_size() + batch.changes.len() * CHANGE_OVERHEAD_BYTES,
            chunks: batch.chunk_bytes(),
        }
    }

    pub(crate) fn in_whole_mebibytes(self) -> Self {
        Self { metadata: self.metadata >> 20 << 20, chunks: self.chunks >> 20 << 20 }
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { metadata: self.metadata + other.metadata, chunks: self.chunks + other.chunks }
    }
}
