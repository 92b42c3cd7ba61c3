//! Open directories: the kernel's numeric offsets, over the filesystem's cursor of names.

mod succession;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tarn_estate::Section;
use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, Filesystem, Handle, Listed, OpenMode, Result};
use tarn_linux::dentry::NodeId;
use tarn_linux::notifier::Notifier;
use tarn_mirror::{Claim, Nodes};

use crate::kernel_cache::KernelCache;

const NAMES_PER_FETCH: usize = 512;
/// Once all listings together hold this much, each forgets the lines that the kernel has passed, and
/// fetches few at a time. At twice as much, it fetches one.
const TOTAL_BYTES_HIGH: usize = 64 << 20;
const NAMES_PER_FETCH_WHEN_HIGH: usize = 16;
const DOTS: usize = 2;

/// The entries that one handle has listed since it was last rewound. An offset is a position among
/// them, so seeking back is exact. If that entry has been dropped to save memory, the names are
/// counted again from the first.
struct Listing {
    parent: Ino,
    /// The names that follow `.` and `..`, without the first `forgotten` of them.
    names: VecDeque<Listed>,
    forgotten: usize,
    /// The positions of the names in the last reply.
    offered: Range<usize>,
    is_complete: bool,
    /// The bytes in the names of all listings.
    total_bytes: Arc<AtomicUsize>,
}

struct OpenDirectory {
    node: NodeId,
    listing: Arc<tokio::sync::Mutex<Listing>>,
    claim: Option<Claim>,
}

/// Answers the requests about open directories.
pub(crate) struct Listings {
    filesystem: Arc<Filesystem>,
    nodes: Arc<Nodes>,
    notifier: Arc<Notifier>,
    open: Mutex<BTreeMap<Handle, OpenDirectory>>,
    /// What all listings hold in memory.
    listed_bytes: Arc<AtomicUsize>,
}

impl Listings {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self {
            filesystem: cache.filesystem.clone(),
            nodes: cache.nodes.clone(),
            notifier: cache.notifier.clone(),
            open: Mutex::default(),
            listed_bytes: Arc::default(),
        }
    }

    pub(crate) async fn open_directory(
        &self,
        node: NodeId,
        claim: Option<Claim>,
    ) -> Result<Handle> {
        let ino = self.nodes.ino(node);
        let (handle, stat) = self.filesystem.handles.open(ino, OpenMode::default()).await?;
        let new_listing = || self.new_listing(stat.attributes.parent);
        let listing = Arc::new(new_listing().into());
        self.open.lock().insert(handle, OpenDirectory { node, listing, claim });
        self.record(handle, &new_listing());
        Ok(handle)
    }

    fn new_listing(&self, parent: Ino) -> Listing {
        let (names, forgotten, offered, is_complete) = Default::default();
        let total_bytes = self.listed_bytes.clone();
        Listing { parent, names, forgotten, offered, is_complete, total_bytes }
    }

    /// The nodes through which any directory is open.
    pub(crate) fn open_nodes(&self) -> BTreeSet<NodeId> {
        self.open.lock().values().map(|it| it.node).collect()
    }

    /// The nodes through which the directory `ino` is open.
    pub(crate) fn open_nodes_of(&self, ino: Ino) -> BTreeSet<NodeId> {
        let open = self.open.lock();
        open.values().map(|it| it.node).filter(|node| self.nodes.ino(*node) == ino).collect()
    }

    /// Offers `add` the lines from `offset`, each with the offset after it, until it is full.
    pub(crate) async fn list(
        &self,
        node: NodeId,
        handle: Handle,
        offset: u64,
        mut add: impl FnMut(&Listed, u64) -> bool,
    ) -> Result<()> {
        let (ino, _holding) = (self.nodes.ino(node), self.notifier.holding(node));
        self.nodes.note_listed(node);
        let listing = self.open.lock().get(&handle).ok_or(Errno(libc::EBADF))?.listing.clone();
        let listing = &mut *listing.lock().await;
        let passed = (offset as usize).saturating_sub(DOTS);
        if offset == 0 || passed < listing.forgotten {
            listing.rewind();
        }
        while !listing.is_complete && listing.forgotten + listing.names.len() <= passed {
            if listing.is_memory_short() {
                // The last name is kept, since the next fetch starts after it.
                listing.forget(listing.names.len().saturating_sub(1));
            }
            let limit = listing.names_per_fetch();
            let after = listing.names.back().map(|line| &*line.name);
            let fetched = self.filesystem.names.list(ino, after, limit).await?;
            listing.is_complete = fetched.len() < limit;
            listing.total_bytes.fetch_add(fetched.iter().map(bytes_in).sum(), Ordering::Relaxed);
            listing.names.extend(fetched);
            // A seek far ahead repeats this loop many times, so it must let other tasks run.
            tokio::task::coop::consume_budget().await;
        }
        if offset < DOTS as u64 {
            listing.parent = self.filesystem.names.parent_of(ino).await?.unwrap_or(listing.parent);
        }
        let dot = |name: &str, ino| Listed { name: name.into(), ino, kind: Kind::Directory };
        let dots = [dot(".", ino), dot("..", listing.parent)];
        let names = listing.names.iter().skip(passed - listing.forgotten);
        let mut end = passed;
        for (line, position) in dots.iter().skip(offset as usize).chain(names).zip(offset..) {
            if add(line, position + 1) {
                break;
            }
            end = (position as usize + 1).saturating_sub(DOTS);
        }
        listing.offered = passed..end;
        self.record(handle, listing);
        Ok(())
    }

    pub(crate) async fn sync_directory(
        &self,
        node: NodeId,
        handle: Handle,
        may_defer: bool,
    ) -> Result<()> {
        let _holding = self.notifier.holding(node);
        self.filesystem.handles.sync_or_defer(handle, may_defer).await
    }

    pub(crate) async fn release_directory(&self, handle: Handle) {
        self.open.lock().remove(&handle);
        self.filesystem.succession.estate().remove(Section::Listing, handle.0);
        self.filesystem.handles.release(handle).await;
    }
}

impl Listing {
    fn is_memory_short(&self) -> bool {
        self.total_bytes.load(Ordering::Relaxed) >= TOTAL_BYTES_HIGH
    }

    fn names_per_fetch(&self) -> usize {
        match self.total_bytes.load(Ordering::Relaxed) / TOTAL_BYTES_HIGH {
            0 => NAMES_PER_FETCH,
            1 => NAMES_PER_FETCH_WHEN_HIGH,
            _ => 1,
        }
    }

    fn forget(&mut self, count: usize) {
        let bytes = self.names.drain(..count).map(|line| bytes_in(&line)).sum();
        self.total_bytes.fetch_sub(bytes, Ordering::Relaxed);
        self.names.shrink_to_fit();
        self.forgotten += count;
    }

    fn rewind(&mut self) {
        self.forget(self.names.len());
        (self.forgotten, self.is_complete) = (0, false);
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.rewind();
    }
}

fn bytes_in(line: &Listed) -> usize {
    size_of::<Listed>() + line.name.len()
}
