//! No mount acknowledges anything after a change of its own that is lost, or loses one in silence.

use std::collections::{BTreeMap, BTreeSet};

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Event, Fact};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    // Each life's changes that are lost, and have not been made again.
    let mut outstanding = BTreeMap::<_, BTreeSet<usize>>::new();
    for (position, life, returned) in chronicle.calls() {
        let lost = outstanding.entry(life).or_default();
        if let Some(batch) = returned.batch {
            let made = returned.repeats.unwrap_or(position);
            // Whether locks are rightly kept through a suspension is for another judge.
            let is_resumed = |event: &Event| {
                event.process == life.process && matches!(event.fact, Fact::Resumed)
            };
            if chronicle.survives(batch) {
                lost.remove(&made);
            } else if !(returned.call.is_locking()
                && chronicle.history[position..].iter().any(is_resumed))
            {
                lost.insert(made);
            }
        }
        if let Some(&lost) = lost.first()
            && returned.acknowledges().is_some_and(|before| lost < before)
        {
            return Err((position, format!("#{lost} was acknowledged, and is lost")));
        }
    }
    for (life, lost) in outstanding {
        let Some(&lost) = lost.first() else { continue };
        let ends_it = |event: &Event| {
            event.process == life.process && matches!(event.fact, Fact::Killed | Fact::Lapsed)
        };
        if !chronicle.history[lost..].iter().any(ends_it) {
            return Err((lost, "it is lost, though its mount neither died nor lapsed".into()));
        }
    }
    Ok(())
}
