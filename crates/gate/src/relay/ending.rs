//! What the end of a run waits for among its connections.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::{TaskTracker, TaskTrackerToken};

#[derive(Default)]
pub(crate) struct Ending {
    pub(super) command_ended: CancellationToken,
    pub(super) no_members: CancellationToken,
    relays: TaskTracker,
    /// The connections that the command may have used, and whose relays have yet to begin.
    coming: TaskTracker,
    /// The relays that may hold what members had sent when the command ended.
    owing: TaskTracker,
    /// Those that are no longer waited for, since their peers do not read.
    stalled: TaskTracker,
    /// Those among them whose members have finished a stream, of which the kernel lacks a part.
    pub(super) holding: TaskTracker,
}

/// One relay's part in that.
pub(crate) struct Duty {
    pub(super) ending: Arc<Ending>,
    place: Mutex<TaskTrackerToken>,
    debt: Mutex<Option<TaskTrackerToken>>,
}

impl Ending {
    /// Counts as a relay while it is held, since a member may write and exit before its relay has begun.
    pub(crate) fn coming_relay(&self) -> impl Send + use<> {
        (self.relays.token(), (!self.command_ended.is_cancelled()).then(|| self.coming.token()))
    }

    pub(crate) fn new_relay(self: &Arc<Self>) -> Duty {
        let may_owe = !self.command_ended.is_cancelled() || !self.coming.is_empty();
        let (place, debt) = (self.relays.token(), may_owe.then(|| self.owing.token()));
        Duty { ending: self.clone(), place: place.into(), debt: debt.into() }
    }

    /// Waits until all that has been sent by now would outlive the keeper, or its peer has stalled.
    pub(crate) async fn after_command(&self) {
        self.command_ended.cancel();
        outlast(&self.coming).await;
        outlast(&self.owing).await;
    }

    /// Waits until each relay has ended, or its peer has stalled.
    pub(crate) async fn after_members(&self) {
        self.no_members.cancel();
        outlast(&self.relays).await;
    }

    pub(crate) fn has_stalled_peers(&self) -> bool {
        !self.stalled.is_empty()
    }

    pub(crate) fn holds_a_finished_stream(&self) -> bool {
        !self.holding.is_empty()
    }

    pub(crate) async fn outlast_stalled_peers(&self) {
        outlast(&self.stalled).await;
    }
}

impl Duty {
    /// The command's status need not wait for this relay.
    pub(super) fn discharge(&self) {
        self.debt.lock().take();
    }

    pub(super) fn note_stall(&self) {
        *self.place.lock() = self.ending.stalled.token();
        self.discharge();
    }
}

async fn outlast(tasks: &TaskTracker) {
    tasks.close();
    tasks.wait().await;
}
