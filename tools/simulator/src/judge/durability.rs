//! No mount acknowledges anything after a change of its own that is lost, or loses in silence one that has returned.

use std::collections::BTreeMap;

use super::Verdict;
use crate::chronicle::Chronicle;
use crate::history::{Event, Fact};

pub(super) fn judge(chronicle: &Chronicle) -> Verdict {
    let mut outstanding = BTreeMap::<_, Vec<_>>::new();
    for (position, life, returned) in chronicle.calls() {
        let lost = outstanding.entry(life).or_default();
        if returned.ended.is_some() && returned.batch.is_some_and(|it| !chronicle.survives(it)) {
            lost.push((position, returned));
        }
        if let Some((lost, _)) = lost.iter().find(|(made, change)| returned.covers(*made, change)) {
            return Err((position, format!("#{lost} was acknowledged, and is lost")));
        }
    }
    for (life, lost) in outstanding {
        let Some(&(lost, _)) = lost.first() else { continue };
        let ends_it = |event: &Event| {
            event.process == life.process && matches!(event.fact, Fact::Killed | Fact::Lapsed)
        };
        if !chronicle.history[lost..].iter().any(ends_it) {
            return Err((lost, "it is lost, though its mount neither died nor lapsed".into()));
        }
    }
    Ok(())
}
