//! Segments: what one slot of a lane holds.
//!
//! A length, a frame of batches, then the frames of those batches' chunks.

use std::sync::Arc;

use bytes::Bytes;

use crate::{Batch, Damaged, DurableBatch, Framing, Identity, LooseBatch, ObjectId};

const LENGTH_BYTES: usize = 4;

/// What a segment says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    /// Its lane's slots up to this one were in the store when it was sent. That tells an object
    /// that was lost from one that was never written.
    pub settled_slot: u64,
    /// Its batches, each after those that it depends on.
    pub batches: Vec<DurableBatch>,
}

/// The body of `object`, and what each batch becomes once that body is stored.
pub fn encode(
    framing: &Framing,
    object: ObjectId,
    settled_slot: u64,
    loose: &[LooseBatch],
) -> (Bytes, Vec<DurableBatch>) {
    let batches: Vec<_> = loose.iter().map(|loose| loose.batch.clone()).collect();
    let encoded = postcard::to_stdvec(&(settled_slot, &batches)).expect("batches serialise");
    let metadata = framing.encode(Identity::Block(object, 0), &encoded);
    let length = (metadata.len() as u32).to_le_bytes();
    let mut parts = vec![&length[..], &metadata];
    parts.extend(loose.iter().flat_map(|loose| &loose.frames).map(|frame| &frame[..]));
    (parts.concat().into(), locate(object, metadata.len(), batches))
}

/// How many of a body's bytes [`decode`] needs, if its `start` is long enough to say.
pub fn metadata_end(start: &[u8]) -> Option<u64> {
    Some(LENGTH_BYTES as u64 + u64::from(u32::from_le_bytes(*start.first_chunk()?)))
}

/// Reads the body of `object`, or enough of its start. Its chunks are checked only when they are read.
pub fn decode(framing: &Framing, object: ObjectId, body: &Bytes) -> Result<Segment, Damaged> {
    const SHORT: Damaged = Damaged("it is cut short");
    let length = u32::from_le_bytes(*body.first_chunk().ok_or(SHORT)?) as usize;
    let metadata = body.slice_ref(body[LENGTH_BYTES..].get(..length).ok_or(SHORT)?);
    let encoded = framing.decode(Identity::Block(object, 0), &metadata)?;
    let (settled_slot, batches) =
        postcard::from_bytes(&encoded).map_err(|_| Damaged("its batches do not decode"))?;
    Ok(Segment { settled_slot, batches: locate(object, length, batches) })
}

fn locate(
    segment: ObjectId,
    metadata_length: usize,
    batches: Vec<Arc<Batch>>,
) -> Vec<DurableBatch> {
    let mut next = (LENGTH_BYTES + metadata_length) as u64;
    let place = |batch: Arc<Batch>| {
        let payload_offset = next;
        next += batch.chunks.iter().map(|chunk| u64::from(chunk.length)).sum::<u64>();
        DurableBatch { batch, segment, payload_offset }
    };
    batches.into_iter().map(place).collect()
}
