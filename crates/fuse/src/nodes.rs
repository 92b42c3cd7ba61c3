//! The inodes that the kernel holds, and how far its pages and sizes can be trusted.
//!
//! The kernel throws a reply's attributes away if anything else touched the inode meanwhile. Then
//! `stat` shows the new size while `read` stops at the old one. So its cache is for quiet files:
//!
//! - An open drops the pages unless they are known to be of the current version.
//! - A file that is changing is read around the cache.
//! - If it changes under a descriptor that does use the cache, we drop the pages and raise the
//!   size ourselves, before telling the kernel of the change or granting a lock.
//! - If it shrinks, `sizes` keeps the kernel from reading on past the new end.

mod sizes;

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::Stat;
use tarn_host::Moment;

use self::sizes::Sizes;
use crate::cache::Settling;
use crate::threads::Thread;
use crate::write_calls::WriteCalls;

const SET_ID_BITS: u16 = 0o6000;
/// How long after a new version a file counts as changing.
const UNREST: Duration = Duration::from_secs(1);

pub(crate) struct Nodes {
    table: Mutex<HashMap<Ino, Node>>,
    can_bypass: AtomicBool,
}

#[derive(Default)]
struct Node {
    /// Replies that named this inode, less those that the kernel has forgotten.
    lookups: u64,
    told: Told,
    settling: Settling,
    sizes: Sizes,
    /// No cached page is older than this version.
    pages_version: Option<u64>,
    /// When the kernel was last told of a new version.
    changed_at: Option<Instant>,
    /// It has not been made to catch up since.
    is_behind: bool,
    /// How often it has been told of a new mode or owner, and how many of those it surely has.
    permission_changes: u64,
    permission_changes_taken: u64,
    open: Option<Box<Open>>,
}

/// What the kernel was last told.
#[derive(Default)]
struct Told {
    version: u64,
    /// Of all that `stat` shows.
    digest: u64,
    /// The mode, owner and group.
    permissions: (u16, u32, u32),
    is_directory: bool,
}

/// What the handles on a file share.
#[derive(Default)]
struct Open {
    handles: Vec<Access>,
    write_calls: Arc<WriteCalls>,
}

/// What a handle can do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Access {
    pub(crate) reads: bool,
    pub(crate) writes: bool,
    /// It goes around the page cache.
    pub(crate) is_direct: bool,
}

/// Whether the kernel must be made to catch up before it is given some attributes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pages {
    Fine,
    Behind,
}

impl Nodes {
    pub(crate) fn new() -> Self {
        let root = (Ino::ROOT, Node { lookups: 1, ..Node::default() });
        Self { table: Mutex::new([root].into()), can_bypass: AtomicBool::new(false) }
    }

    /// Before Linux 6.6, a descriptor that bypasses the cache cannot be mapped.
    pub(crate) fn allow_bypassing(&self) {
        self.can_bypass.store(true, Ordering::Relaxed);
    }

    /// Notes a reply that names an inode. Call it before sending that reply.
    pub(crate) fn introduce(&self, stat: &Stat) -> Pages {
        let mut table = self.table.lock();
        let node = table.entry(stat.ino).or_default();
        let pages = node.tell(&stat.attributes);
        node.lookups += 1;
        pages
    }

    /// Notes a reply that names an inode, and whose attributes the kernel will discard.
    pub(crate) fn mention(&self, ino: Ino) {
        self.table.lock().entry(ino).or_default().lookups += 1;
    }

    /// Notes a reply that only carries attributes.
    pub(crate) fn tell(&self, stat: &Stat) -> Pages {
        self.with(stat.ino, |node| node.tell(&stat.attributes)).unwrap_or(Pages::Fine)
    }

    /// Returns whether the kernel is now rid of the inode, replies on their way included.
    pub(crate) fn forget(&self, ino: Ino, lookups: u64) -> bool {
        let mut table = self.table.lock();
        let Some(node) = table.get_mut(&ino) else { return false };
        node.lookups = node.lookups.saturating_sub(lookups);
        node.lookups == 0 && table.remove(&ino).is_some()
    }

    /// Notes a new handle. It goes around the cache if it only reads a file that is changing, or
    /// if it reads for a caller whom the cache does not serve.
    pub(crate) fn open(
        &self,
        stat: &Stat,
        mut access: Access,
        is_served: bool,
    ) -> (Access, Arc<WriteCalls>) {
        let write_calls = self.with(stat.ino, |node| {
            let reads_amid_change = !access.writes && node.is_changing(&stat.attributes);
            access.is_direct |= (reads_amid_change || access.reads && !is_served)
                && self.can_bypass.load(Ordering::Relaxed);
            let open = node.open.get_or_insert_default();
            open.handles.push(access);
            open.write_calls.clone()
        });
        (access, write_calls.unwrap_or_default())
    }

    pub(crate) fn release(&self, ino: Ino, access: Access) {
        self.with(ino, |node| {
            node.open.take_if(|open| {
                let position = open.handles.iter().position(|handle| *handle == access);
                position.map(|position| open.handles.swap_remove(position));
                open.handles.is_empty()
            })
        });
    }

    pub(crate) fn write_calls(&self, ino: Ino) -> Arc<WriteCalls> {
        let shared = self.with(ino, |node| node.open.as_ref().map(|open| open.write_calls.clone()));
        shared.flatten().unwrap_or_default()
    }

    pub(crate) fn pages_are_current(&self, stat: &Stat) -> bool {
        self.with(stat.ino, |node| node.pages_version) == Some(Some(stat.attributes.version))
    }

    /// Notes that the kernel has *finished* dropping a file's pages, after `version` was read.
    pub(crate) fn pages_dropped(&self, ino: Ino, version: u64) {
        self.with(ino, |node| node.pages_version = Some(version));
    }

    /// The same, and its size is no less than that version's.
    pub(crate) fn caught_up(&self, ino: Ino, version: u64) {
        self.with(ino, |node| {
            node.pages_version = Some(version);
            node.is_behind &= node.told.version != version;
        });
    }

    /// Whether attributes that were just noted, and that `thread` is sure to get, may be cached.
    pub(crate) fn are_settled(&self, stat: &Stat, thread: Thread, now: Moment) -> bool {
        let digest = digest(&stat.attributes);
        self.is(stat.ino, |node| {
            let are_settled = node.told.digest == digest && node.settling.repeat(thread, now);
            if are_settled && node.told.is_directory {
                node.permission_changes_taken = node.permission_changes;
            }
            are_settled
        })
    }

    /// Whether a change to a directory must leave the replies that are on their way alone, since the
    /// kernel would then check permissions against an old mode. None of them may be cached.
    pub(crate) fn spares_replies(&self, ino: Ino) -> bool {
        self.is(ino, |node| {
            let spares = node.told.is_directory && node.doubts_permissions();
            if spares {
                node.settling = Settling::Unsent;
            }
            spares
        })
    }

    /// Acts on what is known of a file's size.
    pub(crate) fn sizes<T: Default>(&self, ino: Ino, action: impl FnOnce(&mut Sizes) -> T) -> T {
        self.with(ino, |node| action(&mut node.sizes)).unwrap_or_default()
    }

    pub(crate) fn unsettle(&self, ino: Ino) {
        self.with(ino, |node| node.settling = Settling::Unsent);
    }

    /// Whether programs can read its attributes with no lookup first.
    pub(crate) fn is_reached_without_lookup(&self, ino: Ino) -> bool {
        self.is(ino, |node| node.told.is_directory || node.open.is_some())
    }

    /// The number of the last change of mode or owner, if the kernel may have discarded it.
    pub(crate) fn doubtful_permissions(&self, ino: Ino) -> Option<u64> {
        let doubt = |node: &mut Node| node.doubts_permissions().then_some(node.permission_changes);
        self.with(ino, doubt).flatten()
    }

    pub(crate) fn permissions_taken(&self, ino: Ino, change: u64) {
        self.with(ino, |node| node.permission_changes_taken = change);
    }

    pub(crate) fn is_set_id(&self, ino: Ino) -> bool {
        self.is(ino, |node| node.told.permissions.0 & SET_ID_BITS != 0)
    }

    fn is(&self, ino: Ino, test: impl FnOnce(&mut Node) -> bool) -> bool {
        self.with(ino, test).unwrap_or(false)
    }

    fn with<T>(&self, ino: Ino, action: impl FnOnce(&mut Node) -> T) -> Option<T> {
        self.table.lock().get_mut(&ino).map(action)
    }
}

impl Node {
    fn tell(&mut self, attributes: &Attributes) -> Pages {
        let told = Told {
            version: attributes.version,
            digest: digest(attributes),
            permissions: (attributes.mode, attributes.uid, attributes.gid),
            is_directory: attributes.kind == Kind::Directory,
        };
        if self.lookups > 0 && told.digest != self.told.digest {
            self.settling = Settling::Unsent;
        }
        if self.lookups > 0 && told.version != self.told.version {
            (self.changed_at, self.is_behind) = (Some(Instant::now()), true);
        }
        self.permission_changes +=
            u64::from(self.lookups > 0 && told.permissions != self.told.permissions);
        self.told = told;
        self.sizes.note(attributes.size);
        let is_read_from_cache = self.has_handle(|handle| handle.reads && !handle.is_direct);
        if self.is_behind && is_read_from_cache { Pages::Behind } else { Pages::Fine }
    }

    fn doubts_permissions(&self) -> bool {
        self.permission_changes > self.permission_changes_taken
    }

    fn is_changing(&self, attributes: &Attributes) -> bool {
        attributes.version != self.told.version
            || self.changed_at.is_some_and(|at| at.elapsed() < UNREST)
            || self.has_handle(|handle| handle.writes)
    }

    fn has_handle(&self, test: impl Fn(&Access) -> bool) -> bool {
        self.open.as_ref().is_some_and(|open| open.handles.iter().any(test))
    }
}

fn digest(attributes: &Attributes) -> u64 {
    let Attributes { mode, uid, gid, links, size, allocated, accessed, modified, changed, .. } =
        attributes;
    let mut hasher = DefaultHasher::new();
    (mode, uid, gid, links, size, allocated, accessed, modified, changed).hash(&mut hasher);
    hasher.finish()
}
