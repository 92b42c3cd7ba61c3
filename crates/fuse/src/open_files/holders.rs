//! Which processes have changed a file through a handle.
//!
//! A process that exits closes its descriptors one at a time, and the close of a lock file ends its `fcntl` locks
//! there and then. So such a close first commits what its process has changed in the files that it has yet to close.

use std::collections::{BTreeSet, HashSet};

use tarn_linux::threads::Thread;

use crate::caller::Caller;

/// The processes that have changed the file through a handle, and have not closed it since.
pub(crate) struct Holders {
    /// Those that have written or truncated, by their names as owners of locks.
    writers: BTreeSet<u64>,
    /// The others, by their first threads. An open with `O_TRUNC`, a hole and a copy name no owner.
    leaders: HashSet<Thread>,
    /// The thread that last wrote bytes through it.
    last_writer: Option<Thread>,
    /// The first thread of the process that opened it.
    opener: Option<Thread>,
    /// The user who opened it.
    user: u32,
    /// The user who last wrote through it, or else opened it.
    writing_user: u32,
}

/// Whose changes a close commits, beside those to its own file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Whose {
    Own,
    /// Stores to a mapping do not say.
    Anybodys,
}

impl Holders {
    pub(crate) fn new(opener: Option<Thread>, user: u32, truncates: bool) -> Self {
        let leaders = opener.into_iter().filter(|_| truncates).collect();
        Self {
            writers: BTreeSet::new(),
            leaders,
            last_writer: None,
            opener,
            user,
            writing_user: user,
        }
    }

    pub(crate) fn opener(&self) -> Option<Thread> {
        self.opener
    }

    pub(crate) fn user(&self) -> u32 {
        self.user
    }

    pub(crate) fn note_write(&mut self, owner: u64, user: u32) {
        self.writers.insert(owner);
        self.writing_user = user;
    }

    /// Returns whether an heir would have to be told of that writer: the first after the opener.
    pub(crate) fn note_bytes(&mut self, thread: Thread) -> bool {
        let earlier = self.last_writer.replace(thread);
        Some(thread) != self.opener && earlier.or(self.opener) == self.opener
    }

    pub(crate) fn last_writer(&self) -> Option<Thread> {
        self.last_writer
    }

    /// Whether no other thread has written bytes since `thread` did. Stores to a mapping name none.
    pub(crate) fn has_written_last(&self, thread: Thread) -> bool {
        self.last_writer.is_none_or(|last| last == thread)
    }

    /// Notes a hole or a copy.
    pub(crate) fn note_change(&mut self, thread: Thread) {
        if !self.leaders.contains(&thread) {
            self.leaders.extend(thread.leader());
        }
    }

    /// Notes a close by `thread`, whose process locks as `owner`.
    pub(crate) fn note_close(&mut self, owner: u64, thread: Thread) {
        self.writers.remove(&owner);
        if !self.leaders.remove(&thread)
            && !self.leaders.is_empty()
            && let Some(leader) = thread.leader()
        {
            self.leaders.remove(&leader);
        }
    }

    /// Whether the process that locks as `owner`, and whose first thread is `leader`, is one of them.
    pub(crate) fn include(&self, owner: u64, leader: Option<Thread>) -> bool {
        self.writers.contains(&owner) || leader.is_some_and(|it| self.leaders.contains(&it))
    }

    /// Whether there is none but the process of `leader`, given that it was the last to write any bytes.
    pub(super) fn are_only(&self, leader: Thread) -> bool {
        self.leaders.iter().all(|it| *it == leader)
            && self.writers.len() == usize::from(self.last_writer.is_some())
    }

    /// Whether `caller` is the user who opened the handle or last wrote through it, or is its opener, whatever user it has become.
    pub(crate) fn include_caller(&self, caller: Caller) -> bool {
        [self.user, self.writing_user].contains(&caller.user)
            || self.opener.is_some() && self.opener == caller.thread.leader()
    }
}
