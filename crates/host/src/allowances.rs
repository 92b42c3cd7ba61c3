//! A semaphore for each of many holders, such as users, so that none can take all of something.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// It forgets the semaphores that are not in use.
pub struct Allowances<Holder> {
    size: usize,
    holders: Mutex<BTreeMap<Holder, Weak<Semaphore>>>,
}

impl<Holder: Ord> Allowances<Holder> {
    /// Each holder has `size` permits.
    pub const fn of(size: usize) -> Self {
        Self { size, holders: Mutex::new(BTreeMap::new()) }
    }

    /// That of `holder`.
    pub fn get(&self, holder: Holder) -> Arc<Semaphore> {
        let mut holders = self.holders.lock();
        holders.get(&holder).and_then(Weak::upgrade).unwrap_or_else(|| {
            let allowance = Arc::new(Semaphore::new(self.size));
            if holders.len().is_power_of_two() {
                holders.retain(|_, allowance| allowance.strong_count() > 0);
            }
            holders.insert(holder, Arc::downgrade(&allowance));
            allowance
        })
    }
}
