//! Tells the bytes that a mapping has stored from the rest of their pages.
//!
//! The kernel writes a page back whole, with bytes that `write`, or another mount, may have changed
//! since the page was read. So a copy is kept of each page that could be stored to, and only the
//! bytes that differ from that *twin* count as stores.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::param::page_size;

/// Past this much for the whole mount, only a file's last page is given a twin. Past twice as much,
/// none is.
const MEMORY_BYTES_HIGH: usize = 64 << 20;
/// About what a twin takes besides its bytes.
const OVERHEAD_BYTES: usize = 64;

/// A process serves one mount.
static MEMORY_BYTES: AtomicUsize = AtomicUsize::new(0);

/// A file's twins, by where their pages begin.
#[derive(Default)]
pub(crate) struct Twins(BTreeMap<u64, Twin>);

struct Twin {
    /// The page, without the zeros at its end.
    bytes: Box<[u8]>,
    /// From here on the page may have lain beyond the kernel's size when it was read. The kernel
    /// fills that part with zeros when it pleases, so a zero there is no store.
    beyond_size: usize,
    /// Whether the file may have ended in the page, where other mounts append.
    is_last: bool,
}

impl Twins {
    /// Notes that the kernel is given `bytes` for the pages from `start`, and that its size is at
    /// least `size`.
    pub(crate) fn note_read(&mut self, start: u64, bytes: &[u8], size: u64) {
        for (start, page) in pages(start, bytes) {
            let beyond_size = size.saturating_sub(start).min(page_size() as u64) as usize;
            self.0.remove(&start);
            let twin = Twin::new(page, beyond_size, page.len().min(beyond_size) < page_size());
            self.0.extend(twin.map(|twin| (start, twin)));
        }
    }

    /// Notes that the stores in `bytes`, which the kernel has written back from `start`, are staged.
    pub(crate) fn note_written_back(&mut self, start: u64, bytes: &[u8]) {
        for (start, page) in pages(start, bytes) {
            let Some(old) = self.0.remove(&start) else { continue };
            // The kernel writes back only what is within its size.
            let whole = [page, old.bytes.get(page.len()..).unwrap_or_default()].concat();
            let (beyond_size, is_last) = (old.beyond_size.max(page.len()), old.is_last);
            drop(old);
            self.0.extend(Twin::new(&whole, beyond_size, is_last).map(|twin| (start, twin)));
        }
    }

    /// Decides, for each of the `bytes` that the kernel writes back from `start`, whether it
    /// `is_stored`. The verdicts on a page that has no twin stay as they are.
    pub(crate) fn find_stores(&self, start: u64, bytes: &[u8], is_stored: &mut [bool]) {
        for ((start, page), is_stored) in pages(start, bytes).zip(is_stored.chunks_mut(page_size()))
        {
            let Some(twin) = self.0.get(&start) else { continue };
            for (at, (byte, is_stored)) in page.iter().zip(is_stored).enumerate() {
                *is_stored = *byte != twin.bytes.get(at).copied().unwrap_or(0)
                    && (*byte != 0 || at < twin.beyond_size);
            }
        }
    }
}

impl Twin {
    /// `None` if there is no room for it.
    fn new(page: &[u8], beyond_size: usize, is_last: bool) -> Option<Self> {
        let length = page.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        let room = if is_last { 2 * MEMORY_BYTES_HIGH } else { MEMORY_BYTES_HIGH };
        let take = |used| Some(used + length + OVERHEAD_BYTES).filter(|used| *used <= room);
        MEMORY_BYTES.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take).ok()?;
        Some(Self { bytes: page[..length].into(), beyond_size, is_last })
    }
}

impl Drop for Twin {
    fn drop(&mut self) {
        MEMORY_BYTES.fetch_sub(self.bytes.len() + OVERHEAD_BYTES, Ordering::Relaxed);
    }
}

fn pages(start: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    (start..).step_by(page_size()).zip(bytes.chunks(page_size()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stores(twins: &Twins, page: &[u8]) -> Vec<usize> {
        let mut is_stored = vec![true; page.len()];
        twins.find_stores(0, page, &mut is_stored);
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
    fn zeros_beyond_the_kernels_size_are_no_stores_until_it_has_shown_a_larger_one() {
        let mut twins = Twins::default();
        twins.note_read(0, b"abcd", 2);
        assert_eq!(stores(&twins, b"a\0\0x"), [1, 3]);
        twins.note_written_back(0, b"abc");
        assert_eq!(stores(&twins, b"ab\0\0"), [2]);
    }
}
