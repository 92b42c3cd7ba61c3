//! Tells the bytes that a mapping has stored from the rest of their pages.
//!
//! The kernel writes a page back whole, with bytes that `write`, or another mount, may have changed
//! since the page was read. So a copy is kept of each page that could be stored to, and only the
//! bytes that differ from that *twin* count as stores.
//!
//! The first twins are kept in memory, and the rest in the [`Scratch`] file. A page for whose twin
//! neither has room is not given to the kernel.
//!
//! The kernel does not say when it lets go of a page. So when the twins are crowded, it is made to drop
//! them all, and their twins are forgotten.

mod scratch;
mod succession;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustix::param::page_size;
use tarn_estate::{Entry, Estate};
use tarn_format::Ino;
use tarn_fs::{Cause, Io, Result};
use tokio::sync::watch;

use self::scratch::{Scratch, Slot};

/// Twins go to the scratch file once they take this much memory.
const MEMORY_BYTES_USUAL: usize = 64 << 20;
/// If it cannot take them they stay in memory, and from here on room must be made.
const MEMORY_BYTES_SHORT: usize = 128 << 20;
/// The rest is for the pages that are read meanwhile.
const MEMORY_BYTES_MAX: usize = 256 << 20;
/// The twins of this many bytes of pages are crowded. It bounds the scratch file, and the memory that lists them.
const CROWDED_BYTES: usize = 1536 << 20;

/// What all of a mount's twins take up.
#[derive(Default)]
pub(crate) struct TwinRoom {
    scratch: Option<Arc<Scratch>>,
    memory_bytes: AtomicUsize,
    count: AtomicUsize,
    cohort: AtomicU32,
    /// The pages that are being dropped to make room.
    pub(crate) being_dropped: watch::Sender<Option<(Ino, Range<u64>)>>,
    pub(crate) estate: Estate,
    records_all: AtomicBool,
    /// The files that an heir has found to need no twins. Before Linux 6.16, copies of their pages may still have been on their way.
    pub(crate) spared: Mutex<BTreeSet<Ino>>,
}

/// A file's twins.
pub(crate) struct Twins {
    room: Arc<TwinRoom>,
    /// By where their pages begin.
    twins: BTreeMap<u64, Twin>,
    ino: Ino,
    /// The estate's entries for them, and the one which says that it lacks some.
    entries: BTreeMap<u64, Entry>,
    missing: Entry,
}

/// The twins of the pages that were read between two attempts to make room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cohort(u32);

/// What a search for stores has learnt of their pages.
#[derive(Default)]
pub(crate) struct Found {
    /// What they held before the stores, if each has a twin.
    pub(crate) old: Option<Vec<u8>>,
    /// Some page's twin cannot be read, so that its stores are all left out.
    pub(crate) has_lost_any: bool,
}

struct Twin {
    kept: Kept,
    /// From here on the page may have lain beyond the kernel's size when it was read. The kernel
    /// fills that part with zeros when it pleases, so a zero there is no store.
    beyond_size: usize,
    cohort: Cohort,
}

/// A page without the zeros at its end.
enum Kept {
    InMemory(Box<[u8]>, Arc<TwinRoom>),
    InScratch(Slot),
    /// The scratch file did not give it back.
    Lost,
}

impl TwinRoom {
    pub(crate) fn new(scratch: Option<File>, estate: Estate) -> Self {
        Self { scratch: scratch.map(Scratch::new), estate, ..Self::default() }
    }

    pub(crate) fn are_crowded(&self) -> bool {
        self.count.load(Ordering::Relaxed) > CROWDED_BYTES / page_size()
            || self.are_short_of_memory()
    }

    /// Whether pages will soon be refused, unless room is made.
    pub(crate) fn are_short_of_memory(&self) -> bool {
        self.memory_bytes.load(Ordering::Relaxed) > MEMORY_BYTES_SHORT
    }

    /// Returns the cohort of the pages that have been read so far, and begins the next.
    pub(crate) fn end_cohort(&self) -> Cohort {
        Cohort(self.cohort.fetch_add(1, Ordering::SeqCst))
    }
}

impl Twins {
    pub(crate) fn new(room: Arc<TwinRoom>, ino: Ino) -> Self {
        let (twins, entries, missing) = Default::default();
        Self { room, twins, ino, entries, missing }
    }

    /// Where the first page from `offset` on begins, of those that were read before `cohort` ended.
    pub(crate) fn next_of(&self, cohort: Cohort, offset: u64) -> Option<u64> {
        self.twins.range(offset..).find(|(_, twin)| twin.cohort <= cohort).map(|(start, _)| *start)
    }

    /// Where the first of `pages` that has no twin begins, or else their end.
    pub(crate) fn end_of_run(&self, pages: Range<u64>) -> u64 {
        let mut starts = pages.clone().step_by(page_size());
        starts.find(|start| !self.twins.contains_key(start)).unwrap_or(pages.end)
    }

    /// Notes that the kernel has dropped `pages` since `cohort` ended.
    pub(crate) fn forget(&mut self, cohort: Cohort, pages: Range<u64>) {
        let forgotten = self.twins.extract_if(pages, |_, twin| twin.cohort <= cohort).count();
        self.room.count.fetch_sub(forgotten, Ordering::Relaxed);
        self.drop_needless_entries();
    }

    /// Notes that the kernel is given `bytes` for the pages from `start`, and that its size is at
    /// least `size`. After an error it must not be given them.
    pub(crate) fn note_read(&mut self, start: u64, bytes: &[u8], size: u64) -> Result<()> {
        for (start, page) in pages(start, bytes) {
            let beyond_size = size.saturating_sub(start).min(page_size() as u64) as usize;
            let kept = Kept::new(&self.room, page, MEMORY_BYTES_MAX).ok_or(Io(Cause::Machine))?;
            let cohort = Cohort(self.room.cohort.load(Ordering::SeqCst));
            if self.twins.insert(start, Twin { kept, beyond_size, cohort }).is_none() {
                self.room.count.fetch_add(1, Ordering::Relaxed);
            }
            self.record(start);
        }
        Ok(())
    }

    /// Notes that the stores in `bytes`, which the kernel has written back from `start`, are staged.
    pub(crate) fn note_written_back(&mut self, start: u64, bytes: &[u8]) {
        for (start, page) in pages(start, bytes) {
            let Some(twin) = self.twins.get_mut(&start) else { continue };
            // The kernel writes back only what is within its size.
            let with_rest = |old: Cow<'_, [u8]>| {
                Cow::from([page, old.get(page.len()..).unwrap_or_default()].concat())
            };
            let whole = match page.len() == page_size() {
                true => Some(page.into()),
                false => twin.kept.bytes().map(with_rest),
            };
            twin.beyond_size = twin.beyond_size.max(page.len());
            // This frees its room first. The kernel has the page already, so no limit can refuse it.
            twin.kept = Kept::Lost;
            twin.kept = whole
                .and_then(|whole| Kept::new(&self.room, &whole, usize::MAX))
                .unwrap_or(Kept::Lost);
            self.record(start);
        }
    }

    /// Decides, for each of the `bytes` that the kernel writes back from `start`, whether it
    /// `is_stored`. The verdicts on a page that has no twin stay as they are, and those that are false
    /// mark what this mount is changing.
    #[must_use]
    pub(crate) fn find_stores(&self, start: u64, bytes: &[u8], is_stored: &mut [bool]) -> Found {
        let (mut before, mut has_lost_any) = (Vec::with_capacity(bytes.len()), false);
        for ((start, page), is_stored) in pages(start, bytes).zip(is_stored.chunks_mut(page_size()))
        {
            let twin = self.twins.get(&start);
            if twin.is_none() && !self.room.spared.lock().contains(&self.ino) {
                continue;
            }
            let Some((twin, old)) = twin.and_then(|it| Some((it, it.kept.bytes()?))) else {
                is_stored.fill(false);
                has_lost_any = true;
                continue;
            };
            let from = before.len();
            before.extend_from_slice(&old);
            before.resize(from + page.len(), 0);
            for (at, (byte, is_stored)) in page.iter().zip(is_stored).enumerate() {
                *is_stored = *byte != before[from + at] && (*byte != 0 || at < twin.beyond_size);
            }
        }
        Found { old: (before.len() == bytes.len()).then_some(before), has_lost_any }
    }
}

impl Drop for Twins {
    fn drop(&mut self) {
        self.room.count.fetch_sub(self.twins.len(), Ordering::Relaxed);
    }
}

impl Kept {
    /// `None` if the scratch file cannot take `page`, and memory would have over `memory_bytes_max`.
    fn new(room: &Arc<TwinRoom>, page: &[u8], memory_bytes_max: usize) -> Option<Self> {
        let page = trimmed(page);
        let in_memory = |limit: usize| {
            let take =
                |used| Some(used + page.len()).filter(|used| *used <= limit || page.is_empty());
            let taken = room.memory_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take);
            taken.ok().map(|_| Self::InMemory(page.into(), room.clone()))
        };
        in_memory(MEMORY_BYTES_USUAL)
            .or_else(|| room.scratch.as_ref()?.put(page).map(Self::InScratch))
            .or_else(|| in_memory(memory_bytes_max))
    }

    fn bytes(&self) -> Option<Cow<'_, [u8]>> {
        match self {
            Self::InMemory(bytes, _) => Some(Cow::Borrowed(bytes)),
            Self::InScratch(slot) => slot.read().ok().map(Cow::Owned),
            Self::Lost => None,
        }
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        if let Self::InMemory(bytes, room) = self {
            room.memory_bytes.fetch_sub(bytes.len(), Ordering::Relaxed);
        }
    }
}

fn pages(start: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    (start..).step_by(page_size()).zip(bytes.chunks(page_size()))
}

fn trimmed(page: &[u8]) -> &[u8] {
    &page[..page.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stores(twins: &Twins, page: &[u8]) -> Vec<usize> {
        let mut is_stored = vec![true; page.len()];
        assert!(!twins.find_stores(0, page, &mut is_stored).has_lost_any);
        (0..page.len()).filter(|at| is_stored[*at]).collect()
    }

    #[test]
    fn a_store_is_what_differs_from_the_page_as_it_was_last_read_or_written_back() {
        let mut twins = Twins::new(Arc::default(), Ino(2));
        assert_eq!(stores(&twins, b"ab"), [0, 1]);
        twins.note_read(0, b"abc", 3).unwrap();
        assert_eq!(stores(&twins, b"a\0c\0e"), [1, 4]);
        twins.note_written_back(0, b"a\0c\0e");
        assert_eq!(stores(&twins, b"abc\0\0"), [1, 4]);
    }

    #[test]
    fn a_page_whose_twin_cannot_be_read_loses_only_its_own_stores_and_says_so() {
        let (size, mut twins) = (page_size(), Twins::new(Arc::default(), Ino(2)));
        let (mut bytes, mut is_stored) = (vec![b'.'; 2 * size], vec![true; 2 * size]);
        twins.note_read(0, &bytes, 2 * size as u64).unwrap();
        let forgetful = std::fs::File::options().read(true).write(true).open("/dev/null").unwrap();
        let slot = Scratch::new(forgetful).put(&bytes[..size]).unwrap();
        twins.twins.get_mut(&0).unwrap().kept = Kept::InScratch(slot);
        (bytes[0], bytes[size]) = (b'm', b'm');
        assert!(twins.find_stores(0, &bytes, &mut is_stored).has_lost_any);
        assert!((0..2 * size).filter(|at| is_stored[*at]).eq([size]));
    }

    #[test]
    fn zeros_beyond_the_kernels_size_are_no_stores_until_it_has_shown_a_larger_one() {
        let mut twins = Twins::new(Arc::default(), Ino(2));
        twins.note_read(0, b"abcd", 2).unwrap();
        assert_eq!(stores(&twins, b"a\0\0x"), [1, 3]);
        twins.note_written_back(0, b"abc");
        assert_eq!(stores(&twins, b"ab\0\0"), [2]);
    }
}
