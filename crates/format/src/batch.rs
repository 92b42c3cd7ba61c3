//! Batches: the unit in which changes are committed, shared and recovered.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{BatchId, ChunkId, Ino, Key, KeyRange, ObjectId, Part, Place, Value, tagged};

/// A key and its new value, or `None` to delete it.
pub type Change = (Key, Option<Bytes>);

/// Whole operations of one writer, which survive a crash together or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Batch {
    /// Its name. Copies in several lanes are the same batch.
    #[n(0)] pub id: BatchId,
    /// A Lamport clock: higher than that of every batch that its writer had seen.
    #[n(1)] pub stamp: u64,
    /// The changes, in key order, each key once.
    #[cbor(n(2), with = "tagged::shared")] pub changes: Vec<Change>,
    /// The chunks that travel with it, in the order of its payload.
    #[n(3)] pub chunks: Vec<InlineChunk>,
    /// Roughly how many stored bytes it made useless, which tells upkeep when to compact.
    #[n(4)] pub freed_bytes: u64,
}

/// A chunk that is stored in the same segment as the batch that first uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct InlineChunk {
    /// The file that it belongs to.
    #[n(0)] pub ino: Ino,
    /// Its name.
    #[n(1)] pub id: ChunkId,
    /// The length of its frame.
    #[n(2)] pub length: u32,
}

/// A batch that may not be in the store yet, with all that is needed to put it there.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct LooseBatch {
    /// The batch.
    #[cbor(n(0), with = "tagged::shared")] pub batch: Arc<Batch>,
    /// The frames of its chunks, one for each.
    #[cbor(n(1), with = "tagged::shared")] pub frames: Vec<Bytes>,
    /// Whether it has a change by a member of a run, or is the first after such a member's close. This is not stored.
    #[n(2)] pub is_marked: bool,
}

/// A batch in the gap-free prefix of some lane.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct DurableBatch {
    /// The batch.
    #[cbor(n(0), with = "tagged::shared")] pub batch: Arc<Batch>,
    /// The segment that holds it.
    #[n(1)] pub segment: ObjectId,
    /// Where its chunks start in that segment.
    #[n(2)] pub payload_offset: u64,
}

impl LooseBatch {
    /// Roughly what it adds to a segment or a message.
    pub fn size(&self) -> usize {
        self.batch.metadata_size() + self.frames.iter().map(Bytes::len).sum::<usize>()
    }
}

impl Batch {
    /// The keys in `range` that it changes.
    pub fn keys_in(&self, range: &KeyRange) -> impl Iterator<Item = &Key> {
        self.changes_in(range).map(|(key, _)| key)
    }

    /// Its changes in `range`.
    pub fn changes_in(&self, range: &KeyRange) -> impl Iterator<Item = &Change> + use<'_> {
        let rest = &self.changes[self.changes.partition_point(|(key, _)| *key < range.start)..];
        rest[..rest.partition_point(|(key, _)| *key < range.end)].iter()
    }

    /// The bytes of its chunks' frames.
    pub fn chunk_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.length as usize).sum()
    }

    /// Roughly the bytes of its keys and values.
    pub fn metadata_size(&self) -> usize {
        size_of_changes(&self.changes)
    }
}

/// Roughly the bytes of their keys and values.
pub fn size_of_changes(changes: &[Change]) -> usize {
    let size = |(key, value): &Change| key.as_bytes().len() + value.as_ref().map_or(0, Bytes::len);
    changes.iter().map(size).sum()
}

impl DurableBatch {
    /// All that it does to the index.
    pub fn changes(&self) -> impl Iterator<Item = Change> {
        self.batch.changes.iter().cloned().chain(self.place_changes())
    }

    /// Where each of its chunks lies.
    pub fn places(&self) -> impl Iterator<Item = (InlineChunk, Place)> {
        self.batch.chunks.iter().scan(self.payload_offset, |offset, &chunk| {
            let place = Place { object: self.segment, offset: *offset, length: chunk.length };
            *offset = place.range().end;
            Some((chunk, place))
        })
    }

    /// The changes that record those places. A batch cannot hold them itself, because it is
    /// finished before anyone knows which segment will carry it.
    pub fn place_changes(&self) -> impl Iterator<Item = Change> {
        self.places().map(|(chunk, place)| {
            (Key::new(chunk.ino, Part::Chunk(chunk.id)), Some(Value::encode(&place)))
        })
    }
}
