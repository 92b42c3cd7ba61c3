//! What a suspended writer must be told when it resumes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tarn_format::{DurableBatch, Ino, Key, WriterId};

use crate::lane::RESUMPTION_GAP;
use crate::lease::leaves_no_trace;

/// Several times what a busy workspace removes in a lease. They must fit in one welcome.
const MISSED_KEYS_MAX: usize = 100_000;

/// The names that other mounts have removed during a writer's suspension. Such a
/// key can end as it began, so that writer's check of its premises would miss it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Missed {
    /// Where its lane was sealed, which says which of its suspensions this is about.
    last_slot: u64,
    /// The key of a directory's attributes stands for any of its names, which are too many to list.
    keys: BTreeSet<Key>,
}

impl Missed {
    pub(crate) fn since(last_slot: u64) -> Self {
        Self { last_slot, keys: BTreeSet::new() }
    }

    /// Whether this goes back to the suspension of a writer whose lane had reached `slot`. It does
    /// not if that lane has been opened and sealed again since, without its writer hearing of it.
    pub(crate) fn goes_back_to(&self, slot: u64) -> bool {
        self.last_slot < slot + RESUMPTION_GAP
    }

    /// Notes what writers other than `own` have published. Returns false if that is now too much to tell.
    pub(crate) fn note<'a>(
        &mut self,
        own: WriterId,
        published: impl IntoIterator<Item = &'a DurableBatch>,
    ) -> bool {
        let others = published.into_iter().filter(|it| it.batch.id.writer != own);
        let changes = others.flat_map(|durable| &durable.batch.changes);
        for (key, _) in changes.filter(|it| leaves_no_trace(it)) {
            if spares(&self.keys, key).is_some() {
                self.keys.insert(key.clone());
            }
        }
        self.keys.len() <= MISSED_KEYS_MAX || self.shrink_to(MISSED_KEYS_MAX / 2)
    }

    /// Stops listing the names of the directories that have most. Returns whether that is enough.
    fn shrink_to(&mut self, target: usize) -> bool {
        let mut counts = BTreeMap::<Ino, usize>::new();
        self.keys.iter().for_each(|key| *counts.entry(key.ino()).or_default() += 1);
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| Reverse(*count));
        let (mut left, mut unlisted) = (self.keys.len(), BTreeSet::new());
        for (directory, count) in counts {
            if left > target {
                left -= count - 1;
                unlisted.insert(directory);
            }
        }
        self.keys.retain(|key| !unlisted.contains(&key.ino()));
        self.keys.extend(unlisted.into_iter().map(Key::first_of));
        left <= target
    }

    pub(crate) fn bytes(&self) -> usize {
        self.keys.iter().map(|key| key.as_bytes().len()).sum()
    }

    pub(crate) fn into_keys(self) -> Vec<Key> {
        self.keys.into_iter().collect()
    }
}

/// Whether `name` has not been removed, by a list of missed `keys`. `None` if the list cannot say.
pub(crate) fn spares(keys: &BTreeSet<Key>, name: &Key) -> Option<bool> {
    let is_missed = keys.contains(name);
    (is_missed || !keys.contains(&Key::first_of(name.ino()))).then_some(!is_missed)
}

#[cfg(test)]
mod tests {
    use tarn_format::Part;

    use super::*;

    fn name(directory: u64, number: u32) -> Key {
        Key::new(Ino(directory), Part::Entry(number.to_string().as_bytes()))
    }

    #[test]
    fn a_shrunk_list_never_says_that_a_removed_name_was_spared() {
        let sizes = [(1, 2), (2, 50), (3, 5), (4, 1)];
        let names = sizes.iter().flat_map(|&(ino, size)| (0..size).map(move |it| name(ino, it)));
        let mut missed = Missed { last_slot: 0, keys: names.clone().collect() };
        assert!(missed.shrink_to(10));
        assert_eq!(spares(&missed.keys, &name(2, 99)), None);
        assert_eq!(spares(&missed.keys, &name(3, 99)), Some(true));
        assert!(!missed.shrink_to(3));
        assert!(names.into_iter().all(|name| spares(&missed.keys, &name) != Some(true)));
    }
}
