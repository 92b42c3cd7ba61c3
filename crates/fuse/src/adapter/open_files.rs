//! The table of the files that the kernel has open.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result};
use tarn_mirror::{Access, ReplyMark, Sending};
use tokio::task::JoinHandle;

use super::holders::{Holders, Whose};
use super::lock_owners::{Owner, OwnerName};
use super::unattended::Closing;
use crate::bypass::Bypass;
use crate::own_calls::OwnCalls;
use crate::write_calls::{Proof, WriteCalls};

pub(super) struct OpenFile {
    pub(super) ino: Ino,
    /// The owners that have taken a lock through this handle.
    pub(super) lock_owners: Mutex<BTreeMap<OwnerName, Arc<Owner>>>,
    /// The unlocks through this handle that go on after an outage has failed their calls.
    pub(super) unfinished_unlocks: Mutex<Vec<JoinHandle<Result<()>>>>,
    /// The handles to commit before the locks go that a close of this one has ended.
    pub(super) left_open: Mutex<BTreeMap<Handle, Whose>>,
    pub(super) holders: Mutex<Holders>,
    /// Whether the file's start has been read through this handle.
    pub(super) has_read_start: AtomicBool,
    /// Whether the first such read was of the length of a SQLite database's header, and the file of a database's size.
    pub(super) has_read_header: AtomicBool,
    /// Whether SQLite has taken its lock through this handle, which no other program does by chance.
    pub(super) is_locked_as_database: AtomicBool,
    /// The SQLite database whose journal or log it was, by its name, when it was opened for writing.
    pub(super) named_after: Option<Ino>,
    pub(super) access: Access,
    pub(super) is_synchronous: bool,
    pub(super) closing: Mutex<Closing>,
    /// What the mirror needs to tell the handle's release from that of a later node's.
    pub(super) open_since: ReplyMark,
    /// The latest change that the kernel's copy of the file had when the handle was opened.
    pub(super) opened_after: u64,
    /// Whether the handle is in the queue of [`Logs`](super::logs::Logs).
    pub(super) is_commit_due: AtomicBool,
    /// Whether its last `write` failed with EIO.
    pub(super) has_write_failed: AtomicBool,
    /// Whether a close has failed to commit writes that its program knows not to be saved, and none has committed since.
    pub(super) has_close_failed: AtomicBool,
    /// The reply to the CREATE that gave the handle, until a request shows that the kernel has taken it.
    pub(super) created_by: Mutex<Option<Sending>>,
    pub(super) write_calls: Arc<WriteCalls>,
    pub(super) bypass: Arc<Bypass>,
}

impl OpenFile {
    /// Whether SQLite seems to have read or locked the file through this handle.
    pub(super) fn is_database(&self) -> bool {
        [&self.has_read_header, &self.is_locked_as_database]
            .iter()
            .any(|it| it.load(Ordering::Relaxed))
    }

    pub(super) fn note_unfinished(&self, unlock: JoinHandle<Result<()>>) {
        let mut unfinished = self.unfinished_unlocks.lock();
        unfinished.retain(|unlock| !unlock.is_finished());
        unfinished.push(unlock);
    }
}

pub(super) struct OpenFiles {
    own_calls: &'static Arc<OwnCalls>,
    files: Mutex<BTreeMap<Handle, Arc<OpenFile>>>,
    is_stopping: AtomicBool,
}

impl OpenFiles {
    pub(super) fn new(own_calls: &'static Arc<OwnCalls>) -> Self {
        Self { own_calls, files: Mutex::default(), is_stopping: AtomicBool::new(false) }
    }

    /// Adds a file. It fails once writes have been stopped, since nothing would stop this file's.
    pub(super) fn insert(&self, handle: Handle, file: OpenFile) -> Result<()> {
        self.files.lock().insert(handle, Arc::new(file));
        if self.is_stopping.load(Ordering::Relaxed) { Err(Errno(libc::ENOTCONN)) } else { Ok(()) }
    }

    pub(super) fn get(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.files.lock().get(&handle).cloned().ok_or(Errno(libc::EBADF))
    }

    pub(super) fn remove(&self, handle: Handle) -> Option<Arc<OpenFile>> {
        self.files.lock().remove(&handle)
    }

    pub(super) fn find(&self, is_wanted: impl Fn(&OpenFile) -> bool) -> Option<Arc<OpenFile>> {
        self.files.lock().values().find(|file| is_wanted(file)).cloned()
    }

    /// The files that are open for writing.
    pub(super) fn writers(&self) -> Vec<Arc<OpenFile>> {
        self.files.lock().values().filter(|file| file.access.writes).cloned().collect()
    }

    /// The handles that are open for writing, and of which `judge` has something to say. It must not use this table.
    pub(super) fn select<T>(&self, judge: impl Fn(&OpenFile) -> Option<T>) -> Vec<(Handle, T)> {
        let files = self.files.lock();
        let writers = files.iter().filter(|(_, file)| file.access.writes);
        writers.filter_map(|(handle, file)| Some((*handle, judge(file)?))).collect()
    }

    /// One of the handles through which `ino` could be mapped for writing.
    pub(super) fn mappable_for_writing(&self, ino: Ino) -> Option<(Handle, Arc<OpenFile>)> {
        let files = self.files.lock();
        let mut of_inode = files.iter().filter(|(_, file)| file.ino == ino);
        let found = of_inode.find(|(_, file)| file.access.reads && file.access.writes);
        found.map(|(handle, file)| (*handle, file.clone()))
    }

    pub(super) fn inodes(&self) -> BTreeSet<Ino> {
        self.files.lock().values().map(|file| file.ino).collect()
    }

    /// The files that are open for reading, other than to be run.
    pub(super) fn being_read(&self) -> BTreeSet<Ino> {
        let files = self.files.lock();
        let readers = files.values().filter(|file| file.access.reads && !file.access.executes());
        readers.map(|file| file.ino).collect()
    }

    /// Runs `commit`, which may commit the file's staged writes, at a moment when no `write()` call
    /// is half-way through.
    pub(super) async fn committing<T>(
        &self,
        file: &OpenFile,
        proof: Proof,
        commit: impl Future<Output = T>,
    ) -> T {
        let lock = |writer| self.own_calls.lock(file.ino.into(), writer);
        let _turn = file.write_calls.between_calls(proof, lock).await;
        commit.await
    }

    /// Lets the calls that are under way finish, and fails all later ones.
    pub(super) async fn stop_writes(&self) {
        let files: Vec<_> = {
            let files = self.files.lock();
            self.is_stopping.store(true, Ordering::Relaxed);
            files.values().filter(|file| file.access.writes).cloned().collect()
        };
        let stop = async |file: &Arc<OpenFile>| {
            file.write_calls.stop(|writer| self.own_calls.lock(file.ino.into(), writer)).await
        };
        join_all(files.iter().map(stop)).await;
    }
}
