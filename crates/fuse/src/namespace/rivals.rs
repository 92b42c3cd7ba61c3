//! Leading a call to the node by which its directory is open already, and may be locked.
//!
//! A lookup holds the new parent's lock, so it cannot wait long for a move, and may show a stand-in. But the
//! `open` or `chdir` that follows holds no lock. It waits until the open node has been moved, and is then turned
//! back with ESTALE, so that the kernel walks its path again. If that path does not pass the directory's name,
//! or the node cannot be moved, the call goes ahead, and its node is guarded (`guards.rs`).

use std::collections::BTreeMap;
use std::sync::Arc;

use tarn_fs::{Errno, Handle, Result};
use tarn_linux::dentry::NodeId;
use tarn_linux::own_calls::Guard;
use tarn_linux::threads::Thread;
use tarn_mirror::Claim;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::Namespace;
use super::moves::Obstacle;
use super::parents::UNREACHABLE_TRIES_MAX;
use crate::caller::{Caller, Origin};
use crate::timing::{CLOSE_PATIENCE, LOOK_INTERVAL, MOVE_PATIENCE};

impl Namespace {
    /// Call this for each OPENDIR, and keep what it returns for as long as the handle.
    pub(crate) async fn claim(
        self: &Arc<Self>,
        caller: Caller,
        directory: NodeId,
    ) -> Result<Option<Claim>> {
        // The daemon takes no locks, and nothing leads to a dead node but the inside of it.
        if caller.is_own() || self.nodes.is_dead(directory) {
            return Ok(None);
        }
        if self.nodes.rival_of(directory).is_some() {
            Box::pin(self.give_way_to_rival(caller.thread, directory)).await?;
        }
        let (claim, place) = self.cache.nodes.claim(directory);
        match place {
            None if self.nodes.is_stand_in(directory) => self.nodes.promote(directory),
            None => {}
            Some(_) if self.nodes.is_shared_with_layer(directory) => return Ok(None),
            Some(place) => Box::pin(self.guard(caller, directory, &place)).await?,
        }
        Ok(Some(claim))
    }

    /// The same for the handles that a predecessor gave out.
    pub(crate) fn inherit_claims(
        self: &Arc<Self>,
        mut handles: Vec<(Handle, NodeId)>,
    ) -> BTreeMap<Handle, Claim> {
        let mut guards = self.own_calls.inherit_guards();
        // The node that programs can have locked must come first.
        handles.sort_by_key(|(_, node)| guards.contains_key(node));
        let claim = |(handle, node)| Some((handle, self.claim_again(node, guards.remove(&node))?));
        handles.into_iter().filter_map(claim).collect()
    }

    fn claim_again(self: &Arc<Self>, directory: NodeId, guard: Option<Guard>) -> Option<Claim> {
        if self.nodes.is_dead(directory) {
            return None;
        }
        let ((claim, place), this) = (self.nodes.claim::<OnceCell<Guard>>(directory), self.clone());
        if let Some(place) = place {
            guard.map(|guard| place.set(guard));
            let (thread, origin) = (Thread::current(), Origin::Program);
            tokio::spawn(async move {
                let caller = Caller { thread, user: 0, group: 0, origin, mappable: None };
                if this.guard(caller, directory, &place).await.is_err() {
                    tracing::warn!("a moved directory is open twice, and can be locked twice");
                }
            });
        }
        Some(claim)
    }

    /// Fails once a rival has taken the path of `directory`. So a call that starts again and still comes to
    /// `directory` does not fail twice. `caller` must hold no lock.
    pub(super) async fn give_way_to_rival(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
    ) -> Result<()> {
        let rival = self.nodes.rival_of(directory).filter(|_| self.nodes.has_path(directory));
        let Some(rival) = rival else { return Ok(()) };
        // This may be a second try, which has met another move. It cannot start again, so it is guarded.
        if self.second_tries.has_just_had_turn(caller).await {
            return Ok(());
        }
        let closing = async {
            while self.nodes.rival_of(directory) == Some(rival) {
                sleep(LOOK_INTERVAL).await;
            }
        };
        let moving = async {
            sleep(CLOSE_PATIENCE).await;
            timeout(MOVE_PATIENCE, self.reinstate(caller, rival, directory)).await.unwrap_or(Ok(()))
        };
        tokio::select! {
            biased;
            () = closing => {}
            moved = moving => moved?,
        }
        if self.nodes.has_path(directory) {
            return Ok(());
        }
        Err(Errno(libc::ESTALE))
    }

    /// Makes `node` its directory's main one, and has it take its true name from `usurper`.
    ///
    /// If that name is out of our reach, the next program to look it up moves the node. Nothing tells us whether that has
    /// worked, so the node waits in limbo, where `..` is never a false parent and nobody holds the parent's lock.
    async fn reinstate(
        self: &Arc<Self>,
        caller: Thread,
        node: NodeId,
        usurper: NodeId,
    ) -> Result<()> {
        let mut unreachable_tries = 0;
        while unreachable_tries < UNREACHABLE_TRIES_MAX {
            self.nodes.make_main(node);
            let stat = self.filesystem.inodes.stat(self.nodes.ino(node)).await?;
            match self.bring_to_parent(caller, node, &stat, None, false).await {
                Ok(()) => return Ok(()),
                Err(Obstacle::Unreachable) => unreachable_tries += 1,
                Err(Obstacle::Lock | Obstacle::Overtaken) => {}
            }
            sleep(LOOK_INTERVAL).await;
        }
        if let Ok(limbo) = self.bring_to_limbo(caller, node, NodeId::ROOT, false).await
            && let Some(dentry) = self.nodes.dentry_of(usurper)
        {
            self.nodes.end_move(node, limbo, Some(dentry));
        }
        Ok(())
    }
}
