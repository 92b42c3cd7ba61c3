//! The record of writes that were accepted, and will never be saved.
//!
//! A write is lost if it is still staged when its last writer goes, if its commit is refused, or if it is a
//! store through a mapping whose page cannot be staged. Often no call is waiting to be told. So each
//! loss is recorded here, and fails:
//!
//! - the next fsync through each handle that was open on the file, and the file's first through any other;
//! - until that fsync, every close of a handle whose writes it may have taken. A close does not count as
//!   having told anybody, since programs ignore its errors, and `exec` closes duplicates unasked;
//! - until then too, a rename or a link of the file, if pages were refused and such a handle is still open;
//! - the batch that answers for such a handle.

use std::sync::atomic::{AtomicU64, Ordering};

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tarn_estate::{Estate, Section, Unreadable};
use tarn_format::Ino;

use crate::errno::require;
use crate::limits::LOST_RANGES_MAX;
use crate::{Errno, Result};

/// How many counts of losses a mount keeps. Files share them, which only costs cached pages.
const COUNTS: usize = 32;

/// How writes were lost.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) enum Loss {
    /// All that was staged has been thrown away.
    #[n(0)] Discarded,
    /// Pages of a mapping could not be staged.
    #[n(1)] Refused(#[n(0)] Errno),
}

/// The losses of one mount's files, which outlast their handles.
#[derive(Default)]
pub(crate) struct Losses {
    /// The inode numbers of the files with a loss that no fsync has reported.
    unreported: Mutex<RangeSet<u64>>,
    counts: [AtomicU64; COUNTS],
    /// The releases that have failed to commit. Their writes are lost, or left to another handle.
    failed_releases: AtomicU64,
}

/// The losses of a file while one handle has been open on it.
#[derive(Clone, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct HandleLosses {
    /// One that no fsync through this handle has reported.
    #[n(0)] unreported: Option<Loss>,
    /// The same, if it may have taken this handle's writes.
    #[n(1)] own: Option<Loss>,
    /// Whether any ever may have.
    #[n(2)] has_lost_writes: bool,
    /// Whether they went with a daemon, which no fsync makes up for.
    #[n(3)] has_failed_for_good: bool,
}

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct LossesRecord {
    #[n(0)] unreported: Vec<std::ops::Range<u64>>,
    #[n(1)] total: u64,
}

impl Loss {
    fn errno(self) -> Errno {
        match self {
            Self::Discarded => Errno(libc::EIO),
            Self::Refused(errno) => errno,
        }
    }
}

impl Losses {
    pub(crate) fn record(&self, estate: &Estate) {
        let unreported = self.unreported.lock();
        estate.put(Section::Losses, (), || LossesRecord {
            unreported: unreported.iter().cloned().collect(),
            total: self.total(),
        });
    }

    pub(crate) fn inherit(&self, estate: &Estate) -> Result<(), Unreadable> {
        if let Some(LossesRecord { unreported, total }) = estate.take_one(Section::Losses)? {
            self.unreported.lock().extend(unreported);
            self.failed_releases.store(total, Ordering::Relaxed);
        }
        Ok(())
    }

    pub(crate) fn note(&self, ino: Ino) {
        self.counts[ino.0 as usize % COUNTS].fetch_add(1, Ordering::Relaxed);
        let mut unreported = self.unreported.lock();
        unreported.insert(ino.0..ino.0.saturating_add(1));
        bound(&mut unreported);
    }

    /// A number that rises with each loss of `ino`.
    pub(crate) fn count(&self, ino: Ino) -> u64 {
        self.counts[ino.0 as usize % COUNTS].load(Ordering::Relaxed)
    }

    pub(crate) fn note_failed_release(&self) {
        self.failed_releases.fetch_add(1, Ordering::Relaxed);
    }

    /// A number that rises with each loss of any file, and each release that fails.
    pub(crate) fn total(&self) -> u64 {
        self.counts.iter().chain([&self.failed_releases]).map(|it| it.load(Ordering::Relaxed)).sum()
    }

    /// Forgets the losses of `ino`, and returns whether any had not been reported.
    pub(crate) fn take(&self, ino: Ino) -> bool {
        let mut unreported = self.unreported.lock();
        let has_any = unreported.contains(&ino.0);
        if has_any {
            unreported.remove(ino.0..ino.0 + 1);
            bound(&mut unreported);
        }
        has_any
    }
}

/// Joins the two nearest ranges if there are too many. A file between them then fails an fsync for
/// nothing, which is better than forgetting a loss.
fn bound(inodes: &mut RangeSet<u64>) {
    if inodes.len() > LOST_RANGES_MAX {
        let gaps = inodes.iter().zip(inodes.iter().skip(1)).map(|(low, high)| low.end..high.start);
        let narrowest = gaps.min_by_key(|gap| gap.end - gap.start);
        inodes.extend(narrowest);
    }
}

impl HandleLosses {
    pub(crate) fn note(&mut self, loss: Loss, is_own: bool) {
        self.unreported = Some(loss);
        if is_own && self.own != Some(Loss::Discarded) {
            (self.own, self.has_lost_writes) = (Some(loss), true);
        }
    }

    pub(crate) fn fail_for_good(&mut self) {
        self.note(Loss::Discarded, true);
        self.has_failed_for_good = true;
    }

    pub(crate) fn has_failed_for_good(&self) -> bool {
        self.has_failed_for_good
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.unreported.is_none() && !self.has_lost_writes
    }

    pub(crate) fn has_lost_writes(&self) -> bool {
        self.has_lost_writes
    }

    /// Whether it may have lost writes, and an fsync through it has reported the latest loss.
    pub(crate) fn has_been_told(&self) -> bool {
        self.has_lost_writes && self.unreported.is_none()
    }

    /// Fails a write that would otherwise be committed without those that came before it.
    pub(crate) fn check_write(&self) -> Result<()> {
        if self.own == Some(Loss::Discarded) { Err(Loss::Discarded.errno()) } else { Ok(()) }
    }

    /// Fails a call that would publish the file without stores that were refused.
    pub(crate) fn check_stores(&self) -> Result<()> {
        require(!self.has_failed_for_good, libc::EIO)?;
        if let Some(Loss::Refused(errno)) = self.own { Err(errno) } else { Ok(()) }
    }

    pub(crate) fn check_close(&self) -> Result<()> {
        self.own.map_or(Ok(()), |loss| Err(loss.errno()))
    }

    /// Fails, once, if there has been a loss.
    pub(crate) fn report(&mut self) -> Result<()> {
        require(!self.has_failed_for_good, libc::EIO)?;
        self.own = None;
        self.unreported.take().map_or(Ok(()), |loss| Err(loss.errno()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_losses_fits_and_none_is_forgotten() {
        let losses = Losses::default();
        let inodes = (1..LOST_RANGES_MAX as u64 * 2).map(|number| Ino(number * number * 2));
        inodes.clone().for_each(|ino| losses.note(ino));
        assert_eq!(losses.unreported.lock().len(), LOST_RANGES_MAX);
        assert!(inodes.rev().all(|ino| losses.take(ino)));
        assert!(losses.unreported.lock().len() <= LOST_RANGES_MAX);
    }
}
