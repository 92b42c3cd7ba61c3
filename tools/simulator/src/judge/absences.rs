//! A mount that comes back is never deceived by a change that it had been shown, and that is lost.
//!
//! It does not resume. If it starts afresh instead, no fsync succeeds through a descriptor that had been shown that change.

use std::collections::BTreeMap;

use tarn_format::Ino;

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Call, Event, Fact, ProcessId, Returned};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    judge_resumptions(chronicle).and(judge_fsyncs(chronicle))
}

fn judge_resumptions(chronicle: &Chronicle) -> Verdict {
    let (mut ids, mut deceived) = (BTreeMap::new(), BTreeMap::new());
    let read_only_mounts = chronicle.read_only_mounts();
    for (position, Event { process, fact, .. }) in chronicle.history.iter().enumerate() {
        match fact {
            Fact::Carried(batch)
                if !chronicle.survives(*batch) && !read_only_mounts.contains(process) =>
            {
                deceived.insert(process, position);
            }
            Fact::Joined(id) if ids.insert(process, id) != Some(id) => _ = deceived.remove(process),
            Fact::Resumed if deceived.contains_key(process) => {
                return Err((
                    position,
                    format!("it had carried #{}, which is lost", deceived[process]),
                ));
            }
            _ => {}
        }
    }
    Ok(())
}

fn judge_fsyncs(chronicle: &Chronicle) -> Verdict {
    let read_only_mounts = chronicle.read_only_mounts();
    let mut lost = BTreeMap::new();
    for (position, life, returned) in chronicle.calls() {
        if let (Call::SetMode(ino, _) | Call::Commit(ino, _), Some(batch)) =
            (&returned.call, returned.batch)
        {
            lost.extend((!chronicle.survives(batch)).then_some((position, (*ino, batch))));
        }
        let (Call::Sync(cover), Ok(_)) = (&returned.call, &returned.answer) else { continue };
        let was_shown = |batch| {
            let facts = facts_of(chronicle, life.process, returned.began.0);
            // What it had carried before it last started afresh was gone by the time of the open.
            let starts_afresh = |(at, fact): &(usize, &Fact)| {
                *at < cover.opened && matches!(fact, Fact::Resumed | Fact::Joined(_))
            };
            let facts: Vec<_> = facts.rev().take_while(|it| !starts_afresh(it)).collect();
            let mut is_carried = false;
            facts.into_iter().rev().any(|(_, fact)| {
                match fact {
                    Fact::Carried(carried) => is_carried |= *carried == batch,
                    Fact::Resumed => is_carried = false,
                    Fact::Returned(it) => return is_carried && looks_at(it, cover.ino),
                    _ => {}
                }
                false
            })
        };
        let missing = lost.iter().find(|(_, (ino, batch))| *ino == cover.ino && was_shown(*batch));
        if let Some((made, _)) = missing.filter(|_| !read_only_mounts.contains(&life.process)) {
            return Err((position, format!("its mount had shown #{made}, which is lost")));
        }
    }
    Ok(())
}

/// Whether a call has shown `ino` to its program, or built on it.
fn looks_at(returned: &Returned, ino: Ino) -> bool {
    let (Call::Stat(it)
    | Call::Open(it)
    | Call::Read(it, _)
    | Call::SetMode(it, _)
    | Call::Commit(it, _)
    | Call::Link(it, _)) = returned.call
    else {
        return false;
    };
    it == ino && returned.answer.is_ok()
}

/// What has happened to `process` before `end`, with positions.
fn facts_of(
    chronicle: &Chronicle,
    process: ProcessId,
    end: usize,
) -> impl DoubleEndedIterator<Item = (usize, &Fact)> {
    let events = chronicle.history[..end].iter().enumerate();
    events.filter(move |(_, event)| event.process == process).map(|(at, event)| (at, &event.fact))
}
