//! Forks of several tenants that share a disk cache, on a real disk and the real clock.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tarn_chunks::{CacheConfig, ReadError, Reader};
use tarn_format::{
    Ancestor, Epoch, ForkId, Framing, Head, Identity, Kinship, Manifest, ObjectId, PackBuilder,
    WriterId,
};
use tarn_store::{
    Backend, Condition, Listing, MemoryBackend, Object, Page, Progress, RequestError, Store,
    StoreError, Urgency, Version,
};
use tempfile::TempDir;
use tokio::sync::Notify;

use crate::disk::{large_chunk, peek};
use crate::fixture::{Chunk, LATENCY, Mount, VOLUME, Volume, content, repack};

const TEMPLATE: &str = "s3://bucket/template";

struct Worker {
    template: Volume,
    cache: TempDir,
}

/// How a tenant reaches the template.
#[derive(Clone)]
enum Way {
    Open(Arc<MemoryBackend>),
    Closed,
    /// It tells of each request, and answers none.
    Stalled(Arc<Notify>),
}

impl Worker {
    fn new() -> Self {
        Self { template: Volume::new(), cache: tempfile::tempdir().unwrap() }
    }

    async fn fork(&self, name: &str) -> Mount {
        self.fork_by(name, TEMPLATE, Way::Open(self.template.objects.clone())).await
    }

    /// All have the same ids, as if their heads were forged.
    async fn fork_by(&self, name: &str, parent: &str, way: Way) -> Mount {
        let (id, last_epoch, next_writer) = (ForkId(0), Epoch(0), WriterId(1));
        let ancestors = vec![Ancestor { url: parent.into(), id, last_epoch, next_writer }];
        let kinship = Some(Box::new(Kinship { id: ForkId(1), ancestors, ..Kinship::default() }));
        let (own, url) = (Arc::<MemoryBackend>::default(), format!("s3://bucket/{name}"));
        let head = Head { kinship, ..Head::new(VOLUME, [0; 32], Manifest::default()) };
        own.overwrite(Head::KEY, head.encode());
        let ways = BTreeMap::from([(url.clone(), Way::Open(own)), (parent.into(), way)]);
        let connect = move |url: &str| Ok(Arc::new(ways[url].clone()) as Arc<dyn Backend>);
        let host = self.template.host.clone();
        let store = Store::among_relatives(host.clone(), &url, Arc::new(connect)).unwrap();
        store.read_if_present(Head::KEY).await.unwrap();
        let disk = Some((self.cache.path().to_owned(), 64 << 20));
        let cache = CacheConfig { memory_bytes: 32 << 20, disk };
        Mount {
            reader: Reader::new(host, store.clone(), None, Framing::plain(VOLUME), cache),
            store,
        }
    }
}

async fn read(mount: &Mount, chunks: &[Chunk]) -> u64 {
    mount.read(chunks).await;
    mount.reader.settle().await;
    mount.reader.counters().bytes_from_store
}

/// An object in which other bytes pass for `chunk`.
fn forgery((id, place): Chunk) -> Bytes {
    let other = Vec::from_iter(content(id, 600_000).into_iter().rev());
    let mut pack = PackBuilder::new(place.object);
    assert_eq!(pack.push(&Framing::plain(VOLUME).encode(Identity::Chunk(id), &other)), place);
    pack.finish().1
}

#[tokio::test]
async fn forks_that_ask_at_once_fetch_their_template_once() {
    let worker = Worker::new();
    let chunks = worker.template.pack(repack(1), 0..6, 600_000);
    let forks = join_all(["a", "b", "c", "d", "e", "f"].map(|name| worker.fork(name))).await;
    // A program's read would not wait as long for another's as a busy machine may need.
    let frames = join_all(forks.iter().map(|it| it.reader.frames(&chunks, Urgency::Background)));
    assert!(frames.await.into_iter().all(|frames| frames.is_ok()));
    let fetched: u64 = join_all(forks.iter().map(|it| read(it, &chunks))).await.into_iter().sum();
    let size = worker.template.body(repack(1)).len() as u64;
    assert!((size..size * 5 / 4).contains(&fetched), "{fetched} of {size}");
}

#[tokio::test]
async fn a_fork_that_stalls_in_its_turn_holds_up_no_other() {
    let (worker, asked) = (Worker::new(), Arc::<Notify>::default());
    let chunks = worker.template.pack(repack(1), 0..2, 600_000);
    let stalled = worker.fork_by("a", TEMPLATE, Way::Stalled(asked.clone())).await;
    tokio::select! {
        _ = stalled.read(&chunks) => unreachable!("it has had no answer"),
        _ = async { (asked.notified().await, worker.fork("b").await.read(&chunks).await) } => {}
    }
}

#[tokio::test]
async fn a_further_fork_leaves_the_templates_spans_to_the_disk() {
    let worker = Worker::new();
    let chunks = worker.template.pack(repack(1), 0..6, 1_000_000);
    read(&worker.fork("first").await, &chunks).await;
    let further = worker.fork("further").await;
    assert_eq!(read(&further, &chunks).await, 0);
    let before = further.reader.counters().bytes_from_disk;
    further.reader.frames(&chunks, Urgency::Background).await.unwrap();
    assert!(further.reader.counters().bytes_from_disk - before >= 5_900_000);
}

#[tokio::test]
async fn a_tenant_reads_nothing_that_its_own_keys_could_not() {
    let worker = Worker::new();
    let (chunks, large) =
        (worker.template.pack(repack(1), 0..1, 600_000), large_chunk(&worker.template, 2, 0x0f));
    read(&worker.fork("first").await, &chunks).await;
    for name in ["second", "third"] {
        let fork = worker.fork(name).await;
        read(&fork, &chunks).await;
        peek(&fork, &large, 0).await;
    }
    let stranger = worker.fork_by("stranger", TEMPLATE, Way::Closed).await;
    let is_refused = |error| matches!(error, ReadError::Store(StoreError::Refused(_)));
    assert!(stranger.reader.chunk(chunks[0].0, chunks[0].1).await.is_err_and(is_refused));
    assert!(stranger.reader.peek(large.0.0, large.0.1, 0..10).await.is_err_and(is_refused));
}

#[tokio::test]
async fn a_tenant_cannot_plant_bytes_for_another() {
    let (worker, forged) = (Worker::new(), Arc::<MemoryBackend>::default());
    let chunks = worker.template.pack(repack(1), 0..1, 600_000);
    let (id, place) = chunks[0];
    forged.overwrite(&place.object.to_string(), forgery(chunks[0]));
    let by_own_parent = worker.fork_by("a", "s3://bucket/forged", Way::Open(forged)).await;
    by_own_parent.reader.chunk(id, place).await.unwrap();
    by_own_parent.reader.settle().await;
    // As if a peer had sent them.
    let by_hearsay = worker.fork("b").await;
    by_hearsay.reader.remember(place.object, forgery(chunks[0]));
    by_hearsay.reader.settle().await;
    assert!(read(&worker.fork("victim").await, &chunks).await > 0);

    let own = ObjectId::Repack { epoch: Epoch(1), number: 1 };
    let (id, place) = worker.template.pack(own, 5..6, 1000)[0];
    by_hearsay.reader.remember(own, worker.template.body(own));
    by_hearsay.reader.settle().await;
    let sibling = worker.fork("sibling").await;
    assert!(matches!(sibling.reader.chunk(id, place).await, Err(ReadError::Missing(_))));
}

#[tokio::test]
async fn forks_share_one_plain_copy_of_a_large_chunk() {
    let worker = Worker::new();
    let chunk = large_chunk(&worker.template, 1, 0x0f);
    let small = worker.template.pack(repack(2), 5..6, 1000);
    for name in ["fetcher", "unpacker", "further"] {
        let fork = worker.fork(name).await;
        // As a mount does when it starts.
        read(&fork, &small).await;
        peek(&fork, &chunk, 500_000).await;
        assert!(
            name != "further" || (4096..64 << 10).contains(&fork.reader.counters().bytes_from_disk)
        );
    }
}

#[async_trait]
impl Backend for Way {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        _: Progress<'_>,
    ) -> Result<Object, RequestError> {
        match self {
            Self::Open(objects) => {
                tokio::time::sleep(LATENCY).await;
                objects.get(key, range).await
            }
            Self::Closed => Err(RequestError::Refused("access is denied".into())),
            Self::Stalled(asked) => {
                asked.notify_one();
                std::future::pending().await
            }
        }
    }

    async fn put(&self, _: &str, _: Bytes, _: Condition) -> Result<Version, RequestError> {
        unreachable!("a reader only reads")
    }

    async fn list_page(&self, _: Listing<'_>) -> Result<Page, RequestError> {
        unreachable!("a reader only reads")
    }

    async fn delete(&self, _: &[String]) -> Result<(), RequestError> {
        unreachable!("a reader only reads")
    }
}
