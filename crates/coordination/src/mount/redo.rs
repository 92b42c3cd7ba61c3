//! Making again, after a suspension, the changes that a mount had not stored.
//!
//! Programs have been told that those changes were made. So each transaction is logged with its
//! *premises*, the values that it read, until it is durable. A mount that resumes runs the lost
//! ones again, in order and before anything else, under ordinary leases. If the premises still
//! hold, the result is as if the calls had been slow. If one does not, the mount lapses.

mod locks;
mod meanwhile;
pub(super) mod replay;
mod ties;
mod times;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tarn_format::{
    Attributes, BatchId, Entry, Ino, Key, KeyRange, Kind, Part, Seat, Value, WriterId,
};

use self::locks::locks_of;
use self::meanwhile::Meanwhile;
pub(super) use self::meanwhile::Namesakes;
use super::record::Record;
use super::view::View;
use crate::lease::Lease;

/// One writer's transactions that are not durable.
#[derive(Default)]
pub(super) struct Redo {
    /// The transactions that are in the writer's outbox, each with the sequence number of its
    /// batch.
    logged: VecDeque<(u64, Change)>,
    logged_bytes: usize,
    /// The steps that a resumed mount must take before any other transaction runs.
    pending: VecDeque<Step>,
    /// The other writers' tallies of each directory concerned, as they were at the suspension.
    tallies: BTreeMap<Ino, Option<Tallies>>,
    /// Each file's list of locks as the first lost change to it found it.
    first_locks: BTreeMap<Ino, Option<Bytes>>,
    /// The keys of the batches that the writer was carrying, on which its own changes may be built.
    dropped: BTreeMap<Key, BatchId>,
    pub(super) meanwhile: Meanwhile,
    /// From when the writer resumes until it is no longer absent: the last batch that survived.
    resumed_after: Option<u64>,
    /// Once all the steps are taken, the batch that holds the last of them.
    pub(super) last_batch: Option<u64>,
}

type Tallies = Vec<(Key, Bytes)>;

enum Step {
    /// Finds out whether the writer still has its locks on this file.
    ConfirmLocks(Ino),
    /// Removes the writer's locks on this file, all of which its programs have given up.
    DropLocks(Ino),
    Repeat(Change),
}

/// A transaction that wrote.
struct Change {
    premises: Vec<Premise>,
    record: Record,
}

enum Premise {
    Value(Key, Option<Bytes>),
    Empty(KeyRange),
    /// What was read could not be noted, so the transaction cannot be made again.
    Unknown,
}

impl Redo {
    /// Logs a transaction of batch `sequence` that used `leases`. Its `record` must not be in the
    /// `view` yet. Nobody else can have touched the `fresh` keys.
    pub(super) fn log(
        &mut self,
        view: &View,
        sequence: u64,
        leases: &[Lease],
        fresh: &KeyRange,
        record: Record,
    ) {
        let premise = |Lease { range, .. }: &Lease| {
            if range.end == range.start.successor() {
                let value = view.get(&range.start);
                value.map_or(Premise::Unknown, |value| Premise::Value(range.start.clone(), value))
            } else if view.scan(range, 1).is_ok_and(|found| found.is_empty()) {
                Premise::Empty(range.clone())
            } else {
                Premise::Unknown
            }
        };
        // Nothing but a time shows in an inode's attributes that one of these has changed, and a redo may move that.
        let extended = record.changes.keys().filter(|key| is_xattr(key) && !fresh.contains(key));
        let extended =
            extended.filter_map(|key| Some(Premise::Value(key.clone(), view.get(key).ok()?)));
        // Whoever dates a directory leases its names, and does not rely on them.
        let dated = touched_directories(&record, |key| view.get(key).ok()?);
        let dated: Vec<_> = dated.map(names_of).collect();
        let premises = leases
            .iter()
            .filter(|lease| !fresh.contains(&lease.range.start) && !dated.contains(&lease.range))
            .map(premise)
            .chain(extended)
            .collect();
        self.logged_bytes += record.metadata_bytes();
        self.logged.push_back((sequence, Change { premises, record }));
    }

    /// Forgets the transactions of the batches up to `sequence`, which are durable.
    pub(super) fn note_durable(&mut self, sequence: u64) {
        while let Some((_, change)) = self.logged.pop_front_if(|(batch, _)| *batch <= sequence) {
            self.logged_bytes -= change.record.metadata_bytes();
        }
    }

    pub(super) fn logged_bytes(&self) -> usize {
        self.logged_bytes
    }

    /// Whether any of the writer's changes is not known to be durable.
    pub(super) fn has_changes(&self) -> bool {
        self.changes().next().is_some()
    }

    /// Whether any of those changes does more than take or give up a lock.
    pub(super) fn has_changes_besides_locks(&self) -> bool {
        self.changes().any(|change| change.lock_change().is_none())
    }

    /// The keys that those changes write.
    pub(super) fn keys(&self) -> impl Iterator<Item = &Key> {
        self.changes().flat_map(|change| change.record.changes.keys())
    }

    /// The inodes to which those changes give names.
    pub(super) fn named(&self) -> BTreeSet<Ino> {
        self.changes().flat_map(Change::names).filter_map(|(_, _, new)| Some(new?.ino)).collect()
    }

    fn changes(&self) -> impl Iterator<Item = &Change> {
        let pending = self.pending.iter().filter_map(|step| match step {
            Step::Repeat(change) => Some(change),
            _ => None,
        });
        self.logged.iter().map(|(_, change)| change).chain(pending)
    }

    pub(super) fn is_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub(super) fn resumed_after(&self) -> Option<u64> {
        self.resumed_after
    }

    /// Whether all the steps are taken, and the steward has yet to be told.
    pub(super) fn is_unreported(&self) -> bool {
        self.resumed_after.is_some() && !self.is_pending()
    }

    pub(super) fn end_absence(&mut self) {
        (self.meanwhile, self.dropped, self.resumed_after, self.last_batch) = Default::default();
        self.first_locks.clear();
    }

    /// Notes the other writers' tallies, for comparison on resuming, and the `carried` changes that are
    /// being dropped. Call it while the `view` is still as it was before the suspension.
    pub(super) fn suspend(&mut self, view: &View, seat: Seat, carried: Vec<(Key, BatchId)>) {
        self.dropped.extend(carried);
        let keys = self.logged.iter().flat_map(|(_, change)| change.record.changes.keys());
        let names = keys.filter(|key| matches!(key.part(), Some(Part::Entry(_))));
        let touched = self.logged.iter().flat_map(|(_, change)| change.touched_directories());
        for directory in names.map(Key::ino).chain(touched) {
            self.tallies.entry(directory).or_insert_with(|| {
                let found = view.scan(&tallies_of(directory), Seat::COUNT.into());
                found.ok().map(|found| without_seat(found, seat))
            });
        }
    }

    /// Plans the steps, given that the batches up to `survived` are durable and no others will be.
    /// `locked` are the files on which programs believe that they hold locks.
    pub(super) fn resume(&mut self, writer: WriterId, survived: u64, locked: &BTreeSet<Ino>) {
        self.note_durable(survived);
        self.resumed_after.get_or_insert(survived);
        self.last_batch = None;
        let mut lost: Vec<_> = self.logged.drain(..).map(|(_, change)| change).collect();
        self.logged_bytes = 0;
        let mut dropped = BTreeSet::new();
        for step in std::mem::take(&mut self.pending) {
            match step {
                Step::Repeat(change) => lost.push(change),
                Step::DropLocks(ino) => _ = dropped.insert(ino),
                Step::ConfirmLocks(_) => {}
            }
        }
        for (ino, before, _) in lost.iter().filter_map(Change::lock_change) {
            self.first_locks.entry(ino).or_insert_with(|| before.clone());
        }
        let mut held = locked.clone();
        for (ino, before, _) in lost.iter().rev().filter_map(Change::lock_change) {
            locks::note_holding(&mut held, writer, ino, before);
        }
        dropped.extend(&locks::unused(writer, &lost, held.clone()) - locked);
        let is_needed = |change: &Change| {
            change.lock_change().is_none_or(|(ino, before, after)| {
                // A change that left this writer's locks as they were only touched the queue of
                // waiters, which is a hint and need not be redone.
                !dropped.contains(&ino) && locks_of(writer, before) != locks_of(writer, after)
            })
        };
        self.pending.extend(dropped.iter().copied().map(Step::DropLocks));
        lost.retain(is_needed);
        // All the locks are checked before any change that was made under them is made again.
        self.pending.extend(held.difference(&dropped).copied().map(Step::ConfirmLocks));
        self.pending.extend(lost.into_iter().map(Step::Repeat));
        if self.pending.is_empty() {
            self.tallies.clear();
        }
    }

    /// Returns the files whose bytes the step may have changed, if there was a step to take.
    pub(super) fn finish_step(&mut self, namesakes: &Namesakes) -> Option<Vec<Ino>> {
        let step = self.pending.pop_front()?;
        if self.pending.is_empty() {
            self.tallies.clear();
        }
        let Step::Repeat(change) = step else { return Some(Vec::new()) };
        self.meanwhile.note_redone(&change, namesakes);
        if change.lock_change().is_none() {
            tracing::trace!("made a lost change again");
        }
        let inodes =
            change.record.changes.keys().filter(|key| key.part() == Some(Part::Attributes));
        Some(inodes.map(Key::ino).collect())
    }
}

impl Change {
    /// The value that this found under `key`.
    fn found(&self, key: &Key) -> Option<&Bytes> {
        self.premises.iter().find_map(|premise| match premise {
            Premise::Value(read, value) if read == key => value.as_ref(),
            _ => None,
        })
    }

    /// The names that this changes, each with what it referred to before and after.
    fn names(&self) -> impl Iterator<Item = (&Key, Option<Entry>, Option<Entry>)> {
        let entry = |bytes: Option<&Bytes>| Entry::decode(bytes?).ok();
        let changes = self.record.changes.iter();
        let names = changes.filter(|(key, _)| matches!(key.part(), Some(Part::Entry(_))));
        names.map(move |(key, value)| (key, entry(self.found(key)), entry(value.as_ref())))
    }

    /// The directories whose times this sets, which hides all their tallies so far.
    fn touched_directories(&self) -> impl Iterator<Item = Ino> {
        touched_directories(&self.record, |key| self.found(key).cloned())
    }

    /// Whether this gives `entry` a new name.
    fn moves(&self, entry: Entry) -> bool {
        self.names().any(|(_, _, new)| new == Some(entry))
    }

    /// If this changes a file's locks and nothing else: the file, and its locks before and after.
    fn lock_change(&self) -> Option<(Ino, &Option<Bytes>, &Option<Bytes>)> {
        let (key, after) = self.record.changes.first_key_value()?;
        let before = self.premises.iter().find_map(|premise| match premise {
            Premise::Value(read, before) if read == key => Some(before),
            _ => None,
        })?;
        let is_lock = key.part() == Some(Part::Locks) && self.record.changes.len() == 1;
        is_lock.then_some((key.ino(), before, after))
    }
}

/// The directories whose times `record` sets, given what it `found` under each key.
fn touched_directories(
    record: &Record,
    found: impl Fn(&Key) -> Option<Bytes>,
) -> impl Iterator<Item = Ino> {
    let changes = record.changes.iter().filter(|(key, _)| key.part() == Some(Part::Attributes));
    changes.filter_map(move |(key, value)| {
        let new =
            Attributes::decode(value.as_ref()?).ok().filter(|it| it.kind == Kind::Directory)?;
        let old = Attributes::decode(&found(key)?).ok()?;
        (new.version != old.version).then(|| key.ino())
    })
}

fn is_xattr(key: &Key) -> bool {
    matches!(key.part(), Some(Part::Xattr(_)))
}

fn names_of(directory: Ino) -> KeyRange {
    Key::family(directory, Part::Entry(b""))
}

fn tallies_of(directory: Ino) -> KeyRange {
    Key::family(directory, Part::Tally(Seat(0)))
}

fn without_seat(mut tallies: Tallies, seat: Seat) -> Tallies {
    tallies.retain(|(key, _)| key.part() != Some(Part::Tally(seat)));
    tallies
}
