//! The end of a handle, and of all handles when the daemon stops.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use tarn_fs::{Handle, boxed};

use super::Handles;
use crate::open_files::OpenFile;
use crate::write_calls::Proof;

impl Handles {
    /// Takes a handle out of use. Its locks must end before [`Self::finish_release`].
    pub(crate) fn begin_release(&self, handle: Handle) -> Option<Arc<OpenFile>> {
        let file = self.files.remove(handle)?;
        self.nodes.note_released(file.ino, handle);
        self.cache.sentinel.release(handle.0);
        Some(file)
    }

    /// Commits what an outage or a call under way has kept from being committed sooner.
    pub(crate) async fn finish_release(self: &Arc<Self>, file: Arc<OpenFile>, handle: Handle) {
        match file.access.writes {
            true if boxed(|| self.try_release(&file, handle)).await => {}
            // A task of its own is not part of the request, whose time has run out.
            true => {
                let release = boxed(|| self.clone().release_after_outage(file.clone(), handle));
                _ = tokio::spawn(release).await
            }
            false => self.filesystem.handles.release(handle).await,
        }
        self.cache.release(file.ino, file.access, file.open_since);
        self.files.record_end(handle);
    }

    /// `false` if an outage has kept it from committing writes whose loss no call would report.
    async fn try_release(&self, file: &OpenFile, handle: Handle) -> bool {
        let outlasts_outage = !file.has_close_failed.load(Ordering::Relaxed);
        let release = self.filesystem.handles.try_release(handle, outlasts_outage);
        file.committing(Proof::Released(handle), release).await
    }

    /// Holds nothing while the outage lasts, so the file's other calls keep their deadlines.
    async fn release_after_outage(self: Arc<Self>, file: Arc<OpenFile>, handle: Handle) {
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
