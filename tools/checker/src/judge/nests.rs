//! Rules for directories that mounts race to move into one another, and to swap.

use super::{Case, Promise, Verdict};
use crate::history::{Action, NESTED, Operation, Outcome, SURVEYOR};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for (path, operations) in &case.by_path {
        let built = operations.iter().find(|it| it.action == Action::BuildNest && it.saved);
        let Some(built) = built else { continue };
        let is_later = |it: &&&Operation| built.is_owed_at(it.start);
        for census in operations.iter().filter(is_later).filter(|it| it.action == Action::Census) {
            check_census(case, verdict, census, operations);
        }
        let markers = ["left", "right"].map(|side| format!("{path}/{side}/marker"));
        let lookups = markers.iter().filter_map(|marker| case.by_path.get(marker.as_str()));
        for lookup in lookups.flatten().filter(is_later) {
            verdict.check(
                &[Promise::Visible, Promise::Moves],
                lookup.outcome != Outcome::Absent,
                || format!("a directory that is only ever swapped was absent\n{lookup}"),
            );
        }
    }
}

/// A loop of directories cannot be reached from the top. A walk that overlaps a move proves nothing.
fn check_census(case: &Case, verdict: &mut Verdict, census: &Operation, operations: &[&Operation]) {
    let mut found = match &census.outcome {
        Outcome::Names(names) => names.clone(),
        Outcome::Absent => Vec::new(),
        _ => return,
    };
    let raced = |it: &&Operation| matches!(it.action, Action::Nest { .. }) && it.overlaps(census);
    let disturbed =
        census.node() != SURVEYOR && case.timeline.is_disturbed(census.start, census.end);
    if !disturbed && !operations.iter().any(raced) {
        found.sort();
        let complete = found.into_iter().eq((0..NESTED).map(|number| number.to_string()));
        verdict.check(&[Promise::Visible, Promise::Moves], complete, || {
            format!("a directory was lost or doubled\n{census}")
        });
    }
}
