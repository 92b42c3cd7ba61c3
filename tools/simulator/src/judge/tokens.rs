//! One mount at a time has changes to a file staged, unless they are all appends, and only a fault
//! that was aimed at a mount can cost it those.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Call, Event, Fact};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    // For each file and mount: where its staging began, and whether that is of appends alone.
    let (mut holders, mut away) = (BTreeMap::new(), BTreeSet::new());
    for (position, Event { process, fact, .. }) in chronicle.history.iter().enumerate() {
        let returned = match fact {
            Fact::Returned(returned) if returned.answer.is_ok() => returned,
            Fact::Harmed | Fact::Killed | Fact::Lapsed => {
                away.insert(*process);
                continue;
            }
            _ => continue,
        };
        let (ino, only_appends) = match &returned.call {
            // A mount that is out of touch stages without the token, but may not commit without it.
            Call::Stage(ino, edit) if !away.contains(process) => {
                let held = holders.entry((*ino, *process)).or_insert((position, true));
                held.1 &= edit.is_append();
                (*ino, edit.is_append())
            }
            Call::Commit(ino, edits) => {
                holders.remove(&(*ino, *process));
                (*ino, edits.iter().all(|it| it.edit.is_append()))
            }
            Call::Refuse(..) if !away.contains(process) => {
                return Err((position, "an unharmed mount lost its writes".into()));
            }
            _ => continue,
        };
        let mut others = holders.range((ino, 0)..=(ino, usize::MAX));
        let rival = others.find(|((_, holder), (_, shares))| {
            holder != process && !away.contains(holder) && !(only_appends && *shares)
        });
        if let Some((_, (since, _))) = rival {
            return Err((position, format!("it overtook #{since}, which is not yet committed")));
        }
    }
    Ok(())
}
