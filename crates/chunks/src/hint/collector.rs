//! The steward's half: merges the mounts' reports with the previous hint.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::Bytes;
use tarn_format::{ChunkId, ObjectId, Place, tagged};

use super::recorder::Report;
use super::{BYTES_MAX, CHUNKS_MAX, Entry, Guide, LARGER_MAX, OPENING_BYTES};

/// Fewer reads or changes than this are worth no PUT, and say nothing about the working set.
const SIGNIFICANT_COUNT: usize = 16;
/// A session that reads under a sixteenth of the hint, and under this, was only a glance.
const GLANCE_MAX: usize = 128;
/// A chunk stays through this many hints without being read.
const AGE_MAX: u8 = 2;
/// How much of what was written last is hinted. It leaves half of the opening to what was read first.
const WRITTEN_MAX: usize = 32;
const WRITTEN_BYTES_MAX: u64 = OPENING_BYTES / 2;

/// It lasts until the volume pauses, however long the mount is idle. So it is kept small, and in a
/// few allocations: a tree's nodes would each keep a page of the heap from being given back.
#[derive(Default)]
pub(crate) struct Collector {
    /// By reporter, the chunks that it was the first to report, encoded end to end.
    reads: BTreeMap<u64, Vec<u8>>,
    seen: HashSet<ChunkId>,
    /// The chunks that were written last, newest first.
    written: Vec<Entry>,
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

    /// Notes `chunks`, newest first. They are dropped again unless the next session reads them.
    pub(crate) fn note_written(&mut self, chunks: impl Iterator<Item = (ChunkId, Place)>) {
        let newer = chunks.map(|(id, place)| Entry { id, place, age: AGE_MAX });
        // A segment will soon be deleted, so a place in one is of use only for making a copy.
        let newer = newer
            .filter(|it| it.is_copied() || !matches!(it.place.object, ObjectId::Segment { .. }));
        let (mut room, mut known) = (WRITTEN_BYTES_MAX, HashSet::new());
        let fits = |entry: &Entry| {
            let bytes = if entry.is_copied() { entry.place.length.into() } else { 0 };
            known.insert(entry.id) && room.checked_sub(bytes).map(|left| room = left).is_some()
        };
        let older = std::mem::take(&mut self.written);
        self.written = newer.chain(older).take(WRITTEN_MAX).filter(fits).collect();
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
    pub(crate) fn next_hint(
        &self,
        previous: &[Entry],
        is_source: impl Fn(ObjectId) -> bool,
    ) -> Option<Vec<Entry>> {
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
        let written = self.written.iter().copied().filter(|new| !self.seen.contains(&new.id));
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
        let is_allowed = |entry: &Entry| !entry.is_copied() || is_source(entry.place.object);
        let allowed = written.chain(read).chain(unread).filter(is_allowed);
        let next: Vec<_> = allowed.take(CHUNKS_MAX).filter(fits).collect();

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
