//! Checking that the store has what the volume's earlier points need.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::ReadError;
use tarn_format::{ObjectId, Point, Timeline};
use tarn_index::stored_bytes;
use tarn_store::Store;
use tarn_upkeep::{
    Audit, Findings, Holders, LastUser, UpkeepError, history_of, pack_table, read_timeline,
};

use super::Report;
use crate::stored_view::StoredView;
use crate::{Problem, VolumeError};

/// Gives the points, and the objects that are retained for them. `sizes` has those that are in the store.
pub(super) async fn check(
    store: &Store,
    view: &StoredView,
    sizes: &BTreeMap<ObjectId, u64>,
    report: &mut Report,
) -> Result<(Vec<Point>, BTreeSet<ObjectId>), VolumeError> {
    let (head, history) = (&view.head, history_of(&view.head));
    report.history_bytes = history.bytes();
    let timeline = match read_timeline(store, &head.framing(), &history).await {
        Ok(timeline) => timeline,
        Err(error) => {
            report.history_problems.push(Problem::of(error)?);
            history.recent
        }
    };
    audit(view, &timeline, report).await?;
    let Timeline { points, retained } = timeline;
    let runs = points.iter().flat_map(|point| &point.manifest.runs);
    let mut needed: BTreeMap<_, _> =
        runs.map(|run| (run.contents.object, stored_bytes(run))).collect();
    let holders = Holders::of(&points);
    // A leak is retained on suspicion, and a deposed steward may have deleted it since.
    for lost in retained.iter().filter(|it| sizes.get(&it.object) != Some(&it.bytes)) {
        let Some(last) = holders.needing(lost).last() else { continue };
        match pack_table(&view.reader, &points[last].manifest).await {
            Ok(packs) if !packs.contains(&lost.object) => {}
            Err(ReadError::Store(error)) => return Err(error.into()),
            _ => drop(needed.insert(lost.object, lost.bytes)),
        }
    }
    for (&object, bytes) in needed.iter().filter(|(object, _)| !head.inherits(**object)) {
        match sizes.get(&object) {
            None => report.note_in_history(Problem::Missing(object)),
            Some(size) if size == bytes => {}
            Some(_) => report.note_in_history(Problem::Damaged(object, super::WRONG_SIZE)),
        }
    }
    let mut kept: BTreeSet<_> =
        retained.iter().map(|it| it.object).chain(needed.into_keys()).collect();
    // Until the compaction that a rollback makes due, the packs that it left behind are on no list.
    if let Some(undone) = points.iter().rfind(|point| point.is_before_rollback)
        && head.manifest.totals.postponed_packs > 0
    {
        kept.extend(sizes.keys().filter(|object| undone.horizon.covers(**object)));
    }
    Ok((points, kept))
}

/// Reports what an index uses, though the history or the garbage list has it down for deletion.
async fn audit(
    StoredView { head, reader, .. }: &StoredView,
    timeline: &Timeline,
    report: &mut Report,
) -> Result<(), VolumeError> {
    // A fork deletes nothing of an ancestor's.
    let garbage = head.garbage.objects.iter().copied().filter(|object| !head.inherits(*object));
    let garbage = BTreeSet::from_iter(garbage);
    let suspects = &garbage | &timeline.retained.iter().map(|it| it.object).collect();
    let findings = Audit::new(reader.clone()).check(timeline, &head.manifest, &suspects).await;
    let Findings { misfiled, damage, .. } =
        findings.unwrap_or_else(|error| Findings { damage: vec![error], ..Findings::default() });
    for (object, user) in misfiled {
        match (user, garbage.contains(&object)) {
            // The check of the index reports this.
            (LastUser::Present, true) => {}
            (LastUser::Present, false) => report.problems.push(Problem::Misfiled(object)),
            (_, true) => report.note_in_history(Problem::Condemned(object)),
            (_, false) => report.note_in_history(Problem::Misfiled(object)),
        }
    }
    for error in damage {
        match error {
            // Its point may have been dropped since. If not, the listing lacks it too.
            UpkeepError::Read(ReadError::Missing(_)) => {}
            UpkeepError::Read(error) => report.note_in_history(Problem::of(error)?),
            UpkeepError::Value(key) => report.note_in_history(Problem::Undecodable(key)),
            error => return Err(error.into()),
        }
    }
    Ok(())
}
