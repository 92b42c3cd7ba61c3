//! How large the kernel may think that a file is.
//!
//! It fills a page that comes back short with zeros, and is meant to lower its size to match. But
//! it does not if anything touched the inode meanwhile, and then `read` returns those zeros. So its
//! size must be down before such a page is sent, and stay down until that page has been dropped.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use crate::threads::Thread;

const READERS_PER_PURGE: usize = 32;
const READER_MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Sizes {
    /// The last that the kernel was given.
    latest: u64,
    /// The kernel's is no greater, and nothing that is on its way will make it so.
    ceiling: u64,
    changes: u64,
    raises: BTreeMap<Mark, Raise>,
    /// The threads that may be in a `read` through the cache, and when each was last answered.
    readers: HashMap<Thread, Instant>,
}

/// Tells whether anything has happened since it was taken.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u64);

/// We are dropping the pages, and will then raise the kernel's size.
struct Raise {
    to: u64,
    /// Once the pages are gone.
    by: Option<Thread>,
}

impl Sizes {
    pub(crate) fn mark(&self) -> Mark {
        Mark(self.changes)
    }

    pub(super) fn note(&mut self, size: u64) {
        self.changes += u64::from(size != self.latest || size > self.ceiling);
        (self.latest, self.ceiling) = (size, self.ceiling.max(size));
    }

    /// The kernel raises its size by itself to cover what is written here.
    pub(crate) fn note_written_to(&mut self, end: u64) {
        if end > self.latest.min(self.ceiling) {
            self.note(end);
        }
    }

    pub(crate) fn may_exceed(&self, end: u64) -> bool {
        self.ceiling > end
    }

    /// Notes that the kernel's size was seen to be at most `end`, with its older replies void.
    /// Returns whether that still holds, which it does if nothing has happened since `mark`.
    pub(crate) fn confirm(&mut self, end: u64, mark: Mark) -> bool {
        let holds = self.mark() == mark;
        if holds {
            self.ceiling = self.ceiling.min(end);
            self.raises.values_mut().for_each(|raise| raise.to = raise.to.min(end));
        }
        holds
    }

    pub(crate) fn note_reader(&mut self, reader: Thread) {
        if reader.is_visible()
            && self.readers.insert(reader, Instant::now()).is_none()
            && self.readers.len().is_multiple_of(READERS_PER_PURGE)
        {
            self.readers.retain(|reader, _| !reader.is_gone());
        }
    }

    pub(crate) fn readers(&self) -> Vec<Thread> {
        self.readers.keys().copied().collect()
    }

    /// Notes that all the readers were seen to be out of the kernel's cache after `moment`.
    pub(crate) fn note_readers_left(&mut self, moment: Instant) {
        // One whose answer had not yet been sent looked the same.
        self.readers.retain(|_, answered| moment <= *answered + READER_MEMORY);
    }

    /// Call it before dropping the pages.
    pub(crate) fn plan_raise(&mut self, to: u64) -> Mark {
        (self.changes, self.ceiling) = (self.changes + 1, self.ceiling.max(to));
        self.raises.insert(self.mark(), Raise { to, by: None });
        self.mark()
    }

    /// Returns how far this thread may now raise the size.
    pub(crate) fn begin_raise(&mut self, plan: Mark) -> u64 {
        self.changes += 1;
        self.raises.get_mut(&plan).map_or(0, |raise| {
            raise.by = Some(Thread::current());
            raise.to
        })
    }

    pub(crate) fn end_raise(&mut self, plan: Mark) {
        self.raises.remove(&plan);
    }

    pub(crate) fn raisers(&self) -> Vec<Thread> {
        self.raises.values().filter_map(|raise| raise.by).collect()
    }
}
