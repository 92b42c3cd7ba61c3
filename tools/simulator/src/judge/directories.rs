//! Once a change to a directory's names is acknowledged, no mount shows a time from before it.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Answer, Call};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    // For each directory, its changes and when they were acknowledged.
    let mut acknowledged = BTreeMap::<_, Vec<(usize, usize)>>::new();
    for (position, made, change) in chronicle.acknowledgements() {
        if change.batch.is_some_and(|batch| chronicle.survives(batch)) {
            for directory in change.call.changed_directories() {
                acknowledged.entry(directory).or_default().push((made, position));
            }
        }
    }
    let mut first_shown = BTreeMap::new();
    // A time that counted a lost change may come round again.
    let mut with_losses = BTreeSet::new();
    for (position, _, returned) in chronicle.calls() {
        if returned.batch.is_some_and(|batch| !chronicle.survives(batch)) {
            with_losses.extend(returned.call.changed_directories());
        }
        if let (Call::Stat(ino), Ok(Answer::Stat { modified: Some(modified), .. })) =
            (&returned.call, &returned.answer)
        {
            // Its lease may have gone again before it returned.
            let as_of = returned.began.0;
            let mut changes = acknowledged.get(ino).into_iter().flatten();
            if let Some(shown) = first_shown.get(&(*ino, *modified))
                && let Some((change, _)) =
                    changes.find(|(change, at)| change > shown && *at < as_of)
            {
                return Err((position, format!("#{shown} showed this time, before #{change}")));
            } else if !with_losses.contains(ino) {
                first_shown.entry((*ino, *modified)).or_insert(position);
            }
        }
    }
    Ok(())
}
