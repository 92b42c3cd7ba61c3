//! The steward's half: merges the mounts' reports with the previous hint.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tarn_format::ChunkId;

use super::recorder::Report;
use super::{BYTES_MAX, CHUNKS_MAX, Copies, Entry};

/// Fewer reads or changes than this are worth no PUT, and say nothing about the working set.
const SIGNIFICANT_COUNT: usize = 16;
/// A session that reads under a sixteenth of the hint, and under this, was only a glance.
const GLANCE_MAX: usize = 128;
/// A chunk stays through this many hints without being read.
const AGE_MAX: u8 = 2;

#[derive(Default)]
pub(crate) struct Collector {
    /// By reporter, the chunks that it was the first to report.
    reads: BTreeMap<u64, Vec<Entry>>,
    seen: BTreeSet<ChunkId>,
}

impl Collector {
    pub(crate) fn note_report(&mut self, report: &[u8]) {
        let Ok(Report { reporter, reads }) = postcard::from_bytes(report) else { return };
        for (id, place) in reads {
            if self.seen.len() < CHUNKS_MAX && self.seen.insert(id) {
                self.reads.entry(reporter).or_default().push(Entry { id, place, age: 0 });
            }
        }
    }

    /// All that it has been told, as reports for another collector.
    pub(crate) fn into_reports(self) -> impl Iterator<Item = Bytes> {
        self.reads.into_iter().map(|(reporter, entries)| {
            let reads = entries.iter().map(|entry| (entry.id, entry.place)).collect();
            Report { reporter, reads }.encode()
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
        let copies = Copies::new(previous);
        let read = (self.reads.values().flatten())
            .map(|&new| Entry { place: copies.of(new.id, new.place).unwrap_or(new.place), ..new });
        let unread = (previous.iter())
            .filter(|old| old.age < AGE_MAX && !self.seen.contains(&old.id))
            .map(|&old| Entry { age: old.age + 1, ..old });
        let mut bytes = 0;
        let fits = |entry: &Entry| {
            bytes += u64::from(entry.place.length);
            bytes <= BYTES_MAX
        };
        let next: Vec<_> = read.chain(unread).take(CHUNKS_MAX).take_while(fits).collect();

        let before: BTreeSet<_> = previous.iter().map(|old| (old.place, old.age)).collect();
        let kept = next.iter().filter(|new| before.contains(&(new.place, new.age))).count();
        let changed = next.len().max(previous.len()) - kept;
        (changed >= SIGNIFICANT_COUNT.max(previous.len() / 16)).then_some(next)
    }
}
