//! What the requests so far have cost, and what they say about the store.

use std::ops::{Add, Range};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tarn_host::{HostRef, Moment};
use tokio::time::timeout;

use crate::congestion::{Congestion, Health, Limit, OVERDUE};
use crate::latency::Latencies;
use crate::races::Races;
use crate::unanswered::Unanswered;
use crate::{Backend, Condition, Listing, Object, Page, Progress, RequestError, Version};

/// Slowness that hedges cause must not cause more hedges. So each is paid off by this many
/// successful requests, and only a few may be owed.
const SUCCESSES_PER_HEDGE: u32 = 8;
const HEDGES_OWED_MAX: u32 = 32;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
/// A request counts as one more for every so many bytes, since what is short may be bandwidth.
const BYTES_PER_REQUEST: u64 = 72 << 10;
/// A range may run far past the end of its object, so no more time is allowed than for this.
pub(crate) const SIZE_MAX: u64 = 64 << 20;

/// What has been asked of the store. Every attempt counts, since every attempt is billed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Reads sent.
    pub gets: u64,
    /// Of those, the ones that no program was waiting for: prefetch and upkeep.
    pub background_gets: u64,
    /// Writes sent.
    pub puts: u64,
    /// Listings begun.
    pub lists: u64,
    /// Bulk deletes sent.
    pub deletes: u64,
    /// Object bytes received.
    pub bytes_read: u64,
    /// Object bytes sent.
    pub bytes_written: u64,
    /// Requests that were told to slow down.
    pub throttled: u64,
    /// Requests that ended with no verdict.
    pub failed: u64,
    /// Spare copies: sent because an earlier one was slow, or to race it.
    pub hedges: u64,
}

impl Usage {
    /// The price of these requests on S3 Standard.
    pub fn dollars(&self) -> f64 {
        self.in_writes() * 0.005 / 1000.0
    }

    /// How many writes would cost as much as these requests, on S3 Standard.
    pub fn in_writes(&self) -> f64 {
        (self.puts + self.lists) as f64 + self.gets as f64 * 0.08
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            gets: self.gets + other.gets,
            background_gets: self.background_gets + other.background_gets,
            puts: self.puts + other.puts,
            lists: self.lists + other.lists,
            deletes: self.deletes + other.deletes,
            bytes_read: self.bytes_read + other.bytes_read,
            bytes_written: self.bytes_written + other.bytes_written,
            throttled: self.throttled + other.throttled,
            failed: self.failed + other.failed,
            hedges: self.hedges + other.hedges,
        }
    }
}

/// What the requests so far say about the store.
#[derive(Debug, Default)]
pub(crate) struct Readings {
    pub(crate) usage: Usage,
    pub(crate) ranged_reads: Latencies,
    /// Their size is not known in advance, so it counts as part of their latency.
    pub(crate) whole_reads: Latencies,
    pub(crate) writes: Latencies,
    pub(crate) all: Latencies,
    pub(crate) races: Races,
    pub(crate) congestion: Congestion,
    /// How many requests have had a verdict.
    pub(crate) verdicts: u64,
    /// When any part of a reply last came.
    pub(crate) heard_at: Option<Moment>,
    /// Why the store last refused a request.
    pub(crate) last_refusal: Option<String>,
    quiet_until: Moment,
    successes_owed: u32,
}

/// A backend that counts and times the requests that pass through it.
pub(crate) struct Meter {
    host: HostRef,
    backend: Arc<dyn Backend>,
    pub(crate) readings: Mutex<Readings>,
    pub(crate) unanswered: Arc<Unanswered>,
}

impl Meter {
    pub(crate) fn new(
        host: HostRef,
        backend: Arc<dyn Backend>,
        unanswered: Arc<Unanswered>,
    ) -> Self {
        Self { host, backend, readings: Mutex::default(), unanswered }
    }

    pub(crate) fn health(&self) -> Health {
        let (now, readings) = (self.host.now(), self.readings.lock());
        readings.congestion.health(now, readings.all.slowness())
    }

    /// Whether a stalled request may be logged now. In an outage every request is one.
    pub(crate) fn allow_complaint(&self) -> bool {
        let (now, mut readings) = (self.host.now(), self.readings.lock());
        let is_allowed = now >= readings.quiet_until;
        if is_allowed {
            readings.quiet_until = now + COMPLAINT_INTERVAL;
        }
        is_allowed
    }

    /// Whether the store can spare a hedge now. If so, it is counted.
    pub(crate) fn allow_hedge(&self, size: u64) -> bool {
        if self.health() != Health::Well {
            return false;
        }
        let mut readings = self.readings.lock();
        let owed = readings.successes_owed + SUCCESSES_PER_HEDGE * weight(size);
        let would_lengthen_queue = weight(size) > 1 && !readings.all.slowness().is_zero();
        if owed > HEDGES_OWED_MAX * SUCCESSES_PER_HEDGE || would_lengthen_queue {
            return false;
        }
        readings.successes_owed = owed;
        readings.usage.hedges += 1;
        true
    }

    /// Gives the time that the request took.
    fn note_success(&self, sent_at: Moment, size: u64) -> Duration {
        let (took, mut readings) = (self.host.now() - sent_at, self.readings.lock());
        readings.successes_owed = readings.successes_owed.saturating_sub(weight(size));
        readings.all.record(took, size);
        took
    }

    /// Waits for a request that moves `size` bytes, and takes in how it fares.
    async fn watch<T>(
        &self,
        limit: Limit,
        size: u64,
        mut request: BoxFuture<'_, Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let mut allowed = OVERDUE + Duration::from_micros(size.min(SIZE_MAX) * 2 / 5);
        let mut is_timely = true;
        let outcome = loop {
            if let Ok(outcome) = timeout(allowed, &mut request).await {
                break outcome;
            }
            self.readings.lock().congestion.note_setback(self.host.now(), limit);
            (allowed, is_timely) = (OVERDUE, false);
        };
        let (now, mut readings) = (self.host.now(), self.readings.lock());
        match outcome {
            Err(RequestError::Unknown(_)) => {
                readings.usage.failed += 1;
                readings.congestion.note_setback(now, limit);
                return outcome;
            }
            Err(RequestError::Throttled | RequestError::PartlyThrottled(_)) => {
                readings.usage.throttled += 1;
                readings.congestion.note_throttled(now, limit);
            }
            _ => {
                readings.verdicts += 1;
                match &outcome {
                    Err(RequestError::Refused(why)) => {
                        readings.last_refusal = Some(why.clone());
                        readings.congestion.note_unserved(now);
                    }
                    _ => readings.congestion.note_served(),
                }
                if is_timely {
                    readings.congestion.note_timely(now, limit);
                }
            }
        }
        readings.heard_at = Some(now);
        outcome
    }
}

/// How many bytes a read of `range` moves, as far as is known.
pub(crate) fn size_of(range: Option<&Range<u64>>) -> u64 {
    range.map_or(0, |range| range.end.saturating_sub(range.start))
}

fn weight(size: u64) -> u32 {
    1 + (size / BYTES_PER_REQUEST) as u32
}

#[async_trait]
impl Backend for Meter {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        self.readings.lock().usage.gets += 1;
        let sent_at = self.host.now();
        let is_ranged = range.is_some();
        let progress = || {
            self.readings.lock().heard_at = Some(self.host.now());
            progress();
        };
        let wanted = size_of(range.as_ref());
        let request = self.backend.get_watched(key, range, &progress);
        let object = self.watch(Limit::Reads, wanted, request).await?;
        let size = object.bytes.len() as u64;
        let took = self.note_success(sent_at, size);
        tracing::trace!(key, size, ?took, "GET");
        let mut readings = self.readings.lock();
        readings.usage.bytes_read += size;
        match is_ranged {
            true => readings.ranged_reads.record(took, size),
            false => readings.whole_reads.record(took, 0),
        }
        Ok(object)
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.put_watched(key, body, condition, &|| {}).await
    }

    async fn put_watched(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        let size = body.len() as u64;
        {
            let usage = &mut self.readings.lock().usage;
            usage.puts += 1;
            usage.bytes_written += size;
        }
        let sent_at = self.host.now();
        let request =
            Box::pin(self.unanswered.put(&self.backend, (key, body, condition), progress));
        let version = self.watch(Limit::Writes, size, request).await?;
        let took = self.note_success(sent_at, size);
        tracing::trace!(key, size, ?took, "PUT");
        self.readings.lock().writes.record(took, size);
        Ok(version)
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.readings.lock().usage.lists += 1;
        self.watch(Limit::Reads, 0, self.backend.list_page(listing)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.readings.lock().usage.deletes += 1;
        self.watch(Limit::Writes, 0, self.backend.delete(keys)).await
    }
}
