//! Holding a history against the promises. Each judge reports only the first breach that it finds,
//! since the rest tend to follow from it.

mod absences;
mod answers;
mod debts;
mod directories;
mod durability;
mod lapses;
mod locks;
mod moments;
mod progress;
mod publishing;
mod sharing;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::BatchId;

use crate::chronicle::Chronicle;
use crate::history::{Call, Event, Fact, ProcessId, Returned};

/// The position of an event, and what is wrong with it.
type Verdict = Result<(), (usize, String)>;

/// A process until it is revived, after which it answers for nothing that it did before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Life {
    process: ProcessId,
    began: usize,
}

pub(crate) fn judge(chronicle: &Chronicle) -> Vec<String> {
    let verdicts = [
        ("answers", answers::judge(chronicle)),
        ("durability", durability::judge(chronicle)),
        ("sharing", sharing::judge(chronicle)),
        ("publishing", publishing::judge(chronicle)),
        ("tokens", tokens::judge(chronicle)),
        ("absences", absences::judge(chronicle)),
        ("lapse", lapses::judge(chronicle)),
        ("directory times", directories::judge(chronicle)),
        ("locks", locks::judge(chronicle)),
        ("moments", moments::judge(chronicle)),
        ("progress", progress::judge(chronicle)),
    ];
    let describe = |(name, verdict): (&str, Verdict)| {
        let (position, why) = verdict.err()?;
        let Event { process, fact, .. } = &chronicle.history[position];
        Some(format!("{name}: {why}: #{position} p{process} {fact}"))
    };
    verdicts.into_iter().filter_map(describe).collect()
}

impl Chronicle {
    fn survives(&self, batch: BatchId) -> bool {
        self.published.get(&batch.writer).is_some_and(|last| batch.sequence <= *last)
    }

    /// A read-only mount's call takes effect at some point before it returns: when the head was
    /// read, or before it waited for what it carried to become durable.
    fn read_only_mounts(&self) -> BTreeSet<ProcessId> {
        let read_only =
            self.history.iter().filter(|event| matches!(event.fact, Fact::MountedReadOnly));
        read_only.map(|event| event.process).collect()
    }

    /// Every change that a close, an fsync or an unmount answered for: where that returned, and
    /// the change with its own position.
    fn acknowledgements(&self) -> Vec<(usize, usize, &Returned)> {
        let (mut pending, mut acknowledged) = (Vec::new(), Vec::new());
        for (position, life, returned) in self.calls() {
            pending.extend(returned.batch.map(|_| (life, position, returned)));
            if returned.acknowledges().is_some() {
                let covered =
                    pending.extract_if(.., |it| it.0 == life && returned.covers(it.1, it.2));
                acknowledged.extend(covered.map(|(_, made, change)| (position, made, change)));
            }
        }
        acknowledged
    }

    /// Every call with its position, and who made it.
    fn calls(&self) -> impl Iterator<Item = (usize, Life, &Returned)> {
        let mut revivals = BTreeMap::new();
        self.history.iter().enumerate().filter_map(
            move |(position, Event { process, fact, .. })| {
                let began = revivals.entry(*process).or_default();
                match fact {
                    Fact::Returned(returned) => {
                        return Some((
                            position,
                            Life { process: *process, began: *began },
                            returned,
                        ));
                    }
                    Fact::Revived => *began = position,
                    _ => {}
                }
                None
            },
        )
    }
}

impl Returned {
    /// Whether it answers for its own mount's `change`, which is at `made`.
    fn covers(&self, made: usize, change: &Self) -> bool {
        self.acknowledges().is_some_and(|before| made < before) && change.has_ended_by(self.began.0)
    }

    /// If it promised that its mount's changes are durable and shown: the position they precede.
    fn acknowledges(&self) -> Option<usize> {
        match (&self.call, &self.answer) {
            (Call::Settle(cover) | Call::Sync(cover), Ok(_)) => Some(cover.before),
            (Call::Unmount, Ok(_)) => Some(self.began.0),
            _ => None,
        }
    }
}
