//! Decides, from a history alone, whether each promise was kept.
//!
//! Every rule accuses only when no correct filesystem could have given the recorded answers. A
//! change that failed or never returned may take effect at any later time, or never.

mod appends;
mod batches;
mod blind;
mod contents;
mod exclusion;
mod links;
mod liveness;
mod names;
mod nests;
mod notices;
mod permissions;
mod register;
mod runs;
mod stops;
#[cfg(test)]
mod tests;
mod timeline;
mod unsaved;
mod verdict;

use std::collections::{BTreeMap, HashMap};

use crate::history::{Action, Commit, History, Lock, Operation, OperationId};
use timeline::Timeline;
pub(crate) use verdict::{Promise, Verdict};

/// A history, indexed for the rules.
struct Case<'a> {
    history: &'a History,
    timeline: Timeline<'a>,
    by_id: HashMap<OperationId, &'a Operation>,
    /// Each list is in order of start.
    by_path: BTreeMap<&'a str, Vec<&'a Operation>>,
    /// The operations whose close ends an `fcntl` lock.
    unlocking_closes: Vec<&'a Operation>,
}

pub(crate) fn judge(history: &History) -> Verdict {
    let by_id = history.operations.iter().map(|operation| (operation.id, operation)).collect();
    let mut by_path = BTreeMap::<_, Vec<_>>::new();
    for operation in &history.operations {
        by_path.entry(operation.path.as_str()).or_default().push(operation);
    }
    let timeline = Timeline::new(history);
    by_path.values_mut().for_each(|operations| blind::set_aside(&timeline, operations));
    let closes_while_locked = |it: &&Operation| {
        matches!(it.action, Action::Update { lock: Lock::Fcntl, commit: Commit::Fsync, .. })
    };
    let unlocking_closes = history.operations.iter().filter(closes_while_locked).collect();
    let case = Case { history, timeline, by_id, by_path, unlocking_closes };
    let mut verdict = Verdict::new(history);
    contents::check(&case, &mut verdict);
    appends::check(&case, &mut verdict);
    names::check(&case, &mut verdict);
    batches::check(&case, &mut verdict);
    runs::check(&case, &mut verdict);
    links::check(&case, &mut verdict);
    nests::check(&case, &mut verdict);
    notices::check(&case, &mut verdict);
    permissions::check(&case, &mut verdict);
    exclusion::check(&case, &mut verdict);
    unsaved::check(&case, &mut verdict);
    stops::check(&case, &mut verdict);
    liveness::check(&case, &mut verdict);
    verdict
}
