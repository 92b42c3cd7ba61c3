//! Keeping an inode unchanged between the two tries of a call that has been sent back to the kernel.
//!
//! The kernel starts a call again only once, so that call would fail if it met another change.
//!
//! A second try looks like any other call by its user. So the inode is kept until that user's calls on it pause.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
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
/// How many looks make a pause.
const PAUSE_LOOKS: usize = 4;

/// A node, and the user whose call on it has been sent back.
type Claimant = (NodeId, u32);

#[derive(Default)]
pub(super) struct Reservations(Mutex<HashMap<Claimant, Arc<Kept>>>);

struct Kept {
    _reservation: Reservation,
    /// How many more looks it waits for a call.
    looks_left: AtomicUsize,
}

impl Reservations {
    pub(super) fn keep(&'static self, claimant: Claimant, reservation: Reservation) {
        let kept = Arc::new(Kept { _reservation: reservation, looks_left: LOOKS_MAX.into() });
        let watched = Arc::downgrade(&kept);
        let _earlier = self.0.lock().insert(claimant, kept);
        tokio::spawn(async move {
            for _ in 0..LOOKS_MAX {
                sleep(LOOK_INTERVAL).await;
                if watched.upgrade().is_none_or(|it| it.looks_left.fetch_sub(1, SeqCst) == 1) {
                    break;
                }
            }
            let is_watched = |it: &Arc<Kept>| Weak::as_ptr(&watched) == Arc::as_ptr(it);
            if self.0.lock().get(&claimant).is_some_and(is_watched) {
                self.end(claimant);
            }
        });
    }

    /// Notes the end of a call that may have been the second try.
    pub(super) fn note_call(&self, claimant: Claimant) {
        if let Some(kept) = self.0.lock().get(&claimant) {
            kept.looks_left.store(PAUSE_LOOKS, SeqCst);
        }
    }

    /// Returns whether there was one.
    pub(super) fn end(&self, claimant: Claimant) -> bool {
        // It is dropped after the table's lock, since that takes the mount's.
        let kept = self.0.lock().remove(&claimant);
        kept.is_some()
    }
}
