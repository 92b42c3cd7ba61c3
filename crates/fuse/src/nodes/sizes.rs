//! How large the kernel may think that a file is.
//!
//! It fills a page that comes back short with zeros, and is meant to lower its size to match. But it
//! does not if anything touched the inode meanwhile, and then `read` returns those zeros.

use crate::threads::Thread;

#[derive(Default)]
pub(crate) struct Sizes {
    /// The newest that we know of.
    latest: u64,
    /// The kernel's is no greater, and no reply on its way will make it so.
    ceiling: u64,
    changes: u64,
    /// Our threads that are raising the kernel's.
    raisers: Vec<Thread>,
}

/// Tells whether the size has changed since it was taken.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Mark(u64);

impl Sizes {
    pub(crate) fn mark(&self) -> Mark {
        Mark(self.changes)
    }

    pub(super) fn note(&mut self, size: u64) {
        self.changes += u64::from(size != self.latest);
        (self.latest, self.ceiling) = (size, self.ceiling.max(size));
    }

    /// The kernel raises its size by itself to cover what is written here.
    pub(crate) fn note_written_to(&mut self, end: u64) {
        self.note(self.latest.max(end));
    }

    /// Notes that a read which began at `mark` met the end, at or before `end`. Returns whether the
    /// kernel may think that there is more.
    pub(crate) fn note_end(&mut self, end: u64, mark: Mark) -> bool {
        if self.mark() == mark {
            self.latest = self.latest.min(end);
        }
        self.ceiling > end
    }

    /// Notes that the kernel's size was seen to be at most `end`, with its older replies void.
    /// Returns whether that still holds, which it does unless the size has changed since `mark`.
    pub(crate) fn confirm(&mut self, end: u64, mark: Mark) -> bool {
        let holds = self.mark() == mark;
        if holds {
            self.ceiling = self.ceiling.min(end);
        }
        holds
    }

    /// Returns how far this thread may raise the kernel's size towards `size`.
    pub(crate) fn begin_raising(&mut self, size: u64) -> u64 {
        self.raisers.push(Thread::current());
        size.min(self.latest)
    }

    pub(crate) fn end_raising(&mut self) {
        self.raisers.retain(|raiser| *raiser != Thread::current());
    }

    pub(crate) fn raisers(&self) -> Vec<Thread> {
        self.raisers.clone()
    }
}
