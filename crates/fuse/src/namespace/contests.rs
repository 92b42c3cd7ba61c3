//! Getting renames out of a move's way, under a daemon that cannot see its callers.
//!
//! A rename in a moved directory checks that directory while it holds the very lock that the move needs. That GETATTR
//! looks like the one before a `..`, so only a long wait can justify answering it, and each rename that is queued behind
//! would need as long again. So if the directory's own lock is held too, the calls that are in it are *turned back* with
//! ESTALE. They let go and start again, and then wait for the move without any lock.
//!
//! The kernel starts a call again only once, so that is done once for each move.

use std::os::fd::BorrowedFd;

use tarn_fs::{Errno, Result};

use super::Namespace;
use super::moves::Obstacle;
use crate::dentry::NodeId;
use crate::own_calls::{NAME_BYTES, step};
use crate::sharded::{Sharded, sharded};
use crate::threads::Thread;

/// The directories whose calls have been turned back, until they are in their true parents.
pub(super) struct Contests(Sharded<NodeId, Contest>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Contest {
    TurningBack,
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

    pub(super) fn lose(&self, directory: NodeId) {
        self.0.entry(directory).and_modify(|contest| *contest = Contest::Lost);
    }

    pub(super) fn end(&self, directory: NodeId) {
        self.0.remove(&directory);
    }
}

impl Namespace {
    /// Fails if `caller`, whose GETATTR waits for the move of `directory`, may be a rename in it.
    pub(super) async fn turn_back_check(
        &'static self,
        caller: Thread,
        directory: NodeId,
    ) -> Result<()> {
        // The kernel has no such name, and so needs the lock to look for it.
        let look = |it: BorrowedFd<'_>| drop(step(it, &[b'-'; NAME_BYTES + 2]));
        if self.call(caller, directory, || false, look).await != Err(Obstacle::Lock) {
            return Ok(());
        }
        self.contests.0.entry(directory).or_insert(Contest::TurningBack);
        Err(Errno(libc::ESTALE))
    }

    /// Call this for each LOOKUP in `directory` by a program.
    pub(super) async fn turn_back_lookup(&self, directory: NodeId) -> Result<()> {
        if self.contests.0.get(&directory).is_none_or(|contest| *contest == Contest::Lost) {
            return Ok(());
        }
        let stat = Box::pin(self.filesystem.inodes.stat(self.nodes.ino(directory))).await?;
        if !self.is_in_parent(directory, &stat) {
            return Err(Errno(libc::ESTALE));
        }
        self.contests.end(directory);
        Ok(())
    }
}
