//! Moving chunks into new packs, a pack's worth at a time.

use std::collections::BTreeMap;

use bytes::Bytes;
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Key, Part, Value};
use tarn_store::Urgency;
use tokio::task::coop::consume_budget;

use crate::chunk::LiveChunk;
use crate::policy::PACK_BYTES;
use crate::{Output, UpkeepError};

/// Changes to the index, in key order.
pub(crate) type Changes = BTreeMap<Key, Option<Bytes>>;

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
    let wanted: Vec<_> = load.iter().map(|chunk| (chunk.id, chunk.place)).collect();
    let frames = reader.frames(&wanted, Urgency::Background).await?;
    let hollow = |(chunk, frame): (&LiveChunk, _)| match chunk.hollow(reader.volume(), frame) {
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
