//! A way to a directory's node that has lost its name, for a daemon that may not open one by its number.

use std::sync::Arc;

use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;
use tokio::time::sleep;

use super::Namespace;
use super::moves::Obstacle;
use super::parents::{TRIES_MAX, UNREACHABLE_TRIES_MAX};
use crate::timing::LOOK_INTERVAL;

impl Namespace {
    /// Sees to it that names lead from the root to `directory`. A main node gets its true one if that is in reach, and
    /// any other gets one in limbo. This outwaits every lock, so `caller` must hold none. Returns whether it has worked.
    pub(crate) async fn make_way_to(self: &Arc<Self>, caller: Thread, directory: NodeId) -> bool {
        let mut tries = 0;
        while tries < TRIES_MAX {
            let Some(top) = self.cut_off_top(directory) else { return self.nodes.has(directory) };
            let ino = self.nodes.ino(top);
            let outcome = if tries < UNREACHABLE_TRIES_MAX
                && self.nodes.main_node(ino) == Some(top)
                && !self.nodes.is_in_layer(top)
                && let Ok(stat) = self.filesystem.inodes.stat(ino).await
            {
                self.bring_to_parent(caller, top, &stat, None, false).await
            } else {
                let parent = self.nodes.position(top).map(|it| it.parent);
                let near = parent.filter(|it| tries < TRIES_MAX / 2 && self.nodes.has_path(*it));
                self.bring_to_limbo(caller, top, near.unwrap_or(NodeId::ROOT), true).await.map(drop)
            };
            tries += usize::from(outcome != Err(Obstacle::Lock));
            if outcome.is_err() {
                sleep(LOOK_INTERVAL).await;
            }
        }
        false
    }

    /// The highest of `directory` and its ancestors that the kernel holds, unless names lead to that from the root.
    fn cut_off_top(&self, directory: NodeId) -> Option<NodeId> {
        let above = self.nodes.dentries_of(directory).into_iter().map(|it| it.directory);
        let held = [directory].into_iter().chain(above).take_while(|node| self.nodes.has(*node));
        held.last().filter(|top| *top != NodeId::ROOT)
    }
}
