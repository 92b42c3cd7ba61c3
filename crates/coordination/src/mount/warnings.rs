//! Leaving word, for a purge, that segments of a lane which has ended may yet land (`tarn_upkeep::plug_lanes`).
//!
//! A lane whose mount has crashed or stalled needs none, since it gets a seal.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use tarn_format::{ObjectId, WriterId};
use tarn_store::{Doubt, Urgency};
use tokio::time::{sleep, timeout};

use super::shared::Shared;
use crate::timing::{HICCUP, READ_LEASE, ROUND};

impl Shared {
    /// Nobody knows which of a predecessor's PUTs were answered.
    pub(super) fn doubt_inherited_lane(&self) {
        if let Some(writer) = self.state.read().writer.as_ref().filter(|_| self.setup.may_store)
            && let last_slot @ 1.. = writer.lane.next_slot() - 1
        {
            self.setup.store.doubt(writer.id, last_slot);
        }
    }

    /// Puts a warning in each lane that this mount has left with a PUT unanswered.
    pub(super) async fn warn_of_late_segments(self: Arc<Self>) {
        let store = &self.setup.store;
        // The losers of the last races are about to be answered.
        let answers = async {
            while self.doubts().values().any(|doubt| doubt.is_awaited) {
                sleep(ROUND).await;
            }
        };
        let _ = timeout(HICCUP, answers).await;
        let warn = |(writer, Doubt { last_slot, .. })| async move {
            let key = ObjectId::warning(writer, last_slot).to_string();
            let created = store.create(&key, Bytes::new(), Urgency::Foreground);
            match timeout(2 * (READ_LEASE + store.slowness()), created).await {
                Ok(Ok(_)) => store.forget_doubt(writer),
                _ => tracing::info!("could not leave word that segments of {writer} may yet land"),
            }
        };
        if !store.is_superseded() {
            join_all(self.doubts().into_iter().map(warn)).await;
        }
    }

    fn doubts(&self) -> BTreeMap<WriterId, Doubt> {
        let mut doubts = self.setup.store.doubts();
        self.state.read().writer_id().and_then(|present| doubts.remove(&present));
        doubts
    }
}
