//! Commits that are left to a release, for which no program waits.

use std::time::Duration;

use tarn_coordination::Timing;
use tarn_format::{Ino, Key};
use tokio::time::timeout;

use super::Commits;
use crate::{Handle, Result};

/// Whoever unmaps a file waits for its announcement, and must not wait out an outage.
const ANNOUNCING_PATIENCE: Duration = Timing::READ_LEASE;

impl Commits {
    /// Has other mounts expect that the file's staged writes may be committed by a release.
    pub async fn announce_late(&self, handle: Handle) {
        let Ok(open) = self.context.open.handle(handle) else { return };
        let (mount, ino) = (&self.context.mount, open.file.ino);
        {
            let mut staged = open.file.staged.lock();
            if staged.is_empty() || staged.late_commit.is_some() {
                return;
            }
            staged.late_commit = Some(mount.announce_late_commit(ino));
        }
        let _ = Box::pin(timeout(ANNOUNCING_PATIENCE, mount.reserve(ino, true))).await;
    }

    /// Whether any writes that [`Self::announce_late`] has announced are still staged.
    pub fn may_be_late(&self) -> bool {
        self.context.mount.may_commit_late()
    }

    /// Whether another mount had announced such writes to `ino` when this one last looked at the file.
    pub fn may_be_late_elsewhere(&self, ino: Ino) -> bool {
        self.context.mount.expects_late_commit(ino)
    }

    /// Waits for the commits of `ino` that other mounts' releases are making.
    pub async fn await_late(&self, ino: Ino) -> Result<()> {
        // Their announcements come ahead of this lease.
        self.context.inspect(|transaction| Ok(transaction.get_bytes(&Key::first_of(ino))?)).await?;
        self.await_late_as_known(ino).await
    }

    /// The same, for those that were announced when this mount last looked at the file or locked it.
    pub async fn await_late_as_known(&self, ino: Ino) -> Result<()> {
        Ok(self.context.mount.await_late_commits(ino).await?)
    }
}
