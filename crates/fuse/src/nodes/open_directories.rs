//! The one node by which each directory is open.
//!
//! The kernel keeps a directory's locks with its node, and tells us of none. But a lock needs an open
//! descriptor. So it cannot have two holders if no directory is open by two nodes at once.

use dashmap::mapref::entry::Entry;
use tarn_format::Ino;

use super::Nodes;
use crate::dentry::NodeId;

/// A directory's open node, and how many handles that has.
pub(super) struct OpenDirectory {
    node: NodeId,
    handles: usize,
}

/// Keeps a directory from being opened by any other node, until it is dropped.
pub(crate) struct Claim(&'static Nodes, Ino, NodeId);

impl Nodes {
    /// Counts a handle on `directory`, unless it is open by another node.
    pub(crate) fn claim(&'static self, directory: NodeId) -> Option<Claim> {
        let ino = self.ino(directory);
        let first = OpenDirectory { node: directory, handles: 0 };
        let mut open = self.open_directories.entry(ino).or_insert(first);
        if open.node != directory {
            return None;
        }
        open.handles += 1;
        Some(Claim(self, ino, directory))
    }

    /// The other node by which `directory` is open. One in a layer of overlayfs does not count, since it must
    /// stay where it is.
    pub(crate) fn rival_of(&self, directory: NodeId) -> Option<NodeId> {
        let open = self.open_node(self.ino(directory)).filter(|open| *open != directory)?;
        (!self.is_shared_with_layer(directory)).then_some(open)
    }

    /// Whether overlayfs may hold `directory`, or the node by which it is open.
    pub(crate) fn is_shared_with_layer(&self, directory: NodeId) -> bool {
        self.is_in_layer(directory)
            || self.open_node(self.ino(directory)).is_some_and(|open| self.is_in_layer(open))
    }

    pub(super) fn is_open(&self, directory: NodeId) -> bool {
        self.open_node(self.ino(directory)) == Some(directory)
    }

    fn open_node(&self, ino: Ino) -> Option<NodeId> {
        self.open_directories.get(&ino).map(|open| open.node)
    }

    /// Ends the claims of a node that the kernel takes for removed, and so can never have a name again.
    pub(super) fn void_claims(&self, directory: NodeId) {
        self.open_directories.remove_if(&self.ino(directory), |_, open| open.node == directory);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let Self(nodes, ino, node) = *self;
        if let Entry::Occupied(mut open) = nodes.open_directories.entry(ino)
            && open.get().node == node
        {
            open.get_mut().handles -= 1;
            if open.get().handles == 0 {
                open.remove();
            }
        }
    }
}
