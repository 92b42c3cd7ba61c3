//! Leaving the twins to an heir, which the kernel will send the pages that are dirty now.

use std::sync::atomic::Ordering::Relaxed;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use rustix::param::page_size;
use tarn_estate::{Id, Section};
use tarn_format::Ino;

use super::{Cohort, Kept, Twin, TwinRoom, Twins};

/// Once a mount has the twins of this many bytes of pages, or half of what the estate can hold, no more are recorded, since each takes memory. A
/// kill then fails the handles that could have stored to those files.
const RECORDED_BYTES_MAX: usize = 32 << 20;

#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct TwinRecord {
    #[n(0)] page: Option<ByteVec>,
    #[n(1)] beyond_size: usize,
}

impl TwinRoom {
    /// The files of which a predecessor has not recorded all.
    pub(crate) fn unrecorded(&self) -> impl Iterator<Item = Ino> {
        self.estate.peek_ids(Section::MissingTwins).into_iter().map(|Id(ino, _)| Ino(ino))
    }

    /// Notes that the kernel no longer has the pages of such a file.
    pub(crate) fn note_needless(&self, ino: Ino) {
        self.spared.lock().insert(ino);
        self.estate.remove(Section::MissingTwins, ino.0);
    }

    /// Whether there are more than are usually recorded.
    pub(crate) fn are_too_many_to_record(&self) -> bool {
        let share = self.estate.room_bytes().map_or(usize::MAX, |room| room / 2);
        self.count.load(Relaxed) > RECORDED_BYTES_MAX.min(share) / page_size()
    }

    /// Has all be recorded nonetheless, or no longer.
    pub(crate) fn record_all(&self, records_all: bool) {
        self.records_all.store(records_all, Relaxed);
    }
}

impl Twins {
    /// Call this whenever the twin at `start` has been made or changed.
    pub(super) fn record(&mut self, start: u64) {
        let Self { room, ino, twins, entries, missing } = self;
        let (estate, id) = (&room.estate, Id(ino.0, start));
        let Some(twin) = twins.get(&start).filter(|_| estate.is_kept()) else { return };
        let record = || TwinRecord {
            page: twin.kept.bytes().map(|page| page.into_owned().into()),
            beyond_size: twin.beyond_size,
        };
        if entries.get(&start).is_some_and(|entry| entry.is_kept()) {
            estate.put(Section::Twin, id, record);
        } else if room.records_all.load(Relaxed) || !room.are_too_many_to_record() {
            entries.insert(start, estate.hold(Section::Twin, id, record));
        } else if !missing.is_kept() {
            *missing = estate.hold(Section::MissingTwins, ino.0, || ());
        }
    }

    pub(crate) fn bequeath(&mut self) {
        self.entries.retain(|_, entry| entry.is_kept());
        Vec::from_iter(self.twins.keys().copied()).into_iter().for_each(|start| self.record(start));
        self.drop_needless_entries();
    }

    pub(super) fn drop_needless_entries(&mut self) {
        self.entries.retain(|start, _| self.twins.contains_key(start));
        if self.entries.len() == self.twins.len() {
            self.missing = Default::default();
        }
    }

    pub(crate) fn inherit(&mut self, start: u64, TwinRecord { page, beyond_size }: TwinRecord) {
        let kept = page.and_then(|page| Kept::new(&self.room, &page, usize::MAX));
        let twin = Twin { kept: kept.unwrap_or(Kept::Lost), beyond_size, cohort: Cohort(0) };
        self.twins.insert(start, twin);
        self.entries.insert(start, self.room.estate.adopt(Section::Twin, Id(self.ino.0, start)));
        self.room.count.fetch_add(1, Relaxed);
    }
}
