//! Reading what is not yet folded, without sealing anything: the writers may well be alive.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tarn_format::{BatchId, DurableBatch, Head, Member, ObjectId, VolumeId, segment};
use tarn_store::{Store, StoreError};

use crate::Problem;

const READS_MAX: usize = 16;

/// The unfolded part of every lane.
pub(crate) struct Tails {
    /// In the order in which to apply them.
    pub(crate) batches: Vec<DurableBatch>,
    /// The objects that hold them, which a live volume folds and deletes within seconds.
    pub(crate) segments: BTreeMap<ObjectId, Bytes>,
    pub(crate) problems: Vec<Problem>,
    /// Each member's last slot that was read.
    reached: Vec<u64>,
}

impl Tails {
    /// Reads every batch that was durable at the start, and whatever those depend on.
    ///
    /// Lanes are read at different moments, so a batch may be found without an earlier one that it
    /// depends on. That one has a lower stamp and was durable first, so another pass finds it.
    pub(crate) async fn read(store: &Store, head: &Head) -> Result<Self, StoreError> {
        let mut lanes: Vec<_> = head.members.iter().map(Lane::new).collect();
        let mut batches = BTreeMap::new();
        let mut stamp_max = None;
        loop {
            let known = batches.len();
            let found =
                try_join_all(lanes.iter_mut().map(|lane| lane.advance(store, head.volume))).await?;
            for durable in found.into_iter().flatten() {
                let (stamp, id) = (durable.batch.stamp, durable.batch.id);
                let unfolded =
                    head.member(id.writer).is_some_and(|it| id.sequence > it.folded_sequence);
                if unfolded && stamp_max.is_none_or(|max| stamp <= max) {
                    batches.entry((stamp, id)).or_insert(durable);
                }
            }
            if batches.len() == known {
                break;
            }
            stamp_max = stamp_max.or(batches.keys().map(|(stamp, _)| *stamp).max());
        }
        let batches: Vec<_> = batches.into_values().collect();
        let reached = lanes.iter().map(|lane| lane.reached).collect();
        let segments = lanes.iter().flat_map(|lane| lane.segments.clone()).collect();
        let mut problems: Vec<_> = lanes.into_iter().filter_map(|lane| lane.problem).collect();
        problems.extend(head.members.iter().filter_map(|member| first_skipped(member, &batches)));
        Ok(Self { batches, segments, problems, reached })
    }

    /// Whether these tails of `head` are whole, given the head as it was `later`. They may not be
    /// if a writer has joined, or if slots that we found empty had been folded and deleted.
    pub(crate) fn are_whole(&self, head: &Head, later: &Head) -> bool {
        let kept_up = |(member, reached): (&Member, &u64)| match later.member(member.writer) {
            Some(later) => later.folded_slot <= *reached,
            None => member.end.is_some_and(|end| end.last_slot <= *reached),
        };
        later.next_writer == head.next_writer && head.members.iter().zip(&self.reached).all(kept_up)
    }
}

fn first_skipped(member: &Member, batches: &[DurableBatch]) -> Option<Problem> {
    let own =
        batches.iter().map(|durable| durable.batch.id).filter(|id| id.writer == member.writer);
    let (id, sequence) =
        own.zip(member.folded_sequence + 1..).find(|(id, due)| id.sequence != *due)?;
    Some(Problem::Skipped(BatchId { sequence, ..id }))
}

struct Lane<'a> {
    member: &'a Member,
    /// The end of the gap-free prefix, as far as it has been read.
    reached: u64,
    segments: Vec<(ObjectId, Bytes)>,
    /// What stopped it short of its end.
    problem: Option<Problem>,
}

impl<'a> Lane<'a> {
    fn new(member: &'a Member) -> Self {
        Self { member, reached: member.folded_slot, segments: Vec::new(), problem: None }
    }

    fn object(&self, slot: u64) -> ObjectId {
        ObjectId::Segment { writer: self.member.writer, slot }
    }

    /// The batches in the slots that have been filled since the last call.
    async fn advance(
        &mut self,
        store: &Store,
        volume: VolumeId,
    ) -> Result<Vec<DurableBatch>, StoreError> {
        let (slots, writer) = (self.slots(store).await?, self.member.writer);
        let read = |slot| async move {
            let object = ObjectId::Segment { writer, slot };
            let found = store.read_if_present(&object.to_string()).await?;
            Ok::<_, StoreError>((slot, found.map(|found| found.bytes)))
        };
        let mut bodies = stream::iter(slots).map(read).buffered(READS_MAX).boxed();
        let mut batches = Vec::new();
        let mut settled_slot = self.member.end.map_or(0, |end| end.last_slot);
        self.problem = None;
        while let Some((slot, body)) = bodies.try_next().await? {
            let Some(body) = body.filter(|body| !body.is_empty()) else { continue };
            let (object, is_next) = (self.object(slot), slot == self.reached + 1);
            match segment::decode(volume, object, &body) {
                Ok(segment) if is_next => {
                    self.segments.push((object, body));
                    batches.extend(segment.batches);
                    self.reached = slot;
                }
                Ok(segment) => settled_slot = settled_slot.max(segment.settled_slot),
                Err(why) if is_next => self.problem = Some(Problem::Damaged(object, why)),
                Err(_) => {}
            }
        }
        if self.reached < settled_slot {
            self.problem.get_or_insert(Problem::Missing(self.object(self.reached + 1)));
        }
        Ok(batches)
    }

    /// The slots after `reached` that may be part of the lane.
    async fn slots(&self, store: &Store) -> Result<Vec<u64>, StoreError> {
        let prefix = ObjectId::lane_prefix(self.member.writer);
        let listing = store.list(&prefix, Some(&self.object(self.reached).to_string())).await?;
        let last_slot = self.member.end.map_or(u64::MAX, |end| end.last_slot);
        let slot = |key: &str| match ObjectId::parse(key) {
            Some(ObjectId::Segment { slot, .. }) if slot <= last_slot => Some(slot),
            _ => None,
        };
        Ok(listing.iter().filter_map(|listed| slot(&listed.key)).collect())
    }
}
