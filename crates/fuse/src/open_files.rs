//! The table of the files that the kernel has open.

mod closing;
mod holders;
mod inodes;
pub(crate) mod lock_owners;
mod onlookers;
mod openings;
mod sandbox_appends;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result};
use tarn_linux::sharded::{Sharded, sharded};
use tarn_linux::threads::Thread;
use tarn_mirror::{Access, ReplyMark, Sending};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

pub(crate) use self::closing::{Closing, has_no_descriptor};
pub(crate) use self::holders::{Holders, Whose};
use self::inodes::OpenInode;
use self::lock_owners::{Owner, OwnerName};
pub(crate) use self::onlookers::Onlooker;
pub(crate) use self::succession::FileRecord;
use crate::bypass::Bypass;
use crate::twins::TwinRoom;
use crate::write_calls::{Oversight, Proof, WriteCalls};

pub(crate) struct OpenFile {
    pub(crate) ino: Ino,
    /// The owners that have taken a lock through this handle.
    pub(crate) lock_owners: Mutex<BTreeMap<OwnerName, Arc<Owner>>>,
    /// The unlocks through this handle that go on after an outage has failed their calls.
    pub(crate) unfinished_unlocks: Mutex<Vec<JoinHandle<Result<()>>>>,
    /// The handles to commit before the locks go that a close of this one has ended.
    pub(crate) left_open: Mutex<BTreeMap<Handle, Whose>>,
    pub(crate) holders: Mutex<Holders>,
    /// Whether the file's start has been read through this handle.
    pub(crate) has_read_start: AtomicBool,
    /// Whether the first such read was of the length of a SQLite database's header, and the file of a database's size.
    pub(crate) has_read_header: AtomicBool,
    /// Whether LMDB uses it as its lock file.
    pub(crate) is_lmdb_lock_file: AtomicBool,
    /// Whether SQLite has taken its lock through this handle, which no other program does by chance.
    pub(crate) is_locked_as_database: AtomicBool,
    /// The SQLite database whose journal or log it was, by its name, when it was opened for writing.
    pub(crate) named_after: Option<Ino>,
    pub(crate) access: Access,
    pub(crate) is_synchronous: bool,
    pub(crate) closing: Mutex<Closing>,
    /// The thread that an OPEN has given it to, if it can write.
    pub(crate) opened_by: Option<Thread>,
    pub(crate) onlooker: Mutex<Option<Box<Onlooker>>>,
    /// Whether io_uring has asked if it can write through this handle.
    pub(crate) is_polled_by_ring: AtomicBool,
    /// What the mirror needs to tell the handle's release from that of a later node's.
    pub(crate) open_since: ReplyMark,
    /// The latest change that the kernel's copy of the file had when the handle was opened.
    pub(crate) opened_after: u64,
    /// Whether the handle is in the queue of appends that are to be committed.
    pub(crate) is_commit_due: AtomicBool,
    /// Whether it has found the file empty, as `mktemp` leaves one, and has yet to write.
    pub(crate) is_blank_draft: AtomicBool,
    /// Whether its last `write` failed with EIO.
    pub(crate) has_write_failed: AtomicBool,
    /// Whether a close has failed to commit writes that its program knows not to be saved, and none has committed since.
    pub(crate) has_close_failed: AtomicBool,
    /// Whether its last close has failed to commit, and its program may not know.
    pub(crate) has_failed_unheard: AtomicBool,
    /// The reply to the CREATE that gave the handle, until a request shows that the kernel has taken it.
    pub(crate) created_by: Mutex<Option<Sending>>,
    pub(crate) write_calls: Arc<WriteCalls>,
    pub(crate) bypass: Arc<Bypass>,
}

impl OpenFile {
    /// A plain one, through which nothing has been done yet.
    pub(crate) fn new(
        ino: Ino,
        access: Access,
        holders: Holders,
        open_since: ReplyMark,
        (write_calls, bypass): (Arc<WriteCalls>, Arc<Bypass>),
    ) -> Self {
        Self {
            ino,
            lock_owners: Mutex::default(),
            unfinished_unlocks: Mutex::default(),
            left_open: Mutex::default(),
            holders: holders.into(),
            has_read_start: false.into(),
            has_read_header: false.into(),
            is_locked_as_database: false.into(),
            is_lmdb_lock_file: false.into(),
            named_after: None,
            access,
            is_synchronous: false,
            closing: Closing::Expected.into(),
            opened_by: None,
            onlooker: Mutex::default(),
            is_polled_by_ring: false.into(),
            open_since,
            opened_after: 0,
            is_commit_due: false.into(),
            is_blank_draft: false.into(),
            has_write_failed: false.into(),
            has_close_failed: false.into(),
            has_failed_unheard: false.into(),
            created_by: Mutex::default(),
            write_calls,
            bypass,
        }
    }

    /// Runs `commit`, which may commit the file's staged writes, at a moment when no `write()` call
    /// is half-way through.
    pub(crate) async fn committing<T>(&self, proof: Proof, commit: impl Future<Output = T>) -> T {
        let _turn = self.write_calls.between_calls(proof).await;
        commit.await
    }

    /// Whether SQLite seems to have read or locked the file through this handle.
    pub(crate) fn is_database(&self) -> bool {
        [&self.has_read_header, &self.is_locked_as_database]
            .iter()
            .any(|it| it.load(Ordering::Relaxed))
    }

    pub(crate) fn note_unfinished(&self, unlock: JoinHandle<Result<()>>) {
        let mut unfinished = self.unfinished_unlocks.lock();
        unfinished.retain(|unlock| !unlock.is_finished());
        unfinished.push(unlock);
    }
}

/// An inode is open from before its first handle is added until after its last has been removed.
pub(crate) struct OpenFiles {
    files: Mutex<BTreeMap<Handle, Arc<OpenFile>>>,
    /// The same handles. The lock of `files` comes first.
    by_inode: Mutex<BTreeSet<(Ino, Handle)>>,
    /// Those that have been removed, and whose locks an heir might still have to end.
    releasing: Mutex<BTreeMap<Handle, Arc<OpenFile>>>,
    /// Those of either kind that have ever had [`OpenFile::has_failed_unheard`].
    failed_unheard: Mutex<BTreeSet<Handle>>,
    inodes: Sharded<Ino, OpenInode>,
    is_stopping: AtomicBool,
    /// Whether the kernel has been told to send no more POLLs.
    has_declined_polls: AtomicBool,
    /// It spares each GETATTR a look for sandboxes.
    has_had_sandbox: AtomicBool,
    /// Told of each release of a handle.
    released: Notify,
    oversight: Arc<Oversight>,
    pub(crate) twin_room: Arc<TwinRoom>,
}

impl OpenFiles {
    pub(crate) fn new(oversight: Arc<Oversight>, twin_room: Arc<TwinRoom>) -> Self {
        let (files, is_stopping, has_declined_polls, released) = Default::default();
        Self {
            files,
            by_inode: Mutex::default(),
            releasing: Mutex::default(),
            failed_unheard: Mutex::default(),
            inodes: sharded(),
            is_stopping,
            has_declined_polls,
            has_had_sandbox: false.into(),
            released,
            oversight,
            twin_room,
        }
    }

    /// Adds a file. It fails once writes have been stopped, since nothing would stop this file's.
    pub(crate) fn insert(&self, handle: Handle, file: OpenFile) -> Result<()> {
        let file = Arc::new(file);
        self.enter(handle, &file);
        file.opened_by.inspect(|thread| self.note_opening(file.ino, *thread, handle));
        if file.is_in_sandbox() {
            self.note_sandbox(file.ino);
        }
        self.record(handle, &file);
        if self.is_stopping.load(Ordering::Relaxed) { Err(Errno(libc::ENOTCONN)) } else { Ok(()) }
    }

    fn enter(&self, handle: Handle, file: &Arc<OpenFile>) {
        let mut files = self.files.lock();
        files.insert(handle, file.clone());
        self.by_inode.lock().insert((file.ino, handle));
    }

    pub(crate) fn get(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.files.lock().get(&handle).cloned().ok_or(Errno(libc::EBADF))
    }

    pub(crate) fn remove(&self, handle: Handle) -> Option<Arc<OpenFile>> {
        let file = {
            let mut files = self.files.lock();
            let file = files.remove(&handle)?;
            self.by_inode.lock().remove(&(file.ino, handle));
            self.releasing.lock().insert(handle, file.clone());
            file
        };
        self.forget_opening(handle, &file);
        Some(file)
    }

    /// The handles whose programs have let go of them, and take a failed close for a success.
    pub(crate) fn left_to_release(&self) -> Vec<(Handle, Arc<OpenFile>)> {
        let releasing = self.releasing.lock();
        let is_kept = |file: &OpenFile| file.has_failed_unheard.load(Ordering::Relaxed);
        let kept =
            |it: &Handle| Some((*it, releasing.get(it).filter(|file| is_kept(file))?.clone()));
        self.failed_unheard.lock().iter().filter_map(kept).collect()
    }

    /// Notes whether a close has failed to commit, and its program may not know.
    pub(crate) fn note_close(&self, (handle, file): (Handle, &OpenFile), has_failed_unheard: bool) {
        if has_failed_unheard {
            self.failed_unheard.lock().insert(handle);
        }
        file.has_failed_unheard.store(has_failed_unheard, Ordering::Relaxed);
    }

    pub(crate) fn find(&self, is_wanted: impl Fn(&OpenFile) -> bool) -> Option<Arc<OpenFile>> {
        self.files.lock().values().find(|file| is_wanted(file)).cloned()
    }

    /// The first handle on `ino` that `is_wanted`, which must not use this table.
    pub(crate) fn find_on(
        &self,
        ino: Ino,
        is_wanted: impl Fn(&OpenFile) -> bool,
    ) -> Option<(Handle, Arc<OpenFile>)> {
        let (files, by_inode) = (self.files.lock(), self.by_inode.lock());
        let handles = by_inode.range((ino, Handle(0))..=(ino, Handle(u64::MAX)));
        let found = handles.map(|(_, it)| (*it, &files[it])).find(|(_, file)| is_wanted(file));
        found.map(|(handle, file)| (handle, file.clone()))
    }

    /// The files that are open for writing.
    pub(crate) fn writers(&self) -> Vec<Arc<OpenFile>> {
        self.files.lock().values().filter(|file| file.access.writes).cloned().collect()
    }

    /// The handles that are open for writing, and of which `judge` has something to say. It must not use this table.
    pub(crate) fn select<T>(&self, judge: impl Fn(&OpenFile) -> Option<T>) -> Vec<(Handle, T)> {
        let files = self.files.lock();
        let writers = files.iter().filter(|(_, file)| file.access.writes);
        writers.filter_map(|(handle, file)| Some((*handle, judge(file)?))).collect()
    }

    /// One of the handles through which `ino` could be mapped for writing.
    pub(crate) fn mappable_for_writing(&self, ino: Ino) -> Option<(Handle, Arc<OpenFile>)> {
        self.find_on(ino, |file| file.access.reads && file.access.writes)
    }

    pub(crate) fn inodes(&self) -> BTreeSet<Ino> {
        self.files.lock().values().map(|file| file.ino).collect()
    }

    /// The files that are open for reading, other than to be run.
    pub(crate) fn being_read(&self) -> BTreeSet<Ino> {
        let files = self.files.lock();
        let readers = files.values().filter(|file| file.access.reads && !file.access.executes());
        readers.map(|file| file.ino).collect()
    }

    /// Lets the calls that are under way finish, and fails all later ones.
    pub(crate) async fn stop_writes(&self) {
        let files: Vec<_> = {
            let files = self.files.lock();
            self.is_stopping.store(true, Ordering::Relaxed);
            files.values().filter(|file| file.access.writes).cloned().collect()
        };
        let stop = async |file: &Arc<OpenFile>| file.write_calls.stop().await;
        join_all(files.iter().map(stop)).await;
    }
}
