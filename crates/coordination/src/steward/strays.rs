//! Mounts that were sealed without ever joining this steward, and that may still answer from cache.
//!
//! Nobody knows which leases such a *stray* held. So nobody may write until the last steward's read leases have run out,
//! or every stray is known to be dead.

use std::collections::BTreeSet;

use tarn_format::WriterId;
use tarn_host::Moment;

pub(super) struct Strays {
    /// When the last read lease that any predecessor gave out ends.
    until: Moment,
    writers: BTreeSet<WriterId>,
    /// Whether the head tells of an earlier steward's, which it does not name.
    are_inherited: bool,
}

impl Strays {
    pub(super) fn new(until: Moment, are_inherited: bool) -> Self {
        Self { until, writers: BTreeSet::new(), are_inherited }
    }

    pub(super) fn may_answer(&self, now: Moment) -> bool {
        now < self.until && (self.are_inherited || !self.writers.is_empty())
    }

    pub(super) fn add(&mut self, writer: WriterId) {
        self.writers.insert(writer);
    }

    pub(super) fn note_death(&mut self, writer: WriterId) {
        self.writers.remove(&writer);
    }

    pub(super) fn end_by(&mut self, end: Moment) {
        self.until = self.until.min(end);
    }
}
