//! Tells the bytes that a mapping has stored from the rest of their pages.
//!
//! The kernel writes a page back whole, with bytes that `write`, or another mount, may have changed
//! since the page was read. So a copy is kept of each page that could be stored to, and only the
//! bytes that differ from that *twin* count as stores.
//!
//! Where there is no room for a copy, the twin is a hash. The file itself then serves as the copy if
//! it still has that hash. If it has not, the stores cannot be told from what they would destroy.
//!
//! The kernel does not say when it lets go of a page. So before the room for hashes runs out, it is made to drop
//! them all, and their twins are forgotten.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use foldhash::quality::RandomState;
use rustix::param::page_size;

/// A page is copied while all the mount's copies take less than this.
const COPIES_BYTES_MAX: usize = 64 << 20;
/// After that it is hashed, until the hashes take this much.
const HASHES_BYTES_MAX: usize = 32 << 20;
/// From here on they are crowded. The rest is for the 512 MiB of pages that may be read while room is made.
const CROWDED_BYTES: usize = 24 << 20;
/// A file's last page and its first few twins are copied up to this, so that one large mapping does
/// not leave the others without.
const RESERVE_BYTES_MAX: usize = 128 << 20;
const FEW_TWINS: usize = 256;
/// About what a twin takes besides its bytes.
const OVERHEAD_BYTES: usize = 64;

/// A process serves one mount.
static COPIES_BYTES: AtomicUsize = AtomicUsize::new(0);
static HASHES_BYTES: AtomicUsize = AtomicUsize::new(0);
static COHORT: AtomicU32 = AtomicU32::new(0);
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// A file's twins, by where their pages begin.
#[derive(Default)]
pub(crate) struct Twins(BTreeMap<u64, Twin>);

/// The twins of the pages that were read between two attempts to make room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cohort(u32);

struct Twin {
    likeness: Likeness,
    /// From here on the page may have lain beyond the kernel's size when it was read. The kernel
    /// fills that part with zeros when it pleases, so a zero there is no store.
    beyond_size: usize,
    /// Whether the file may have ended in the page, where other mounts append.
    is_last: bool,
    cohort: Cohort,
}

/// Of a page without the zeros at its end.
enum Likeness {
    Copy(Box<[u8]>),
    Hash(u64),
}

impl Twins {
    pub(crate) fn are_crowded() -> bool {
        HASHES_BYTES.load(Ordering::Relaxed) > CROWDED_BYTES
    }

    /// Returns the cohort of the pages that have been read so far, and begins the next.
    pub(crate) fn end_cohort() -> Cohort {
        Cohort(COHORT.fetch_add(1, Ordering::SeqCst))
    }

    /// Notes that the kernel has dropped the file's pages since `cohort` ended.
    pub(crate) fn forget(&mut self, cohort: Cohort) {
        self.0.retain(|_, twin| twin.cohort > cohort);
    }

    /// Notes that the kernel is given `bytes` for the pages from `start`, and that its size is at
    /// least `size`.
    pub(crate) fn note_read(&mut self, start: u64, bytes: &[u8], size: u64) {
        for (start, page) in pages(start, bytes) {
            let beyond_size = size.saturating_sub(start).min(page_size() as u64) as usize;
            self.0.remove(&start);
            let cohort = Cohort(COHORT.load(Ordering::SeqCst));
            self.add(start, page, beyond_size, page.len().min(beyond_size) < page_size(), cohort);
        }
    }

    /// Notes that the stores in `bytes`, which the kernel has written back from `start`, are staged.
    pub(crate) fn note_written_back(&mut self, start: u64, bytes: &[u8]) {
        for (start, page) in pages(start, bytes) {
            let Some(old) = self.0.remove(&start) else { continue };
            // The kernel writes back only what is within its size.
            let whole = [page, old.likeness.bytes().get(page.len()..).unwrap_or_default()].concat();
            let (beyond_size, is_last) = (old.beyond_size.max(page.len()), old.is_last);
            let cohort = old.cohort;
            drop(old);
            self.add(start, &whole, beyond_size, is_last, cohort);
        }
    }

    /// Whether [`Self::find_stores`] needs the file's own bytes in `range`.
    pub(crate) fn has_hashes(&self, range: Range<u64>) -> bool {
        self.0.range(range).any(|(_, twin)| matches!(twin.likeness, Likeness::Hash(_)))
    }

    /// Decides, for each of the `bytes` that the kernel writes back from `start`, whether it
    /// `is_stored`. The verdicts on a page that has no twin stay as they are, and those that are false
    /// mark what this mount is changing. `current` is what the file has from `start`.
    ///
    /// Returns false if the stores to some page cannot be told, and so are all left out.
    #[must_use]
    pub(crate) fn find_stores(
        &self,
        start: u64,
        bytes: &[u8],
        current: Option<&[u8]>,
        is_stored: &mut [bool],
    ) -> bool {
        let mut has_all = true;
        let mut current = current.map(|current| current.chunks(page_size()));
        for ((start, page), is_stored) in pages(start, bytes).zip(is_stored.chunks_mut(page_size()))
        {
            let current = current.as_mut().map(|pages| pages.next().unwrap_or_default());
            let (is_cut_off, current) =
                (current.is_some_and(<[u8]>::is_empty), current.map(trimmed));
            let Some(twin) = self.0.get(&start) else { continue };
            let old = match (&twin.likeness, current) {
                (Likeness::Copy(old), _) => old,
                (Likeness::Hash(hash), Some(current)) if HASHER.hash_one(current) == *hash => {
                    current
                }
                // Either nothing has been stored, or the file has the same already.
                (Likeness::Hash(hash), _)
                    if HASHER.hash_one(trimmed(page)) == *hash
                        || current == Some(trimmed(page)) =>
                {
                    page
                }
                // A page that is cut short has been truncated.
                (Likeness::Hash(_), Some(_))
                    if page.len() == page_size() && !is_cut_off && !is_stored.contains(&false) =>
                {
                    is_stored.fill(false);
                    has_all = false;
                    continue;
                }
                (Likeness::Hash(_), _) => continue,
            };
            for (at, (byte, is_stored)) in page.iter().zip(is_stored).enumerate() {
                *is_stored = *byte != old.get(at).copied().unwrap_or(0)
                    && (*byte != 0 || at < twin.beyond_size);
            }
        }
        has_all
    }

    /// Adds the best twin that there is room for, if there is any.
    fn add(&mut self, start: u64, page: &[u8], beyond_size: usize, is_last: bool, cohort: Cohort) {
        let (page, is_reserved) = (trimmed(page), is_last || self.0.len() < FEW_TWINS);
        let takes = |total: &AtomicUsize, bytes: usize, room: usize| {
            let take = |used| Some(used + bytes + OVERHEAD_BYTES).filter(|used| *used <= room);
            total.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take).is_ok()
        };
        let room = if is_reserved { RESERVE_BYTES_MAX } else { COPIES_BYTES_MAX };
        let likeness = if takes(&COPIES_BYTES, page.len(), room) {
            Likeness::Copy(page.into())
        } else if takes(&HASHES_BYTES, 0, HASHES_BYTES_MAX) {
            Likeness::Hash(HASHER.hash_one(page))
        } else {
            return;
        };
        self.0.insert(start, Twin { likeness, beyond_size, is_last, cohort });
    }
}

impl Likeness {
    fn bytes(&self) -> &[u8] {
        if let Self::Copy(bytes) = self { bytes } else { &[] }
    }
}

impl Drop for Twin {
    fn drop(&mut self) {
        let total = match self.likeness {
            Likeness::Copy(_) => &COPIES_BYTES,
            Likeness::Hash(_) => &HASHES_BYTES,
        };
        total.fetch_sub(self.likeness.bytes().len() + OVERHEAD_BYTES, Ordering::Relaxed);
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
        assert!(twins.find_stores(0, page, None, &mut is_stored));
        (0..page.len()).filter(|at| is_stored[*at]).collect()
    }

    #[test]
    fn a_store_is_what_differs_from_the_page_as_it_was_last_read_or_written_back() {
        let mut twins = Twins::default();
        assert_eq!(stores(&twins, b"ab"), [0, 1]);
        twins.note_read(0, b"abc", 3);
        assert_eq!(stores(&twins, b"a\0c\0e"), [1, 4]);
        twins.note_written_back(0, b"a\0c\0e");
        assert_eq!(stores(&twins, b"abc\0\0"), [1, 4]);
    }

    #[test]
    fn a_hashed_page_that_the_file_no_longer_has_loses_only_its_own_stores() {
        let (size, mut twins) = (page_size(), Twins::default());
        let mut current = vec![b'.'; 2 * size];
        for (start, page) in pages(0, &current) {
            HASHES_BYTES.fetch_add(OVERHEAD_BYTES, Ordering::Relaxed);
            let likeness = Likeness::Hash(HASHER.hash_one(page));
            twins.0.insert(
                start,
                Twin { likeness, beyond_size: size, is_last: false, cohort: Cohort(0) },
            );
        }
        let (mut bytes, mut is_stored) = (current.clone(), vec![true; 2 * size]);
        (bytes[0], bytes[size], current[1]) = (b'm', b'm', b'w');
        assert!(!twins.find_stores(0, &bytes, Some(&current), &mut is_stored));
        assert!((0..2 * size).filter(|at| is_stored[*at]).eq([size]));
        // Beyond the end of the file there is nothing to destroy.
        assert!(twins.find_stores(0, &bytes, Some(&[]), &mut vec![true; 2 * size]));
    }

    #[test]
    fn zeros_beyond_the_kernels_size_are_no_stores_until_it_has_shown_a_larger_one() {
        let mut twins = Twins::default();
        twins.note_read(0, b"abcd", 2);
        assert_eq!(stores(&twins, b"a\0\0x"), [1, 3]);
        twins.note_written_back(0, b"abc");
        assert_eq!(stores(&twins, b"ab\0\0"), [2]);
    }
}
