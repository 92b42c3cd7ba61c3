//! Bytes laid over a file, later ones replacing earlier ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tarn_format::CHUNK_BYTES_MAX;

use crate::spilled::Spilled;

/// Stretches that do not overlap, by where they start.
#[derive(Clone, Default)]
pub(crate) struct Pieces {
    by_start: BTreeMap<u64, Piece>,
    memory_bytes: usize,
    /// The length of all but the holes.
    data_bytes: u64,
}

#[derive(Clone)]
pub(crate) enum Piece {
    /// At most one chunk's worth.
    Memory(Vec<u8>),
    /// Part of a chunk that is in a pack, or on its way there.
    Spilled {
        chunk: Arc<Spilled>,
        skip: u32,
        length: u32,
    },
    Hole(u64),
}

impl Piece {
    pub(crate) fn length(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::Spilled { length, .. } => (*length).into(),
            Self::Hole(length) => *length,
        }
    }

    fn memory_bytes(&self) -> usize {
        if let Self::Memory(bytes) = self { bytes.len() } else { 0 }
    }

    fn data_bytes(&self) -> u64 {
        if let Self::Hole(_) = self { 0 } else { self.length() }
    }

    /// Keeps the first `at` bytes, and returns the rest.
    fn split_off(&mut self, at: u64) -> Self {
        match self {
            Self::Memory(bytes) => {
                let rest = bytes.split_off(at as usize);
                bytes.shrink_to_fit();
                Self::Memory(rest)
            }
            Self::Spilled { chunk, skip, length } => {
                let rest = std::mem::replace(length, at as u32) - at as u32;
                Self::Spilled { chunk: chunk.clone(), skip: *skip + at as u32, length: rest }
            }
            Self::Hole(length) => Self::Hole(std::mem::replace(length, at) - at),
        }
    }
}

impl Pieces {
    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(crate) fn data_bytes(&self) -> u64 {
        self.data_bytes
    }

    pub(crate) fn count(&self) -> usize {
        self.by_start.len()
    }

    /// Writes in place where it can, so that many small writes make few pieces.
    pub(crate) fn write(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let takes_it = |start: u64, bytes: &Vec<u8>| {
                offset - start <= bytes.len().min(CHUNK_BYTES_MAX - 1) as u64
            };
            let (start, mut bytes) = match self.by_start.range_mut(..=offset).next_back() {
                Some((&start, Piece::Memory(bytes))) if takes_it(start, bytes) => {
                    let bytes = std::mem::take(bytes);
                    self.by_start.remove(&start);
                    self.memory_bytes -= bytes.len();
                    self.data_bytes -= bytes.len() as u64;
                    (start, bytes)
                }
                _ => (offset, Vec::new()),
            };
            let at = (offset - start) as usize;
            let (now, later) = data.split_at(data.len().min(CHUNK_BYTES_MAX - at));
            let (overwriting, extending) = now.split_at(now.len().min(bytes.len() - at));
            bytes[at..at + overwriting.len()].copy_from_slice(overwriting);
            // Doubling would copy a chunk that lacks only a few bytes, into twice the room that it can need.
            if bytes.len() + extending.len() > CHUNK_BYTES_MAX / 2 {
                bytes.reserve_exact(CHUNK_BYTES_MAX - bytes.len());
            }
            bytes.extend_from_slice(extending);
            self.insert(start, Piece::Memory(bytes));
            (offset, data) = (offset + now.len() as u64, later);
        }
    }

    pub(crate) fn insert(&mut self, start: u64, piece: Piece) {
        self.remove(start..start + piece.length());
        self.memory_bytes += piece.memory_bytes();
        self.data_bytes += piece.data_bytes();
        self.by_start.insert(start, piece);
    }

    pub(crate) fn remove(&mut self, range: Range<u64>) {
        self.take(range);
    }

    /// Removes what is in `range`, and returns it.
    pub(crate) fn take(&mut self, range: Range<u64>) -> Self {
        self.split_at(range.end);
        self.split_at(range.start);
        let mut taken = Self::default();
        for (start, piece) in self.by_start.extract_if(range, |_, _| true) {
            taken.memory_bytes += piece.memory_bytes();
            taken.data_bytes += piece.data_bytes();
            taken.by_start.insert(start, piece);
        }
        self.memory_bytes -= taken.memory_bytes;
        self.data_bytes -= taken.data_bytes;
        taken
    }

    fn split_at(&mut self, offset: u64) {
        if let Some((&start, piece)) = self.by_start.range_mut(..offset).next_back()
            && start + piece.length() > offset
        {
            let rest = piece.split_off(offset - start);
            self.by_start.insert(offset, rest);
        }
    }

    /// The pieces that have bytes in `range`, with where each starts.
    pub(crate) fn overlapping(&self, range: Range<u64>) -> impl Iterator<Item = (u64, &Piece)> {
        let before = self.by_start.range(..range.start).next_back();
        let before = before
            .filter(|(start, piece)| !range.is_empty() && **start + piece.length() > range.start);
        before.into_iter().chain(self.by_start.range(range)).map(|(start, piece)| (*start, piece))
    }

    /// Moves all of `other` here, `shift` bytes further on.
    pub(crate) fn absorb(&mut self, other: Self, shift: u64) {
        other.by_start.into_iter().for_each(|(start, piece)| self.insert(start + shift, piece));
    }

    /// Removes what is from `start` on, and returns it as counted from there.
    pub(crate) fn split_off(&mut self, start: u64) -> Self {
        let rest = self.take(start..u64::MAX);
        let by_start = rest.by_start.into_iter().map(|(at, piece)| (at - start, piece)).collect();
        Self { by_start, ..rest }
    }

    /// Where each spilled piece starts, its chunk, and which part of that it is.
    pub(crate) fn spilled(&self) -> impl Iterator<Item = (u64, &Spilled, Range<usize>)> {
        self.by_start.iter().filter_map(|(start, piece)| match piece {
            Piece::Spilled { chunk, skip, length } => {
                Some((*start, &**chunk, *skip as usize..(skip + length) as usize))
            }
            _ => None,
        })
    }

    /// Hands each piece in memory to `spill`, and keeps the chunk that it becomes.
    pub(crate) fn spill(&mut self, mut spill: impl FnMut(Vec<u8>) -> Arc<Spilled>) {
        for piece in self.by_start.values_mut() {
            if let Piece::Memory(bytes) = piece {
                let length = bytes.len() as u32;
                *piece = Piece::Spilled { chunk: spill(std::mem::take(bytes)), skip: 0, length };
            }
        }
        self.memory_bytes = 0;
    }

    pub(crate) fn memory_pieces(&self) -> usize {
        self.by_start.values().filter(|piece| matches!(piece, Piece::Memory(_))).count()
    }
}
