//! Keeping the kernel from seeing a loop in a rename that makes none.
//!
//! It refuses to move a directory below itself without asking, and goes by the parents that it has. A path confirms only those of
//! the directories that it passes through (`parents.rs`). So for a rename, all that are above those follow their moves too.

use std::collections::HashSet;
use std::sync::Arc;

use futures::FutureExt;
use tarn_fs::Result;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;
use tarn_mirror::is_limbo;

use super::Namespace;
use super::moves::Obstacle;
use super::parents::UNREACHABLE_TRIES_MAX;

/// Beyond this, asking what the caller is doing is quicker. Each step down a deep chain would otherwise cost a walk up it.
const QUICK_STEPS_MAX: usize = 64;

impl Namespace {
    /// Call this for each GETATTR of `directory` by a program, once that is in its true parent.
    pub(super) async fn confirm_ancestors(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
    ) -> Result<()> {
        if self.is_surely_rooted(directory) || !Box::pin(self.may_be_renaming(caller)).await? {
            return Ok(());
        }
        let mut following = Box::pin(self.follow_ancestors(caller, directory));
        Box::pin(self.filesystem.unless_outage_lasts(following.as_mut())).await
    }

    fn is_surely_rooted(&self, directory: NodeId) -> bool {
        let position = self.nodes.position(directory).filter(|_| directory != NodeId::ROOT);
        position.is_none_or(|it| self.try_to_root(it.parent).is_some())
    }

    async fn may_be_renaming(&self, caller: Thread) -> Result<bool> {
        Ok(match caller.waiting_call().await {
            Some(call) => call.renames(),
            // Neither an unseen caller nor a mount that polls the store can rename, and for that each step would be slow.
            None => !caller.is_unseen() && self.filesystem.names.tenure().await?.is_some(),
        })
    }

    /// Gives `None` unless the names that lead to `directory` prove true without any wait.
    fn try_to_root(&self, directory: NodeId) -> Option<()> {
        let (names, mut checked) = (&self.filesystem.names, Vec::new());
        let tenure = names.tenure().now_or_never()?.ok()??;
        if self.nodes.is_rooted(directory, tenure) {
            return Some(());
        }
        for node in self.nodes.lineage(directory).take(QUICK_STEPS_MAX) {
            if self.nodes.is_rooted(node, tenure) {
                checked.into_iter().for_each(|node| self.nodes.note_rooted(node, tenure));
                return Some(());
            }
            let dentry = self.nodes.dentry_of(node)?;
            let found = names.resolve(self.nodes.ino(dentry.directory), &dentry.name);
            (found.now_or_never()? == Ok(Some(self.nodes.ino(node))))
                .then(|| checked.push(node))?;
        }
        None
    }

    /// A rename asks again while it holds the lock that a move needs, so this gives up on a lock that may be its caller's.
    async fn follow_ancestors(self: &Arc<Self>, caller: Thread, directory: NodeId) {
        let (mut node, mut passed) = (directory, HashSet::from([NodeId::ROOT]));
        while let Some(position) = self.nodes.position(node)
            && !is_limbo(position.parent)
            && passed.insert(position.parent)
            && !self.nodes.is_in_layer(position.parent)
        {
            node = position.parent;
            for _ in 0..UNREACHABLE_TRIES_MAX {
                let Ok(stat) = self.filesystem.inodes.stat(self.nodes.ino(node)).await else {
                    return;
                };
                if self.is_in_parent(node, &stat) {
                    break;
                }
                if self.bring_to_parent(caller, node, &stat, None, false).await
                    == Err(Obstacle::Lock)
                {
                    return;
                }
            }
        }
    }
}
