//! The inodes that the kernel holds, from the first reply that names each until it is forgotten.

mod copy;
mod database_names;
mod directories;
mod family;
mod former;
mod former_sizes;
mod growth;
mod open_directories;
mod open_files;
mod pages;
mod receipts;
mod replies;
mod scratch;
mod shown;
mod staleness;
mod twins;
mod unlinked;

use std::any::Any;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use dashmap::mapref::one::RefMut;
use parking_lot::Mutex;
use rustix::thread::{CapabilitySet, capabilities};
use tarn_format::{Ino, Kind, Time};
use tarn_fs::{Stat, Tenure};
use tokio::sync::Notify;

pub(crate) use self::copy::{KernelCopy, Sending, Unconditional, UnconditionalReply, Unsent};
pub(crate) use self::database_names::{SHARED_MEMORY_SUFFIX, database_name, may_be_journal};
use self::directories::Directories;
pub(crate) use self::directories::{LIMBO, Position, Standing};
pub(crate) use self::family::{CachedName, Family};
pub(crate) use self::former::Protection;
pub(crate) use self::open_directories::Claim;
use self::open_directories::OpenNode;
pub(crate) use self::open_files::Access;
use self::open_files::Open;
pub(crate) use self::receipts::{NAME_LIFE, Receipts};
pub(crate) use self::replies::ReplyMark;
pub use self::scratch::keep_twins_in;
pub(crate) use self::twins::Twins;
pub(crate) use self::unlinked::{Overtaking, Unlinking};
use crate::dentry::{Dentry, NodeId};
use crate::sharded::{Sharded, sharded};
use crate::threads::Thread;

pub(crate) struct Nodes {
    nodes: Sharded<NodeId, Node>,
    /// Lock this before changing a directory's dentry or removing its node.
    directories: Mutex<Directories>,
    /// In the order in which they were opened.
    open_directories: Sharded<Ino, Vec<OpenNode>>,
    /// Rises with every reply that carries attributes.
    clock: AtomicU64,
    /// Spares the other mounts the search for a layer of overlayfs above each directory.
    has_had_layer: AtomicBool,
    /// Whether the kernel evicts a file only if it is told the file's names.
    needs_names: bool,
    keeps_last_names: bool,
    /// Told of each release of a handle on a file.
    released: Notify,
    /// Includes every file that is being read and may have pages. Lock this before any node.
    paged: Mutex<BTreeSet<Ino>>,
}

#[derive(Default)]
struct Node {
    ino: Ino,
    /// Where the kernel has the node. It is kept only for a directory, and for a file that is named
    /// like SQLite's shared memory.
    dentry: Option<Box<Dentry>>,
    position: Position,
    /// How often a call has found the directory in its true parent.
    confirmations: u32,
    /// It was made because the directory's main node is elsewhere, and no program has used it.
    is_stand_in: bool,
    /// The kernel takes the directory for removed, though it is not.
    is_dead: bool,
    /// The last lookup of its dentry found no directory, so a call on that name leaves this one alone.
    is_missed: bool,
    /// overlayfs has been seen to use the directory.
    is_layer: bool,
    /// The latest names under which the kernel may have cached a file, if it needs to be told them.
    names: Box<[Dentry]>,
    /// Where the kernel last found a file. It is kept only by a daemon that cannot open one by its node id.
    /// For a directory, it is the last dentry that it has lost.
    last_name: Option<Box<Dentry>>,
    shown_to_unseen: Option<Box<shown::Shown>>,
    /// Replies that named this inode, less those that the kernel has forgotten.
    lookups: u64,
    is_directory: bool,
    is_fifo: bool,
    /// What it counts for against the quota, once it has no name.
    charge: Option<Arc<dyn Any + Send + Sync>>,
    /// Its change time when the [`Unlinking`] that is under way began.
    changed_before_unlink: Option<Time>,
    /// The count of links in the newest attributes that were told, less any that the kernel takes off by itself.
    links_told: u32,
    returning: Option<Box<unlinked::Returning>>,
    last_told: ReplyMark,
    version_told: Option<u64>,
    /// When a WRITE was last staged.
    last_written: ReplyMark,
    /// When the kernel last proved its size, by taking a reply or by a store to a page.
    last_proved: ReplyMark,
    /// When an unconditional reply was last computed, or an open emptied the file.
    last_imposed: ReplyMark,
    copy: KernelCopy,
    /// None of the kernel's pages of this file is older than this version.
    pages_version: Option<u64>,
    /// Below this offset, no page holds the zeros with which the kernel pads the end of a file.
    pages_end: u64,
    /// How often pages were given bytes that may have lain beyond the kernel's size, and how many of
    /// those times are known to be followed by a drop.
    overreaches: (u64, u64),
    has_had_pages: bool,
    open: Option<Box<Open>>,
    /// The thread that last wrote this file and closed it durably.
    last_writer: Option<Thread>,
    /// When one directory last took the name of another in this directory.
    replaced_in_at: Option<Instant>,
    /// When a program last used another node of this directory.
    bypassed_at: Option<Instant>,
    /// Only a directory has one, while the kernel may have cached names in it.
    family: Option<Box<Family>>,
}

/// Counts as a lookup of a node until it is dropped.
pub(crate) struct Pinned<'a>(&'a Nodes, NodeId);

impl Nodes {
    pub(crate) fn new(needs_names: bool) -> Self {
        let keeps_last_names = !capabilities(None)
            .is_ok_and(|it| it.effective.contains(CapabilitySet::DAC_READ_SEARCH));
        let nodes = Self {
            nodes: sharded(),
            directories: Mutex::default(),
            open_directories: sharded(),
            clock: AtomicU64::new(0),
            has_had_layer: AtomicBool::new(false),
            needs_names,
            keeps_last_names,
            released: Notify::new(),
            paged: Mutex::default(),
        };
        nodes.entry(NodeId::ROOT, Ino::ROOT).lookups = 1;
        nodes
    }

    /// Records a reply that shows an inode at `dentry`, and was computed after `mark`. Returns the
    /// inode's node, and whether the reply contradicts one that has overtaken it.
    pub(crate) fn introduce(
        &self,
        dentry: &Dentry,
        stat: &Stat,
        mark: ReplyMark,
    ) -> (NodeId, bool) {
        if stat.attributes.kind == Kind::Directory {
            return self.with_directory_node(dentry, stat.ino, |node| self.name(node, stat, mark));
        }
        let mut node = self.entry(stat.ino.into(), stat.ino);
        if self.needs_names {
            node.note_name(dentry);
        }
        let may_be_shared_memory = dentry.name.ends_with(SHARED_MEMORY_SUFFIX);
        if stat.attributes.kind == Kind::File
            && (may_be_shared_memory || may_be_journal(&dentry.name))
        {
            node.dentry = Some(Box::new(dentry.clone()));
        }
        node.last_name = self.keeps_last_names.then(|| Box::new(dentry.clone()));
        (stat.ino.into(), self.name(&mut node, stat, mark))
    }

    /// Like [`Self::introduce`], for a reply that shows a known node and leaves its dentry as it
    /// is.
    pub(crate) fn introduce_again(&self, id: NodeId, stat: &Stat, mark: ReplyMark) -> bool {
        self.name(&mut self.entry(id, stat.ino), stat, mark)
    }

    /// Notes a FORGET. The node goes once no reply that names it is left on its way.
    pub(crate) fn forget(&self, id: NodeId, lookups: u64) {
        let mut directories = self.directories.lock();
        let forgotten = self.nodes.remove_if_mut(&id, |_, node| {
            node.lookups = node.lookups.saturating_sub(lookups);
            node.copy.note_evicted();
            node.lookups == 0
        });
        if let Some((_, Node { ino, dentry, is_directory: true, .. })) = forgotten {
            dentry.map(|dentry| directories.by_dentry.remove(&dentry));
            if directories.main.get(&ino) == Some(&id) {
                directories.main.remove(&ino);
            }
        }
    }

    /// Every node that the kernel holds. Directories come last, and the newest of those first.
    pub(crate) fn all(&self) -> Vec<NodeId> {
        let mut nodes =
            Vec::from_iter(self.nodes.iter().map(|node| (node.is_directory, *node.key())));
        nodes.sort_unstable_by_key(|&(is_directory, id)| (is_directory, Reverse(id)));
        nodes.into_iter().map(|(_, id)| id).collect()
    }

    /// Frees the memory of forgotten nodes, and returns how many nodes are left.
    pub(crate) fn shrink(&self) -> usize {
        self.directories.lock().by_dentry.shrink_to_fit();
        self.nodes.shrink_to_fit();
        self.nodes.len()
    }

    pub(crate) fn copy<T: Default>(
        &self,
        id: impl Into<NodeId>,
        action: impl FnOnce(&mut KernelCopy) -> T,
    ) -> T {
        self.with(id, |node| action(&mut node.copy))
    }

    pub(crate) fn family<T: Default>(
        &self,
        directory: NodeId,
        action: impl FnOnce(&mut Family) -> T,
    ) -> T {
        self.with(directory, |node| {
            let outcome = action(node.family.get_or_insert_default());
            node.family.take_if(|family| family.is_empty());
            outcome
        })
    }

    /// The tenure in which the cached names in `directory` were last confirmed, if they ever were.
    /// The outer `None` means that it has no cached names.
    pub(crate) fn confirmation(&self, directory: NodeId) -> Option<Option<Tenure>> {
        self.nodes.get(&directory)?.family.as_ref().map(|family| family.confirmed)
    }

    pub(crate) fn is_at(&self, id: NodeId, dentry: &Dentry) -> bool {
        self.with(id, |node| node.dentry.as_deref() == Some(dentry))
    }

    pub(crate) fn dentry_of(&self, id: NodeId) -> Option<Dentry> {
        self.with(id, |node| node.dentry.as_deref().cloned())
    }

    /// Where the kernel last found `file`, where it has that directory, and so on up, if that is kept.
    pub(crate) fn last_path_of(&self, file: NodeId) -> Option<Vec<Dentry>> {
        let name = self
            .with(file, |node| node.last_name.as_deref().filter(|_| !node.is_directory).cloned())?;
        let above = self.dentries_of(name.directory);
        Some([vec![name], above].concat())
    }

    pub(crate) fn has(&self, id: NodeId) -> bool {
        self.nodes.contains_key(&id)
    }

    /// Keeps the record of a node, if there is one, even if the kernel forgets the node meanwhile.
    pub(crate) fn pin(&self, id: NodeId) -> Option<Pinned<'_>> {
        self.nodes.get_mut(&id)?.lookups += 1;
        Some(Pinned(self, id))
    }

    /// Takes over the lookup that [`Self::introduce`] has counted, for a reply that is not sent.
    pub(crate) fn withhold(&self, id: NodeId) -> Pinned<'_> {
        Pinned(self, id)
    }

    pub(crate) fn is_directory(&self, id: NodeId) -> bool {
        self.with(id, |node| node.is_directory)
    }

    fn with<T: Default>(&self, id: impl Into<NodeId>, action: impl FnOnce(&mut Node) -> T) -> T {
        self.nodes.get_mut(&id.into()).map(|mut node| action(&mut node)).unwrap_or_default()
    }

    fn entry(&self, id: NodeId, ino: Ino) -> RefMut<'_, NodeId, Node> {
        self.nodes.entry(id).or_insert_with(|| Node { ino, ..Node::default() })
    }
}

impl Drop for Pinned<'_> {
    fn drop(&mut self) {
        let Self(nodes, id) = *self;
        let is_last = nodes.with(id, |node| {
            let is_last = node.lookups == 1;
            node.lookups -= u64::from(!is_last);
            is_last
        });
        is_last.then(|| nodes.forget(id, 1));
    }
}
