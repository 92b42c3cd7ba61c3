//! Rules for races that must have one winner.

use std::collections::HashMap;

use super::contents::excerpt;
use super::{Case, Promise, Verdict};
use crate::history::{Action, Operation, Outcome};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for operations in case.by_path.values() {
        let mut winners = HashMap::<_, &Operation>::new();
        for operation in operations {
            // Holders of a lock compete for the right to succeed the value that they read.
            let prize = match (&operation.action, &operation.outcome) {
                (&Action::Update { slot, size, .. }, Outcome::Contents(previous)) => {
                    (slot, excerpt(previous, slot * size, size))
                }
                (Action::Claim { .. } | Action::Move { .. }, _) => (0, Vec::new()),
                _ => continue,
            };
            let rival = operation.succeeded().then(|| winners.insert(prize, operation)).flatten();
            // A crash may undo a bare rename, and so let another win.
            let rival = rival.filter(|rival| {
                (rival.saved && operation.saved)
                    || !case.timeline.may_have_lost(rival.start, operation.end.max(rival.end))
            });
            verdict.check(&[Promise::Exclusive], rival.is_none(), || {
                format!("two winners\n{}\n{operation}", rival.unwrap_or(operation))
            });
        }
    }
}
