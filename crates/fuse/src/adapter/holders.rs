//! Which processes have an open file.
//!
//! A process that exits closes its descriptors one at a time, and the close of a lock file ends its `fcntl` locks
//! there and then. The files that it has yet to close must be committed first, but by then `/proc` no longer lists them.

use std::collections::BTreeSet;

use crate::threads::Thread;

/// The processes that have opened a handle for writing, or written through it, and have not closed it since.
pub(super) struct Holders {
    /// By its first thread. Stores through a mapping do not say whose they are.
    opener: Option<Thread>,
    /// By their names as owners of locks.
    writers: BTreeSet<u64>,
}

impl Holders {
    pub(super) fn new(opener: Option<Thread>) -> Self {
        Self { opener, writers: BTreeSet::new() }
    }

    pub(super) fn note_write(&mut self, owner: u64) {
        self.writers.insert(owner);
    }

    /// Notes a close by `thread`, whose process locks as `owner`.
    pub(super) fn note_close(&mut self, owner: u64, thread: Thread) {
        self.writers.remove(&owner);
        self.opener.take_if(|opener| *opener == thread || thread.leader() == Some(*opener));
    }

    /// Whether the process that locks as `owner`, and whose first thread is `leader`, is one of them.
    pub(super) fn include(&self, owner: u64, leader: Thread) -> bool {
        self.opener == Some(leader) || self.writers.contains(&owner)
    }
}
