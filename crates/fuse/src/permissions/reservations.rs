//! Keeping an inode unchanged between the two tries of a call that has been sent back to the kernel.
//!
//! The kernel starts a call again only once, so that call would fail if it met another change.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tarn_fs::Reservation;
use tokio::time::sleep;

use crate::dentry::NodeId;

const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// A call on a descriptor never comes back, and nothing shows which those are. Other mounts must have the inode
/// before the steward thinks this one slow. Looks are counted, so that a daemon that is starved loses no call.
const LOOKS_MAX: usize = 25;

/// A node, and the user whose call on it has been sent back.
type Claimant = (NodeId, u32);

#[derive(Default)]
pub(super) struct Reservations(Mutex<HashMap<Claimant, Arc<Reservation>>>);

impl Reservations {
    pub(super) fn keep(&'static self, claimant: Claimant, reservation: Reservation) {
        let reservation = Arc::new(reservation);
        let kept = Arc::downgrade(&reservation);
        let _earlier = self.0.lock().insert(claimant, reservation);
        tokio::spawn(async move {
            for _ in 0..LOOKS_MAX {
                sleep(LOOK_INTERVAL).await;
            }
            if self.0.lock().get(&claimant).is_some_and(|it| Weak::as_ptr(&kept) == Arc::as_ptr(it))
            {
                self.end(claimant);
            }
        });
    }

    pub(super) fn end(&self, claimant: Claimant) {
        // It is dropped after the table's lock, since that takes the mount's.
        let _reservation = self.0.lock().remove(&claimant);
    }
}
