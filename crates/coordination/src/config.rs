//! What a mount is given.

use std::sync::Arc;
use std::time::Duration;

use tarn_chunks::CacheConfig;
use tarn_host::{HostRef, Network};
use tarn_store::Store;

/// Everything that a mount needs from outside.
#[derive(Clone)]
pub struct Setup {
    /// The machine.
    pub host: HostRef,
    /// The volume's objects.
    pub store: Store,
    /// Whether the store accepts this mount's writes. If it does not, this is a *read-only mount*.
    pub may_store: bool,
    /// Whether this is a command that joins the volume for one task. Nobody is waiting for its files, so
    /// it replaces a steward only once it has seen the head stand still.
    pub is_errand: bool,
    /// Whether it gives a stalled steward its lease, if no other machine can have that one's last changes. Only a command
    /// that is to end that mount does not.
    pub outwaits_stalls: bool,
    /// The way to the other mounts.
    pub network: Arc<dyn Network>,
    /// The sizes and location of the mount's caches.
    pub cache: CacheConfig,
}

impl Setup {
    /// Frees `items` in the background, a few at a time. A checkpoint lets go of tens of thousands,
    /// and freeing those at once would hold up every operation for tens of milliseconds.
    pub(crate) fn discard(&self, items: impl Iterator<Item: Send> + Send + 'static) {
        self.host.spawn(Box::pin(async {
            for _ in items {
                tokio::task::coop::consume_budget().await;
            }
        }));
    }

    /// Between half of `duration` and all of it, so that mounts do not move in step.
    pub(crate) fn jittered(&self, duration: Duration) -> Duration {
        duration / 2 + duration * (self.host.random() % 512) as u32 / 1024
    }

    /// A jittered pause of `usual`, or a longer one while the store is throttling.
    pub(crate) fn backed_off(&self, usual: Duration) -> Duration {
        self.jittered(usual.max(self.store.pushback()))
    }
}
