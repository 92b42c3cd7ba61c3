//! The rule for the link count of a file whose other names come and go.

use std::collections::{BTreeMap, BTreeSet};

use super::{Case, Promise, Verdict};
use crate::history::{Action, Operation, Outcome};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    let mut aliases = BTreeMap::<&str, BTreeSet<&str>>::new();
    for operation in &case.history.operations {
        if let Action::Link { from, .. } = &operation.action {
            aliases.entry(from).or_default().insert(&operation.path);
        }
    }
    for (original, aliases) in aliases {
        let changes = aliases.iter().flat_map(|alias| &case.by_path[alias]).copied();
        let changes = changes.filter(|it| it.action.is_change() && it.may_have_happened());
        let (made, removed): (Vec<_>, Vec<_>) = changes.partition(|it| it.action.creates());
        for observer in case.by_path.get(original).into_iter().flatten() {
            let Outcome::Attributes { links, .. } = observer.outcome else { continue };
            let certain = |changes: &[&Operation]| {
                changes.iter().filter(|it| case.timeline.is_owed(it, observer)).count() as i64
            };
            let possible = |changes: &[&Operation]| {
                changes.iter().filter(|it| it.start <= observer.end).count() as i64
            };
            let least = (1 + certain(&made) - possible(&removed)).max(1);
            let most = 1 + possible(&made) - certain(&removed);
            verdict.check(&[Promise::Links], (least..=most).contains(&(links as i64)), || {
                format!("a link count outside {least} to {most}\n{observer}")
            });
        }
    }
}
