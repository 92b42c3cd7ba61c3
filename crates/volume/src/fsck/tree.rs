//! Checking that the names form a tree, and that the link counts agree with it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tarn_format::{Attributes, Ino, Kind};

use crate::groups::{Groups, group_of};
use crate::inode::Inode;
use crate::{Problem, VolumeError};

/// The inodes that have links, each grouped with its names.
#[derive(Default)]
pub(super) struct Tree {
    notes: Groups<(Ino, Note)>,
    has_root: bool,
}

#[derive(Serialize, Deserialize)]
enum Note {
    Node(Node),
    /// A directory lists the inode as being of this kind.
    Name(Ino, Kind),
}

#[derive(Serialize, Deserialize)]
struct Node {
    kind: Kind,
    links: i64,
    parent: Ino,
    subdirectories: usize,
}

/// All the notes on one inode.
#[derive(Default)]
struct Known {
    node: Option<Node>,
    names: Vec<(Ino, Kind)>,
}

impl Tree {
    pub(super) fn add(
        &mut self,
        inode: &Inode,
        attributes: &Attributes,
    ) -> Result<(), VolumeError> {
        let tallied = inode.tallies.iter().map(|tally| tally.subdirectories);
        let links = tallied.fold(attributes.links.into(), i64::saturating_add);
        let (&Attributes { kind, parent, .. }, mut subdirectories) = (attributes, 0);
        for (_, entry) in &inode.entries {
            subdirectories += usize::from(entry.kind == Kind::Directory);
            self.note(entry.ino, Note::Name(inode.ino, entry.kind))?;
        }
        if inode.ino == Ino::ROOT {
            self.has_root = kind == Kind::Directory;
            // The root is its own parent, which stands in for the name that it lacks.
            self.note(Ino::ROOT, Note::Name(Ino::ROOT, kind))?;
        }
        self.note(inode.ino, Note::Node(Node { kind, links, parent, subdirectories }))
    }

    pub(super) fn check(&self) -> Result<Vec<Problem>, VolumeError> {
        let mut problems = Vec::new();
        let mut report = |ino, fault| problems.push(Problem::Inode(ino, fault));
        if !self.has_root {
            report(Ino::ROOT, "should be the root directory".into());
        }
        let reachable = reachable(self.check_names(&mut report)?);
        for group in self.notes.keys() {
            for (ino, Known { node, names }) in self.inodes_of(group)? {
                let Some(node) = node else { continue };
                let parents: Vec<_> = names.into_iter().map(|(directory, _)| directory).collect();
                let links = match node.kind {
                    Kind::Directory => 2 + node.subdirectories,
                    _ => parents.len(),
                };
                if !parents.iter().any(|parent| reachable.contains(parent)) {
                    report(ino, "cannot be reached from the root".into());
                } else if node.links != links as i64 {
                    report(ino, format!("counts {} links and has {links}", node.links));
                } else if node.kind == Kind::Directory && parents != [node.parent] {
                    let parents: Vec<_> = parents.iter().map(|parent| parent.0).collect();
                    report(
                        ino,
                        format!("has {} for its parent and is in {parents:?}", node.parent),
                    );
                }
            }
        }
        Ok(problems)
    }

    /// Checks what each name leads to, and gives each directory's subdirectories.
    fn check_names(
        &self,
        mut report: impl FnMut(Ino, String),
    ) -> Result<BTreeMap<Ino, Vec<Ino>>, VolumeError> {
        let mut subdirectories = BTreeMap::<_, Vec<_>>::new();
        for group in self.notes.keys() {
            for (ino, Known { node, names }) in self.inodes_of(group)? {
                for (directory, listed_kind) in names {
                    let Some(Node { kind, .. }) = node else {
                        report(directory, format!("names inode {ino}, which is gone"));
                        continue;
                    };
                    if kind != listed_kind {
                        report(ino, format!("is a {kind:?} listed as a {listed_kind:?}"));
                    }
                    if kind == Kind::Directory {
                        subdirectories.entry(directory).or_default().push(ino);
                    }
                }
            }
        }
        Ok(subdirectories)
    }

    fn note(&mut self, ino: Ino, note: Note) -> Result<(), VolumeError> {
        self.notes.push(group_of(ino.0), &(ino, note))
    }

    fn inodes_of(&self, group: u64) -> Result<BTreeMap<Ino, Known>, VolumeError> {
        let mut inodes = BTreeMap::<_, Known>::new();
        for (ino, note) in self.notes.get(group)? {
            let known = inodes.entry(ino).or_default();
            match note {
                Note::Node(node) => known.node = Some(node),
                Note::Name(directory, kind) => known.names.push((directory, kind)),
            }
        }
        Ok(inodes)
    }
}

fn reachable(mut subdirectories: BTreeMap<Ino, Vec<Ino>>) -> BTreeSet<Ino> {
    let (mut reached, mut pending) = (BTreeSet::new(), vec![Ino::ROOT]);
    while let Some(ino) = pending.pop() {
        reached.insert(ino);
        pending.extend(subdirectories.remove(&ino).unwrap_or_default());
    }
    reached
}
