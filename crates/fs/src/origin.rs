//! What kind of call wrote a chunk, which says what another mount's commit may do to it.
//!
//! It is kept in the two highest bits of the chunk's number, so it needs no key of its own.

use tarn_format::ChunkId;

const APPEND: u64 = 1 << 63;
const UNSURE: u64 = 1 << 62;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// A write at an offset. An overlapping write may replace it, but nothing may move it.
    Write,
    /// An append. An earlier call may move it further on, but may not replace it.
    Append,
    /// It may be either, so an earlier call may neither move it nor write over it.
    Unsure,
    /// The same, or an append, but it is part of a rewrite, which a rival rewrite replaces whole.
    Rewrite,
}

impl Origin {
    pub(crate) fn of(chunk: ChunkId) -> Self {
        match chunk.number & (APPEND | UNSURE) {
            0 => Self::Write,
            APPEND => Self::Append,
            UNSURE => Self::Unsure,
            _ => Self::Rewrite,
        }
    }

    /// Gives a new chunk this origin.
    pub(crate) fn mark(self, chunk: ChunkId) -> ChunkId {
        let mark = match self {
            Self::Write => 0,
            Self::Append => APPEND,
            Self::Unsure => UNSURE,
            Self::Rewrite => APPEND | UNSURE,
        };
        ChunkId { number: chunk.number | mark, ..chunk }
    }
}
