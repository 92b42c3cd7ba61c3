//! Finding out how much some writers that crashed have leaked, without reading the whole index.
//!
//! The result only helps to decide when to compact. A pack that the table lacks may still hold live
//! chunks, so nothing is deleted on the strength of it.

use std::collections::BTreeSet;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use tarn_format::{Head, ObjectId, Totals, WriterId};

use crate::{Upkeep, UpkeepError, find_leaks, history_of, pack_table};

const LISTINGS_MAX: usize = 32;

/// What a weighing found.
pub struct Weighed {
    lanes: u64,
    leaked_bytes: u64,
}

impl Upkeep {
    /// Adds up the packs that `writers`, which have left `head`, uploaded and never handed over.
    pub async fn weigh(&self, head: &Head, writers: Vec<WriterId>) -> Result<Weighed, UpkeepError> {
        let (store, lanes) = (&self.destination.store, writers.len() as u64);
        let list = |writer| async move { store.list(&ObjectId::packs_of(writer), None).await };
        let listing = stream::iter(writers).map(list).buffered(LISTINGS_MAX).try_concat().await?;
        if listing.is_empty() {
            return Ok(Weighed { lanes, leaked_bytes: 0 });
        }
        let history = history_of(head);
        let (table, timeline) =
            try_join(pack_table(&self.reader, &head.manifest), self.timeline(&history)).await?;
        let kept: BTreeSet<_> = timeline.retained.iter().map(|it| it.object).chain(table).collect();
        let leaks = find_leaks(head, &listing, |pack| kept.contains(pack), &BTreeSet::new());
        Ok(Weighed { lanes, leaked_bytes: leaks.iter().map(|(_, size)| size).sum() })
    }
}

impl Weighed {
    /// Adds the result to `totals`.
    pub fn apply(self, totals: &mut Totals) {
        totals.freed_bytes = totals.freed_bytes.saturating_add(self.leaked_bytes);
        totals.leave_unweighed(totals.unweighed_lanes().saturating_sub(self.lanes));
    }
}
