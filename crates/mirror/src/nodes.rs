//! The inodes that the kernel holds, from the first reply that names each until it is forgotten.

pub(crate) mod directories;
mod evictions;
mod handles;
pub(crate) mod links;
pub(crate) mod open_directories;
mod pages;
mod replies;
mod succession;

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use dashmap::mapref::one::RefMut;
use parking_lot::Mutex;
use tarn_estate::{Estate, Section};
use tarn_format::{Ino, Kind};
use tarn_fs::{Stat, Tenure};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::sharded::{Sharded, sharded};

use self::directories::Directories;
use self::open_directories::OpenNode;
use self::succession::Outline;
use crate::driver::Observer;
use crate::family::Family;
use crate::file::Open;
use crate::node::Node;
use crate::order::{Order, ReplyMark};

/// The record of them all.
pub struct Nodes {
    /// Boxed, since a table has up to twice as many places as nodes.
    nodes: Sharded<NodeId, Box<Node>>,
    /// Lock this before changing a directory's dentry or removing its node.
    directories: Mutex<Directories>,
    /// In the order in which they were opened.
    open_directories: Sharded<Ino, Vec<OpenNode>>,
    /// Spares the other mounts the search for a layer of overlayfs above each directory.
    has_had_layer: AtomicBool,
    /// Includes every file that is being read and may have pages. Lock this before any node.
    paged: Mutex<BTreeSet<Ino>>,
    settings: Settings,
    pub(crate) order: Order,
    pub(crate) observer: Arc<dyn Observer>,
}

/// Which names of files are recorded. Those of directories always are.
pub struct Settings {
    /// The latest few, for a kernel that evicts a file only if it is told the file's names.
    pub needs_names: bool,
    /// The last, for a daemon that cannot open a file by its node id.
    pub keeps_last_names: bool,
    /// Those of regular files that [`Nodes::dentry_of`] must know.
    pub keeps_name: fn(&[u8]) -> bool,
    /// Where all is recorded again, for an heir.
    pub estate: Estate,
}

/// Counts as a lookup of a node until it is dropped.
pub struct Pinned<'a>(&'a Nodes, NodeId);

impl Nodes {
    /// The record of a kernel that holds only the root.
    pub fn new(settings: Settings, observer: Arc<dyn Observer>) -> Self {
        let (directories, has_had_layer, paged, order) = Default::default();
        let (nodes, open_directories) = (sharded(), sharded());
        let nodes = Self {
            nodes,
            directories,
            open_directories,
            has_had_layer,
            paged,
            settings,
            order,
            observer,
        };
        nodes.entry(NodeId::ROOT, Ino::ROOT).lookups = 1;
        nodes.directories.lock().main.estate = nodes.settings.estate.clone();
        nodes
    }

    /// Records a reply that shows an inode at `dentry`, and was computed after `mark`. Returns the
    /// inode's node, and whether the reply contradicts one that has overtaken it.
    pub fn introduce(&self, dentry: &Dentry, stat: &Stat, mark: ReplyMark) -> (NodeId, bool) {
        if stat.attributes.kind == Kind::Directory {
            return self.with_directory_node(dentry, stat.ino, |id, node| {
                self.name((id, node), stat, mark)
            });
        }
        self.directory_at(dentry).inspect(|directory| self.displace(*directory, dentry));
        let mut node = self.entry(stat.ino.into(), stat.ino);
        node.links.note_shown_as(dentry);
        if self.settings.needs_names && !node.is_directory() {
            node.links.cache_as(dentry);
        }
        if stat.attributes.kind == Kind::File && (self.settings.keeps_name)(&dentry.name) {
            node.place.dentry = Some(Box::new(dentry.clone()));
        }
        let is_sole = stat.attributes.links <= 1
            || node.place.shown_in.is_none_or(|known| known == Some(dentry.directory));
        node.place.shown_in = Some(is_sole.then_some(dentry.directory));
        node.place.last_name = self.settings.keeps_last_names.then(|| Box::new(dentry.clone()));
        (stat.ino.into(), self.name((stat.ino.into(), &mut node), stat, mark))
    }

    /// Like [`Self::introduce`], for a reply that shows a known node and leaves its dentry as it
    /// is.
    pub fn introduce_again(&self, id: NodeId, stat: &Stat, mark: ReplyMark) -> bool {
        self.name((id, &mut self.entry(id, stat.ino)), stat, mark)
    }

    /// Notes a FORGET. The node goes once no reply that names it is left on its way.
    pub fn forget(&self, id: NodeId, lookups: u64) {
        let mut directories = self.directories.lock();
        let forgotten = self.nodes.remove_if_mut(&id, |_, node| {
            node.lookups = node.lookups.saturating_sub(lookups);
            if node.lookups == 0 && directories.main.get(&node.ino) == Some(&id) {
                directories.main.remove(&node.ino);
            }
            match node.lookups {
                0 => self.settings.estate.remove(Section::Node, id.0),
                _ => self.record(id, node),
            }
            node.lookups == 0
        });
        if let Some(Node { place, kind: Some(Kind::Directory), .. }) =
            forgotten.map(|(_, node)| *node)
        {
            place.dentry.map(|dentry| directories.by_dentry.remove(&dentry));
        }
    }

    /// Every node that the kernel holds. Directories come last, and the newest of those first.
    pub fn all(&self) -> Vec<NodeId> {
        let mut nodes =
            Vec::from_iter(self.nodes.iter().map(|node| (node.is_directory(), *node.key())));
        nodes.sort_unstable_by_key(|&(is_directory, id)| (is_directory, Reverse(id)));
        nodes.into_iter().map(|(_, id)| id).collect()
    }

    /// Every regular file that the kernel holds, in order.
    pub fn files(&self) -> Vec<Ino> {
        let files = self.nodes.iter().filter(|node| node.kind == Some(Kind::File));
        Vec::from_iter(BTreeSet::from_iter(files.map(|node| node.ino)))
    }

    /// Every node of these `inodes`.
    pub(crate) fn of(&self, inodes: &HashSet<Ino>) -> Vec<NodeId> {
        self.nodes.iter().filter(|node| inodes.contains(&node.ino)).map(|it| *it.key()).collect()
    }

    /// How many nodes the kernel holds.
    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    /// Frees the memory of forgotten nodes, and returns how many nodes are left.
    pub fn shrink(&self) -> usize {
        self.directories.lock().by_dentry.shrink_to_fit();
        self.nodes.shrink_to_fit();
        self.nodes.len()
    }

    /// Runs `action` on the record of the names that are cached in `directory`.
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

    /// Whether the kernel has a node at `dentry`.
    pub fn is_at(&self, id: NodeId, dentry: &Dentry) -> bool {
        self.with(id, |node| node.place.dentry.as_deref() == Some(dentry))
    }

    /// Where the kernel has a node, if that is recorded.
    pub fn dentry_of(&self, id: NodeId) -> Option<Dentry> {
        self.with(id, |node| node.place.dentry.as_deref().cloned())
    }

    /// Where the kernel last found `file`, where it has that directory, and so on up, if that is kept.
    pub fn last_path_of(&self, file: NodeId) -> Option<Vec<Dentry>> {
        let name = self.with(file, |node| {
            node.place.last_name.as_deref().filter(|_| !node.is_directory()).cloned()
        })?;
        let above = self.dentries_of(name.directory);
        Some([vec![name], above].concat())
    }

    /// The directory whose watches hear of the calls on a node, unless that is unknown or there may be several.
    pub fn sole_directory_of(&self, id: NodeId) -> Option<NodeId> {
        self.with(id, |node| match node.is_directory() {
            true => node.place.dentry.as_ref().map(|dentry| dentry.directory),
            false => node.place.shown_in.flatten(),
        })
    }

    /// Notes that a program is being answered a GETATTR.
    pub fn note_checked(&self, id: NodeId) {
        self.nodes.entry(id).and_modify(|node| node.place.checked_at = Some(self.observer.now()));
    }

    /// How long ago that last was, if this daemon has seen it.
    pub fn time_since_check(&self, id: NodeId) -> Option<Duration> {
        Some(self.observer.now().saturating_sub(self.nodes.get(&id)?.place.checked_at?))
    }

    /// Whether the kernel holds a node.
    pub fn has(&self, id: NodeId) -> bool {
        self.nodes.contains_key(&id)
    }

    /// Keeps the record of a node, if there is one, even if the kernel forgets the node meanwhile.
    pub fn pin(&self, id: NodeId) -> Option<Pinned<'_>> {
        self.nodes.get_mut(&id)?.lookups += 1;
        Some(Pinned(self, id))
    }

    /// Takes over the lookup that [`Self::introduce`] has counted, for a reply that is not sent.
    pub fn withhold(&self, id: NodeId) -> Pinned<'_> {
        Pinned(self, id)
    }

    /// Whether a reply has shown a node to be a directory.
    pub fn is_directory(&self, id: NodeId) -> bool {
        self.with(id, |node| node.is_directory())
    }

    /// Whether a program has been started from the file and still runs, or is being started.
    pub fn is_executed(&self, ino: Ino) -> bool {
        self.with_open(ino, |open| open.handles.iter().any(|access| access.executes()))
    }

    /// Counts a reply that names `node`. Returns whether it contradicts one that has overtaken it.
    fn name(
        &self,
        (id, node): (NodeId, &mut Node),
        Stat { attributes, .. }: &Stat,
        mark: ReplyMark,
    ) -> bool {
        (node.lookups, node.kind) = (node.lookups + 1, Some(attributes.kind));
        node.place.position.replies = node.place.position.replies.wrapping_add(1);
        let told = node.copy.tell_since(attributes, mark, self.order.next());
        self.record(id, node);
        told.is_contradicted
    }

    pub(crate) fn with_open<T: Default>(&self, ino: Ino, action: impl FnOnce(&mut Open) -> T) -> T {
        self.with(ino, |node| node.open.as_deref_mut().map(action).unwrap_or_default())
    }

    pub(crate) fn with<T: Default>(
        &self,
        id: impl Into<NodeId>,
        action: impl FnOnce(&mut Node) -> T,
    ) -> T {
        let Some(mut node) = self.nodes.get_mut(&id.into()) else { return T::default() };
        let before = self.settings.estate.is_kept().then(|| Outline::of(&node));
        let outcome = action(&mut node);
        if before.is_some_and(|before| before != Outline::of(&node)) {
            self.record(*node.key(), &node);
        }
        outcome
    }

    fn entry(&self, id: NodeId, ino: Ino) -> RefMut<'_, NodeId, Box<Node>> {
        self.nodes.entry(id).or_insert_with(|| Box::new(Node { ino, ..Node::default() }))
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
