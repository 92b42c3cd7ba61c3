//! Deciding when a truncation or a hole must be committed for the sake of the room that it frees.
//!
//! Room is free only once that is committed. A credit for staged removals could be spent, and the
//! removals then never committed, while other mounts went on reading the bytes.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::{Quotas, step};
use crate::open::OpenFile;

/// The removals among a file's staged writes.
#[derive(Default)]
pub(crate) struct Removals {
    /// The file's round in which they were made.
    round: u64,
    bytes: u64,
    /// The file was opened with `O_TRUNC`, so other mounts must see it go from old to new.
    is_rewrite: bool,
}

impl OpenFile {
    /// Notes that the truncation of an `O_TRUNC` has just been staged.
    pub(crate) fn note_emptied(&self) {
        let round = self.round.load(Relaxed);
        *self.removals.lock() = Removals { round, bytes: 0, is_rewrite: true };
    }
}

impl Quotas {
    /// Notes that the removal of `range` has been staged, and returns whether the file's removals now
    /// free enough to matter: more than is left, or than a mount may keep to itself.
    pub(crate) async fn is_room_wanted(&self, file: &OpenFile, range: Range<u64>) -> bool {
        let Ok(Some((space, committed))) = self.space_and_attributes(file.ino).await else {
            return false;
        };
        let Some(limit) = space.quota.bytes else { return false };
        let (round, mut removals) = (file.round.load(Relaxed), file.removals.lock());
        if removals.round != round {
            *removals = Removals { round, ..Removals::default() };
        }
        let removed = range.end.min(committed.size).saturating_sub(range.start);
        removals.bytes = removals.bytes.saturating_add(removed).min(committed.allocated);
        !removals.is_rewrite && removals.bytes > step(limit).min(limit.saturating_sub(space.bytes))
    }
}
