//! The resume hint: copies of the small chunks that earlier resumes read, in the order read.
//!
//! Every mount keeps a [`Recorder`]. The steward's [`Collector`] merges their reports, and when the
//! volume pauses the chunks are copied into one object. On the next resume, reads of those chunks
//! go to the copies, so what was scattered is sequential and ordinary read-ahead does the rest.
//!
//! A chunk's content never changes and its frame is checked against its id, so a copy cannot be
//! stale. One that is no longer wanted is simply not read.

mod collector;
mod recorder;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tarn_format::{ChunkId, Identity, ObjectId, PackBuilder, Place, VolumeId, frame};

pub(crate) use collector::Collector;
pub(crate) use recorder::Recorder;

/// The most chunks in a hint, or from one mount; and their bytes.
const CHUNKS_MAX: usize = 16 << 10;
const BYTES_MAX: u64 = 16 << 20;
/// A few chunks larger than this would crowd out thousands of waits.
const CHUNK_BYTES_MAX: u32 = 256 << 10;

/// A chunk of a hint, and where to read it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub(crate) id: ChunkId,
    pub(crate) place: Place,
    /// How many hints have been saved since it was last read.
    age: u8,
}

/// One line of the table that ends a hint. The frames lie end to end before it, in the same order.
#[derive(Serialize, Deserialize)]
struct Line {
    id: ChunkId,
    length: u32,
    age: u8,
}

/// Where a hint's copies are. A mount keeps this for life, so the object is named only once.
#[derive(Default)]
pub(crate) struct Copies {
    object: Option<ObjectId>,
    /// Each chunk's offset and length.
    chunks: Vec<(ChunkId, u32, u32)>,
}

impl Copies {
    /// For the `entries` of one hint.
    pub(crate) fn new(entries: &[Entry]) -> Self {
        let brief = |Entry { id, place, .. }: &Entry| (*id, place.offset as u32, place.length);
        let mut chunks = Vec::from_iter(entries.iter().map(brief));
        chunks.sort_unstable();
        Self { object: entries.first().map(|entry| entry.place.object), chunks }
    }

    /// The copy of the chunk at `place`. A chunk that has been hollowed has another length.
    pub(crate) fn of(&self, id: ChunkId, place: Place) -> Option<Place> {
        let at = self.chunks.binary_search_by_key(&id, |(id, ..)| *id).ok()?;
        let (_, offset, length) = self.chunks[at];
        (length == place.length).then_some(Place {
            object: self.object?,
            offset: offset.into(),
            length,
        })
    }
}

/// The body of `object`, and the place of its table.
pub(crate) fn encode(
    volume: VolumeId,
    object: ObjectId,
    chunks: &[(Entry, Bytes)],
) -> (Bytes, Place) {
    let mut pack = PackBuilder::new(object);
    let line = |(entry, frame): &(Entry, Bytes)| Line {
        id: entry.id,
        length: pack.push(frame).length,
        age: entry.age,
    };
    let table: Vec<_> = chunks.iter().map(line).collect();
    let table = postcard::to_stdvec(&table).expect("lines serialise");
    let place = pack.push(&frame::encode(Identity::Block(volume, object, pack.size()), &table));
    (pack.finish().1, place)
}

/// The entries in the table of `object`; none if it makes no sense.
pub(crate) fn decode(object: ObjectId, table: &[u8]) -> Vec<Entry> {
    let lines: Vec<Line> = postcard::from_bytes(table).unwrap_or_default();
    let mut end = 0;
    let entry = |Line { id, length, age }| {
        let place = Place { object, offset: end, length };
        end = place.range().end;
        (end <= BYTES_MAX).then_some(Entry { id, place, age })
    };
    lines.into_iter().map_while(entry).take(CHUNKS_MAX).collect()
}
