//! Each user's share of a kind of thread, so that none can take them all.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Thread;

pub(crate) struct Shares {
    size: usize,
    /// The callers that cannot be seen have one between them.
    users: Mutex<BTreeMap<Option<u32>, Weak<Semaphore>>>,
}

impl Shares {
    pub(crate) const fn of(size: usize) -> Self {
        Self { size, users: Mutex::new(BTreeMap::new()) }
    }

    /// Waits for a place in the share of `thread`'s user.
    pub(crate) async fn take(&self, thread: Thread) -> OwnedSemaphorePermit {
        self.take_for(thread.process().map(|process| process.user)).await
    }

    /// The same, if there is one now.
    pub(crate) fn try_take(&self, thread: Thread) -> Option<OwnedSemaphorePermit> {
        self.share_of(thread.process().map(|process| process.user)).try_acquire_owned().ok()
    }

    pub(crate) async fn take_for(&self, user: Option<u32>) -> OwnedSemaphorePermit {
        self.share_of(user).acquire_owned().await.expect("a share is never closed")
    }

    fn share_of(&self, user: Option<u32>) -> Arc<Semaphore> {
        let mut users = self.users.lock();
        users.get(&user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.size));
            users.retain(|_, share| share.strong_count() > 0);
            users.insert(user, Arc::downgrade(&share));
            share
        })
    }
}
