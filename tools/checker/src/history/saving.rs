//! Which changes a mount has promised to keep.
//!
//! A close or fsync answers for its own change, and for all that its mount did before. So does a
//! clean unmount. With `--async-close`, in a batch or below a mark, a close answers for nothing. A batch
//! answers for all that its members did. After `tarn rejoin` a mount answers only for what came
//! afterwards. One that rejoins by itself has lost nothing, but for the closes of runs that it has ended.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use super::{
    Action, Commit, EntryKind, Fault, FaultKind, Hearing, History, Mode, Operation, SessionId, Time,
};

impl History {
    pub(crate) fn mode(&self, operation: &Operation) -> Mode {
        self.sessions[&operation.id.session()].mode
    }

    /// Whether the operation ends with a close that need not wait for the store.
    pub(crate) fn is_deferred_close(&self, operation: &Operation) -> bool {
        let is_below = |directory| Path::new(&operation.path).starts_with(directory);
        operation.action.commit() == Some(Commit::Close)
            && (self.mode(operation).async_close
                || operation.id.batch().is_some()
                || self.marked.iter().any(is_below))
    }

    /// Whether the operation's success would say that the store has the change.
    pub(crate) fn waits_for_store(&self, operation: &Operation) -> bool {
        operation.action.is_change()
            && match operation.action.commit() {
                Some(Commit::Close) => !self.is_deferred_close(operation),
                _ => operation.action.is_fsync(),
            }
    }

    pub(super) fn note_what_was_saved(&mut self) {
        let mut answers = HashMap::<SessionId, Vec<(Time, Time)>>::new();
        let batches = self.operations.iter().filter(|it| it.action == Action::Batch);
        let batches: HashSet<_> = batches.filter(|it| it.succeeded()).map(|it| it.id).collect();
        for index in (0..self.operations.len()).rev() {
            let operation = &self.operations[index];
            if !operation.succeeded() {
                continue;
            }
            // In falling order of their start, each with the first end of any from then on.
            let answers = answers.entry(operation.id.session()).or_default();
            let later = answers[..answers.partition_point(|it| it.0 > operation.end)].last();
            let covered = later.is_some_and(|(_, end)| !self.may_go_on_without(operation, *end))
                || operation.id.batch().is_some_and(|batch| batches.contains(&batch));
            // Only the first fsync of a directory that lost a change fails, whoever makes it.
            let confirmed = self.waits_for_store(operation)
                && !(syncs_directory(&operation.action)
                    && self.may_rejoin(operation, operation.end));
            let answered = later.map(|(_, end)| *end).filter(|_| !confirmed);
            let owed_from =
                answered.filter(|end| self.stalls(operation, *end)).unwrap_or(operation.end);
            if confirmed || operation.action == Action::Unmount {
                let first_end = answers.last().map_or(Time::MAX, |(_, end)| *end);
                answers.push((operation.start, operation.end.min(first_end)));
            }
            let operation = &mut self.operations[index];
            (operation.confirmed, operation.saved) = (confirmed, confirmed || covered);
            operation.owed_from = owed_from;
        }
    }

    /// Whether the operation's own mount was paused or cut off, or a fork was made, between it and `until`.
    fn stalls(&self, operation: &Operation, until: Time) -> bool {
        self.faults.iter().any(|fault| {
            matches!(
                fault.kind,
                FaultKind::Pause | FaultKind::Cut | FaultKind::Stall | FaultKind::Fork
            ) && fault.strikes(operation)
                && fault.touches(operation.start, until)
        })
    }

    /// Whether the operation's mount may lose it, and yet write again by `until`.
    fn may_go_on_without(&self, operation: &Operation, until: Time) -> bool {
        let run = operation.id.batch().and_then(|run| self.hearings.get(&run));
        let is_in_failed_run = run.is_some_and(|run| run.status == Some(Hearing::FAILED));
        let may_lapse = |fault: &Fault| {
            matches!(fault.kind, FaultKind::Pause | FaultKind::Cut | FaultKind::Stall)
                && fault.strikes(operation)
                && fault.touches(operation.start, until)
        };
        self.may_rejoin(operation, until)
            || self.mode(operation).rejoin && is_in_failed_run && self.faults.iter().any(may_lapse)
    }

    fn may_rejoin(&self, operation: &Operation, until: Time) -> bool {
        self.faults.iter().any(|fault| {
            fault.label == Fault::REJOIN
                && fault.strikes(operation)
                && fault.touches(operation.start, until)
        })
    }
}

fn syncs_directory(action: &Action) -> bool {
    use Action::{BuildNest, Create, Link, Move, Permit, Remove, Replace};
    action.is_fsync()
        && matches!(
            action,
            Replace { .. }
                | Create { .. }
                | Link { .. }
                | Remove { .. }
                | Move { .. }
                | BuildNest
                | Permit { kind: EntryKind::Directory, .. }
        )
}
