//! The nodes by which each directory is open, and the one of them by which it can be locked.
//!
//! The kernel keeps a directory's locks with its node, and tells us of none. But a lock needs an open
//! descriptor. So the node that was opened first is left to the programs. The daemon itself holds the lock of
//! any other, as a *guard*, until those before it have been closed.

use std::any::Any;
use std::sync::Arc;

use dashmap::mapref::entry::Entry;
use tarn_format::Ino;
use tarn_linux::dentry::NodeId;

use super::Nodes;

/// A node by which a directory is open.
pub(crate) struct OpenNode {
    node: NodeId,
    handles: usize,
    /// The first node has none.
    guard: Option<Arc<dyn Any + Send + Sync>>,
}

/// Counts as a handle on a directory's node, until it is dropped.
pub struct Claim(Arc<Nodes>, Ino, NodeId);

impl Nodes {
    /// Counts a handle on `directory`. If it has a rival, this also gives the place for its guard.
    pub fn claim<Guard: Any + Default + Send + Sync>(
        self: &Arc<Self>,
        directory: NodeId,
    ) -> (Claim, Option<Arc<Guard>>) {
        let ino = self.ino(directory);
        let mut open = self.open_directories.entry(ino).or_default();
        let index = open.iter().position(|it| it.node == directory).unwrap_or_else(|| {
            let guard = (!open.is_empty()).then(|| Arc::<Guard>::default() as _);
            open.push(OpenNode { node: directory, handles: 0, guard });
            open.len() - 1
        });
        open[index].handles += 1;
        let guard = open[index].guard.clone().map(|it| it.downcast().expect("all have one type"));
        (Claim(self.clone(), ino, directory), guard)
    }

    /// Whether any of the places that [`Self::claim`] has given out `is_filled`.
    pub fn has_guard<Guard: Any>(&self, is_filled: impl Fn(&Guard) -> bool) -> bool {
        self.open_directories.iter().any(|open| {
            open.iter().filter_map(|it| it.guard.as_deref()?.downcast_ref()).any(&is_filled)
        })
    }

    /// The other node by which `directory` may be locked. One in a layer of overlayfs does not count, since it must
    /// stay where it is.
    pub fn rival_of(&self, directory: NodeId) -> Option<NodeId> {
        let open = self.open_node(self.ino(directory)).filter(|open| *open != directory)?;
        (!self.is_shared_with_layer(directory)).then_some(open)
    }

    /// Whether overlayfs may hold `directory`, or the node by which it is open.
    pub fn is_shared_with_layer(&self, directory: NodeId) -> bool {
        self.is_in_layer(directory)
            || self.open_node(self.ino(directory)).is_some_and(|open| self.is_in_layer(open))
    }

    pub(crate) fn is_open(&self, directory: NodeId) -> bool {
        self.open_node(self.ino(directory)) == Some(directory)
    }

    fn open_node(&self, ino: Ino) -> Option<NodeId> {
        Some(self.open_directories.get(&ino)?.first()?.node)
    }

    /// Ends the claims of a node that the kernel takes for removed, and so can never have a name again.
    pub(crate) fn void_claims(&self, directory: NodeId) {
        self.end_claims(self.ino(directory), directory, usize::MAX);
    }

    fn end_claims(&self, ino: Ino, node: NodeId, count: usize) {
        let Entry::Occupied(mut open) = self.open_directories.entry(ino) else { return };
        if let Some(own) = open.get_mut().iter_mut().find(|it| it.node == node) {
            own.handles = own.handles.saturating_sub(count);
        }
        open.get_mut().retain(|it| it.handles > 0);
        match open.get_mut().first_mut() {
            Some(first) => first.guard = None,
            None => _ = open.remove(),
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let Self(ref nodes, ino, node) = *self;
        nodes.end_claims(ino, node, 1);
    }
}
