//! A volume's objects, in its own bucket and perhaps a fast log.

use std::borrow::Cow;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, try_join};
use tarn_format::{
    Encryption, FastLog, ForkId, Head, Keychain, Millis, ObjectId, Term, VolumeId, WriterId,
};
use tarn_host::HostRef;

use crate::bucket::{self, Bucket};
use crate::encryption::{Ciphers, Holder};
use crate::fast_log::LogState;
use crate::head_encryption::{self, SharedKeychain};
use crate::places::Places;
use crate::provisional::{Provisional, ProvisionalHead};
use crate::relatives::Relatives;
use crate::terms::{self, Terms};
use crate::{
    Backend, Clock, ConnectToLog, ConnectToVolume, Created, Health, Lease, Listed, Listing, Object,
    Page, ProbeError, StoreError, Urgency, Usage, Version,
};

/// A reply's date is rounded down to a second, and may be stamped a little before it leaves.
const CLOCK_SLACK: Millis = 2000;
const PERMISSION_PROBE: &str = "probe/permission";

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
    terms: Arc<Terms>,
    provisional: Arc<Provisional>,
    keychain: SharedKeychain,
}

impl Store {
    /// Wraps `backend`.
    pub fn new(host: HostRef, backend: Arc<dyn Backend>) -> Self {
        Self::knowing(host, backend, Arc::default(), Arc::default())
    }

    fn knowing(
        host: HostRef,
        origin: Arc<dyn Backend>,
        places: Arc<Places>,
        keychain: SharedKeychain,
    ) -> Self {
        let (log, relatives) = (Arc::<LogState>::default(), Arc::<Relatives>::default());
        let (ciphers, terms) = (Arc::<Ciphers>::default(), Arc::<Terms>::default());
        let provisional = Arc::<Provisional>::default();
        let decrypted = head_encryption::apply(keychain.clone(), origin.clone());
        let own = terms.watch(ciphers.apply(Holder::Main, provisional.wrap(decrypted)));
        let backend = log.watch(relatives.route(own), places.clone());
        let main = Bucket::new(host, (backend, origin), places);
        Self { main, log, relatives, ciphers, terms, provisional, keychain }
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
                Some(bucket) => bucket.takes_write(PERMISSION_PROBE).await,
                None => Ok(true),
            }
        };
        let (main, log) = join(self.main.takes_write(PERMISSION_PROBE), log_takes_writes).await;
        Ok(main? && log.inspect_err(|error| tracing::warn!("{error}")).unwrap_or(false))
    }

    /// Whether the main bucket would take a write of `key`. It changes nothing.
    pub async fn may_write_to(&self, key: &str) -> Result<bool, StoreError> {
        self.main.takes_write(key).await
    }

    /// Whether the head that was last read shows that this process can never use the volume again:
    /// it has been destroyed, replaced, restored or rolled back, or its log has been moved. Waiting does not help then.
    pub fn is_superseded(&self) -> bool {
        self.log.is_superseded()
            || self.relatives.is_replaced()
            || self.terms.is_restored()
            || self.provisional.has_failed()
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

/// Where the store is known to enforce conditions. Every write but a pin's probes it first anywhere else.
impl Store {
    /// Probes the bucket and the fast log now, if they need it: for a mount, whose swaps are [direct](Self::direct).
    pub async fn require_conditions(&self) -> Result<(), StoreError> {
        self.main.require_conditions().await?;
        match self.log.bucket(&self.main)? {
            Some(bucket) => bucket.require_conditions().await,
            None => Ok(()),
        }
    }

    /// Whether this process looks for the fast log in a place that has been probed, and so not at a wrong endpoint.
    pub fn is_log_probed(&self) -> bool {
        self.log.bucket_in_use().is_some_and(Bucket::is_probed)
    }

    /// Takes the word of another volume's `head`.
    pub fn trust_places_of(&self, head: &Head) {
        self.main.places.note_head(head);
    }

    /// The places that this process has probed, for a head to list.
    pub fn probed(&self) -> Vec<u64> {
        self.main.places.passed()
    }
}

/// The store's clock, and what a late PUT could bring back.
impl Store {
    /// The time by the store's clock, to a few seconds. It is this machine's own wherever the two agree.
    pub fn clock(&self) -> Millis {
        let own = self.own_clock();
        self.main.origin.clock().map_or(own, |Clock { now, .. }| {
            own.clamp(now.start.saturating_sub(CLOCK_SLACK), now.end + CLOCK_SLACK)
        })
    }

    /// The earlier and the later of that time and this machine's own. A gateway may date the replies, and be wrong by any amount.
    pub fn clocks(&self) -> RangeInclusive<Millis> {
        let (own, stores) = (self.own_clock(), self.clock());
        own.min(stores)..=own.max(stores)
    }

    /// An object's [`age`](Object::age), less what such a gateway may have added to it.
    pub fn least_age(&self, age: Duration) -> Duration {
        age.saturating_sub(Duration::from_millis(self.clock().saturating_sub(self.own_clock())))
    }

    fn own_clock(&self) -> Millis {
        Millis::try_from(self.main.host.wall_clock_ns() / 1_000_000).unwrap_or(0)
    }

    /// For how long a request can take effect after it was signed, by a clock that is as far ahead as the store bears.
    pub fn request_life(&self) -> Duration {
        let clocks = [&self.main].into_iter().chain(self.log.bucket_in_use());
        let lives = clocks.filter_map(|it| Some(it.origin.clock()?.signature_life));
        2 * lives.max().unwrap_or(Clock::SIGNATURE_LIFE) + Duration::from_millis(2 * CLOCK_SLACK)
    }

    /// What a mount's writes of files' bytes need.
    pub fn lease(&self) -> &Arc<Lease> {
        &self.main.lease
    }

    /// Whether a PUT of files' bytes is on its way, if only as the loser of a race.
    pub fn awaits_answers(&self) -> bool {
        self.main.meter.unanswered.is_awaiting()
    }

    /// Waits until none is. Any that is left after `patience` counts as unanswered.
    pub async fn await_answers(&self, patience: Duration) {
        self.main.meter.unanswered.settle(patience).await;
    }

    /// Takes it that such a PUT of another process, which this one succeeds, has just gone unanswered.
    pub fn suspect_unanswered(&self) {
        self.main.meter.unanswered.give_up();
    }

    /// When this process last gave up waiting for the answer to one, by the later of the [clocks](Self::clocks).
    pub fn unanswered_at(&self) -> Option<Millis> {
        let ago = self.main.host.now() - self.main.meter.unanswered.given_up_at()?;
        Some(self.clocks().end().saturating_sub(ago.as_millis() as Millis))
    }

    /// Enters the places that this process has probed, and its unanswered PUTs, in a `head` that it is about to write.
    /// It also takes out a cipher that the settings have chosen for a log which has none.
    pub fn enter_findings(&self, head: &mut Head) {
        // A log there takes no cipher, and release 0.2.0 would refuse every write to one that had been given any.
        if head.log.as_ref().is_some_and(|log| log.url.starts_with("az://")) {
            head.encryption.log = None;
        }
        if !head.level.is_outdated() {
            head.add_probed(self.probed());
            let unanswered_at = head.unanswered_at.max(self.unanswered_at());
            head.unanswered_at = unanswered_at.map(|at| at.min(*self.clocks().end()));
        }
    }
}

/// Restored prefixes. A head that does not follow from the last one is refused.
impl Store {
    /// Enters its term in a steward's `next` head, which has its revision and its nonce.
    pub fn enter_term(&self, next: &mut Head) {
        self.terms.record(&self.main, next);
    }

    /// Takes a steward's word that a head with this `secret` and last `term` has been stored.
    pub fn note_term(&self, secret: [u8; 32], term: Term) {
        self.terms.hear_of(secret, term);
    }

    /// The last term of the latest head that this store has read, written or heard of.
    pub fn last_term(&self) -> Option<Term> {
        self.terms.last()
    }

    /// Whether `head` follows from one that another process saw, and whose last term was `earlier`.
    pub async fn follows(&self, head: &Head, earlier: Term) -> Result<bool, StoreError> {
        terms::follows(head, earlier, |key| async move { self.read_if_present(&key).await }).await
    }
}

/// Client-side encryption.
impl Store {
    /// The same store, whose heads and whose relatives' go by `keychain`. It must not have made a request yet.
    #[must_use]
    pub fn with_keychain(self, keychain: Arc<Keychain>) -> Self {
        assert!(self.keychain.set(keychain).is_ok(), "it has gone by another keychain");
        self
    }

    /// What was given to [`Self::with_keychain`], or an empty one.
    pub fn keychain(&self) -> &Arc<Keychain> {
        self.keychain.get_or_init(Arc::default)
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
            terms: Arc::default(),
            provisional: Arc::default(),
            keychain: self.keychain.clone(),
        })
    }

    /// The address at which this process looks for `log`.
    pub fn log_endpoint(&self, log: &FastLog) -> Result<String, StoreError> {
        Ok(self.log.connect(&self.main, log)?.origin.endpoint().unwrap_or_default().to_owned())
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
        let backend = connect(url).map_err(StoreError::Refused)?;
        let (places, keychain) = (self.main.places.clone(), self.keychain.clone());
        let relative = Self::knowing(self.main.host.clone(), backend, places, keychain);
        relative.relatives.set_reach(url, connect.clone());
        Ok(relative.choosing(self.chosen_encryption()))
    }

    /// The volume's URL.
    pub fn url(&self) -> Result<&str, StoreError> {
        Ok(&self.relatives.reach()?.0)
    }

    /// The id in the head that it has last read or written, if it has.
    pub fn seen_volume(&self) -> Option<VolumeId> {
        self.terms.volume()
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

    /// Has this store show `head`, and hold back its writes, until the caller has stored that by another way.
    pub fn use_provisionally(&self, head: &Head) -> ProvisionalHead {
        head.keys.iter().for_each(|keys| self.keychain().learn(keys));
        self.provisional.begin(head)
    }

    /// Whether [`Self::fix_head`] has been called, or it came from [`Self::showing`].
    pub fn is_head_fixed(&self) -> bool {
        self.relatives.is_head_fixed()
    }

    /// What no other volume at any store is called, for a cache that many share.
    pub fn full_name(&self, volume: VolumeId) -> String {
        self.full_name_of(self.url().unwrap_or_default(), volume, self.relatives.id())
    }

    /// The same of the ancestor from whose prefix every read of `object` has come so far, if there is one.
    pub fn full_name_of_holder(&self, volume: VolumeId, object: ObjectId) -> Option<String> {
        let (ancestor, _) = self.relatives.first_holder_of(object)?;
        Some(self.full_name_of(&ancestor.url, volume, ancestor.id))
    }

    /// Whether these keys have read any object of that ancestor.
    pub fn has_read_from_holder(&self, object: ObjectId) -> bool {
        self.relatives.first_holder_of(object).is_some_and(|(_, answered)| answered.get().is_some())
    }

    /// Whether `writer` was a mount of an ancestor, and so never one of this volume.
    pub fn is_of_an_ancestor(&self, writer: WriterId) -> bool {
        self.relatives.had_writer(writer)
    }

    fn full_name_of(&self, url: &str, volume: VolumeId, id: ForkId) -> String {
        format!("{:?} {url:?} {:x} {:x}", self.main.origin.endpoint(), volume.0, id.0)
    }
}

// What becomes of each field under an heir. All are named, so that a new one cannot be forgotten.
const _: fn(Store) = |it| {
    let Store {
        // Its measurements only save time. An heir takes it that some PUT went unanswered, and gets its lease anew.
        main: _,
        // They have tables of their own.
        log: _,
        relatives: _,
        // The environment and the head give them again.
        ciphers: _,
        // The last is in the mount's record.
        terms: _,
        // An upgrade waits until the head is stored. After a kill before that, there is no volume to carry on with.
        provisional: _,
        // The heir is told the data keys.
        keychain: _,
    } = it;
};
