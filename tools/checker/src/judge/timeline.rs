//! What the recorded faults excuse, and what they put to the test.

use std::collections::HashMap;

use super::Promise;
use crate::history::{
    Action, Fault, FaultKind, History, Operation, Outcome, SECOND, SURVEYOR, SessionId, Time,
};

/// A 40 s pause, less the error in measuring one.
const LAPSING_PAUSE: Time = 39 * SECOND;
/// A 1 s pause, plus that error. A writer is not suspended for that.
const HARMLESS_PAUSE: Time = 3 * SECOND / 2;
/// A pause up to this long is well within a write lease.
const SHORT_PAUSE: Time = 28 * SECOND;
/// 10 s without the store, plus that error. Calls wait that long, and do not fail.
const SURVIVABLE_OUTAGE: Time = 11 * SECOND;
/// A daemon's other threads go on answering until the one that was sent SIGSTOP gets a processor.
const STOPPING: Time = 2 * SECOND;
/// How long a mount may take to resume after a pause.
const RESUMING: Time = 3 * SECOND;
/// A busy mount that a pause has lapsed has begun a call that fails by this long afterwards.
const LAPSE_SHOWING: Time = 10 * SECOND;

pub(super) struct Timeline<'a> {
    history: &'a History,
    /// All but the nuisances.
    faults: Vec<&'a Fault>,
    /// Each mount's failed operations.
    failures: HashMap<SessionId, Vec<&'a Operation>>,
}

impl<'a> Timeline<'a> {
    pub(super) fn new(history: &'a History) -> Self {
        let faults = history.faults.iter().filter(|fault| fault.kind != FaultKind::Nuisance);
        let mut failures = HashMap::<_, Vec<_>>::new();
        for it in history.operations.iter().filter(|it| matches!(it.outcome, Outcome::Failed(_))) {
            failures.entry(it.id.session()).or_default().push(it);
        }
        Self { history, faults: faults.collect(), failures }
    }

    /// Whether any fault touches this interval.
    pub(super) fn is_disturbed(&self, from: Time, until: Time) -> bool {
        self.faults.iter().any(|fault| fault.touches(from, until))
    }

    /// Whether a fault that is aimed at the operation's own mount touches this interval.
    pub(super) fn strikes_during(&self, operation: &Operation, from: Time, until: Time) -> bool {
        let lifetime = &self.history.sessions[&operation.id.session()];
        self.faults.iter().any(|fault| {
            fault.nodes.contains(&operation.node())
                && fault
                    .touches(from.max(lifetime.mounted), until.min(lifetime.last_seen + RESUMING))
        })
    }

    /// Whether a change that was never synced could have been lost in this interval. A fault on
    /// any node counts, since the caller cannot know which mount held the change.
    pub(super) fn may_have_lost(&self, from: Time, until: Time) -> bool {
        self.faults.iter().any(|fault| fault.touches(from, until) && !self.costs_only_time(fault))
    }

    /// Whether it is a short pause of one mount, with no other fault near it. All that the mount has
    /// returned is then on its way to another writer, if there is one. A replaced daemon's heir has it too.
    fn costs_only_time(&self, fault: &Fault) -> bool {
        let is_near = |other: &&&Fault| other.touches(fault.began, fault.ended + RESUMING);
        let writers = self.history.sessions.iter().filter(|(session, it)| {
            session.node != SURVEYOR
                && !it.mode.read_only
                && !it.mode.read_only_keys
                && (it.mounted..it.last_seen).contains(&fault.began)
        });
        matches!(fault.kind, FaultKind::Replacement | FaultKind::Stop)
            || fault.kind == FaultKind::Pause
                && fault.nodes.len() == 1
                && fault.ended - fault.began <= SHORT_PAUSE
                && self.faults.iter().filter(is_near).count() == 1
                && writers.count() > 1
    }

    /// Whether the observer must see the change, or what came after it.
    pub(super) fn is_owed(&self, change: &Operation, observer: &Operation) -> bool {
        change.succeeded()
            && change.end < observer.start
            && (change.is_owed_at(observer.start)
                || !self.may_have_lost(change.start, observer.end))
    }

    pub(super) fn excuses_failure(&self, failed: &Operation) -> bool {
        self.faults.iter().any(|fault| {
            match fault.kind {
                FaultKind::Fork => false,
                // Mounting may be refused while the store or a live steward cannot be reached.
                kind if matches!(failed.action, Action::Mount(_)) => {
                    fault.touches(failed.start, failed.end) && kind != FaultKind::Kill
                }
                FaultKind::Pause if fault.ended - fault.in_force <= HARMLESS_PAUSE => false,
                FaultKind::Outage | FaultKind::HeadOutage | FaultKind::StoreCut
                    if fault.ended - fault.in_force <= SURVIVABLE_OUTAGE =>
                {
                    false
                }
                FaultKind::Stall => false,
                FaultKind::Replacement => {
                    let is_struck = |it: &Operation| fault.touches(it.start, it.end);
                    // A loss that no fsync has reported fails the file's next one.
                    let reports_loss = failed.action.is_fsync()
                        && self.failure_before(failed).is_some_and(is_struck);
                    let reports_too = self.is_first_sync_of_old_mapping(fault, failed)
                        && self.failures_beside(failed).any(|it| {
                            it.path == failed.path
                                && fault.began <= it.end
                                && it.start <= fault.ended
                        });
                    fault.strikes(failed) && (is_struck(failed) || reports_loss || reports_too)
                }
                FaultKind::Stop => {
                    fault.strikes(failed)
                        && fault.began <= failed.end
                        && failed.start <= fault.ended
                }
                // A file whose staged bytes were overwritten may fail. Nobody else writes the probe's.
                FaultKind::Pause
                    if failed.action == Action::Probe && self.costs_only_time(fault) =>
                {
                    false
                }
                // Where mounts work apart, one that has come through this is judged on the stalls that follow.
                FaultKind::Pause if self.of_kind(FaultKind::Stall).next().is_some() => {
                    self.struck_before(fault, failed) && self.has_failed_at(fault, failed)
                }
                // However long it is, it costs no mount anything once it is over.
                FaultKind::Outage | FaultKind::HeadOutage => {
                    fault.touches(failed.start, failed.end)
                }
                _ => self.struck_before(fault, failed),
            }
        })
    }

    /// The last operation of the same mount that had failed on the same path, other than for a stop.
    fn failure_before(&self, failed: &Operation) -> Option<&Operation> {
        let is_refused = |it: &Operation| {
            self.stops()
                .any(|stop| stop.strikes(it) && (stop.in_force..stop.ended).contains(&it.start))
        };
        let earlier = self
            .failures_beside(failed)
            .filter(|it| it.start < failed.start && it.path == failed.path && !is_refused(it));
        earlier.max_by_key(|it| it.start)
    }

    /// Whether `failed` is the first `msync` since `kill` through a descriptor from before it. As on a disk, each such descriptor
    /// hears of its file's loss once, whoever else has. One thread keeps these open, until a call fails.
    fn is_first_sync_of_old_mapping(&self, kill: &Fault, failed: &Operation) -> bool {
        let is_earlier_use = |it: &&Operation| {
            matches!(it.action, Action::Update { mapped: true, .. })
                && it.id.session() == failed.id.session()
                && it.path == failed.path
                && it.start < failed.start
        };
        matches!(&failed.outcome, Outcome::Failed(error) if error.starts_with("msync: "))
            && (self.history.operations.iter().filter(is_earlier_use).max_by_key(|it| it.start))
                .is_some_and(|last| last.succeeded() && last.start < kill.began)
    }

    pub(super) fn stops(&self) -> impl Iterator<Item = &'a Fault> {
        self.of_kind(FaultKind::Stop)
    }

    /// Whether a fault other than a replacement has begun by the end of `stop`, and so may have lost writes or failed calls too.
    pub(super) fn is_troubled_by(&self, stop: &Fault) -> bool {
        self.faults.iter().any(|it| {
            !matches!(it.kind, FaultKind::Replacement | FaultKind::Stop) && it.began <= stop.ended
        })
    }

    /// Whether the operation's mount failed a call during `pause`, or just after it.
    fn has_failed_at(&self, pause: &Fault, operation: &Operation) -> bool {
        self.failures_beside(operation)
            .any(|it| pause.began <= it.end && it.start <= pause.ended + LAPSE_SHOWING)
    }

    fn failures_beside(&self, operation: &Operation) -> impl Iterator<Item = &'a Operation> {
        self.failures.get(&operation.id.session()).into_iter().flatten().copied()
    }

    /// Whether the operation's own daemon may have been paused for long, at some time from `since` to its end.
    pub(super) fn was_paused(&self, since: Time, operation: &Operation) -> bool {
        self.faults.iter().any(|fault| {
            let is_long = match fault.kind {
                FaultKind::Pause => fault.ended - fault.in_force > HARMLESS_PAUSE,
                kind => kind == FaultKind::Stall,
            };
            is_long && fault.strikes(operation) && fault.touches(since, operation.end)
        })
    }

    /// The same, of a cut.
    pub(super) fn was_cut_off(&self, since: Time, operation: &Operation) -> bool {
        self.of_kind(FaultKind::Cut)
            .any(|cut| cut.strikes(operation) && cut.touches(since, operation.end))
    }

    /// The time by which `node` has been neither cut off from its peers nor paused for `span` in all, since `from`.
    pub(super) fn after_running(&self, node: u32, mut from: Time, mut span: Time) -> Time {
        use FaultKind::{Cut, Pause, Stall};
        let mut own = self.faults.clone();
        own.retain(|it| matches!(it.kind, Cut | Pause | Stall) && it.nodes.contains(&node));
        own.sort_by_key(|it| it.in_force);
        for fault in own {
            let running = (fault.in_force - from).max(0);
            if running >= span {
                break;
            }
            span -= running;
            from = from.max(fault.ended);
        }
        from + span
    }

    /// Whether the operation's own daemon was stopping after a SIGTERM, at some time while it ran.
    pub(super) fn met_sigterm(&self, operation: &Operation) -> bool {
        self.of_kind(FaultKind::Kill).any(|kill| {
            kill.label.starts_with("Terminate")
                && kill.strikes(operation)
                && kill.began <= operation.end
                && operation.start <= kill.ended
        })
    }

    /// Every `tarn upgrade` of the operation's own mount that overlaps it, even one that was refused.
    pub(super) fn upgrades_during(&self, operation: &Operation) -> impl Iterator<Item = &'a Fault> {
        self.history.faults.iter().filter(|it| {
            it.label.starts_with("Upgrade")
                && it.strikes(operation)
                && it.began <= operation.end
                && operation.start <= it.ended
        })
    }

    /// The stall of other mounts during which the operation ran, if no other fault came near it.
    pub(super) fn stall_beside(&self, operation: &Operation) -> Option<&Fault> {
        let mut near = self.faults.iter().filter(|it| it.touches(operation.start, operation.end));
        let stall =
            near.next().filter(|it| it.kind == FaultKind::Stall && !it.strikes(operation))?;
        near.next().is_none().then_some(stall)
    }

    /// Whether the operation started on a mount that had been paused for longer than any lease.
    pub(super) fn is_zombie(&self, operation: &Operation) -> bool {
        self.has_lapsed_since(self.history.sessions[&operation.id.session()].mounted, operation)
    }

    /// The same, of a pause that began after `since`.
    pub(super) fn has_lapsed_since(&self, since: Time, operation: &Operation) -> bool {
        self.lapsing_pauses().any(|pause| {
            pause.nodes.contains(&operation.node())
                && since < pause.began
                && pause.in_force < operation.start
                && pause.in_force + STOPPING < operation.end
        })
    }

    /// Whether the operation's mount has had a long pause together with another, whose lost change it may have carried.
    pub(super) fn was_paused_in_company(&self, operation: &Operation) -> bool {
        self.lapsing_pauses().any(|it| it.nodes.len() > 1 && self.struck_before(it, operation))
    }

    /// The outage that was in force when the operation started.
    pub(super) fn outage_at_start(&self, operation: &Operation) -> Option<&Fault> {
        self.of_kind(FaultKind::Outage)
            .find(|outage| (outage.in_force..outage.ended).contains(&operation.start))
    }

    /// The promises that are broken if `observer` misses `change`.
    pub(super) fn at_stake(&self, change: &Operation, observer: &Operation) -> Vec<Promise> {
        let is_near = |fault: &Fault| {
            [change, observer].iter().any(|operation| {
                fault.strikes(operation) && fault.touches(operation.start, operation.end)
            })
        };
        let either_near = |kind| self.of_kind(kind).any(is_near);
        let writer_killed = self.of_kind(FaultKind::Kill).any(|kill| {
            kill.strikes(change) && (change.start..observer.start).contains(&kill.in_force)
        });
        let needs_store = change.saved && (writer_killed || observer.node() == SURVEYOR);
        let stakes = [
            (Promise::Durable, needs_store),
            (Promise::Batches, needs_store && change.id.batch().is_some()),
            (Promise::Forks, observer.node() == SURVEYOR && either_near(FaultKind::Fork)),
            (Promise::Visible, true),
            (Promise::Fenced, self.lapsing_pauses().any(is_near) || self.is_zombie(observer)),
            (
                Promise::NoDivergence,
                [
                    FaultKind::Outage,
                    FaultKind::HeadOutage,
                    FaultKind::Cut,
                    FaultKind::StoreCut,
                    FaultKind::Stall,
                ]
                .into_iter()
                .any(either_near),
            ),
            (Promise::DamageReported, either_near(FaultKind::Damage)),
        ];
        stakes.into_iter().filter_map(|(promise, applies)| applies.then_some(promise)).collect()
    }

    /// Whether the fault hit the operation's own mount, before the operation ended.
    fn struck_before(&self, fault: &Fault, operation: &Operation) -> bool {
        let mounted = self.history.sessions[&operation.id.session()].mounted;
        fault.strikes(operation) && mounted <= fault.ended && fault.began <= operation.end
    }

    pub(super) fn lapsing_pauses(&self) -> impl Iterator<Item = &'a Fault> {
        self.of_kind(FaultKind::Pause).filter(|pause| pause.ended - pause.in_force >= LAPSING_PAUSE)
    }

    fn of_kind(&self, kind: FaultKind) -> impl Iterator<Item = &'a Fault> {
        self.faults.iter().copied().filter(move |fault| fault.kind == kind)
    }
}
