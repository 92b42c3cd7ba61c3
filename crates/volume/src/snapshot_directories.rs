//! The directories of a volume's snapshots, whether or not a name still leads to them.

use futures::{TryStreamExt, stream};
use tarn_format::{Head, HeadError, Stage, StandIn};
use tarn_store::Store;

use crate::VolumeError;
use crate::deletion::list_doomed;
use crate::head::read_head;

const READS_MAX: usize = 16;

/// The ways to all that have ever been snapshots of the volume, or of one of its snapshots, and whether each has more than a head.
pub(crate) async fn every_snapshot(store: &Store) -> Result<Vec<(Store, bool)>, VolumeError> {
    let is_level = |names: &[&str]| matches!(names, ["snapshot", id] if id.len() == 16 && u64::from_str_radix(id, 16).is_ok());
    let mut listing = store.list("snapshot", None).await?;
    listing.sort_by(|one, other| one.key.cmp(&other.key));
    let directories =
        listing.iter().filter_map(|it| it.key.strip_suffix(Head::KEY)?.strip_suffix('/'));
    let has_more = |directory: &str| {
        let prefix = format!("{directory}/");
        let first = listing.partition_point(|it| it.key < prefix);
        listing.get(first + 1).is_some_and(|second| second.key.starts_with(&prefix))
    };
    directories
        .filter(|directory| Vec::from_iter(directory.split('/')).chunks(2).all(is_level))
        .map(|directory| {
            Ok((store.relative(&format!("{}/{directory}", store.url()?))?, has_more(directory)))
        })
        .collect()
}

/// Deletes what commands that were taking snapshots have stored after those were deleted.
pub(crate) async fn sweep_deleted_snapshots(store: &Store) -> Result<(), VolumeError> {
    let filled = every_snapshot(store).await?.into_iter().filter(|(_, has_more)| *has_more);
    let filled = stream::iter(Vec::from_iter(filled.map(|(snapshot, _)| Ok(snapshot))));
    filled.try_for_each_concurrent(READS_MAX, sweep_if_deleted).await
}

/// A snapshot's URL is never used again, so this may come as late as it likes.
async fn sweep_if_deleted(snapshot: Store) -> Result<(), VolumeError> {
    let head = read_head(&snapshot).await?.map(|stored| Head::decode(&stored.bytes));
    if let Some(Err(HeadError::StandIn(StandIn { stage: Stage::Destroyed, .. }))) = head {
        let remains = list_doomed(&snapshot).await?.into_iter().map(|listed| listed.key);
        snapshot.delete(&Vec::from_iter(remains)).await?;
    }
    Ok(())
}
