//! `sync` and `syncfs`, where the kernel passes them on (journal/syncfs.md).

use std::future::ready;

use futures::{StreamExt, stream};
use tarn_format::Ino;
use tarn_fs::{CallerId, Cause, Errno, Handle, Io, Result, Syncer, Timing};
use tarn_linux::threads::{Thread, field};
use tokio::time::timeout;

use super::Handles;
use crate::crowds::AT_ONCE_MAX;
use crate::write_calls::Proof;

impl Handles {
    /// Saves all that has been written. It fails if writes have been lost, and their file still reports so itself.
    pub(crate) async fn sync_all(&self, thread: Thread) -> Result<()> {
        let handles = self.files.select(|file| file.access.writes.then_some(()));
        let open = try_all(handles, |(handle, ())| self.commit_for_sync(handle)).await;
        // The kernel has let go of some files, whose releases are under way or waiting out an outage.
        let mut kept = self.filesystem.commits.unsaved();
        kept.retain(|ino| self.filesystem.commits.may_yet_commit(*ino));
        let kept = try_all(kept, |ino| self.commit_between_calls(ino)).await;
        let stored = self.filesystem.handles.sync_committed().await;
        open.and(kept).and(stored).and(self.report_losses(thread).await)
    }

    async fn report_losses(&self, thread: Thread) -> Result<()> {
        if !self.filesystem.handles.has_lost_any() {
            return Ok(());
        }
        let number = match thread.waiting_call().await {
            // It would tell nobody.
            Some(call) if call.number == libc::SYS_sync => return Ok(()),
            Some(call) if call.number == libc::SYS_syncfs => Some(call.arguments[0] as u32),
            _ => None,
        };
        let info = number.and_then(|number| thread.descriptor_info(number));
        let leader = thread.leader().unwrap_or(thread);
        self.filesystem.handles.report_losses_to(Syncer {
            descriptor: (leader.0, number),
            ino: info.and_then(|info| field(&info, "ino:")?.parse().ok()).map(Ino),
            has_thread: &|CallerId(opener)| {
                opener == thread.0 && !thread.is_unseen() || Thread(opener).belongs_to(leader)
            },
        })
    }

    async fn commit_between_calls(&self, ino: Ino) -> Result<()> {
        let Some(write_calls) = self.files.write_calls(ino) else { return Ok(()) };
        // A stranger's `write` can take as long as it likes, and the whole machine's `sync` waits for this.
        let turn = timeout(Timing::OPERATION_DEADLINE, write_calls.between_calls(Proof::Nothing));
        let _turn = turn.await.map_err(|_| Io(Cause::Overdue))?;
        self.filesystem.commits.commit_inode(ino).await
    }

    async fn commit_for_sync(&self, handle: Handle) -> Result<()> {
        let Ok(file) = self.files.get(handle) else { return Ok(()) };
        let commits = &self.filesystem.commits;
        if self.filesystem.rejoining.has_lapsed_handle(file.ino) {
            // If the file has lost anything, its handles go on failing.
            let _ = self.filesystem.rejoining.resume(file.ino).await;
        }
        // Newer kernels start a write-back for these calls, but do not wait for it.
        self.cache.write_back(file.ino).await?;
        let has_lapsed = self.filesystem.rejoining.has_lapsed_handle(file.ino);
        if has_lapsed || self.filesystem.succession.has_failed(handle) {
            // It fails for good, whereas the record of losses knows who has been told.
            return Ok(());
        } else if commits.has_staged(handle) {
            self.commit_between_calls(file.ino).await?;
        }
        commits.await_alerts(file.ino).await;
        match self.filesystem.handles.settle_later(handle) {
            // It has been closed meanwhile, and that close has had the outcome.
            Err(Errno(libc::EBADF)) => Ok(()),
            outcome => outcome,
        }
    }
}

/// Runs every commit to its end, and returns the first failure.
async fn try_all<T, F: Future<Output = Result<()>>>(
    items: Vec<T>,
    commit: impl FnMut(T) -> F,
) -> Result<()> {
    let outcomes = stream::iter(items).map(commit).buffer_unordered(AT_ONCE_MAX);
    outcomes.fold(Ok(()), |all: Result<()>, one| ready(all.and(one))).await
}
