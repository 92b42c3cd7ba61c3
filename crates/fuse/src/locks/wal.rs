//! The locks on the index of a SQLite log, in which [`Wal`](crate::programs::Wal) takes part.

use std::sync::Arc;

use tarn_fs::{Errno, Handle, LockRequest, Result, StagedWrites};
use tarn_linux::threads::Thread;

use super::{Locking, Locks};
use crate::open_files::{OpenFile, WalIndex};
use crate::write_calls::Proof;

impl Locks {
    pub(super) async fn lock_index(
        self: &Arc<Self>,
        (handle, file): (Handle, &Arc<OpenFile>),
        index: &Arc<WalIndex>,
        request: LockRequest,
        locking: Locking,
        thread: Thread,
    ) -> Result<()> {
        loop {
            let mut is_taken = false;
            let lock = async {
                self.lock((handle, file), request, Locking::Try, thread).await?;
                is_taken = true;
                Ok(())
            };
            let outcome = Box::pin(self.wal.lock(index, request, thread, lock)).await;
            if outcome.is_err() && is_taken {
                // SQLite will not give up a lock that it was refused.
                let _ = Box::pin(self.unlock(file, request, Proof::Thread(thread))).await;
            }
            if is_taken || outcome != Err(Errno(libc::EAGAIN)) {
                return outcome;
            }
            let free = Box::pin(self.filesystem.locks.await_free(file.ino, request));
            match locking {
                Locking::Wait(id) => self.lock_waits.interruptibly(id, free).await?,
                _ if self.wal.must_wait(file.ino, request).await? => {
                    self.wal.wait_unasked(thread, free).await?;
                }
                _ => return outcome,
            }
        }
    }

    /// Returns nothing if an outage has left the lock held.
    pub(super) async fn unlock_index(
        &self,
        file: &OpenFile,
        index: &Arc<WalIndex>,
        request: LockRequest,
        proof: Proof,
    ) -> Option<Result<()>> {
        let unlock = self.filesystem.locks.unlock_with(file.ino, request, StagedWrites::CommitOnly);
        Box::pin(self.wal.unlock(index, request, file.committing(proof, unlock))).await
    }
}
