//! The promises, and the tally for each.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::history::{Channel, Fault, History, Operation, Outcome, SECOND, SURVEYOR};

const EXAMPLES_KEPT: usize = 8;

/// The first five are Tarn's five promises. The README spells out each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum Promise {
    Durable,
    Visible,
    Intact,
    Fenced,
    NoDivergence,
    Exclusive,
    Appends,
    Directories,
    Moves,
    Links,
    Permissions,
    Published,
    Rejoins,
    Batches,
    RunsHold,
    RunsEnd,
    RunsDeliver,
    Imports,
    Forks,
    History,
    Quotas,
    Watched,
    Undisturbed,
    Sound,
    DamageReported,
}

const PROMISES: [(Promise, &str); 25] = [
    (Promise::Durable, "1. What fsync or close confirmed survives crashes"),
    (Promise::Visible, "2. Confirmed changes are seen; renames are atomic"),
    (Promise::Intact, "3. No missing, foreign or torn bytes"),
    (Promise::Fenced, "4. A lapsed writer gets no false success"),
    (Promise::NoDivergence, "5. No divergence without the store"),
    (Promise::Exclusive, "O_EXCL, locks and renames have one winner"),
    (Promise::Appends, "O_APPEND loses and overlaps nothing"),
    (Promise::Directories, "Listings and directory mtimes are fresh"),
    (Promise::Moves, "Moves of directories make no loop and lose nothing"),
    (Promise::Links, "Link counts are right"),
    (Promise::Permissions, "A new mode or owner holds on every mount"),
    (Promise::Published, "No incomplete file replaces a saved one"),
    (Promise::Rejoins, "With --rejoin, a lapsed mount writes again"),
    (Promise::Batches, "tarn batch succeeds only once its work is durable"),
    (Promise::RunsHold, "A run tells of no close that can be lost"),
    (Promise::RunsEnd, "A lapse ends a run, with 125"),
    (Promise::RunsDeliver, "A sound run delivers all, in order, and its status"),
    (Promise::Imports, "An import is whole or absent"),
    (Promise::Forks, "A fork has all that was confirmed, and stays whole"),
    (Promise::History, "A point stays whole while it is kept"),
    (Promise::Quotas, "A quota counts exactly what survived"),
    (Promise::Watched, "tarn watch reports every confirmed change"),
    (Promise::Undisturbed, "Unaffected mounts see no errors; nothing hangs"),
    (Promise::Sound, "fsck passes"),
    (Promise::DamageReported, "Damaged objects give errors, and are named"),
];

#[derive(Default, Serialize)]
pub(crate) struct Tally {
    pub checks: u64,
    pub violations: u64,
    examples: Vec<String>,
}

#[derive(Serialize)]
pub(crate) struct Verdict {
    operations: usize,
    changes: usize,
    fsyncs: usize,
    /// In the median second.
    usual_changes: usize,
    usual_fsyncs: usize,
    errors: usize,
    sessions: usize,
    seconds: i64,
    longest_wait_seconds: f64,
    /// Among the calls that no fault would have excused from failing.
    longest_unexcused_wait_seconds: f64,
    /// Among the calls on mounts that no fault struck meanwhile.
    pub(super) longest_healthy_call_seconds: f64,
    /// Rejoins by command and new mounts, for each kill, pause, cut or outage.
    pub(super) operators_actions_per_fault: f64,
    /// For each kind of stall, the longest operation on the mounts that it did not strike.
    seconds_beside_stalls: BTreeMap<String, f64>,
    faults: BTreeMap<String, usize>,
    /// For each way out of a run, the closes that it told of, and those that it should not have.
    pub channels: BTreeMap<String, Tally>,
    pub promises: BTreeMap<Promise, Tally>,
}

impl Verdict {
    pub(super) fn new(history: &History) -> Self {
        let operations = &history.operations;
        let count = |test: fn(&Operation) -> bool| operations.iter().filter(|it| test(it)).count();
        let load = || operations.iter().filter(|operation| operation.node() != SURVEYOR);
        let first = load().map(|operation| operation.start).min().unwrap_or(0);
        let last = load().map(|operation| operation.end).max().unwrap_or(0);
        let calls = operations.iter().filter(|it| !history.is_run(it));
        let longest = calls.map(|operation| operation.end - operation.start).max();
        let harms = Vec::from_iter(history.faults.iter().filter(|fault| fault.is_harm()));
        let is_healthy = |it: &&Operation| {
            let is_struck = |fault: &&Fault| fault.strikes(it) && fault.touches(it.start, it.end);
            !history.is_run(it) && !harms.iter().any(is_struck)
        };
        let longest_healthy = load().filter(is_healthy).map(|it| it.end - it.start).max();
        let actions = history.faults.iter().filter(|fault| fault.is_operators()).count();
        let injected = harms.iter().filter(|it| it.is_injected());
        let is_change = |it: &Operation| it.succeeded() && it.action.is_change();
        let is_fsync = |it: &Operation| it.succeeded() && it.action.is_fsync();
        let usual = |test: fn(&Operation) -> bool| {
            let mut seconds = vec![0; ((last - first) / SECOND + 1) as usize];
            load()
                .filter(|it| test(it))
                .for_each(|it| seconds[((it.end - first) / SECOND) as usize] += 1);
            seconds.sort_unstable();
            seconds[seconds.len() / 2]
        };
        let mut faults = BTreeMap::new();
        for fault in &history.faults {
            *faults.entry(fault.label.clone()).or_default() += 1;
        }
        Self {
            operations: operations.len(),
            changes: count(is_change),
            fsyncs: count(is_fsync),
            usual_changes: usual(is_change),
            usual_fsyncs: usual(is_fsync),
            errors: count(|it| matches!(it.outcome, Outcome::Failed(_))),
            sessions: history.sessions.len(),
            seconds: (last - first) / SECOND,
            longest_wait_seconds: longest.unwrap_or(0) as f64 / SECOND as f64,
            longest_unexcused_wait_seconds: 0.0,
            longest_healthy_call_seconds: longest_healthy.unwrap_or(0) as f64 / SECOND as f64,
            operators_actions_per_fault: actions as f64 / injected.count().max(1) as f64,
            seconds_beside_stalls: BTreeMap::new(),
            faults,
            channels: BTreeMap::new(),
            promises: PROMISES.iter().map(|(promise, _)| (*promise, Tally::default())).collect(),
        }
    }

    /// Counts one check towards each of `promises`.
    pub(super) fn check(
        &mut self,
        promises: &[Promise],
        kept: bool,
        evidence: impl Fn() -> String,
    ) {
        for promise in promises {
            let tally = self.promises.entry(*promise).or_default();
            tally.checks += 1;
            tally.violations += u64::from(!kept);
            if !kept && tally.examples.len() < EXAMPLES_KEPT {
                tally.examples.push(evidence());
            }
        }
    }

    pub(super) fn note_telling(&mut self, channel: Channel, kept: bool) {
        let tally = self.channels.entry(format!("{channel:?}")).or_default();
        tally.checks += 1;
        tally.violations += u64::from(!kept);
    }

    pub(super) fn note_unexcused(&mut self, operation: &Operation) {
        let seconds = (operation.end - operation.start) as f64 / SECOND as f64;
        self.longest_unexcused_wait_seconds = self.longest_unexcused_wait_seconds.max(seconds);
    }

    pub(super) fn note_beside_stall(&mut self, stall: &Fault, operation: &Operation) {
        let longest = self.seconds_beside_stalls.entry(stall.label.clone()).or_default();
        *longest = longest.max((operation.end - operation.start) as f64 / SECOND as f64);
    }

    pub(crate) fn broken(&self) -> Vec<Promise> {
        let broken = self.promises.iter().filter(|(_, tally)| tally.violations > 0);
        broken.map(|(promise, _)| *promise).collect()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operations, changes, fsyncs, errors, sessions, seconds, .. } = self;
        writeln!(
            out,
            "{operations} operations in {seconds} s on {sessions} mounts: {changes} changes, \
             {fsyncs} fsyncs, {errors} errors, longest wait {:.1} s ({:.1} s with no excuse)",
            self.longest_wait_seconds, self.longest_unexcused_wait_seconds
        )?;
        writeln!(
            out,
            "each second: {} changes and {} fsyncs on average, {} and {} in the median one",
            *changes as i64 / seconds.max(&1),
            *fsyncs as i64 / seconds.max(&1),
            self.usual_changes,
            self.usual_fsyncs
        )?;
        writeln!(
            out,
            "operators' actions for each fault: {:.2}; longest call on a healthy mount: {:.1} s",
            self.operators_actions_per_fault, self.longest_healthy_call_seconds
        )?;
        for (label, count) in &self.faults {
            write!(out, "{count:>6} x {label}")?;
            match self.seconds_beside_stalls.get(label) {
                Some(seconds) => writeln!(out, ": the others waited up to {seconds:.1} s")?,
                None => writeln!(out)?,
            }
        }
        for (promise, title) in PROMISES {
            let Tally { checks, violations, .. } = self.promises[&promise];
            let word = match (checks, violations) {
                (0, _) => "untested",
                (_, 0) => "kept",
                _ => "BROKEN",
            };
            writeln!(out, "{word:<9}{title:<52}{checks:>9} checks {violations:>6} violations")?;
        }
        for (channel, Tally { checks, violations, .. }) in &self.channels {
            let word = if *violations == 0 { "held" } else { "LEAKED" };
            writeln!(out, "{word:<9}{channel:<52}{checks:>9} closes {violations:>6} leaks")?;
        }
        for (promise, tally) in &self.promises {
            for example in &tally.examples {
                writeln!(out, "{promise:?}: {}", example.replace('\n', "\n    "))?;
            }
        }
        Ok(())
    }
}
