//! Many volumes at one endpoint, the way by which a command reaches them, and the check that none lacks an object.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::{Head, HeadError, ObjectId};
use tarn_store::{
    Backend, Condition, Listing, MemoryBackend, Object, Page, Progress, RequestError, Store,
    Version,
};
use tarn_volume::Depth;
use tokio::sync::Notify;

use crate::chronicle;
use crate::machine::process::Process;
use crate::machine::store::{Bucket, Wire};
use crate::tests::forks::ROOT;
use crate::world::World;

/// Each volume and each snapshot has a bucket of its own.
pub(super) struct Endpoint {
    pub(super) world: Arc<World>,
    buckets: Mutex<BTreeMap<String, Arc<Bucket>>>,
    /// Hears of each deletion of anything but segments.
    pub(super) deletions: Arc<Notify>,
}

/// Springs at one of a command's requests, just before it is sent or just after its reply has come.
#[derive(Default)]
pub(super) struct Trap {
    /// Only keys that begin with this count.
    pub(super) prefix: &'static str,
    pub(super) countdown: Mutex<Option<u64>>,
    pub(super) sprung: Notify,
}

impl Endpoint {
    pub(super) fn new(world: &Arc<World>) -> Arc<Self> {
        let buckets = Mutex::new([(ROOT.to_owned(), world.bucket.clone())].into());
        Arc::new(Self { world: world.clone(), buckets, deletions: Arc::default() })
    }

    pub(super) fn bucket(&self, url: &str) -> Arc<Bucket> {
        let mut buckets = self.buckets.lock();
        buckets.entry(url.to_owned()).or_insert_with(|| self.world.bucket.sibling()).clone()
    }

    pub(super) fn store(
        self: &Arc<Self>,
        process: &Arc<Process>,
        trap: &Arc<Trap>,
        url: &str,
    ) -> Store {
        let (endpoint, id) = (self.clone(), process.id);
        let wire = move |url: &str| -> Arc<dyn Backend> {
            Arc::new(Wire { bucket: endpoint.bucket(url), process: id, may_write: true })
        };
        store_over(wire, process.clone(), trap.clone(), self.deletions.clone(), url)
            .with_keychain(self.world.keychain())
    }

    /// Every volume's objects.
    pub(super) fn contents(&self) -> BTreeMap<String, BTreeMap<String, Bytes>> {
        self.buckets.lock().iter().map(|(url, it)| (url.clone(), it.objects.snapshot())).collect()
    }

    /// The volumes and snapshots that can be used.
    pub(super) fn living(&self) -> Vec<String> {
        let mut contents = self.contents();
        let is_live =
            |head: &Bytes| Head::decode(&self.world.keychain().decrypt_head(head.clone())).is_ok();
        contents.retain(|_, it| it.get(Head::KEY).is_some_and(is_live));
        contents.into_keys().collect()
    }

    /// Whether the head at `url` is missing, or is a claim.
    pub(super) fn is_only_claimed(&self, url: &str) -> bool {
        let head = self.bucket(url).objects.snapshot().remove(Head::KEY);
        head.is_none_or(|head| matches!(Head::decode(&head), Err(HeadError::Forking)))
    }

    /// Reads every byte of every volume, point and snapshot, as they are at this instant.
    pub(super) async fn check(&self) {
        let (living, contents) = (self.living(), self.contents());
        let frozen = move |url: &str| -> Arc<dyn Backend> {
            let backend = MemoryBackend::with_opaque_versions();
            for (key, body) in contents.get(url).into_iter().flatten() {
                backend.overwrite(key, body.clone());
            }
            Arc::new(backend)
        };
        let root = store_over(frozen, self.world.tool().0, Arc::default(), Arc::default(), ROOT)
            .with_keychain(self.world.keychain());
        for url in living {
            match tarn_volume::fsck(root.host().clone(), root.relative(&url).unwrap(), Depth::Data)
                .await
            {
                Ok(report) if report.is_sound() => {}
                Ok(report) => chronicle::violation(format!(
                    "cleanup: {url} has {:?}, and its history has {:?}",
                    report.problems, report.history_problems
                )),
                Err(error) => {
                    chronicle::violation(format!("cleanup: {url} is unreadable: {error}"))
                }
            }
        }
    }
}

fn store_over(
    backend_of: impl Fn(&str) -> Arc<dyn Backend> + Send + Sync + 'static,
    process: Arc<Process>,
    trap: Arc<Trap>,
    deletions: Arc<Notify>,
    url: &str,
) -> Store {
    let connect = move |url: &str| -> Result<Arc<dyn Backend>, String> {
        let (url, directory) = url.split_at(url.find("/adopted/").unwrap_or(url.len()));
        let directory = directory.strip_prefix('/').map(|it| format!("{it}/")).unwrap_or_default();
        let (trap, deletions) = (trap.clone(), deletions.clone());
        Ok(Arc::new(Way { backend: backend_of(url), directory, trap, deletions }))
    };
    Store::among_relatives(process, url, Arc::new(connect)).unwrap()
}

impl Trap {
    async fn pass(&self, key: &str) {
        let is_due = key.starts_with(self.prefix) && {
            let mut countdown = self.countdown.lock();
            let left = countdown.take();
            *countdown = left.and_then(|left| left.checked_sub(1));
            left == Some(0)
        };
        if is_due {
            self.sprung.notify_one();
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    }

    async fn around<T>(&self, key: &str, request: impl Future<Output = T>) -> T {
        self.pass(key).await;
        let reply = request.await;
        self.pass(key).await;
        reply
    }
}

struct Way {
    backend: Arc<dyn Backend>,
    /// Set for a detached volume's adopted objects, which its forks only read.
    directory: String,
    trap: Arc<Trap>,
    deletions: Arc<Notify>,
}

#[async_trait]
impl Backend for Way {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let key = format!("{}{key}", self.directory);
        self.trap.around(&key, self.backend.get_watched(&key, range, progress)).await
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.trap.around(key, self.backend.put(key, body, condition)).await
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.trap.around(listing.prefix, self.backend.list_page(listing)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        tracing::info!("deleting {keys:?}");
        let outcome = self.trap.around(&keys[0], self.backend.delete(keys)).await;
        if keys.iter().any(|key| !key.starts_with(ObjectId::LANES)) {
            self.deletions.notify_one();
        }
        outcome
    }
}
