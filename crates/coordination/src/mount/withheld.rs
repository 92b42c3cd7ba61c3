//! What a program in no run must not learn yet.
//!
//! The closes of `tarn run` return before they are durable, and whatever happens after one may tell of it. So each change or
//! close by a member of a run sets a *mark* in the outbox's order. A key that is written at or after a mark is *withheld* until
//! everything before that mark is durable. Transactions read such keys as usual, but note the mark, and
//! the reply waits for it (`runs.rs`, journal/run-volume.md).
//!
//! A mark travels as a flag on the next batch. Whoever carries anything that followed it carries that batch first.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::RangeBounds;

use tarn_format::{Key, WriterId};

use super::bursts::CallerId;
use crate::lease::is_leased;

/// While marks keep coming, the keys that are no longer withheld are dropped once there are this many.
const KEYS_BEFORE_PRUNING: usize = 1024;

tokio::task_local! {
    static CALL: (Party, Cell<Learnt>);
}

/// For whom work is done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Party {
    /// A member of a run on this mount, which began in this spell, and whose gate holds whatever it learns.
    Member(Spell),
    /// Any other program, with its thread if that is known.
    Outsider(Option<CallerId>),
    /// The mount itself, which tells nobody.
    Mount,
}

/// The time until a mount next lapses, or gives up changes that it has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub struct Spell(#[n(0)] pub(super) u64);

/// The first so many changes that a writer has made or carried, other than those of locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub(super) writer: WriterId,
    pub(super) changes: u64,
}

/// The marks that must be durable before an outsider may be told what its call has read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Learnt {
    /// For names, inodes, bytes and locks.
    pub keys: Option<Mark>,
    /// For directories' times and the volume's usage, which most calls read and few show.
    pub tallies: Option<Mark>,
}

/// The withheld keys of one writer.
#[derive(Default)]
pub(super) struct Withheld {
    /// Each with its mark's count of changes, and the one thread that has written it since, if that is an outsider's.
    keys: BTreeMap<Key, (u64, Option<CallerId>)>,
    len_when_pruned: usize,
}

impl Party {
    /// Runs `work` for this party.
    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CALL.scope((self, Cell::default()), work)
    }

    /// Does `work` for this party, and gives what that alone has learnt.
    pub(super) fn learning<T>(self, work: impl FnOnce() -> T) -> (T, Learnt) {
        CALL.sync_scope((self, Cell::default()), || (work(), Learnt::current()))
    }

    /// For whom the running task is working.
    pub fn current() -> Self {
        CALL.try_with(|(party, _)| *party).unwrap_or(Self::Mount)
    }

    /// Whether it is [`Self::Member`].
    pub fn is_member(self) -> bool {
        matches!(self, Self::Member(_))
    }

    fn thread(self) -> Option<CallerId> {
        if let Self::Outsider(thread) = self { thread } else { None }
    }
}

impl Mark {
    /// The one that is durable only if both are. That of an earlier writer never will be.
    pub fn stricter(first: Option<Self>, second: Option<Self>) -> Option<Self> {
        first.into_iter().chain(second).max_by_key(|it| (std::cmp::Reverse(it.writer), it.changes))
    }
}

impl Learnt {
    /// What the running call has learnt so far.
    pub fn current() -> Self {
        CALL.try_with(|(_, learnt)| learnt.get()).unwrap_or_default()
    }

    /// Adds this to what the running call has learnt.
    pub fn note(self) {
        let _ = CALL.try_with(|(_, learnt)| {
            learnt.update(|known| Self {
                keys: Mark::stricter(known.keys, self.keys),
                tallies: Mark::stricter(known.tallies, self.tallies),
            })
        });
    }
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
