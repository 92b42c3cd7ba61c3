//! Reads, creates, listings and deletions that carry on until they have a verdict.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use tarn_host::HostRef;

use crate::fast_log::LogState;
use crate::meter::{Meter, size_of};
use crate::persist::Operation;
use crate::relatives::Relatives;
use crate::turnstile::Turnstiles;
use crate::{Backend, Condition, Health, Listed, Object, RequestError, Usage, Version};

const PATIENCE: Duration = Duration::from_secs(30);
const KEYS_PER_DELETE: usize = 1000;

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

/// Why an operation was given up.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// There is no such object.
    #[error("object {0} is missing")]
    NotFound(String),
    /// Wrong keys, no permission or no such bucket.
    #[error("the store refused: {0}")]
    Refused(String),
    /// Patience ran out. A write may have landed, or may still land.
    #[error("the store is not answering: {0}")]
    Unavailable(String),
    /// The volume's fast log could not be reached, to begin it or to find out whether it is whole.
    #[error("the fast log at {url} cannot be used: {why}")]
    Log {
        /// Where it is.
        url: String,
        /// What went wrong.
        why: String,
    },
    /// The bucket at this URL answers, but does not have the volume's fast log.
    #[error("the fast log is missing from {0}")]
    LogLost(String),
}

/// A volume's objects. Operations retry, back off and hedge, for up to 30 seconds.
///
/// If the volume has a fast log, requests for its lanes go there. What is said here of the store's
/// health and its silence is then about the main bucket alone, which has the head.
#[derive(Clone)]
pub struct Store {
    pub(crate) host: HostRef,
    pub(crate) meter: Arc<Meter>,
    pub(crate) turnstiles: Arc<Turnstiles>,
    pub(crate) patience: Duration,
    pub(crate) races: bool,
    pub(crate) log: Arc<LogState>,
    pub(crate) relatives: Arc<Relatives>,
}

impl Store {
    /// Wraps `backend`.
    pub fn new(host: HostRef, backend: Arc<dyn Backend>) -> Self {
        let (log, relatives) = (Arc::<LogState>::default(), Arc::<Relatives>::default());
        let meter = Arc::new(Meter::new(host.clone(), log.watch(relatives.route(backend))));
        Self {
            host,
            meter,
            turnstiles: Arc::default(),
            patience: PATIENCE,
            races: true,
            log,
            relatives,
        }
    }

    /// The same store, giving up after `patience`: for commands that a person is waiting on.
    #[must_use]
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// Single, counted attempts that bypass every queue: for `head`, whose timing matters.
    pub fn direct(&self) -> &dyn Backend {
        &*self.meter
    }

    /// How the store is faring.
    pub fn health(&self) -> Health {
        self.meter.health()
    }

    /// Whether it is anything but well. No spare copy is then sent, and fewer requests at once.
    pub fn is_strained(&self) -> bool {
        self.health() != Health::Well
    }

    /// Whether it can spare a request that may turn out not to be needed.
    pub fn has_room_for_guesses(&self) -> bool {
        let readings = self.meter.readings.lock();
        readings.congestion.has_room_for_guesses(self.host.now(), readings.all.slowness())
    }

    /// How long a request that can wait should, to leave the store to those that cannot. It stays
    /// short while most requests get through in time, and is zero if all have for a second.
    pub fn pushback(&self) -> Duration {
        self.meter.readings.lock().congestion.pushback(self.host.now())
    }

    /// How many times a request has been throttled, has failed or has been found overdue.
    pub fn setbacks(&self) -> u64 {
        self.meter.readings.lock().congestion.setbacks
    }

    /// How long ago any part of a reply came, even one that reports an error. For ever if none has.
    pub fn silence(&self) -> Duration {
        self.meter.readings.lock().heard_at.map_or(Duration::MAX, |at| self.host.now() - at)
    }

    /// How much slower than a healthy store this one has lately been, at its quickest. A straggler
    /// does not show here: a queue at the store, or on the way to it, does.
    pub fn slowness(&self) -> Duration {
        self.meter.readings.lock().all.slowness()
    }

    /// The requests made so far, through this handle and all its clones.
    pub fn usage(&self) -> Usage {
        self.meter.readings.lock().usage + self.log.usage()
    }

    /// Reads an object or part of it.
    pub async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        urgency: Urgency,
    ) -> Result<Object, StoreError> {
        self.bucket_of(key)?.read_here(key, range, urgency).await
    }

    pub(crate) async fn read_here(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        urgency: Urgency,
    ) -> Result<Object, StoreError> {
        let _turn = match urgency {
            Urgency::Foreground => Some(self.read_turn().await?),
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

    /// Reads a whole object that may well not be there.
    pub async fn read_if_present(&self, key: &str) -> Result<Option<Object>, StoreError> {
        match self.read(key, None, Urgency::Foreground).await {
            Err(StoreError::NotFound(_)) => self.confirm_absence(key).await.map(|()| None),
            outcome => outcome.map(Some),
        }
    }

    /// Creates an object unless it exists, resending the same bytes until the outcome is known.
    ///
    /// A spare copy may reach the store after this returns. If the object has been deleted by
    /// then, that brings it back.
    pub async fn create(
        &self,
        key: &str,
        body: Bytes,
        urgency: Urgency,
    ) -> Result<Created, StoreError> {
        let created = self.bucket_of(key)?.create_here(key, body.clone(), urgency).await?;
        self.confirm_creation(key, &body, created).await
    }

    pub(crate) async fn create_here(
        &self,
        key: &str,
        body: Bytes,
        urgency: Urgency,
    ) -> Result<Created, StoreError> {
        let size = body.len() as u64;
        let hedge_delay = self.meter.readings.lock().writes.hedge_delay(size);
        let copies_sent = AtomicU32::new(0);
        let send = || {
            copies_sent.fetch_add(1, Ordering::Relaxed);
            self.create_once(key, &body)
        };
        let operation = Operation { key, size, urgency, hedge_delay, has_progressed: None };
        match self.persist(operation, send).await {
            // A refusal speaks only for its own copy: an earlier one may have landed.
            Err(StoreError::Refused(why)) if copies_sent.load(Ordering::Relaxed) > 1 => {
                Err(StoreError::Unavailable(why))
            }
            outcome => outcome,
        }
    }

    async fn create_once(&self, key: &str, body: &Bytes) -> Result<Created, RequestError> {
        let found = match self.meter.put(key, body.clone(), Condition::Absent).await {
            Ok(_) => return Ok(Created::Won),
            // What is in the way may be an earlier copy of this very write.
            Err(RequestError::ConditionFailed) => self.meter.get(key, None).await,
            Err(error) => Err(error),
        };
        match found {
            Ok(object) if object.bytes == body => Ok(Created::Won),
            Ok(object) => Ok(Created::Taken(object.bytes)),
            Err(RequestError::NotFound) => {
                Err(RequestError::Unknown(format!("{key} can be neither created nor read")))
            }
            Err(error) => Err(error),
        }
    }

    /// Replaces an object if it still has `version`, and returns what it then holds, if anything.
    pub async fn replace(
        &self,
        key: &str,
        version: &Version,
        body: Bytes,
    ) -> Result<Option<Bytes>, StoreError> {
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

    /// Lists, in order, the keys under the directory `prefix` that sort after `after`.
    ///
    /// A listing of the whole volume leaves out a fast log: see [`Self::list_log`].
    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, StoreError> {
        let bucket = self.bucket_of(prefix)?;
        let send = || bucket.meter.list(prefix, after);
        let mut listing = bucket.persist(Operation::unhedged(prefix), send).await?;
        self.confirm_absence(prefix).await?;
        // The main bucket keeps the seals from before the log was moved.
        listing.retain(|listed| self.is_in_log(&listed.key) == self.is_in_log(prefix));
        Ok(listing)
    }

    /// Deletes any number of objects.
    pub async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let (in_log, in_main): (Vec<_>, _) =
            keys.iter().cloned().partition(|key| self.is_in_log(key));
        let delete = async |keys: Vec<String>| match keys.first() {
            Some(first) => self.bucket_of(first)?.delete_here(&keys).await,
            None => Ok(()),
        };
        try_join(delete(in_main), delete(in_log)).await.map(drop)
    }

    async fn delete_here(&self, keys: &[String]) -> Result<(), StoreError> {
        let batches = keys.chunks(KEYS_PER_DELETE).map(|batch| {
            let operation =
                Operation { urgency: Urgency::Background, ..Operation::unhedged(&batch[0]) };
            self.persist(operation, || self.meter.delete(batch))
        });
        try_join_all(batches).await.map(drop)
    }
}
