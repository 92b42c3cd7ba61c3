//! The batches in a mount's view that are not yet durable: its own, and those that it carries.
//!
//! They stay in the order in which the view took them, and leave by any route in that order. So
//! no lane ever holds a batch without those that it depends on, unless they are already durable.
//!
//! Changes that nobody waits for are *gathered* for a while, and then announced and stored together. A lone writer
//! gathers them in one open batch. Any other closes a batch for each, since its keeper must have a copy at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tarn_format::{Batch, BatchId, Entry, Ino, Key, KeyRange, Kind, LooseBatch, Part, Value};
use tarn_host::Moment;

use super::call_context::{Learnt, Mark, Party};
use super::record::Record;
use super::withheld::Withheld;
use crate::lease::is_leased;
use crate::timing::UNSYNCED;

/// The most that is normally offered at once. More would hold up the lease messages that queue
/// behind it on the link.
pub(super) const OFFER_BYTES_MAX: usize = 256 << 10;

/// What kind of change to an inode a lapse has taken, from the slightest to the gravest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub(super) enum Loss {
    /// One to its locks or its marks, which leaves the inode as it was.
    #[n(0)] Lock,
    /// Another mount's, which that mount has most likely stored.
    #[n(1)] Carried,
    #[n(2)] Own,
}

impl Loss {
    /// What its inode loses with a change of `key`.
    pub(super) fn of(key: &Key, is_own: bool) -> Self {
        match key.part() {
            Some(Part::Locks | Part::Unsaved) => Self::Lock,
            _ if is_own => Self::Own,
            _ => Self::Carried,
        }
    }
}

/// Changes are gathered up to this size, so that a segment or a message stays modest.
const BATCH_BYTES_MAX: usize = 2 << 20;

pub(super) struct Outbox {
    /// The name that the open batch will have.
    open_id: BatchId,
    open: Record,
    open_bytes: usize,
    open_changes_paths: bool,
    /// When the gathered changes must leave, if there are any.
    pub(super) close_at: Option<Moment>,
    /// The first of this writer's batches that has gathered changes, and the size of all those changes.
    gathered_from: u64,
    gathered_bytes: usize,
    closed: VecDeque<Pending>,
    tickets: BTreeMap<BatchId, u64>,
    closed_bytes: usize,
    tickets_issued: u64,
    /// The last ticket that may have been given up before it was durable.
    abandoned_through: u64,
    /// The ticket of this writer's own last batch.
    pub(super) last_own_ticket: u64,
    /// This writer's last batch that does more than take or give up a lock.
    last_besides_locks: u64,
    /// This writer's last batch whose call has returned. It and all before it must survive, or the mount lapses.
    pub(super) promised: u64,
    /// How many changes have come, other than those of locks. A carried batch counts as one.
    changes: u64,
    /// How many had come before the open batch.
    open_after: u64,
    /// How many had come by the last mark, by the last that spared a call its wait, and by the last that no batch has told of.
    marked: u64,
    deferred: u64,
    untold_mark: u64,
    withheld: Withheld,
}

pub(super) struct Pending {
    /// The batch's position in the outbox's order.
    pub(super) ticket: u64,
    pub(super) loose: LooseBatch,
    pub(super) bytes: usize,
    pub(super) since: Moment,
    /// Until when the batch waits for others to share its PUT.
    pub(super) due_at: Moment,
    /// Whether the batch is the last of those that this writer gathered together, which make one *commit*.
    pub(super) ends_commit: bool,
    /// Whether the batch is in a segment that this mount has sent.
    pub(super) in_lane: bool,
    /// Whether the batch has been offered to the steward.
    pub(super) offered: bool,
    pub(super) entry: tarn_estate::Entry,
    /// As in [`Record`], if the batch is this writer's.
    pub(super) commits: Vec<(Ino, u64)>,
    pub(super) commits_entry: tarn_estate::Entry,
    changes_paths: bool,
    /// How many changes are durable once the batches before it are.
    after: u64,
}

impl Outbox {
    /// An empty outbox, whose first batch will be `open_id`.
    pub(super) fn new(open_id: BatchId) -> Self {
        Self {
            open_id,
            open: Record::default(),
            open_bytes: 0,
            open_changes_paths: false,
            close_at: None,
            gathered_from: open_id.sequence,
            gathered_bytes: 0,
            closed: VecDeque::new(),
            tickets: BTreeMap::new(),
            closed_bytes: 0,
            tickets_issued: 0,
            abandoned_through: 0,
            last_own_ticket: 0,
            last_besides_locks: 0,
            promised: 0,
            changes: 0,
            open_after: 0,
            marked: 0,
            deferred: 0,
            untold_mark: 0,
            withheld: Withheld::default(),
        }
    }

    /// Carries on after a suspension. This writer's batches up to `last` are durable or on offer, and the rest are void.
    pub(super) fn resume_after(&mut self, last: u64) {
        let writer = self.open_id.writer;
        let ids = self.closed.iter().map(|pending| pending.loose.batch.id);
        let void = Vec::from_iter(ids.filter(|id| id.writer == writer && id.sequence > last));
        void.into_iter().rev().for_each(|id| _ = self.remove(id));
        self.closed.iter_mut().for_each(|it| (it.in_lane, it.offered) = (false, true));
        (self.open_id.sequence, self.gathered_from, self.promised) = (last + 1, last + 1, last);
        self.last_besides_locks = self.last_besides_locks.min(last);
        // The batch that told of it may be void.
        self.untold_mark = self.marked;
    }

    pub(super) fn open_id(&self) -> BatchId {
        self.open_id
    }

    pub(super) fn append(&mut self, now: Moment, record: Record) {
        let bytes = record.metadata_bytes() + record.chunk_bytes();
        self.open_bytes += bytes;
        self.gathered_bytes += bytes;
        if self.open.changes.is_empty() {
            self.open_after = self.changes;
        }
        let (party, durable) = (Party::current(), self.durable_changes());
        if record.changes.keys().any(is_besides_locks) {
            self.last_besides_locks = self.open_id.sequence;
            self.changes += 1;
            if party.is_member() {
                (self.marked, self.untold_mark) = (self.changes, self.changes);
            }
        }
        self.withheld.add(record.changes.keys(), party, (self.marked, durable));
        self.open_changes_paths |= changes_paths(record.changes.iter());
        self.open.changes.extend(record.changes);
        self.open.chunks.extend(record.chunks);
        self.open.commits.extend(record.commits);
        self.open.freed_bytes += record.freed_bytes;
        self.close_at.get_or_insert(now + UNSYNCED);
        if self.gathered_bytes >= BATCH_BYTES_MAX {
            self.close_within(now, Duration::ZERO);
        }
    }

    pub(super) fn close_within(&mut self, now: Moment, delay: Duration) {
        self.close_at = self.close_at.map(|at| at.min(now + delay));
    }

    /// Has the closed batches sent by `deadline`. Returns whether any would have waited longer.
    pub(super) fn send_by(&mut self, deadline: Moment) -> bool {
        let waiting = self.closed.iter_mut().filter(|pending| pending.due_at > deadline);
        waiting.map(|pending| pending.due_at = deadline).count() > 0
    }

    /// Closes the open batch, if it holds anything. It stays among the gathered changes.
    pub(super) fn close(&mut self, now: Moment, stamp: u64) -> Option<Arc<Batch>> {
        let due_at = self.close_at.filter(|_| !self.open.changes.is_empty())?;
        let is_marked = std::mem::take(&mut self.untold_mark) > self.durable_changes();
        let Record { changes, chunks, freed_bytes, commits, .. } = std::mem::take(&mut self.open);
        let (chunks, frames) = chunks.into_iter().unzip();
        let batch = Arc::new(Batch {
            id: self.open_id,
            stamp,
            changes: changes.into_iter().collect(),
            chunks,
            freed_bytes,
        });
        self.open_id.sequence += 1;
        self.open_bytes = 0;
        let changes_paths = std::mem::take(&mut self.open_changes_paths);
        let loose = LooseBatch { batch: batch.clone(), frames, is_marked };
        let pending = self.push(now, loose, self.open_after);
        (pending.due_at, pending.commits, pending.changes_paths) = (due_at, commits, changes_paths);
        self.last_own_ticket = self.tickets_issued;
        Some(batch)
    }

    /// Has the gathered batches, which must all be closed, leave at `due_at`. Returns the number of the first.
    pub(super) fn end_gathering(&mut self, now: Moment, due_at: Moment) -> Option<u64> {
        self.close_at.take()?;
        let first = std::mem::replace(&mut self.gathered_from, self.open_id.sequence);
        self.gathered_bytes = 0;
        let own = self
            .closed
            .iter_mut()
            .rev()
            .filter(|it| it.loose.batch.id.writer == self.open_id.writer);
        let gathered = own.take_while(|pending| pending.loose.batch.id.sequence >= first);
        for (later, pending) in gathered.enumerate() {
            pending.ends_commit = later == 0;
            (pending.since, pending.due_at) = (now, pending.due_at.min(due_at));
        }
        Some(first)
    }

    /// Whether `batch` has gathered changes, which may be durable but have yet to be announced.
    pub(super) fn is_gathered(&self, batch: BatchId) -> bool {
        batch.writer == self.open_id.writer && batch.sequence >= self.gathered_from
    }

    /// Takes in another mount's batch.
    pub(super) fn carry(&mut self, now: Moment, loose: LooseBatch) {
        let (after, durable) = (self.before_open_batch(), self.durable_changes());
        let keys = loose.batch.changes.iter().map(|(key, _)| key);
        self.changes += u64::from(keys.clone().any(is_besides_locks));
        if loose.is_marked {
            (self.marked, self.deferred) = (self.changes, self.changes);
        }
        self.withheld.add(keys, Party::Mount, (self.marked, durable));
        self.push(now, loose, after);
    }

    /// Takes in a batch from a predecessor's outbox, where it had `ticket`.
    pub(super) fn inherit(&mut self, now: Moment, ticket: u64, loose: LooseBatch) -> &mut Pending {
        let Batch { id, changes, .. } = &*loose.batch;
        if id.writer == self.open_id.writer {
            self.last_own_ticket = ticket;
            if changes.iter().any(|(key, _)| is_besides_locks(key)) {
                self.last_besides_locks = id.sequence;
            }
        }
        self.tickets_issued = ticket - 1;
        self.carry(now, loose);
        self.closed.back_mut().expect("just pushed")
    }

    pub(super) fn gathered_from(&self) -> u64 {
        self.gathered_from
    }

    fn push(&mut self, now: Moment, loose: LooseBatch, after: u64) -> &mut Pending {
        self.tickets_issued += 1;
        let (bytes, offered) = (loose.size(), loose.batch.id.writer != self.open_id.writer);
        self.closed_bytes += bytes;
        self.tickets.insert(loose.batch.id, self.tickets_issued);
        self.closed.push_back(Pending {
            ticket: self.tickets_issued,
            changes_paths: changes_paths(loose.batch.changes.iter().map(|(key, it)| (key, it))),
            loose,
            bytes,
            since: now,
            due_at: now,
            ends_commit: false,
            in_lane: false,
            offered,
            entry: Default::default(),
            commits: Vec::new(),
            commits_entry: Default::default(),
            after,
        });
        self.closed.back_mut().expect("just pushed")
    }

    /// Takes out a batch that has become durable. False if it was not here.
    pub(super) fn remove(&mut self, batch: BatchId) -> bool {
        let Some(ticket) = self.tickets.remove(&batch) else { return false };
        let removed = self.closed.remove(self.position_after(ticket - 1));
        self.closed_bytes -= removed.expect("each ticket has its batch").bytes;
        self.withheld.prune((self.marked, self.durable_changes()));
        true
    }

    fn position_after(&self, ticket: u64) -> usize {
        self.closed.partition_point(|pending| pending.ticket <= ticket)
    }

    pub(super) fn after(&self, ticket: u64) -> impl Iterator<Item = &Pending> {
        self.closed.range(self.position_after(ticket)..)
    }

    pub(super) fn ticket_of(&self, batch: BatchId) -> Option<u64> {
        self.tickets.get(&batch).copied()
    }

    /// Gives up the closed batches of a mount that has none of its own.
    pub(super) fn abandon_carried(&mut self) {
        // Every ticket so far counts as abandoned. A later batch may already have become durable,
        // but a wait for that batch covers these earlier ones too.
        if !std::mem::take(&mut self.closed).is_empty() {
            tracing::debug!("dropping what this read-only mount carried");
            self.tickets.clear();
            (self.abandoned_through, self.closed_bytes) = (self.tickets_issued, 0);
        }
    }

    pub(super) fn is_abandoned(&self, ticket: u64) -> bool {
        (1..=self.abandoned_through).contains(&ticket)
    }

    pub(super) fn closed(&self) -> impl DoubleEndedIterator<Item = &Pending> + Clone {
        self.closed.iter()
    }

    pub(super) fn closed_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut Pending> {
        self.closed.iter_mut()
    }

    pub(super) fn last_ticket(&self) -> u64 {
        self.tickets_issued
    }

    pub(super) fn bytes(&self) -> usize {
        self.open_bytes + self.closed_bytes
    }

    pub(super) fn is_empty(&self) -> bool {
        self.close_at.is_none() && self.closed.is_empty()
    }

    /// The last of this writer's own batches that is durable once those up to `ticket` are.
    pub(super) fn sequence_through(&self, ticket: u64) -> u64 {
        let mut ids = self.after(ticket).map(|pending| pending.loose.batch.id);
        ids.find(|id| id.writer == self.open_id.writer).unwrap_or(self.open_id).sequence - 1
    }

    pub(super) fn holds(&self, batch: BatchId) -> bool {
        batch == self.open_id || self.tickets.contains_key(&batch)
    }

    /// Whether the open batch [may change the paths](changes_paths) of files that it does not touch.
    pub(super) fn is_changing_paths(&self) -> bool {
        self.open_changes_paths
    }

    /// The ticket of the last closed batch that does.
    pub(super) fn last_change_of_paths(&self) -> Option<u64> {
        self.closed.iter().rfind(|pending| pending.changes_paths).map(|pending| pending.ticket)
    }

    /// Whether any closed batch gives a name to a directory, even a new one, or to a symbolic link.
    pub(super) fn has_waypoint(&self) -> bool {
        let mut changes = self.closed.iter().flat_map(|pending| &pending.loose.batch.changes);
        changes.any(|(key, value)| waypoint((key, value)).is_some())
    }

    /// Whether any of this writer's own changes is not yet durable.
    pub(super) fn has_own(&self) -> bool {
        !self.open.changes.is_empty() || self.sequence_through(0) + 1 < self.open_id.sequence
    }

    /// Whether any of those does more than take or give up a lock.
    pub(super) fn has_own_besides_locks(&self) -> bool {
        self.last_besides_locks > self.sequence_through(0)
    }

    /// Whether `range` has a *secret*: a change that is neither durable nor on offer, and so would
    /// not reach the next holder.
    pub(super) fn has_secret_in(&self, range: &KeyRange) -> bool {
        self.open.changes.range(range.clone()).any(|(key, _)| is_leased(key))
            || self.closed.iter().any(|pending| {
                !pending.offered && pending.loose.batch.keys_in(range).any(is_leased)
            })
    }

    /// The inodes that have changes here, other than to their locks and marks. An inode may come several times.
    pub(super) fn unsaved_inodes(&self) -> impl Iterator<Item = Ino> {
        let closed = self.closed.iter().flat_map(|pending| &pending.loose.batch.changes);
        let keys = self.open.changes.keys().chain(closed.map(|(key, _)| key));
        keys.filter(|key| Loss::of(key, true) > Loss::Lock).map(Key::ino)
    }

    /// The changes that are in no closed batch yet.
    pub(super) fn open(&self) -> &Record {
        &self.open
    }
}

/// The marks of runs, and the keys that are [withheld](super::withheld) for them.
impl Outbox {
    /// Sets a mark in place of a member's wait for all that has come so far.
    pub(super) fn defer(&mut self) {
        let last = self.closed.back().map(|pending| &pending.loose);
        let is_told = self.open.changes.is_empty()
            && last.is_some_and(|it| it.is_marked && it.batch.id.writer == self.open_id.writer);
        (self.marked, self.deferred) = (self.changes, self.changes);
        self.untold_mark = if is_told { 0 } else { self.changes };
    }

    pub(super) fn withhold(&mut self, key: &Key) {
        let counts = (self.marked, self.durable_changes());
        self.withheld.add([key].into_iter(), Party::current(), counts);
    }

    /// Whether anything may be withheld from the running call.
    pub(super) fn is_withholding(&self) -> bool {
        !self.withheld.is_empty() && matches!(Party::current(), Party::Outsider(_))
    }

    /// Notes that the running call has read `range`.
    pub(super) fn note_read(&self, range: impl RangeBounds<Key>) {
        if self.is_withholding() {
            self.withheld_within(range, Party::current()).note();
        }
    }

    pub(super) fn withheld_within(&self, range: impl RangeBounds<Key>, reader: Party) -> Learnt {
        self.withheld.within(range, reader, self.mark_at(self.durable_changes()))
    }

    /// How many of the changes are durable, with none missing among them.
    pub(super) fn durable_changes(&self) -> u64 {
        self.closed.front().map_or_else(|| self.before_open_batch(), |oldest| oldest.after)
    }

    /// Whether anything before `mark` is waiting for others to share its PUT.
    pub(super) fn is_holding_back(&self, mark: Mark, now: Moment) -> bool {
        let mut before = self.closed.iter().take_while(|pending| pending.after < mark.changes);
        self.before_open_batch() < mark.changes || before.any(|pending| pending.due_at > now)
    }

    pub(super) fn pending_changes(&self) -> Option<Mark> {
        self.if_pending(self.changes)
    }

    pub(super) fn pending_mark(&self) -> Option<Mark> {
        self.if_pending(self.marked)
    }

    pub(super) fn pending_deferral(&self) -> Option<Mark> {
        self.if_pending(self.deferred)
    }

    fn if_pending(&self, changes: u64) -> Option<Mark> {
        (changes > self.durable_changes()).then(|| self.mark_at(changes))
    }

    fn mark_at(&self, changes: u64) -> Mark {
        Mark { writer: self.open_id.writer, changes }
    }

    fn before_open_batch(&self) -> u64 {
        if self.open.changes.is_empty() { self.changes } else { self.open_after }
    }
}

fn is_besides_locks(key: &Key) -> bool {
    key.part() != Some(Part::Locks)
}

/// Whether `changes` may move a directory, or give a symbolic link a name.
///
/// A move changes two names, so a directory's name that changes alone is a `mkdir`. That does not count: whatever is in the
/// new directory has come there by a later change, and batches become durable in order.
fn changes_paths<'a>(changes: impl Iterator<Item = (&'a Key, &'a Option<Bytes>)> + Clone) -> bool {
    let names = changes.filter(|(key, _)| matches!(key.part(), Some(Part::Entry(_))));
    let may_move = names.clone().nth(1).is_some();
    names.filter_map(waypoint).any(|entry| may_move || entry.kind == Kind::Symlink)
}

/// The entry that a change makes, if a path can lead on through it.
fn waypoint((key, value): (&Key, &Option<Bytes>)) -> Option<Entry> {
    let bytes = value.as_ref().filter(|_| matches!(key.part(), Some(Part::Entry(_))))?;
    Entry::decode(bytes).ok().filter(|it| matches!(it.kind, Kind::Directory | Kind::Symlink))
}
