//! Checking the chunks of several indexes, such as those of a volume's points.
//!
//! They share most of their runs, so each run is read by itself, once. That also finds chunks which no file uses.
//! So only if one is bad are the indexes read whole, to see whether any needs it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tarn_chunks::{ReadError, Reader};
use tarn_format::{ChunkId, ObjectId, Part, Place, Run, Value};
use tarn_index::Merge;
use tarn_store::Store;

use crate::groups::Groups;
use crate::inode::Inodes;
use crate::stored_view::chunk_in;
use crate::{Problem, VolumeError};

const READS_MAX: usize = 12;

pub(crate) type Chunk = (ChunkId, Place);

/// Chunks, by the object that holds them.
#[derive(Default)]
pub(crate) struct Chunks {
    groups: Groups<Chunk>,
    numbers: BTreeMap<ObjectId, u64>,
}

impl Chunks {
    pub(crate) async fn add(&mut self, reader: &Reader, run: &Run) -> Result<(), VolumeError> {
        let mut merge = Merge::open(reader, std::slice::from_ref(run), BTreeMap::new()).await?;
        while let Some((key, value)) = merge.next_live().await? {
            if let Some(Part::Chunk(id)) = key.part()
                && let Ok(place) = Place::decode(&value)
            {
                let next = self.numbers.len() as u64;
                self.groups
                    .push(*self.numbers.entry(place.object).or_insert(next), &(id, place))?;
            }
        }
        Ok(())
    }

    /// Reads those of each object's chunks that are `wanted`.
    pub(crate) async fn find_bad(
        self,
        store: &Store,
        reader: &Reader,
        wanted: impl Fn(ObjectId, BTreeSet<Chunk>) -> Result<BTreeSet<Chunk>, VolumeError>,
    ) -> Result<BTreeMap<Chunk, Problem>, VolumeError> {
        let (groups, wanted) = (&self.groups, &wanted);
        let read = |(object, number)| async move {
            let chunks = wanted(object, BTreeSet::from_iter(groups.get(number)?))?;
            // It may be only the reply that is damaged.
            let suspects = bad_chunks(store, reader, object, chunks).await?;
            bad_chunks(store, reader, object, suspects.iter().map(|it| it.0).collect()).await
        };
        let bad = stream::iter(self.numbers).map(read).buffered(READS_MAX).try_concat().await?;
        Ok(BTreeMap::from_iter(bad))
    }
}

async fn bad_chunks(
    store: &Store,
    reader: &Reader,
    object: ObjectId,
    chunks: BTreeSet<Chunk>,
) -> Result<Vec<(Chunk, Problem)>, VolumeError> {
    if chunks.is_empty() {
        return Ok(Vec::new());
    }
    let stored = store.read_if_present(&object.to_string()).await?;
    let problem = |(id, place)| match &stored {
        Some(stored) => (chunk_in(&stored.bytes, reader.framing(), id, place).err())
            .map(|why| Problem::Damaged(object, why)),
        None => Some(Problem::Missing(object)),
    };
    Ok(chunks.into_iter().filter_map(|chunk| Some((chunk, problem(chunk)?))).collect())
}

/// Moves to `problems` those of the `bad` chunks that a file in `runs` needs.
pub(crate) async fn blame(
    reader: &Reader,
    runs: &[Run],
    bad: &mut BTreeMap<Chunk, Problem>,
    problems: &mut Vec<Problem>,
) -> Result<(), ReadError> {
    let mut inodes = Inodes::new(Merge::open(reader, runs, BTreeMap::new()).await?).await?;
    while let Some(inode) = inodes.next().await? {
        for (_, extent) in inode.extents.iter().filter(|_| inode.linked().is_some()) {
            let place = inode.chunks.get(&extent.chunk);
            problems.extend(place.and_then(|place| bad.remove(&(extent.chunk, *place))));
        }
    }
    Ok(())
}
