//! A change that is missing for a while deceives nobody who writes.
//!
//! Made again, it takes no name from a file that was opened for writing after it had returned. And if it
//! never comes back, no fsync succeeds through a descriptor that had been shown it.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::Ino;

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Answer, Call, Event, Fact, ProcessId, Returned};
use crate::reference::{Occasion, Reference};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    judge_removals(chronicle).and(judge_fsyncs(chronicle))
}

fn judge_removals(chronicle: &Chronicle) -> Verdict {
    let (mut tree, mut opens, mut away) = (Reference::new(), Vec::new(), BTreeSet::new());
    for (position, Event { process, fact, .. }) in chronicle.history.iter().enumerate() {
        match fact {
            Fact::OpenedForWriting(ino, _) => opens.push((position, process, *ino)),
            // Such a mount may have lost its report, or the change itself after seeing it.
            Fact::Harmed | Fact::Leaving | Fact::Killed => _ = away.insert(process),
            Fact::Returned(change @ Returned { batch: Some(batch), .. })
                if chronicle.survives(*batch) =>
            {
                let names = change.call.taken_names();
                let is_taken = |ino| names.iter().any(|name| tree.find(name) == Ok(ino));
                let returned_at = change.repeats.unwrap_or(position);
                let mut later = opens.iter().rev().take_while(|(at, ..)| *at > returned_at);
                if let Some((at, ..)) = later
                    .find(|(_, by, ino)| *by != process && !away.contains(by) && is_taken(*ino))
                {
                    return Err((position, format!("it took the file that was opened at #{at}")));
                }
                let new = if let Ok(Answer::Inode(ino)) = change.answer { ino } else { Ino(0) };
                tree.apply(&change.call, new, Occasion::of(change, *process, position));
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
            let made = returned.repeats.unwrap_or(position);
            match chronicle.survives(batch) {
                true => lost.remove(&made),
                false => lost.insert(made, (*ino, batch)),
            };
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
