//! The truth: one directory and a few files, with all that they have been, and this mount's leases on them.

use std::collections::BTreeSet;

use tarn_format::{Attributes, Ino, Key, Kind, Part, Seat};
use tarn_fs::Stat;

use crate::volume::blank;

pub(super) const NAMES: usize = 3;
pub(super) const FILES: usize = 2;

/// Names and files go by their numbers.
#[derive(Clone, Copy, Debug)]
pub(super) enum Change {
    Touch(usize),
    Link(usize, usize),
    Unlink(usize),
    Rename(usize, usize),
}

#[derive(Clone, Copy, Default)]
pub(super) struct State {
    pub(super) names: [Option<usize>; NAMES],
    /// The revision in which each file last changed, and the directory.
    pub(super) times: [usize; FILES + 1],
}

pub(super) struct Volume {
    pub(super) history: Vec<State>,
    /// The latest revision in which each of those, and then each name, is known to some program to have changed.
    pub(super) known: [usize; FILES + 1 + NAMES],
    /// The same, whether or not any knows.
    pub(super) changed: [usize; FILES + 1 + NAMES],
    /// Which of them are not durable, each with its last durable revision.
    withheld: [Option<usize>; FILES + 1 + NAMES],
    /// The files on which this mount has leases, and the directory if it has those on its names.
    pub(super) leases: BTreeSet<usize>,
    pub(super) has_read_lease: bool,
}

/// The directory's number among the times.
pub(super) const DIRECTORY: usize = FILES;

pub(super) fn ino_of(number: usize) -> Ino {
    if number == DIRECTORY { Ino::ROOT } else { Ino(number as u64 + 2) }
}

pub(super) fn number_of(ino: Ino) -> usize {
    if ino == Ino::ROOT { DIRECTORY } else { ino.0 as usize - 2 }
}

/// The number of `name` in [`Volume::known`].
pub(super) fn fact_of(name: usize) -> usize {
    FILES + 1 + name
}

impl Volume {
    pub(super) fn new() -> Self {
        let history = vec![State { names: [Some(0), Some(1), None], ..State::default() }];
        let (known, changed, withheld, leases) = Default::default();
        Self { history, known, changed, withheld, leases, has_read_lease: true }
    }

    pub(super) fn now(&self) -> State {
        self.history[self.history.len() - 1]
    }

    pub(super) fn stat(&self, number: usize) -> Stat {
        let kind = if number == DIRECTORY { Kind::Directory } else { Kind::File };
        let modified = self.now().times[number] as _;
        Stat { ino: ino_of(number), attributes: Attributes { modified, ..blank(kind) } }
    }

    /// The facts that `change` would alter, which are none if it cannot be made.
    pub(super) fn facts_of(&self, change: Change) -> Vec<usize> {
        let names = self.now().names;
        match change {
            Change::Touch(file) => vec![file],
            Change::Link(name, _) if names[name].is_none() => vec![DIRECTORY, fact_of(name)],
            Change::Unlink(name) if names[name].is_some() => vec![DIRECTORY, fact_of(name)],
            Change::Rename(from, to) if names[from].is_some() && from != to => {
                vec![DIRECTORY, fact_of(from), fact_of(to)]
            }
            _ => Vec::new(),
        }
    }

    /// Makes a `change` that can be made, and returns its revision.
    pub(super) fn apply(&mut self, change: Change, is_withheld: bool) -> usize {
        let (mut state, revision) = (self.now(), self.history.len());
        for fact in self.facts_of(change) {
            if is_withheld {
                self.withheld[fact].get_or_insert(revision - 1);
            }
            self.changed[fact] = revision;
            state.times.get_mut(fact).into_iter().for_each(|time| *time = revision);
        }
        match change {
            Change::Touch(_) => {}
            Change::Link(name, file) => state.names[name] = Some(file),
            Change::Unlink(name) => state.names[name] = None,
            Change::Rename(from, to) => state.names[to] = state.names[from].take(),
        }
        self.history.push(state);
        revision
    }

    /// Some program has learnt of `facts` as they were in `revision`.
    pub(super) fn make_known(&mut self, facts: &[usize], revision: usize) {
        facts.iter().for_each(|fact| self.known[*fact] = self.known[*fact].max(revision));
    }

    pub(super) fn store(&mut self) {
        self.withheld = Default::default();
    }

    pub(super) fn is_withheld(&self, fact: usize) -> bool {
        self.withheld[fact].is_some()
    }

    /// The last revision of `fact` that an outsider may be shown.
    pub(super) fn last_durable(&self, fact: usize) -> usize {
        self.withheld[fact].unwrap_or(self.history.len() - 1)
    }
}

/// The key that holds `fact`.
pub(super) fn key_of(fact: usize) -> Key {
    match fact.checked_sub(fact_of(0)) {
        Some(name) => Key::new(Ino::ROOT, Part::Entry(&[name as u8 + b'a'])),
        None if fact == DIRECTORY => Key::new(Ino::ROOT, Part::Tally(Seat(0))),
        None => Key::first_of(ino_of(fact)),
    }
}
