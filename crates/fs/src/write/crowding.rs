//! Keeping each file's staged writes small enough for one commit, and all of them for memory.
//!
//! A commit is one transaction, which every mount applies with its state locked. Its *cost* is about
//! the number of keys that it changes: two for each staged stretch, one for each pack, and one for
//! each committed fragment that it replaces. A costly file is committed early, between two `write()`
//! calls. Only an edit that cannot be made to fit that way fails, and it fails before it is staged.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tarn_coordination::Transaction;
use tokio::time::timeout;

use super::Writes;
use crate::errno::require;
use crate::limits::COST_MAX;
use crate::open::OpenFile;
use crate::{Handle, Result, extents};

/// From this cost on, a file is committed before the next call that is known to be a new one.
const COST_CROWDED: usize = 1 << 17;
/// From this cost on, the call that is under way is cut short, so that it can be committed.
const COST_FULL: usize = 3 << 16;

/// Once all files together have this many stretches staged, which takes about 100 MB, each is crowded
/// and full much sooner. At twice as many, a full one takes no more.
const MOUNT_STRETCHES_HIGH: usize = 1 << 19;
const STRETCHES_CROWDED_WHEN_HIGH: usize = 16;
const STRETCHES_FULL_WHEN_HIGH: usize = 1024;

impl Writes {
    /// Commits the file's staged writes if many more would not fit in one commit. The caller sees to
    /// it that no `write()` call is half-way through.
    pub async fn commit_if_crowded(&self, handle: Handle) -> Result<()> {
        let file = self.context.open.handle(handle)?.file.clone();
        let is_crowded = self.has_reached(&file, COST_CROWDED, STRETCHES_CROWDED_WHEN_HIGH);
        // Boxed, or every write's future would be as large as a commit's.
        if is_crowded { Box::pin(self.commits.commit_file(&file)).await } else { Ok(()) }
    }

    /// Whether the file must be committed soon, even if a `write()` call has to end early for that.
    pub fn is_full(&self, handle: Handle) -> bool {
        let is_full = |file| self.has_reached(file, COST_FULL, STRETCHES_FULL_WHEN_HIGH);
        self.context.open.handle(handle).as_ref().is_ok_and(|open| is_full(&open.file))
    }

    fn has_reached(&self, file: &OpenFile, cost: usize, stretches_when_high: usize) -> bool {
        let (is_high, staged) =
            (self.spiller.stretches() >= MOUNT_STRETCHES_HIGH, file.staged.lock());
        staged.cost() >= cost || (is_high && staged.stretches() >= stretches_when_high)
    }

    /// Fails unless `file` has room for an edit that replaces its bytes in `range`, and otherwise
    /// takes that edit into account. The caller has the file's turn. Once its `patience` is at an end, it goes by what this mount knows.
    pub(super) async fn admit_edit(
        &self,
        file: &OpenFile,
        range: Range<u64>,
        patience: Option<Duration>,
    ) -> Result<()> {
        let range = range.start..range.end.min(file.largest_size.load(Ordering::Relaxed));
        let (cost, to_count) = {
            let mut staged = file.staged.lock();
            let (cost, is_full) =
                (staged.cost(), staged.stretches() > 2 * STRETCHES_FULL_WHEN_HIGH);
            require(cost <= COST_MAX, libc::EFBIG)?;
            require(!is_full || self.spiller.stretches() < 2 * MOUNT_STRETCHES_HIGH, libc::ENOMEM)?;
            if range.is_empty() {
                return Ok(());
            }
            let replaced = &mut staged.replaced;
            let new: Vec<_> = replaced.ranges.gaps(&range).collect();
            let bytes = new.iter().map(|gap| gap.end - gap.start).sum::<u64>();
            if cost as u64 + replaced.uncounted_bytes + bytes < COST_CROWDED as u64 {
                replaced.ranges.insert(range);
                replaced.uncounted.extend(new);
                replaced.uncounted_bytes += bytes;
                return Ok(());
            }
            (cost, replaced.uncounted.iter().cloned().chain(new).collect::<Vec<_>>())
        };
        let count = |transaction: &mut Transaction<'_>| {
            let mut fragments = 0;
            for range in &to_count {
                let room = COST_MAX - cost - fragments;
                fragments += extents::find(transaction, file.ino, range.clone(), room + 1)?.len();
                require(cost + fragments <= COST_MAX, libc::EFBIG)?;
            }
            Ok(fragments)
        };
        // The commit allows for fragments that this mount has not heard of.
        let is_out_of_touch = file.staged.lock().is_out_of_touch;
        let current = || Box::pin(self.context.inspect(count));
        let counted = match patience {
            _ if is_out_of_touch => None,
            Some(patience) => timeout(patience, current()).await.ok(),
            None => Some(current().await),
        };
        file.staged.lock().is_out_of_touch = counted.is_none();
        let fragments = match counted {
            Some(counted) => counted?,
            None => Box::pin(self.context.mount.glimpse(|it| Ok(count(it)))).await??,
        };
        let replaced = &mut file.staged.lock().replaced;
        replaced.ranges.insert(range);
        replaced.fragments += fragments;
        (replaced.uncounted, replaced.uncounted_bytes) = Default::default();
        Ok(())
    }
}
