//! What clients asked, what they were told, and which faults struck meanwhile.
//!
//! A history is a set of files of JSON lines. It is all that the judge ever sees.

mod action;
pub(crate) mod content;
mod hearing;
mod load;
mod recorder;
mod saving;

use std::fmt;
use std::sync::LazyLock;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::history::content::Stretch;
pub(crate) use action::{
    Action, Appending, CONTESTED, Commit, DRAFTS, EntryKind, Gate, Lock, Manner, Mode, NESTED,
    PROGRAMS, PUBLISHED, Shrink, WRITTEN,
};
pub(crate) use hearing::{Channel, Errand, Hearing, SIGNS, Sign};
pub(crate) use load::{History, parent, split};
pub(crate) use recorder::Recorder;

/// Microseconds since the Unix epoch.
pub(crate) type Time = i64;
pub(crate) const SECOND: Time = 1_000_000;

/// The node that reads the whole volume from a cold mount after the others have gone.
pub(crate) const SURVEYOR: u32 = 999;

/// For a machine whose wall clock was set wrong on purpose, by a known number of seconds.
static CLOCK_AHEAD: LazyLock<Time> = LazyLock::new(|| {
    let seconds = std::env::var("TARN_CHECKER_CLOCK_AHEAD").unwrap_or("0".into());
    seconds.parse::<Time>().expect("TARN_CHECKER_CLOCK_AHEAD is a number of seconds") * SECOND
});

pub(crate) fn now() -> Time {
    let wall = SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is past 1970");
    wall.as_micros() as Time - *CLOCK_AHEAD
}

/// One mount of one node, from `tarn mount` until its daemon ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SessionId {
    pub node: u32,
    pub number: u32,
}

/// Names an operation, and the bytes that it writes. In decimal: node, session, sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct OperationId(pub u64);

impl OperationId {
    const PER_SESSION: u64 = 1_000_000_000;
    const SESSIONS_PER_NODE: u64 = 10_000;
    const FIRST_IN_BATCHES: u64 = Self::PER_SESSION / 2;
    const PER_BATCH: u64 = 10_000;
    pub(crate) const BATCHES_PER_SESSION: u64 = Self::FIRST_IN_BATCHES / Self::PER_BATCH;
    /// Every id is below this, and every real time in nanoseconds is above it.
    pub(crate) const LIMIT: u64 = 1_000 * Self::SESSIONS_PER_NODE * Self::PER_SESSION;

    pub(crate) fn new(session: SessionId, sequence: u64) -> Self {
        let session = u64::from(session.node) * Self::SESSIONS_PER_NODE + u64::from(session.number);
        Self(session * Self::PER_SESSION + sequence)
    }

    /// The id of a session's `number`th batch. Its members' operations have those that follow.
    pub(crate) fn of_batch(session: SessionId, number: u64) -> Self {
        Self::new(session, Self::FIRST_IN_BATCHES + number * Self::PER_BATCH)
    }

    /// The batch in which this operation ran, if any.
    pub(crate) fn batch(self) -> Option<Self> {
        let is_in_batch = self.0 % Self::PER_SESSION >= Self::FIRST_IN_BATCHES;
        is_in_batch.then_some(Self(self.0 - self.0 % Self::PER_BATCH))
    }

    pub(crate) fn session(self) -> SessionId {
        let session = self.0 / Self::PER_SESSION;
        SessionId {
            node: (session / Self::SESSIONS_PER_NODE) as u32,
            number: (session % Self::SESSIONS_PER_NODE) as u32,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Done,
    /// `EEXIST` or `ENOTEMPTY`, so nothing changed.
    Exists,
    /// `ENOENT`, so nothing changed.
    Absent,
    /// `EACCES`.
    Denied,
    Contents(Vec<Stretch>),
    Attributes {
        size: u64,
        modified_ns: u64,
        links: u64,
    },
    Names(Vec<String>),
    /// Any other error. A change may or may not take effect, now or later.
    Failed(String),
    /// The caller was killed first. The same holds.
    Unfinished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub(crate) enum FaultKind {
    /// The daemon was killed.
    Kill,
    /// The daemon was killed, and another took over its mount. That excuses only the errors of the calls and the open files
    /// that it caught, and the loss of their unsaved writes.
    Replacement,
    /// Such a kill lost writes, and its mount refused changes until this ended. That excuses those errors, and no loss.
    Stop,
    /// The daemon was stopped for a while.
    Pause,
    /// The nodes lost the network, wholly or in part.
    Cut,
    /// The nodes lost the store, and kept their peers.
    StoreCut,
    /// A pause or a cut within the lease, of nodes whose changes conflict with nobody's. They must
    /// come back by themselves, so it excuses no error.
    Stall,
    /// The store answered nobody.
    Outage,
    /// The store that has the head answered nobody. A fast log still took commits.
    HeadOutage,
    /// A fork or a snapshot was being made, whose survey is recorded as having run meanwhile. Like a
    /// crash it may lack unsaved changes, and it excuses no error.
    Fork,
    /// A stored object was damaged.
    Damage,
    /// Anything that excuses no error and no loss: a flaky store, a paused caller, cleanup, an upgrade.
    Nuisance,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fault {
    pub kind: FaultKind,
    /// What the report counts it as.
    pub label: String,
    /// The nodes that it was aimed at. An outage strikes all.
    pub nodes: Vec<u32>,
    /// No effect came before this.
    pub began: Time,
    /// It was certainly in force from here until `ended`.
    pub in_force: Time,
    pub ended: Time,
}

impl Fault {
    /// The label of a `tarn rejoin`, after which a mount goes on although it may have lost its last changes.
    pub(crate) const REJOIN: &str = "`tarn rejoin`";
    /// That of a stop which `tarn rejoin` has ended, no sooner than [`Self::STOP_TRIAL`] after it was in force.
    pub(crate) const STOP: &str = "stop until `tarn rejoin`";
    pub(crate) const STOP_TRIAL: Time = SECOND / 2;
    /// That of one that has ended by itself.
    pub(crate) const BRIEF_STOP: &str = "stop until the runs had ended";
    /// That of the end of a mount that has died or stays lapsed, and is then mounted again.
    pub(crate) const REMOUNT: &str = "kill of a mount that had failed for good";
    /// That of the kill that ends every history.
    pub(crate) const FINAL_KILL: &str = "kill at the end";
    pub(crate) const INFERRED_KILL: &str = "kill, inferred from a history that stops";
    /// A fault is recorded as ended just before it is undone, and retries take a moment to notice.
    const AFTERMATH: Time = 2 * SECOND;

    /// Whether it is what an operator had to do about an earlier fault.
    pub(crate) fn is_operators(&self) -> bool {
        [Self::REJOIN, Self::STOP, Self::REMOUNT].contains(&&*self.label)
    }

    /// Whether the nemesis has chosen it.
    pub(crate) fn is_injected(&self) -> bool {
        !self.is_operators()
            && ![Self::BRIEF_STOP, Self::FINAL_KILL, Self::INFERRED_KILL].contains(&&*self.label)
    }

    /// Whether it takes a mount, a link or the store away from the load.
    pub(crate) fn is_harm(&self) -> bool {
        !matches!(self.kind, FaultKind::Fork | FaultKind::Damage | FaultKind::Nuisance)
    }

    pub(crate) fn strikes(&self, operation: &Operation) -> bool {
        matches!(self.kind, FaultKind::Outage | FaultKind::HeadOutage | FaultKind::Fork)
            || self.nodes.contains(&operation.node())
    }

    pub(crate) fn touches(&self, from: Time, until: Time) -> bool {
        self.began <= until && from <= self.ended + Self::AFTERMATH
    }
}

/// A check made on the spot, because it needs more than a mount's answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Subject {
    Fsck,
    /// No process crashed, hung or resisted SIGKILL.
    Process,
    /// Damage that failed a read was named in the log and found by fsck.
    Damage,
    /// An interrupted import left the whole volume or none.
    Import,
    /// A fork stayed as it was made.
    Fork,
    /// A point stayed as it was made, or a rollback brought it back.
    Point,
    /// A quota left exactly the room that it should.
    Quota,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inspection {
    pub subject: Subject,
    pub passed: bool,
    pub detail: String,
}

/// A path that `tarn watch` reported. `ready` and `rescan` are recorded as the root.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub session: SessionId,
    pub at: Time,
    pub path: String,
}

/// One line of a history file.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Event {
    Began { id: OperationId, at: Time, path: String, action: Action },
    Ended { id: OperationId, at: Time, outcome: Outcome },
    Fault(Fault),
    Inspection(Inspection),
    Notice(Notice),
    Hearing(Hearing),
}

/// A `Began` joined with its `Ended`.
#[derive(Clone, Debug)]
pub(crate) struct Operation {
    pub id: OperationId,
    pub start: Time,
    /// If unfinished, the last sign of life from its session.
    pub end: Time,
    pub path: String,
    pub action: Action,
    pub outcome: Outcome,
    /// Its own close or fsync told the caller that the change will survive a crash.
    pub confirmed: bool,
    /// That, or a later call on the same mount answered for it.
    pub saved: bool,
    /// From when every mount must show it, if it is saved. That is when it returned, unless its
    /// mount stalled before answering for it: the others do not wait for a change that is unsaved.
    pub owed_from: Time,
}

impl Operation {
    /// Whether whatever starts at `time` must see it, whatever the faults.
    pub(crate) fn is_owed_at(&self, time: Time) -> bool {
        self.saved && self.owed_from < time
    }

    pub(crate) fn node(&self) -> u32 {
        self.id.session().node
    }

    /// The caller was told that the change was made.
    pub(crate) fn succeeded(&self) -> bool {
        matches!(self.outcome, Outcome::Done | Outcome::Contents(_))
    }

    /// The change was not refused, so it happened or may have.
    pub(crate) fn may_have_happened(&self) -> bool {
        !matches!(self.outcome, Outcome::Exists | Outcome::Absent)
    }

    pub(crate) fn overlaps(&self, other: &Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }

    /// The change took effect by this time, if ever.
    pub(crate) fn settled(&self) -> Time {
        if self.succeeded() { self.end } else { Time::MAX }
    }
}

/// Shows a time of day in UTC, as the mounts' logs do.
pub(crate) struct Clock(pub Time);

impl fmt::Display for Clock {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, micros) = (self.0 / SECOND, self.0 % SECOND);
        let (hour, minute) = (seconds / 3600 % 24, seconds / 60 % 60);
        write!(out, "{hour:02}:{minute:02}:{:02}.{micros:06}", seconds % 60)
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, start, end, path, action, outcome, .. } = self;
        let SessionId { node, number } = id.session();
        write!(out, "#{} node{node}-session{number} {}..{} ", id.0, Clock(*start), Clock(*end))?;
        write!(out, "{action:?} {path} -> {:.400}", format!("{outcome:?}"))
    }
}
