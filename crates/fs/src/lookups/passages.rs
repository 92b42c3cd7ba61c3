//! The directories and symbolic links that paths led through while another writer was absent.
//!
//! The kernel walks a path in many requests, and the last names only its own directory. A lost `mv` that
//! is made again during the walk would carry off whatever that request writes. Such a caller looks the same
//! as one that is working inside the moved directory, so both start again, which harms neither.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::{Ino, Key, WriterId};

use super::{LOOKUPS_MIN, Walker};

#[derive(Default)]
pub(super) struct Passages {
    newer: BTreeMap<Ino, Vec<Passage>>,
    older: BTreeMap<Ino, Vec<Passage>>,
}

/// One name by which an inode was found.
struct Passage {
    name: Key,
    absent: BTreeSet<WriterId>,
    /// Those who have started again since the name stopped leading to the inode.
    warned: BTreeSet<Walker>,
}

impl Passages {
    /// Notes that `name` leads to `ino`, and which writers may yet change that.
    pub(super) fn note(&mut self, ino: Ino, name: &Key, absent: BTreeSet<WriterId>) {
        let mut known = self.newer.remove(&ino).unwrap_or_default();
        known.extend(self.older.remove(&ino).into_iter().flatten());
        known.retain(|passage| passage.name != *name);
        if !absent.is_empty() {
            known.push(Passage { name: name.clone(), absent, warned: BTreeSet::new() });
        }
        if self.newer.len() >= LOOKUPS_MIN {
            self.older = std::mem::take(&mut self.newer);
        }
        if !known.is_empty() {
            self.newer.insert(ino, known);
        }
    }

    /// The names of `ino` that `walker` may have used, and that a writer which `is_back` may have taken.
    pub(super) fn in_doubt(
        &mut self,
        ino: Ino,
        walker: &Walker,
        is_back: impl Fn(WriterId) -> bool,
    ) -> Vec<Key> {
        let unwarned = self.to(ino).filter(|it| !it.warned.contains(walker));
        let doubted = unwarned.filter(|it| it.absent.iter().copied().any(&is_back));
        doubted.map(|it| it.name.clone()).collect()
    }

    pub(super) fn note_warned(&mut self, ino: Ino, name: &Key, walker: &Walker) {
        if let Some(passage) = self.to(ino).find(|it| it.name == *name) {
            passage.warned.insert(walker.clone());
        }
    }

    fn to(&mut self, ino: Ino) -> impl Iterator<Item = &mut Passage> {
        self.newer.get_mut(&ino).or(self.older.get_mut(&ino)).into_iter().flatten()
    }
}
