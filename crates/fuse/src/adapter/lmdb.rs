//! Lets one mount at a time use an LMDB database.
//!
//! Its processes keep their mutexes and the latest transaction's id in a shared mapping of a lock
//! file, and each holds a lock on that file's first byte. One that gets the lock exclusively sets
//! the file up afresh, and then shares the lock. Any other waits for a shared lock, and trusts what it
//! finds in the file. That is true only in the memory of the mount that set it up, so on any other
//! the shared lock is refused, and `mdb_env_open` returns the error.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::{Ino, LockFamily};
use tarn_fs::{Errno, Handle, LockRequest, Position, Result};

use super::open_files::{OpenFile, OpenFiles};
use crate::kernel_cache::KernelCache;
use crate::nodes::lmdb_data_name;
use crate::write_calls::Proof;

/// How a lock file starts. Its name does not tell, since a link may give it any.
const MAGIC: [u8; 4] = 0xBEEF_C0DE_u32.to_ne_bytes();
/// The data has the same number within this many bytes, after a header whose size depends on the build.
const DATA_HEADER_BYTES: u32 = 28;

/// Treats the lock on the first byte of a database's lock file specially.
pub(super) struct Lmdb {
    cache: &'static KernelCache,
    files: &'static OpenFiles,
    /// The lock files that are in use on this mount, each with every owner that uses it.
    users: Mutex<BTreeSet<(Ino, u64)>>,
}

impl Lmdb {
    pub(super) fn new(cache: &'static KernelCache, files: &'static OpenFiles) -> Self {
        Self { cache, files, users: Mutex::default() }
    }

    /// Whether `request` is the one with which a process would start to share a database.
    pub(super) fn may_be_joining(request: LockRequest) -> bool {
        request.family == LockFamily::Range
            && !request.exclusive
            && (request.first, request.last) == (0, 0)
    }

    /// Has the kernel hand over what was stored through the mapping, so that sharing the lock
    /// commits it, and every mount can tell what the file is and who set it up.
    pub(super) async fn prepare_to_share(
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
            let _ =
                filesystem.writes.write(handle, Position::At(0), Bytes::from_static(&MAGIC)).await;
        }
        Ok(())
    }

    async fn is_lock_file(&self, handle: Handle) -> Result<bool> {
        Ok(self.cache.filesystem.reads.read(handle, 0, MAGIC.len() as u32).await?.bytes
            == MAGIC[..])
    }

    /// Fails unless the owner, who has just got the shared lock, may keep it.
    pub(super) async fn admit(&self, handle: Handle, ino: Ino, request: LockRequest) -> Result<()> {
        let filesystem = &self.cache.filesystem;
        if !self.is_lock_file(handle).await? {
            return Ok(());
        }
        // Who else has the lock does not tell. The last user may have gone since this process failed
        // to get it exclusively, and another mount's process may have it only to be refused.
        if !filesystem.reads.is_start_ours(ino).await? {
            return Err(Errno(libc::EBUSY));
        }
        self.users.lock().insert((ino, request.owner));
        Ok(())
    }

    /// Commits a database if `unlock` ends a process's use of it. A process that exits closes its
    /// lock file first, and need not have synced, but another mount may open the database at once.
    pub(super) async fn hand_over_database(
        &'static self,
        ino: Ino,
        unlock: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        let is_farewell = unlock.family == LockFamily::Range
            && unlock.first == 0
            && self.users.lock().remove(&(ino, unlock.owner));
        if !is_farewell {
            return Ok(());
        }
        let commit = async |file: &OpenFile| {
            let commit = self.cache.filesystem.commits.commit_inode(file.ino);
            self.files.committing(file, proof, commit).await
        };
        if let Some(file) = self.data_beside(ino).await {
            return commit(&file).await;
        }
        // A link may have hidden which database this is. But the process read its header on opening it.
        let mut committed = Ok(());
        for (handle, file) in self.files.read_by(unlock.owner) {
            if self.is_unsaved_data(handle).await {
                committed = committed.and(commit(&file).await);
            }
        }
        committed
    }

    /// The open file that has the data's name, if `ino` has the name of a lock file.
    async fn data_beside(&self, ino: Ino) -> Option<Arc<OpenFile>> {
        let lock_file = self.cache.nodes.dentry_of(ino.into())?;
        let (directory, name) =
            (self.cache.nodes.ino(lock_file.directory), lmdb_data_name(&lock_file.name)?);
        let found = self.cache.filesystem.names.lookup(directory, name).await.ok()?;
        self.files.find(|file| file.ino == found.ino)
    }

    async fn is_unsaved_data(&self, handle: Handle) -> bool {
        let filesystem = &self.cache.filesystem;
        // LMDB never empties its data. That is a copy, of which others must not see a part.
        filesystem.commits.has_staged(handle)
            && !filesystem.writes.is_emptied(handle)
            && filesystem
                .reads
                .read(handle, 0, DATA_HEADER_BYTES)
                .await
                .is_ok_and(|start| start.bytes.as_chunks().0.contains(&MAGIC))
    }
}
