//! What a program in no run must not learn yet.
//!
//! The closes of `tarn run` return before they are durable, and whatever happens after one may tell of it. So each change or
//! close by a member of a run sets a *mark* in the outbox's order. A key that is written at or after a mark is *withheld* until
//! everything before that mark is durable. Transactions read such keys as usual, but note the mark, and
//! the reply waits for it (`runs.rs`, journal/run-volume.md).
//!
//! A mark travels as a flag on the next batch. Whoever carries anything that followed it carries that batch first.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use tarn_format::Key;

use super::call_context::{CallerId, Learnt, Mark, Party};
use crate::lease::is_leased;

/// While marks keep coming, the keys that are no longer withheld are dropped once there are this many.
const KEYS_BEFORE_PRUNING: usize = 1024;

/// The withheld keys of one writer.
#[derive(Default)]
pub(super) struct Withheld {
    /// Each with its mark's count of changes, and the one thread that has written it since, if that is an outsider's.
    keys: BTreeMap<Key, (u64, Option<CallerId>)>,
    len_when_pruned: usize,
}

impl Withheld {
    /// Withholds `keys`, which `party` has written, until `mark` changes are durable. So far `durable` are.
    pub(super) fn add<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a Key>,
        party: Party,
        (mark, durable): (u64, u64),
    ) {
        for key in keys.take_while(|_| mark > durable) {
            let (earlier, author) = self.keys.entry(key.clone()).or_default();
            *author = party.thread().filter(|it| *earlier <= durable || *author == Some(*it));
            *earlier = mark;
        }
    }

    pub(super) fn prune(&mut self, (mark, durable): (u64, u64)) {
        if mark <= durable || self.keys.len() >= KEYS_BEFORE_PRUNING.max(2 * self.len_when_pruned) {
            self.keys.retain(|_, (mark, _)| *mark > durable);
            self.len_when_pruned = self.keys.len();
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// What `reader` would learn from `range`. A thread learns nothing from its own changes.
    pub(super) fn within(
        &self,
        range: impl RangeBounds<Key>,
        reader: Party,
        durable: Mark,
    ) -> Learnt {
        let mut learnt = Learnt::default();
        for (key, &(changes, author)) in self.keys.range(range) {
            if changes > durable.changes && (author.is_none() || author != reader.thread()) {
                let known = if is_leased(key) { &mut learnt.keys } else { &mut learnt.tallies };
                *known = Mark::stricter(*known, Some(Mark { changes, ..durable }));
            }
        }
        learnt
    }
}
