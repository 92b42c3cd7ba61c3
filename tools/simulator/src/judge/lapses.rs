//! A mount that has lapsed changes nothing and fails every fsync. If it is revived, files that were
//! open before go on failing.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Call, Event, Fact, Returned};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    let (mut lapsed, mut revived) = (BTreeSet::new(), BTreeMap::new());
    for (position, Event { process, fact, .. }) in chronicle.history.iter().enumerate() {
        match fact {
            Fact::Lapsed => _ = lapsed.insert(process),
            Fact::Revived if has_lost_returned_change(chronicle, position) => {
                return Err((
                    position,
                    "it rejoined after losing a change that had returned".into(),
                ));
            }
            Fact::Revived => _ = (lapsed.remove(process), revived.insert(process, position)),
            Fact::Returned(Returned { call, answer: Ok(_), batch, .. }) => {
                if lapsed.contains(process) && (matches!(call, Call::Sync(_)) || batch.is_some()) {
                    return Err((position, "a lapsed mount succeeded".into()));
                } else if let Call::Sync(cover) | Call::Settle(cover) = call
                    && revived.get(process).is_some_and(|revival| cover.opened < *revival)
                {
                    return Err((position, "a file from before a lapse succeeded".into()));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// Whether the process of the event at `position` has done so before it.
fn has_lost_returned_change(chronicle: &Chronicle, position: usize) -> bool {
    let process = chronicle.history[position].process;
    chronicle.calls().take_while(|(at, ..)| *at < position).any(|(_, life, change)| {
        life.process == process
            && change.ended.is_some()
            && !matches!(change.call, Call::Lock(..) | Call::Unlock(..))
            && change.batch.is_some_and(|batch| !chronicle.survives(batch))
    })
}
