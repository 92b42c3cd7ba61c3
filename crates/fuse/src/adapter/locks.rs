//! `flock` and `fcntl` locks.

use tarn_format::{FileLock, Ino, LockFamily};
use tarn_fs::{Errno, Filesystem, Handle, LockRequest, Result};

use super::lock_owners::LockOwners;
use super::lock_waits::LockWaits;
use super::open_files::{OpenFile, OpenFiles};
use super::sqlite::Sqlite;
use crate::kernel_cache::KernelCache;
use crate::threads::Thread;
use crate::write_calls::Proof;

/// What a lock request wants done.
#[derive(Clone, Copy)]
pub(crate) enum Locking {
    Try,
    /// Wait for the lock, until the request with this id is interrupted.
    Wait(u64),
    Unlock,
}

/// Answers GETLK, SETLK and SETLKW, and ends the locks of a file that is closed.
pub(crate) struct Locks {
    cache: &'static KernelCache,
    filesystem: &'static Filesystem,
    files: &'static OpenFiles,
    sqlite: Sqlite,
    lock_owners: LockOwners,
    lock_waits: LockWaits,
}

impl Locks {
    pub(super) fn new(cache: &'static KernelCache, files: &'static OpenFiles) -> Self {
        let KernelCache { filesystem, .. } = cache;
        Self {
            cache,
            filesystem,
            files,
            sqlite: Sqlite::new(cache, files),
            lock_owners: LockOwners::default(),
            lock_waits: LockWaits::default(),
        }
    }

    pub(crate) async fn set_lock(
        &'static self,
        handle: Handle,
        thread: Thread,
        request: LockRequest,
        locking: Locking,
    ) -> Result<()> {
        let file = self.files.get(handle)?;
        let proof = Proof::Thread(thread);
        if let Locking::Unlock = locking {
            self.unlock(&file, request, proof).await?;
            self.filesystem.commits.await_alerts(file.ino).await;
            return Ok(());
        }
        let request = self.sqlite.confine_to_one_mount(file.ino, request);
        let locker = self.lock_owners.take_over(file.ino, request.owner, handle).await;
        file.lock_owners
            .lock()
            .insert((request.owner, request.family == LockFamily::Whole), locker);
        match locking {
            Locking::Wait(id) => self.wait_for_lock(id, &file, request, proof).await?,
            _ => match self.try_lock(&file, request, proof).await {
                // The conflicting lock may belong to a file that its program has already closed,
                // and whose release is still under way.
                Err(Errno(libc::EAGAIN)) if self.lock_owners.await_releases(file.ino).await => {
                    self.try_lock(&file, request, proof).await?;
                }
                outcome => outcome?,
            },
        }
        if !request.exclusive {
            // Making an exclusive lock shared commits, as unlocking does.
            self.filesystem.commits.await_alerts(file.ino).await;
        }
        // The new holder must see what the last one wrote, even through a mapping.
        self.cache.catch_up(file.ino.into(), Some(thread)).await.map(drop)
    }

    /// A lock that stands in the way of `request`.
    pub(crate) async fn test_lock(
        &self,
        ino: Ino,
        request: LockRequest,
    ) -> Result<Option<FileLock>> {
        self.filesystem.locks.conflicting(ino, self.sqlite.confine_to_one_mount(ino, request)).await
    }

    pub(crate) fn interrupt(&self, id: u64) {
        self.lock_waits.interrupt(id);
    }

    /// Closing any descriptor of a file ends its process's `fcntl` locks on that file.
    pub(super) async fn unlock_at_close(
        &'static self,
        file: &OpenFile,
        owner: u64,
        proof: Proof,
    ) -> Result<()> {
        file.lock_owners.lock().remove(&(owner, false));
        self.unlock_all(file, owner, LockFamily::Range, proof).await
    }

    /// Ends the locks that belong to the open file itself and not to a process, and which therefore
    /// outlast a close: those of `flock` and `F_OFD_SETLK`.
    pub(super) async fn unlock_at_release(&'static self, file: &OpenFile, handle: Handle) {
        let owners = std::mem::take(&mut *file.lock_owners.lock());
        for ((owner, is_whole), locker) in owners {
            let family = if is_whole { LockFamily::Whole } else { LockFamily::Range };
            let last_locker = locker.lock().await;
            if *last_locker == handle {
                // No caller waits for a release, and the filesystem has already logged any failure.
                let _ = self.unlock_all(file, owner, family, Proof::Released(handle)).await;
            }
        }
    }

    async fn try_lock(
        &'static self,
        file: &OpenFile,
        request: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        let attempt = self.filesystem.locks.try_lock(file.ino, request);
        let may_downgrade =
            !request.exclusive && self.filesystem.locks.holds_lock(file.ino, request.owner);
        if may_downgrade {
            self.files.committing(file, proof, attempt).await
        } else {
            attempt.await
        }
    }

    async fn wait_for_lock(
        &'static self,
        id: u64,
        file: &OpenFile,
        request: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        let wait = async {
            if self.filesystem.locks.holds_lock(file.ino, request.owner) {
                match self.try_lock(file, request, proof).await {
                    Err(Errno(libc::EAGAIN)) => {}
                    outcome => return outcome,
                }
            }
            self.filesystem.locks.lock(file.ino, request).await
        };
        self.lock_waits.interruptibly(id, wait).await
    }

    async fn unlock_all(
        &'static self,
        file: &OpenFile,
        owner: u64,
        family: LockFamily,
        proof: Proof,
    ) -> Result<()> {
        if !self.filesystem.locks.holds_lock(file.ino, owner) {
            return Ok(());
        }
        let last = i64::MAX as u64;
        let request = LockRequest {
            owner,
            pid: 0,
            family,
            exclusive: false,
            excludes_other_mounts: false,
            first: 0,
            last,
        };
        self.unlock(file, request, proof).await
    }

    async fn unlock(
        &'static self,
        file: &OpenFile,
        request: LockRequest,
        proof: Proof,
    ) -> Result<()> {
        let handed_over = self.sqlite.hand_over_database(file.ino, request, proof).await;
        handed_over.and(
            self.files
                .committing(file, proof, self.filesystem.locks.unlock(file.ino, request))
                .await,
        )
    }
}
