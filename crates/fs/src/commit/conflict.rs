//! What becomes of staged changes that do not fit another mount's commit.

use std::sync::atomic::Ordering;

use futures::{StreamExt, TryStreamExt, stream};

use super::Commits;
use crate::baseline::{Baseline, Stretch};
use crate::open::OpenFile;
use crate::{Result, inode};

/// How many blocks are read at once.
const READS_MAX: usize = 32;

impl Commits {
    /// Gives the staged changes up, unless all that has happened beneath them is that bytes which stores replace
    /// have moved. After an error they are still staged. The caller has the file's turn.
    pub(crate) async fn settle_conflict(&self, file: &OpenFile) -> Result<()> {
        if Box::pin(self.refit(file)).await? {
            return Ok(());
        }
        let mut owners = self.context.open.handles_of(file.ino);
        owners.retain(|open| open.has_staged());
        if let [only] = &owners[..]
            && only.is_tentative.swap(false, Ordering::Relaxed)
        {
            self.discard(file);
        } else {
            tracing::warn!(
                "the writes to inode {} would destroy what another mount has saved",
                file.ino
            );
            self.lose(file);
        }
        Ok(())
    }

    /// Returns whether the changes fit, once the baseline has followed the bytes that have kept their values.
    async fn refit(&self, file: &OpenFile) -> Result<bool> {
        let stretches = file.staged.lock().baseline.as_ref().map(Baseline::overstored);
        let Some(stretches) = stretches.filter(|it| !it.is_empty()) else { return Ok(false) };
        loop {
            // Without it, a mount that keeps storing could move them faster than they are read.
            self.retake_token(file).await?;
            let blocks = stretches.chunk_by(|one, next| one.block() == next.block());
            let follows = Vec::from_iter(blocks.map(|block| self.follow(file, block)));
            stream::iter(follows).buffer_unordered(READS_MAX).try_collect::<()>().await?;
            let verdict = self.context.inspect(|transaction| {
                let committed = inode::load(transaction, file.ino)?;
                let mut staged = file.staged.lock();
                let fits = staged.fits(transaction, (file.ino, &committed))?;
                Ok((fits || staged.has_token(staged.right_needed())).then_some(fits))
            });
            if let Some(fits) = verdict.await? {
                return Ok(fits);
            }
        }
    }

    /// Has the baseline follow those of one block's `stretches` that have kept their values.
    async fn follow(&self, file: &OpenFile, stretches: &[Stretch]) -> Result<()> {
        let span = stretches[0].range.start..stretches[stretches.len() - 1].range.end;
        let (extents, bytes) = self.reads.read_committed(file.ino, &span).await?;
        let Some(baseline) = &mut file.staged.lock().baseline else { return Ok(()) };
        let index = |offset: u64| (offset - span.start) as usize;
        for stretch @ Stretch { range, .. } in stretches {
            if stretch.had(&bytes[index(range.start)..index(range.end)]) {
                baseline.follow(range, &extents);
            }
        }
        Ok(())
    }
}
