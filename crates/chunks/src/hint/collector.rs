//! The steward's half: merges the mounts' reports with the previous hint.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::Bytes;
use tarn_format::{ChunkId, Place, tagged};

use super::recorder::Report;
use super::{BYTES_MAX, CHUNKS_MAX, Entry, Guide, LARGER_MAX};

/// Fewer reads or changes than this are worth no PUT, and say nothing about the working set.
const SIGNIFICANT_COUNT: usize = 16;
/// A session that reads under a sixteenth of the hint, and under this, was only a glance.
const GLANCE_MAX: usize = 128;
/// A chunk stays through this many hints without being read.
const AGE_MAX: u8 = 2;

/// It lasts until the volume pauses, however long the mount is idle. So it is kept small, and in a
/// few allocations: a tree's nodes would each keep a page of the heap from being given back.
#[derive(Default)]
pub(crate) struct Collector {
    /// By reporter, the chunks that it was the first to report, encoded end to end.
    reads: BTreeMap<u64, Vec<u8>>,
    seen: HashSet<ChunkId>,
}

impl Collector {
    pub(crate) fn note_report(&mut self, report: &[u8]) {
        let Some(Report { reporter, reads }) = tagged::decode(report) else { return };
        for (id, place) in reads {
            if self.seen.len() < CHUNKS_MAX && self.seen.insert(id) {
                let encoded = self.reads.entry(reporter).or_default();
                encoded.extend(postcard::to_stdvec(&(id, place)).expect("reads serialise"));
            }
        }
    }

    /// All that it has been told, as reports for another collector.
    pub(crate) fn into_reports(self) -> impl Iterator<Item = Bytes> {
        self.reads.into_iter().map(|(reporter, encoded)| {
            Report { reporter, reads: decode(&encoded).collect() }.encode()
        })
    }

    pub(crate) fn has_heard_enough(&self) -> bool {
        self.seen.len() >= SIGNIFICANT_COUNT
    }

    /// The hint to follow `previous`, unless it would differ by less than a sixteenth.
    pub(crate) fn next_hint(&self, previous: &[Entry]) -> Option<Vec<Entry>> {
        if self.seen.len() < GLANCE_MAX.min(previous.len() / 16) {
            return None;
        }
        let guide = Guide::new(previous, 0);
        let read = (self.reads.values().flat_map(|encoded| decode(encoded))).map(|(id, place)| {
            Entry { id, place: guide.copy_of(id, place).unwrap_or(place), age: 0 }
        });
        let unread = (previous.iter())
            .filter(|old| old.age < AGE_MAX && !self.seen.contains(&old.id))
            .map(|&old| Entry { age: old.age + 1, ..old });
        let (mut bytes, mut larger) = (0, 0);
        let fits = |entry: &Entry| match entry.is_copied() {
            true => {
                bytes += u64::from(entry.place.length);
                bytes <= BYTES_MAX
            }
            false => {
                larger += 1;
                larger <= LARGER_MAX
            }
        };
        let next: Vec<_> = read.chain(unread).take(CHUNKS_MAX).filter(fits).collect();

        let before: BTreeSet<_> = previous.iter().map(|old| (old.place, old.age)).collect();
        let kept = next.iter().filter(|new| before.contains(&(new.place, new.age))).count();
        let changed = next.len().max(previous.len()) - kept;
        (changed >= SIGNIFICANT_COUNT.max(previous.len() / 16)).then_some(next)
    }
}

fn decode(mut encoded: &[u8]) -> impl Iterator<Item = (ChunkId, Place)> {
    std::iter::from_fn(move || {
        let (read, rest) = postcard::take_from_bytes(encoded).ok()?;
        encoded = rest;
        Some(read)
    })
}
