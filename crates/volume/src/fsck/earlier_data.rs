//! Reading the chunks that only the volume's earlier points need.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::Reader;
use tarn_format::{ObjectId, Point};
use tarn_store::Store;

use crate::chunk_check::{Chunk, Chunks, blame};
use crate::{Points, Problem, VolumeError};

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
    let wanted = |object, all| Ok(&all - &checked(object)?);
    let (mut bad, mut problems) = (chunks.find_bad(store, reader, wanted).await?, Vec::new());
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
