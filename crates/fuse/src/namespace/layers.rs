//! Noticing that overlayfs is being mounted on a directory, after which it uses names without asking.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tarn_format::Kind;
use tarn_fs::Result;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::Namespace;
use crate::caller::Caller;

/// An overlay has up to 500 layers.
const SURVEYS_MAX: usize = 4096;

/// The latest STATFS requests of callers that cannot be inspected.
#[derive(Default)]
pub(super) struct Surveys(Mutex<VecDeque<(Thread, NodeId)>>);

impl Namespace {
    /// Call this for each STATFS. overlayfs sends one to every layer as it is mounted.
    pub(crate) async fn note_statfs(&self, caller: Caller, node: NodeId) -> Result<()> {
        match caller.thread.waiting_call().await {
            Some(call) if call.mounts() => Box::pin(self.become_layer(caller, node)).await?,
            Some(_) => {}
            None => {
                let mut surveys = self.surveys.0.lock();
                surveys.truncate(SURVEYS_MAX - 1);
                surveys.push_front((caller.thread, node));
            }
        }
        Ok(())
    }

    /// Call this for each GETXATTR. Since Linux 6.8 overlayfs goes on to ask every layer for its own attributes, which shows
    /// even if its caller cannot be inspected. Any program may ask for those too, so the question alone proves nothing.
    pub(crate) async fn note_xattr(&self, caller: Caller, node: NodeId, name: &[u8]) -> Result<()> {
        let is_overlays =
            name.starts_with(b"trusted.overlay.") || name.starts_with(b"user.overlay.");
        match is_overlays && self.surveys.0.lock().contains(&(caller.thread, node)) {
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
