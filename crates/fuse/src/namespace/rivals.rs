//! Leading a call to the node by which its directory is open already, and may be locked.
//!
//! A lookup holds the new parent's lock, so it cannot wait long for a move, and may show a stand-in. But the
//! `open` or `chdir` that follows holds no lock. It waits until the open node has been moved, and is then turned
//! back with ESTALE, so that the kernel walks its path again. If that path does not pass the directory's name,
//! or the node cannot be moved, the call fails.

use std::time::Duration;

use tarn_fs::{Errno, Result};
use tokio::time::{sleep, timeout};

use super::Namespace;
use super::moves::Obstacle;
use super::parents::UNREACHABLE_TRIES_MAX;
use crate::dentry::NodeId;
use crate::nodes::Claim;
use crate::threads::Thread;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// Most directories are open only for a listing. Outlasting that saves the one restart that a call has.
const CLOSE_PATIENCE: Duration = Duration::from_millis(100);
/// Both of a call's tries, with their lookups, must fit its deadline.
const MOVE_PATIENCE: Duration = Duration::from_secs(15);

impl Namespace {
    /// Call this for each OPENDIR, and keep what it returns for as long as the handle.
    pub(crate) async fn claim(
        &'static self,
        caller: Thread,
        directory: NodeId,
    ) -> Result<Option<Claim>> {
        // The daemon takes no locks, and nothing leads to a dead node but the inside of it.
        if self.own_calls.node_of(caller).is_some() || self.nodes.is_dead(directory) {
            return Ok(None);
        }
        loop {
            if let Some(claim) = self.nodes.claim(directory) {
                if self.nodes.is_stand_in(directory) {
                    self.nodes.promote(directory);
                }
                return Ok(Some(claim));
            }
            if self.nodes.is_shared_with_layer(directory) {
                return Ok(None);
            }
            Box::pin(self.give_way_to_rival(caller, directory)).await?;
        }
    }

    /// Returns once `directory` has no rival, or fails once the rival has its name. `caller` must hold no lock.
    pub(super) async fn give_way_to_rival(
        &'static self,
        caller: Thread,
        directory: NodeId,
    ) -> Result<()> {
        let Some(rival) = self.nodes.rival_of(directory) else { return Ok(()) };
        let closing = async {
            while self.nodes.rival_of(directory) == Some(rival) {
                sleep(LOOK_INTERVAL).await;
            }
        };
        let moving = async {
            sleep(CLOSE_PATIENCE).await;
            let parent = self.nodes.position(directory).unwrap_or_default().parent;
            let _waiting = self.moves.add_waiting_open(rival, parent);
            timeout(MOVE_PATIENCE, self.reinstate(caller, rival)).await.unwrap_or(Ok(()))
        };
        tokio::select! {
            biased;
            () = closing => Ok(()),
            moved = moving => moved.and(Err(Errno(libc::ESTALE))),
        }
    }

    /// Makes `node` its directory's main one, and has it moved to its true name, if that can be reached.
    async fn reinstate(&'static self, caller: Thread, node: NodeId) -> Result<()> {
        let mut unreachable_tries = 0;
        while unreachable_tries < UNREACHABLE_TRIES_MAX {
            self.nodes.make_main(node);
            let stat = self.filesystem.inodes.stat(self.nodes.ino(node)).await?;
            match self.bring_to_parent(caller, node, &stat, None, false).await {
                Ok(()) => break,
                Err(Obstacle::Unreachable) => unreachable_tries += 1,
                Err(Obstacle::Lock | Obstacle::Overtaken) => {}
            }
            sleep(LOOK_INTERVAL).await;
        }
        Ok(())
    }
}
