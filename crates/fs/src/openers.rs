//! Which inodes the members of runs have open, and which the other programs have.

use std::collections::{BTreeMap, BTreeSet};

use tarn_coordination::{Party, Spell};
use tarn_format::Ino;

use crate::Handle;

#[derive(Default)]
pub(crate) struct Openers {
    /// The handles that members have opened.
    of_members: BTreeMap<Handle, Spell>,
    counts: BTreeMap<Ino, Counts>,
    /// The directories that both have open.
    pub(crate) shared_directories: BTreeSet<Ino>,
    /// The same for files.
    pub(crate) shared_files: BTreeSet<Ino>,
    /// How many handles outsiders have on directories.
    pub(crate) outsiders_directories: isize,
    /// The handles on which runs and batches were begun, which count for neither.
    of_runs: BTreeSet<Handle>,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    members: isize,
    outsiders: isize,
    last_spell: Option<Spell>,
}

impl Openers {
    pub(crate) fn add(&mut self, handle: Handle, inode: (Ino, bool), opener: Party) {
        if let Party::Member(spell) = opener {
            self.of_members.insert(handle, spell);
            self.counts.entry(inode.0).or_default().last_spell = Some(spell);
        }
        self.count(inode, opener.is_member(), 1);
    }

    pub(crate) fn remove(&mut self, handle: Handle, inode: (Ino, bool)) {
        if !self.of_runs.remove(&handle) {
            let is_member = self.of_members.remove(&handle).is_some();
            self.count(inode, is_member, -1);
        }
    }

    pub(crate) fn note_run(&mut self, handle: Handle, directory: Ino) {
        self.remove(handle, (directory, true));
        self.of_runs.insert(handle);
    }

    fn count(&mut self, (ino, is_directory): (Ino, bool), is_member: bool, change: isize) {
        let counts = self.counts.entry(ino).or_default();
        *if is_member { &mut counts.members } else { &mut counts.outsiders } += change;
        let shared =
            if is_directory { &mut self.shared_directories } else { &mut self.shared_files };
        match counts.members > 0 && counts.outsiders > 0 {
            true => shared.insert(ino),
            false => shared.remove(&ino),
        };
        if is_directory && !is_member {
            self.outsiders_directories += change;
        }
        if (counts.members, counts.outsiders) == (0, 0) {
            self.counts.remove(&ino);
        }
    }

    /// `None` unless a member has opened `handle`.
    pub(crate) fn spell_of(&self, handle: Handle) -> Option<Spell> {
        self.of_members.get(&handle).copied()
    }

    /// That of the member that opened `ino` last, unless it is open in no run, or outside one too.
    pub(crate) fn spell_of_all(&self, ino: Ino) -> Option<Spell> {
        self.counts.get(&ino).filter(|counts| counts.outsiders == 0)?.last_spell
    }

    pub(crate) fn inodes_of_outsiders(&self) -> impl Iterator<Item = Ino> {
        self.counts.iter().filter(|(_, counts)| counts.outsiders > 0).map(|(ino, _)| *ino)
    }

    pub(crate) fn has_outsider(&self, ino: Ino) -> bool {
        self.counts.get(&ino).is_some_and(|counts| counts.outsiders > 0)
    }
}
