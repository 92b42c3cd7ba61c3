//! Taking part of another volume's tree into this one, under names that this one has never used.

use futures::{StreamExt, TryStreamExt, stream};
use tarn_chunks::Reader;
use tarn_format::{Key, Manifest, ObjectId, Part, Value};
use tarn_store::Urgency;

use crate::chunk::LiveChunk;
use crate::{Changed, Output, Revision, Step, Upkeep, UpkeepError, moving};

/// How many packs are being fetched, and how many sent, at once.
const PACKS_AT_ONCE: usize = 8;

impl Upkeep {
    /// Adds `step` to the index. `holder_of` gives the way to an object of the source, and `advance` hears of its bytes.
    ///
    /// Every chunk is read back through `witness`, which must not share this upkeep's cache.
    pub async fn receive<'a>(
        &self,
        mut manifest: Manifest,
        Step { mut changes, chunks, freed_bytes, .. }: Step,
        holder_of: impl Fn(ObjectId) -> &'a Reader,
        witness: &Reader,
        mut advance: impl FnMut(u64),
    ) -> Result<Revision, UpkeepError> {
        let holder = |chunk: &LiveChunk| holder_of(chunk.place.object);
        let loads = chunks.chunk_by(|one, next| std::ptr::eq(holder(one), holder(next)));
        let fetch = |load: &'_ [LiveChunk]| {
            let (reader, load) = (holder(&load[0]), load.to_vec());
            async move { moving::fetch_with(reader, &load, LiveChunk::scrub).await }
        };
        let mut fetched =
            stream::iter(loads.flat_map(moving::loads)).map(fetch).buffered(PACKS_AT_ONCE);
        let (mut output, mut stored) = (Output::new(&self.destination, PACKS_AT_ONCE), Vec::new());
        while let Some(load) = fetched.next().await {
            let load = match load {
                Ok(load) => load,
                Err(error) => {
                    drop(fetched);
                    output.abandon().await;
                    return Err(error.into());
                }
            };
            for (chunk, frame) in load {
                let place = output.push_frame(&frame).await?;
                changes.insert(Key::new(chunk.ino, Part::Chunk(chunk.id)), Some(place.encode()));
                advance(chunk.place.length.into());
                stored.push(LiveChunk { place, ..chunk });
            }
        }
        manifest.totals.freed_bytes += freed_bytes;
        let changed = Changed::by(&changes, self.destination.store.clock());
        let revision = self.add_run(manifest, changes, output, 0).await?;
        let read_back = async |load: &[LiveChunk]| {
            let wanted = Vec::from_iter(load.iter().map(|chunk| (chunk.id, chunk.place)));
            witness.frames(&wanted, Urgency::Background).await.map(drop)
        };
        let checks = stream::iter(moving::loads(&stored)).map(read_back);
        checks
            .buffer_unordered(PACKS_AT_ONCE)
            .try_collect::<()>()
            .await
            .map_err(UpkeepError::NotKept)?;
        Ok(Revision { changed, ..revision })
    }
}
