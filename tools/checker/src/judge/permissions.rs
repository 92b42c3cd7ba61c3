//! The rule for modes and owners: whether a user is let in is a value like any other.

use super::register::Register;
use super::{Case, Promise, Verdict};
use crate::history::{Action, Operation, Outcome, Time};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for operations in case.by_path.values() {
        let changes = operations.iter().copied().filter(|it| admits(it).is_some());
        let changes: Vec<_> = changes.collect();
        let register = Register::new(&case.timeline, &changes);
        for knock in operations.iter().filter(|it| matches!(it.action, Action::Knock(_))) {
            let admitted = match knock.outcome {
                Outcome::Done => true,
                Outcome::Denied | Outcome::Absent => false,
                _ => continue,
            };
            let explanation = (changes.iter().copied())
                .filter(|change| admits(change) == Some(admitted) && change.start <= knock.end)
                .max_by_key(|change| change.settled());
            if admitted && explanation.is_none() {
                verdict.check(&[Promise::Permissions], false, || {
                    format!("a user got in whom nobody had admitted\n{knock}")
                });
            }
            let settled = explanation.map_or(Time::MIN, Operation::settled);
            register.check(verdict, knock, settled, Some(Promise::Permissions), || {
                explanation.map_or("the state at the start".into(), Operation::to_string)
            });
        }
    }
}

fn admits(operation: &Operation) -> Option<bool> {
    let Action::Permit { admits, .. } = operation.action else { return None };
    Some(admits)
}
