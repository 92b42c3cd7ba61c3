//! The sizes that a program may have been shown just before another mount's commit moved appends beyond them.
//!
//! A size does not fix the place of appends as a read does, or `ls -l` would fail the earlier write that moves
//! them. But whoever then writes at that size means to add to the file, and would replace a record that was
//! closed before it asked. So that write fails instead (`write/survey.rs`).

use std::collections::BTreeSet;
use std::ops::Range;

use parking_lot::Mutex;
use tarn_format::{Attributes, Ino};

use crate::lineage;
use crate::open::{OpenFile, OpenFiles};
use crate::staged::Staged;

/// An open file remembers no more than this many sizes, and a handle no more than this many old ends.
const ENDS_MAX: usize = 256;
/// How many files that are not open have their last size remembered.
const CLOSED_FILES: u64 = 1024;

/// A size of the committed file, and its version at the time.
#[derive(Clone, Copy)]
pub(crate) struct End {
    pub(crate) size: u64,
    pub(crate) version: u64,
    /// The file's count of edits when no move was last known to have overtaken it.
    edits: u32,
    /// The file is known not to end in an append, so only appends that came later can move beyond it.
    is_firm: bool,
}

/// The ends that moves have overtaken since a handle was opened, where it has not read since.
#[derive(Default)]
pub(crate) struct OldEnds {
    sizes: BTreeSet<u64>,
    /// The file's version after the last of those moves. They mean nothing once a later truncation has cut them off.
    version: u64,
}

/// The ends that were last shown of files that are not open, since a program may `stat` a file and then open it.
pub(crate) struct ClosedEnds(Mutex<Vec<Option<(Ino, End)>>>);

impl End {
    pub(crate) fn of(committed: &Attributes) -> Self {
        let Attributes { size, version, .. } = *committed;
        Self { size, version, edits: lineage::edits(committed), is_firm: size == 0 }
    }

    /// The end that the commit of `staged` has given the file.
    pub(crate) fn after(staged: &Staged, committed: &Attributes) -> Self {
        let end = Self::of(committed);
        Self { is_firm: end.is_firm || staged.ends_in_write(end.size), ..end }
    }

    fn is_overtaken(&self, committed: &Attributes) -> bool {
        !self.is_firm && lineage::may_have_moved(self.version, self.edits, committed)
    }

    /// Notes that no move has overtaken this end as of `later`. False if a truncation has cut it off.
    fn catch_up(&mut self, later: &Self) -> bool {
        let is_cut_off =
            lineage::is_truncated(self.version, later.version) && self.size > later.size;
        (self.version, self.edits) = (later.version, later.edits);
        !is_cut_off
    }
}

impl OldEnds {
    pub(crate) fn contains(&mut self, offset: u64, committed: &Attributes) -> bool {
        self.forget_if_truncated(committed);
        self.sizes.contains(&offset)
    }

    /// Notes a read of `range`, after which its program knows what it would replace there.
    pub(crate) fn note_read(&mut self, range: &Range<u64>) {
        self.sizes.retain(|end| !range.contains(end));
    }

    /// Notes a write of `range`. One that carries on from it has taken its offset from a size only if this one had.
    pub(crate) fn note_write(&mut self, range: &Range<u64>) {
        match self.sizes.remove(&range.start) {
            true => self.sizes.insert(range.end),
            false => self.sizes.remove(&range.end),
        };
    }

    fn add(&mut self, ends: &[End], committed: &Attributes) {
        self.forget_if_truncated(committed);
        self.sizes.extend(ends.iter().map(|end| end.size));
        self.version = committed.version;
        while self.sizes.len() > ENDS_MAX {
            self.sizes.pop_first();
        }
    }

    fn forget_if_truncated(&mut self, committed: &Attributes) {
        if lineage::is_truncated(self.version, committed.version) {
            // Without moves the file has been emptied, whatever its size is by now.
            self.sizes.retain(|&size| lineage::has_moves(committed) && size <= committed.size);
        }
    }
}

impl Default for ClosedEnds {
    fn default() -> Self {
        Self(Mutex::new(vec![None; CLOSED_FILES as usize]))
    }
}

impl ClosedEnds {
    /// An end that has been overtaken stays, since the `open` that needs it looks at the file too.
    pub(crate) fn note_shown(&self, ino: Ino, committed: &Attributes) {
        let (slot, end) = (&mut self.0.lock()[(ino.0 % CLOSED_FILES) as usize], End::of(committed));
        if !slot.is_some_and(|(it, old)| it == ino && old.is_overtaken(committed)) {
            *slot = Some((ino, end));
        }
    }

    /// The ends that a file has shown when it is opened with these attributes.
    pub(crate) fn take(&self, ino: Ino, committed: &Attributes) -> Vec<End> {
        let last = self.0.lock()[(ino.0 % CLOSED_FILES) as usize].take_if(|(it, _)| *it == ino);
        let earlier = last.map(|(_, end)| end).filter(|end| end.version != committed.version);
        earlier.into_iter().chain([End::of(committed)]).filter(|end| !end.is_firm).collect()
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

    /// Notes that a program may be shown `end`.
    pub(crate) fn show_end(&self, end: End) {
        let mut shown = self.shown_ends.lock();
        if !end.is_firm && shown.last().is_none_or(|last| last.size != end.size) {
            if shown.len() == ENDS_MAX {
                shown.remove(0);
            }
            shown.push(end);
        }
    }

    /// Notes the `end` that this mount's own commit has left. The sizes that it has shown allowed for what that
    /// moved, but a later commit can still overtake them.
    pub(crate) fn show_own_end(&self, end: End) {
        self.shown_ends.lock().retain_mut(|shown| !end.is_firm && shown.catch_up(&end));
        self.show_end(end);
    }

    /// Does for the ends that no move has overtaken yet what [`OldEnds::note_write`] does for the others.
    pub(crate) fn carry_ends(&self, written: &Range<u64>) {
        let mut shown = self.shown_ends.lock();
        match shown.iter_mut().find(|end| end.size == written.start) {
            Some(end) => end.size = written.end,
            None => shown.retain(|end| end.size != written.end),
        }
    }
}

impl OpenFiles {
    /// Tells the handles of `file` if a move has overtaken any ends that it has shown. The caller must not have
    /// locked its staged writes.
    pub(crate) fn check_end(&self, file: &OpenFile, committed: &Attributes) {
        let overtaken: Vec<_> = {
            let mut shown = file.shown_ends.lock();
            let overtaken = shown.extract_if(.., |end| end.is_overtaken(committed)).collect();
            shown.retain_mut(|end| end.catch_up(&End::of(committed)));
            overtaken
        };
        if !overtaken.is_empty() {
            for open in self.handles_of(file.ino) {
                open.old_ends.lock().add(&overtaken, committed);
            }
        }
    }
}
