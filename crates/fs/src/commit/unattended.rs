//! Commits that stand in for a close, which the kernel will not send.

use std::time::Duration;

use tarn_format::Ino;

use super::Commits;
use crate::Result;

/// More than this is not worth handing to the steward.
const ENTRUSTED_BYTES_MAX: usize = 128 << 10;

impl Commits {
    /// Commits `ino`'s staged writes, unless they are part of a rewrite, whose own close is still to come. The caller
    /// sees to it that no `write()` call is half-way through.
    ///
    /// Await the result to have the commit outlive a stall of this mount. That may be dropped, and never waits for
    /// other mounts' kernels, so the caller may hold the file's pages.
    pub async fn commit_unattended(&self, ino: Ino) -> Result<impl Future<Output = ()>> {
        let mut is_large = None;
        if let Some(file) = self.context.open.file(ino) {
            let _turn = file.turn.lock().await;
            is_large = {
                let staged = file.staged.lock();
                (!staged.is_empty() && staged.cut != Some(0)).then(|| {
                    !staged.uploads.is_empty() || staged.memory_bytes() > ENTRUSTED_BYTES_MAX
                })
            };
            if is_large.is_some() {
                self.commit_in_turn(&file).await?;
                self.context.mount.hurry(Duration::ZERO);
            }
        }
        let mount = &self.context.mount;
        Ok(async move {
            match is_large {
                // Pages can come one at a time, and must not each wait for the store.
                Some(false) => mount.entrust_changes().await,
                // After a failure the commit stands, and is stored once the outage is over.
                Some(true) => _ = mount.store_changes().await,
                None => {}
            }
        })
    }
}
