//! Changes of metadata at a steady rate, as in a busy workspace.

use std::thread;
use std::time::{Duration, Instant};

use super::{Caller, GENERATION, Workload};
use crate::history::{Action, Commit, EntryKind, Outcome, now};

/// A thread that a fault has held up for longer than this does not make up the rest.
const BACKLOG_MAX: Duration = Duration::from_secs(45);

/// When one thread's changes are due, however long its earlier ones took.
pub(in crate::client) struct Pace {
    interval: Duration,
    due: Instant,
}

impl Pace {
    pub(in crate::client) fn new(per_second: f64) -> Self {
        Self { interval: Duration::from_secs_f64(1.0 / per_second), due: Instant::now() }
    }

    fn call(&mut self, caller: &mut Caller, path: &str, action: Action) -> bool {
        self.due += self.interval + self.due.elapsed().saturating_sub(BACKLOG_MAX);
        thread::sleep(self.due.saturating_duration_since(Instant::now()));
        caller.call(path, action) == Outcome::Done
    }
}

impl Workload {
    /// Makes a name at home, moves it to a shared directory, and mostly removes it again.
    pub(in crate::client) fn paced(&mut self, caller: &mut Caller, pace: &mut Pace) {
        let (generation, commit) = (now() / GENERATION, Commit::Bare);
        let area =
            if self.random.bool() || self.is_apart { self.node } else { self.skewed(self.nodes) };
        let private = format!("area{}/generation{generation}/private", self.node);
        let shared = format!("area{area}/generation{generation}/shared");
        let token = format!("token{:016x}", self.random.u64(..));
        let (from, to) = (format!("{private}/{token}"), format!("{shared}/{token}"));
        let kind =
            if self.random.u32(..4) == 0 { EntryKind::Directory } else { EntryKind::Symlink };
        if pace.call(caller, &from, Action::Create { kind, commit })
            && pace.call(caller, &from, Action::Move { to: to.clone(), commit })
            && self.random.u32(..50) > 0
        {
            pace.call(caller, &to, Action::Remove { kind, commit });
        }
        let commit = if self.random.u32(..8) == 0 { Commit::Fsync } else { commit };
        pace.call(caller, &format!("area{}/stamped", self.node), Action::Stamp { commit });
        if self.random.u32(..50) == 0 {
            caller.call(&shared, Action::List);
        }
    }
}
