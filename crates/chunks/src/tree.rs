//! A volume's directories in the tree's order, in which each subtree is one range.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::Range;

use tarn_format::Ino;

/// A directory's *rank* is its position in a walk that meets it before its children, and those in order of number.
pub struct Tree {
    ranks: BTreeMap<Ino, u32>,
    /// By rank.
    directories: Vec<Directory>,
}

struct Directory {
    parent: u32,
    /// The first rank beyond its subtree.
    end: u32,
}

impl Tree {
    /// From each directory's parent and itself.
    pub fn new(edges: &BTreeSet<(Ino, Ino)>) -> Self {
        let (mut ranks, mut directories) = (BTreeMap::new(), Vec::new());
        let mut stack = vec![(Ino::ROOT, 0)];
        while let Some((ino, parent)) = stack.pop() {
            let rank = directories.len() as u32;
            if *ranks.entry(ino).or_insert(rank) == rank {
                directories.push(Directory { parent, end: rank + 1 });
                let children = edges.range((ino, Ino(0))..=(ino, Ino(u64::MAX)));
                stack.extend(children.rev().map(|(_, child)| (*child, rank)));
            }
        }
        for rank in (1..directories.len()).rev() {
            let Directory { parent, end } = directories[rank];
            let parent = &mut directories[parent as usize];
            parent.end = parent.end.max(end);
        }
        Self { ranks, directories }
    }

    /// A directory that is not in the tree counts as the root.
    pub fn rank(&self, directory: Ino) -> u32 {
        self.ranks.get(&directory).copied().unwrap_or(0)
    }

    /// The subtrees that hold the directory of this rank, from its own to the root's.
    pub(crate) fn subtrees_around(&self, rank: u32) -> impl Iterator<Item = Range<u32>> {
        let parent = |rank: &u32| (*rank > 0).then(|| self.directories[*rank as usize].parent);
        successors(Some(rank), parent).map(|rank| rank..self.directories[rank as usize].end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subtrees_are_ranges_whatever_the_numbers_and_a_circle_is_left_out() {
        let root = Ino::ROOT.0;
        let edges =
            [(root, root), (root, 9), (root, 5), (9, 2), (5, 7), (7, 3), (20, 21), (21, 20)];
        let tree = Tree::new(&edges.map(|(parent, child)| (Ino(parent), Ino(child))).into());
        assert_eq!([5, 7, 3, 9, 2, 20].map(|ino| tree.rank(Ino(ino))), [1, 2, 3, 4, 5, 0]);
        assert!(tree.subtrees_around(3).eq([3..4, 2..4, 1..4, 0..6]));
    }
}
