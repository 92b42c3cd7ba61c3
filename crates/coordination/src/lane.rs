//! Reading another writer's lane, and ending it with a seal.
//!
//! A writer acknowledges only the gap-free prefix of its lane. So an empty object in the first
//! free slot ends the lane, however long its writer sleeps: segments that land beyond the seal never
//! count. The seal stays unless that writer asks to resume (`steward/suspension.rs`).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tarn_chunks::{ReadError, Reader};
use tarn_format::segment::{self, Segment};
use tarn_format::{ObjectId, WriterId};
use tarn_host::{HostRef, Moment};
use tarn_store::{Created, Store, StoreError, Urgency};

use crate::message::Stored;
use crate::timing;

/// The most PUTs that a writer has in flight.
pub const WINDOW: u64 = 16;
/// A live writer would outrun a sealer that tried fewer slots at once than its own window.
const SEALS_AT_ONCE: u64 = 2 * WINDOW;
const REQUESTS_AT_ONCE: usize = 64;
/// The first requests for a lane's segments share this much. So a short lane is read whole, which warms the cache, and a
/// long one costs little more than its metadata, whatever its files' bytes come to.
const FIRST_READS_BYTES: u64 = 1 << 20;
const FIRST_READ_BYTES_MIN: u64 = 4 << 10;
/// A lane resumes this far beyond its seal, clear of every seal and segment that may still land.
pub(crate) const RESUMPTION_GAP: u64 = 2 * SEALS_AT_ONCE;

/// What was found in each slot; `None` is a seal.
pub(crate) type Slots = BTreeMap<u64, Option<Segment>>;

/// What has been read of a slot.
enum Body {
    Whole(Bytes),
    /// It has the segment's batches, and may lack their chunks.
    Start(Bytes),
}

pub(crate) struct Lane {
    pub(crate) store: Store,
    pub(crate) reader: Reader,
    pub(crate) writer: WriterId,
    pub(crate) host: HostRef,
    pub(crate) mandate: Mandate,
    pub(crate) slots_read: SlotsRead,
}

/// The last slot of each lane that a mount's stewards have read. It shows whether a recovery is getting anywhere.
#[derive(Clone, Default)]
pub(crate) struct SlotsRead(Arc<Mutex<BTreeMap<WriterId, u64>>>);

impl SlotsRead {
    /// Returns once they have read no further for `patience`. To read the same slots again does not count.
    pub(crate) async fn stand_still_for(&self, patience: Duration) {
        let (mut extent, mut left) = (0, patience);
        while !left.is_zero() {
            tokio::time::sleep(timing::RESPITE).await;
            let before = std::mem::replace(&mut extent, self.0.lock().values().sum::<u64>());
            left = if extent > before { patience } else { left }.saturating_sub(timing::RESPITE);
        }
    }

    fn note(&self, writer: WriterId, slot: u64) {
        self.0.lock().entry(writer).and_modify(|last| *last = slot.max(*last)).or_insert(slot);
    }
}

/// The time until which a steward may assume that it has not been replaced, and so may write seals.
/// This only spares mounts a needless suspension, since a seal is safe whoever writes it.
#[derive(Clone, Default)]
pub(crate) struct Mandate(Arc<Mutex<Moment>>);

impl Mandate {
    pub(crate) fn after_swap(sent: Moment, now: Moment) -> Self {
        let mandate = Self::default();
        mandate.renew(sent, now);
        mandate
    }

    pub(crate) fn renew(&self, sent: Moment, now: Moment) {
        *self.0.lock() = (sent + timing::PATIENCE).max(now + timing::HICCUP);
    }
}

/// The slots above a lane's seal that may hold spare seals, or segments that came too late.
pub(crate) fn slots_beyond_seal(last_slot: u64) -> Range<u64> {
    last_slot + 2..last_slot + 1 + SEALS_AT_ONCE
}

impl Lane {
    /// Reads `slots`, which the head says are all segments.
    pub(crate) async fn read(&self, slots: Range<u64>) -> Result<Vec<Stored>, ReadError> {
        let found = self.fetch(slots.collect()).await?;
        let stored = |(slot, segment): (u64, Option<Segment>)| {
            let segment = segment.ok_or(ReadError::Missing(self.object(slot)))?;
            Ok(Stored { slot, batches: segment.batches })
        };
        found.into_iter().map(stored).collect()
    }

    /// Reads what the lane holds so far from slot `first`, which does its writer no harm.
    pub(crate) async fn survey(&self, first: u64) -> Result<Slots, ReadError> {
        self.fetch(self.list(first).await?.into_keys().collect()).await
    }

    /// Whether `slot` has a segment by now.
    pub(crate) async fn has_segment(&self, slot: u64) -> Result<bool, ReadError> {
        Ok(self.list(slot).await?.get(&slot).is_some_and(|size| *size > 0))
    }

    /// Ends the lane, and returns all its segments from slot `first`. After a [survey](Self::survey)
    /// from there, that takes one request unless the writer has carried on.
    pub(crate) async fn seal(
        &self,
        first: u64,
        surveyed: Option<Slots>,
    ) -> Result<Vec<Stored>, ReadError> {
        let (mut slots, unread) = match surveyed {
            Some(slots) => (slots, BTreeMap::new()),
            None => (Slots::new(), self.list(first).await?),
        };
        let next = first + (slots.len() + unread.len()) as u64;
        // A hole may be a lost object. Find out before covering it with a seal.
        let has_hole = slots.keys().chain(unread.keys()).any(|&slot| slot >= next);
        // If each attempt added a seal, they would reach the slots in which the lane resumes.
        let has_seal =
            slots.values().any(Option::is_none) || unread.values().any(|&size| size == 0);
        let seal = async {
            if has_hole || has_seal { Ok(Slots::new()) } else { self.fill(vec![next]).await }
        };
        let (read, sealed) = try_join(self.fetch(unread.into_keys().collect()), seal).await?;
        slots.extend(read.into_iter().chain(sealed));
        let end = loop {
            let end =
                (first..).find(|slot| !matches!(slots.get(slot), Some(Some(_)))).expect("finite");
            if slots.values().flatten().any(|later| later.settled_slot >= end) {
                // A later segment says that this slot was stored. A listing is not a snapshot, so
                // only a direct read proves that the slot has been lost.
                let again = self.fetch(vec![end]).await?;
                if again[&end].is_none() {
                    return Err(ReadError::Missing(self.object(end)));
                }
                slots.extend(again);
            } else if slots.contains_key(&end) {
                break end;
            } else {
                tracing::debug!(writer = %self.writer, "filling a lane's whole window with seals");
                let free = (end..end + SEALS_AT_ONCE).filter(|slot| !slots.contains_key(slot));
                slots.extend(self.fill(free.collect()).await?);
            }
        };
        slots.split_off(&end);
        let stored = |(slot, segment): (u64, Option<Segment>)| {
            Some(Stored { slot, batches: segment?.batches })
        };
        Ok(slots.into_iter().filter_map(stored).collect())
    }

    /// The size of what each slot holds, from slot `first`.
    async fn list(&self, first: u64) -> Result<BTreeMap<u64, u64>, ReadError> {
        let after = self.object(first - 1).to_string();
        let listing = self.store.list(&ObjectId::lane_prefix(self.writer), Some(&after)).await;
        let slot = |key: &str| match ObjectId::parse(key)? {
            ObjectId::Segment { slot, .. } => Some(slot),
            _ => None,
        };
        let listing = listing.map_err(ReadError::Store)?;
        Ok(listing.iter().filter_map(|it| Some((slot(&it.key)?, it.size))).collect())
    }

    async fn fetch(&self, slots: Vec<u64>) -> Result<Slots, ReadError> {
        let length = (FIRST_READS_BYTES / slots.len().max(1) as u64).max(FIRST_READ_BYTES_MIN);
        self.visit(slots, |key| async move {
            let read = |end| self.store.read(&key, Some(0..end), Urgency::Foreground);
            let start = read(length).await?.bytes;
            Ok(match segment::metadata_end(&start) {
                _ if (start.len() as u64) < length => Body::Whole(start),
                Some(end) if end > length => Body::Start(read(end).await?.bytes),
                _ => Body::Start(start),
            })
        })
        .await
    }

    async fn fill(&self, slots: Vec<u64>) -> Result<Slots, ReadError> {
        // A seal from a deposed steward is safe, but it would suspend a mount that the successor
        // has taken back. So wait until this steward has renewed its mandate.
        while self.host.now() >= *self.mandate.0.lock() {
            tokio::time::sleep(timing::ROUND).await;
        }
        self.visit(slots, |key| async move {
            Ok(match self.store.create(&key, Bytes::new(), Urgency::Foreground).await? {
                Created::Won => Body::Whole(Bytes::new()),
                Created::Taken(body) => Body::Whole(body),
            })
        })
        .await
    }

    /// Learns what each slot holds, by making a `request` for it.
    async fn visit<F>(
        &self,
        slots: Vec<u64>,
        request: impl Fn(String) -> F,
    ) -> Result<Slots, ReadError>
    where
        F: Future<Output = Result<Body, StoreError>>,
    {
        let request = &request;
        let visit = |slot| async move {
            let object = self.object(slot);
            let body = request(object.to_string()).await.map_err(|error| match error {
                StoreError::NotFound(_) => ReadError::Missing(object),
                error => ReadError::Store(error),
            })?;
            let (Body::Whole(bytes) | Body::Start(bytes)) = &body;
            if bytes.is_empty() {
                return Ok((slot, None));
            }
            let segment = segment::decode(self.reader.framing(), object, bytes)
                .map_err(|damage| ReadError::Damaged(object, damage))?;
            self.slots_read.note(self.writer, slot);
            if let Body::Whole(bytes) = body {
                self.reader.remember(object, bytes);
            }
            Ok((slot, Some(segment)))
        };
        stream::iter(slots).map(visit).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    fn object(&self, slot: u64) -> ObjectId {
        ObjectId::Segment { writer: self.writer, slot }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Whether a mount gives up before a recovery has read `slots`, at one in ten seconds.
    async fn is_given_up(slots: impl Iterator<Item = u64>) -> bool {
        let slots_read = SlotsRead::default();
        let recovery = async {
            for slot in slots {
                sleep(Duration::from_secs(10)).await;
                slots_read.note(WriterId(1), slot);
            }
        };
        tokio::select! {
            () = recovery => false,
            () = slots_read.stand_still_for(timing::MOUNT_DEADLINE) => true,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_recovery_goes_on_only_while_it_reads_further() {
        assert!(!is_given_up(1..100).await);
        assert!(is_given_up((1..4).cycle().take(100)).await);
    }
}
