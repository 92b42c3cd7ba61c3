//! The nodes of inodes that have lost their names (see `references.rs`).

use std::any::Any;
use std::collections::HashSet;
use std::sync::Arc;

use tarn_format::{Ino, Kind};
use tarn_fs::Stat;

use super::{Node, Nodes};
use crate::dentry::{Dentry, NodeId};

/// A file that is cached under more is only kept for longer.
const NAMES_MAX: usize = 8;

/// Held by a call that is removing one of a file's several names.
pub(crate) struct Unlinking<'a>(&'a Nodes, Ino);

impl Nodes {
    /// Every node of these `inodes`.
    pub(crate) fn of(&self, inodes: &HashSet<Ino>) -> Vec<NodeId> {
        let wanted = self.nodes.iter().filter(|node| inodes.contains(&node.ino));
        wanted.map(|node| *node.key()).collect()
    }

    /// Notes that a file has lost a name, and keeps `charge` until the kernel forgets the file.
    pub(crate) fn note_unlinked(&self, ino: Ino, charge: Option<Arc<dyn Any + Send + Sync>>) {
        self.with(ino, |node| node.charge = charge.or(node.charge.take()));
    }

    /// Notes that a call is about to remove a name of the file that has `stat`.
    pub(crate) fn begin_unlinking(&self, Stat { ino, attributes }: &Stat) -> Option<Unlinking<'_>> {
        (attributes.kind != Kind::Directory && attributes.links > 1).then(|| {
            self.with(*ino, |node| node.links_before_unlink = attributes.links);
            Unlinking(self, *ino)
        })
    }

    /// Whether `stat` may show a removal that has not returned, and that leaves the file a name.
    ///
    /// The kernel must not take that count of links, since it takes one off by itself when the call returns. With
    /// none left, it would refuse to link the file.
    pub(crate) fn is_ahead_of_unlink(&self, Stat { ino, attributes }: &Stat) -> bool {
        (1..self.with(*ino, |node| node.links_before_unlink)).contains(&attributes.links)
    }

    /// Notes that the kernel has moved a name of `ino` to `dentry`.
    pub(crate) fn note_moved(&self, ino: Ino, dentry: &Dentry) {
        if self.needs_names {
            self.with(ino, |node| node.note_name(dentry));
        }
    }

    /// The names that keep a file in the kernel's cache. There are none if it can be evicted without them.
    pub(crate) fn names_of(&self, id: NodeId) -> Box<[Dentry]> {
        self.with(id, |node| node.names.clone())
    }
}

impl Drop for Unlinking<'_> {
    fn drop(&mut self) {
        self.0.with(self.1, |node| node.links_before_unlink = 0);
    }
}

impl Node {
    pub(super) fn note_name(&mut self, dentry: &Dentry) {
        if !self.is_directory && !self.names.contains(dentry) {
            self.names = [dentry].into_iter().chain(&self.names).take(NAMES_MAX).cloned().collect();
        }
    }
}
