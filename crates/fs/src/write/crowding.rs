//! Keeping each file's staged writes small enough for one commit, and all of them for memory.
//!
//! A commit is one transaction, which every mount applies with its state locked. Its *cost* is about
//! the number of keys that it changes: two for each staged stretch, one for each pack, and one for
//! each committed fragment that it replaces. A costly file is committed early, between two `write()`
//! calls. Only an edit that cannot be made to fit that way fails, and it fails before it is staged.

use super::Writes;
use crate::error::require;
use crate::limits::COST_MAX;
use crate::open::OpenFile;
use crate::{Handle, Result};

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

    /// Fails unless `file` has room for one more stretch.
    pub(super) fn require_room(&self, file: &OpenFile) -> Result<()> {
        let staged = file.staged.lock();
        require(staged.cost() <= COST_MAX, libc::EFBIG)?;
        let is_full = staged.stretches() > 2 * STRETCHES_FULL_WHEN_HIGH;
        require(!is_full || self.spiller.stretches() < 2 * MOUNT_STRETCHES_HIGH, libc::ENOMEM)
    }
}
