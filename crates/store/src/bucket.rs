//! One bucket's reads, writes, listings and deletions, which carry on until they have a verdict.

mod persist;
mod probe;
mod race;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use tarn_host::HostRef;
use tokio::time::timeout;

use self::persist::Operation;
pub use self::probe::ProbeError;
pub(crate) use self::probe::is_probe;
use crate::meter::{Meter, size_of};
use crate::places::Places;
use crate::turnstile::Turnstiles;
use crate::unanswered::Unanswered;
use crate::{
    Backend, Condition, Health, Lease, Listed, Listing, Object, Page, Progress, RequestError,
    StoreError, Version,
};

const PATIENCE: Duration = Duration::from_secs(30);
/// A write that has waited so long for the lease looks whether it is still needed.
const LEASE_WAIT: Duration = Duration::from_millis(200);
const KEYS_PER_DELETE: usize = 1000;
/// S3 counts each key against a prefix's 3,500 writes a second. More batches would spend their patience on being throttled.
const DELETES_AT_ONCE: usize = 3;

/// Who is waiting for a request, from the most pressing to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A program is blocked on it.
    Foreground,
    /// Upkeep, which slows down when the store is strained.
    Background,
    /// Prefetch, which is then given up.
    Guess,
}

/// How a create-if-absent was settled.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Created {
    /// The object holds our bytes.
    Won,
    /// The object holds these other bytes.
    Taken(Bytes),
}

/// A way to one bucket. Clones share its timings and queues, but each has its own settings.
#[derive(Clone)]
pub(crate) struct Bucket {
    pub(crate) host: HostRef,
    pub(crate) meter: Arc<Meter>,
    /// The backend that [`Self::meter`] leads to in the end, to be asked about itself.
    pub(crate) origin: Arc<dyn Backend>,
    pub(crate) places: Arc<Places>,
    pub(crate) lease: Arc<Lease>,
    turnstiles: Arc<Turnstiles>,
    /// How long an operation may go without a verdict before it is given up.
    pub(crate) patience: Duration,
    /// Whether a write may be sent in several copies at once.
    races: bool,
}

impl Bucket {
    /// Its requests go to `backend`, which is wrapped around `origin`.
    pub(crate) fn new(
        host: HostRef,
        (backend, origin): (Arc<dyn Backend>, Arc<dyn Backend>),
        places: Arc<Places>,
    ) -> Self {
        let (lease, turnstiles) = (Lease::new(host.clone()), Arc::default());
        let meter = Arc::new(Meter::new(host.clone(), backend, Unanswered::new(host.clone())));
        origin.heed(&lease);
        Self { host, meter, origin, places, lease, turnstiles, patience: PATIENCE, races: true }
    }

    /// Another bucket of the same volume.
    pub(crate) fn beside(&self, origin: Arc<dyn Backend>) -> Self {
        let meter = Meter::new(self.host.clone(), origin.clone(), self.meter.unanswered.clone());
        let (meter, turnstiles) = (Arc::new(meter), Arc::default());
        origin.heed(&self.lease);
        Self { meter, origin, turnstiles, patience: PATIENCE, races: true, ..self.clone() }
    }

    pub(crate) fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    pub(crate) fn without_races(self) -> Self {
        Self { races: false, ..self }
    }

    pub(crate) fn with_settings_of(&self, other: &Self) -> Self {
        Self { patience: other.patience, races: other.races, ..self.clone() }
    }

    pub(crate) fn is_strained(&self) -> bool {
        self.meter.health() != Health::Well
    }

    pub(crate) fn has_room_for_guesses(&self) -> bool {
        let readings = self.meter.readings.lock();
        readings.congestion.has_room_for_guesses(self.host.now(), readings.all.slowness())
    }

    pub(crate) fn silence(&self) -> Duration {
        self.meter.readings.lock().heard_at.map_or(Duration::MAX, |at| self.host.now() - at)
    }

    pub(crate) fn slowness(&self) -> Duration {
        self.meter.readings.lock().all.slowness()
    }

    pub(crate) async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        urgency: Urgency,
    ) -> Result<Object, StoreError> {
        let _turn = match urgency {
            Urgency::Foreground => {
                Some(self.turnstiles.read_turn(&self.meter, self.patience).await?)
            }
            Urgency::Background | Urgency::Guess => None,
        };
        let size = size_of(range.as_ref());
        let hedge_delay = match range {
            Some(_) => self.meter.readings.lock().ranged_reads.hedge_delay(size),
            None => self.meter.readings.lock().whole_reads.hedge_delay(size),
        };
        let has_progressed = &AtomicBool::new(false);
        let progress = || has_progressed.store(true, Ordering::Relaxed);
        let operation =
            Operation { key, size, urgency, hedge_delay, has_progressed: Some(has_progressed) };
        let send = || {
            let is_background = urgency != Urgency::Foreground;
            self.meter.readings.lock().usage.background_gets += u64::from(is_background);
            self.meter.get_watched(key, range.clone(), &progress)
        };
        self.persist(operation, send).await
    }

    pub(crate) async fn create(
        &self,
        key: &str,
        body: Bytes,
        urgency: Urgency,
    ) -> Result<Created, StoreError> {
        self.require_conditions_for(key).await?;
        let size = body.len() as u64;
        let hedge_delay = self.meter.readings.lock().writes.hedge_delay(size);
        let copies_sent = AtomicU32::new(0);
        let has_progressed = &AtomicBool::new(false);
        let progress = || has_progressed.store(true, Ordering::Relaxed);
        let send = || {
            copies_sent.fetch_add(1, Ordering::Relaxed);
            self.create_once(key, &body, &progress)
        };
        let operation =
            Operation { key, size, urgency, hedge_delay, has_progressed: Some(has_progressed) };
        match self.persist(operation, send).await {
            // A refusal speaks only for its own copy: an earlier one may have landed.
            Err(StoreError::Refused(why)) if copies_sent.load(Ordering::Relaxed) > 1 => {
                Err(StoreError::Unavailable(why))
            }
            outcome => outcome,
        }
    }

    async fn create_once(
        &self,
        key: &str,
        body: &Bytes,
        progress: Progress<'_>,
    ) -> Result<Created, RequestError> {
        let is_admitted = timeout(LEASE_WAIT, self.lease.admit(key, body)).await.is_ok();
        let put = match is_admitted {
            true => self.meter.put_watched(key, body.clone(), Condition::Absent, progress).await,
            // An earlier copy may have landed, or a seal.
            false => Err(RequestError::ConditionFailed),
        };
        let found = match put {
            Ok(_) => return Ok(Created::Won),
            // What is in the way may be an earlier copy of this very write.
            Err(RequestError::ConditionFailed) => self.meter.get_watched(key, None, progress).await,
            Err(error) => Err(error),
        };
        match found {
            Ok(object) if object.bytes == body => Ok(Created::Won),
            Ok(object) => Ok(Created::Taken(object.bytes)),
            Err(RequestError::NotFound) if !is_admitted => {
                Err(RequestError::Unknown("this mount's write lease has run out".to_owned()))
            }
            Err(RequestError::NotFound) => {
                Err(RequestError::Unknown(format!("{key} can be neither created nor read")))
            }
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn replace(
        &self,
        key: &str,
        version: &Version,
        body: Bytes,
    ) -> Result<Option<Bytes>, StoreError> {
        self.require_conditions_for(key).await?;
        let send = || async {
            match self.meter.put(key, body.clone(), Condition::Unchanged(version.clone())).await {
                Ok(_) => Ok(body.clone()),
                Err(RequestError::ConditionFailed) => Ok(self.meter.get(key, None).await?.bytes),
                Err(error) => Err(error),
            }
        };
        match self.persist(Operation::unhedged(key), send).await {
            Err(StoreError::NotFound(_)) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    pub(crate) async fn read_if_present(&self, key: &str) -> Result<Option<Object>, StoreError> {
        match self.read(key, None, Urgency::Foreground).await {
            Err(StoreError::NotFound(_)) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Each page is a request of its own, with its own deadline and retries.
    pub(crate) async fn list<'a>(
        &'a self,
        prefix: &'a str,
        after: Option<&'a str>,
    ) -> Result<Vec<Listed>, StoreError> {
        Listing::gather(prefix, after, |listing| self.page(listing)).await
    }

    pub(crate) async fn page(&self, listing: Listing<'_>) -> Result<Page, StoreError> {
        self.persist(Operation::unhedged(listing.prefix), || self.meter.list_page(listing.clone()))
            .await
    }

    pub(crate) async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let batches = Vec::from_iter(keys.chunks(KEYS_PER_DELETE).map(Ok));
        let deleted = stream::iter(batches)
            .try_for_each_concurrent(DELETES_AT_ONCE, |batch| self.delete_batch(batch));
        deleted.await
    }

    /// Each key counts against the store's limit, so those that have gone are not sent again.
    async fn delete_batch(&self, batch: &[String]) -> Result<(), StoreError> {
        let left = Mutex::new(batch.to_vec());
        let send = || async {
            let keys = left.lock().clone();
            match self.meter.delete(&keys).await {
                Err(RequestError::PartlyThrottled(positions)) => {
                    *left.lock() = positions.into_iter().map(|at| keys[at].clone()).collect();
                    Err(RequestError::Throttled)
                }
                outcome => outcome,
            }
        };
        let operation =
            Operation { urgency: Urgency::Background, ..Operation::unhedged(&batch[0]) };
        self.persist(operation, send).await
    }
}
