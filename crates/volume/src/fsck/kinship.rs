//! Checking that a fork is pinned, and telling what is kept for forks from what has leaked.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tarn_format::{Head, HeadError, ObjectId, PinKey};
use tarn_store::Store;
use tarn_upkeep::Pins;

use super::Report;
use crate::head::read_head;
use crate::pins::{holder_of, unpinned_ancestor};
use crate::snapshots::ListedSnapshot;
use crate::stored_view::StoredView;
use crate::{Problem, VolumeError, find_snapshot, list_snapshots};

const SNAPSHOTS_AT_ONCE: usize = 16;

pub(super) async fn check(
    store: &Store,
    StoredView { head, reader, .. }: &StoredView,
    unused: Vec<(ObjectId, u64)>,
    report: &mut Report,
) -> Result<(), VolumeError> {
    let Some(kinship) = &head.kinship else { return Ok(()) };
    if head.has_pins() {
        let checks = stream::iter(list_snapshots(store).await?).map(|it| check_snapshot(store, it));
        let found: Vec<_> = checks.buffered(SNAPSHOTS_AT_ONCE).try_collect().await?;
        report.problems.extend(found.into_iter().flatten());
    }
    let pins = Pins::new(store.clone(), reader.clone());
    let unpinned = pins.unpinned(head, unused.iter().map(|(object, _)| *object).collect()).await?;
    let unpinned = BTreeSet::from_iter(unpinned);
    report.leaks.retain(|(object, _)| unpinned.contains(object));
    let pinned = unused.iter().filter(|(object, _)| !unpinned.contains(object));
    report.pinned_bytes = pinned.map(|(_, size)| size).sum();

    report.parent = kinship.ancestors.last().map(|parent| parent.url.clone());
    report.problems.extend(unpinned_ancestor(store, head).await?.map(Problem::Unpinned));
    Ok(())
}

/// Cleanup relies on a snapshot's head and pin. Its files are for a check of that snapshot.
async fn check_snapshot(
    store: &Store,
    ListedSnapshot { name, .. }: ListedSnapshot,
) -> Result<Option<Problem>, VolumeError> {
    let (snapshot, stored) = match find_snapshot(store, &name, None).await {
        Ok((snapshot, Some(stored))) => (snapshot, stored),
        Ok((_, None)) | Err(VolumeError::NoSnapshot(_)) => return Ok(None),
        Err(VolumeError::DamagedName(name)) => return Ok(Some(Problem::DamagedName(name))),
        Err(error) => return Err(error),
    };
    let flaw = match Head::decode(&stored.bytes) {
        Err(HeadError::Forking) => return Ok(None),
        Err(error) => error.to_string(),
        Ok(head) => {
            let Some(digest) = head.kinship.as_ref().and_then(|it| it.pin) else { return Ok(None) };
            // A deletion changes the head before it takes the pin.
            if holder_of(store, PinKey { digest, fork: head.fork_id() }).await?.is_some()
                || read_head(&snapshot).await?.is_some_and(|later| later.bytes != stored.bytes)
            {
                return Ok(None);
            }
            "it has no pin, so cleanup may delete what it needs".to_owned()
        }
    };
    Ok(Some(Problem::Snapshot(name, flaw)))
}
