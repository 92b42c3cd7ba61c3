//! Which processes have an open file.
//!
//! A process that exits closes its descriptors one at a time, and the close of a lock file ends its `fcntl` locks
//! there and then. The files that it has yet to close must be committed first, but by then `/proc` no longer lists them.

use std::collections::{BTreeSet, HashSet};
use std::iter::successors;

use crate::caller::Caller;
use crate::threads::Thread;

/// The processes that have opened a handle for writing, or changed the file through it, and have not closed it since.
pub(super) struct Holders {
    /// By its first thread. It stays after a close, as a mapping does.
    opener: Option<Thread>,
    /// By their first threads.
    leaders: HashSet<Thread>,
    /// By their names as owners of locks.
    writers: BTreeSet<u64>,
    /// The user who opened it.
    user: u32,
    /// The user who last wrote through it, or else opened it.
    writing_user: u32,
}

impl Holders {
    pub(super) fn new(opener: Option<Thread>, user: u32) -> Self {
        let leaders = opener.into_iter().collect();
        Self { opener, leaders, writers: BTreeSet::new(), user, writing_user: user }
    }

    pub(super) fn note_write(&mut self, owner: u64, user: u32) {
        self.writers.insert(owner);
        self.writing_user = user;
    }

    /// Notes a truncation, a hole or a copy. Those name only their thread.
    pub(super) fn note_change(&mut self, thread: Thread) {
        if !self.leaders.contains(&thread) {
            self.leaders.extend(thread.leader());
        }
    }

    /// Notes a close by `thread`, whose process locks as `owner`.
    pub(super) fn note_close(&mut self, owner: u64, thread: Thread) {
        self.writers.remove(&owner);
        if !self.leaders.remove(&thread)
            && !self.leaders.is_empty()
            && let Some(leader) = thread.leader()
        {
            self.leaders.remove(&leader);
        }
    }

    /// Whether the process that locks as `owner`, and whose first thread is `leader`, is one of them.
    pub(super) fn include(&self, owner: u64, leader: Thread) -> bool {
        self.leaders.contains(&leader) || self.writers.contains(&owner)
    }

    /// Whether `caller` is the user who opened the handle or last wrote through it, or is one of them, whatever user it has become.
    pub(super) fn include_caller(&self, caller: Caller) -> bool {
        [self.user, self.writing_user].contains(&caller.user)
            || caller.thread.leader().is_some_and(|leader| self.leaders.contains(&leader))
    }

    /// Whether the process of `caller`, whose first thread is `leader`, has opened the handle or may have inherited it.
    /// Stores do not say whose they are, so no more is known of who has mapped it. Every user's programs descend
    /// from root's, so another user's do not count.
    pub(super) fn may_be_mapped_by(&self, caller: Caller, leader: Thread) -> bool {
        let mut lineage = successors(Some(leader), |process| process.parent());
        self.opener.is_some_and(|opener| {
            opener == leader || caller.user == self.user && lineage.any(|it| it == opener)
        })
    }
}
