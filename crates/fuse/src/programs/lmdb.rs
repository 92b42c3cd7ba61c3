//! Lets one mount at a time use an LMDB database.
//!
//! Its processes keep their mutexes and the latest transaction's id in a shared mapping of a lock
//! file, and each holds a lock on that file's first byte. One that gets the lock exclusively sets
//! the file up afresh, and then shares the lock. Any other waits for a shared lock, and trusts what it
//! finds in the file. That is true only in the memory of the mount that set it up, so on any other
//! the shared lock is refused, and `mdb_env_open` returns the error.

mod lockless;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tarn_format::{Ino, LockFamily};
use tarn_fs::{Cause, Errno, Handle, Io, LockRequest, Position, Result};

use crate::kernel_cache::KernelCache;
use crate::open_files::OpenFile;

/// How a lock file starts. Its name does not tell, since a link may give it any.
const MAGIC: [u8; 4] = 0xBEEF_C0DE_u32.to_ne_bytes();

/// Where a data file has the same number, after the header of its first page.
const DATA_MAGIC_AT: u64 = 16;

/// Whether any process here believes that it has a database to itself, though a lapse has ended its lock.
pub(crate) fn has_lost_lmdb_lock(cache: &KernelCache) -> bool {
    let lost = cache.filesystem.locks.lost();
    let is_lost = |file: &OpenFile| {
        file.is_lmdb_lock_file.load(Ordering::Relaxed) && lost.contains(&file.ino)
    };
    !lost.is_empty() && cache.files.find(is_lost).is_some()
}

/// Fails if `handle` is on a data file that was open at a lapse. Another mount may have reused the pages of a transaction, which
/// touches its lock file only as it begins and ends.
pub(crate) async fn require_no_old_lmdb_data(
    cache: &KernelCache,
    handle: Handle,
    ino: Ino,
) -> Result<()> {
    let filesystem = &cache.filesystem;
    let is_old_data = filesystem.rejoining.was_open_at_lapse(ino)
        && filesystem.reads.read(handle, DATA_MAGIC_AT, MAGIC.len() as u32).await?.bytes
            == MAGIC[..];
    if is_old_data { Err(Io(Cause::LostLock)) } else { Ok(()) }
}

/// Treats the lock on the first byte of a database's lock file specially.
pub(crate) struct Lmdb {
    cache: Arc<KernelCache>,
}

impl Lmdb {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self { cache: cache.clone() }
    }

    /// Whether `request` is the one with which a process would start to share a database.
    pub(crate) fn may_be_joining(request: LockRequest) -> bool {
        request.family == LockFamily::Range
            && !request.exclusive
            && (request.first, request.last) == (0, 0)
    }

    /// Has the kernel hand over what was stored through the mapping, so that sharing the lock
    /// commits it, and every mount can tell what the file is and who set it up.
    pub(crate) async fn prepare_to_share(
        &self,
        handle: Handle,
        ino: Ino,
        request: LockRequest,
    ) -> Result<()> {
        let filesystem = &self.cache.filesystem;
        if !filesystem.locks.holds_lock(ino, request.owner) {
            return Ok(());
        }
        self.cache.notifier.drop_pages(ino.into()).await;
        // Stores that change no byte leave no trace, as when the last user made no transaction.
        if filesystem.locks.ends_exclusive_lock(ino, request) && self.is_lock_file(handle).await? {
            // If this fails, as on a full volume, the stores may still do.
            let _ = filesystem
                .writes
                .write(handle, Position::At(0), Bytes::from_static(&MAGIC).into())
                .await;
        }
        Ok(())
    }

    async fn is_lock_file(&self, handle: Handle) -> Result<bool> {
        Ok(self.cache.filesystem.reads.read(handle, 0, MAGIC.len() as u32).await?.bytes
            == MAGIC[..])
    }

    /// Fails unless the owner, who has just got the shared lock, may keep it.
    pub(crate) async fn admit(&self, handle: Handle, ino: Ino) -> Result<()> {
        let filesystem = &self.cache.filesystem;
        if !self.is_lock_file(handle).await? {
            return Ok(());
        }
        // Who else has the lock does not tell. The last user may have gone since this process failed
        // to get it exclusively, and another mount's process may have it only to be refused.
        if !filesystem.reads.is_start_ours(ino).await? {
            return Err(Errno(libc::EBUSY));
        }
        let file = self.cache.files.get(handle)?;
        file.is_lmdb_lock_file.store(true, Ordering::Relaxed);
        self.cache.files.record(handle, &file);
        filesystem.handles.note_scratch(handle);
        Ok(())
    }
}
