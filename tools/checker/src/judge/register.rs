//! The freshness rule, for anything that holds one value at a time.
//!
//! An observer may see a value unless its write was over before another began, and that other
//! was confirmed before the observer started.

use super::timeline::Timeline;
use super::{Promise, Verdict};
use crate::history::{Operation, Time};

/// The changes to one value: a slot of a file, an mtime, the presence of a name.
pub(super) struct Register<'a> {
    timeline: &'a Timeline<'a>,
    succeeded: Frontier<'a>,
    saved: Frontier<'a>,
}

impl<'a> Register<'a> {
    pub(super) fn new(timeline: &'a Timeline<'a>, changes: &[&'a Operation]) -> Self {
        let all = || changes.iter().copied();
        let succeeded = Frontier::new(all().filter(|it| it.succeeded()).map(|it| (it.end, it)));
        let saved = Frontier::new(all().filter(|it| it.saved).map(|it| (it.owed_from, it)));
        Self { timeline, succeeded, saved }
    }

    /// Checks an observation of a value whose write was over by `settled`, which for the initial
    /// value is `Time::MIN`. `seen` describes that value.
    pub(super) fn check(
        &self,
        verdict: &mut Verdict,
        observer: &Operation,
        settled: Time,
        also_at_stake: Option<Promise>,
        seen: impl Fn() -> String,
    ) {
        let Some(owed) = self.newest_owed_to(observer) else { return };
        let mut promises = self.timeline.at_stake(owed, observer);
        promises.extend(also_at_stake);
        verdict.check(&promises, settled >= owed.start, || {
            format!("a stale answer\nanswer: {observer}\nmissed: {owed}\nshows:  {}", seen())
        });
    }

    /// The last-started change that the observer must see, or see overwritten.
    fn newest_owed_to(&self, observer: &Operation) -> Option<&'a Operation> {
        let newest = self.succeeded.newest_before(observer.start)?;
        if self.timeline.may_have_lost(newest.start, observer.end) {
            self.saved.newest_before(observer.start)
        } else {
            Some(newest)
        }
    }
}

/// For each time at which a change ended, the last-started of those that had ended.
struct Frontier<'a>(Vec<(Time, &'a Operation)>);

impl<'a> Frontier<'a> {
    fn new(changes: impl Iterator<Item = (Time, &'a Operation)>) -> Self {
        let mut changes: Vec<_> = changes.collect();
        changes.sort_by_key(|(end, _)| *end);
        let mut steps: Vec<(Time, &Operation)> = Vec::new();
        for (end, change) in changes {
            if steps.last().is_none_or(|(_, newest)| newest.start < change.start) {
                steps.push((end, change));
            }
        }
        Self(steps)
    }

    fn newest_before(&self, time: Time) -> Option<&'a Operation> {
        let ended = self.0.partition_point(|(end, _)| *end < time);
        self.0[..ended].last().map(|(_, newest)| *newest)
    }
}
