//! A truncation or a hole over more fragments than one commit could delete.
//!
//! Such a *wholesale* removal lists what it keeps. Its commit stores that under a new generation of the
//! file's extents, and upkeep drops the old generation. It cannot note what it found in its way either. So it
//! keeps what other mounts add to the file's end before its commit, but conflicts with anything else that they do.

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
use crate::{Errno, Result, extents, inode, lineage};

/// How long to wait for a checkpoint, which is due every ten seconds.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(40);
const CHECKPOINT_POLL: Duration = Duration::from_millis(50);

impl Writes {
    /// Takes the place of `admit_edit` and `survey`, for a removal that they have found too costly.
    /// The caller has the file's turn, and must stage the edit.
    pub(super) async fn survey_wholesale(
        &self,
        file: &OpenFile,
        edit: Edit<'static>,
    ) -> Result<Edit<'static>> {
        let (removed, empties) = (edit.replaces(), matches!(edit, Edit::Truncate(0)));
        let look = |transaction: &mut Transaction<'_>| {
            let committed = inode::load(transaction, file.ino)?;
            let staged = &mut *file.staged.lock();
            let merge = Merge::of(transaction, file.ino, &committed, staged)?;
            require(empties || !(merge.is_conflict || merge.keeps_arrivals()), libc::EFBIG)?;
            let (end, mut fragments) = (staged.kept(committed.size), 0);
            for kept in [0..removed.start.min(end), removed.end..end] {
                fragments += extents::find(transaction, file.ino, kept, COST_MAX + 1)?.len();
            }
            let cost = staged.cost() - staged.replaced.fragments + fragments;
            require(empties || cost <= COST_MAX, libc::EFBIG)?;
            Ok((committed, transaction.hearing(), fragments))
        };
        // A call that fails anyway must not change the volume's format.
        self.context.inspect(look).await?;
        self.allow_generations().await?;
        let (committed, hearing, fragments) = self.context.inspect(look).await?;

        let staged = &mut *file.staged.lock();
        staged.wholesale = Some(lineage::edits(&committed));
        let supersedes = staged.is_superseded_by(&edit);
        let baseline = staged.baseline.get_or_insert_default();
        if supersedes {
            baseline.note_truncation(&committed);
        }
        baseline.advance(&committed, hearing);
        let ranges = RangeSet::from_iter(std::iter::once(0..u64::MAX));
        staged.replaced = Replaced { ranges, fragments, ..Replaced::default() };
        Ok(staged.fit(edit, committed.size))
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
