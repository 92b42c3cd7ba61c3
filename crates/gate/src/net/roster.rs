//! A list to which each guest adds something for as long as it stays.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub(super) struct Roster<T>(Mutex<Vec<Weak<T>>>);

impl<T> Default for Roster<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> Roster<T> {
    /// It is listed until the result is dropped.
    pub(super) fn add(&self, item: T) -> Arc<T> {
        let (item, mut items) = (Arc::new(item), self.0.lock());
        items.retain(|it| it.strong_count() > 0);
        items.push(Arc::downgrade(&item));
        item
    }

    pub(super) fn all(&self) -> Vec<T> {
        self.0.lock().iter().filter_map(Weak::upgrade).map(Arc::unwrap_or_clone).collect()
    }
}
