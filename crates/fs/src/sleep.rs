//! Letting an idle mount fall asleep, even while programs sit in its directories.

use std::sync::Arc;
use std::time::Duration;

use tarn_coordination::Idleness;

use crate::batches::Batches;
use crate::context::Context;

/// Makes a mount dormant. Its next operation wakes it.
pub struct Sleep {
    context: Arc<Context>,
    batches: Arc<Batches>,
}

impl Sleep {
    pub(crate) fn new(context: Arc<Context>, batches: Arc<Batches>) -> Self {
        Self { context, batches }
    }

    /// Whether the mount has been `unused_for` so long, has nothing open or watched, and is the steward of no other.
    pub async fn is_due(&self, unused_for: Duration) -> bool {
        self.context.mount.is_sleepy(self.idleness(unused_for)).await
    }

    /// Returns whether the mount has fallen asleep, which it does unless it has been used since that [was due](Self::is_due).
    ///
    /// Programs must hold nothing but directories. If one of those is removed and reclaimed meanwhile, it gives ESTALE.
    pub async fn begin(&self, unused_for: Duration) -> bool {
        let mount = &self.context.mount;
        let has_begun = mount.fall_asleep(self.idleness(unused_for));
        mount.outlast_leaving().await;
        has_begun
    }

    /// The handle on which a batch or a run was begun is only its way to the mount.
    fn idleness(&self, unused_for: Duration) -> Idleness {
        Idleness { unused_for, spared: self.batches.count() }
    }
}
