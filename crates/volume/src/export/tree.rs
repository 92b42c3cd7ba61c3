//! The inodes that can be reached from a volume's root, and their names.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{io, iter};

use redb::{
    Database, MultimapTableDefinition, ReadOnlyMultimapTable, ReadOnlyTable, ReadableDatabase,
    ReadableMultimapTable, ReadableTable, ReadableTableMetadata, TableDefinition, WriteTransaction,
};
use tarn_format::{Attributes, Ino};
use tarn_index::Gap;

use super::Exported;
use crate::error::shown_path;
use crate::inode::Inode;
use crate::scratch::{self, ScratchError};
use crate::{Problem, Progress};

type Result<T> = std::result::Result<T, ScratchError>;
/// A directory and a name in it.
type StoredLink = (u64, &'static [u8]);

const INODES: TableDefinition<'_, u64, &[u8]> = TableDefinition::new("inodes");
const LINKS: MultimapTableDefinition<'_, u64, StoredLink> = MultimapTableDefinition::new("links");
/// Numbered so that each comes after its parent, and the root is 0.
const DIRECTORIES: TableDefinition<'_, u64, u64> = TableDefinition::new("directories");

/// The inodes that have been read so far, of which a [`Tree`] is made.
pub(super) struct Survey {
    notes: WriteTransaction,
    database: Database,
}

pub(super) struct Tree {
    target: PathBuf,
    inodes: ReadOnlyTable<u64, &'static [u8]>,
    links: ReadOnlyMultimapTable<u64, StoredLink>,
    directories: ReadOnlyTable<u64, u64>,
    /// All that there is to copy.
    pub(super) size: Progress,
    _database: Database,
}

pub(super) struct Node {
    pub(super) inode: Inode,
    pub(super) attributes: Attributes,
    /// The root has none, and any other directory has one.
    pub(super) links: Vec<Link>,
}

/// A name in a directory. Whole paths are not kept, since they grow with the square of the depth.
#[derive(Clone)]
pub(super) struct Link {
    pub(super) directory: Ino,
    pub(super) name: OsString,
}

impl Survey {
    /// If the volume is large, the notes go into a nameless file in `directory`.
    pub(super) fn begin(directory: &Path) -> Result<Self> {
        let database = scratch::database(directory)?;
        Ok(Self { notes: database.begin_write()?, database })
    }

    pub(super) fn add(&mut self, inode: &Inode) -> Result<()> {
        let encoded = postcard::to_stdvec(inode).map_err(io::Error::other)?;
        self.notes.open_table(INODES)?.insert(inode.ino.0, &*encoded)?;
        Ok(())
    }

    /// Leaves out the inodes within `gaps`. A name that leads nowhere, or to a directory that has one
    /// already, is reported as lost.
    pub(super) fn finish(
        self,
        gaps: &[Gap],
        target: &Path,
        exported: &mut Exported,
    ) -> Result<Tree> {
        let is_in_gap = |ino| gaps.iter().any(|gap| gap.inodes.contains(&ino));
        let (size, strays) = self.walk(is_in_gap)?;
        self.notes.commit()?;
        let notes = self.database.begin_read()?;
        let tree = Tree {
            target: target.to_owned(),
            inodes: notes.open_table(INODES)?,
            links: notes.open_multimap_table(LINKS)?,
            directories: notes.open_table(DIRECTORIES)?,
            size,
            _database: self.database,
        };
        for (ino, link) in strays {
            if !is_in_gap(ino) {
                exported.problems.push(Problem::Inode(ino, "has a name that it should not".into()));
            }
            exported.lost.push(tree.path(link.as_ref()));
        }
        Ok(tree)
    }

    /// Notes the names and directories, breadth first, and returns the names that it cannot follow.
    fn walk(&self, is_in_gap: impl Fn(Ino) -> bool) -> Result<(Progress, Vec<Stray>)> {
        let inodes = self.notes.open_table(INODES)?;
        let mut links = self.notes.open_multimap_table(LINKS)?;
        let mut directories = self.notes.open_table(DIRECTORIES)?;
        let (mut size, mut strays) = (Progress::default(), Vec::new());
        let mut names = vec![(Ino::ROOT, None::<Link>)];
        for position in 0.. {
            for (ino, link) in names {
                let is_new = link.is_none() || ino != Ino::ROOT && links.get(ino.0)?.is_empty();
                let fits = |it: &Inode| if it.is_directory() { is_new } else { link.is_some() };
                let Some(inode) = inode(&inodes, ino)?.filter(|it| !is_in_gap(ino) && fits(it))
                else {
                    strays.push((ino, link));
                    continue;
                };
                if let Some(Link { directory, name }) = &link {
                    links.insert(ino.0, (directory.0, name.as_bytes()))?;
                }
                if inode.is_directory() {
                    directories.insert(directories.len()?, ino.0)?;
                }
                if is_new {
                    size.inodes += 1;
                    size.bytes_total += inode.stored_bytes();
                }
            }
            let Some(directory) = directories.get(position)?.map(|it| Ino(it.value())) else {
                break;
            };
            let entries = inode(&inodes, directory)?.into_iter().flat_map(|it| it.entries);
            names = entries.map(|(name, it)| (it.ino, Some(Link::new(directory, &name)))).collect();
        }
        Ok((size, strays))
    }
}

/// What a name claims to lead to, and that name.
type Stray = (Ino, Option<Link>);

impl Tree {
    /// The inode `ino`, if it can be reached.
    pub(super) fn node(&self, ino: Ino) -> Result<Option<Node>> {
        let links = self.links_of(ino)?;
        if links.is_empty() && (ino != Ino::ROOT || self.directories.is_empty()?) {
            return Ok(None);
        }
        let node = |inode: Inode| Some(Node { attributes: inode.linked()?.clone(), inode, links });
        Ok(inode(&self.inodes, ino)?.and_then(node))
    }

    /// All but the directories, in order of number.
    pub(super) fn leaves(&self) -> Result<impl Iterator<Item = Result<Node>> + Send> {
        let nodes = self.links.iter()?.map(|entry| self.node(Ino(entry?.0.value())));
        let is_leaf = |node: &Result<Node>| !node.as_ref().is_ok_and(|it| it.inode.is_directory());
        Ok(nodes.filter_map(Result::transpose).filter(is_leaf))
    }

    /// The directories below the root, each after its parent.
    pub(super) fn directories(&self) -> Result<impl DoubleEndedIterator<Item = Result<Node>>> {
        let nodes = self.directories.range(1..)?.map(|entry| self.node(Ino(entry?.1.value())));
        Ok(nodes.filter_map(Result::transpose))
    }

    /// Where `link` belongs in the target, for a message. The root has no link.
    pub(super) fn path(&self, link: Option<&Link>) -> PathBuf {
        let parent = |link: &Link| self.links_of(link.directory).ok()?.pop();
        shown_path(&self.target, iter::successors(link.cloned(), parent).map(|link| link.name))
    }

    /// The path of each of `node`'s names.
    pub(super) fn paths(&self, node: &Node) -> impl Iterator<Item = PathBuf> {
        node.links.iter().map(|link| self.path(Some(link)))
    }

    fn links_of(&self, ino: Ino) -> Result<Vec<Link>> {
        let link = |(directory, name): (u64, &[u8])| Link::new(Ino(directory), name);
        self.links.get(ino.0)?.map(|stored| Ok(link(stored?.value()))).collect()
    }
}

impl Link {
    fn new(directory: Ino, name: &[u8]) -> Self {
        Self { directory, name: OsStr::from_bytes(name).to_owned() }
    }
}

fn inode(inodes: &impl ReadableTable<u64, &'static [u8]>, ino: Ino) -> Result<Option<Inode>> {
    let decoded = inodes.get(ino.0)?.map(|encoded| postcard::from_bytes(encoded.value()));
    Ok(decoded.transpose().map_err(io::Error::other)?)
}
