//! Dividing a limited number of threads, so that no user can have them all.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(crate) struct Shares {
    places_each: usize,
    /// Users who are not known have one share between them.
    by_user: Mutex<BTreeMap<Option<u32>, Weak<Semaphore>>>,
}

impl Shares {
    pub(crate) const fn new(places_each: usize) -> Self {
        Self { places_each, by_user: Mutex::new(BTreeMap::new()) }
    }

    /// Waits for a place in `user`'s share.
    pub(crate) async fn take(&self, user: Option<u32>) -> OwnedSemaphorePermit {
        self.share_of(user).acquire_owned().await.expect("a share is never closed")
    }

    fn share_of(&self, user: Option<u32>) -> Arc<Semaphore> {
        let mut shares = self.by_user.lock();
        shares.get(&user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.places_each));
            shares.retain(|_, share| share.strong_count() > 0);
            shares.insert(user, Arc::downgrade(&share));
            share
        })
    }
}
