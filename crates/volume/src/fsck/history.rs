//! Checking that the store has what the volume's earlier points need.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::ReadError;
use tarn_format::{ObjectId, Timeline};
use tarn_index::stored_bytes;
use tarn_store::{Store, StoreError};
use tarn_upkeep::{Holders, history_of, pack_table, read_timeline};

use super::Report;
use crate::Problem;
use crate::stored_view::StoredView;

/// Gives the objects that the history retains. `sizes` has those that are in the store.
pub(super) async fn check(
    store: &Store,
    view: &StoredView,
    sizes: &BTreeMap<ObjectId, u64>,
    report: &mut Report,
) -> Result<BTreeSet<ObjectId>, StoreError> {
    let (head, history) = (&view.head, history_of(&view.head));
    report.history_bytes = history.bytes();
    let Timeline { points, retained } = match read_timeline(store, head.volume, &history).await {
        Ok(timeline) => timeline,
        Err(error) => {
            report.history_problems.push(Problem::of(error)?);
            history.recent
        }
    };
    let runs = points.iter().flat_map(|point| &point.manifest.runs);
    let mut needed: BTreeMap<_, _> =
        runs.map(|run| (run.contents.object, stored_bytes(run))).collect();
    let holders = Holders::of(&points);
    // A leak is retained on suspicion, and a deposed steward may have deleted it since.
    for lost in retained.iter().filter(|it| sizes.get(&it.object) != Some(&it.bytes)) {
        let Some(last) = holders.needing(lost).last() else { continue };
        match pack_table(&view.reader, &points[last].manifest).await {
            Ok(packs) if !packs.contains(&lost.object) => {}
            Err(ReadError::Store(error)) => return Err(error),
            _ => drop(needed.insert(lost.object, lost.bytes)),
        }
    }
    let garbage: BTreeSet<_> = head.garbage.objects.iter().collect();
    for (&object, bytes) in needed.iter().filter(|(object, _)| !head.inherits(**object)) {
        report.history_problems.extend(match sizes.get(&object) {
            None => Some(Problem::Missing(object)),
            Some(size) if size != bytes => Some(Problem::Damaged(object, super::WRONG_SIZE)),
            Some(_) => garbage.contains(&object).then_some(Problem::Condemned(object)),
        });
    }
    let mut kept: BTreeSet<_> =
        retained.iter().map(|it| it.object).chain(needed.into_keys()).collect();
    // Until the compaction that a rollback makes due, the packs that it left behind are on no list.
    if let Some(undone) = points.iter().rfind(|point| point.is_before_rollback)
        && head.manifest.totals.postponed_packs > 0
    {
        kept.extend(sizes.keys().filter(|object| undone.horizon.covers(**object)));
    }
    Ok(kept)
}
