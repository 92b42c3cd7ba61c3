//! The pages that may still show writes which have been discarded.
//!
//! Only the bytes in which a page differs from its twin count as stores. If the twin has bytes that the file has lost,
//! those would be a part of what was stored, over something else. So stores to such a page are refused until the kernel
//! has read it again (journal/bugs/stores-over-lost-writes-are-saved-in-part.md).

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use rustix::param::page_size;
use tarn_estate::{Entry, Estate, Id, Section};
use tarn_format::Ino;

/// Those of one file.
pub(crate) struct LostPages {
    bytes: RangeSet<u64>,
    discards: Discards,
    ino: Ino,
    estate: Estate,
    /// One for each stretch of `bytes`, by its start.
    entries: BTreeMap<u64, Entry>,
}

/// How often a file's staged writes have been discarded while it has been open.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Discards(u64);

impl LostPages {
    pub(crate) fn new(ino: Ino, estate: Estate) -> Self {
        let (bytes, discards, entries) = Default::default();
        Self { bytes, discards, ino, estate, entries }
    }

    pub(crate) fn note_discard(&mut self, changed: impl IntoIterator<Item = Range<u64>>) {
        self.discards.0 += 1;
        for pages in changed.into_iter().filter_map(whole_pages) {
            self.change(pages, RangeSet::insert);
        }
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
        if let Some(pages) = whole_pages(bytes).filter(|pages| self.bytes.overlaps(pages)) {
            self.change(pages, RangeSet::remove);
        }
    }

    pub(crate) fn has_any_of(&self, bytes: &Range<u64>) -> bool {
        !bytes.is_empty() && self.bytes.overlaps(bytes)
    }

    /// Records them all, in an estate that may only just have begun to be kept.
    pub(crate) fn bequeath(&mut self) {
        self.change(0..u64::MAX, |_, _| {});
    }

    /// Records afresh the stretches that `pages` touch, since `change` may join or split those.
    fn change(&mut self, pages: Range<u64>, change: fn(&mut RangeSet<u64>, Range<u64>)) {
        let near = pages.start.saturating_sub(1)..pages.end.saturating_add(1);
        let _whole = self.estate.together();
        self.bytes.overlapping(&near).for_each(|old| _ = self.entries.remove(&old.start));
        change(&mut self.bytes, pages);
        for &Range { start, end } in self.bytes.overlapping(&near) {
            self.entries
                .insert(start, self.estate.hold(Section::LostPages, Id(self.ino.0, start), || end));
        }
    }
}

/// `None` if there are no `bytes`.
pub(crate) fn whole_pages(bytes: Range<u64>) -> Option<Range<u64>> {
    let page = page_size() as u64;
    let end = bytes.end.checked_next_multiple_of(page).unwrap_or(u64::MAX);
    (!bytes.is_empty()).then_some(bytes.start / page * page..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_heir_is_left_just_the_pages_that_are_still_lost() {
        let (page, estate) = (page_size() as u64, Estate::default());
        let mut lost = LostPages::new(Ino(2), estate.clone());
        lost.note_discard([0..page, 2 * page..5 * page, 9 * page..10 * page]);
        estate.begin().unwrap();
        lost.bequeath();
        lost.note_discard(Some(page..2 * page));
        lost.clear(3 * page..4 * page);
        let left = Estate::inherit(estate.file().unwrap()).unwrap().take::<u64>(Section::LostPages);
        let left = left.unwrap().into_iter().map(|(Id(_, start), end)| start / page..end / page);
        assert_eq!(Vec::from_iter(left), [0..3, 4..5, 9..10]);
    }

    #[test]
    fn a_page_is_lost_until_a_read_that_began_after_the_discard() {
        let (page, mut lost) = (page_size() as u64, LostPages::new(Ino(2), Estate::default()));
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
