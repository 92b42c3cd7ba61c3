//! Taking a directory's `flock`, which the kernel keeps with the node and by itself.

use std::collections::{HashMap, HashSet};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use rustix::fs::{FlockOperation, Mode, OFlags, flock, openat};
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::{OwnCalls, Target};
use crate::dentry::NodeId;
use crate::device::Errand;
use crate::threads::{Shares, Thread};

/// Another call of ours may be about to let go of the lock, but nothing tells it from a program.
const TRIES_MAX: usize = 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// A release fails only for want of descriptors or memory.
const RELEASE_INTERVAL: Duration = Duration::from_millis(100);

/// Keeps programs from locking a directory by one of its nodes, until it is dropped.
pub struct Guard {
    calls: Arc<OwnCalls>,
    node: NodeId,
    runtime: Handle,
    /// An inherited one has none.
    _permit: Option<GuardPermit>,
}

/// Counts a guard against a user.
#[derive(Clone)]
pub struct GuardPermit {
    _places: Arc<[OwnedSemaphorePermit; 2]>,
}

/// Limits the guards, each of which takes a descriptor for as long as a user keeps a directory open.
pub struct GuardPermits {
    shares: Shares<u32>,
    /// Those of all the callers that cannot be seen, whose many ids may be one user's.
    pools: Shares,
}

impl Default for GuardPermits {
    fn default() -> Self {
        Self { shares: Shares::of(64), pools: Shares::of(1024) }
    }
}

impl GuardPermits {
    /// Gives `None` if the share of `caller`, who acts as `user`, is used up.
    pub fn try_take(&self, caller: Thread, user: u32) -> Option<GuardPermit> {
        let seen = caller.process().map(|process| process.user);
        let places =
            [self.shares.try_take_for(seen.unwrap_or(user))?, self.pools.try_take_for(seen)?];
        Some(GuardPermit { _places: Arc::new(places) })
    }
}

impl OwnCalls {
    /// Gives `None` if `directory` is out of reach or locked.
    pub async fn guard(
        self: &Arc<Self>,
        directory: Target,
        caller: Thread,
        permit: &GuardPermit,
    ) -> Option<Guard> {
        let (this, node) = (self.clone(), directory.node());
        let (runtime, _permit) = (Handle::current(), Some(permit.clone()));
        let make = move |inode: BorrowedFd<'_>| {
            // An earlier guard of this node may be on its way out.
            this.shelf.clear_out().ok()?;
            this.shelf.put(node, open(inode).filter(lock)?).ok()?;
            Some(Guard { calls: this, node, runtime, _permit })
        };
        self.on_inode(directory, caller, make).await
    }

    /// Takes over the guards that a predecessor has left.
    pub fn inherit_guards(self: &Arc<Self>) -> HashMap<NodeId, Guard> {
        let guard =
            |node| Guard { calls: self.clone(), node, runtime: Handle::current(), _permit: None };
        let nodes = HashSet::<_>::from_iter(self.shelf.inherited.lock().drain(..));
        nodes.into_iter().map(|node| (node, guard(node))).collect()
    }

    async fn release_guards(self: Arc<Self>) {
        let shelf = self.shelf;
        let work = move |copies| {
            drop(copies);
            shelf.clear_out().ok()
        };
        while self.errands.start(Errand::Call, work).await.await.is_err() {
            sleep(RELEASE_INTERVAL).await;
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.calls.shelf.give_up(self.node);
        self.runtime.spawn(self.calls.clone().release_guards());
    }
}

fn open(inode: BorrowedFd<'_>) -> Option<OwnedFd> {
    openat(inode, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()
}

fn lock(directory: &OwnedFd) -> bool {
    (0..TRIES_MAX).any(|_| {
        let locked = flock(directory, FlockOperation::NonBlockingLockExclusive);
        locked.inspect_err(|_| thread::sleep(RETRY_INTERVAL)).is_ok()
    })
}
