//! One mount at a time has changes to a file staged, unless they are all appends, and only a fault
//! that was aimed at a mount, or has long kept the steward from it, can cost it those.

use std::collections::{BTreeMap, BTreeSet};

use tarn_fs::Writes;

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Call, Event, Fact};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    // For each file and mount: where its staging began, and whether that is of appends alone.
    let (mut holders, mut away) = (BTreeMap::new(), BTreeSet::new());
    let (mut blind, mut is_disturbed) = (BTreeSet::new(), false);
    for (position, Event { at, process, fact }) in chronicle.history.iter().enumerate() {
        let returned = match fact {
            Fact::Returned(returned) if returned.answer.is_ok() => returned,
            Fact::Disturbed => {
                is_disturbed = true;
                continue;
            }
            Fact::Harmed | Fact::Killed | Fact::Lapsed => {
                away.insert(*process);
                continue;
            }
            _ => continue,
        };
        let (ino, only_appends) = match &returned.call {
            // A mount that has been out of touch for so long stages without the token, but may not commit without it.
            Call::Stage(ino, _)
                if *at - returned.began.1 >= Writes::TOKEN_PATIENCE
                    || blind.contains(&(*ino, *process)) =>
            {
                holders.remove(&(*ino, *process));
                blind.insert((*ino, *process));
                continue;
            }
            Call::Stage(ino, edit) if !away.contains(process) => {
                let held = holders.entry((*ino, *process)).or_insert((position, true));
                held.1 &= edit.is_append();
                (*ino, edit.is_append())
            }
            Call::Commit(ino, edits) => {
                blind.remove(&(*ino, *process));
                holders.remove(&(*ino, *process));
                (*ino, edits.iter().all(|it| it.edit.is_append()))
            }
            Call::Refuse(ino, _) if !blind.remove(&(*ino, *process)) && !away.contains(process) => {
                return Err((position, "an unharmed mount lost its writes".into()));
            }
            _ => continue,
        };
        // Amid faults appends may float on without their token, since they lose nothing by it.
        let passes_appends = only_appends || is_disturbed;
        let mut others = holders.range((ino, 0)..=(ino, usize::MAX));
        let rival = others.find(|((_, holder), (_, shares))| {
            holder != process && !away.contains(holder) && !(passes_appends && *shares)
        });
        if let Some((_, (since, _))) = rival {
            return Err((position, format!("it overtook #{since}, which is not yet committed")));
        }
    }
    Ok(())
}
