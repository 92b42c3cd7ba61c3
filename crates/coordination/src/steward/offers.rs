//! The batches that mounts have handed over before they are durable, and who must carry which.

use std::collections::BTreeMap;

use bytes::Bytes;
use tarn_format::{BatchId, Key, KeyRange, LooseBatch, WriterId};
use tarn_host::Moment;

use crate::lease::{Claim, is_leased};

/// While the lane is shared, a reader carries this much rather than wait for it to be stored.
const CHEAP_BYTES_MAX: usize = 16 << 10;
/// Sending and applying one more batch costs about as much as this many bytes of one.
const MESSAGE_BYTES: usize = 2 << 10;

/// A set of batches, given as a sequence number for each writer: that batch and all its earlier ones.
/// They are in a sorted list, since each offer has a copy.
#[derive(Clone, Debug, Default)]
pub(super) struct Frontier(Vec<BatchId>);

/// Which offers one mount depends on, and which it has been sent.
#[derive(Debug, Default)]
pub(super) struct Dependencies {
    /// What the mount's next batch may depend on: the batches that wrote keys that it has been
    /// granted, and all that those depend on in turn.
    depends_on: Frontier,
    sent: Frontier,
}

#[derive(Debug, Default)]
pub(super) struct Offers {
    by_id: BTreeMap<BatchId, Offer>,
    /// The last offer to write each key.
    last_writes: BTreeMap<Key, BatchId>,
    /// Every batch that has ever been offered.
    all: Frontier,
    received: u64,
}

#[derive(Debug)]
struct Offer {
    /// Offers arrive after those that they depend on.
    arrival: u64,
    arrived_at: Moment,
    loose: LooseBatch,
    /// The batches that this one depends on, itself included.
    depends_on: Frontier,
}

impl Offers {
    /// Takes a batch from the mount whose dependencies are `origin`. Mounts that join may bring the
    /// same one.
    pub(super) fn insert(&mut self, now: Moment, loose: LooseBatch, origin: &mut Dependencies) {
        let id = loose.batch.id;
        for frontier in [&mut origin.depends_on, &mut origin.sent, &mut self.all] {
            frontier.add(id);
        }
        if self.by_id.contains_key(&id) {
            return;
        }
        let leased = loose.batch.changes.iter().filter(|(key, _)| is_leased(key));
        self.last_writes.extend(leased.map(|(key, _)| (key.clone(), id)));
        self.received += 1;
        self.by_id.insert(
            id,
            Offer {
                arrival: self.received,
                arrived_at: now,
                loose,
                depends_on: origin.depends_on.clone(),
            },
        );
    }

    /// Forgets a batch that has become durable.
    pub(super) fn remove(&mut self, id: BatchId) {
        let Some(offer) = self.by_id.remove(&id) else { return };
        for (key, _) in &offer.loose.batch.changes {
            if self.last_writes.get(key) == Some(&id) {
                self.last_writes.remove(key);
            }
        }
    }

    /// What the last offer to write `key` set it to.
    pub(super) fn value_of(&self, key: &Key) -> Option<Bytes> {
        let changes = &self.by_id[self.last_writes.get(key)?].loose.batch.changes;
        changes[changes.binary_search_by(|(changed, _)| changed.cmp(key)).ok()?].1.clone()
    }

    /// What a mount must be sent, in order, before it may use `ranges`.
    pub(super) fn needed_for<'a>(
        &self,
        ranges: impl Iterator<Item = &'a KeyRange>,
        dependencies: &mut Dependencies,
    ) -> Vec<&LooseBatch> {
        let mut has_grown = false;
        for (_, id) in ranges.flat_map(|range| self.last_writes.range(range.clone())) {
            if id.sequence > dependencies.depends_on.of(id.writer) {
                self.by_id[id]
                    .depends_on
                    .last_batches()
                    .for_each(|batch| dependencies.depends_on.add(batch));
                has_grown = true;
            }
        }
        if has_grown {
            self.unsent(&dependencies.depends_on, &mut dependencies.sent)
        } else {
            Vec::new()
        }
    }

    /// Whether a mount would have to carry more than a little to be granted `claims`, once they
    /// have been kept from growing over other keys that are on offer.
    ///
    /// Dependencies are transitive. Where mounts keep reading what others are still syncing, each would
    /// soon be carrying every batch of every other, bytes and all.
    pub(super) fn are_costly(&self, claims: &mut [Claim], dependencies: &Dependencies) -> bool {
        let mut wanted = Frontier::default();
        for claim in claims {
            let nearest = [
                self.last_writes.range(..&claim.needed.start).next_back(),
                self.last_writes.range(&claim.needed.end..).next(),
            ];
            nearest.into_iter().flatten().for_each(|(key, _)| claim.stop_at(&key.alone()));
            for (_, id) in self.last_writes.range(claim.needed.clone()) {
                if id.sequence > wanted.of(id.writer).max(dependencies.depends_on.of(id.writer)) {
                    self.by_id[id].depends_on.last_batches().for_each(|batch| wanted.add(batch));
                }
            }
        }
        let mut bytes = 0;
        self.between(&dependencies.sent, &wanted).any(|offer| {
            bytes += offer.loose.size() + MESSAGE_BYTES;
            bytes > CHEAP_BYTES_MAX
        })
    }

    /// All that a mount has not been sent, in order: for the one whose lane stores them.
    pub(super) fn all_for(&self, dependencies: &mut Dependencies) -> Vec<&LooseBatch> {
        self.unsent(&self.all, &mut dependencies.sent)
    }

    fn unsent(&self, wanted: &Frontier, sent: &mut Frontier) -> Vec<&LooseBatch> {
        let mut unsent: Vec<_> = self.between(sent, wanted).collect();
        wanted.last_batches().for_each(|last| sent.add(last));
        unsent.sort_by_key(|offer| offer.arrival);
        unsent.into_iter().map(|offer| &offer.loose).collect()
    }

    /// The offers that are within `wanted` and not within `sent`.
    fn between<'a, 'b>(
        &'a self,
        sent: &'b Frontier,
        wanted: &'b Frontier,
    ) -> impl Iterator<Item = &'a Offer> {
        let ranges = wanted
            .last_batches()
            .map(|last| BatchId { sequence: sent.of(last.writer) + 1, ..last }..=last);
        ranges
            .filter(|range| !range.is_empty())
            .flat_map(|range| self.by_id.range(range))
            .map(|(_, offer)| offer)
    }

    /// When the batch that has been on offer for longest arrived.
    pub(super) fn oldest(&self) -> Option<Moment> {
        self.by_id.values().map(|offer| offer.arrived_at).min()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub(super) fn has_any_of(&self, writer: WriterId) -> bool {
        self.by_id
            .range(BatchId { writer, sequence: 0 }..)
            .next()
            .is_some_and(|(id, _)| id.writer == writer)
    }

    /// Forgets a writer that has nothing on offer and never will again.
    pub(super) fn dismiss<'a>(
        &mut self,
        writer: WriterId,
        dependencies: impl Iterator<Item = &'a mut Dependencies>,
    ) {
        let frontiers = dependencies
            .flat_map(|dependencies| [&mut dependencies.depends_on, &mut dependencies.sent]);
        frontiers.for_each(|frontier| frontier.remove(writer));
        self.by_id.values_mut().for_each(|offer| offer.depends_on.remove(writer));
        self.all.remove(writer);
    }
}

impl Dependencies {
    /// Whether the mount has offered `batch`, or has been sent it to carry.
    pub(super) fn has(&self, batch: BatchId) -> bool {
        batch.sequence <= self.sent.of(batch.writer)
    }
}

impl Frontier {
    fn of(&self, writer: WriterId) -> u64 {
        self.find(writer).map_or(0, |position| self.0[position].sequence)
    }

    fn add(&mut self, batch: BatchId) {
        match self.find(batch.writer) {
            Ok(position) => self.0[position] = batch.max(self.0[position]),
            Err(position) => self.0.insert(position, batch),
        }
    }

    fn remove(&mut self, writer: WriterId) {
        self.0.retain(|last| last.writer != writer);
    }

    fn find(&self, writer: WriterId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&writer, |last| last.writer)
    }

    fn last_batches(&self) -> impl Iterator<Item = BatchId> {
        self.0.iter().copied()
    }
}
