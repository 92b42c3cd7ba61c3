//! Chunks that a checkpoint could not read, and so left in their segments.
//!
//! The replies may have been at fault and not the segment, so such a chunk is not given up. The head
//! lists these segments, since a fork does not inherit them and a fast log may be emptied.

use std::collections::BTreeSet;

use tarn_chunks::{ReadError, Reader};
use tarn_format::{Head, Ino, Manifest, ObjectId};
use tarn_store::StoreError;

use crate::chunk::LiveChunk;
use crate::compaction::chunks_in;
use crate::liveness::Unfinished;
use crate::moving::{self, Changes};
use crate::policy::UPLOADS_MAX;
use crate::{Output, Survey, Upkeep, UpkeepError};

impl Upkeep {
    /// The index of `parent`, with its stranded chunks copied through `reader` into this volume.
    pub async fn adopt(&self, parent: &Head, reader: &Reader) -> Result<Manifest, UpkeepError> {
        let manifest = parent.manifest.clone();
        let chunks =
            chunks_in(reader, &parent.stranded, (parent, Unfinished::Live), &BTreeSet::new())
                .await?;
        if chunks.is_empty() {
            return Ok(manifest);
        }
        let (mut output, mut changes) =
            (Output::new(&self.destination, UPLOADS_MAX), Changes::new());
        for load in moving::loads(&chunks) {
            moving::pack(moving::fetch(reader, load).await?, &mut output, &mut changes).await?;
        }
        Ok(self.add_run(manifest, changes, output, parent.manifest.runs.len()).await?.manifest)
    }

    /// Moves the stranded chunks that can be read by now, and returns the segments that the head
    /// need list no longer. A later compaction finds those as leaks.
    pub(crate) async fn rescue(
        &self,
        Survey { head, occupancy, .. }: &Survey,
        condemned: &BTreeSet<Ino>,
        output: &mut Output,
        changes: &mut Changes,
    ) -> Result<BTreeSet<ObjectId>, UpkeepError> {
        let is_segment = |object: &ObjectId| matches!(object, ObjectId::Segment { .. });
        let segments = occupancy.keys().copied().filter(is_segment).collect();
        let index = (head, Unfinished::in_index_of(head));
        let chunks = chunks_in(&self.reader, &segments, index, condemned).await?;
        let mut unread = moving::salvage(&self.reader, &chunks, output, changes).await?;
        unread.retain(|(chunk, _)| head.stranded.contains(&chunk.place.object));
        if self.confirm_loss(&unread).await.is_ok() {
            unread.retain(|(_, error)| !matches!(error, ReadError::Missing(_)));
        }
        Ok(&head.stranded - &unread.iter().map(|(chunk, _)| chunk.place.object).collect())
    }

    /// Fails if a listing has any of the segments that reads did not find. The store is then
    /// failing, and has lost nothing. Fails too if the whole fast log is missing, since a stalled mount may still have them.
    pub(crate) async fn confirm_loss(
        &self,
        unread: &[(LiveChunk, ReadError)],
    ) -> Result<(), UpkeepError> {
        let missing = unread.iter().filter_map(|(_, error)| match error {
            ReadError::Missing(segment) => Some(*segment),
            _ => None,
        });
        let segments: BTreeSet<_> = missing.collect();
        if segments.is_empty() {
            return Ok(());
        }
        let listing = match self.destination.store.list(ObjectId::LANES, None).await {
            Err(StoreError::LogLost(_)) => return Err(UpkeepError::LostWithLog(segments)),
            listing => listing?,
        };
        let mut listed = listing.iter().filter_map(|listed| ObjectId::parse(&listed.key));
        let Some(segment) = listed.find(|object| segments.contains(object)) else { return Ok(()) };
        Err(StoreError::Unavailable(format!("it lists {segment}, but does not find it")).into())
    }
}
