//! The pages of a file that a read may have pinned when they were last written back.
//!
//! The kernel drops a page even if it is pinned, and the read's bytes then reach no file. A pin dirties its page, so a
//! write-back comes between the pin and any drop. If a read could then be in flight into the page, it is *suspect* until
//! a later write-back finds none. A suspect page that is dropped is a loss (journal/bugs/unseen-read-into-mapping-lost.md).

use std::collections::HashSet;
use std::ops::Range;
use std::time::Instant;

use rangemap::RangeSet;
use rustix::param::page_size;
use tarn_estate::{Entry, Estate, Section};
use tarn_format::Ino;
use tarn_linux::threads::{Kin, Sign, Thread};
use tokio::sync::watch;

/// Those of one file.
pub(crate) struct Pins {
    /// The processes that have asked for its pages, or inherited the memory of one that has, by their first threads.
    pub(crate) mappers: HashSet<Thread>,
    /// Those of them whose kin are sought.
    askers: HashSet<Thread>,
    /// Those of them that have only inherited that memory, and may never use it.
    pub(crate) inheritors: HashSet<Thread>,
    pub(crate) kin: Kin,
    /// None of them had any means to pin a page a moment ago, and they are not looked at again before this.
    pub(crate) trusted_until: Option<Instant>,
    suspects: RangeSet<u64>,
    doubts: Vec<Doubt>,
    ino: Ino,
    estate: Estate,
    entry: Entry,
}

/// A read whose buffer has yet to be found. That waits for its process's memory, which may be waiting for the write-back.
struct Doubt {
    read: (Thread, Sign),
    written_back: RangeSet<u64>,
    /// Those of them that have been dropped since.
    dropped: RangeSet<u64>,
    /// It is dropped with the doubt.
    end: watch::Sender<()>,
}

impl Pins {
    pub(crate) fn new(ino: Ino, estate: Estate) -> Self {
        let (mappers, trusted_until, suspects, doubts, entry) = Default::default();
        let (askers, inheritors, kin) = Default::default();
        Self {
            mappers,
            askers,
            inheritors,
            kin,
            trusted_until,
            suspects,
            doubts,
            ino,
            estate,
            entry,
        }
    }

    /// Notes a process that is asking for pages, and returns whether it is the first time.
    pub(crate) fn note_asker(&mut self, leader: Thread) -> bool {
        self.note_mapper(leader);
        self.askers.insert(leader)
    }

    pub(crate) fn note_inheritor(&mut self, leader: Thread) {
        if !self.mappers.contains(&leader) {
            self.note_mapper(leader);
            self.inheritors.insert(leader);
        }
    }

    pub(crate) fn note_mapper(&mut self, leader: Thread) {
        self.inheritors.remove(&leader);
        if self.mappers.insert(leader) {
            self.trusted_until = None;
            if self.mappers.len().is_power_of_two() {
                self.mappers.retain(|it| !it.is_gone());
                self.askers.retain(|it| self.mappers.contains(it));
                self.inheritors.retain(|it| self.mappers.contains(it));
            }
        }
    }

    /// Notes that `bytes` have been written back beside `reads`. Returns those for which to call [`Self::resolve`].
    pub(crate) fn note_written_back(
        &mut self,
        bytes: Range<u64>,
        mut reads: Vec<(Thread, Sign)>,
    ) -> Vec<(Thread, Sign)> {
        let Some(pages) = whole_pages(bytes) else { return Vec::new() };
        self.suspects.remove(pages.clone());
        for doubt in &mut self.doubts {
            match reads.iter().position(|read| *read == doubt.read) {
                Some(index) => {
                    reads.swap_remove(index);
                    doubt.written_back.insert(pages.clone());
                }
                None => doubt.written_back.remove(pages.clone()),
            }
        }
        self.doubts.extend(reads.iter().map(|read| Doubt {
            read: *read,
            written_back: RangeSet::from([pages.clone()]),
            dropped: RangeSet::new(),
            end: watch::Sender::default(),
        }));
        self.record();
        reads
    }

    /// Notes that the kernel has been without the pages of `bytes`, and returns whether that is a loss.
    #[must_use]
    pub(crate) fn note_dropped(&mut self, bytes: Range<u64>) -> bool {
        let Some(pages) = whole_pages(bytes) else { return false };
        for Doubt { written_back, dropped, .. } in &mut self.doubts {
            dropped.extend(written_back.intersection(&RangeSet::from([pages.clone()])));
            written_back.remove(pages.clone());
        }
        let is_loss = self.suspects.overlaps(&pages);
        self.suspects.remove(pages);
        self.record();
        is_loss
    }

    /// Notes which `bytes` of the file a `read` could fill, and returns whether that shows a loss. Those who wait
    /// for the doubt go on once the sender has been dropped.
    pub(crate) fn resolve(
        &mut self,
        read: (Thread, Sign),
        bytes: Vec<Range<u64>>,
    ) -> Option<(bool, watch::Sender<()>)> {
        let index = self.doubts.iter().position(|it| it.read == read)?;
        let doubt = self.doubts.swap_remove(index);
        let pages = RangeSet::from_iter(bytes.into_iter().filter_map(whole_pages));
        self.suspects.extend(doubt.written_back.intersection(&pages));
        self.record();
        let is_loss = doubt.dropped.intersection(&pages).next().is_some();
        Some((is_loss, doubt.end))
    }

    /// Each of these is closed once one of the present doubts has been resolved.
    pub(crate) fn doubts(&self) -> Vec<watch::Receiver<()>> {
        self.doubts.iter().map(|doubt| doubt.end.subscribe()).collect()
    }

    /// The first run of suspect pages from `offset` on.
    pub(crate) fn next_suspects(&self, offset: u64) -> Option<Range<u64>> {
        let run = self.suspects.overlapping(offset..u64::MAX).next()?;
        Some(run.start.max(offset)..run.end)
    }

    /// An heir takes the pages that are in doubt for suspects.
    pub(crate) fn record(&mut self) {
        if self.suspects.is_empty() && self.doubts.is_empty() {
            self.entry = Entry::default();
            return;
        }
        let Self { suspects, doubts, ino, estate, entry, .. } = self;
        let record = || {
            let sets = doubts.iter().map(|it| &it.written_back).chain([&*suspects]);
            Vec::from_iter(sets.flat_map(RangeSet::iter).map(|it| (it.start, it.end)))
        };
        match entry.is_kept() {
            true => estate.put(Section::Suspects, ino.0, record),
            false => *entry = estate.hold(Section::Suspects, ino.0, record),
        }
    }

    pub(crate) fn inherit(&mut self, suspects: Vec<(u64, u64)>) {
        self.suspects.extend(suspects.into_iter().map(|(start, end)| start..end));
        self.entry = self.estate.adopt(Section::Suspects, self.ino.0);
    }
}

fn whole_pages(bytes: Range<u64>) -> Option<Range<u64>> {
    let page = page_size() as u64;
    let end = bytes.end.checked_next_multiple_of(page).unwrap_or(u64::MAX);
    (!bytes.is_empty()).then_some(bytes.start / page * page..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ: (Thread, Sign) = (Thread(7), Sign::Running);

    #[test]
    fn a_drop_is_a_loss_only_inside_the_buffer_of_a_read_that_no_later_write_back_has_outlasted() {
        let (page, mut pins) = (page_size() as u64, Pins::new(Ino(2), Estate::default()));
        assert!(pins.note_written_back(0..2 * page, vec![READ]) == [READ]);
        assert!(pins.note_written_back(2 * page..4 * page, vec![READ]).is_empty());
        assert!(!pins.note_dropped(0..page));
        assert!(!pins.resolve(READ, Vec::from_iter(Some(page + 1..9 * page))).unwrap().0);
        pins.note_written_back(page..2 * page, Vec::new());
        assert_eq!(pins.next_suspects(0), Some(2 * page..4 * page));
        assert!(!pins.note_dropped(0..2 * page));
        assert!(pins.note_dropped(3 * page..3 * page + 1));
    }

    #[test]
    fn a_drop_counts_even_if_it_comes_before_the_buffer_is_found() {
        let mut pins = Pins::new(Ino(2), Estate::default());
        pins.note_written_back(0..1, vec![READ]);
        assert!(!pins.note_dropped(0..1));
        pins.note_written_back(0..1, Vec::new());
        assert!(pins.resolve(READ, Vec::from_iter(Some(5..6))).unwrap().0);
    }
}
