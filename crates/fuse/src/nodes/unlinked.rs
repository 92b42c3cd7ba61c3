//! The nodes of inodes that have lost their names (see `references.rs`).

use std::any::Any;
use std::collections::HashSet;
use std::sync::Arc;

use tarn_format::Ino;

use super::{Node, Nodes};
use crate::dentry::{Dentry, NodeId};

/// A file that is cached under more is only kept for longer.
const NAMES_MAX: usize = 8;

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

impl Node {
    pub(super) fn note_name(&mut self, dentry: &Dentry) {
        if !self.is_directory && !self.names.contains(dentry) {
            self.names = [dentry].into_iter().chain(&self.names).take(NAMES_MAX).cloned().collect();
        }
    }
}
