//! Conditional writes that meet on one key.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The keys on which a conditional write has taken effect and has yet to be answered.
#[derive(Default)]
pub(crate) struct Rivals {
    busy_until: Mutex<HashMap<PathBuf, Instant>>,
}

impl Rivals {
    /// Occupies `object` until `answered_at`, unless a rival occupies it.
    pub(crate) fn occupy(&self, object: &Path, answered_at: Instant) -> bool {
        let (now, mut busy_until) = (Instant::now(), self.busy_until.lock());
        busy_until.retain(|_, until| *until > now);
        let is_free = !busy_until.contains_key(object);
        if is_free {
            busy_until.insert(object.to_owned(), answered_at);
        }
        is_free
    }
}
