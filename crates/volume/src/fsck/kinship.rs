//! Checking that a fork is pinned, and telling what is kept for forks from what has leaked.

use std::collections::BTreeSet;

use tarn_format::ObjectId;
use tarn_store::Store;
use tarn_upkeep::Pins;

use super::Report;
use crate::pins::unpinned_ancestor;
use crate::stored_view::StoredView;
use crate::{Problem, SnapshotState, VolumeError, list_snapshots};

pub(super) async fn check(
    store: &Store,
    StoredView { head, reader, .. }: &StoredView,
    unused: Vec<(ObjectId, u64)>,
    report: &mut Report,
) -> Result<(), VolumeError> {
    let Some(kinship) = &head.kinship else { return Ok(()) };
    if head.has_pins() {
        let snapshots = list_snapshots(store).await?.into_iter();
        let damaged = snapshots.filter(|snapshot| snapshot.state == SnapshotState::Damaged);
        report.problems.extend(damaged.map(|snapshot| Problem::DamagedName(snapshot.name)));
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
