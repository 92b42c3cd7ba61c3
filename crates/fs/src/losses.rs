//! The record of writes that were accepted, and will never be saved.
//!
//! A write is lost if it is still staged when its last writer goes, if its commit is refused, or if it is a
//! store through a mapping whose page cannot be staged. A lapse can take committed changes too. Often no call is waiting to be told. So each
//! loss is recorded here, and fails:
//!
//! - the next fsync through each handle that was open on the file, and the file's first through any other;
//! - until that fsync, every close of a handle whose writes it may have taken. A close does not count as
//!   having told anybody, since programs ignore its errors, and `exec` closes duplicates unasked;
//! - the next `syncfs`, and [one through each descriptor](hearing) that was open by then;
//! - the end of an exclusive lock that was held on the file meanwhile;
//! - the batch that answers for such a handle.
//!
//! What it refuses on every mount is for the file's [marks](crate::marks) to say.

pub(crate) mod hearing;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;

use self::hearing::{Hearing, Listener, News};
use crate::error::require;
use crate::limits::LOST_RANGES_MAX;
use crate::{Cause, Error, Io, Result};

/// How many counts of losses a mount keeps. Files share them, which only costs cached pages.
const COUNTS: usize = 32;

/// How writes were lost.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) enum Loss {
    /// All that was staged has been thrown away.
    #[n(0)] Discarded,
    /// Pages of a mapping could not be staged, with this errno.
    #[n(1)] Refused(#[n(0)] i32),
}

/// The losses of one mount's files, which outlast their handles.
#[derive(Default)]
pub(crate) struct Losses {
    ledger: Mutex<Ledger>,
    counts: [AtomicU64; COUNTS],
    /// The releases that have failed to commit. Their writes are lost, or left to another handle.
    failed_releases: AtomicU64,
}

/// Its sets are of inode numbers.
#[derive(Default)]
struct Ledger {
    /// The files with a loss that no fsync has reported.
    unreported: RangeSet<u64>,
    /// Those of them that have since been written afresh.
    rewritten: RangeSet<u64>,
    /// All of `unreported`, in few enough ranges to be recorded at every change. An heir of f13bc70f reads only this.
    outline: RangeSet<u64>,
    /// The files whose own entries in the estate are out of date.
    unrecorded: BTreeSet<u64>,
    /// `unreported` has come from an outline, which can take in too many inodes to give each an entry.
    is_vague: bool,
    hearing: Hearing,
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
    #[n(0)] unreported: Vec<Range<u64>>,
    #[n(1)] total: u64,
    #[n(2)] rewritten: Option<Vec<Range<u64>>>,
    #[n(3)] news: Option<News>,
    /// Whether each file has an entry of its own. If not, any such entries are out of date.
    #[n(4)] is_itemised: Option<bool>,
}

impl Loss {
    fn error(self) -> Error {
        match self {
            Self::Discarded => Io(Cause::LostWrites),
            Self::Refused(errno) => Error::of_errno(errno, Cause::LostWrites),
        }
    }
}

impl Losses {
    pub(crate) fn bequeath(&self, estate: &Estate) {
        if let ledger @ Ledger { is_vague: false, .. } = &mut *self.ledger.lock() {
            ledger.unrecorded.extend(ledger.unreported.iter().cloned().flatten());
        }
        self.record(estate);
    }

    pub(crate) fn record(&self, estate: &Estate) {
        let mut ledger = self.ledger.lock();
        let _whole = estate.together();
        for ino in std::mem::take(&mut ledger.unrecorded) {
            match ledger.unreported.contains(&ino) {
                true => estate.put(Section::Loss, ino, || ledger.rewritten.contains(&ino)),
                false => estate.remove(Section::Loss, ino),
            }
        }
        estate.put(Section::Losses, (), || LossesRecord {
            unreported: ledger.outline.iter().cloned().collect(),
            total: self.total(),
            rewritten: Some(ledger.rewritten.iter().take(LOST_RANGES_MAX).cloned().collect()),
            news: Some(ledger.hearing.news),
            is_itemised: Some(!ledger.is_vague),
        });
    }

    pub(crate) fn inherit(&self, estate: &Estate) -> Result<(), Unreadable> {
        let Some(record) = estate.take_one::<LossesRecord>(Section::Losses)? else { return Ok(()) };
        let outline = RangeSet::from_iter(record.unreported);
        let news = record.news.or((record.total > 0).then_some(News::Unheard));
        let files = estate.take::<bool>(Section::Loss)?;
        let (is_vague, inode) = (record.is_itemised != Some(true), |id: &Id| alone(Ino(id.0)));
        let (unreported, rewritten) = match is_vague {
            true => (outline.clone(), record.rewritten.into_iter().flatten().collect()),
            false => {
                let rewritten = files.keys().filter(|id| files[id]);
                (files.keys().map(inode).collect(), rewritten.map(inode).collect())
            }
        };
        *self.ledger.lock() = Ledger {
            is_vague: is_vague && !outline.is_empty(),
            unrecorded: files.keys().map(|id| id.0).collect(),
            unreported,
            rewritten,
            outline,
            hearing: Hearing::of(news.unwrap_or_default()),
        };
        self.failed_releases.store(record.total, Ordering::Relaxed);
        Ok(())
    }

    pub(crate) fn note(&self, ino: Ino) {
        self.counts[ino.0 as usize % COUNTS].fetch_add(1, Ordering::Relaxed);
        self.enter(ino);
    }

    /// The same, for a loss that has been counted as a lapse.
    pub(crate) fn enter(&self, ino: Ino) {
        let mut ledger = self.ledger.lock();
        ledger.unreported.insert(alone(ino));
        ledger.unrecorded.insert(ino.0);
        ledger.rewritten.remove(alone(ino));
        ledger.outline.insert(alone(ino));
        bound(&mut ledger.outline);
        ledger.hearing = Hearing::of(News::Unheard);
    }

    /// Notes that all of the file's bytes are from after its losses. Returns whether it has any.
    pub(crate) fn note_rewritten(&self, ino: Ino) -> bool {
        let mut ledger = self.ledger.lock();
        let has_any = ledger.unreported.contains(&ino.0);
        ledger.unrecorded.extend(has_any.then_some(ino.0));
        ledger.rewritten.extend(has_any.then(|| alone(ino)));
        has_any
    }

    /// Whether the file lacks writes, and no fsync has said so.
    pub(crate) fn is_incomplete(&self, ino: Ino) -> bool {
        let ledger = self.ledger.lock();
        ledger.unreported.contains(&ino.0) && !ledger.rewritten.contains(&ino.0)
    }

    /// Whether this mount has ever lost anything.
    pub(crate) fn has_any(&self) -> bool {
        !matches!(self.ledger.lock().hearing.news, News::None)
    }

    /// Whether no `syncfs` has reported the latest loss.
    pub(crate) fn is_news(&self) -> bool {
        matches!(self.ledger.lock().hearing.news, News::Unheard)
    }

    /// Returns whether this `syncfs` must fail.
    pub(crate) fn tell(&self, listener: Listener) -> bool {
        self.ledger.lock().hearing.tell(listener)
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
        let mut ledger = self.ledger.lock();
        let has_any = ledger.unreported.contains(&ino.0);
        if has_any {
            let Ledger { unreported, rewritten, outline, .. } = &mut *ledger;
            [unreported, rewritten, outline].into_iter().for_each(|it| it.remove(alone(ino)));
            bound(&mut ledger.outline);
            ledger.unrecorded.insert(ino.0);
        }
        if ledger.unreported.is_empty() {
            ledger.outline.clear();
            ledger.is_vague = false;
        }
        has_any
    }
}

fn alone(ino: Ino) -> Range<u64> {
    ino.0..ino.0.saturating_add(1)
}

/// Joins the two nearest ranges if there are too many. An heir then takes the files between them to have lost
/// writes, which is better than forgetting a loss.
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
        if self.own == Some(Loss::Discarded) { Err(Loss::Discarded.error()) } else { Ok(()) }
    }

    /// Fails a call that would publish the file without stores that were refused.
    pub(crate) fn check_stores(&self) -> Result<()> {
        if let Some(loss @ Loss::Refused(_)) = self.own { Err(loss.error()) } else { Ok(()) }
    }

    pub(crate) fn check_close(&self) -> Result<()> {
        self.own.map_or(Ok(()), |loss| Err(loss.error()))
    }

    /// Fails, once, if there has been a loss.
    pub(crate) fn report(&mut self) -> Result<()> {
        require(!self.has_failed_for_good, Cause::Predecessor)?;
        self.own = None;
        self.unreported.take().map_or(Ok(()), |loss| Err(loss.error()))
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
        assert_eq!(losses.ledger.lock().outline.len(), LOST_RANGES_MAX);
        assert!(inodes.clone().all(|ino| losses.ledger.lock().outline.contains(&ino.0)));
        assert!(!inodes.clone().any(|ino| losses.take(Ino(ino.0 + 1))));
        assert!(inodes.rev().all(|ino| losses.take(ino)));
        assert!(losses.ledger.lock().outline.is_empty());
    }
}
