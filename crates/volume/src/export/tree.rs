//! The inodes that can be reached from a volume's root, and their names.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsStr;
use std::iter;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use tarn_format::{Attributes, Ino, Kind};
use tarn_index::Gap;

use super::Exported;
use crate::Problem;
use crate::error::shown_path;
use crate::inode::Inode;

pub(super) struct Tree<'a> {
    target: &'a Path,
    /// A directory comes before everything that has its first name there, so the root is first.
    pub(super) nodes: Vec<Node<'a>>,
    positions: BTreeMap<Ino, usize>,
}

pub(super) struct Node<'a> {
    pub(super) inode: &'a Inode,
    pub(super) attributes: &'a Attributes,
    /// The root has none, and any other directory has one.
    pub(super) links: Vec<Link<'a>>,
}

/// A name in a directory. Whole paths are not kept, since they grow with the square of the depth.
#[derive(Clone, Copy)]
pub(super) struct Link<'a> {
    pub(super) directory: Ino,
    pub(super) name: &'a OsStr,
}

impl<'a> Tree<'a> {
    /// A name that leads nowhere, or to a directory that has one already, is reported as lost.
    pub(super) fn of(
        inodes: &'a BTreeMap<Ino, Inode>,
        gaps: &[Gap],
        target: &'a Path,
        exported: &mut Exported,
    ) -> Self {
        let mut tree = Self { target, nodes: Vec::new(), positions: BTreeMap::new() };
        let mut pending = VecDeque::from([(Ino::ROOT, None)]);
        while let Some((ino, link)) = pending.pop_front() {
            let found = inodes.get(&ino).and_then(|inode| Some((inode, inode.linked()?)));
            let is_directory = found.is_some_and(|(_, it)| it.kind == Kind::Directory);
            match (found, tree.positions.get(&ino)) {
                (Some((inode, attributes)), None) if is_directory || link.is_some() => {
                    let entries = inode.entries.iter().filter(|_| is_directory);
                    pending.extend(entries.map(|(name, entry)| {
                        (entry.ino, Some(Link { directory: ino, name: OsStr::from_bytes(name) }))
                    }));
                    tree.positions.insert(ino, tree.nodes.len());
                    tree.nodes.push(Node { inode, attributes, links: Vec::from_iter(link) });
                }
                (Some(_), Some(&position)) if !is_directory => {
                    tree.nodes[position].links.extend(link);
                }
                _ if gaps.iter().any(|gap| gap.inodes.contains(&ino)) => {
                    exported.lost.push(tree.path(link));
                }
                _ => {
                    let fault = "has a name that it should not".into();
                    exported.problems.push(Problem::Inode(ino, fault));
                    exported.lost.push(tree.path(link));
                }
            }
        }
        tree
    }

    /// Where `link` belongs in the target, for a message. The root has no link.
    pub(super) fn path(&self, link: Option<Link<'a>>) -> PathBuf {
        let parent = |link: &Link<'a>| self.nodes[self.positions[&link.directory]].first_link();
        shown_path(self.target, iter::successors(link, parent).map(|link| link.name))
    }

    /// The path of each of `node`'s names.
    pub(super) fn paths(&self, node: &Node<'a>) -> impl Iterator<Item = PathBuf> {
        node.links.iter().map(|link| self.path(Some(*link)))
    }
}

impl<'a> Node<'a> {
    pub(super) fn first_link(&self) -> Option<Link<'a>> {
        self.links.first().copied()
    }
}
