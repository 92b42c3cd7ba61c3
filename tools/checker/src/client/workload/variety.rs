//! The rarer calls: attributes, hard links, moves of directories, truncation and mappings.

use super::{Caller, GENERATION, OVERWRITTEN, Workload};
use crate::history::{
    Action, CONTESTED, Commit, EntryKind, Lock, Manner, NESTED, Outcome, Shrink, now,
};

/// Three pages and a little.
const MAPPED_SIZE: u64 = 12_304;

impl Workload {
    pub(in crate::client) fn varied(&mut self, caller: &mut Caller) {
        let (writing, area, recent) = self.choose_place();
        let contested = format!("{CONTESTED}{}", recent.rsplit('/').next().unwrap_or_default());
        match self.random.u32(0..100) {
            0..15 => self.label(caller, &area, writing),
            15..35 => self.link(caller, &recent, writing),
            35..55 => self.shelve(caller, &recent, writing),
            55..63 => self.nest(caller, &contested, writing),
            63..73 => self.race_rmdir(caller, &contested, writing),
            _ if writing => self.change_otherwise(caller, &area),
            _ => self.look_otherwise(caller, &area, &recent),
        }
        self.rest(10 + 2 * u64::from(self.nodes));
    }

    /// Only one thread of a mount may do this: its others would rightly see the file empty.
    pub(in crate::client) fn rewriting(&mut self, caller: &mut Caller) {
        let (writing, area, _) = self.choose_place();
        let path = format!("{area}/rewritten");
        if writing {
            self.rewrite(caller, &path);
        } else {
            caller.call(&path, Action::Read(Manner::Shrinking));
            caller.call(&path, Action::Read(Manner::Shrinking));
        }
        self.rest(20 * u64::from(self.nodes));
    }

    pub(super) fn rewrite(&mut self, caller: &mut Caller, path: &str) {
        let size = 16 * (1 + u64::from(self.skewed(20_000)));
        let hole = if self.random.bool() { 16 * self.random.u64(..1_000) } else { 0 };
        let shrink = self.pick(&[Shrink::OnOpen, Shrink::Truncate, Shrink::Punch]);
        caller.call(path, Action::Rewrite { size, hole, shrink, commit: self.file_commit() });
    }

    /// Stores through a mapping, and locks ranges that share a page.
    pub(in crate::client) fn sharing(&mut self, caller: &mut Caller) {
        if self.random.bool() {
            let path = format!("locked/mapped{}", self.skewed(self.nodes.div_ceil(3)));
            let (lock, mapped, commit) = (Lock::Flock, self.random.u32(..4) > 0, Commit::Fsync);
            caller.call(&path, Action::Update { slot: 0, size: MAPPED_SIZE, lock, mapped, commit });
        } else {
            let (slot, lock, commit) =
                (self.random.u64(..4), Lock::OpenDescription, self.file_commit());
            caller.call(
                "locked/ranges",
                Action::Update { slot, size: 1_008, lock, mapped: false, commit },
            );
        }
        self.rest(40 * u64::from(self.nodes));
    }

    pub(in crate::client) fn lingering(&mut self, caller: &mut Caller) {
        let path = format!("area{}/replaced0", self.skewed(self.nodes));
        caller.call(&path, Action::Read(Manner::Lingering));
        self.rest(100);
    }

    fn label(&mut self, caller: &mut Caller, area: &str, writing: bool) {
        let (size, commit) = (
            16 * self.random.u64(1..100),
            self.pick(&[Commit::Bare, Commit::Close, Commit::Fsync]),
        );
        let action =
            if writing { Action::Label { size, commit } } else { Action::Read(Manner::Label) };
        caller.call(&format!("{area}/labelled"), action);
    }

    fn link(&mut self, caller: &mut Caller, recent: &str, writing: bool) {
        let (original, aliases) = (format!("{recent}/linked"), format!("{recent}/aliases"));
        let alias = format!("{aliases}/{}", self.random.u32(..3));
        let commit = self.name_commit();
        match (writing, self.random.u32(..5)) {
            (true, 0) => {
                let (commit, closing_dups) = (self.file_commit(), false);
                caller.call(
                    &original,
                    Action::Overwrite { slot: 0, size: 5_008, commit, closing_dups },
                )
            }
            (true, 1 | 2) => caller.call(&alias, Action::Link { from: original, commit }),
            (true, _) => caller.call(&alias, Action::Remove { kind: EntryKind::File, commit }),
            (false, 0) => caller.call(&aliases, self.pick(&[Action::List, Action::STAT])),
            (false, 1 | 2) => caller.call(&original, Action::Read(Manner::Alias(alias))),
            (false, _) => {
                caller.call(&original, self.pick(&[Action::STAT, Action::Stat(Manner::Held)]))
            }
        };
    }

    /// Directories are moved as tokens are, and looked up by name, which the kernel caches.
    fn shelve(&mut self, caller: &mut Caller, recent: &str, writing: bool) {
        let (from, to) =
            (format!("{recent}/unshelved"), format!("shelved/{}", recent.replace('/', "-")));
        let Outcome::Names(tokens) = caller.call(&from, Action::List) else {
            return self.plant(caller, &from, writing);
        };
        let Some(token) = tokens.iter().min() else { return self.plant(caller, &from, writing) };
        let (source, target) = (format!("{from}/{token}"), format!("{to}/{token}"));
        if writing {
            caller.call(&source, Action::Move { to: target, commit: self.name_commit() });
        } else {
            for path in [&source, &target, &from, &to, &source, &target, &source] {
                caller.call(path, Action::STAT);
                self.rest(10);
            }
        }
    }

    fn plant(&mut self, caller: &mut Caller, directory: &str, writing: bool) {
        if writing {
            let action = Action::Create { kind: EntryKind::Directory, commit: self.name_commit() };
            caller.call(&format!("{directory}/token{:016x}", self.random.u64(..)), action);
        }
    }

    fn nest(&mut self, caller: &mut Caller, contested: &str, writing: bool) {
        let nest = format!("{contested}/nest");
        let marker = format!("{nest}/{}/marker", self.pick(&["left", "right"]));
        let found = caller.call(&marker, Action::STAT) != Outcome::Absent;
        let moved = self.random.u8(..NESTED);
        let into = Some(self.random.u8(..NESTED)).filter(|into| *into != moved);
        let action = match (writing, found) {
            (false, _) => Action::Census,
            (true, false) => Action::BuildNest,
            (true, true) if self.random.u32(..4) == 0 => Action::Exchange,
            (true, true) => Action::Nest { moved, into },
        };
        caller.call(&nest, action);
    }

    /// If an rmdir wins against a create inside, a file goes that nobody removed.
    fn race_rmdir(&mut self, caller: &mut Caller, contested: &str, writing: bool) {
        let directory = format!("{contested}/dens/{}", self.skewed(self.nodes.div_ceil(4)));
        let (file, commit) = (format!("{directory}/file"), Commit::Bare);
        if !writing {
            caller.call(&file, Action::STAT);
        } else if self.random.bool() {
            caller.call(&directory, Action::Create { kind: EntryKind::Directory, commit });
            caller.call(&file, Action::Insert);
        } else {
            caller.call(&file, Action::Remove { kind: EntryKind::File, commit });
            caller.call(&directory, Action::Remove { kind: EntryKind::Directory, commit });
        }
    }

    /// Changes the everyday files in ways that the everyday work does not.
    fn change_otherwise(&mut self, caller: &mut Caller, area: &str) {
        let (name, slots, size) = self.pick(&OVERWRITTEN);
        if self.random.bool() {
            let (slot, commit) = (self.random.u64(..slots), Commit::Synchronous);
            caller.call(
                &format!("{area}/{name}"),
                Action::Overwrite { slot, size, commit, closing_dups: false },
            );
        } else {
            caller.call(&format!("{area}/stamped"), Action::Stamp { commit: Commit::Bare });
        }
    }

    fn look_otherwise(&mut self, caller: &mut Caller, area: &str, recent: &str) {
        let read = Action::Read(self.pick(&[Manner::Held, Manner::Spliced, Manner::Mapped]));
        let (path, action) = match self.random.u32(..8) {
            0 => (format!("{area}/stamped"), Action::Stat(Manner::Held)),
            1 => (format!("{recent}/log"), Action::Stat(Manner::Held)),
            2 => (format!("{recent}/log"), read),
            3 => ("locked/mapped0".into(), read),
            4 => (
                format!("area{}/generation{}/planted", self.skewed(self.nodes), now() / GENERATION),
                Action::STAT,
            ),
            // On a mount that never rewrites it, all threads may race to read a file that shrinks.
            5 if self.node >= self.nodes => {
                (format!("{area}/rewritten"), Action::Read(Manner::Held))
            }
            6 if self.node >= self.nodes => {
                (format!("{area}/rewritten"), Action::Read(Manner::Shrinking))
            }
            _ => (format!("{area}/{}", self.pick(&OVERWRITTEN).0), read),
        };
        caller.call(&path, action.clone());
        caller.call(&path, action);
    }
}
