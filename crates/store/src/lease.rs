//! Keeping a mount that has stalled from storing files' bytes when it wakes, perhaps after a purge.
//!
//! A request can take effect for as long as its signature lasts. So a PUT leaves only if the mount's write lease still holds
//! *after* the signature has been dated, and a purge need only wait until signatures from within that lease have expired.

use std::sync::Arc;

use bytes::Bytes;
use tarn_format::{Kinship, ObjectId};
use tarn_host::{HostRef, Moment};
use tokio::sync::watch;

/// Until when a process may send files' bytes and names to the store.
pub struct Lease {
    host: HostRef,
    /// A command has none.
    end: watch::Sender<Option<Moment>>,
}

/// While this exists, such writes need the lease.
pub struct LeaseInForce(Arc<Lease>);

impl Lease {
    pub(crate) fn new(host: HostRef) -> Arc<Self> {
        Arc::new(Self { host, end: watch::Sender::new(None) })
    }

    /// Puts it in force, as one that has run out.
    pub fn enforce(self: &Arc<Self>) -> LeaseInForce {
        self.end.send_replace(Some(Moment::default()));
        LeaseInForce(self.clone())
    }

    /// Has it last until `end` at least, if it is in force.
    pub fn extend(&self, end: Moment) {
        self.end.send_modify(|known| *known = known.map(|known| known.max(end)));
    }

    /// Whether a write of `body` to `key` can hold anything that a purge removes, and so needs it.
    pub fn covers(key: &str, body: &Bytes) -> bool {
        !body.is_empty()
            && (ObjectId::parse(key).is_some() || Kinship::parse_adopted(key).is_some())
    }

    /// Whether such a write may leave now.
    pub fn holds(&self) -> bool {
        self.end.borrow().is_none_or(|end| self.host.now() < end)
    }

    /// Waits until a write of `body` to `key` may leave.
    pub(crate) async fn admit(&self, key: &str, body: &Bytes) {
        let mut changes = self.end.subscribe();
        while !self.holds() && Self::covers(key, body) {
            changes.changed().await.expect("the sender is ours");
        }
    }
}

impl Drop for LeaseInForce {
    fn drop(&mut self) {
        self.0.end.send_replace(None);
    }
}
