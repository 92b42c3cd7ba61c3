//! The inodes that the kernel holds: what it has copied from our replies, and its pages.

mod copy;
mod directories;
mod family;
mod former;
mod former_sizes;
mod open_directories;
mod receipts;
mod staleness;
mod twins;
mod unlinked;

use std::any::Any;
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use dashmap::mapref::one::RefMut;
use parking_lot::Mutex;
use rustix::thread::{CapabilitySet, capabilities};
use tarn_format::{Ino, Kind};
use tarn_fs::{Author, Stat, Tenure};

pub(crate) use self::copy::{KernelCopy, Sending, Unconditional, UnconditionalReply, Unsent};
use self::directories::Directories;
pub(crate) use self::directories::{LIMBO, Position, Standing};
pub(crate) use self::family::{CachedName, Family};
pub(crate) use self::former::Protection;
pub(crate) use self::open_directories::Claim;
use self::open_directories::OpenDirectory;
pub(crate) use self::receipts::{NAME_LIFE, Receipts};
use self::staleness::Staleness;
pub(crate) use self::twins::Twins;
pub(crate) use self::unlinked::Unlinking;
use crate::bypass::Bypass;
use crate::dentry::{Dentry, NodeId};
use crate::sharded::{Sharded, sharded};
use crate::threads::Thread;
use crate::write_calls::WriteCalls;

/// How the name of a SQLite database's shared memory ends (see `adapter/sqlite.rs`).
pub(crate) const SHARED_MEMORY_SUFFIX: &[u8] = b"-shm";
/// How the name of its rollback journal ends.
const JOURNAL_SUFFIX: &[u8] = b"-journal";
/// How the name of its write-ahead log ends.
pub(crate) const WAL_SUFFIX: &[u8] = b"-wal";

/// Whether `name` could be that of a SQLite database's rollback journal or write-ahead log.
pub(crate) fn may_be_journal(name: &[u8]) -> bool {
    database_name(name).is_some()
}

/// The name of that database, if it could.
pub(crate) fn database_name(journal: &[u8]) -> Option<&[u8]> {
    journal.strip_suffix(JOURNAL_SUFFIX).or_else(|| journal.strip_suffix(WAL_SUFFIX))
}

/// The name of an LMDB database's data, if `name` could be its lock file's (see `adapter/lmdb.rs`).
pub(crate) fn lmdb_data_name(name: &[u8]) -> Option<&[u8]> {
    if name == b"lock.mdb" { Some(b"data.mdb") } else { name.strip_suffix(b"-lock") }
}

pub(crate) struct Nodes {
    nodes: Sharded<NodeId, Node>,
    /// Lock this before changing a directory's dentry or removing its node.
    directories: Mutex<Directories>,
    open_directories: Sharded<Ino, OpenDirectory>,
    /// Rises with every reply that carries attributes.
    clock: AtomicU64,
    /// Spares the other mounts the search for a layer of overlayfs above each directory.
    has_had_layer: AtomicBool,
    /// Whether the kernel evicts a file only if it is told the file's names.
    needs_names: bool,
    keeps_last_names: bool,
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
    /// Replies that named this inode, less those that the kernel has forgotten.
    lookups: u64,
    is_directory: bool,
    is_fifo: bool,
    /// What it counts for against the quota, once it has no name.
    charge: Option<Arc<dyn Any + Send + Sync>>,
    /// Its count of links when an [`Unlinking`] began, or else zero.
    links_before_unlink: u32,
    last_told: ReplyMark,
    version_told: Option<u64>,
    /// When a reply last showed another mode or owner than the one before it.
    reprotected: ReplyMark,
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
    /// Only a directory has one, while the kernel may have cached names in it.
    family: Option<Box<Family>>,
}

/// A moment in the order of replies.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReplyMark(u64);

/// What the handles on a file share.
#[derive(Default)]
struct Open {
    handles: Vec<Access>,
    /// Whether pages were made while one of the handles could be mapped. Older pages do not count,
    /// since the kernel drops them when a direct handle is mapped.
    is_mapped: bool,
    has_appended: bool,
    /// Whether it has been written, or opened for writing, by a call that could not be inspected.
    has_unseen_writer: bool,
    /// Whether such a call was without `O_APPEND`, so that only the kernel's size tells where its writes belong.
    may_write_in_doubt: bool,
    last_writer: Option<Thread>,
    /// The leader of that thread's process, if the write was part of a rewrite.
    last_rewriter: Option<Thread>,
    /// Kept while one of the handles could be mapped for writing.
    twins: Twins,
    write_calls: Arc<WriteCalls>,
    bypass: Arc<Bypass>,
    staleness: Staleness,
    /// Shared by the notifications that are raising the size.
    raising: Arc<()>,
}

/// What a handle can do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Access {
    pub(crate) reads: bool,
    pub(crate) writes: bool,
    /// Its reads and writes go around the kernel's pages.
    pub(crate) is_direct: bool,
}

impl Access {
    /// Whether the handle is a running program's own, which `execve` has opened.
    pub(crate) fn executes(self) -> bool {
        self.reads && !self.is_direct
    }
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
        };
        nodes.entry(NodeId::ROOT, Ino::ROOT).lookups = 1;
        nodes
    }

    pub(crate) fn mark(&self) -> ReplyMark {
        ReplyMark(self.clock.load(Ordering::SeqCst))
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
        let may_be_shared_memory =
            dentry.name.ends_with(SHARED_MEMORY_SUFFIX) || lmdb_data_name(&dentry.name).is_some();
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

    /// Notes a reply that carries attributes. Returns the number of the change that it shows.
    pub(crate) fn tell(&self, id: NodeId, stat: &Stat) -> u64 {
        self.with(id, |node| self.note(node, stat))
    }

    /// Like [`Self::tell`], for attributes that were read after `mark`.
    pub(crate) fn tell_since(&self, id: NodeId, stat: &Stat, mark: ReplyMark) -> u64 {
        self.with(id, |node| self.note_since(node, stat, mark))
    }

    /// Notes that a WRITE has been staged, or has failed.
    pub(crate) fn end_write(&self, ino: Ino, has_failed: bool) {
        self.with(ino, |node| {
            node.last_written = self.next_mark();
            node.copy.end_write(has_failed);
        });
    }

    /// Notes a store to a page that ends at `end`, which the kernel's size must have reached.
    pub(crate) fn note_stored_to(&self, ino: Ino, end: u64) {
        self.with(ino, |node| {
            node.last_proved = self.next_mark();
            node.copy.note_size_reached(end);
        });
    }

    /// Notes that the kernel's copy was seen to have a reply from after `change`.
    pub(crate) fn note_taken(&self, id: NodeId, change: u64) {
        self.with(id, |node| {
            node.last_proved = self.next_mark();
            node.copy.note_taken(change);
        });
    }

    /// Like [`Self::tell`], for a reply that has been registered as unconditional.
    pub(crate) fn tell_by(&self, id: NodeId, unsent: &Unsent, stat: &Stat) {
        self.with(id, |node| self.note_by(id, node, unsent, stat));
    }

    /// Like [`Self::tell_by`], for attributes that were read after `mark`. Returns true instead if a larger
    /// size has been told since, which the kernel may have by now.
    pub(crate) fn tell_by_unless_outgrown(
        &self,
        id: NodeId,
        unsent: &Unsent,
        stat: &Stat,
        mark: ReplyMark,
    ) -> bool {
        self.with(id, |node| {
            let is_outgrown = node.last_told > mark && node.copy.size_told() > stat.attributes.size;
            if !is_outgrown {
                self.note_by(id, node, unsent, stat);
            }
            is_outgrown
        })
    }

    /// Notes an open with `O_TRUNC`, after which the kernel sets its size to zero by itself.
    pub(crate) fn note_emptied(&self, ino: Ino) {
        self.with(ino, |node| {
            node.copy.resize(|_| 0);
            node.last_imposed = self.next_mark();
        });
    }

    /// Whether the kernel has been shown `protection` for the node, and nothing else since `mark`.
    pub(crate) fn has_shown_only(
        &self,
        id: NodeId,
        protection: Protection,
        mark: ReplyMark,
    ) -> bool {
        self.with(id, |node| node.reprotected <= mark && node.copy.protection() == Some(protection))
    }

    /// Notes that a notification is about to give the kernel the size in `stat`, which was read after `mark`.
    /// Returns a token to hold until it has, or `None` if a reply may be about to impose a smaller size.
    pub(crate) fn begin_raising(&self, stat: &Stat, mark: ReplyMark) -> Option<Arc<()>> {
        self.with(stat.ino, |node| {
            if node.last_imposed > mark || node.copy.may_be_set_below(stat.attributes.size) {
                return None;
            }
            let raising = node.open.as_ref()?.raising.clone();
            self.note_since(node, stat, mark);
            Some(raising)
        })
    }

    pub(crate) fn is_being_raised(&self, ino: Ino) -> bool {
        self.with(ino, |node| {
            node.open.as_ref().is_some_and(|it| Arc::strong_count(&it.raising) > 1)
        })
    }

    /// The offset from which a page may hold the zeros with which the kernel pads the end of a file.
    pub(crate) fn pages_end(&self, ino: Ino) -> Option<u64> {
        self.with(ino, |node| node.has_had_pages.then_some(node.pages_end))
    }

    /// Notes that the kernel's pages may hold writes that have been thrown away.
    pub(crate) fn note_loss(&self, ino: Ino) {
        self.with(ino, |node| node.pages_version = None);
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

    pub(crate) fn open(&self, ino: Ino, access: Access) -> (Arc<WriteCalls>, Arc<Bypass>) {
        self.with(ino, |node| {
            let open = node.open.get_or_insert_default();
            open.handles.push(access);
            (open.write_calls.clone(), open.bypass.clone())
        })
    }

    /// Undoes the `open` that returned `write_calls`. A release is acknowledged before its work is
    /// done, so the kernel may have forgotten the node and opened it afresh by now.
    pub(crate) fn release(&self, ino: Ino, access: Access, write_calls: &Arc<WriteCalls>) {
        self.with(ino, |node| {
            node.open.take_if(|open| {
                if !Arc::ptr_eq(&open.write_calls, write_calls) {
                    return false;
                }
                let position = open.handles.iter().position(|handle| *handle == access);
                position.map(|position| open.handles.swap_remove(position));
                if !open.can_store() {
                    open.twins = Twins::default();
                }
                open.handles.is_empty()
            })
        });
    }

    pub(crate) fn write_calls(&self, ino: Ino) -> Option<Arc<WriteCalls>> {
        self.with(ino, |node| Some(node.open.as_ref()?.write_calls.clone()))
    }

    /// Notes the thread that has written to `ino`, which is `None` for a mapping's pages.
    pub(crate) fn note_writer(&self, ino: Ino, thread: Option<Thread>, is_rewrite: bool) {
        let known = self.with(ino, |node| {
            node.open.as_ref().filter(|open| open.last_writer == thread)?.last_rewriter
        });
        // It is looked up now, since the thread may end long before its process closes the file.
        let process = known.or_else(|| Some(thread.filter(|_| is_rewrite)?.process()?.leader));
        self.with(ino, |node| {
            if let Some(open) = &mut node.open {
                (open.last_writer, open.last_rewriter) = (thread, process);
            }
        });
    }

    /// Whether `thread` may belong to the process that last wrote to `ino`.
    pub(crate) fn author(&self, ino: Ino, thread: Thread) -> Author {
        let writer = self.with(ino, |node| {
            node.open.as_ref().and_then(|open| Some((open.last_writer?, open.last_rewriter)))
        });
        let is_apart = |(writer, leader): (Thread, Option<Thread>)| {
            Some(leader.or_else(|| Some(writer.process()?.leader))? != thread.process()?.leader)
        };
        match writer.filter(|(writer, _)| *writer != thread).and_then(is_apart) {
            Some(true) => Author::Bystander,
            _ => Author::Writer,
        }
    }

    pub(crate) fn note_unseen_writer(&self, ino: Ino, appends: bool) {
        self.with(ino, |node| {
            if let Some(open) = &mut node.open {
                open.has_unseen_writer = true;
                open.may_write_in_doubt |= !appends;
            }
        });
    }

    pub(crate) fn may_be_written_in_doubt(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_ref().is_some_and(|open| open.may_write_in_doubt))
    }

    /// Whether a plain write that cannot be inspected could be taken for an append at an earlier size.
    pub(crate) fn has_doubtful_sizes(&self, id: NodeId) -> bool {
        self.with(id, |node| {
            node.copy.has_former_sizes()
                && node.open.as_ref().is_some_and(|it| it.has_unseen_writer)
        })
    }

    pub(crate) fn note_closed_by(&self, ino: Ino, writer: Thread) {
        self.with(ino, |node| node.last_writer = Some(writer));
    }

    /// Whether `thread` was the last to write and close the file. It says so only once.
    pub(crate) fn take_closed_by(&self, ino: Ino, thread: Thread) -> bool {
        self.with(ino, |node| node.last_writer.take_if(|writer| *writer == thread).is_some())
    }

    /// The kernel opens a FIFO without telling us.
    pub(crate) fn may_be_open(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.is_some() || node.is_fifo)
    }

    pub(crate) fn is_open_to_read(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_deref().is_some_and(Open::reads))
    }

    pub(crate) fn note_appended(&self, ino: Ino) {
        self.with(ino, |node| node.open.as_mut().map(|open| open.has_appended = true));
    }

    /// Whether the file has been appended to since it was last not open.
    pub(crate) fn has_appended(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_ref().is_some_and(|open| open.has_appended))
    }

    /// `None` unless the file could be mapped for writing.
    pub(crate) fn twins<T>(&self, ino: Ino, action: impl FnOnce(&mut Twins) -> T) -> Option<T> {
        self.with(ino, |node| {
            node.open.as_mut().filter(|open| open.can_store()).map(|open| action(&mut open.twins))
        })
    }

    /// Notes that the kernel is given `bytes` for the pages from `start`, and that its size is at
    /// least `size`. Returns whether they *overreach*: a call on this mount that extends the file
    /// could make the kernel replace some of them with zeros.
    pub(crate) fn note_pages_read(&self, ino: Ino, start: u64, bytes: &[u8], size: u64) -> bool {
        self.twins(ino, |twins| twins.note_read(start, bytes, size));
        let beyond = bytes.get(size.saturating_sub(start) as usize..).unwrap_or_default();
        beyond.iter().any(|byte| *byte != 0)
            && self.with(ino, |node| {
                let has_writer = node.open.as_deref().is_some_and(Open::writes);
                node.overreaches.0 += u64::from(has_writer);
                has_writer
            })
    }

    /// The number of the last overreach, unless its pages have been dropped.
    pub(crate) fn last_overreach(&self, id: NodeId) -> Option<u64> {
        self.with(id, |Node { overreaches: (last, dropped), .. }| (last > dropped).then_some(*last))
    }

    pub(crate) fn note_overreach_dropped(&self, id: NodeId, number: u64) {
        self.with(id, |node| node.overreaches.1 = node.overreaches.1.max(number));
    }

    /// Notes a request that fills pages, before its bytes are read or written.
    pub(crate) fn note_pages_made(&self, ino: Ino) {
        self.with(ino, |node| {
            node.has_had_pages = true;
            if let Some(open) = &mut node.open {
                open.is_mapped |= open.reads();
            }
        });
    }

    /// Whether there are pages that a mapping could be showing.
    pub(crate) fn may_be_mapped(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_ref().is_some_and(|open| open.is_mapped))
    }

    /// Whether a mapping could hold stores that the kernel has not written back.
    pub(crate) fn may_be_dirty(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_deref().is_some_and(Open::may_be_dirty))
    }

    /// Whether a mapping or a `splice` could meet pages that are older than `stat`.
    pub(crate) fn has_old_pages(&self, stat: &Stat) -> bool {
        let version = Some(stat.attributes.version);
        self.with(stat.ino, |node| {
            if !node.has_had_pages {
                (node.pages_version, node.pages_end) = (version, stat.attributes.size);
            }
            node.pages_version != version && node.open.as_deref().is_some_and(Open::reads)
        })
    }

    /// Notes that the kernel has *finished* dropping a file's pages, after `stat` was read.
    pub(crate) fn note_pages_dropped(&self, stat: &Stat) {
        self.with(stat.ino, |node| {
            (node.pages_version, node.pages_end) =
                (Some(stat.attributes.version), stat.attributes.size);
        });
    }

    /// Notes a READ that began after `mark`, and met the end of the file.
    pub(crate) fn note_short_page(&self, ino: Ino, end: u64, mark: ReplyMark) {
        self.with(ino, |node| {
            node.pages_end = node.pages_end.min(end);
            node.note_reply_since(mark, |node| node.copy.note_short_page(end));
        });
    }

    /// Whether the size in `stat` reaches into the zeros with which the kernel has padded a page.
    pub(crate) fn outgrows_pages(&self, stat: &Stat) -> bool {
        self.with(stat.ino, |node| stat.attributes.size > node.pages_end)
    }

    fn next_mark(&self) -> ReplyMark {
        ReplyMark(self.clock.fetch_add(1, Ordering::SeqCst) + 1)
    }

    fn name(&self, node: &mut Node, stat: &Stat, mark: ReplyMark) -> bool {
        node.lookups += 1;
        node.position.replies = node.position.replies.wrapping_add(1);
        let (is_overtaken, changes) = (node.last_told > mark, node.copy.changes());
        self.note_since(node, stat, mark) > changes && is_overtaken
    }

    /// Like [`Self::note`], for attributes that were read after `mark`. A WRITE that has been staged
    /// since has not made the file any shorter, and the kernel raises its size for that one by itself.
    fn note_since(&self, node: &mut Node, stat: &Stat, mark: ReplyMark) -> u64 {
        let mut stat = stat.clone();
        if node.last_written > mark && node.version_told == Some(stat.attributes.version) {
            stat.attributes.size = stat.attributes.size.max(node.copy.size_told());
        }
        node.note_reply_since(mark, |node| self.note(node, &stat))
    }

    fn note_by(&self, id: NodeId, node: &mut Node, unsent: &Unsent, stat: &Stat) {
        self.note(node, stat);
        node.copy.note_told_by(unsent);
        node.copy.stamp(unsent, id, &stat.attributes);
        node.last_imposed = node.last_told;
    }

    fn note(&self, node: &mut Node, stat: &Stat) -> u64 {
        node.last_told = self.next_mark();
        node.is_directory = stat.attributes.kind == Kind::Directory;
        node.is_fifo = stat.attributes.kind == Kind::Fifo;
        if node.version_told.replace(stat.attributes.version) == Some(stat.attributes.version) {
            node.copy.note_staged_size(stat.attributes.size);
        }
        if node.copy.protection().is_some_and(|told| told != Protection::from(&stat.attributes)) {
            node.reprotected = node.last_told;
        }
        node.copy.note_change_time(stat.attributes.changed);
        node.copy.tell((&stat.attributes).into())
    }

    fn with<T: Default>(&self, id: impl Into<NodeId>, action: impl FnOnce(&mut Node) -> T) -> T {
        self.nodes.get_mut(&id.into()).map(|mut node| action(&mut node)).unwrap_or_default()
    }

    fn entry(&self, id: NodeId, ino: Ino) -> RefMut<'_, NodeId, Node> {
        self.nodes.entry(id).or_insert_with(|| Node { ino, ..Node::default() })
    }
}

impl Node {
    /// Runs `note` for a reply that was computed after `mark`. If the kernel has had a WRITE or a newer
    /// size since, it takes no smaller one from that reply. Believing otherwise would lose stores,
    /// since zeros beyond its size count as none.
    fn note_reply_since<T>(&mut self, mark: ReplyMark, note: impl FnOnce(&mut Self) -> T) -> T {
        let is_overtaken = self.last_written.max(self.last_proved) > mark || self.copy.is_writing();
        let least_size = self.copy.least_size();
        let outcome = note(self);
        if is_overtaken {
            self.copy.note_size_reached(least_size);
        }
        outcome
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

impl Open {
    fn reads(&self) -> bool {
        self.handles.iter().any(|handle| handle.reads)
    }

    fn may_be_dirty(&self) -> bool {
        self.is_mapped && self.can_store()
    }

    fn writes(&self) -> bool {
        self.handles.iter().any(|handle| handle.writes)
    }

    /// Whether a handle could be mapped for writing.
    fn can_store(&self) -> bool {
        self.handles.iter().any(|handle| handle.reads && handle.writes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_release_leaves_the_handles_of_a_node_that_was_forgotten_and_opened_again() {
        let (nodes, ino) = (Nodes::new(false), Ino::default());
        let access = Access { reads: true, writes: false, is_direct: false };
        let look_up_and_open = || {
            nodes.entry(ino.into(), ino).lookups += 1;
            nodes.open(ino, access).0
        };
        let first = look_up_and_open();
        nodes.forget(ino.into(), 1);
        let second = look_up_and_open();

        nodes.release(ino, access, &first);
        assert!(nodes.is_open_to_read(ino));
        nodes.release(ino, access, &second);
        assert!(!nodes.is_open_to_read(ino));
    }
}
