//! What a lapse may have taken, until a steward says how much of it has survived.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::{BatchId, Epoch, Ino, Key, Part};

use super::call_context::Party;
use super::outbox::Loss;
use super::record::Record;
use super::writer::Writer;
use crate::message::{Refusal, Welcome};

/// The batches that a lapsed mount had in its outbox, less those that are known to be durable.
pub(super) struct Doubt {
    /// Its own last batch whose call had returned.
    pub(super) last_returned: BatchId,
    /// The term of the steward that has the carried batches on offer, unless one is known to be lost.
    carried_in: Option<Epoch>,
    /// As in [`Writer`].
    last_told: u64,
    batches: Vec<Doubted>,
}

struct Doubted {
    id: BatchId,
    keys: Vec<Key>,
    commits: Vec<(Ino, u64)>,
    /// Whether it is withheld from outsiders for as long as it is carried.
    is_marked: bool,
}

impl Doubt {
    pub(super) fn of(writer: &Writer, carried_in: Epoch) -> Self {
        let outbox = &writer.outbox;
        let closed = outbox.closed().map(|pending| Doubted {
            id: pending.loose.batch.id,
            keys: pending.loose.batch.changes.iter().map(|(key, _)| key.clone()).collect(),
            commits: pending.commits.clone(),
            is_marked: pending.loose.is_marked,
        });
        let open = Doubted {
            id: outbox.open_id(),
            keys: outbox.open().changes.keys().cloned().collect(),
            commits: outbox.open().commits.clone(),
            is_marked: false,
        };
        Self {
            last_returned: BatchId { writer: writer.id, sequence: outbox.promised },
            carried_in: Some(carried_in),
            last_told: writer.last_told,
            batches: closed.chain([open]).collect(),
        }
    }

    /// Takes a steward's word that this writer's batches up to `last` are durable.
    pub(super) fn note_survival(&mut self, last: BatchId) {
        self.batches.retain(|it| it.id.writer != last.writer || it.id > last);
    }

    /// Another steward may have voided a carried batch, and its number may have been used again.
    pub(super) fn note_welcome(&mut self, welcome: &Welcome) {
        if self.carried_in == Some(welcome.epoch) {
            let (own, is_published) = (self.last_returned.writer, welcome.publishes());
            self.batches.retain(|it| it.id.writer == own || !is_published(it.id));
        }
    }

    /// A steward looks at a mount's own batches only if all that it carries are durable.
    pub(super) fn note_refusal(&mut self, why: Refusal) {
        match why {
            Refusal::CarriedLost => self.carried_in = None,
            _ => self.batches.retain(|it| it.id.writer == self.last_returned.writer),
        }
    }

    /// The inodes that have changes here, each with the gravest loss.
    pub(super) fn losses(&self) -> BTreeMap<Ino, Loss> {
        let mut losses = BTreeMap::new();
        for batch in &self.batches {
            for key in &batch.keys {
                let known = losses.entry(key.ino()).or_insert(Loss::Lock);
                *known = Loss::of(key, self.is_own(batch)).max(*known);
            }
        }
        losses
    }

    /// The keys of the names, and of the inodes' attributes, that have a change here on which a program may have acted.
    pub(super) fn returned_changes(&self) -> BTreeSet<Key> {
        self.returned().flat_map(|batch| &batch.keys).filter_map(subject_of).collect()
    }

    /// This writer's commits here whose writes are no longer staged, as in [`Record`].
    pub(super) fn returned_commits(&self) -> impl Iterator<Item = (Ino, u64)> {
        self.returned().flat_map(|batch| &batch.commits).copied()
    }

    /// Whether a program in no run may have acted on any of those changes.
    pub(super) fn is_told(&self) -> bool {
        let is_told = |batch: &&Doubted| match self.is_own(batch) {
            true => batch.id.sequence <= self.last_told,
            false => !batch.is_marked,
        };
        self.returned().filter(is_told).flat_map(|it| &it.keys).any(|key| subject_of(key).is_some())
    }

    fn returned(&self) -> impl Iterator<Item = &Doubted> {
        self.batches.iter().filter(|batch| !self.is_own(batch) || batch.id <= self.last_returned)
    }

    fn is_own(&self, batch: &Doubted) -> bool {
        batch.id.writer == self.last_returned.writer
    }
}

/// Whether a program in no run may act on `record`, which the running call has made, before it is durable.
pub(super) fn is_told(record: &Record) -> bool {
    let is_heard = match Party::current() {
        Party::Member(_) => record.has_told_writes,
        // A commit that no program has called for says no more than its writes did, until a close vouches for it.
        Party::Mount => record.has_told_writes || record.commits.is_empty(),
        Party::Outsider(_) => true,
    };
    is_heard && record.changes.keys().any(|key| subject_of(key).is_some())
}

/// The key of the name, or of the inode's attributes, that a change of `key` changes for programs.
fn subject_of(key: &Key) -> Option<Key> {
    match key.part()? {
        // Those under inode 0 are the volume's accounts.
        _ if key.ino() == Ino(0) => None,
        Part::Entry(_) => Some(key.clone()),
        Part::Locks | Part::Unsaved | Part::Tally(_) => None,
        _ => Some(Key::first_of(key.ino())),
    }
}
