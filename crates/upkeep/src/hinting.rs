//! Saving a resume hint that brings back nothing which a purge has removed.
//!
//! A hint copies what mounts say they have read, perhaps from a cache, and a dormant or read-only mount may have read it
//! before a purge. But a purge retires every object that held a removed byte, so those still in use are safe to copy from.

use std::collections::BTreeSet;

use tarn_format::{DurableBatch, Head, ObjectId, Place};

use crate::moving::{Changes, packs_in};
use crate::{Upkeep, pack_table};

impl Upkeep {
    /// Stores a hint to follow `previous` as `object`, for the volume that has `tail` on top of `head`, if that is worth it.
    pub async fn save_hint(
        &self,
        (head, tail): (&Head, &[DurableBatch]),
        object: ObjectId,
        previous: Option<Place>,
    ) -> Option<Place> {
        self.note_tail(tail);
        if head.history.as_ref().is_none_or(|history| history.purges == 0) {
            return self.reader.save_hint(object, previous, |_| true).await;
        }
        let mut sources = BTreeSet::from_iter(pack_table(&self.reader, &head.manifest).await.ok()?);
        // A purge by f13bc70f goes on using an ancestor's packs, whatever they hold.
        sources.retain(|pack| !head.inherits(*pack));
        sources.extend(packs_in(&Changes::from_iter(tail.iter().flat_map(DurableBatch::changes))));
        sources.extend(previous.map(|table| table.object));
        self.reader.save_hint(object, previous, |source| sources.contains(&source)).await
    }
}
