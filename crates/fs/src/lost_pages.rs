//! The pages that may still show writes which have been discarded.
//!
//! Only the bytes in which a page differs from its twin count as stores. If the twin has bytes that the file has lost,
//! those would be a part of what was stored, over something else. So stores to such a page are refused until the kernel
//! has read it again (journal/bugs/stores-over-lost-writes-are-saved-in-part.md).

use std::ops::Range;

use rangemap::RangeSet;
use rustix::param::page_size;

/// Those of one file.
#[derive(Default)]
pub(crate) struct LostPages {
    bytes: RangeSet<u64>,
    discards: Discards,
}

/// How often a file's staged writes have been discarded while it has been open.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Discards(u64);

impl LostPages {
    pub(crate) fn note_discard(&mut self, changed: impl IntoIterator<Item = Range<u64>>) {
        self.discards.0 += 1;
        self.bytes.extend(changed.into_iter().filter_map(whole_pages));
    }

    pub(crate) fn discards(&self) -> Discards {
        self.discards
    }

    /// Notes that the pages of `bytes` have been read again. Returns false instead if there has been a discard `since`.
    pub(crate) fn note_read(&mut self, bytes: Range<u64>, since: Discards) -> bool {
        let is_current = since == self.discards;
        if is_current {
            self.clear(bytes);
        }
        is_current
    }

    /// Notes that the pages of `bytes` show nothing that is lost.
    pub(crate) fn clear(&mut self, bytes: Range<u64>) {
        if let Some(pages) = whole_pages(bytes) {
            self.bytes.remove(pages);
        }
    }

    pub(crate) fn has_any_of(&self, bytes: &Range<u64>) -> bool {
        !bytes.is_empty() && self.bytes.overlaps(bytes)
    }
}

/// `None` if there are no `bytes`.
fn whole_pages(bytes: Range<u64>) -> Option<Range<u64>> {
    let page = page_size() as u64;
    let end = bytes.end.checked_next_multiple_of(page).unwrap_or(u64::MAX);
    (!bytes.is_empty()).then_some(bytes.start / page * page..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_lost_until_a_read_that_began_after_the_discard() {
        let (page, mut lost) = (page_size() as u64, LostPages::default());
        let before = lost.discards();
        lost.note_discard([5..6, 2 * page + 1..u64::MAX]);
        assert!(!lost.has_any_of(&(page..2 * page)));
        assert!(!lost.note_read(0..page, before));
        assert!(lost.has_any_of(&(0..1)));
        assert!(lost.note_read(0..page, lost.discards()));
        assert!(!lost.has_any_of(&(0..2 * page)));
        assert!(lost.has_any_of(&(2 * page..2 * page + 1)));
    }
}
