//! Moving chunks into new packs, a pack's worth at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Damaged, Framing, Key, ObjectId, Part, Place, Value};
use tarn_store::Urgency;
use tokio::task::coop::consume_budget;

use crate::chunk::LiveChunk;
use crate::policy::PACK_BYTES;
use crate::{Output, UpkeepError};

/// How many chunks are tried at once when some of them cannot be read.
const SALVAGES_MAX: usize = 32;

/// Changes to the index, in key order.
pub(crate) type Changes = BTreeMap<Key, Option<Bytes>>;

/// Makes the frame to store for a chunk from the one that is stored.
type Hollow = fn(&LiveChunk, &Framing, Bytes) -> Result<Bytes, Damaged>;

/// The objects that `changes` enter in the pack table, or place a chunk in.
pub fn packs_in<'a>(
    changes: impl IntoIterator<Item = (&'a Key, &'a Option<Bytes>)>,
) -> BTreeSet<ObjectId> {
    let pack = |(key, value): (&Key, &Option<Bytes>)| match (key.part()?, value.as_ref()?) {
        (Part::Chunk(_), value) => Some(Place::decode(value).ok()?.object),
        (Part::Pack(object), _) => Some(object),
        _ => None,
    };
    changes.into_iter().filter_map(pack).collect()
}

/// Splits `chunks` into loads that fit in memory.
pub(crate) fn loads(chunks: &[LiveChunk]) -> impl Iterator<Item = &[LiveChunk]> {
    let mut bytes = 0;
    chunks.split_inclusive(move |chunk| {
        bytes += u64::from(chunk.place.length);
        let full = bytes >= PACK_BYTES;
        if full {
            bytes = 0;
        }
        full
    })
}

/// Each chunk with the frame to store for it.
pub(crate) async fn fetch(
    reader: &Reader,
    load: &[LiveChunk],
) -> Result<Vec<(LiveChunk, Bytes)>, ReadError> {
    fetch_with(reader, load, LiveChunk::hollow).await
}

/// The same, where `hollow` makes that frame from the stored one.
pub(crate) async fn fetch_with(
    reader: &Reader,
    load: &[LiveChunk],
    hollow: Hollow,
) -> Result<Vec<(LiveChunk, Bytes)>, ReadError> {
    let wanted: Vec<_> = load.iter().map(|chunk| (chunk.id, chunk.place)).collect();
    let frames = reader.frames(&wanted, Urgency::Background).await?;
    let hollow = |(chunk, frame): (&LiveChunk, _)| match hollow(chunk, reader.framing(), frame) {
        Ok(frame) => Ok((chunk.clone(), frame)),
        Err(why) => Err(ReadError::Damaged(chunk.place.object, why)),
    };
    load.iter().zip(frames).map(hollow).collect()
}

/// Packs fetched frames, and records their new places in `changes`.
pub(crate) async fn pack(
    fetched: Vec<(LiveChunk, Bytes)>,
    output: &mut Output,
    changes: &mut Changes,
) -> Result<(), UpkeepError> {
    for (chunk, frame) in fetched {
        let place = output.push_frame(&frame).await?;
        changes.insert(Key::new(chunk.ino, Part::Chunk(chunk.id)), Some(place.encode()));
        consume_budget().await;
    }
    Ok(())
}

/// Moves those of `chunks` that can be read, and returns the others, each with the reason.
pub(crate) async fn salvage(
    reader: &Reader,
    chunks: &[LiveChunk],
    output: &mut Output,
    changes: &mut Changes,
) -> Result<Vec<(LiveChunk, ReadError)>, UpkeepError> {
    let mut unread = Vec::new();
    for load in loads(chunks) {
        let fetched = fetch_readable(reader, load, LiveChunk::hollow, &mut unread).await?;
        pack(fetched, output, changes).await?;
    }
    Ok(unread)
}

/// Fetches those of `load` that can be read, and adds the others to `unread`.
pub(crate) async fn fetch_readable(
    reader: &Reader,
    load: &[LiveChunk],
    hollow: Hollow,
    unread: &mut Vec<(LiveChunk, ReadError)>,
) -> Result<Vec<(LiveChunk, Bytes)>, ReadError> {
    match fetch_with(reader, load, hollow).await {
        Err(ReadError::Missing(_) | ReadError::Damaged(..)) => {}
        outcome => return outcome,
    }
    let fetch_one = |chunk: LiveChunk| async move {
        let outcome = fetch_with(reader, slice::from_ref(&chunk), hollow).await;
        (chunk, outcome)
    };
    let mut attempts = stream::iter(load.to_vec()).map(fetch_one).buffered(SALVAGES_MAX);
    let mut fetched = Vec::new();
    while let Some((chunk, outcome)) = attempts.next().await {
        match outcome {
            Ok(frames) => fetched.extend(frames),
            Err(error @ ReadError::Store(_)) => return Err(error),
            Err(error) => unread.push((chunk, error)),
        }
    }
    Ok(fetched)
}
