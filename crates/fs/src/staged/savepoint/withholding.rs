//! Keeping an unfinished call's bytes out of the pages that a mapping could store to.
//!
//! A store of the value that a byte has cannot be seen. So if the call were taken back from beneath stores, some of their
//! bytes could go with it. Its pieces are therefore *withheld* from such a page, as if it had yet to get there, and put
//! back when it ends. Bytes that a program may already have seen stay, and stores over those are reported as lost if the
//! call is taken back (journal/bugs/store-over-a-killed-write-is-saved-in-part.md).

use std::ops::Range;

use super::{Overlay, Savepoint, Staged};
use crate::lost_pages::whole_pages;

const WITHHELD_PIECES_MAX: usize = 4096;
/// They are not spilled.
const WITHHELD_MEMORY_MAX: usize = 8 << 20;

impl Staged {
    /// The parts of `pages` from which the call that is under way should be withheld.
    pub(crate) fn to_withhold(&self, pages: &Range<u64>, committed_size: u64) -> Vec<Range<u64>> {
        let Some(call) = self.overlay() else { return Vec::new() };
        // The size tells of the bytes beyond the old end.
        let end = self.kept(committed_size).max(call.least_size.unwrap_or(0));
        if end <= pages.start
            || call.has_swallowed_stores
            || self.withheld.count() >= WITHHELD_PIECES_MAX
            || self.withheld.memory_bytes() >= WITHHELD_MEMORY_MAX
        {
            return Vec::new();
        }
        let old = pages.start..pages.end.min(end);
        call.shown.gaps(&old).flat_map(|unseen| call.written_in(unseen)).collect()
    }

    /// Takes the call out of the `parts` that [`Self::to_withhold`] has given. The caller has the file's turn.
    pub(crate) fn withhold(&mut self, parts: &[Range<u64>]) {
        let Some(Savepoint::Overlaying(call)) = &mut self.savepoint else { return };
        for part in parts {
            self.withheld.absorb(self.positioned.take(part.clone()), 0);
            self.positioned.absorb(call.displaced.take(part.clone()), 0);
            call.written.remove(part.clone());
            call.withholds = true;
        }
    }

    /// Whether pieces are withheld for a call that is not known to have ended.
    pub(crate) fn is_withholding(&self) -> bool {
        self.overlay().is_some_and(|call| call.withholds)
    }

    /// Lays the withheld pieces over the file, after which their call cannot be taken back. The caller has the file's turn.
    pub(crate) fn put_back_withheld(&mut self) {
        if self.is_withholding() {
            self.savepoint = None;
        }
        self.positioned.absorb(std::mem::take(&mut self.withheld), 0);
    }

    /// Notes that a program is being shown `bytes`.
    pub(crate) fn note_shown(&mut self, bytes: Range<u64>) {
        if let Some(Savepoint::Overlaying(call)) = &mut self.savepoint {
            let pages = Vec::from_iter(call.written_in(bytes).filter_map(whole_pages));
            call.shown.extend(pages);
        }
    }

    /// The pages that may show the call that is under way.
    pub(crate) fn pages_with_call(&self) -> Vec<Range<u64>> {
        self.overlay().into_iter().flat_map(|call| call.shown.iter().cloned()).collect()
    }

    /// Whether undoing that call could take bytes that a mapping has stored.
    pub(crate) fn has_stores_in_call(&self) -> bool {
        self.overlay().is_some_and(|call| {
            call.has_swallowed_stores || call.stored_over.iter().any(|it| call.written.overlaps(it))
        })
    }

    pub(super) fn overlay(&self) -> Option<&Overlay> {
        let Some(Savepoint::Overlaying(call)) = &self.savepoint else { return None };
        Some(call)
    }
}

impl Overlay {
    pub(super) fn note_store(&mut self, store: &Range<u64>) {
        let shown = self.shown.overlapping(store).map(|it| common(it, store));
        self.stored_over.extend(shown.filter_map(whole_pages));
    }

    fn written_in(&self, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.written.overlapping(bytes.clone()).map(move |it| common(it, &bytes))
    }
}

fn common(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}
