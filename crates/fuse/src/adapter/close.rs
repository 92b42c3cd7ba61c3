//! close, fsync and release: where a file's staged writes are committed, between `write()` calls.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use tarn_fs::{Handle, Result};

use super::ioctls::batch_tag;
use super::{Adapter, OpenFile};
use crate::threads::Thread;
use crate::write_calls::Proof;

impl Adapter {
    /// `close()`, of one of the handle's descriptors.
    pub(crate) async fn close(
        &'static self,
        handle: Handle,
        thread: Thread,
        lock_owner: u64,
    ) -> Result<()> {
        let file = self.file(handle)?;
        let proof = Proof::Thread(thread);
        *file.plain_end.lock() = None;
        let is_in_batch = self.filesystem.enter_in_batch(handle, || batch_tag(thread));
        let committed = match file.access.writes {
            true => self.committing(&file, proof, self.filesystem.commit(handle)).await,
            false => Ok(()),
        };
        let unlocked = self.unlock_at_close(&file, lock_owner, proof).await;
        committed.and(unlocked)?;
        match is_in_batch {
            true => self.filesystem.settle_later(handle),
            false => self.filesystem.settle(handle).await,
        }
    }

    pub(crate) async fn sync(&self, handle: Handle) -> Result<()> {
        let file = self.file(handle)?;
        drop(file.write_calls.while_locked().await);
        *file.plain_end.lock() = None;
        self.nodes.copy(file.ino, |copy| copy.note_lock_taken(file.ino.into()));
        self.filesystem.sync(handle).await
    }

    /// Stores through a mapping arrive after the last close, so this commits too.
    pub(crate) async fn release(&'static self, handle: Handle) {
        let Some(file) = self.files.lock().remove(&handle) else { return };
        let proof = Proof::Released(handle);
        self.unlock_at_release(&file, handle).await;
        match file.access.writes {
            true => self.committing(&file, proof, self.filesystem.release(handle)).await,
            false => self.filesystem.release(handle).await,
        }
        self.nodes.release(file.ino, file.access, &file.write_calls);
    }

    /// Lets the calls that are under way finish, and fails all later ones.
    pub(crate) async fn stop_writes(&'static self) {
        self.filesystem.abandon_rewrites();
        let files: Vec<_> = {
            let files = self.files.lock();
            self.is_stopping.store(true, Ordering::Relaxed);
            files.values().cloned().collect()
        };
        let stop = async |file: &Arc<OpenFile>| {
            file.write_calls.stop(|writer| self.own_calls.lock(file.ino.into(), writer)).await
        };
        join_all(files.iter().map(stop)).await;
    }

    /// Runs something that may commit the file's staged writes.
    pub(super) async fn committing<T>(
        &'static self,
        file: &OpenFile,
        proof: Proof,
        commit: impl Future<Output = T>,
    ) -> T {
        let lock = |writer| self.own_calls.lock(file.ino.into(), writer);
        let _turn = file.write_calls.between_calls(proof, lock).await;
        commit.await
    }
}
