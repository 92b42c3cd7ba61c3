//! What the tracking of every file's calls shares.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::Filesystem;
use tarn_linux::missing_requests::MissingRequests;
use tarn_linux::notifier::Notifier;
use tarn_linux::own_calls::OwnCalls;
use tarn_linux::threads::Looks;
use tarn_mirror::Nodes;
use tokio::sync::oneshot;

use super::returns::Events;
use super::tripwires::Tripwires;

/// The means to see how far a call has come, and to take one back.
pub(crate) struct Oversight {
    pub(super) filesystem: Arc<Filesystem>,
    pub(super) nodes: Arc<Nodes>,
    pub(super) notifier: Arc<Notifier>,
    pub(super) own_calls: Arc<OwnCalls>,
    pub(crate) looks: Arc<Looks>,
    pub(crate) missing_requests: MissingRequests,
    pub(super) events: Arc<Events>,
    pub(super) tripwires: Tripwires,
    /// For each file's call, the look at its next bytes, if its last piece was answered without that.
    pub(super) late_looks: Mutex<BTreeMap<Ino, LateLook>>,
}

pub(super) struct LateLook {
    /// How many bytes the call had still to send as the look began.
    pub(super) rest: u64,
    pub(super) is_good: oneshot::Receiver<()>,
}

impl Oversight {
    pub(crate) fn new(
        filesystem: Arc<Filesystem>,
        nodes: Arc<Nodes>,
        notifier: Arc<Notifier>,
        own_calls: Arc<OwnCalls>,
    ) -> Self {
        let (looks, missing_requests, events, tripwires, late_looks) = Default::default();
        Self {
            filesystem,
            nodes,
            notifier,
            own_calls,
            looks,
            missing_requests,
            events,
            tripwires,
            late_looks,
        }
    }
}
