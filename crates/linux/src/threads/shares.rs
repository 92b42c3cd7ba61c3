//! Each user's share of a kind of thread, so that none can take them all.

use std::collections::BTreeMap;
use std::fs::File;
use std::iter::successors;
use std::os::fd::{AsRawFd, FromRawFd};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Thread;

/// There is a share for each `Holder`, which is usually a user. The callers that cannot be seen have one between them.
pub struct Shares<Holder = Option<u32>> {
    size: usize,
    holders: Mutex<BTreeMap<Holder, Weak<Semaphore>>>,
}

impl Shares {
    /// Waits for a place in the share of `thread`'s user.
    pub async fn take(&self, thread: Thread) -> OwnedSemaphorePermit {
        self.take_for(thread.process().map(|process| process.user)).await
    }

    /// The same, if there is one now.
    pub fn try_take(&self, thread: Thread) -> Option<OwnedSemaphorePermit> {
        self.try_take_for(thread.process().map(|process| process.user))
    }
}

impl<Holder: Ord> Shares<Holder> {
    /// Shares of `size` places each.
    pub const fn of(size: usize) -> Self {
        Self { size, holders: Mutex::new(BTreeMap::new()) }
    }

    /// Waits for a place in `holder`'s share.
    pub async fn take_for(&self, holder: Holder) -> OwnedSemaphorePermit {
        self.share_of(holder).acquire_owned().await.expect("a share is never closed")
    }

    /// The same, if there is one now.
    pub(crate) fn try_take_for(&self, holder: Holder) -> Option<OwnedSemaphorePermit> {
        self.share_of(holder).try_acquire_owned().ok()
    }

    fn share_of(&self, holder: Holder) -> Arc<Semaphore> {
        let mut holders = self.holders.lock();
        holders.get(&holder).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.size));
            holders.retain(|_, share| share.strong_count() > 0);
            holders.insert(holder, Arc::downgrade(&share));
            share
        })
    }
}

impl Thread {
    /// The user who made the outermost user namespace that it is in, unless that is root. All the ids of a
    /// rootless container belong to that user, and have one share between them.
    pub fn namespace_owner(self) -> Option<u32> {
        // On some kernels, this link too is locked while an `exec` closes files.
        if self.is_between_programs() || self.shares_user_namespace()? {
            return None;
        }
        let parent = |namespace: &File| {
            // SAFETY: it takes no argument, and gives a new descriptor.
            unsafe {
                let parent = libc::ioctl(namespace.as_raw_fd(), libc::NS_GET_PARENT);
                (parent >= 0).then(|| File::from_raw_fd(parent))
            }
        };
        // The last of these is the daemon's own.
        let lineage = Vec::from_iter(successors(File::open(self.path_of("ns/user")?).ok(), parent));
        let (outermost, mut owner) = (lineage.iter().nth_back(1)?, 0_u32);
        // SAFETY: it writes one user id, and leaves it alone if it fails.
        unsafe { libc::ioctl(outermost.as_raw_fd(), libc::NS_GET_OWNER_UID, &raw mut owner) };
        (owner != 0).then_some(owner)
    }
}
