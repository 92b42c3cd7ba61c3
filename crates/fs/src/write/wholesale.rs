//! A truncation or a hole over more fragments than one commit could delete.
//!
//! Such a *wholesale* removal lists what it keeps. Its commit stores that under a new generation of the
//! file's extents, and upkeep drops the old generation.

use std::time::Duration;

use tarn_coordination::Transaction;
use tarn_format::Key;
use tokio::time::{sleep, timeout};

use super::{Intent, Writes};
use crate::baseline::Baseline;
use crate::errno::require;
use crate::limits::COST_MAX;
use crate::open::OpenHandle;
use crate::staged::Edit;
use crate::{Errno, Result, extents, inode};

/// How long to wait for a checkpoint, which is due every ten seconds.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(40);
const CHECKPOINT_POLL: Duration = Duration::from_millis(50);

impl Writes {
    /// Takes the place of [`Self::survey`], for a removal that it has found too costly.
    pub(super) async fn survey_wholesale(&self, open: &OpenHandle, edit: &Edit<'_>) -> Result<u64> {
        let (file, removed, empties) =
            (&open.file, edit.replaces(), matches!(edit, Edit::Truncate(0)));
        let look = |transaction: &mut Transaction<'_>| {
            let committed = inode::load(transaction, file.ino)?;
            let staged = &mut *file.staged.lock();
            require(staged.fits(transaction, (file.ino, &committed))?, libc::EIO)?;
            let (end, mut fragments) = (staged.kept(committed.size), 0);
            for kept in [0..removed.start.min(end), removed.end..end] {
                fragments += extents::find(transaction, file.ino, kept, COST_MAX + 1)?.len();
            }
            require(empties || 2 * staged.stretches() + fragments <= COST_MAX, libc::EFBIG)?;
            Ok((committed, fragments))
        };
        // A call that fails anyway must not change the volume's format.
        self.context.inspect(look).await?;
        self.allow_generations().await?;
        // The token may have been given up during that wait.
        self.survey(open, &Edit::Punch(0..0), Intent::Plain).await?;
        let (committed, fragments) = self.context.inspect(look).await?;

        let staged = &mut *file.staged.lock();
        staged.baseline = Some(Baseline::wholesale(committed.version, fragments));
        staged.is_wholesale = true;
        Ok(committed.size)
    }

    /// Waits until the head has the format that keeps away builds which would read the old generation.
    async fn allow_generations(&self) -> Result<()> {
        let is_allowed = || self.context.mount.glimpse(|it| Ok(it.has_generations()));
        if is_allowed().await? {
            return Ok(());
        }
        let marked = self.context.change(|transaction, _| {
            transaction.put(Key::generations_mark(), &0u64);
            Ok(())
        });
        marked.await?;
        self.context.mount.flush().await?;
        let checkpointed = async {
            while !is_allowed().await? {
                sleep(CHECKPOINT_POLL).await;
            }
            Ok(())
        };
        timeout(CHECKPOINT_PATIENCE, checkpointed).await.unwrap_or(Err(Errno(libc::EIO)))
    }
}
