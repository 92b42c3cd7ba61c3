//! A mount's use of the hint: where its copies are, and what to fetch ahead of the reads.
//!
//! All of it is earned by reading what the hint foretold, so a mount that does something else, or
//! only glances, fetches next to nothing. Only a session that has got down to work is given the whole [`Forecast`].

use tarn_format::{ChunkId, ObjectId, Place};

use super::Entry;

/// After this many reads of copies, they are all fetched.
const READS_TO_FETCH_ALL: u32 = 4;
/// What may be fetched of the larger chunks before any of them has been read.
const CREDIT_FIRST: u64 = 1 << 20;
/// Each one that is read allows twice its size to be fetched, or at least this much.
const CREDIT_MIN: u64 = 1 << 20;
/// One read starts no more than this many fetches.
const BURST_MAX: usize = 8;

/// A mount keeps this for life, so it is compact, and names the hint's object only once.
#[derive(Default)]
pub(crate) struct Guide {
    object: Option<ObjectId>,
    /// Each copy's chunk, offset and length, by chunk.
    copies: Vec<(ChunkId, u32, u32)>,
    copies_read: u32,
    /// How many copies the last session left unread, of those that the one before it read.
    drift: usize,
    /// The chunks that are too large to copy, in the order read.
    larger: Vec<Larger>,
    /// How many more of their bytes may be fetched, and how many the cache still has room for.
    credit: u64,
    room: u64,
}

struct Larger {
    id: ChunkId,
    place: Place,
    /// The end of the copy that was read before it.
    after: u64,
    is_fetched: bool,
    is_read: bool,
    was_read_last_time: bool,
}

/// What a session like the last will read.
pub(crate) struct Forecast {
    /// The copies, and then the larger chunks.
    pub(crate) places: Vec<Place>,
    /// About how many small chunks it will read that the hint lacks.
    pub(crate) surprises: usize,
}

/// What the hint has to say about one read.
#[derive(Default)]
pub(crate) struct Guidance {
    pub(crate) copy: Option<Place>,
    /// Larger chunks that were read soon after this one last time.
    pub(crate) upcoming: Vec<Place>,
    /// All the copies, once that is due.
    pub(crate) all_copies: Option<Place>,
}

impl Guide {
    /// For the `entries` of one hint. It will fetch at most `room` bytes that go unread.
    pub(crate) fn new(entries: &[Entry], room: u64) -> Self {
        let (mut guide, mut after) = (Self { credit: CREDIT_FIRST, room, ..Self::default() }, 0);
        for entry @ &Entry { id, place, age } in entries {
            if entry.is_copied() {
                guide.copies.push((id, place.offset as u32, place.length));
                (guide.object, after) = (Some(place.object), place.range().end);
                guide.drift += usize::from(age == 1);
            } else {
                let (is_fetched, is_read, was_read_last_time) = (false, false, age == 0);
                guide.larger.push(Larger {
                    id,
                    place,
                    after,
                    is_fetched,
                    is_read,
                    was_read_last_time,
                });
            }
        }
        guide.copies.sort_unstable();
        guide.copies.shrink_to_fit();
        guide
    }

    /// The copy of the chunk at `place`. A chunk that has been hollowed has another length.
    pub(crate) fn copy_of(&self, id: ChunkId, place: Place) -> Option<Place> {
        let at = self.copies.binary_search_by_key(&id, |(id, ..)| *id).ok()?;
        let (_, offset, length) = self.copies[at];
        let copy = Place { object: self.object?, offset: offset.into(), length };
        (length == place.length).then_some(copy)
    }

    /// Notes a read of the chunk at `place`.
    pub(crate) fn follow(&mut self, id: ChunkId, place: Place) -> Guidance {
        if let Some(copy) = self.copy_of(id, place) {
            self.copies_read = self.copies_read.saturating_add(1);
            let is_due = self.copies_read == READS_TO_FETCH_ALL;
            let all_copies = is_due.then(|| self.all_copies()).flatten();
            let next = self.larger.partition_point(|larger| larger.after <= copy.offset);
            return Guidance { copy: Some(copy), upcoming: self.upcoming(next), all_copies };
        }
        // If upkeep has moved this one, the places of its neighbours are no better.
        let is_it = |larger: &Larger| larger.id == id && larger.place == place && !larger.is_read;
        let Some(at) = self.larger.iter().position(is_it) else { return Guidance::default() };
        let (larger, bytes) = (&mut self.larger[at], u64::from(place.length));
        self.room += if larger.is_fetched { bytes } else { 0 };
        (larger.is_fetched, larger.is_read) = (true, true);
        self.credit += CREDIT_MIN.max(2 * bytes);
        Guidance { upcoming: self.upcoming(at + 1), ..Guidance::default() }
    }

    fn all_copies(&self) -> Option<Place> {
        let ends = self.copies.iter().map(|(_, offset, length)| offset + length);
        Some(Place { object: self.object?, offset: 0, length: ends.max()? })
    }

    /// As much as the cache has room for.
    pub(crate) fn forecast(&self) -> Forecast {
        let larger = self.larger.iter().filter(|it| it.was_read_last_time && !it.is_fetched);
        let larger = larger.scan(self.room, |room, larger| {
            *room = room.checked_sub(larger.place.length.into())?;
            Some(larger.place)
        });
        let places = self.all_copies().into_iter().chain(larger).collect();
        Forecast { places, surprises: self.drift }
    }

    /// As many of the larger chunks from position `next` on as have been earned.
    fn upcoming(&mut self, next: usize) -> Vec<Place> {
        let take = |larger: &mut Larger| {
            let bytes = u64::from(larger.place.length);
            (self.credit, self.room) =
                (self.credit.checked_sub(bytes)?, self.room.checked_sub(bytes)?);
            larger.is_fetched = true;
            Some(larger.place)
        };
        let unfetched = self.larger[next..].iter_mut().filter(|larger| !larger.is_fetched);
        unfetched.take(BURST_MAX).map_while(take).collect()
    }
}
