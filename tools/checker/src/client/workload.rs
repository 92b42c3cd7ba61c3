//! Chooses what each thread does next.
//!
//! The tree has one area for each node. Half of a node's changes go to its own area, so that
//! leases settle; the rest, and most reads, go to areas drawn with a heavy skew, so that they move.

mod drafts;
mod logs;
mod pace;
mod races;
mod variety;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use fastrand::Rng;

use super::calls::Caller;
use crate::history::{Action, Appending, Commit, EntryKind, Lock, Manner, Outcome, SECOND, now};
pub(super) use pace::Pace;

/// Logs and pools of names start afresh this often. That keeps logs short, and keeps one change
/// of unknown outcome from excusing every later answer about its name.
const GENERATION: i64 = 10 * SECOND;
/// All nodes race to create the name of the current interval.
const CLAIM_INTERVAL: i64 = SECOND / 4;
/// All threads of a huddle start together, this often.
const HUDDLE_INTERVAL: i64 = SECOND / 10;
/// A resting thread looks this often whether it is to stop.
const NAP: Duration = Duration::from_secs(1);
/// Name, slots and slot size. No size is a whole number of pages, so writes straddle them.
const OVERWRITTEN: [(&str, u64, u64); 4] =
    [("tiny", 1, 96), ("crowded", 6, 1_008), ("straddling", 3, 5_008), ("medium", 2, 140_016)];
const LARGE_SIZE: u64 = (2 << 20) + 300_016;

pub(super) struct Workload {
    node: u32,
    nodes: u32,
    /// Whether it changes nothing that another node changes too.
    is_apart: bool,
    random: Rng,
    running: Arc<AtomicBool>,
}

impl Workload {
    pub(super) fn new(node: u32, nodes: u32, is_apart: bool, random: Rng) -> Self {
        Self { node, nodes, is_apart, random, running: Arc::new(true.into()) }
    }

    /// Rests grow with the number of nodes, so among hundreds one would outlast the wait for a hung program.
    pub(super) fn resting_only_while(self, running: Arc<AtomicBool>) -> Self {
        Self { running, ..self }
    }

    /// Whether the next step writes, its area, and a recent generation of that area.
    fn choose_place(&mut self) -> (bool, String, String) {
        let is_writer = self.node < self.nodes;
        let writing = is_writer && self.random.bool();
        let at_home = is_writer && self.random.f64() < if writing { 0.5 } else { 0.1 };
        let area =
            if at_home || (writing && self.is_apart) { self.node } else { self.skewed(self.nodes) };
        let area = format!("area{area}");
        let age = if writing { 0 } else { i64::from(self.skewed(4)) };
        let recent = format!("{area}/generation{}", now() / GENERATION - age);
        (writing, area, recent)
    }

    pub(super) fn everyday(&mut self, caller: &mut Caller) {
        let (writing, area, recent) = self.choose_place();
        match self.random.u32(0..100) {
            0..20 => self.overwrite(caller, &area, writing),
            20..32 => self.replace(caller, &area, writing),
            32..42 => self.append(caller, &recent, writing),
            42..48 => self.stamp(caller, &area, writing),
            48..54 => self.claim(caller, writing && !self.is_apart),
            54..66 => self.move_token(caller, &recent, writing),
            _ => self.churn_names(caller, &recent, writing),
        }
        self.rest(10);
    }

    /// Every mount at once in one directory, where the kernel's locks meet the leases.
    pub(super) fn crowding(&mut self, caller: &mut Caller) {
        let (writing, ..) = self.choose_place();
        self.churn_names(caller, &format!("crowd/generation{}", now() / SECOND / 2), writing);
        self.rest(10);
    }

    /// For seconds on end, makes only calls that a table can answer. So it goes on while its daemon is paused.
    pub(super) fn staring(&mut self, caller: &mut Caller) {
        let (area, generation) = (self.skewed(self.nodes), now() / GENERATION);
        let path = format!("area{area}/generation{generation}/names/File{}", self.random.u32(..4));
        for _ in (0..500).take_while(|_| now() / GENERATION == generation) {
            caller.call(&path, Action::STAT);
            self.rest(20);
        }
    }

    /// A mount's threads at once in a directory that is theirs alone, so the kernel may cache it.
    pub(super) fn huddling(&mut self, caller: &mut Caller) {
        let directory = format!("area{}/generation{}/huddle", self.node, now() / GENERATION);
        let path = format!("{directory}/{}", self.random.u32(..16));
        let (kind, commit) = (EntryKind::Directory, Commit::Bare);
        for change in [Action::Create { kind, commit }, Action::Remove { kind, commit }] {
            caller.call(&path, change);
            for _ in 0..3 {
                caller.call(&directory, Action::STAT);
            }
        }
        thread::sleep(Duration::from_micros((HUDDLE_INTERVAL - now() % HUDDLE_INTERVAL) as u64));
    }

    /// Reads, overwrites and closes a file that no other mount looks at.
    pub(super) fn closing(&mut self, caller: &mut Caller) {
        let path = format!("closed{}/file{}", self.node, self.random.u32(..8));
        caller.call(&path, Action::Read(Manner::Plain));
        let (commit, closing_dups) = (Commit::Close, false);
        caller.call(&path, Action::Overwrite { slot: 0, size: 1_008, commit, closing_dups });
    }

    /// Multi-megabyte writes and reads, at about the same total rate for any number of nodes.
    pub(super) fn bulk(&mut self, caller: &mut Caller) {
        let area = if self.is_apart { self.node } else { self.skewed(self.nodes.min(4)) };
        let path = format!("area{area}/large");
        if self.random.bool() {
            let (commit, closing_dups) = (self.file_commit(), self.random.bool());
            caller
                .call(&path, Action::Overwrite { slot: 0, size: LARGE_SIZE, commit, closing_dups });
        } else {
            caller.read_twice(&path);
        }
        self.rest(600 * u64::from(self.nodes));
    }

    /// Only one thread of a process may do this, because fcntl locks belong to the process.
    pub(super) fn locking(&mut self, caller: &mut Caller) {
        let counter = if self.is_apart { self.node } else { self.skewed(self.nodes.max(2)) };
        let lock = if counter % 2 == 1 { Lock::Flock } else { Lock::Fcntl };
        let action =
            Action::Update { slot: 0, size: 64, lock, mapped: false, commit: Commit::Fsync };
        caller.call(&format!("locked/counter{counter}"), action);
        self.rest(40 * u64::from(self.nodes));
    }

    fn overwrite(&mut self, caller: &mut Caller, area: &str, writing: bool) {
        let (name, slots, size) = OVERWRITTEN[self.random.usize(..OVERWRITTEN.len())];
        let path = format!("{area}/{name}");
        if writing {
            let (slot, commit) = (self.random.u64(..slots), self.file_commit());
            caller.call(
                &path,
                Action::Overwrite { slot, size, commit, closing_dups: self.random.bool() },
            );
        } else {
            caller.read_twice(&path);
        }
    }

    fn replace(&mut self, caller: &mut Caller, area: &str, writing: bool) {
        let path = format!("{area}/replaced{}", self.skewed(2));
        let (size, commit) = (16 * self.random.u64(1..1_000), self.name_commit());
        caller.call(&path, if writing { Action::Replace { size, commit } } else { Action::READ });
    }

    fn append(&mut self, caller: &mut Caller, recent: &str, writing: bool) {
        let action = match writing {
            true => Action::Append {
                size: 16 * self.random.u64(1..400),
                commit: self.file_commit(),
                style: Appending::Plain,
            },
            false if self.random.bool() => Action::READ,
            false => Action::STAT,
        };
        caller.call(&format!("{recent}/log"), action);
    }

    fn stamp(&mut self, caller: &mut Caller, area: &str, writing: bool) {
        let action =
            if writing { Action::Stamp { commit: self.file_commit() } } else { Action::STAT };
        caller.call(&format!("{area}/stamped"), action);
    }

    fn claim(&mut self, caller: &mut Caller, writing: bool) {
        let time = now();
        let path = format!("claims/generation{}/{}", time / GENERATION, time / CLAIM_INTERVAL);
        caller.call(&path, if writing { Action::Claim { size: 32 } } else { Action::READ });
    }

    /// Tokens are planted in one directory, and whoever gets there first renames each into
    /// another. Listings of both ends show a token that is in both or in neither.
    fn move_token(&mut self, caller: &mut Caller, recent: &str, writing: bool) {
        let from = format!("{recent}/planted");
        let to = format!("moved/{}", recent.replace('/', "-"));
        let listing = caller.call(&from, Action::List);
        if !writing {
            caller.call(&to, Action::List);
            caller.call(&from, Action::List);
        } else if let Outcome::Names(tokens) = listing
            && let Some(token) = tokens.iter().min()
            && self.random.u32(..4) > 0
        {
            let action = Action::Move { to: format!("{to}/{token}"), commit: self.name_commit() };
            caller.call(&format!("{from}/{token}"), action);
        } else {
            let action = Action::Create { kind: EntryKind::File, commit: self.file_commit() };
            caller.call(&format!("{from}/token{:016x}", self.random.u64(..)), action);
        }
    }

    /// A small pool of names comes and goes, so that cached entries, and cached absences, go stale.
    fn churn_names(&mut self, caller: &mut Caller, recent: &str, writing: bool) {
        let directory = format!("{recent}/names");
        for _ in 0..4 {
            let kind = [EntryKind::File, EntryKind::Directory, EntryKind::Symlink];
            let kind = kind[self.random.usize(..kind.len())];
            let path = format!("{directory}/{kind:?}{}", self.random.u32(..4));
            match (writing, self.random.u32(..4)) {
                (true, 0 | 1) => {
                    let is_file = kind == EntryKind::File;
                    let commit = if is_file { self.file_commit() } else { self.name_commit() };
                    caller.call(&path, Action::Create { kind, commit })
                }
                (true, _) => {
                    caller.call(&path, Action::Remove { kind, commit: self.name_commit() })
                }
                (false, 0) => caller.call(&directory, Action::List),
                (false, 1) => caller.call(&directory, Action::STAT),
                (false, _) => caller.call(&path, Action::STAT),
            };
        }
    }

    fn file_commit(&mut self) -> Commit {
        if self.random.bool() { Commit::Fsync } else { Commit::Close }
    }

    fn name_commit(&mut self) -> Commit {
        if self.random.u32(..3) == 0 { Commit::Fsync } else { Commit::Bare }
    }

    /// A number below `count`, with the likelihood of `n` falling roughly as `1 / (n + 1)`.
    fn skewed(&mut self, count: u32) -> u32 {
        (f64::from(count + 1).powf(self.random.f64()) as u32 - 1).min(count - 1)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.random.usize(..choices.len())].clone()
    }

    fn rest(&mut self, milliseconds_max: u64) {
        let mut left = Duration::from_millis(self.random.u64(..=milliseconds_max));
        while left > NAP && self.running.load(Ordering::Relaxed) {
            thread::sleep(NAP);
            left -= NAP;
        }
        thread::sleep(left.min(NAP));
    }
}
