//! The batches in a mount's view that are not yet durable: its own, and those that it carries.
//!
//! They stay in the order in which the view took them, and leave by any route in that order. So
//! no lane ever holds a batch without those that it depends on, unless they are already durable.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tarn_format::{
    Batch, BatchId, Entry, Ino, Key, KeyRange, Kind, LooseBatch, Part, Value, WriterId,
};
use tarn_host::Moment;

use super::losses::Loss;
use super::record::Record;
use super::redo::Redo;
use super::view::View;
use crate::lease::is_leased;
use crate::timing::UNSYNCED;

/// The open batch is closed at this size, so that a segment or a message stays modest.
const BATCH_BYTES_MAX: usize = 2 << 20;

pub(super) struct Outbox {
    /// The name that the open batch will have.
    open_id: BatchId,
    open: Record,
    open_bytes: usize,
    open_changes_paths: bool,
    /// When the open batch must be closed, if it holds anything.
    pub(super) close_at: Option<Moment>,
    closed: VecDeque<Pending>,
    closed_bytes: usize,
    tickets_issued: u64,
    /// The last ticket that may have been given up before it was durable.
    abandoned_through: u64,
    /// For each carried batch, and each inode that it changes and that is open or has a new path: whether an
    /// operation has looked at that inode since. Operations that only read set these side by side.
    sightings: BTreeMap<(Ino, BatchId), AtomicBool>,
    /// The new paths in the carried batches, in order.
    new_paths: Vec<NewPath>,
    /// This writer's own changes in those batches, transaction by transaction, in case they must be
    /// redone.
    pub(super) redo: Redo,
}

pub(super) struct Pending {
    /// The batch's position in the outbox's order.
    pub(super) ticket: u64,
    pub(super) loose: LooseBatch,
    pub(super) bytes: usize,
    pub(super) since: Moment,
    /// Until when the batch waits for others to share its PUT.
    pub(super) due_at: Moment,
    /// Whether the batch is in a segment that this mount has sent.
    pub(super) in_lane: bool,
    /// Whether the batch has been offered to the steward.
    pub(super) offered: bool,
    changes_paths: bool,
}

/// A name that a carried batch gives to a symbolic link, or to a directory that it moves.
pub(super) struct NewPath {
    pub(super) name: Key,
    pub(super) batch: BatchId,
    ino: Ino,
    /// How many times an inode had been opened before this mount knew the name.
    pub(super) openings: u64,
}

impl NewPath {
    /// Those in `batch`, which is not in the `view` yet.
    pub(super) fn all_in(batch: &Batch, view: &View, openings: u64) -> Vec<Self> {
        // Whatever is in a new directory has been made or moved there, and is in doubt for that.
        let is_new_directory = |it: &Entry| {
            it.kind == Kind::Directory && matches!(view.get(&Key::first_of(it.ino)), Ok(None))
        };
        let paths = batch.changes.iter().filter_map(|(name, value)| {
            let Entry { ino, .. } = waypoint((name, value)).filter(|it| !is_new_directory(it))?;
            Some(Self { name: name.clone(), batch: batch.id, ino, openings })
        });
        paths.collect()
    }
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
            closed: VecDeque::new(),
            closed_bytes: 0,
            tickets_issued: 0,
            abandoned_through: 0,
            sightings: BTreeMap::new(),
            new_paths: Vec::new(),
            redo: Redo::default(),
        }
    }

    /// Gives up every batch, and keeps only what is needed to make this writer's changes again.
    pub(super) fn restart(&mut self, open_id: BatchId) {
        *self = Self { redo: std::mem::take(&mut self.redo), ..Self::new(open_id) };
    }

    pub(super) fn open_id(&self) -> BatchId {
        self.open_id
    }

    pub(super) fn append(&mut self, now: Moment, record: Record) {
        let chunk_bytes: usize = record.chunks.iter().map(|(_, frame)| frame.len()).sum();
        self.open_bytes += record.metadata_bytes() + chunk_bytes;
        self.open_changes_paths |= record.changes.iter().any(|it| waypoint(it).is_some());
        self.open.changes.extend(record.changes);
        self.open.chunks.extend(record.chunks);
        self.open.freed_bytes += record.freed_bytes;
        self.close_at.get_or_insert(now + UNSYNCED);
        if self.open_bytes >= BATCH_BYTES_MAX {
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

    /// Closes the open batch, if it holds anything.
    pub(super) fn close(&mut self, now: Moment, stamp: u64) -> Option<Arc<Batch>> {
        self.close_at.take()?;
        let Record { changes, chunks, freed_bytes, .. } = std::mem::take(&mut self.open);
        let (chunks, frames) = chunks.into_iter().unzip();
        let batch = Arc::new(Batch {
            id: self.open_id,
            stamp,
            changes: changes.into_iter().collect(),
            chunks,
            freed_bytes,
        });
        self.open_id.sequence += 1;
        (self.open_bytes, self.open_changes_paths) = (0, false);
        self.push(now, LooseBatch { batch: batch.clone(), frames });
        Some(batch)
    }

    pub(super) fn push(&mut self, now: Moment, loose: LooseBatch) {
        self.tickets_issued += 1;
        let (bytes, offered) = (loose.size(), loose.batch.id.writer != self.open_id.writer);
        self.closed_bytes += bytes;
        self.closed.push_back(Pending {
            ticket: self.tickets_issued,
            changes_paths: loose
                .batch
                .changes
                .iter()
                .any(|(key, it)| waypoint((key, it)).is_some()),
            loose,
            bytes,
            since: now,
            due_at: now,
            in_lane: false,
            offered,
        });
    }

    /// Takes in another writer's batch, whose new `paths` and changes to the `open` inodes no program has seen yet.
    pub(super) fn carry(
        &mut self,
        now: Moment,
        loose: LooseBatch,
        open: Vec<Ino>,
        paths: Vec<NewPath>,
    ) {
        let unseen = open.into_iter().chain(paths.iter().map(|path| path.ino));
        self.sightings.extend(unseen.map(|ino| ((ino, loose.batch.id), AtomicBool::new(false))));
        self.new_paths.extend(paths);
        self.push(now, loose);
    }

    pub(super) fn note_seen(&self, ino: Ino) {
        let first = BatchId { writer: WriterId::default(), sequence: 0 };
        let sightings = self.sightings.range((ino, first)..).take_while(|((it, _), _)| *it == ino);
        sightings.for_each(|(_, is_seen)| is_seen.store(true, Ordering::Relaxed));
    }

    /// Whether a program may have seen what the carried `batch` does to `ino`.
    pub(super) fn may_have_shown(&self, ino: Ino, batch: BatchId) -> bool {
        self.sightings.get(&(ino, batch)).is_none_or(|is_seen| is_seen.load(Ordering::Relaxed))
    }

    /// The new paths in the carried batches that a program may have followed.
    pub(super) fn followed_paths(&self) -> impl Iterator<Item = &NewPath> {
        self.new_paths.iter().filter(|path| self.may_have_shown(path.ino, path.batch))
    }

    /// Takes out a batch that has become durable. False if it was not here.
    pub(super) fn remove(&mut self, batch: BatchId) -> bool {
        let position = self.closed.iter().position(|pending| pending.loose.batch.id == batch);
        if position.is_some() && batch.writer == self.open_id.writer {
            self.redo.note_durable(batch.sequence);
        }
        self.sightings.retain(|(_, carried), _| *carried != batch);
        self.new_paths.retain(|path| path.batch != batch);
        let removed = position.and_then(|position| self.closed.remove(position));
        removed.inspect(|pending| self.closed_bytes -= pending.bytes).is_some()
    }

    /// Gives up the closed batches of a mount that has none of its own.
    pub(super) fn abandon_carried(&mut self) {
        // Every ticket so far counts as abandoned. A later batch may already have become durable,
        // but a wait for that batch covers these earlier ones too.
        if !std::mem::take(&mut self.closed).is_empty() {
            tracing::debug!("dropping what this read-only mount carried");
            self.sightings.clear();
            self.new_paths.clear();
            (self.abandoned_through, self.closed_bytes) = (self.tickets_issued, 0);
        }
    }

    pub(super) fn is_abandoned(&self, ticket: u64) -> bool {
        (1..=self.abandoned_through).contains(&ticket)
    }

    pub(super) fn closed(&self) -> impl DoubleEndedIterator<Item = &Pending> + Clone {
        self.closed.iter()
    }

    pub(super) fn closed_mut(&mut self) -> impl Iterator<Item = &mut Pending> {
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
        let later = self.closed.iter().filter(|pending| pending.ticket > ticket);
        let mut ids = later.map(|pending| pending.loose.batch.id);
        ids.find(|id| id.writer == self.open_id.writer).unwrap_or(self.open_id).sequence - 1
    }

    pub(super) fn holds(&self, batch: BatchId) -> bool {
        batch == self.open_id || self.closed().any(|pending| pending.loose.batch.id == batch)
    }

    /// Whether the open batch gives a directory or a symbolic link a name, and so may change the paths of many files.
    pub(super) fn is_changing_paths(&self) -> bool {
        self.open_changes_paths
    }

    /// The ticket of the last closed batch that does.
    pub(super) fn last_change_of_paths(&self) -> Option<u64> {
        self.closed.iter().rfind(|pending| pending.changes_paths).map(|pending| pending.ticket)
    }

    /// Whether any of this writer's own changes is not yet durable.
    pub(super) fn has_own(&self) -> bool {
        self.close_at.is_some() || self.sequence_through(0) + 1 < self.open_id.sequence
    }

    /// Whether `range` has a *secret*: a change that is neither durable nor on offer, and so is
    /// known to this mount alone.
    pub(super) fn has_secret_in(&self, range: &KeyRange) -> bool {
        self.open.changes.range(range.clone()).any(|(key, _)| is_leased(key))
            || self.closed.iter().any(|pending| {
                !pending.offered && pending.loose.batch.keys_in(range).any(is_leased)
            })
    }

    /// The attributes and names that the carried batches change, each with its batch, in order.
    pub(super) fn carried(&self) -> impl Iterator<Item = (&Key, BatchId)> {
        let batches = self.closed.iter().map(|pending| &pending.loose.batch);
        let carried = batches.filter(|batch| batch.id.writer != self.open_id.writer);
        let changes =
            carried.flat_map(|batch| batch.changes.iter().map(|(key, _)| (key, batch.id)));
        changes.filter(|(key, _)| matches!(key.part(), Some(Part::Attributes | Part::Entry(_))))
    }

    /// What each inode that has changes here would lose with them. An inode may come several times.
    pub(super) fn losses(&self) -> impl Iterator<Item = (Ino, Loss)> {
        let closed =
            self.closed.iter().flat_map(|pending| &pending.loose.batch.changes).map(|(key, _)| key);
        let all = self.open.changes.keys().chain(closed).map(|key| (key, Loss::Carried));
        let own = self.redo.keys().map(|key| (key, Loss::Own));
        all.chain(own).map(|(key, loss)| {
            (key.ino(), if key.part() == Some(Part::Locks) { Loss::Lock } else { loss })
        })
    }
}

/// The entry that a change makes, if a path can lead on through it.
fn waypoint((key, value): (&Key, &Option<Bytes>)) -> Option<Entry> {
    let bytes = value.as_ref().filter(|_| matches!(key.part(), Some(Part::Entry(_))))?;
    Entry::decode(bytes).ok().filter(|it| matches!(it.kind, Kind::Directory | Kind::Symlink))
}
