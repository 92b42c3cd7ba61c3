//! Which appended bytes a read has shown, on any mount. No commit may move those.
//!
//! A mount says so under the lease that it reads with, and the steward passes that on to all the others.
//! Links are ordered, so whoever is next granted the file's exclusive lease has already heard. A mount
//! remembers this only for the files that it has open. What was said on a link that broke may be lost, so
//! the steward says so before that mount's leases can go to another.

use tarn_format::Ino;

use super::transaction::Transaction;
use crate::message::Shown;

/// A stretch of time in which a mount has heard of every read. Each welcome begins a new one, and so
/// does another mount's broken link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hearing(pub(super) u64);

impl Transaction<'_> {
    /// Notes that this read shows appended bytes of `ino`, which is open, up to `end`. Offsets can be
    /// compared only within one `lineage`.
    pub fn note_shown(&mut self, ino: Ino, lineage: u32, end: u64) {
        if end > self.shown_end(ino, lineage) {
            self.effects.shown = Some(Shown { ino, lineage, end });
        }
    }

    /// Whether a read since `then` may have shown bytes that were appended to `ino` at `start` or beyond.
    pub fn may_have_shown(&self, ino: Ino, lineage: u32, start: u64, then: Hearing) -> bool {
        then != self.hearing() || self.shown_end(ino, lineage) > start
    }

    /// Whether any read of `ino` has been heard of, in whichever lineage.
    pub fn has_heard_of(&self, ino: Ino) -> bool {
        self.in_use.shown(ino).is_some()
    }

    /// The present hearing.
    pub fn hearing(&self) -> Hearing {
        self.in_use.hearing()
    }

    fn shown_end(&self, ino: Ino, lineage: u32) -> u64 {
        self.in_use.shown(ino).filter(|shown| shown.lineage == lineage).map_or(0, |shown| shown.end)
    }
}
