//! Commits that stand in for a close, which the kernel will not send.

use std::time::Duration;

use tarn_format::Ino;

use super::Commits;
use crate::Result;

impl Commits {
    /// Commits `ino`'s staged writes, unless they are part of a rewrite, whose own close is still to come. The caller
    /// sees to it that no `write()` call is half-way through.
    ///
    /// It never waits for other mounts' kernels, so the caller may hold the file's pages.
    pub async fn commit_unattended(&self, ino: Ino) -> Result<()> {
        let Some(file) = self.context.open.file(ino) else { return Ok(()) };
        let _turn = file.turn.lock().await;
        let is_due = {
            let staged = file.staged.lock();
            !staged.is_empty() && staged.cut != Some(0)
        };
        if is_due {
            self.commit_in_turn(&file).await?;
            self.context.mount.hurry(Duration::ZERO);
        }
        Ok(())
    }
}
