//! Keeping a volume's lanes in a second, quicker bucket.
//!
//! Every use of a lane follows a read of the head. So a [`Store`](crate::Store) learns where the lanes are from
//! the first head that passes through it, and sends each request to the bucket that holds its key.
//! Its callers need not know. Each bucket has its own timings, setbacks and queues.
//!
//! The protocol concludes things from what a lane does *not* hold: that it ends here, or that nobody
//! has sealed it. A bucket that has been emptied would give the same answers. So each such answer is
//! followed by a look at the log's anchor, and is an error if that has gone.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::{FastLog, Head, HeadError, ObjectId};

use crate::bucket::Bucket;
use crate::places::Places;
use crate::{
    Backend, Condition, Listing, Object, Page, ProbeError, Progress, RequestError, StoreError,
    Urgency, Version,
};

/// How long to wait for a log that has never answered, or that the caller can do without.
const BRIEF_PATIENCE: Duration = Duration::from_secs(4);

/// Gives the way to a log's directory, or says what is wrong with the settings for it.
pub type ConnectToLog = dyn Fn(&FastLog) -> Result<Arc<dyn Backend>, String> + Send + Sync;

/// What a store knows of its volume's fast log.
#[derive(Default)]
pub(crate) struct LogState {
    /// What the first head said. It never changes: a deposed writer that followed the log to a new
    /// place would not meet its seal there.
    named: Arc<OnceLock<Option<FastLog>>>,
    last_head_sent: Arc<Mutex<Option<Bytes>>>,
    is_superseded: Arc<AtomicBool>,
    connect: Option<Box<ConnectToLog>>,
    bucket: OnceLock<Result<Bucket, StoreError>>,
}

impl LogState {
    /// Wraps the volume's own backend, so that its heads are noticed.
    pub(crate) fn watch(&self, backend: Arc<dyn Backend>, places: Arc<Places>) -> Arc<dyn Backend> {
        let (named, last_head_sent) = (self.named.clone(), self.last_head_sent.clone());
        let is_superseded = self.is_superseded.clone();
        Arc::new(HeadWatcher { backend, places, named, last_head_sent, is_superseded })
    }

    /// A state that learns from the same heads, and reaches the log through `connect`.
    pub(crate) fn connecting_with(&self, connect: Box<ConnectToLog>) -> Self {
        let (named, last_head_sent) = (self.named.clone(), self.last_head_sent.clone());
        let is_superseded = self.is_superseded.clone();
        Self { named, last_head_sent, is_superseded, connect: Some(connect), ..Self::default() }
    }

    /// Whether the head that was last read names another log, or is a destroyed volume's.
    pub(crate) fn is_superseded(&self) -> bool {
        self.is_superseded.load(Ordering::Relaxed)
    }

    pub(crate) fn last_head_sent(&self) -> Option<Bytes> {
        self.last_head_sent.lock().clone()
    }

    pub(crate) fn named(&self) -> Option<&FastLog> {
        self.named.get()?.as_ref()
    }

    /// Whether `key`, or the directory of that name, is in the fast log.
    pub(crate) fn holds(&self, key: &str) -> bool {
        self.named().is_some() && key.split('/').next() == Some(ObjectId::LANES)
    }

    /// The log's bucket, if a request has already been sent there.
    pub(crate) fn bucket_in_use(&self) -> Option<&Bucket> {
        self.bucket.get()?.as_ref().ok()
    }

    /// The log's bucket, if the volume has one, with the settings of its `main` bucket.
    pub(crate) fn bucket(&self, main: &Bucket) -> Result<Option<Bucket>, StoreError> {
        let Some(log) = self.named() else { return Ok(None) };
        let bucket = self.bucket.get_or_init(|| self.connect(main, log));
        Ok(Some(bucket.as_ref().map_err(StoreError::clone)?.with_settings_of(main)))
    }

    /// Prepares an empty log under `url`.
    pub(crate) async fn start(&self, main: &Bucket, url: &str) -> Result<FastLog, ProbeError> {
        let log = FastLog { url: url.to_owned(), nonce: main.host.random() };
        let bucket = self.connect(main, &log)?;
        let begin = async {
            match bucket.with_patience(BRIEF_PATIENCE).read_if_present(FastLog::ANCHOR).await {
                // A log that answers, if only to throttle, is at the right address.
                Err(StoreError::Unavailable(_)) if bucket.silence() < BRIEF_PATIENCE => {}
                outcome => _ = outcome?,
            }
            bucket.check_conditional_writes().await?;
            let _ = bucket.create(FastLog::ANCHOR, Bytes::new(), Urgency::Foreground).await?;
            Ok(())
        };
        match begin.await {
            Ok(()) => Ok(log),
            Err(ProbeError::Store(error)) => Err(error.in_log(&log).into()),
            Err(error) => Err(error),
        }
    }

    /// Fails if there is a log that cannot be reached, or has been emptied.
    pub(crate) async fn check(&self, main: &Bucket) -> Result<(), StoreError> {
        let Some(bucket) = self.bucket(main)? else { return Ok(()) };
        match self.check_anchor(&main.with_patience(main.patience.min(BRIEF_PATIENCE))).await {
            Err(StoreError::Log { .. }) if bucket.silence() < BRIEF_PATIENCE => {
                self.check_anchor(main).await
            }
            outcome => outcome,
        }
    }

    /// To be called after learning that something was absent from `key`, or from under it. A create
    /// shows that too: its slot held no seal.
    pub(crate) async fn confirm_absence(&self, main: &Bucket, key: &str) -> Result<(), StoreError> {
        if self.holds(key) { self.check_anchor(main).await } else { Ok(()) }
    }

    async fn check_anchor(&self, main: &Bucket) -> Result<(), StoreError> {
        let Some((log, bucket)) = self.named().zip(self.bucket(main)?) else { return Ok(()) };
        let found = bucket.read(FastLog::ANCHOR, None, Urgency::Foreground).await;
        match found {
            Ok(_) => Ok(()),
            Err(StoreError::NotFound(_)) => Err(StoreError::LogLost(log.url.clone())),
            Err(error) => Err(error.in_log(log)),
        }
    }

    pub(crate) fn connect(&self, main: &Bucket, log: &FastLog) -> Result<Bucket, StoreError> {
        let backend = match &self.connect {
            Some(connect) => connect(log),
            None => Err("this program has no way to it".to_owned()),
        };
        let backend = backend.map_err(|why| StoreError::Log {
            url: log.url.clone(),
            why,
            is_refusal: false,
        })?;
        Ok(main.beside(backend))
    }
}

impl StoreError {
    pub(crate) fn in_log(self, log: &FastLog) -> Self {
        let is_refusal = matches!(self, Self::Refused(_));
        Self::Log { url: log.url.clone(), why: self.to_string(), is_refusal }
    }
}

/// A volume's own backend, which notes what its heads say about the log and about places.
struct HeadWatcher {
    backend: Arc<dyn Backend>,
    places: Arc<Places>,
    named: Arc<OnceLock<Option<FastLog>>>,
    last_head_sent: Arc<Mutex<Option<Bytes>>>,
    is_superseded: Arc<AtomicBool>,
}

impl HeadWatcher {
    fn note_put(&self, key: &str, body: &Bytes) {
        if key == Head::KEY {
            *self.last_head_sent.lock() = Some(body.clone());
        }
    }

    /// Whether it was this process that named `log`, and so may be asking what became of its swap.
    fn has_named(&self, log: Option<&FastLog>) -> bool {
        let sent = self.last_head_sent.lock().clone();
        sent.is_some_and(|sent| Head::decode(&sent).is_ok_and(|head| head.log.as_ref() == log))
    }
}

#[async_trait]
impl Backend for HeadWatcher {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let object = self.backend.get_watched(key, range, progress).await?;
        if key != Head::KEY {
            return Ok(object);
        }
        let head = Head::decode(&object.bytes);
        head.iter().for_each(|head| self.places.note_head(head));
        let has_moved = head.as_ref().is_ok_and(|Head { log, .. }| {
            self.named.get_or_init(|| log.clone()) != log && !self.has_named(log.as_ref())
        });
        let is_destroyed = matches!(head, Err(HeadError::StandIn(_) | HeadError::Retired));
        self.is_superseded.store(has_moved || is_destroyed, Ordering::Relaxed);
        if has_moved {
            let why = "the volume's log has been moved since this process first read its head, \
                       so it must be mounted again";
            return Err(RequestError::Refused(why.to_owned()));
        }
        Ok(object)
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.note_put(key, &body);
        self.backend.put(key, body, condition).await
    }

    async fn put_watched(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        self.note_put(key, &body);
        self.backend.put_watched(key, body, condition, progress).await
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.backend.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.backend.delete(keys).await
    }
}

// What becomes of each field under an heir. All are named, so that a new one cannot be forgotten.
const _: fn(LogState) = |it| {
    let LogState {
        // Its first head gives them. If the log has been moved, that head's secret differs and the heir does not start.
        named: _,
        is_superseded: _,
        // It is about a request of this process.
        last_head_sent: _,
        // The environment gives them again.
        connect: _,
        bucket: _,
    } = it;
};
