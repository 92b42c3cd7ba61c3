//! Letting an idle mount fall asleep, even while programs sit in its directories.

use std::sync::Arc;
use std::time::Duration;

use tarn_coordination::Idleness;

use crate::batches::Batches;
use crate::context::Context;
use crate::inode;

/// Makes a mount dormant. Its next operation wakes it.
pub struct Sleep {
    context: Arc<Context>,
    batches: Arc<Batches>,
}

impl Sleep {
    pub(crate) fn new(context: Arc<Context>, batches: Arc<Batches>) -> Self {
        Self { context, batches }
    }

    /// Whether the mount has been `unused_for` so long, has nothing open or watched, guards no loss, and is the steward of no other.
    pub async fn is_due(&self, unused_for: Duration) -> bool {
        let guards_a_loss = self.context.mount.keeps_register() && self.knows_of_loss().await;
        !guards_a_loss && self.context.mount.is_sleepy(self.idleness(unused_for)).await
    }

    /// To be called before this mount leaves, since the register may end with it. Wakes the sleepers that must keep it then.
    pub(crate) async fn hand_on_losses(&self) {
        if self.context.mount.is_watched_over() {
            self.context.mount.end_vigils(self.knows_of_loss().await).await;
        }
    }

    /// Whether any mount's file may still lack lost writes.
    async fn knows_of_loss(&self) -> bool {
        let mount = &self.context.mount;
        for (ino, versions) in mount.registration().known_losses() {
            let Ok(found) = mount.glimpse(|it| Ok(inode::load(it, ino))).await else { return true };
            if found.is_ok_and(|file| file.links > 0 && versions.include(file.version)) {
                return true;
            }
        }
        false
    }

    /// Returns whether the mount has fallen asleep, which it does unless it has been used since that [was due](Self::is_due).
    ///
    /// Programs must hold nothing but directories. If one of those is removed and reclaimed meanwhile, it gives ESTALE.
    pub async fn begin(&self, unused_for: Duration) -> bool {
        let mount = &self.context.mount;
        if self.knows_of_loss().await && !mount.keep_vigil().await {
            return false;
        }
        self.hand_on_losses().await;
        let has_begun = mount.fall_asleep(self.idleness(unused_for));
        mount.outlast_leaving().await;
        has_begun
    }

    /// The handle on which a batch or a run was begun is only its way to the mount.
    fn idleness(&self, unused_for: Duration) -> Idleness {
        Idleness { unused_for, spared: self.batches.count() }
    }
}
