//! Which handle's release ends a lock.
//!
//! The kernel names the owner of a `flock` or an `F_OFD_SETLK` after the address of its open file,
//! which the next open may reuse, and it sends RELEASE without waiting. So a new handle can lock
//! under the name of a dead one whose release is still to come. That release must end the dead
//! handle's locks, and only those. The same goes for a process's lock that is granted through a
//! descriptor which has been closed, while the process locks again through another.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rangemap::RangeSet;
use tarn_format::{Ino, LockFamily};
use tarn_fs::{Handle, LockRequest};

/// The kernel's name for an owner, and whether it uses `flock`.
pub(crate) type OwnerName = (u64, bool);

/// What has been locked in one file under one name.
#[derive(Default)]
pub(crate) struct Owner {
    /// What has been locked through each handle.
    lockers: Mutex<BTreeMap<Handle, RangeSet<u64>>>,
    /// How many releases there have been. Each holds this mutex while it unlocks.
    pub(crate) releases: tokio::sync::Mutex<u64>,
    /// The handle of each of its waits, and whether it has closed a descriptor of that handle since.
    waits: Mutex<Vec<(Handle, Weak<AtomicBool>)>>,
}

#[derive(Default)]
pub(crate) struct LockOwners(Mutex<BTreeMap<(Ino, OwnerName), Weak<Owner>>>);

impl LockOwners {
    /// The owner of `request`. It is remembered for as long as somebody holds the result.
    pub(crate) fn of(&self, ino: Ino, request: LockRequest) -> Arc<Owner> {
        self.named(ino, name_of(request))
    }

    pub(crate) fn named(&self, ino: Ino, name: OwnerName) -> Arc<Owner> {
        let (mut owners, key) = (self.0.lock(), (ino, name));
        owners.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            if owners.len().is_power_of_two() {
                owners.retain(|_, owner| owner.strong_count() > 0);
            }
            let owner = Arc::default();
            owners.insert(key, Arc::downgrade(&owner));
            owner
        })
    }

    /// Notes that `request` is about to unlock.
    pub(crate) fn note_unlock(&self, ino: Ino, request: LockRequest) {
        let owner = self.0.lock().get(&(ino, name_of(request))).and_then(Weak::upgrade);
        let Some(owner) = owner else { return };
        owner.lockers.lock().retain(|_, locked| {
            locked.remove(stretch_of(request));
            !locked.is_empty()
        });
    }

    /// Notes that the process which locks as `name` is closing a descriptor of `ino` that has `handle`.
    pub(crate) fn note_close(&self, ino: Ino, name: u64, handle: Handle) {
        let owner = self.0.lock().get(&(ino, (name, false))).and_then(Weak::upgrade);
        let Some(owner) = owner else { return };
        for (_, is_closed) in owner.waits.lock().iter().filter(|(through, _)| *through == handle) {
            is_closed.upgrade().inspect(|it| it.store(true, Ordering::SeqCst));
        }
    }

    /// Waits for the releases of `ino`'s locks that are under way.
    pub(crate) async fn await_releases(&self, ino: Ino) {
        let owners: Vec<_> = self
            .0
            .lock()
            .range((ino, (0, false))..=(ino, (u64::MAX, true)))
            .filter_map(|(_, owner)| owner.upgrade())
            .collect();
        for owner in owners {
            drop(owner.releases.lock().await);
        }
    }
}

impl Owner {
    /// Returns a flag that is set if this owner closes a descriptor of `handle` from now on.
    pub(crate) fn watch_for_close(&self, handle: Handle) -> Arc<AtomicBool> {
        let (is_closed, mut waits) = (Arc::default(), self.waits.lock());
        waits.retain(|(_, other)| other.strong_count() > 0);
        waits.push((handle, Arc::downgrade(&is_closed)));
        is_closed
    }

    /// Notes that `stretch` has been locked through `handle`.
    pub(crate) fn note_lock(&self, stretch: Range<u64>, handle: Handle) {
        self.lockers.lock().entry(handle).or_default().insert(stretch);
    }

    /// Forgets `handle`, and returns the stretches that its release unlocks: all that no other handle has locked.
    pub(crate) fn release(&self, handle: Handle) -> Vec<Range<u64>> {
        self.lockers.lock().remove(&handle);
        self.unclaimed(EVERYTHING)
    }

    /// The parts of `stretch` that no handle has locked.
    pub(crate) fn unclaimed(&self, stretch: Range<u64>) -> Vec<Range<u64>> {
        let lockers = self.lockers.lock();
        let locked = lockers.values().flat_map(RangeSet::iter).cloned();
        RangeSet::from_iter(locked).gaps(&stretch).collect()
    }
}

/// Every byte that can be locked.
pub(crate) const EVERYTHING: Range<u64> = 0..1 << 63;

pub(crate) fn name_of(request: LockRequest) -> OwnerName {
    (request.owner, request.family == LockFamily::Whole)
}

pub(crate) fn stretch_of(request: LockRequest) -> Range<u64> {
    request.first..request.last + 1
}
