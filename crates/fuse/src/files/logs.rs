//! Commits `O_APPEND` writes that nobody closes or syncs.
//!
//! A program keeps its log open for as long as it runs. Without this, `tail -f` on another mount
//! would show nothing of it, and a crash would lose all of it.

mod unattended;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::{StreamExt, stream};
use tarn_fs::{Filesystem, Handle};
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::kernel_cache::KernelCache;
use crate::open_files::{OpenFile, OpenFiles};
use crate::timing::GATHERING;

/// How many are committed at once. Each may ask the steward for a lease.
const COMMITS_MAX: usize = 256;

/// The handles that have appended, each with the time at which its commit is due.
pub(crate) struct Logs {
    cache: Arc<KernelCache>,
    filesystem: Arc<Filesystem>,
    files: Arc<OpenFiles>,
    queue: mpsc::UnboundedSender<(Instant, Handle)>,
    due: Mutex<mpsc::UnboundedReceiver<(Instant, Handle)>>,
    places: Semaphore,
}

impl Logs {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        let (queue, due) = mpsc::unbounded_channel();
        Self {
            cache: cache.clone(),
            filesystem: cache.filesystem.clone(),
            files: cache.files.clone(),
            queue,
            due: Mutex::new(due),
            places: Semaphore::new(COMMITS_MAX),
        }
    }

    /// Has what is staged through `handle` committed shortly, or else once that is possible.
    pub(crate) fn commit_soon(&self, handle: Handle, file: &OpenFile) {
        if !file.is_commit_due.swap(true, Ordering::SeqCst) {
            let _ = self.queue.send((Instant::now() + GATHERING, handle));
        }
    }

    /// Commits each log when it is due. A log whose writer has stalled holds up no other.
    pub(crate) async fn commit_logs(&self) {
        let due = stream::unfold(self.due.lock().await, |mut queue| async {
            let (due_at, handle) = queue.recv().await?;
            sleep_until(due_at).await;
            Some((handle, queue))
        });
        due.for_each_concurrent(None, |handle| self.commit_log(handle)).await
    }

    /// Outlasts any outage, since the log's program may never call again. It holds nothing between its
    /// attempts, so the file's other calls keep their deadlines.
    async fn commit_log(&self, handle: Handle) {
        self.filesystem.outlast_silence().await;
        self.try_to_commit(handle).await;
        if self.filesystem.commits.has_staged(handle) && self.filesystem.is_in_outage() {
            self.filesystem.outlast_outage().await;
            if let Ok(file) = self.files.get(handle) {
                self.commit_soon(handle, &file);
            }
        }
    }

    async fn try_to_commit(&self, handle: Handle) {
        let Ok(file) = self.files.get(handle) else { return };
        file.is_commit_due.store(false, Ordering::SeqCst);
        if !self.filesystem.commits.has_staged(handle) {
            return;
        }
        if let Some(_turn) = file.write_calls.between_whole_calls().await {
            let _place = self.places.acquire().await;
            // After a failure the writes are still staged, and their close or fsync reports it.
            let _ = self.filesystem.commits.commit(handle).await;
        }
    }
}
