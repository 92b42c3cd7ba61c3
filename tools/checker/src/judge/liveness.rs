//! Rules for which operations must fail, and which must not.

use std::collections::HashMap;

use super::{Case, Promise, Verdict, unsaved};
use crate::history::{Action, Manner, Operation, Outcome, SECOND, Subject, Time};

/// How long a mount with `--rejoin` is given, free of faults, to confirm a change again.
const REJOINING: Time = 20 * SECOND;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for operation in &case.history.operations {
        if !case.timeline.excuses_failure(operation) && !unsaved::excuses_failure(case, operation) {
            if operation.action != Action::Read(Manner::Lingering)
                && !case.history.is_run(operation)
            {
                verdict.note_unexcused(operation);
                if let Some(stall) = case.timeline.stall_beside(operation) {
                    verdict.note_beside_stall(stall, operation);
                }
            }
            let has_failed = matches!(operation.outcome, Outcome::Failed(_));
            verdict.check(&[Promise::Undisturbed], !has_failed, || {
                format!("an error on a mount that no fault had touched\n{operation}")
            });
        }
        if case.history.waits_for_store(operation)
            && let Some(outage) = case.timeline.outage_at_start(operation)
        {
            let impossible = operation.succeeded() && operation.end < outage.ended;
            verdict.check(&[Promise::NoDivergence], !impossible, || {
                format!("a change was confirmed while the store was down\n{operation}")
            });
        }
    }
    check_zombies(case, verdict);
    check_rejoining(case, verdict);
    for inspection in &case.history.inspections {
        let promise = match inspection.subject {
            Subject::Fsck => Promise::Sound,
            Subject::Process => Promise::Undisturbed,
            Subject::Damage => Promise::DamageReported,
            Subject::Fork => Promise::Forks,
            Subject::Point => Promise::History,
            Subject::Quota => Promise::Quotas,
            Subject::Import => Promise::Imports,
        };
        verdict.check(&[promise], inspection.passed, || inspection.detail.clone());
    }
}

const NEVER: Time = Time::MAX;

/// With `--rejoin`, only a directory that was open before the pause must fail, as the root's probe was. A mount
/// that had not tried to change anything before the pause has no write lease to lose, and must
/// carry on.
fn check_zombies(case: &Case, verdict: &mut Verdict) {
    // When each mount's first change began, and when one had first succeeded.
    let mut first_changes = HashMap::new();
    // A writer's probe keeps a file open for writing. A reader's has no path, and syncs the root.
    let takes_lease = |it: &&Operation| {
        it.action.is_change() || (it.action == Action::Probe && !it.path.is_empty())
    };
    for change in case.history.operations.iter().filter(takes_lease) {
        let (began, made) = first_changes.entry(change.id.session()).or_insert((NEVER, NEVER));
        *began = change.start.min(*began);
        *made = if change.succeeded() { change.end.min(*made) } else { *made };
    }
    let mut probe_opened = HashMap::new();
    for fsync in case
        .history
        .operations
        .iter()
        .filter(|it| it.action.is_fsync() || it.action == Action::Batch)
    {
        let (mode, session) = (case.history.mode(fsync), fsync.id.session());
        let is_probe = fsync.action == Action::Probe && fsync.path.is_empty();
        if is_probe && fsync.succeeded() {
            probe_opened.entry(session).or_insert(fsync.end);
        }
        let must_fail = if mode.rejoin {
            let opened = probe_opened.get(&session).filter(|_| is_probe);
            opened.is_some_and(|opened| case.timeline.has_lapsed_since(*opened, fsync))
        } else {
            !mode.read_only && case.timeline.is_zombie(fsync)
        };
        let (began, made) = match first_changes.get(&session) {
            None => (NEVER, NEVER),
            // A writer's probe was open for writing when the pause began.
            Some(_) if mode.rejoin => (0, 0),
            Some(first) => *first,
        };
        if must_fail && !case.timeline.has_lapsed_since(began, fsync) {
            let is_excused = case.timeline.is_disturbed(fsync.start, fsync.end)
                || case.timeline.was_paused_in_company(fsync);
            let has_failed = matches!(fsync.outcome, Outcome::Failed(_));
            verdict.check(&[Promise::Undisturbed], is_excused || !has_failed, || {
                format!("a long pause cost a mount that was not writing\n{fsync}")
            });
        } else if must_fail && case.timeline.has_lapsed_since(made, fsync) {
            verdict.check(&[Promise::Fenced], !fsync.succeeded(), || {
                format!("an fsync succeeded after a pause of 40 s\n{fsync}")
            });
        }
    }
}

fn check_rejoining(case: &Case, verdict: &mut Verdict) {
    for (session, lifetime) in case.history.sessions.iter().filter(|(_, it)| it.mode.rejoin) {
        for pause in case.timeline.lapsing_pauses() {
            let (from, until) = (pause.ended + 3 * SECOND, pause.ended + REJOINING);
            if pause.nodes.contains(&session.node)
                && lifetime.mounted < pause.began
                && until < lifetime.last_seen
                && !case.timeline.is_disturbed(from, until)
            {
                let recovered = case.history.operations.iter().any(|it| {
                    it.id.session() == *session && it.confirmed && it.start > pause.ended
                });
                verdict.check(&[Promise::Rejoins], recovered, || {
                    format!("{session:?} confirmed nothing after {}", pause.label)
                });
            }
        }
    }
}
