//! Reading the chunks that only the volume's earlier points need.
//!
//! Points share most of their runs, so each run is read by itself, once. That also finds chunks which no file uses.
//! So only if one is bad are the points read whole, to see whether any needs it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tarn_chunks::{ReadError, Reader};
use tarn_format::{ChunkId, ObjectId, Part, Place, Point, Run, Value};
use tarn_index::Merge;
use tarn_store::Store;

use crate::groups::Groups;
use crate::inode::Inodes;
use crate::stored_view::chunk_in;
use crate::{Points, Problem, VolumeError};

const READS_MAX: usize = 12;

pub(super) type Chunk = (ChunkId, Place);

/// Chunks, by the object that holds them.
#[derive(Default)]
struct Chunks {
    groups: Groups<Chunk>,
    numbers: BTreeMap<ObjectId, u64>,
}

/// Gives what is wrong with `points`. `checked` gives the chunks of an object that need not be read.
pub(super) async fn check(
    store: &Store,
    reader: &Reader,
    points: &[Point],
    checked: impl Fn(ObjectId) -> Result<BTreeSet<Chunk>, VolumeError>,
) -> Result<Vec<Problem>, VolumeError> {
    let runs = points.iter().flat_map(|point| &point.manifest.runs);
    let runs = BTreeMap::from_iter(runs.map(|run| (run.contents.object, run)));
    let (mut chunks, mut unread) = (Chunks::default(), BTreeSet::new());
    for (object, run) in runs {
        match chunks.add(reader, run).await {
            Err(VolumeError::Read(_)) => drop(unread.insert(object)),
            outcome => outcome?,
        }
    }
    let (groups, checked) = (&chunks.groups, &checked);
    let read = |(object, number)| async move {
        let wanted = &BTreeSet::from_iter(groups.get(number)?) - &checked(object)?;
        bad_chunks(store, reader, object, wanted).await
    };
    let bad = stream::iter(chunks.numbers).map(read).buffered(READS_MAX).try_concat().await?;
    let (mut bad, mut problems) = (BTreeMap::from_iter(bad), Vec::new());
    if bad.is_empty() && unread.is_empty() {
        return Ok(problems);
    }
    // A point that has been dropped meanwhile has rightly lost its objects.
    for Point { manifest, .. } in Points::read(store).await?.timeline.points {
        if (!bad.is_empty() || manifest.runs.iter().any(|it| unread.contains(&it.contents.object)))
            && let Err(error) = blame(reader, &manifest.runs, &mut bad, &mut problems).await
        {
            problems.push(Problem::of(error)?);
        }
    }
    Ok(problems)
}

impl Chunks {
    async fn add(&mut self, reader: &Reader, run: &Run) -> Result<(), VolumeError> {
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
        Some(stored) => (chunk_in(&stored.bytes, reader.volume(), id, place).err())
            .map(|why| Problem::Damaged(object, why)),
        None => Some(Problem::Missing(object)),
    };
    Ok(chunks.into_iter().filter_map(|chunk| Some((chunk, problem(chunk)?))).collect())
}

/// Moves to `problems` those of the `bad` chunks that a file in `runs` needs.
async fn blame(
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
