//! Hands SQLite databases over between mounts, and lets one mount at a time use one in WAL mode.
//!
//! The connections to such a database coordinate through a shared mapping of the file `NAME-shm`.
//! Machines share no memory, so two of them would each confirm commits and overwrite the other's.
//! The kernel never tells us of a mapping, but every connection holds a lock on one byte of that file
//! for as long as it uses it. So its locks on such a file exclude all other mounts. SQLite retries for ten
//! seconds, and then reports an error. Whoever next has the file alone rebuilds it from `NAME-wal`.

mod names;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tarn_estate::{Estate, Section};
use tarn_format::{Ino, Kind, LockFamily};
use tarn_fs::{Cause, Errno, Error, Filesystem, Handle, Io, LockRequest, Result};
use tarn_linux::dentry::Dentry;
use tarn_mirror::Nodes;

pub(crate) use self::names::is_named_after_database;
use self::names::{SHARED_MEMORY_SUFFIX, database_name, is_log, may_be_journal};
use super::git::LOCK_FILE_SUFFIX;
use crate::caller::{Caller, WRITE};
use crate::kernel_cache::KernelCache;
use crate::open_files::{FileRecord, OpenFile, OpenFiles};
use crate::write_calls::Proof;

/// A connection with a rollback journal locks this byte of the database from the start of a change to its end.
const RESERVED_BYTE: u64 = 0x4000_0001;
/// A connection with a rollback journal locks this byte of the database exclusively while it writes.
const FIRST_SHARED_BYTE: u64 = 0x4000_0002;
/// Connections lock only these bytes of their shared memory.
const WAL_LOCK_BYTES: std::ops::RangeInclusive<u64> = 120..=128;
/// A connection begins by reading this much of its database.
const HEADER_BYTES: u32 = 100;
/// A database is empty, or at least this long.
const PAGE_BYTES_MIN: u64 = 512;

/// What SQLite takes for a failure of I/O, and not for damage.
const HARMLESS_ERROR: Error = Errno(libc::ENOLCK);

/// Treats the locks on a database's shared memory specially.
pub(crate) struct Sqlite {
    cache: Arc<KernelCache>,
    filesystem: Arc<Filesystem>,
    nodes: Arc<Nodes>,
    files: Arc<OpenFiles>,
}

impl Sqlite {
    pub(crate) const RESERVED_PAGE_BYTES: u64 = 4096;

    /// Whether writing `bytes` is how SQLite reserves a page of its shared memory. It relies on a disk allocating all of that
    /// page, since it would never hear that a store to it had found no room.
    pub(crate) fn reserves_page(nodes: &Nodes, ino: Ino, bytes: std::ops::Range<u64>) -> bool {
        bytes.end - bytes.start == 1
            && bytes.end.is_multiple_of(Self::RESERVED_PAGE_BYTES)
            && Self::is_shared_memory(nodes, ino)
    }

    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self {
            cache: cache.clone(),
            filesystem: cache.filesystem.clone(),
            nodes: cache.nodes.clone(),
            files: cache.files.clone(),
        }
    }

    /// The database that `ino`, which is being opened, is named after, if it could be the journal or log
    /// of one that is in use here. Another mount may rename them all while they are open, and this one is not told.
    pub(crate) async fn database_of(&self, ino: Ino) -> Option<Ino> {
        let Dentry { directory, name } = self.nodes.dentry_of(ino.into())?;
        let name = database_name(&name)?;
        self.files.find(OpenFile::is_database)?;
        let lookup = self.filesystem.names.lookup(self.nodes.ino(directory), name);
        Some(Box::pin(lookup).await.ok()?.ino)
    }

    /// Notes that `file` is a database, if `request` is for the lock under which SQLite reads one.
    pub(crate) fn note_lock(file: &OpenFile, request: LockRequest) {
        if request.family == LockFamily::Range && request.first == FIRST_SHARED_BYTE {
            file.is_locked_as_database.store(true, Ordering::Relaxed);
        }
    }

    /// Notes that a file is a database, if its start is first read as SQLite does it. That comes before any lock, and some
    /// connections take none. `tar` and `rsync` do the same to a file of just that length.
    pub(crate) fn note_start_read(&self, handle: Handle, length: u32) {
        let Ok(file) = self.files.get(handle) else { return };
        let is_first = !file.has_read_start.swap(true, Ordering::Relaxed);
        let size = || self.nodes.copy(file.ino, |copy| copy.least_size());
        if is_first && length == HEADER_BYTES && !(1..PAGE_BYTES_MIN).contains(&size()) {
            file.has_read_header.store(true, Ordering::Relaxed);
            self.files.record(handle, &file);
        }
    }

    /// Fails if `handle` is that of a write-ahead log whose connection has lost its locks. Call it once a read has its bytes.
    ///
    /// A log is never locked itself, and SQLite does not check a frame that it reads. Another mount may have put another page there.
    pub(crate) fn check_read(&self, handle: Handle) -> Result<()> {
        let is_log = |ino: Ino| self.nodes.dentry_of(ino.into()).is_some_and(|it| is_log(&it.name));
        let is_unguarded = self.filesystem.rejoining.is_from_before_lapse(handle)
            && self.files.get(handle).is_ok_and(|file| is_log(file.ino))
            && self.files.find(OpenFile::is_database).is_some();
        if is_unguarded { Err(Io(Cause::LostLock)) } else { Ok(()) }
    }

    /// The error for a `read` through `handle` that has failed with `error`. SQLite reports EIO from a read
    /// as a corrupt database, which many programs then delete, so only real damage may give that.
    ///
    /// Any handle of a database counts. A journal is read only
    /// while its database is open.
    pub(crate) fn read_error(&self, handle: Handle, error: Error) -> Error {
        let is_sqlites = |ino: Ino| {
            let dentry = self.nodes.dentry_of(ino.into());
            let is_journal = dentry.is_some_and(|it| may_be_journal(&it.name));
            match is_journal {
                true => self.files.find(OpenFile::is_database).is_some(),
                false => self.files.find_on(ino, OpenFile::is_database).is_some(),
            }
        };
        let would_mislead = matches!(error, Io(_))
            && self.files.get(handle).is_ok_and(|file| is_sqlites(file.ino))
            && !self.filesystem.handles.is_damaged(handle);
        if would_mislead { HARMLESS_ERROR } else { error }
    }

    /// The same for a `read` whose time has run out before an heir could take over `estate`.
    pub(crate) fn unserved_read_error(estate: &Estate, handle: Handle) -> Error {
        let record = |id| estate.peek::<FileRecord>(Section::File, id);
        let would_mislead = record(handle.0.into()).is_some_and(|FileRecord { ino, .. }| {
            let name = Nodes::inherited_name(estate, ino.into());
            let is_journal = name.is_some_and(|name| may_be_journal(&name));
            let mut files = estate.peek_ids(Section::File).into_iter().filter_map(record);
            files.any(|file| file.is_database() && (is_journal || file.ino == ino))
        });
        if would_mislead { HARMLESS_ERROR } else { Io(Cause::Unreachable) }
    }

    /// Makes `request` exclude all other mounts, if it is one of SQLite's locks on a database's shared memory.
    pub(crate) fn confine_to_one_mount(&self, ino: Ino, request: LockRequest) -> LockRequest {
        LockRequest { excludes_other_mounts: self.is_wal_lock(ino, request), ..request }
    }

    fn is_wal_lock(&self, ino: Ino, request: LockRequest) -> bool {
        request.family == LockFamily::Range
            && [request.first, request.last].iter().all(|byte| WAL_LOCK_BYTES.contains(byte))
            && Self::is_shared_memory(&self.nodes, ino)
    }

    /// Whether giving up the lock in `request` can leave the file's pages alone. SQLite does that at each query. But no
    /// other mount uses what is in its shared memory, and it changes a database only under an exclusive lock.
    pub(crate) fn needs_no_write_back(&self, file: &OpenFile, request: LockRequest) -> bool {
        self.is_wal_lock(file.ino, request)
            || file.is_locked_as_database.load(Ordering::Relaxed)
                && !self.filesystem.locks.ends_exclusive_lock(file.ino, request)
    }

    /// Whether `ino` is a database's shared memory.
    pub(crate) fn is_shared_memory(nodes: &Nodes, ino: Ino) -> bool {
        nodes.dentry_of(ino.into()).is_some_and(|it| it.name.ends_with(SHARED_MEMORY_SUFFIX))
    }

    /// Commits the journal or write-ahead log of the database `file`, if `request` ends a transaction on it.
    /// SQLite need not have synced or closed them: it may have committed by emptying its journal, which the
    /// next holder would roll back, or have been killed with work that only its journal can undo.
    pub(crate) async fn commit_journals(
        &self,
        file: &OpenFile,
        request: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        let (first, last) = (request.first.max(RESERVED_BYTE), request.last.min(FIRST_SHARED_BYTE));
        let ends_transaction = file.is_database()
            && first <= last
            && (self.filesystem.locks)
                .ends_exclusive_lock(file.ino, LockRequest { first, last, ..request });
        if ends_transaction {
            for journal in self.unsaved_journals(file.ino).await? {
                self.commit(&journal, proof).await?;
            }
        }
        Ok(())
    }

    /// Commits the SQLite database `NAME`, with its journal, if `caller` is about to remove `directory` and that is
    /// `NAME.lock`. That is how `unix-dotfile` locks are given up. Returns the file if there was anything to commit.
    ///
    /// The caller holds a directory's lock, so the commit may fail another thread's next `write` with EINTR. SQLite tries
    /// again, but not every program does.
    pub(crate) async fn hand_over_guarded_database(
        &self,
        caller: Caller,
        directory: &Dentry,
    ) -> Result<Option<Ino>> {
        let Filesystem { names, commits, .. } = &*self.filesystem;
        let Some(name) = directory.name.strip_suffix(LOCK_FILE_SUFFIX) else { return Ok(None) };
        let found = match names.lookup(self.nodes.ino(directory.directory), name).await {
            Ok(found) => found,
            Err(error @ Io(_)) => return Err(error),
            Err(_) => return Ok(None),
        };
        let (ino, may_write) = (found.ino, caller.may_access(&found.attributes, WRITE));
        let database = self.files.find_on(ino, |file| {
            file.access.writes
                && file.has_read_header.load(Ordering::Relaxed)
                && (may_write || file.holders.lock().include_caller(caller))
        });
        let Some((_, database)) = database else { return Ok(None) };
        self.cache.write_back(ino).await?;
        let mut unsaved = self.unsaved_journals(ino).await?;
        unsaved.extend(commits.is_unsaved(ino).then_some(database));
        for file in &unsaved {
            file.write_calls.note_returned(caller.thread).await;
            let commit = commits.commit_inode(file.ino);
            match file.committing(Proof::InDirectory, commit).await {
                // Writes that are still staged could be committed over the next holder's.
                Err(errno) if commits.may_yet_commit(file.ino) => return Err(errno),
                // Lost ones are reported by the file. SQLite ignores a failed removal, and would leave its lock behind.
                _ => commits.await_alerts(file.ino).await,
            }
        }
        Ok((!unsaved.is_empty()).then_some(ino))
    }

    async fn commit(&self, file: &OpenFile, proof: Proof) -> Result<()> {
        file.committing(proof, self.filesystem.commits.commit_inode(file.ino)).await
    }

    /// The journals and logs of `database` that have writes to commit.
    async fn unsaved_journals(&self, database: Ino) -> Result<Vec<Arc<OpenFile>>> {
        let mut journals = Vec::new();
        for file in self.files.writers() {
            if self.filesystem.commits.is_unsaved(file.ino)
                && self.is_journal_of(&file, database).await?
            {
                journals.push(file);
            }
        }
        Ok(journals)
    }

    /// Whether `file` was opened as the journal or log of `database`, or is where its next user will look for one.
    async fn is_journal_of(&self, file: &OpenFile, database: Ino) -> Result<bool> {
        let Some(dentry) = self.nodes.dentry_of(file.ino.into()) else { return Ok(false) };
        let Some(name) = database_name(&dentry.name) else { return Ok(false) };
        if file.named_after == Some(database) {
            return Ok(true);
        }
        match self.filesystem.names.lookup(self.nodes.ino(dentry.directory), name).await {
            // Before 3.10, SQLite kept a journal beside the link by which it had opened the database.
            Ok(found) => Ok(found.ino == database || found.attributes.kind == Kind::Symlink),
            Err(error @ Io(_)) => Err(error),
            Err(_) => Ok(false),
        }
    }
}
