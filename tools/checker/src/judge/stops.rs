//! Rules for a mount that has stopped, since the kill of its daemon has lost writes.

use super::{Case, Promise, Verdict};
use crate::history::{Action, Clock, EntryKind, Fault, FaultKind, Manner, Operation, Outcome};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for stop in case.timeline.stops() {
        let own = Vec::from_iter(case.history.operations.iter().filter(|it| stop.strikes(it)));
        let is_its_kill = |it: &&Fault| {
            it.kind == FaultKind::Replacement && (it.began, &it.nodes) == (stop.began, &stop.nodes)
        };
        let kill = case.history.faults.iter().find(is_its_kill);
        let is_caught = |it: &&Operation| {
            kill.is_some_and(|kill| it.start <= kill.in_force && kill.began <= it.end) && writes(it)
        };
        let caught = Vec::from_iter(own.iter().copied().filter(is_caught));
        // Whoever has lost writes is told, at the latest by its close.
        let is_loser = |it: &&Operation| it.may_have_happened() && !it.succeeded();
        let is_troubled = case.timeline.is_troubled_by(stop);
        verdict.check(&[Promise::Undisturbed], is_troubled || caught.iter().any(is_loser), || {
            let (nodes, time) = (&stop.nodes, Clock(stop.began));
            format!("the mount of {nodes:?} stopped at {time}, though no write had been lost")
        });
        if stop.label != Fault::STOP {
            continue;
        }
        let trial = stop.in_force..stop.in_force + Fault::STOP_TRIAL;
        for call in own.iter().filter(|it| trial.start < it.start && it.end < trial.end) {
            if call.action.commit().is_some() {
                verdict.check(&[Promise::Fenced], !call.succeeded(), || {
                    format!("a mount that had stopped made a change, or synced\n{call}")
                });
            }
            if let Outcome::Failed(error) = &call.outcome
                && !is_troubled
            {
                verdict.check(&[Promise::Undisturbed], may_refuse(call, error, &caught), || {
                    format!("a stop does not explain this error\n{call}")
                });
            }
        }
    }
}

/// Whether it may write to its file, or create that.
fn writes(call: &Operation) -> bool {
    use Action::{Create, Insert, Permit, Stamp};
    const FILE: EntryKind = EntryKind::File;
    call.action.size().is_some()
        || matches!(
            call.action,
            Create { kind: FILE, .. } | Permit { kind: FILE, .. } | Insert | Stamp { .. }
        )
}

/// A stop gives `EIO` to changes and syncs, begins no run, and hides only the files that the `caught` calls were writing.
fn may_refuse(call: &Operation, error: &str, caught: &[&Operation]) -> bool {
    match call.action {
        Action::Batch => true,
        Action::Stat(Manner::Plain) | Action::List | Action::Census => false,
        Action::Read(_) | Action::Stat(_) | Action::Knock(_) => {
            caught.iter().any(|it| it.path == call.path)
        }
        _ => error.ends_with("(os error 5)"),
    }
}
