//! A volume's objects, in its own bucket and perhaps a fast log.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, try_join};
use parking_lot::Mutex;
use tarn_format::{Encryption, FastLog, Head, ObjectId, VolumeId, WriterId};
use tarn_host::HostRef;

use crate::bucket::{self, Bucket};
use crate::encryption::{Ciphers, Holder};
use crate::fast_log::LogState;
use crate::relatives::Relatives;
use crate::{
    Backend, ConnectToLog, ConnectToVolume, Created, Doubt, Health, Listed, Listing, Object, Page,
    ProbeError, StoreError, Urgency, Usage, Version,
};

/// A volume's objects. Operations retry, back off and hedge, for up to 30 seconds.
///
/// If the volume has a fast log, requests for its lanes go there. What is said here of the store's
/// health and its silence is then about the main bucket alone, which has the head.
#[derive(Clone)]
pub struct Store {
    main: Bucket,
    log: Arc<LogState>,
    relatives: Arc<Relatives>,
    ciphers: Arc<Ciphers>,
    deleted: Option<Arc<Mutex<BTreeSet<String>>>>,
}

impl Store {
    /// Wraps `backend`.
    pub fn new(host: HostRef, backend: Arc<dyn Backend>) -> Self {
        let (log, relatives) = (Arc::<LogState>::default(), Arc::<Relatives>::default());
        let ciphers = Arc::<Ciphers>::default();
        let backend = log.watch(relatives.route(ciphers.apply(Holder::Main, backend)));
        Self { main: Bucket::new(host, backend), log, relatives, ciphers, deleted: None }
    }

    /// The same store, giving up after `patience`: for commands that a person is waiting on.
    #[must_use]
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { main: self.main.with_patience(patience), ..self.clone() }
    }

    /// The same store, never sending a spare copy unless the first is late.
    #[must_use]
    pub fn frugal(self) -> Self {
        Self { main: self.main.without_races(), ..self }
    }

    /// Single, counted attempts that bypass every queue: for `head`, whose timing matters.
    pub fn direct(&self) -> &dyn Backend {
        &*self.main.meter
    }

    /// How the store is faring.
    pub fn health(&self) -> Health {
        self.main.meter.health()
    }

    /// Whether it is anything but well. No spare copy is then sent, and fewer requests at once.
    pub fn is_strained(&self) -> bool {
        self.main.is_strained()
    }

    /// Whether it can spare a request that may turn out not to be needed.
    pub fn has_room_for_guesses(&self) -> bool {
        self.main.has_room_for_guesses()
    }

    /// How long a request that can wait should, to leave the store to those that cannot. It stays
    /// short while most requests get through in time, and is zero if all have for a second.
    pub fn pushback(&self) -> Duration {
        self.main.meter.readings.lock().congestion.pushback(self.main.host.now())
    }

    /// How many times a request has been throttled, has failed or has been found overdue.
    pub fn setbacks(&self) -> u64 {
        self.main.meter.readings.lock().congestion.setbacks
    }

    /// How long ago any part of a reply came, even one that reports an error. For ever if none has.
    pub fn silence(&self) -> Duration {
        self.main.silence()
    }

    /// How much slower than a healthy store this one has lately been, at its quickest. A straggler
    /// does not show here: a queue at the store, or on the way to it, does.
    pub fn slowness(&self) -> Duration {
        self.main.slowness()
    }

    /// The last refusal, if there has been any: for explaining a failure that comes with no reason.
    pub fn last_refusal(&self) -> Option<StoreError> {
        let last_of = |bucket: &Bucket| {
            bucket.meter.readings.lock().last_refusal.clone().map(StoreError::Refused)
        };
        last_of(&self.main)
            .or_else(|| Some(last_of(self.log.bucket_in_use()?)?.in_log(self.log.named()?)))
    }

    /// The requests made so far, through this handle and all its clones.
    pub fn usage(&self) -> Usage {
        let usage = |bucket: &Bucket| bucket.meter.readings.lock().usage;
        usage(&self.main) + self.log.bucket_in_use().map(usage).unwrap_or_default()
    }

    /// Reads an object or part of it.
    pub async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        urgency: Urgency,
    ) -> Result<Object, StoreError> {
        self.bucket_of(key)?.read(key, range, urgency).await
    }

    /// Reads a whole object that may well not be there.
    pub async fn read_if_present(&self, key: &str) -> Result<Option<Object>, StoreError> {
        match self.read(key, None, Urgency::Foreground).await {
            Err(StoreError::NotFound(_)) => {
                self.log.confirm_absence(&self.main, key).await.map(|()| None)
            }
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
        let created = self.bucket_of(key)?.create(key, body, urgency).await?;
        self.log.confirm_absence(&self.main, key).await.map(|()| created)
    }

    /// [`Self::create`], for a write that is worth up to `copies_max` requests to hasten.
    pub async fn create_racing(
        &self,
        key: &str,
        body: Bytes,
        copies_max: u32,
    ) -> Result<Created, StoreError> {
        let created = self.bucket_of(key)?.race_to_create(key, body, copies_max).await?;
        self.log.confirm_absence(&self.main, key).await.map(|()| created)
    }

    /// Replaces an object if it still has `version`, and returns what it then holds, if anything.
    pub async fn replace(
        &self,
        key: &str,
        version: &Version,
        body: Bytes,
    ) -> Result<Option<Bytes>, StoreError> {
        self.main.replace(key, version, body).await
    }

    /// Lists, in order, the keys under the directory `prefix` that sort after `after`.
    ///
    /// A listing of the whole volume leaves out a fast log: see [`Self::list_log`].
    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>, StoreError> {
        let mut listing = self.bucket_of(prefix)?.list(prefix, after).await?;
        self.log.confirm_absence(&self.main, prefix).await?;
        // The main bucket keeps the seals from before the log was moved. Any segment of that time is a leak.
        listing.retain(|it| it.size > 0 || self.log.holds(&it.key) == self.log.holds(prefix));
        Ok(listing)
    }

    /// One page of a listing of the main bucket, for a caller that goes on meanwhile.
    pub async fn list_page(&self, listing: Listing<'_>) -> Result<Page, StoreError> {
        self.main.page(listing).await
    }

    /// Deletes any number of objects. A segment is deleted from the main bucket too, where it is if it is older than the fast log.
    pub async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        if let Some(deleted) = &self.deleted {
            deleted.lock().extend(keys.iter().cloned());
        }
        let in_log = Vec::from_iter(keys.iter().filter(|key| self.log.holds(key)).cloned());
        let delete_from_log = async {
            match in_log.first() {
                Some(first) => self.bucket_of(first)?.delete(&in_log).await,
                None => Ok(()),
            }
        };
        try_join(self.main.delete(keys), delete_from_log).await.map(drop)
    }

    /// Checks that `If-None-Match` and `If-Match` are atomic, in three round trips. It writes a
    /// few objects under `probe/` and deletes them again.
    pub async fn check_conditional_writes(&self) -> Result<(), ProbeError> {
        self.main.check_conditional_writes().await
    }

    /// Whether the store would take a write, and so would the volume's fast log if a head has named
    /// one. A log that is down or lost would not.
    pub async fn may_write(&self) -> Result<bool, StoreError> {
        let log_takes_writes = async {
            self.check_log().await?;
            match self.log.bucket(&self.main)? {
                Some(bucket) => bucket.takes_writes().await,
                None => Ok(true),
            }
        };
        let (main, log) = join(self.main.takes_writes(), log_takes_writes).await;
        Ok(main? && log.inspect_err(|error| tracing::warn!("{error}")).unwrap_or(false))
    }

    /// Whether the head that was last read shows that this process can never use the volume again:
    /// it has been destroyed, replaced or rolled back, or its log has been moved. Waiting does not help then.
    pub fn is_superseded(&self) -> bool {
        self.log.is_superseded() || self.relatives.is_replaced()
    }

    /// Whether `key` is one that an interrupted check could have left behind.
    pub fn is_probe(key: &str) -> bool {
        bucket::is_probe(key)
    }

    /// The bucket that holds `key`.
    fn bucket_of(&self, key: &str) -> Result<Cow<'_, Bucket>, StoreError> {
        let log = if self.log.holds(key) { self.log.bucket(&self.main)? } else { None };
        Ok(log.map_or(Cow::Borrowed(&self.main), Cow::Owned))
    }
}

/// What a late PUT could bring back.
impl Store {
    /// The lanes in which a PUT of this process may yet land.
    pub fn doubts(&self) -> BTreeMap<WriterId, Doubt> {
        self.buckets_in_use().flat_map(|bucket| bucket.meter.unanswered.doubts()).collect()
    }

    /// Counts another process's PUT of that slot among the [doubts](Self::doubts).
    pub fn doubt(&self, writer: WriterId, slot: u64) {
        if let Ok(bucket) = self.bucket_of(ObjectId::LANES) {
            drop(bucket.meter.unanswered.expect(writer, slot));
        }
    }

    /// Takes a lane that has ended out of the [doubts](Self::doubts).
    pub fn forget_doubt(&self, writer: WriterId) {
        self.buckets_in_use().for_each(|bucket| bucket.meter.unanswered.forget(writer));
    }

    /// The same store, noting each key that it or a clone deletes.
    #[must_use]
    pub fn noting_deletions(self) -> Self {
        Self { deleted: Some(Arc::default()), ..self }
    }

    /// The keys that have been [noted](Self::noting_deletions), even if the store did not answer.
    pub fn deleted(&self) -> BTreeSet<String> {
        self.deleted.as_ref().map(|it| it.lock().clone()).unwrap_or_default()
    }

    fn buckets_in_use(&self) -> impl Iterator<Item = &Bucket> {
        [&self.main].into_iter().chain(self.log.bucket_in_use())
    }
}

/// Server-side encryption.
impl Store {
    /// The same store, with what this process's settings choose for a volume that names none.
    #[must_use]
    pub fn choosing(self, encryption: Encryption) -> Self {
        *self.ciphers.chosen.lock() = encryption;
        self
    }

    /// What was given to [`Self::choosing`].
    pub fn chosen_encryption(&self) -> Encryption {
        self.ciphers.chosen.lock().clone()
    }

    /// What writes ask for, and so what a new head is to name.
    pub fn encryption(&self) -> Encryption {
        self.ciphers.in_force()
    }

    /// Has writes ask for what a head that is yet to be written will name.
    pub fn anticipate_encryption(&self, encryption: Encryption) {
        *self.ciphers.named.lock() = encryption;
    }
}

/// The fast log.
impl Store {
    /// The same store, able to reach a fast log. Without this, using the lanes of one is an error.
    #[must_use]
    pub fn reaching_logs(self, connect: Box<ConnectToLog>) -> Self {
        let ciphers = self.ciphers.clone();
        let connect = move |log: &FastLog| Ok(ciphers.apply(Holder::Log, connect(log)?));
        Self { log: Arc::new(self.log.connecting_with(Box::new(connect))), ..self }
    }

    /// The volume's fast log, if a head has been read and names one.
    pub fn fast_log(&self) -> Option<&FastLog> {
        self.log.named()
    }

    /// Whether this process has been asking the fast log in vain for a couple of seconds. It may
    /// still reach the head, but would make a steward that can neither store nor seal a lane.
    pub fn is_cut_off_from_log(&self) -> bool {
        let bucket = self.log.bucket_in_use();
        bucket
            .is_some_and(|it| it.meter.readings.lock().congestion.is_failing(self.main.host.now()))
    }

    /// Whether this process finds the fast log slow, or often failing.
    pub fn is_log_swamped(&self) -> bool {
        self.log.bucket_in_use().is_some_and(|bucket| bucket.meter.health() == Health::Swamped)
    }

    /// How many times as often commits may be sent as to an ordinary bucket. A fast log is taken to
    /// be like S3 Express, where a PUT costs under a quarter as much, in money and in time.
    pub fn commit_tempo(&self) -> u32 {
        if self.fast_log().is_some() { 4 } else { 1 }
    }

    /// The head that this store last tried to write. It shows what a steward leaves in the log,
    /// with no request that could fail.
    pub fn last_head_sent(&self) -> Option<Bytes> {
        self.log.last_head_sent()
    }

    /// Prepares an empty log under `url`, for a head to name.
    pub async fn start_log(&self, url: &str) -> Result<FastLog, ProbeError> {
        self.log.start(&self.main, url).await
    }

    /// Fails if the volume has a fast log that cannot be reached, or has been emptied.
    pub async fn check_log(&self) -> Result<(), StoreError> {
        self.log.check(&self.main).await
    }

    /// Lists the fast log's segments and seals, which a listing of the whole volume leaves out. It
    /// does not wait long, since a volume with nothing uncheckpointed can do without them.
    pub async fn list_log(&self) -> Result<Vec<Listed>, StoreError> {
        if self.fast_log().is_none() {
            return Ok(Vec::new());
        }
        self.check_log().await?;
        self.list(ObjectId::LANES, None).await
    }

    /// The directory of this volume's `log`, with no routing and no checks: for destroying it.
    pub fn log_bucket(&self, log: &FastLog) -> Result<Self, StoreError> {
        let main = self.log.connect(&self.main, log)?;
        Ok(Self {
            main,
            log: Arc::default(),
            relatives: Arc::default(),
            ciphers: self.ciphers.clone(),
            deleted: None,
        })
    }

    /// The address at which this process looks for `log`.
    pub fn log_endpoint(&self, log: &FastLog) -> Result<String, StoreError> {
        Ok(self.log.connect(&self.main, log)?.meter.endpoint().unwrap_or_default().to_owned())
    }

    /// The volume's own bucket, with no routing: for destroying it.
    #[must_use]
    pub fn main_bucket(&self) -> Self {
        Self { log: Arc::default(), ..self.clone() }
    }
}

/// Forks and their ancestors.
impl Store {
    /// The volume at `url`, able to reach its ancestors and its forks.
    pub fn among_relatives(
        host: HostRef,
        url: &str,
        connect: Arc<ConnectToVolume>,
    ) -> Result<Self, StoreError> {
        let store = Self::new(host, connect(url).map_err(StoreError::Refused)?);
        store.relatives.set_reach(url, connect);
        Ok(store)
    }

    /// Another volume at the same endpoint. It has no way to a fast log.
    pub fn relative(&self, url: &str) -> Result<Self, StoreError> {
        let (_, connect) = self.relatives.reach()?;
        let relative = Self::among_relatives(self.main.host.clone(), url, connect.clone())?;
        Ok(relative.choosing(self.chosen_encryption()))
    }

    /// The volume's URL.
    pub fn url(&self) -> Result<&str, StoreError> {
        Ok(&self.relatives.reach()?.0)
    }

    /// The machine that it runs on.
    pub fn host(&self) -> &HostRef {
        &self.main.host
    }

    /// From now on the head is read only once: for mounting a snapshot, which never changes.
    pub fn fix_head(&self) {
        self.relatives.fix_head();
    }

    /// Another way to the same objects, on which every read of the head gives `head`: for a point of the history.
    pub fn showing(&self, head: &Head) -> Result<Self, StoreError> {
        let store = self.relative(self.url()?)?;
        store.fix_head();
        store.anticipate_encryption(head.encryption.clone());
        let object =
            Object { bytes: head.encode(), version: Version("never-stored".into()), age: None };
        store.relatives.note_head(&object).expect("it is that store's first head");
        Ok(store)
    }

    /// Whether [`Self::fix_head`] has been called, or it came from [`Self::showing`].
    pub fn is_head_fixed(&self) -> bool {
        self.relatives.is_head_fixed()
    }

    /// Gives, for each object of `volume`, the id under which a shared cache should keep it.
    ///
    /// Relatives agree on the ids of the objects that they have in common, and on no others.
    pub fn cache_scopes(&self, volume: VolumeId) -> impl Fn(ObjectId) -> VolumeId + use<> {
        self.relatives.cache_scopes(volume)
    }
}

// What becomes of each field under an heir. All are named, so that a new one cannot be forgotten.
const _: fn(Store) = |it| {
    let Store {
        // Its measurements only save time. The segments whose PUTs may yet land are in the mount's record.
        main: _,
        // They have tables of their own.
        log: _,
        relatives: _,
        // The environment and the head give them again.
        ciphers: _,
        // No daemon notes them.
        deleted: _,
    } = it;
};
