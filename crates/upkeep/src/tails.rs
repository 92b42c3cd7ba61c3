//! Reading what is not yet checkpointed, without sealing anything: the writers may well be alive.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tarn_format::{
    BatchId, Damaged, DurableBatch, Framing, Head, Member, ObjectId, WriterId, segment,
};
use tarn_store::{Store, StoreError};

const READS_MAX: usize = 16;
const PASSES_MAX: usize = 3;

/// The uncheckpointed part of every lane that one head lists.
pub struct Tails {
    framing: Framing,
    next_writer: WriterId,
    lanes: Vec<Lane>,
    /// How many segments of each lane are read at once.
    reads_max: usize,
    /// By stamp.
    found: BTreeMap<(u64, BatchId), DurableBatch>,
    /// Those with a higher stamp than this may lack something that they depend on.
    stamp_max: u64,
    /// The objects that were read, which a live volume checkpoints and deletes within seconds.
    pub segments: BTreeMap<ObjectId, Bytes>,
}

/// Why tails end too soon. Unless the head has changed since, something has been lost.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Flaw {
    /// A listing, a later slot or the head says that this one was filled.
    #[error("object {0} is missing")]
    Missing(ObjectId),
    /// A segment is not as it was written.
    #[error("object {0} is damaged: {1}")]
    Damaged(ObjectId, Damaged),
    /// A later batch of the same writer is in a lane, and this one is in none.
    #[error("batch {} of writer {} is in no lane", .0.sequence, .0.writer)]
    Skipped(BatchId),
}

impl Tails {
    /// With nothing read yet.
    pub fn of(head: &Head) -> Self {
        let lanes = head.members.iter().cloned().map(Lane::new).collect();
        let (found, segments) = Default::default();
        let (framing, next_writer) = (head.framing(), head.next_writer);
        Self { framing, next_writer, lanes, reads_max: READS_MAX, found, stamp_max: 0, segments }
    }

    /// The same, reading this many segments of each lane at once.
    #[must_use]
    pub fn reading_at_once(self, reads_max: usize) -> Self {
        Self { reads_max, ..self }
    }

    /// Reads every batch that is durable by now, and whatever those depend on.
    ///
    /// Lanes are read at different moments, so a batch may be found without an earlier one that it
    /// depends on. That one has a lower stamp and was durable first, so another pass finds it.
    pub async fn catch_up(&mut self, store: &Store) -> Result<(), StoreError> {
        self.pass(store).await?;
        let stamp_max = self.found.keys().next_back().map_or(0, |(stamp, _)| *stamp);
        let mut known = self.up_to(self.stamp_max).count();
        while self.up_to(stamp_max).count() > known {
            known = self.up_to(stamp_max).count();
            self.pass(store).await?;
        }
        self.stamp_max = stamp_max;
        Ok(())
    }

    /// Tries to read the lanes as they were at one moment, and returns whether it has. The head must be checked afterwards.
    ///
    /// Stamps order only what mounts have told each other, and a program may act on one mount's fsync at another. So the
    /// lanes make a moment only if all have stood still since they were read, or all but one since before that was read.
    pub async fn find_moment(&mut self, store: &Store) -> Result<bool, StoreError> {
        self.stamp_max = u64::MAX;
        for _ in 0..PASSES_MAX {
            let mut moved = self.pass(store).await?;
            if moved.is_empty() {
                return Ok(true);
            }
            let moving = try_join_all(self.lanes.iter().map(|lane| lane.if_further(store))).await?;
            let moving = BTreeSet::from_iter(moving.into_iter().flatten());
            moved.extend(&moving);
            if moving.is_empty() || moved.len() == 1 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether these, which are of one moment, still make one on top of the index of a `later` head.
    /// Two moments together do, and so does one with a part of itself.
    pub fn suit(&self, later: &Head) -> bool {
        let mut last = BTreeMap::from_iter(
            self.lanes.iter().map(|lane| (lane.member.writer, lane.member.checkpointed_sequence)),
        );
        last.extend(self.batches().map(|it| (it.batch.id.writer, it.batch.id.sequence)));
        let is_within =
            |it: &Member| it.checkpointed_sequence <= *last.get(&it.writer).unwrap_or(&0);
        later.is_dated() || self.are_whole(later) && later.members.iter().all(is_within)
    }

    /// In the order in which to apply them.
    pub fn batches(&self) -> impl Iterator<Item = &DurableBatch> {
        self.up_to(self.stamp_max)
    }

    /// All that is wrong with them.
    pub fn flaws(&self) -> impl Iterator<Item = Flaw> {
        let skipped = self.lanes.iter().filter_map(|lane| self.first_skipped(&lane.member));
        self.lanes.iter().filter_map(|lane| lane.flaw.clone()).chain(skipped)
    }

    /// Whether these tails are whole, given the head as it was `later`. They may not be
    /// if a writer has joined, or if slots that we found empty had been checkpointed and deleted.
    pub fn are_whole(&self, later: &Head) -> bool {
        let kept_up = |Lane { member, reached, .. }: &Lane| match later.member(member.writer) {
            Some(later) => later.checkpointed_slot <= *reached,
            None => member.end.is_some_and(|end| end.last_slot <= *reached),
        };
        later.next_writer == self.next_writer && self.lanes.iter().all(kept_up)
    }

    /// Returns the writers whose lanes had moved.
    async fn pass(&mut self, store: &Store) -> Result<BTreeSet<WriterId>, StoreError> {
        try_join_all(
            self.lanes.iter_mut().map(|lane| lane.advance(store, &self.framing, self.reads_max)),
        )
        .await?;
        let moved = self.lanes.iter().filter(|lane| !lane.read.is_empty());
        let moved = moved.map(|lane| lane.member.writer).collect();
        let read: Vec<_> = self.lanes.iter_mut().flat_map(|lane| lane.read.drain(..)).collect();
        for (object, body, batches) in read {
            self.segments.insert(object, body);
            for durable in batches {
                let (stamp, id) = (durable.batch.stamp, durable.batch.id);
                let mut members = self.lanes.iter().map(|lane| &lane.member);
                if members
                    .any(|it| it.writer == id.writer && id.sequence > it.checkpointed_sequence)
                {
                    self.found.entry((stamp, id)).or_insert(durable);
                }
            }
        }
        Ok(moved)
    }

    fn up_to(&self, stamp_max: u64) -> impl Iterator<Item = &DurableBatch> {
        self.found.values().take_while(move |durable| durable.batch.stamp <= stamp_max)
    }

    fn first_skipped(&self, member: &Member) -> Option<Flaw> {
        let ids = self.batches().map(|durable| durable.batch.id);
        let own = ids.filter(|id| id.writer == member.writer);
        let (id, sequence) =
            own.zip(member.checkpointed_sequence + 1..).find(|(id, due)| id.sequence != *due)?;
        Some(Flaw::Skipped(BatchId { sequence, ..id }))
    }
}

struct Lane {
    member: Member,
    /// The end of the gap-free prefix, as far as it has been read.
    reached: u64,
    /// The part of that prefix which the tails have yet to take.
    read: Vec<(ObjectId, Bytes, Vec<DurableBatch>)>,
    /// The slots that were last found beyond a hole or from a seal on, once they have been read.
    beyond: Option<Vec<u64>>,
    flaw: Option<Flaw>,
}

impl Lane {
    fn new(member: Member) -> Self {
        Self {
            reached: member.checkpointed_slot,
            member,
            read: Vec::new(),
            beyond: None,
            flaw: None,
        }
    }

    fn object(&self, slot: u64) -> ObjectId {
        ObjectId::Segment { writer: self.member.writer, slot }
    }

    /// Reads the slots that have been filled since the last call.
    async fn advance(
        &mut self,
        store: &Store,
        framing: &Framing,
        reads_max: usize,
    ) -> Result<(), StoreError> {
        let (sizes, writer) = (self.sizes(store).await?, self.member.writer);
        let mut slots: Vec<_> = sizes.keys().copied().collect();
        if self.flaw.is_none() && self.beyond.as_ref() == Some(&slots) {
            return Ok(());
        }
        let read = |slot| async move {
            let object = ObjectId::Segment { writer, slot };
            let found = store.read_if_present(&object.to_string()).await?;
            Ok::<_, StoreError>((slot, found.map(|found| found.bytes)))
        };
        let mut bodies = stream::iter(slots.clone()).map(read).buffered(reads_max).boxed();
        let mut settled_slot = self.member.end.map_or(0, |end| end.last_slot);
        (self.flaw, self.beyond) = (None, None);
        while let Some((slot, body)) = bodies.try_next().await? {
            let (object, is_next) = (self.object(slot), slot == self.reached + 1);
            let Some(body) = body.filter(|body| !body.is_empty()) else {
                if is_next && sizes[&slot] > 0 {
                    // The listing had a segment here, so this is not where the lane ends.
                    settled_slot = settled_slot.max(slot);
                }
                continue;
            };
            match segment::decode(framing, object, &body) {
                Ok(segment) if is_next => {
                    self.read.push((object, body, segment.batches));
                    self.reached = slot;
                }
                Ok(segment) => settled_slot = settled_slot.max(segment.settled_slot),
                Err(why) if is_next => self.flaw = Some(Flaw::Damaged(object, why)),
                Err(_) => {}
            }
        }
        if self.reached < settled_slot {
            self.flaw.get_or_insert(Flaw::Missing(self.object(self.reached + 1)));
        }
        slots.retain(|slot| *slot > self.reached);
        self.beyond = Some(slots);
        Ok(())
    }

    /// Its writer, if the next slot has a segment by now. A flaw is left for the caller to find.
    async fn if_further(&self, store: &Store) -> Result<Option<WriterId>, StoreError> {
        let next = self.sizes(store).await?.remove(&(self.reached + 1));
        Ok((self.flaw.is_none() && next.is_some_and(|size| size > 0)).then_some(self.member.writer))
    }

    /// The slots after `reached` that may be part of the lane, with their objects' sizes.
    async fn sizes(&self, store: &Store) -> Result<BTreeMap<u64, u64>, StoreError> {
        let last_slot = self.member.end.map_or(u64::MAX, |end| end.last_slot);
        if self.reached >= last_slot {
            return Ok(BTreeMap::new());
        }
        let prefix = ObjectId::lane_prefix(self.member.writer);
        let listing = store.list(&prefix, Some(&self.object(self.reached).to_string())).await?;
        let slot = |key: &str| match ObjectId::parse(key) {
            Some(ObjectId::Segment { slot, .. }) if slot <= last_slot => Some(slot),
            _ => None,
        };
        Ok(listing.iter().filter_map(|listed| Some((slot(&listed.key)?, listed.size))).collect())
    }
}
