//! How a mount is doing, for people and their dashboards. Looking does not count as using it.

use serde::{Deserialize, Serialize};
use tarn_chunks::Counters;
use tarn_format::WriterId;
use tarn_store::Usage;

use super::shared::Mount;
use super::state::{Dormancy, State};
use crate::{MountError, VolumeStatus};

/// One mount's state, and its counts since it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vitals {
    /// Its id, unless it is between two.
    pub writer: Option<WriterId>,
    /// Whether a steward is giving it all that it should, or it needs none.
    pub is_served: bool,
    /// Whether it has left the volume until its next call.
    #[serde(default)]
    pub is_dormant: bool,
    /// Whether it has found that it can never wake. That counts as a lapse.
    #[serde(default)]
    pub is_left_behind: bool,
    /// Whether it hosts the steward.
    pub is_steward: bool,
    /// Why it refuses writes.
    pub lapse: Option<String>,
    /// How often it has come back from a lapse.
    pub revivals: u64,
    /// Committed bytes, its own or carried, that are not yet in the store.
    pub undurable_bytes: u64,
    /// How often it has asked for leases.
    pub lease_requests: u64,
    /// How often it has been asked to give some back.
    pub lease_recalls: u64,
    /// Where its reads were served from.
    pub reads: Counters,
    /// What it has asked of the store.
    pub store: Usage,
}

impl Mount {
    /// Answers at once, whatever the state of the store and the steward.
    pub fn vitals(&self) -> Vitals {
        let (reads, store) = (self.shared.reader.counters(), self.shared.setup.store.usage());
        let is_dormant = |state: &State| matches!(state.dormancy, Dormancy::Asleep);
        let left_behind = self.shared.why_left_behind(&self.shared.state.read());
        self.shared.with_state(|state| Vitals {
            writer: state.writer_id(),
            is_served: state.is_served() || (is_dormant(state) && left_behind.is_none()),
            is_left_behind: left_behind.is_some(),
            is_dormant: is_dormant(state),
            is_steward: state.session.as_ref().is_some_and(|session| session.hosts_steward),
            lapse: left_behind
                .map(|why| why.to_string())
                .or_else(|| state.lasting_lapse(&self.shared.in_use))
                .or_else(|| state.lapse.clone())
                .or_else(|| state.describe_stop()),
            revivals: state.life.0 + state.stops_ended,
            undurable_bytes: state.writer.as_ref().map_or(0, |it| it.outbox.bytes() as u64),
            lease_requests: state.requests_made,
            lease_recalls: state.recalls_received,
            reads,
            store,
        })
    }

    /// The status of this mount's volume.
    pub async fn status(&self) -> Result<VolumeStatus, MountError> {
        VolumeStatus::take(&self.shared.setup).await
    }
}
