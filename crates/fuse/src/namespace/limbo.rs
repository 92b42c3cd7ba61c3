//! Where a directory's node waits while it cannot have its true name.
//!
//! A *limbo* is a second node of a directory, which the kernel has inside that directory. No program may pass through it or
//! watch it, and no path through it fits `getcwd`. So nobody learns the name that a node has there.
//!
//! A node that only steps aside waits in the limbo of its own parent. It thus stays within the same bind mounts and Landlock
//! rules. One whose parent is out of reach waits in the root's.

use std::sync::Arc;

use futures::future::BoxFuture;
use tarn_format::Ino;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;
use tarn_mirror::{Nodes, Pinned, Standing, is_limbo};
use tokio::sync::{OwnedMutexGuard, oneshot};
use tokio::time::{sleep, timeout};

use super::Namespace;
use super::moves::{Obstacle, Outcome, Route};
use super::parents::{TRIES_MAX, UNREACHABLE_TRIES_MAX};
use crate::timing::{ASIDE_PATIENCE, LOOK_INTERVAL, LOOKUP_PATIENCE};

/// How many limbos, each in the last, make a path too long for `getcwd` on a kernel that takes no name as long as a path.
const DEPTH_WITH_SHORT_NAMES: usize = 16;

/// A node that has stepped aside, and must be given to [`Namespace::come_back`].
pub(crate) struct Aside {
    node: NodeId,
    /// Where it was, if it had a name.
    home: Option<Dentry>,
    /// Where it is now.
    pub(crate) dentry: Dentry,
    standing: Standing,
    /// Until this is dropped, no other move takes the node away, unless that has waited too long.
    stay: oneshot::Sender<()>,
}

impl Namespace {
    /// Has the kernel take the limbo of `directory`.
    pub(super) async fn open_limbo(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
    ) -> Outcome<(NodeId, Pinned<'_>)> {
        let depth = match self.takes_longest_name(caller, directory).await? {
            true => 1,
            false => DEPTH_WITH_SHORT_NAMES,
        };
        let mut limbo = (directory, self.nodes.pin(directory).ok_or(Obstacle::Overtaken)?);
        for _ in 0..depth {
            let (parent, mark) = (limbo.0, self.nodes.mark());
            let stat = self.filesystem.inodes.stat(self.nodes.ino(directory)).await;
            let node =
                self.nodes.introduce_limbo(parent, &stat.map_err(|_| Obstacle::Unreachable)?, mark);
            let pinned = self.nodes.withhold(node);
            self.show(caller, &Nodes::limbo_dentry(parent)).await?;
            limbo = (node, pinned);
        }
        Ok(limbo)
    }

    /// Puts `node` in the limbo of `directory`. Our own calls can find it there if it `keeps_name`, and it keeps what is mounted below it.
    pub(super) async fn bring_to_limbo(
        self: &Arc<Self>,
        caller: Thread,
        node: NodeId,
        directory: NodeId,
        keeps_name: bool,
    ) -> Outcome<NodeId> {
        let (parent, _pinned) = self.open_limbo(caller, directory).await?;
        let name = keeps_name.then(|| self.make_up_name());
        let route = Route { parent, arrival: name.clone(), goal: name, since: None };
        self.bring(caller, node, route).await.map(|()| parent)
    }

    /// Has `node` leave its name free for a moment. `caller` must hold no lock.
    pub(crate) async fn step_aside(
        self: &Arc<Self>,
        caller: Thread,
        node: NodeId,
    ) -> Option<Aside> {
        let (home, parent) = (self.nodes.dentry_of(node), self.nodes.position(node)?.parent);
        if home.is_none() || !is_limbo(parent) {
            let _ = timeout(LOOKUP_PATIENCE, self.bring_to_limbo(caller, node, parent, true)).await;
        }
        // This also outlasts an attempt that has been given up.
        let turn = self.moves.turn_of(node).lock_owned().await;
        let dentry = self.nodes.dentry_of(node).filter(|it| is_limbo(it.directory))?;
        Some(Aside { node, home, dentry, standing: self.nodes.standing(node), stay: stay(turn) })
    }

    /// Finishes any move of the main node of `directory` to `goal`, and keeps the next from beginning until the result is dropped.
    /// `caller` must hold no lock, and may then make that move itself.
    pub(crate) async fn put_off_moves(
        self: &Arc<Self>,
        caller: Thread,
        directory: Ino,
        goal: Dentry,
    ) -> Option<oneshot::Sender<()>> {
        self.nodes.main_node(directory)?;
        self.moves.note_replay_into(self.nodes.ino(goal.directory));
        let there = self.nodes.directory_at(&goal).filter(|it| self.nodes.ino(*it) == directory);
        if let Some(stand_in) = there.filter(|it| self.nodes.is_stand_in(*it)) {
            self.replace_stand_in(caller, stand_in).await;
        }
        let turn = self.moves.turn_of(self.nodes.main_node(directory)?);
        Some(stay(turn.lock_owned().await))
    }

    /// Puts the node back where it was, or else in its true place, unless a program's call has done so.
    pub(crate) fn come_back(
        self: Arc<Self>,
        caller: Thread,
        aside: Aside,
    ) -> BoxFuture<'static, ()> {
        // Boxed, since the way to its true place can have another node step aside.
        Box::pin(async move { self.bring_back(caller, aside).await })
    }

    async fn bring_back(self: &Arc<Self>, caller: Thread, aside: Aside) {
        let Aside { node, mut home, standing, stay, .. } = aside;
        drop(stay);
        if home.as_ref().is_some_and(|it| is_limbo(it.directory)) {
            return;
        }
        let mut failures = 0;
        for _ in 0..TRIES_MAX {
            if failures >= UNREACHABLE_TRIES_MAX || self.nodes.standing(node) != standing {
                return;
            }
            let outcome = if let Some(Dentry { directory: parent, name }) = home.clone() {
                let name = Some(name);
                let route =
                    Route { parent, arrival: name.clone(), goal: name, since: Some(standing) };
                self.bring(caller, node, route).await
            } else {
                let Ok(stat) = self.filesystem.inodes.stat(self.nodes.ino(node)).await else {
                    return;
                };
                self.bring_to_parent(caller, node, &stat, None, false).await
            };
            match outcome {
                Ok(()) => return,
                Err(Obstacle::Lock) => {}
                Err(obstacle) => {
                    failures += usize::from(obstacle == Obstacle::Unreachable);
                    home = None;
                }
            }
            sleep(LOOK_INTERVAL).await;
        }
    }
}

/// Keeps a node's `turn` to move, but not for long: a call that waits for it may hold a lock that the keeper needs.
fn stay(turn: OwnedMutexGuard<()>) -> oneshot::Sender<()> {
    let (stay, has_ended) = oneshot::channel();
    tokio::spawn(async move { (timeout(ASIDE_PATIENCE, has_ended).await, turn).0 });
    stay
}
