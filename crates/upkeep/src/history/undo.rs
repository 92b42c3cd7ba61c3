//! Telling whether a rollback's undo has had its day.
//!
//! The clock of whoever rolled back, or of whoever thins, may be wrong by any amount. So the store must agree, by the
//! age that it gives for the rollback's fence.

use std::collections::BTreeSet;

use tarn_format::{Fence, History, Millis, Point};
use tarn_store::{Store, StoreError};

use crate::pins::list_fences;

/// The numbers of those `points` that undo a rollback of the last day.
pub(super) async fn owed(
    store: &Store,
    points: &[Point],
    history: &History,
    now: Millis,
) -> Result<BTreeSet<u64>, StoreError> {
    let (mut owed, mut doubtful) = (BTreeSet::new(), Vec::new());
    for (position, point) in points.iter().enumerate().filter(|(_, it)| it.is_before_rollback) {
        if now.saturating_sub(point.until) / 1000 < History::DEFAULT_WINDOW.as_secs() {
            owed.insert(point.number);
        } else {
            let later = points.get(position + 1).map_or(&history.horizon, |it| &it.horizon);
            doubtful.push((point.number, later.next_writer.0.saturating_add(1)));
        }
    }
    let fences = if doubtful.is_empty() { Vec::new() } else { list_fences(store).await? };
    for (number, last_writer) in doubtful {
        // This is that rollback's fence, or a later one.
        if is_recent(store, fences.iter().rfind(|fence| fence.0.0 <= last_writer)).await? {
            owed.insert(number);
        }
    }
    Ok(owed)
}

/// Whether any point may be such a one, if the points cannot be read.
pub(super) async fn may_be_owed(store: &Store) -> Result<bool, StoreError> {
    is_recent(store, list_fences(store).await?.last()).await
}

async fn is_recent(store: &Store, fence: Option<&Fence>) -> Result<bool, StoreError> {
    let Some(fence) = fence else { return Ok(false) };
    let stored = store.read_if_present(&fence.to_string()).await?;
    // It has just been listed, so a reply that denies it proves nothing.
    Ok(stored.is_none_or(|it| it.age.is_some_and(|age| age < History::DEFAULT_WINDOW)))
}
