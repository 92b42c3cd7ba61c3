//! What other mounts keep changing, and is not worth caching.
//!
//! Withdrawing an open file's attributes takes some ticks of the kernel's clock, and its lease
//! cannot move meanwhile. That would limit a hot file to some 60 changes a second. Withdrawing a
//! name from a busy directory can take the rest of that name's life.

use std::collections::BTreeMap;
use std::time::Duration;

use tarn_format::{Ino, Key};
use tarn_host::Moment;

const MEMORY: Duration = Duration::from_secs(2);
/// While it lasts no name is withdrawn, so nothing renews it.
const CROWD_MEMORY: Duration = Duration::from_secs(10);

/// Until when each key or directory counts.
#[derive(Default)]
pub(super) struct Contended {
    recalled: BTreeMap<Key, Moment>,
    crowded: BTreeMap<Ino, Moment>,
}

impl Contended {
    pub(super) fn note(&mut self, recalled: Key, now: Moment) {
        self.recalled.insert(recalled, now + MEMORY);
    }

    /// Whether `file` has been recalled lately, or the `name` by which it was just found has.
    pub(super) fn includes(&mut self, file: Ino, name: Option<&Key>, now: Moment) -> bool {
        let counts = |key: &Key| self.recalled.get(key).is_some_and(|until| now < *until);
        let (is_replaced, is_changed) = (name.is_some_and(counts), counts(&Key::first_of(file)));
        if is_replaced {
            self.note(Key::first_of(file), now);
        }
        is_replaced || is_changed
    }

    /// Notes that a cached name in `directory` has had to be withdrawn.
    pub(super) fn note_crowded(&mut self, directory: Ino, now: Moment) {
        self.crowded.insert(directory, now + CROWD_MEMORY);
    }

    pub(super) fn is_crowded(&self, directory: Ino, now: Moment) -> bool {
        self.crowded.get(&directory).is_some_and(|until| now < *until)
    }

    pub(super) fn purge(&mut self, now: Moment) {
        self.recalled.retain(|_, until| now < *until);
        self.crowded.retain(|_, until| now < *until);
    }
}
