//! A few files that all mounts keep looking at while they change: whatever a kernel has kept of
//! them is always about to be wrong.

use super::{Caller, GENERATION, Workload};
use crate::client::program;
use crate::history::{
    Action, Appending, Commit, EntryKind, Gate, Manner, Outcome, PROGRAMS, SECOND, now,
};

const RESIZED: &str = "races/rewritten";
/// A dozen pages and a little.
const PATCHED_SIZE: u64 = 50_000;
/// How often a directory that stays where it is gets looked at, before another is chosen.
const LOOKS_MAX: usize = 200;

impl Workload {
    /// Only one thread of a mount may do this, since nobody can run a file that its mount writes.
    pub(in crate::client) fn running(&mut self, caller: &mut Caller) {
        let in_place = self.random.bool();
        let name = if in_place { "patched" } else { "replaced" };
        let path = format!("{PROGRAMS}{name}{}", self.skewed(self.nodes.div_ceil(4)));
        let run = Action::Read(if program::CAN_RUN { Manner::Executed } else { Manner::Plain });
        let action = match (self.node < self.nodes && self.random.u32(..4) == 0, in_place) {
            (false, _) => run.clone(),
            (true, true) => {
                // After an fsync it would stay open.
                let commit = Commit::Close;
                Action::Overwrite { slot: 0, size: PATCHED_SIZE, commit, closing_dups: false }
            }
            (true, false) => {
                Action::Replace { size: 16 * self.random.u64(1..8_000), commit: self.name_commit() }
            }
        };
        caller.call(&path, action);
        caller.call(&path, run);
        self.rest(40 * u64::from(self.nodes));
    }

    pub(in crate::client) fn guarding(&mut self, caller: &mut Caller) {
        let (path, kind, gate) = self.choose_gate();
        if self.node < self.nodes && self.random.u32(..3) == 0 {
            let (admits, commit) = (self.random.bool(), self.name_commit());
            caller.call(&path, Action::Permit { kind, gate, admits, commit });
        }
        caller.call(&path, Action::Knock(kind));
        self.rest(10 * u64::from(self.nodes));
    }

    pub(in crate::client) fn knocking(&mut self, caller: &mut Caller) {
        let (path, kind, _) = self.choose_gate();
        caller.call(&path, Action::Knock(kind));
        self.rest(1);
    }

    /// Only one thread of a mount may do this, since the `chmod` must come from the last writer.
    pub(in crate::client) fn linking(&mut self, caller: &mut Caller) {
        let path = format!("linked{}/gates/program{:016x}", self.node, self.random.u64(..));
        let (kind, gate, commit) = (EntryKind::File, Gate::Mode, Commit::Close);
        caller.call(&path, Action::Permit { kind, gate, admits: true, commit });
        self.rest(20 * u64::from(self.nodes));
    }

    /// Plants a directory, or moves the one that every `stalking` thread is looking at.
    pub(in crate::client) fn fleeing(&mut self, caller: &mut Caller) {
        let commit = self.name_commit();
        if let Some((source, to)) = find_quarry(caller) {
            self.rest(100);
            caller.call(&source, Action::Move { to, commit });
        } else {
            let path = format!("{}/token{:016x}", lair(), self.random.u64(..));
            caller.call(&path, Action::Create { kind: EntryKind::Directory, commit });
        }
        self.rest(40 * u64::from(self.nodes));
    }

    /// Uses a directory's name so often that the kernel has nearly always cached it when it moves.
    pub(in crate::client) fn stalking(&mut self, caller: &mut Caller) {
        let Some((source, target)) = find_quarry(caller) else { return self.rest(20) };
        let look = Action::Stat(self.pick(&[Manner::Located, Manner::Located, Manner::Plain]));
        for _ in 0..LOOKS_MAX {
            if matches!(caller.call(&source, look.clone()), Outcome::Absent | Outcome::Failed(_)) {
                break;
            }
            self.rest(2);
        }
        caller.call(&target, look.clone());
        caller.call(&source, look);
    }

    /// As with `rewriting`, no other thread of this mount may touch the file.
    pub(in crate::client) fn resizing(&mut self, caller: &mut Caller) {
        self.rewrite(caller, RESIZED);
        self.chasing(caller);
        self.rest(30 * u64::from(self.nodes));
    }

    pub(in crate::client) fn chasing(&mut self, caller: &mut Caller) {
        let manner =
            self.pick(&[Manner::Held, Manner::Spliced, Manner::SplicedBlindly, Manner::Shrinking]);
        caller.call(RESIZED, Action::Read(manner));
        self.rest(1);
    }

    pub(in crate::client) fn chasing_growth(&mut self, caller: &mut Caller) {
        let action = if self.node < self.nodes && self.random.u32(..10) == 0 {
            Action::Append {
                size: 16 * self.random.u64(1..400),
                commit: self.file_commit(),
                style: Appending::Plain,
            }
        } else {
            Action::Read(self.pick(&[
                Manner::Held,
                Manner::Spliced,
                Manner::SplicedBlindly,
                Manner::Mapped,
            ]))
        };
        caller.call(&format!("races/generation{}/log", now() / SECOND / 2), action);
        self.rest(2);
    }

    fn choose_gate(&mut self) -> (String, EntryKind, Gate) {
        let kind = self.pick(&[EntryKind::File, EntryKind::Directory]);
        let gate = self.pick(&[Gate::Mode, Gate::Owner]);
        (format!("races/generation{}/gates/{kind:?}{gate:?}", now() / GENERATION), kind, gate)
    }
}

fn lair() -> String {
    format!("stalked/generation{}/planted", now() / GENERATION)
}

/// The directory that is to be moved next, and where it will go.
fn find_quarry(caller: &mut Caller) -> Option<(String, String)> {
    let lair = lair();
    let Outcome::Names(tokens) = caller.call(&lair, Action::List) else { return None };
    let source = format!("{lair}/{}", tokens.iter().min()?);
    Some((source.clone(), source.replace("planted", "fled")))
}
