//! Ties what the kernel of a cached mount may keep to the mount's leases (crates/mirror/README.md).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tarn_format::{Key, KeyRange};
use tarn_fs::Replica;
use tarn_host::Moment;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::KernelCache;
use crate::driver::Mirror;

/// Tells the mirror of each change, and of each lease that goes.
pub(super) struct Leases {
    mirror: Weak<Mirror>,
    /// When the read lease ends, in nanoseconds.
    end: AtomicU64,
    renewed: Notify,
    has_late_replies: Notify,
}

impl Leases {
    pub(super) fn new(mirror: &Arc<Mirror>) -> Self {
        Self {
            mirror: Arc::downgrade(mirror),
            end: 0.into(),
            renewed: Notify::new(),
            has_late_replies: Notify::new(),
        }
    }

    fn tell(&self, tell: impl FnOnce(&Mirror)) {
        let Some(mirror) = self.mirror.upgrade() else { return };
        tell(&mirror);
        if mirror.has_late_replies() {
            self.has_late_replies.notify_one();
        }
    }

    fn left_at(&self, Moment(now): Moment) -> Duration {
        Duration::from_nanos(self.end.load(SeqCst)).saturating_sub(now)
    }
}

impl Replica for Leases {
    fn void_key(&self, key: &Key) {
        self.tell(|mirror| mirror.void_key(key));
    }

    fn void_range(&self, range: &KeyRange) {
        self.tell(|mirror| mirror.void_range(range));
    }

    fn share_range(&self, range: &KeyRange) {
        self.tell(|mirror| mirror.share_range(range));
    }

    fn gap_around(&self, range: &KeyRange) -> KeyRange {
        self.mirror.upgrade().map_or(Key::everything(), |mirror| mirror.gap_around(range))
    }

    fn void_all(&self) {
        self.void_range(&Key::everything());
    }

    fn believe_until(&self, Moment(deadline): Moment) {
        self.end.store(deadline.as_nanos() as u64, SeqCst);
        self.renewed.notify_one();
    }
}

impl KernelCache {
    /// Whether the kernel may keep attributes, names and pages.
    pub(crate) fn is_cached(&self) -> bool {
        self.leases.is_some()
    }

    /// After this, whatever the kernel answers by itself is no older than this call. It never waits for another mount.
    pub(crate) async fn refresh(&self) {
        self.end_lives_with_lease();
        if self.mirror.has_late_replies() {
            Box::pin(self.mirror.outlast_late_replies()).await;
        }
    }

    /// A life counts from when its reply is taken, and stands still while the machine is suspended. So it can outlast the read lease.
    fn end_lives_with_lease(&self) {
        let now = || self.filesystem.begin_waiting().moment();
        if let Some(leases) = self.leases.as_ref().filter(|it| it.left_at(now()).is_zero()) {
            leases.tell(Mirror::end_all_lives);
        }
    }

    /// Withdraws doubtful names, and ends all lives with the read lease. It never ends on a cached mount.
    pub(crate) async fn watch_lives(&self) {
        let Some(leases) = &self.leases else { return };
        let follow_read_lease = async {
            loop {
                match leases.left_at(self.filesystem.begin_waiting().moment()) {
                    Duration::ZERO => {
                        self.end_lives_with_lease();
                        leases.renewed.notified().await;
                    }
                    left => sleep(left).await,
                }
            }
        };
        // A program outside a run may send no request that would see to these.
        let follow_late_replies = async {
            loop {
                leases.has_late_replies.notified().await;
                self.mirror.outlast_late_replies().await;
            }
        };
        tokio::join!(self.mirror.withdraw_doubtful_names(), follow_read_lease, follow_late_replies);
    }
}
