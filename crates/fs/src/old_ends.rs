//! The sizes that a program may have been shown just before another mount's commit moved appends beyond them.
//!
//! A size does not fix the place of appends as a read does, or `ls -l` would fail the earlier write that moves
//! them. But whoever then writes at that size means to add to the file, and would replace a record that was
//! closed before it asked. So that write fails instead (`write/survey.rs`).

use std::ops::Range;

use tarn_format::Attributes;

use crate::lineage;
use crate::open::{OpenFile, OpenFiles};

/// A handle remembers no more than this many.
const OLD_ENDS_MAX: usize = 16;

/// A size of the committed file, and its count of moves at the time.
#[derive(Clone, Copy)]
pub(crate) struct End {
    size: u64,
    moves: u32,
}

/// The ends that moves have overtaken since a handle was opened, where it has not read since.
#[derive(Default)]
pub(crate) struct OldEnds(Vec<u64>);

impl End {
    pub(crate) fn of(committed: &Attributes) -> Self {
        Self { size: committed.size, moves: lineage::moves(committed) }
    }
}

impl OldEnds {
    pub(crate) fn contains(&self, offset: u64) -> bool {
        self.0.contains(&offset)
    }

    /// Notes a read of `range`, after which its program knows what it would replace there.
    pub(crate) fn note_read(&mut self, range: &Range<u64>) {
        self.0.retain(|end| !range.contains(end));
    }

    fn add(&mut self, end: u64) {
        if self.0.len() == OLD_ENDS_MAX {
            self.0.remove(0);
        }
        self.0.push(end);
    }
}

impl OpenFiles {
    /// Tells the handles of `file` if a move has overtaken the end that it last showed. The caller must not have
    /// locked its staged writes.
    pub(crate) fn check_end(&self, file: &OpenFile, committed: &Attributes) {
        let overtaken = file.shown_end.lock().take_if(|end| end.moves != lineage::moves(committed));
        if let Some(End { size, .. }) = overtaken {
            self.handles_of(file.ino).iter().for_each(|open| open.old_ends.lock().add(size));
        }
    }
}
