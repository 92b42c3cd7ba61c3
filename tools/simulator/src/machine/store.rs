//! A linearizable object store behind a wire that delays, loses and repeats requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::{Head, ObjectId};
use tarn_store::{
    Backend, Condition, Listed, Listing, MemoryBackend, Object, Page, Progress, RequestError,
    Version,
};
use tokio::time::{Instant, sleep};

use crate::chronicle;
use crate::dice::Dice;
use crate::history::{Fact, ProcessId};

/// The longest that a stray copy of a write can take to arrive.
pub(crate) const LATENESS_MAX: Duration = Duration::from_secs(20);
const STALL_POLL: Duration = Duration::from_millis(50);
const CLOCK_JUMP: Duration = Duration::from_secs(3600);

/// How well the store works between outages. Each chance is per request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Service {
    /// The longest that a request or a reply usually travels, in milliseconds.
    pub delay_max_ms: u64,
    /// It takes ten times as long.
    pub slow: f64,
    /// It is answered with 503.
    pub throttled: f64,
    /// It is carried out, and its reply is lost.
    pub lost_reply: f64,
    /// A write fails, and lands later.
    pub late: f64,
    /// A write lands again later.
    pub repeated: f64,
}

/// What becomes of requests during an outage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// They vanish.
    Silent,
    /// They fail at once.
    Failing,
    /// They are carried out, and the replies vanish.
    Unanswered,
    /// Half are answered with 503.
    Storm,
    /// Nine writes in ten are, and no read.
    WriteStorm,
    /// They take up to a second longer.
    Sluggish,
    /// They take up to five.
    Crawling,
    /// They take from two to twelve, so that two in a row still fit in a lease.
    Swamped,
    /// They are held up, and all arrive when it ends, even those that their sender has given up.
    Stalled,
    /// Those for the head vanish, and the others work.
    Headless,
    /// Those for the head work, and the others are held up as if it had stalled.
    HeadOnly,
    /// Segments are held up as if it had stalled, and the others work, even seals.
    Laneless,
    /// Writes of runs are held up as if it had stalled, so that no checkpoint ends. The others
    /// work.
    Runless,
    /// They are refused, as when keys have expired.
    Forbidden,
    /// They work, but the store's clock has jumped, so that the head looks long abandoned.
    Misdated,
}

pub(crate) struct Bucket {
    pub(crate) objects: MemoryBackend,
    dice: Dice,
    pub(crate) service: Arc<Mutex<Service>>,
    /// How many times quicker it is than its service says.
    quickness: u32,
    /// Whether the pages of a listing divide the keys by their order.
    lists_in_order: bool,
    /// For one process, or for all.
    pub(crate) outages: Mutex<Vec<(Option<ProcessId>, Outage)>>,
    written_at: Mutex<BTreeMap<String, Instant>>,
    /// How many requests it has answered with 503.
    pub(crate) refusals: Mutex<u64>,
}

/// One process's way to the bucket.
pub(crate) struct Wire {
    pub(crate) bucket: Arc<Bucket>,
    pub(crate) process: ProcessId,
    pub(crate) may_write: bool,
}

/// What a request is, as far as any outage cares.
#[derive(Clone, Copy, Default)]
struct Request {
    is_write: bool,
    is_for_head: bool,
    is_segment: bool,
    is_run: bool,
}

#[derive(Clone)]
enum Write {
    Put(String, Bytes, Condition),
    Delete(Vec<String>),
}

impl Outage {
    /// Whether enough gets through for every mount to outlast it, however long it goes on.
    pub(crate) fn is_bearable(self) -> bool {
        matches!(self, Self::WriteStorm | Self::Sluggish)
    }
}

impl Bucket {
    pub(crate) fn new(dice: &Dice) -> Arc<Self> {
        Arc::new(Self {
            objects: MemoryBackend::new(),
            dice: dice.clone(),
            service: Arc::default(),
            quickness: 1,
            lists_in_order: true,
            outages: Mutex::default(),
            written_at: Mutex::default(),
            refusals: Mutex::default(),
        })
    }

    /// A second bucket for a fast log, which is as unreliable as this one.
    pub(crate) fn for_fast_log(&self) -> Arc<Self> {
        Arc::new(Self {
            objects: MemoryBackend::with_opaque_versions(),
            dice: self.dice.clone(),
            service: self.service.clone(),
            quickness: 6,
            lists_in_order: false,
            outages: Mutex::default(),
            written_at: Mutex::default(),
            refusals: Mutex::default(),
        })
    }

    /// A bucket for another volume, which is as unreliable as this one.
    #[cfg(test)]
    pub(crate) fn sibling(&self) -> Arc<Self> {
        let mut bucket = Self::new(&self.dice);
        Arc::get_mut(&mut bucket).expect("it is new").service = self.service.clone();
        bucket
    }

    fn happens(&self, chance: impl FnOnce(&Service) -> f64) -> bool {
        self.dice.chance(chance(&self.service.lock()))
    }

    fn delay(&self) -> Duration {
        let longest = self.service.lock().delay_max_ms;
        let usual = self.dice.millis(longest / 4, longest) / self.quickness;
        usual * if self.happens(|it| it.slow) { 10 } else { 1 }
    }

    /// What an outage adds to the delay, each way.
    fn queueing(&self, process: ProcessId) -> Duration {
        use Outage::{Crawling, Sluggish, Swamped};
        let delays = [(Swamped, 1000, 6000), (Crawling, 0, 2500), (Sluggish, 0, 500)];
        let delay = delays.into_iter().find(|(outage, ..)| self.has_outage(process, *outage));
        delay.map_or(Duration::ZERO, |(_, shortest, longest)| self.dice.millis(shortest, longest))
    }

    /// A listing in which any key may have been on the page that was read `earlier`, or `later`.
    fn mix_pages(&self, earlier: &[Listed], later: &[Listed]) -> Vec<Listed> {
        let keys: BTreeSet<_> = earlier.iter().chain(later).map(|listed| &listed.key).collect();
        let find = |key: &String| {
            let page = if self.dice.chance(0.5) { earlier } else { later };
            Some(page[page.binary_search_by(|listed| listed.key.cmp(key)).ok()?].clone())
        };
        keys.into_iter().filter_map(find).collect()
    }

    fn has_outage(&self, process: ProcessId, outage: Outage) -> bool {
        let outages = self.outages.lock();
        outages.contains(&(None, outage)) || outages.contains(&(Some(process), outage))
    }

    async fn apply(&self, write: Write) -> Result<Option<Version>, RequestError> {
        match write {
            Write::Put(key, body, condition) => {
                let is_seal = is_seal(&key, &body);
                let head = (key == Head::KEY).then(|| Head::decode(&body).ok()).flatten();
                let version = self.objects.put(&key, body, condition).await?;
                head.iter().for_each(chronicle::note_head);
                if self.written_at.lock().insert(key, Instant::now()).is_some() && is_seal {
                    tracing::info!("a seal has landed in a deleted slot");
                }
                Ok(Some(version))
            }
            Write::Delete(keys) => self.objects.delete(&keys).await.map(|()| None),
        }
    }

    fn apply_late(self: &Arc<Self>, write: Write) {
        let longest = self.dice.pick(&[200, 3000, LATENESS_MAX.as_millis() as u64]);
        let (bucket, delay) = (self.clone(), self.dice.millis(0, longest));
        tokio::spawn(async move {
            sleep(delay).await;
            let _ = bucket.apply(write).await;
        });
    }
}

impl Wire {
    /// Sends a request, which takes its course even if the sender is paused or killed.
    async fn exchange<T: Send + 'static, F: Future<Output = Result<T, RequestError>> + Send>(
        &self,
        Request { is_write, is_for_head, is_segment, is_run }: Request,
        serve: impl FnOnce(Arc<Bucket>) -> F + Send + 'static,
    ) -> Result<T, RequestError> {
        let (bucket, process) = (self.bucket.clone(), self.process);
        let exchange = tokio::spawn(async move {
            sleep(bucket.delay() + bucket.queueing(process)).await;
            let has = |outage| bucket.has_outage(process, outage);
            while has(Outage::Stalled)
                || (is_segment && has(Outage::Laneless))
                || (is_run && has(Outage::Runless))
                || (!is_for_head && has(Outage::HeadOnly))
            {
                sleep(STALL_POLL).await;
            }
            if has(Outage::Silent) || (is_for_head && has(Outage::Headless)) {
                return None;
            } else if has(Outage::Failing) {
                return Some(Err(RequestError::Unknown("connection refused".into())));
            } else if has(Outage::Forbidden) {
                return Some(Err(forbidden()));
            } else if bucket.happens(|it| if has(Outage::Storm) { 0.5 } else { it.throttled })
                || (is_write && has(Outage::WriteStorm) && bucket.dice.chance(0.9))
            {
                *bucket.refusals.lock() += 1;
                return Some(Err(RequestError::Throttled));
            }
            let reply = serve(bucket.clone()).await;
            sleep(bucket.delay() + bucket.queueing(process)).await;
            if bucket.happens(|it| it.lost_reply) {
                return bucket.dice.chance(0.5).then(|| Err(reset()));
            }
            (!has(Outage::Unanswered)).then_some(reply)
        });
        match exchange.await {
            Ok(Some(reply)) => reply,
            _ => std::future::pending().await,
        }
    }

    async fn write(&self, write: Write) -> Result<Option<Version>, RequestError> {
        if !self.may_write {
            chronicle::violation(format!(
                "read-only mounts: process {} tried to write",
                self.process
            ));
            return Err(forbidden());
        }
        let request = Request {
            is_write: true,
            is_for_head: matches!(&write, Write::Put(key, ..) if key == Head::KEY),
            is_segment: matches!(&write, Write::Put(key, body, _) if is_slot(key) && !body.is_empty()),
            is_run: matches!(&write, Write::Put(key, ..) if key.starts_with("index/")),
        };
        let serve = async move |bucket: Arc<Bucket>| {
            if bucket.happens(|it| it.late) {
                bucket.apply_late(write);
                return Err(reset());
            } else if bucket.happens(|it| it.repeated) {
                bucket.apply_late(write.clone());
            }
            bucket.apply(write).await
        };
        self.exchange(request, serve).await
    }
}

fn is_seal(key: &str, body: &Bytes) -> bool {
    body.is_empty() && is_slot(key)
}

fn is_slot(key: &str) -> bool {
    matches!(ObjectId::parse(key), Some(ObjectId::Segment { .. }))
}

fn forbidden() -> RequestError {
    RequestError::Refused("access denied".into())
}

fn reset() -> RequestError {
    RequestError::Unknown("connection reset".into())
}

#[async_trait]
impl Backend for Wire {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        _: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let (is_for_head, key, process) = (key == Head::KEY, key.to_owned(), self.process);
        let serve = async move |bucket: Arc<Bucket>| {
            let object = bucket.objects.get(&key, range).await?;
            let age = Duration::from_secs(bucket.written_at.lock()[&key].elapsed().as_secs());
            let jump = bucket.has_outage(process, Outage::Misdated).then_some(CLOCK_JUMP);
            Ok(Object { age: Some(age + jump.unwrap_or_default()), ..object })
        };
        self.exchange(Request { is_for_head, ..Request::default() }, serve).await
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        match ObjectId::parse(key) {
            Some(ObjectId::Segment { writer, .. }) if body.is_empty() => {
                tracing::info!("sending a seal");
                chronicle::record(self.process, Fact::Sealing(writer));
            }
            Some(ObjectId::Pack { .. }) => tracing::info!("sending a pack"),
            Some(ObjectId::Repack { .. }) => tracing::info!("sending moved chunks"),
            Some(ObjectId::Run { .. }) => tracing::info!("sending a run of the index"),
            _ => {}
        }
        let version = self.write(Write::Put(key.to_owned(), body, condition)).await?;
        Ok(version.expect("a put has a version"))
    }

    async fn list_page(
        &self,
        Listing { prefix, after, .. }: Listing<'_>,
    ) -> Result<Page, RequestError> {
        let (prefix, after) = (prefix.to_owned(), after.map(str::to_owned));
        // A listing is no snapshot: its second page is read later than its first.
        let serve = async move |bucket: Arc<Bucket>| {
            let mut listing = bucket.objects.list(&prefix, after.as_deref()).await?;
            if !bucket.lists_in_order {
                sleep(bucket.delay()).await;
                let later = bucket.objects.list(&prefix, after.as_deref()).await?;
                return Ok(bucket.mix_pages(&listing, &later));
            }
            listing.truncate(bucket.dice.between(0, listing.len() as u64) as usize);
            sleep(bucket.delay()).await;
            let reached = listing.last().map(|last| last.key.clone()).or(after);
            listing.extend(bucket.objects.list(&prefix, reached.as_deref()).await?);
            Ok(listing)
        };
        Ok(Page { listed: self.exchange(Request::default(), serve).await?, next: None })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        tracing::info!(count = keys.len(), "sending deletions");
        self.write(Write::Delete(keys.to_vec())).await.map(drop)
    }
}
