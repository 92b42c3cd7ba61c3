//! The nodes of inodes that have lost their names (see `references.rs`).

use std::any::Any;
use std::collections::HashSet;
use std::sync::Arc;

use tarn_format::Ino;

use super::Nodes;
use crate::dentry::NodeId;

impl Nodes {
    /// Every node of these `inodes`.
    pub(crate) fn of(&self, inodes: &HashSet<Ino>) -> Vec<NodeId> {
        let wanted = self.nodes.iter().filter(|node| inodes.contains(&node.ino));
        wanted.map(|node| *node.key()).collect()
    }

    /// Notes that a file has lost a name, and keeps `charge` until the kernel forgets the file.
    pub(crate) fn note_unlinked(&self, ino: Ino, charge: Option<Arc<dyn Any + Send + Sync>>) {
        self.with(ino, |node| {
            node.is_unlinked = true;
            node.charge = charge.or(node.charge.take());
        });
    }

    /// Whether it is a regular file whose name the kernel does not know to be gone.
    pub(crate) fn may_be_cached_file(&self, id: NodeId) -> bool {
        self.with(id, |node| node.is_file && !node.is_unlinked)
    }
}
