//! How far the batches went of the writers that the head no longer lists.
//!
//! A mount that comes back needs this to tell whether the batches that it dropped were stored
//! (`mount/doubts.rs`). Every mount keeps a copy of the steward's list, and brings it to the next steward.

use std::collections::VecDeque;

use crate::message::Watermark;

/// More than leave a volume in the course of any suspension.
const WRITERS_MAX: usize = 1024;

/// The last writers to be dismissed, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Dismissed(VecDeque<Watermark>);

impl Dismissed {
    /// A successor may take a writer back and dismiss it again. The batches up to either mark are durable.
    pub(crate) fn note(&mut self, last: Watermark) {
        if let Some(known) = self.0.iter_mut().find(|known| known.writer == last.writer) {
            known.sequence = known.sequence.max(last.sequence);
        } else if last.sequence > 0 {
            self.0.drain(..(self.0.len() + 1).saturating_sub(WRITERS_MAX));
            self.0.push_back(last);
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Watermark> {
        self.0.iter().copied()
    }
}
