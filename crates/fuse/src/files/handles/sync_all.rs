//! `sync` and `syncfs`, where the kernel passes them on (journal/syncfs.md).

use std::future::ready;

use futures::{StreamExt, stream};
use tarn_fs::{Errno, Handle, Result, Timing};
use tokio::time::timeout;

use super::Handles;
use crate::write_calls::Proof;

/// How many files are committed at once. Each may ask the steward for a lease.
const COMMITS_MAX: usize = 256;

impl Handles {
    /// Saves all that has been written. It fails if any open file has lost writes, and that file still reports so itself.
    pub(crate) async fn sync_all(&self) -> Result<()> {
        let handles = stream::iter(self.files.select(|file| file.access.writes.then_some(())));
        let commits = handles.map(|(handle, ())| self.commit_for_sync(handle));
        let committed = (commits.buffer_unordered(COMMITS_MAX))
            .fold(Ok(()), |all: Result<()>, one| ready(all.and(one)))
            .await;
        committed.and(self.filesystem.handles.sync_committed().await)
    }

    async fn commit_for_sync(&self, handle: Handle) -> Result<()> {
        let Ok(file) = self.files.get(handle) else { return Ok(()) };
        let commits = &self.filesystem.commits;
        // Newer kernels start a write-back for these calls, but do not wait for it.
        self.cache.write_back(file.ino).await?;
        if commits.has_staged(handle) {
            let turn = file.write_calls.between_calls(Proof::Nothing);
            // A stranger's `write` can take as long as it likes, and the whole machine's `sync` waits for this.
            let turn = timeout(Timing::OPERATION_DEADLINE, turn).await;
            let _turn = turn.map_err(|_| Errno(libc::EIO))?;
            commits.commit_inode(file.ino).await?;
        }
        commits.await_alerts(file.ino).await;
        match self.filesystem.handles.settle_later(handle) {
            // It has been closed meanwhile, and that close has had the outcome.
            Err(Errno(libc::EBADF)) => Ok(()),
            outcome => outcome,
        }
    }
}
