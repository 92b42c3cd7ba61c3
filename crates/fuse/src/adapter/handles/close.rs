//! close and release: where a file's staged writes are committed, between `write()` calls.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use tarn_fs::{Handle, Result};

use super::Handles;
use crate::adapter::ioctls::batch_tag;
use crate::adapter::open_files::OpenFile;
use crate::adapter::unattended::Closing;
use crate::threads::Thread;
use crate::write_calls::Proof;

impl Handles {
    /// `close()`, of one of the handle's descriptors.
    pub(crate) async fn close(
        &'static self,
        handle: Handle,
        thread: Thread,
        lock_owner: u64,
    ) -> Result<()> {
        let file = self.files.get(handle)?;
        let proof = Proof::Thread(thread);
        self.nodes.note_write_returned(file.ino, thread);
        self.nodes.note_close(file.ino, handle, file.access);
        *file.closing.lock() = Closing::InDoubt;
        file.holders.lock().note_close(lock_owner, thread);
        let is_in_batch = self.filesystem.batches.enter(handle, || batch_tag(thread));
        let caught_up = match file.access.writes && !is_in_batch {
            true => self.filesystem.handles.catch_up(handle).await,
            false => Ok(()),
        };
        let committed = match file.access.writes {
            true => {
                self.files.committing(&file, proof, self.filesystem.commits.commit(handle)).await
            }
            false => Ok(()),
        };
        // A failure that its program may never hear of leaves the writes to the release. But one whose rewrite has
        // ended in a failed `write` has heard already, and that half must not replace the file later.
        let is_broken_off = || {
            file.has_write_failed.load(Ordering::Relaxed)
                && self.filesystem.writes.is_emptied(handle)
        };
        if committed.is_ok() {
            file.has_close_failed.store(false, Ordering::Relaxed);
        } else if is_broken_off() || thread.will_hear_of_flush().await {
            file.has_close_failed.store(true, Ordering::Relaxed);
            self.filesystem.handles.note_failed_close(handle);
        }
        let unlocked = self.locks.unlock_at_close((handle, &file), lock_owner, thread).await;
        committed.and(unlocked).and(caught_up)?;
        if is_in_batch {
            self.filesystem.handles.settle_later(handle)?;
        } else {
            if file.access.writes {
                self.nodes.note_closed_by(file.ino, thread);
            }
            self.filesystem.handles.settle(handle).await?;
        }
        // Even a close that does not wait for the store is seen everywhere once it returns.
        if file.access.writes {
            self.cache.show_commits(file.ino, thread).await;
        }
        Ok(())
    }

    /// Ends a handle, and commits what an outage or a call under way has kept from being committed sooner.
    pub(crate) async fn release(&'static self, handle: Handle) {
        let Some(file) = self.files.remove(handle) else { return };
        self.nodes.note_unmapped(file.ino, handle);
        self.cache.sentinel.release(handle.0);
        self.locks.unlock_at_release(&file, handle).await;
        match file.access.writes {
            true if self.try_release(&file, handle).await => {}
            // A task of its own is not part of the request, whose time has run out.
            true => _ = tokio::spawn(self.release_after_outage(file.clone(), handle)).await,
            false => self.filesystem.handles.release(handle).await,
        }
        self.cache.release(file.ino, file.access, file.open_since);
    }

    /// `false` if an outage has kept it from committing writes whose loss no call would report.
    async fn try_release(&self, file: &OpenFile, handle: Handle) -> bool {
        let outlasts_outage = !file.has_close_failed.load(Ordering::Relaxed);
        let release = self.filesystem.handles.try_release(handle, outlasts_outage);
        self.files.committing(file, Proof::Released(handle), release).await
    }

    /// Holds nothing while the outage lasts, so the file's other calls keep their deadlines.
    async fn release_after_outage(&self, file: Arc<OpenFile>, handle: Handle) {
        self.filesystem.outlast_outage().await;
        while !self.try_release(&file, handle).await {
            self.filesystem.outlast_outage().await;
        }
    }

    /// Has the kernel write back what mappings have stored so far. Then lets the `write()` calls that
    /// are under way finish, and fails all later ones.
    pub(crate) async fn stop_writes(&self) {
        self.filesystem.commits.abandon_rewrites();
        self.cache.note_stopping();
        let dirty = self.files.inodes().into_iter().filter(|ino| self.nodes.may_be_dirty(*ino));
        join_all(dirty.map(|ino| self.cache.notifier.drop_pages(ino.into()))).await;
        self.files.stop_writes().await;
    }

    /// Takes away the pages of the files that are being read, and refuses more. No file can be opened by now.
    pub(crate) async fn withdraw_pages(&self) {
        self.cache.withdraw(self.files.being_read()).await;
    }
}
