//! The resume hint: copies of the small chunks that earlier resumes read, in the order read.
//!
//! Every mount keeps a [`Recorder`]. The steward's [`Collector`] merges their reports, and when the
//! volume pauses the chunks are copied into one object. On the next resume, reads of those chunks
//! go to the copies, so what was scattered is sequential and ordinary read-ahead does the rest.
//!
//! The chunks that were written last come first. Such are git's index and a build's log, which each session
//! reads as it begins and replaces as it ends, so that no read could foretell them.
//!
//! A chunk's content never changes and its frame is checked against its id, so a copy cannot be
//! stale. One that is no longer wanted is simply not read. That check cannot tell how a chunk has
//! been hollowed, and its length tells only within one volume's history. So a hint's name must be one
//! that no copy of the volume shares, as a pack's is.
//!
//! Larger chunks are worth a request each, so the hint gives only their places, and the [`Guide`]
//! fetches them ahead of the reads. A place that upkeep has made stale costs one such request.

mod collector;
mod guide;
mod recorder;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tarn_format::{CHUNK_BYTES_MAX, ChunkId, Framing, Identity, ObjectId, PackBuilder, Place};

pub(crate) use collector::Collector;
pub(crate) use guide::{Forecast, Guidance, Guide};
pub(crate) use recorder::Recorder;

/// The most chunks in a hint, or from one mount; and their bytes.
const CHUNKS_MAX: usize = 16 << 10;
const BYTES_MAX: u64 = 16 << 20;
/// A few copies larger than this would crowd out thousands of waits.
const COPY_BYTES_MAX: u32 = 512 << 10;
/// How much of the copies is fetched beside the table, since a resume's first reads will want it.
pub(crate) const OPENING_BYTES: u64 = 1 << 20;
/// The most chunks whose places it gives in place of copies.
const LARGER_MAX: usize = 256;

/// A chunk of a hint, and where to read it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub(crate) id: ChunkId,
    pub(crate) place: Place,
    /// How many hints have been saved since it was last read.
    age: u8,
}

impl Entry {
    pub(crate) fn is_copied(&self) -> bool {
        self.place.length <= COPY_BYTES_MAX
    }
}

/// One line of the table that ends a hint. The frames lie end to end before it, in the same order.
#[derive(Serialize, Deserialize)]
struct Line {
    id: ChunkId,
    length: u32,
    age: u8,
}

/// One line of the list that follows that table. An older hint has no such list.
#[derive(Serialize, Deserialize)]
struct Reference {
    /// How many copies come before it.
    position: usize,
    id: ChunkId,
    place: Place,
    age: u8,
}

/// The body of `object`, and the place of its table. An entry that is not copied has no frame.
pub(crate) fn encode(
    framing: &Framing,
    object: ObjectId,
    chunks: &[(Entry, Option<Bytes>)],
) -> (Bytes, Place) {
    let (mut pack, mut lines, mut references) = (PackBuilder::new(object), Vec::new(), Vec::new());
    for &(Entry { id, place, age }, ref frame) in chunks {
        match frame {
            Some(frame) => lines.push(Line { id, length: pack.push(frame).length, age }),
            None => references.push(Reference { position: lines.len(), id, place, age }),
        }
    }
    let table = postcard::to_stdvec(&(lines, references)).expect("lines serialise");
    let place = pack.push(&framing.encode(Identity::Block(object, pack.size()), &table));
    (pack.finish().1, place)
}

/// The entries in the table of `object`, in the order read; none if it makes no sense.
pub(crate) fn decode(object: ObjectId, table: &[u8]) -> Vec<Entry> {
    let (lines, rest): (Vec<Line>, _) = postcard::take_from_bytes(table).unwrap_or_default();
    let references: Vec<Reference> = postcard::from_bytes(rest).unwrap_or_default();
    let mut end = 0;
    let copy = |Line { id, length, age }| {
        let entry = Entry { id, place: Place { object, offset: end, length }, age };
        end = entry.place.range().end;
        (end <= BYTES_MAX && entry.is_copied()).then_some(entry)
    };
    let copies = (0..).zip(lines.into_iter().map_while(copy).take(CHUNKS_MAX));
    let larger = (references.into_iter().take(LARGER_MAX))
        .map(|Reference { position, id, place, age }| (position, Entry { id, place, age }))
        .filter(|(_, entry)| !entry.is_copied() && is_plausible(entry.place));
    let mut entries: Vec<_> = larger.chain(copies).collect();
    entries.sort_by_key(|(position, _)| *position);
    entries.into_iter().map(|(_, entry)| entry).collect()
}

/// Whether a chunk could lie there. A hint is checksummed, but nothing else vouches for it.
fn is_plausible(place: Place) -> bool {
    place.length as usize <= 2 * CHUNK_BYTES_MAX && place.offset <= u32::MAX.into()
}
