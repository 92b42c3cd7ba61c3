//! Noticing that overlayfs is being mounted on a directory, after which it uses names without asking.

use tarn_format::Kind;
use tarn_fs::Result;
use tarn_linux::dentry::NodeId;

use super::Namespace;
use crate::caller::Caller;

impl Namespace {
    /// Call this for each STATFS. overlayfs sends one to every layer as it is mounted.
    pub(crate) async fn note_statfs(&self, caller: Caller, node: NodeId) -> Result<()> {
        match caller.thread.waiting_call().await.is_some_and(|call| call.mounts()) {
            true => Box::pin(self.become_layer(caller, node)).await,
            false => Ok(()),
        }
    }

    /// Call this for each GETXATTR. Since Linux 6.8 overlayfs asks every layer for its own attributes as it
    /// is mounted, which shows even if its caller cannot be seen.
    pub(crate) async fn note_xattr(&self, caller: Caller, node: NodeId, name: &[u8]) -> Result<()> {
        match name.starts_with(b"trusted.overlay.") || name.starts_with(b"user.overlay.") {
            true => Box::pin(self.become_layer(caller, node)).await,
            false => Ok(()),
        }
    }

    /// All who use a layer pay for it, so only root and the directory's owner are taken at their word.
    async fn become_layer(&self, caller: Caller, node: NodeId) -> Result<()> {
        let attributes = self.cache.filesystem.inodes.stat(self.nodes.ino(node)).await?.attributes;
        let has_right = caller.user == 0 || caller.owns(&attributes);
        if attributes.kind == Kind::Directory && has_right {
            self.cache.mirror.become_layer(node).await;
        }
        Ok(())
    }
}
