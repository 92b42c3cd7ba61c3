//! The limits that programs can meet. `docs/semantics.md` lists them, each with its errno.
//!
//! A transaction runs with its mount locked, and heartbeats wait for that lock. So whatever a program
//! can make large is either limited here, or is gone through a page at a time.

use tarn_coordination::Transaction;

use crate::Result;
use crate::error::require;
use crate::shares::Limit;

pub(crate) const NAME_BYTES_MAX: usize = 255;
pub(crate) const FILE_BYTES_MAX: u64 = i64::MAX as u64;

/// Moving a directory takes a lease on each ancestor of its new parent, up to this many.
pub(crate) const ANCESTORS_MAX: usize = 1024;

/// How many extended attributes one inode may have.
pub(crate) const XATTRS_MAX: usize = 1024;
/// The longest list of their names that the kernel passes on, with a zero after each.
pub(crate) const XATTR_LIST_BYTES_MAX: usize = 64 << 10;
/// The most that their values may hold together.
pub(crate) const XATTR_VALUES_BYTES_MAX: usize = 1 << 20;

/// How many locks one file may have. They are one value, which every change of a lock rewrites.
pub(crate) const LOCKS: Limit = Limit { each: 4096, all: 4 * 4096 };
/// How many waiters for a file's locks get a place in its queue. The others race.
pub(crate) const QUEUED_WAITERS_MAX: usize = 64;

/// A daemon's budget of memory, counted in handles, which take up to a kilobyte each (`journal/memory-budget.md`).
pub(crate) const HANDLES: Limit = Limit { each: 1 << 19, all: 5 << 17 };
/// Each different file that is open counts as so many more, beyond the first few.
pub(crate) const HANDLES_PER_FILE: u32 = 4;
pub(crate) const UNCOUNTED_FILES_MAX: usize = 4096;
/// Buffers make way: with this much of the budget taken they get half of their room, with twice as much a third, and so on.
pub(crate) const HANDLES_PER_SQUEEZE: usize = 1 << 16;

/// How many separate runs of inode numbers an heir is told of as having lost writes.
pub(crate) const LOST_RANGES_MAX: usize = 4096;

/// How many commands may be running under `tarn batch` on one mount.
pub(crate) const BATCHES: Limit = Limit { each: 1024, all: 4096 };
/// How many directories of a volume may be marked as rebuildable.
pub(crate) const MARKS: Limit = Limit { each: 1024, all: MARKS_MAX };
pub(crate) const MARKS_MAX: usize = 4096;

/// How many of a file's fragments one transaction looks at, unless it is a commit.
pub(crate) const FRAGMENTS_PER_PAGE: usize = 4096;

/// No edit may raise the number of keys that a file's commit changes above this.
/// Such a commit takes about half a second.
pub(crate) const COST_MAX: usize = 1 << 18;
/// The commit itself allows for more, since other mounts may have fragmented the file meanwhile.
pub(crate) const REPLACED_FRAGMENTS_MAX: usize = COST_MAX + COST_MAX / 2;

/// A run holds 32 MiB of metadata, and the head, which is rewritten every second, lists every run.
const RUNS_MAX: usize = 512;

/// Fails once the volume has so much metadata that it should be given no more names or attributes.
pub(crate) fn require_room_in_index(transaction: &Transaction<'_>) -> Result<()> {
    require(transaction.run_count() < RUNS_MAX, libc::ENOSPC)
}
