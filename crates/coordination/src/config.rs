//! What a mount is given, and the durations that its volume's mounts agree on.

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
    /// Whether the store takes this mount's writes. If not it is a *visitor*, which only reads.
    pub may_store: bool,
    /// The way to the other mounts.
    pub network: Arc<dyn Network>,
    /// The caches below.
    pub cache: CacheConfig,
}

impl Setup {
    /// Frees `items` in the background, a few at a time. A fold lets go of tens of thousands, and
    /// freeing those at once would hold up every operation for tens of milliseconds.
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

/// The protocol's durations. They are constants because every mount must use the same ones.
#[derive(Debug)]
pub struct Timing;

impl Timing {
    /// How long a swap of the head entitles mounts to answer from cache, and so how long a silent
    /// mount holds up the others.
    pub const VALIDITY: Duration = Duration::from_secs(2);
    /// How long a writer survives with no renewal.
    pub const LEASE: Duration = Duration::from_secs(30);

    /// Added to every wait for another machine's clock, which may run slower than ours.
    pub(crate) const DRIFT: Duration = Duration::from_millis(50);
    /// How often a steward whose mounts are in use swaps the head.
    pub(crate) const RENEWAL: Duration = Duration::from_millis(750);
    /// How often an idle steward does, only to keep the lease.
    pub(crate) const IDLE_RENEWAL: Duration = Duration::from_secs(6);
    /// How often a mount that is in use asks for more validity.
    pub(crate) const HEARTBEAT: Duration = Duration::from_millis(400);
    /// How often an idle mount renews its lease. It is well within [`Self::PATIENCE`], so that an
    /// idle steward notices a cut, and shows that it is alive, before the mount gives up on it.
    pub(crate) const IDLE_HEARTBEAT: Duration = Duration::from_secs(1);
    /// How long after its last operation a mount counts as in use.
    pub(crate) const LINGER: Duration = Duration::from_secs(3);
    /// How long the head must stand still before a mount that gets no validity takes over.
    pub(crate) const PATIENCE: Duration = Duration::from_millis(1250);
    /// How long a mount may leave a question unanswered before it is suspended.
    pub(crate) const GRACE: Duration = Duration::from_millis(1500);
    /// A delay of up to this much says nothing about a process or a network.
    pub(crate) const HICCUP: Duration = Duration::from_millis(500);
    /// How long `mount` keeps trying a store, or a live steward, that does not answer.
    pub(crate) const FIRST_CONTACT: Duration = Duration::from_secs(4);
    /// How long it waits for its turn at a store that is throttling.
    pub(crate) const TURN: Duration = Duration::from_secs(120);
    /// How long changes that nobody has synced stay in memory alone.
    pub(crate) const FLUSH: Duration = Duration::from_secs(1);
}
