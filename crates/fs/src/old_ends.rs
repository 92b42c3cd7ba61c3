//! The sizes that a program may have been shown just before another mount's commit moved appends beyond them.
//!
//! A size does not fix the place of appends as a read does, or `ls -l` would fail the earlier write that moves
//! them. But whoever then writes at that size means to add to the file, and would replace a record that was
//! closed before it asked. So that write fails instead (`write/survey.rs`).

use std::ops::Range;

use tarn_format::Attributes;

use crate::lineage;
use crate::open::{OpenFile, OpenFiles};
use crate::staged::Staged;

/// A handle remembers no more than this many.
const OLD_ENDS_MAX: usize = 16;

/// A size of the committed file, and its version and its count of moves at the time.
#[derive(Clone, Copy)]
pub(crate) struct End {
    pub(crate) size: u64,
    pub(crate) version: u64,
    moves: u32,
    /// The file is known not to end in an append, so only appends that came later can move beyond it.
    is_firm: bool,
}

/// The ends that moves have overtaken since a handle was opened, where it has not read since.
#[derive(Default)]
pub(crate) struct OldEnds(Vec<u64>);

impl End {
    pub(crate) fn of(committed: &Attributes) -> Self {
        let Attributes { size, version, .. } = *committed;
        Self { size, version, moves: lineage::moves(committed), is_firm: size == 0 }
    }

    /// The end that the commit of `staged` has given the file.
    pub(crate) fn after(staged: &Staged, committed: &Attributes) -> Self {
        let end = Self::of(committed);
        Self { is_firm: end.is_firm || staged.ends_in_write(end.size), ..end }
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

    /// Notes a write of `range`. One that carries on from it has not taken its offset from a size.
    pub(crate) fn note_write(&mut self, range: &Range<u64>) {
        self.0.retain(|end| *end != range.end);
    }

    fn add(&mut self, end: u64) {
        if self.0.len() == OLD_ENDS_MAX {
            self.0.remove(0);
        }
        self.0.push(end);
    }
}

impl OpenFile {
    /// Notes that this mount has seen `committed`, and returns its end.
    pub(crate) fn see_end(&self, committed: &Attributes) -> End {
        let mut known = self.known_end.lock();
        if known.version != committed.version {
            *known = End::of(committed);
        }
        *known
    }
}

impl OpenFiles {
    /// Tells the handles of `file` if a move has overtaken the end that it last showed. The caller must not have
    /// locked its staged writes.
    pub(crate) fn check_end(&self, file: &OpenFile, committed: &Attributes) {
        let overtaken = file.shown_end.lock().take_if(|end| end.moves != lineage::moves(committed));
        if let Some(End { size, is_firm: false, .. }) = overtaken {
            self.handles_of(file.ino).iter().for_each(|open| open.old_ends.lock().add(size));
        }
    }
}
