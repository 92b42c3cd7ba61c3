//! Gives a directory a node for each place in which the kernel finds it.
//!
//! The kernel allows a directory node one name. To move that name it needs locks which it only tries
//! to take, and if anybody holds one the call fails with ESTALE. So when another mount has moved a
//! directory, the kernel is shown a new node, and has nothing to move. The old node goes on working
//! for the programs that are inside it. The same keeps the kernel from taking the source and the target
//! of a rename for one directory, which would let two mounts win that rename.

use std::iter::successors;

use tarn_format::Ino;
use tarn_fs::RenameMode;

use super::{Nodes, Table};
use crate::place::{NodeId, Place};

/// A directory's later nodes are numbered from here. No inode is: that would take two billion mounts.
const FIRST_ALIAS: u64 = 1 << 63;

impl Nodes {
    /// The inode that `node` stands for.
    pub(crate) fn ino(&self, node: NodeId) -> Ino {
        let alias = || self.table.lock().nodes.get(&node).map(|node| node.ino);
        (node.0 >= FIRST_ALIAS).then(alias).flatten().unwrap_or(Ino(node.0))
    }

    /// Follows a rename on this mount, which the kernel applies to its own names.
    pub(crate) fn note_renamed(&self, from: Place, to: Place, mode: RenameMode) {
        let mut table = self.table.lock();
        let [source, target] = [&from, &to].map(|place| table.vacate(place));
        if let Some(source) = source {
            table.put(source, to);
        }
        if let (Some(target), RenameMode::Exchange) = (target, mode) {
            table.put(target, from);
        }
    }

    /// The directory that the kernel has at `place`, whatever is there now.
    pub(crate) fn directory_at(&self, place: &Place) -> Option<NodeId> {
        self.table.lock().directories.get(place).copied()
    }

    /// Where the kernel has `directory`, its parent and so on, as far as that is known.
    pub(crate) fn places_of(&self, directory: NodeId) -> Vec<Place> {
        let table = self.table.lock();
        let place = |node| table.nodes.get(&node)?.place.as_deref();
        let places = successors(place(directory), |child| place(child.directory));
        // Places that are out of date can make a loop.
        places.take(table.directories.len()).cloned().collect()
    }
}

impl Table {
    /// The node by which the kernel is to know the directory `ino` at `place`.
    pub(super) fn directory_node(&mut self, place: &Place, ino: Ino) -> NodeId {
        let has_first_node = match self.nodes.get(&ino.into()) {
            Some(first) if first.place.as_deref() == Some(place) => return ino.into(),
            first => first.is_some(),
        };
        let node = match self.vacate(place) {
            Some(known) if self.nodes.get(&known).is_some_and(|it| it.ino == ino) => known,
            _ if has_first_node => {
                self.aliases_made += 1;
                NodeId(FIRST_ALIAS + self.aliases_made)
            }
            _ => ino.into(),
        };
        self.entry(node, ino);
        self.put(node, place.clone());
        node
    }

    fn put(&mut self, directory: NodeId, place: Place) {
        if let Some(node) = self.nodes.get_mut(&directory) {
            node.place = Some(Box::new(place.clone()));
            self.directories.insert(place, directory);
        }
    }

    /// Returns the node that was at `place`, which then has none.
    fn vacate(&mut self, place: &Place) -> Option<NodeId> {
        let directory = self.directories.remove(place)?;
        self.nodes.get_mut(&directory)?.place = None;
        Some(directory)
    }
}
