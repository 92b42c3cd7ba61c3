//! Shares a SQLite database in WAL mode between mounts. The crate's README has the rules, and why they are safe.
//!
//! Its connections share a mapping of the file `NAME-shm`, the *index* of the log. They store to that only under
//! exclusive locks. They read it without any, but then take one and look again. So each mount can have a copy:
//!
//! - Only the index's [editor](tarn_fs::Editor) grants exclusive locks. It keeps its stores to itself until another mount needs them.
//! - No lock is granted until the mount has all that was stored under the exclusive locks which have ended.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tarn_format::{Ino, LockFamily};
use tarn_fs::{Cause, Errno, FileLocks, Io, LockRequest, Result};
use tarn_linux::dentry::Dentry;
use tarn_linux::threads::Thread;
use tokio::time::timeout;

use super::bytes::*;
use super::edition::Edition;
use super::editor::clash;
use super::names::{SHARED_MEMORY_SUFFIX, WAL_SUFFIX, is_log};
use crate::kernel_cache::KernelCache;
use crate::open_files::{OpenFile, Relatives, WalIndex};
use crate::timing::EDITOR_PATIENCE;

/// Takes part in the locks on an index, and on its database.
pub(crate) struct Wal {
    pub(super) cache: Arc<KernelCache>,
}

impl Wal {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self { cache: cache.clone() }
    }

    fn locks(&self) -> &FileLocks {
        &self.cache.filesystem.locks
    }

    pub(super) fn edition<'a>(&'a self, index: &'a Arc<WalIndex>) -> Edition<'a> {
        Edition { cache: &self.cache, index }
    }

    /// The index, if `request` is one of SQLite's locks on one.
    pub(crate) async fn recognise(&self, ino: Ino, request: LockRequest) -> Option<Arc<WalIndex>> {
        let known = || self.cache.files.wal_index(ino);
        if request.family != LockFamily::Range {
            return None;
        } else if (request.first, request.last) == (PRESENCE_BYTE, PRESENCE_BYTE) {
            // The file can stay open while its database is replaced, so each first connection looks again.
            return match known().filter(|_| self.locks().holds_any(ino)) {
                None => Box::pin(self.begin(ino)).await.or_else(known),
                known => known,
            };
        }
        let is_sqlites =
            [request.first, request.last].iter().all(|it| TRANSACTION_BYTES.contains(it))
                && self.locks().holds_lock(ino, request.owner);
        is_sqlites.then(known)?
    }

    /// Takes `ino` for an index, if it has the name of one.
    async fn begin(&self, ino: Ino) -> Option<Arc<WalIndex>> {
        let KernelCache { filesystem, nodes, files, .. } = &*self.cache;
        let Dentry { directory, name } = nodes.dentry_of(ino.into())?;
        let name = name.strip_suffix(SHARED_MEMORY_SUFFIX)?;
        let dentry = Some(Dentry { directory, name: [name, WAL_SUFFIX].concat() });
        let logs = files.inodes().into_iter().filter(|it| nodes.dentry_of((*it).into()) == dentry);
        let log = <[Ino; 1]>::try_from(Vec::from_iter(logs)).ok().map(|[log]| log);
        let named = filesystem.names.lookup(nodes.ino(directory), name).await.ok();
        let database = named.map(|it| it.ino).filter(|it| self.is_locked_as_database(*it));
        files.begin_wal_index(ino, Relatives { database, log })
    }

    fn is_locked_as_database(&self, ino: Ino) -> bool {
        let is_it = |file: &OpenFile| file.ino == ino && file.is_locked_as_database.load(Relaxed);
        self.cache.files.find(is_it).is_some()
    }

    /// Carries out `request`, for which `lock` takes the lock itself, or fails with EAGAIN. If this fails, the caller gives that back.
    pub(crate) async fn lock(
        &self,
        index: &Arc<WalIndex>,
        request: LockRequest,
        thread: Thread,
        lock: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        // The mount has one copy of the pages, and whoever has lost a lock may still be storing to it.
        let has_rejoined = self.cache.filesystem.rejoining.has_rejoined();
        if has_rejoined && self.locks().lost().contains(&index.ino) {
            return Err(Io(Cause::LostLock));
        }
        let edition = self.edition(index);
        let lock = async {
            if request.first == PRESENCE_BYTE {
                Box::pin(self.join(index, request, lock)).await
            } else if request.exclusive {
                let _editing = edition.become_editor(Some(request), thread).await?;
                lock.await
            } else {
                lock.await?;
                edition.watch_editor();
                edition.await_edition(thread).await
            }
        };
        let locked = lock.await;
        // After a refusal SQLite may go on under a lock that its process has already, for which it does not ask.
        if matches!(locked, Ok(()) | Err(Errno(libc::EAGAIN))) {
            self.catch_up(index, thread).await?;
        }
        // A connection that may not write takes this lock after it has found no header, and gives up if nobody is making one.
        let has_found_none = locked.is_ok() && !request.exclusive && request.first == WRITE_BYTE;
        if has_found_none && Box::pin(edition.has_published_header()).await? {
            return Err(Errno(libc::EAGAIN));
        }
        locked
    }

    /// Takes the lock by which a connection says that it is there. The first takes it exclusively, and empties the file.
    async fn join(
        &self,
        index: &Arc<WalIndex>,
        request: LockRequest,
        lock: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (edition, _editing) = (self.edition(index), index.editing.lock().await);
        if !self.locks().holds_any(index.ino) {
            edition.drop_pages(0..i64::MAX as u64).await?;
            edition.forget();
        }
        lock.await?;
        if request.exclusive { edition.edit_at_once().await } else { Ok(()) }
    }

    /// Whether a `request` that another mount's lock has refused should wait for that to end. SQLite would spin for ten seconds,
    /// and then give up for good. But it has another way than [`FIRST_READ_BYTE`], which a checkpoint holds for long.
    pub(crate) async fn must_wait(&self, ino: Ino, request: LockRequest) -> Result<bool> {
        if request.exclusive || [WRITE_BYTE, FIRST_READ_BYTE].contains(&request.first) {
            return Ok(false);
        }
        Ok(self.locks().editing(ino).await?.others.iter().any(|it| clash(it, request)))
    }

    /// Waits until a lock is `free`, for a `thread` that has not asked to wait.
    pub(crate) async fn wait_unasked(
        &self,
        thread: Thread,
        free: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let end = async { _ = timeout(EDITOR_PATIENCE, thread.killed()).await };
        tarn_fs::unless_interrupted(free, end).await.unwrap_or(Err(Errno(libc::EAGAIN)))
    }

    /// Brings the kernel's pages up to date. SQLite may have mapped the database too.
    async fn catch_up(&self, index: &Arc<WalIndex>, thread: Thread) -> Result<()> {
        let KernelCache { nodes, mirror, .. } = &*self.cache;
        mirror.catch_up(index.ino.into(), Some(thread)).await?;
        for database in self.edition(index).databases() {
            if nodes.may_be_mapped(database) {
                Box::pin(mirror.catch_up(database.into(), Some(thread))).await?;
            }
        }
        Ok(())
    }

    /// Carries out `request`, for which `unlock` ends the locks themselves. Both return nothing if an outage has left those held.
    pub(crate) async fn unlock(
        &self,
        index: &Arc<WalIndex>,
        request: LockRequest,
        unlock: impl Future<Output = Option<Result<()>>>,
    ) -> Option<Result<()>> {
        let ends_change = self.locks().ends_exclusive_lock(index.ino, request);
        let leaver =
            (request.first..=request.last).contains(&PRESENCE_BYTE).then_some(request.owner);
        if !ends_change && leaver.is_none() {
            return unlock.await;
        }
        let (edition, _editing) = (self.edition(index), index.editing.lock().await);
        // Readers elsewhere need not wait for the store if this comes before the lock ends.
        let published = edition.publish_if_needed(ends_change, leaver).await;
        // A commit returns with this unlock, and a connection that shares another's read lock would not ask for it.
        if published.is_err() && self.cache.filesystem.is_in_outage() {
            return None;
        }
        edition.unlock(published == Ok(true), leaver, unlock).await
    }

    /// Whether `request` only gives up a reader's locks on an index. Whoever needs to know of its mark takes a lock first.
    pub(crate) fn only_ends_reading(&self, ino: Ino, request: LockRequest) -> bool {
        request.first >= FIRST_READ_BYTE
            && TRANSACTION_BYTES.contains(&request.last)
            && self.cache.files.wal_index(ino).is_some()
    }

    /// Has this mount attend to `ino` if that is an index, as another has asked it to.
    pub(crate) fn prompt(&self, ino: Ino) {
        if let Some(index) = self.cache.files.wal_index(ino) {
            let cache = self.cache.clone();
            tokio::spawn(
                async move { Edition { cache: &cache, index: &index }.attend_apart().await },
            );
        }
    }

    /// Call it once `request` has locked bytes of the database `file` exclusively.
    ///
    /// The last connection takes the whole database, checkpoints it by the index without locking that, and removes the log.
    pub(crate) async fn note_database_lock(
        &self,
        file: &OpenFile,
        request: LockRequest,
        thread: Thread,
    ) -> Result<()> {
        let is_its = |index: &Arc<WalIndex>| {
            self.locks().holds_lock(index.ino, request.owner)
                && index.relatives().database.is_none_or(|it| it == file.ino)
        };
        for index in self.cache.files.wal_indexes().into_iter().filter(is_its) {
            if request.first == PENDING_BYTE && index.relatives().database.is_some() {
                let version = self.cache.filesystem.inodes.stat(file.ino).await?.attributes.version;
                *file.wal_version.lock() = Some(version);
            }
            if (request.first..=request.last).contains(&FIRST_SHARED_BYTE) {
                let _editing = self.edition(&index).become_editor(None, thread).await?;
                self.locks().note_ahead(index.ino).await?;
                self.catch_up(&index, thread).await?;
            }
        }
        Ok(())
    }

    /// Whether `file` is a database in WAL mode that has not changed under the exclusive lock which `request` is about to end.
    pub(crate) async fn has_left_unchanged(&self, file: &OpenFile, request: LockRequest) -> bool {
        let filesystem = &self.cache.filesystem;
        let Some(version) = *file.wal_version.lock() else { return false };
        if (request.first..=request.last).contains(&FIRST_SHARED_BYTE) {
            file.wal_version.lock().take();
        }
        let stat = Box::pin(filesystem.inodes.stat(file.ino));
        !filesystem.commits.is_unsaved(file.ino)
            && stat.await.is_ok_and(|it| it.attributes.version == version)
    }

    /// Whether the close of `file` has nothing to save that SQLite would miss: it is an index, or a log whose bytes are durable.
    /// Even a reader makes a log, or sets its owner.
    pub(crate) fn has_nothing_to_save(&self, file: &OpenFile) -> bool {
        let KernelCache { filesystem, files, nodes, .. } = &*self.cache;
        let is_log = || nodes.dentry_of(file.ino.into()).is_some_and(|it| is_log(&it.name));
        files.wal_index(file.ino).is_some()
            || file.named_after.is_some_and(|it| is_log() && self.is_locked_as_database(it))
                && filesystem.handles.are_bytes_durable(file.ino)
    }
}
