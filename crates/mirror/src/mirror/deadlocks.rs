//! Ending a wait for a lock that the waiting request's own caller holds.
//!
//! That caller is given ESTALE, which makes it release the lock and start again.

use std::collections::HashMap;
use std::future::pending;

use tarn_fs::{Errno, Error};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::{Mirror, first};
use crate::driver::{Driver, HeldLock};
use crate::timing::{
    LOOK_INTERVAL, LOOKS_BEFORE_DEADLOCK, LOOKS_BEFORE_RESTART, SECOND_TRY_PATIENCE,
};

impl<D: Driver> Mirror<D> {
    /// Runs beside the refreshing of `node` for `caller`, and returns if that should be given up.
    pub(super) async fn watch_for_deadlock(&self, node: NodeId, caller: Option<Thread>) -> Error {
        let Some(caller) = caller else { return self.deadlock(node).await };
        let avert = async {
            self.follow_earlier_holders(node, caller).await;
            pending().await
        };
        first(self.restart_if_holding(node, caller), first(self.deadlock(node), avert)).await
    }

    /// Returns only if the refreshing of `node` has waited long for no visible reason.
    pub(super) async fn deadlock(&self, node: NodeId) -> Error {
        self.await_unexplained(node, LOOKS_BEFORE_DEADLOCK).await;
        let ino = self.nodes.ino(node);
        tracing::warn!("a call starts again, since it holds up the refreshing of inode {ino}");
        Errno(libc::ESTALE)
    }

    /// Returns if `caller` may hold the lock of `directory`, which is needed as proof that another thread
    /// has taken a reply. That one gives no other proof for as long as it computes.
    async fn restart_if_holding(&self, directory: NodeId, caller: Thread) -> Error {
        if self.nodes.is_directory(directory) {
            self.await_unexplained(directory, LOOKS_BEFORE_RESTART).await;
            if self.driver.lock_held_by(caller).await == Some(HeldLock::Directory)
                && self.nodes.unconditional(directory, |it| it.restart(caller, directory))
            {
                return self.turn_back(self.driver.has_started_again(caller).await).await;
            }
        }
        pending().await
    }

    /// The error that has a call start again. The kernel does that only once, so the wait of a second try goes on for a while.
    pub(super) async fn turn_back(&self, is_second_try: bool) -> Error {
        if is_second_try {
            self.driver.after(SECOND_TRY_PATIENCE).await;
        }
        Errno(libc::ESTALE)
    }

    /// Returns after `looks_max` looks that found no request holding a lock, and no caller starved.
    async fn await_unexplained(&self, node: NodeId, looks_max: usize) {
        let (mut looks, mut first_seen) = (0, HashMap::new());
        while looks < looks_max {
            self.driver.after(LOOK_INTERVAL).await;
            let replies = self.nodes.unconditional(node, |it| it.all().to_vec());
            let mut locks = replies.iter().map(|reply| reply.lock).chain([node, NodeId::ROOT]);
            let mut is_starved = |thread: Thread| {
                let used = self.driver.time_if_runnable(thread);
                used.is_some_and(|used| used == *first_seen.entry(thread).or_insert(used))
            };
            let is_explained = locks.any(|lock| self.driver.is_held(lock))
                || replies.iter().any(|reply| is_starved(reply.delivery.thread));
            looks += usize::from(!is_explained);
        }
    }
}
