//! Getting the calls in a moved directory out of the move's way.
//!
//! A call that changes a directory checks it under its lock, and that GETATTR waits for the move. But the move needs
//! the mount's rename lock. That call may hold it, if it is a rename that cannot be inspected, or a rename may hold it and
//! wait for the directory's. So the call is *turned back* with ESTALE. It lets go and starts again, and then waits for
//! the move without any lock.
//!
//! So is each call that was queued behind it. Those show themselves by a LOOKUP, which must not fail, since the kernel
//! would not start a `mkdir` again for that. It starts any call again only once, so all this is done once for each move.

use std::collections::HashSet;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use tarn_fs::{Errno, Result};
use tarn_linux::dentry::NodeId;
use tarn_linux::own_calls::{NAME_BYTES, step};
use tarn_linux::sharded::{Sharded, sharded};
use tarn_linux::threads::Thread;

use super::Namespace;
use super::moves::Obstacle;

/// The directories whose calls have been turned back, until they are in their true parents.
pub(super) struct Contests(Sharded<NodeId, Contest>);

enum Contest {
    /// The threads whose next checks are to be turned back.
    Open(HashSet<Thread>),
    /// That has not freed the lock, so calls are let through.
    Lost,
}

impl Contests {
    pub(super) fn new() -> Self {
        Self(sharded())
    }

    pub(super) fn has(&self, directory: NodeId) -> bool {
        self.0.contains_key(&directory)
    }

    /// Fails if `caller`, which checks `directory`, has just looked a name up there.
    pub(super) fn turn_back_if_queued(&self, caller: Thread, directory: NodeId) -> Result<()> {
        let is_queued = self.with_queued(directory, |queued| queued.remove(&caller));
        if is_queued == Some(true) { Err(Errno(libc::ESTALE)) } else { Ok(()) }
    }

    pub(super) fn lose(&self, directory: NodeId) {
        self.0.entry(directory).and_modify(|contest| *contest = Contest::Lost);
    }

    pub(super) fn end(&self, directory: NodeId) {
        self.0.remove(&directory);
    }

    fn with_queued<T>(
        &self,
        directory: NodeId,
        action: impl FnOnce(&mut HashSet<Thread>) -> T,
    ) -> Option<T> {
        match &mut *self.0.get_mut(&directory)? {
            Contest::Open(queued) => Some(action(queued)),
            Contest::Lost => None,
        }
    }
}

impl Namespace {
    /// Fails if `caller`, whose GETATTR waits for the move of `directory`, may hold its lock.
    pub(super) async fn turn_back_if_locked(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
    ) -> Result<()> {
        // The kernel has no such name, and so needs the lock to look for it.
        let look = |it: BorrowedFd<'_>| drop(step(it, &[b'-'; NAME_BYTES + 2]));
        if self.call(caller, directory, || false, look).await != Err(Obstacle::Lock) {
            return Ok(());
        }
        self.contests.0.entry(directory).or_insert(Contest::Open(HashSet::new()));
        Err(Errno(libc::ESTALE))
    }

    /// Call this for each LOOKUP by a program, in a `directory` that has a contest.
    pub(super) async fn note_queued(&self, caller: Thread, directory: NodeId) -> Result<()> {
        let stat = self.filesystem.inodes.stat(self.nodes.ino(directory)).await?;
        if self.is_in_parent(directory, &stat) {
            self.contests.end(directory);
            return Ok(());
        }
        // A rename that can be inspected is let through. The next check of an unseen caller may be anybody's.
        let call = caller.waiting_call().await;
        if !caller.is_unseen() && call.is_none_or(|call| call.changes_names() && !call.renames()) {
            self.contests.with_queued(directory, |queued| queued.insert(caller));
        }
        Ok(())
    }
}
