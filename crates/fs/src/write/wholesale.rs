//! Truncating a file that has more fragments than one commit could remove.
//!
//! Such a *wholesale* truncation lists what it keeps. Its commit stores that under a new generation of the
//! file's extents, and upkeep drops the old generation. It cannot note what it found in its way either,
//! so it conflicts with any commit that another mount makes to the file before its own.

use std::time::Duration;

use rangemap::RangeSet;
use tarn_coordination::Transaction;
use tarn_format::Key;
use tokio::time::{sleep, timeout};

use super::Writes;
use crate::errno::require;
use crate::limits::COST_MAX;
use crate::merge::Merge;
use crate::open::OpenFile;
use crate::staged::{Edit, Replaced};
use crate::{Errno, Result, extents, inode};

/// How long to wait for a checkpoint, which is due every ten seconds.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(40);
const CHECKPOINT_POLL: Duration = Duration::from_millis(50);

impl Writes {
    /// Takes the place of `admit_edit` and `survey`, for a truncation that they have found too costly.
    /// The caller has the file's turn, and must stage the edit.
    pub(super) async fn survey_wholesale(
        &self,
        file: &OpenFile,
        size: u64,
    ) -> Result<Edit<'static>> {
        let look = |transaction: &mut Transaction<'_>| {
            let committed = inode::load(transaction, file.ino)?;
            let staged = &mut *file.staged.lock();
            let merge = Merge::of(transaction, file.ino, &committed, staged)?;
            require(size == 0 || !(merge.is_conflict || merge.keeps_arrivals()), libc::EFBIG)?;
            let kept = 0..size.min(staged.kept(committed.size));
            let fragments = extents::find(transaction, file.ino, kept, COST_MAX + 1)?.len();
            let cost = staged.cost() - staged.replaced.fragments + fragments;
            require(size == 0 || cost <= COST_MAX, libc::EFBIG)?;
            Ok((committed, fragments))
        };
        // A call that fails anyway must not change the volume's format.
        self.context.inspect(look).await?;
        self.allow_generations().await?;
        let (committed, fragments) = self.context.inspect(look).await?;

        let staged = &mut *file.staged.lock();
        staged.wholesale = Some(committed.version);
        let ranges = RangeSet::from_iter(std::iter::once(0..u64::MAX));
        staged.replaced = Replaced { ranges, fragments, ..Replaced::default() };
        Ok(staged.fit(Edit::Truncate(size), committed.size))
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
