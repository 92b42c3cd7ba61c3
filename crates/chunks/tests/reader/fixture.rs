//! A volume of packs behind a store that takes 50 ms, plus 10 ms a megabyte, for each read.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tarn_chunks::{CacheConfig, Reader};
use tarn_format::{
    ChunkId, Epoch, Framing, Head, Identity, Keys, Manifest, ObjectId, PackBuilder, Place,
    SecretKey, VolumeId, WriterId,
};
use tarn_host::{HostRef, Network, TokioHost};
use tarn_store::{
    Backend, Condition, Listing, MemoryBackend, Object, Page, Progress, RequestError, Store,
    Version,
};
use tokio::time::{Instant, sleep};

pub(crate) const VOLUME: VolumeId = VolumeId(7);
pub(crate) const LATENCY: Duration = Duration::from_millis(50);
pub(crate) const MEMORY: CacheConfig = CacheConfig { memory_bytes: 128 << 20, disk: None };
/// Every write to it is told to slow down.
pub(crate) const THROTTLED_KEY: &str = "throttled";

pub(crate) type Chunk = (ChunkId, Place);

pub(crate) struct Volume {
    pub(crate) host: HostRef,
    pub(crate) objects: Arc<MemoryBackend>,
    pub(crate) framing: Framing,
}

pub(crate) struct Mount {
    pub(crate) reader: Reader,
    pub(crate) store: Store,
}

pub(crate) fn repack(number: u64) -> ObjectId {
    ObjectId::Repack { epoch: Epoch(0), number }
}

/// Incompressible bytes that depend on the chunk.
pub(crate) fn content(id: ChunkId, length: usize) -> Vec<u8> {
    let source = TokioHost::seeded(id.number << 32);
    std::iter::repeat_with(|| source.random().to_le_bytes()).flatten().take(length).collect()
}

impl Volume {
    pub(crate) fn new() -> Self {
        Self {
            host: TokioHost::seeded(1),
            objects: Arc::default(),
            framing: Framing::plain(VOLUME),
        }
    }

    pub(crate) fn encrypted() -> Self {
        let keys = Some(Keys::new(SecretKey([1; _]), None, &SecretKey([2; _])).into());
        let head = Head { keys, ..Head::new(VOLUME, [0; _], Manifest::default()) };
        Self { framing: head.framing(), ..Self::new() }
    }

    /// Stores the chunks with these numbers, `length` bytes each, as `object`.
    pub(crate) fn pack(&self, object: ObjectId, numbers: Range<u64>, length: usize) -> Vec<Chunk> {
        let mut pack = PackBuilder::new(object);
        let push = |number| {
            let id = ChunkId { writer: WriterId(0), number };
            (id, pack.push(&self.framing.encode(Identity::Chunk(id), &content(id, length))))
        };
        let chunks = numbers.map(push).collect();
        self.objects.overwrite(&object.to_string(), pack.finish().1);
        chunks
    }

    pub(crate) fn body(&self, object: ObjectId) -> Bytes {
        self.objects.snapshot()[&object.to_string()].clone()
    }

    pub(crate) fn mount(&self, cache: CacheConfig) -> Mount {
        self.mount_on(None, cache)
    }

    pub(crate) fn mount_on(&self, network: Option<Arc<dyn Network>>, cache: CacheConfig) -> Mount {
        let store = Store::new(self.host.clone(), Arc::new(Slow(self.objects.clone())));
        Mount {
            reader: Reader::new(
                self.host.clone(),
                store.clone(),
                network,
                self.framing.clone(),
                cache,
            ),
            store,
        }
    }
}

impl Mount {
    /// Reads and checks each chunk in turn. Returns the time taken, in trips to the store.
    pub(crate) async fn read(&self, chunks: &[Chunk]) -> f64 {
        const ENVELOPE_BYTES: usize = 9;
        let began = Instant::now();
        for &(id, place) in chunks {
            let found = self.reader.chunk(id, place).await.unwrap();
            assert!(found == content(id, place.length as usize - ENVELOPE_BYTES), "{id:?} differs");
        }
        began.elapsed().div_duration_f64(LATENCY)
    }

    pub(crate) fn gets(&self) -> u64 {
        self.store.usage().gets
    }
}

/// The number of a pack whose reads take far longer than any other's.
pub(crate) const QUEUED_PACK: u64 = 999;

struct Slow(Arc<MemoryBackend>);

#[async_trait]
impl Backend for Slow {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        _: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let found = self.0.get(key, range).await;
        let size = found.as_ref().map_or(0, |object| object.bytes.len() as u64);
        let queue =
            if key == repack(QUEUED_PACK).to_string() { LATENCY * 20 } else { Duration::ZERO };
        sleep(queue + LATENCY + Duration::from_nanos(size * 10)).await;
        found
    }

    async fn put(&self, key: &str, body: Bytes, when: Condition) -> Result<Version, RequestError> {
        if key == THROTTLED_KEY {
            return Err(RequestError::Throttled);
        }
        self.0.put(key, body, when).await
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.0.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.0.delete(keys).await
    }
}

/// `count` of `chunks`, in an order that depends on `seed`.
pub(crate) fn scatter(chunks: &[Chunk], count: usize, seed: u64) -> Vec<Chunk> {
    let (source, mut chunks) = (TokioHost::seeded(seed), chunks.to_vec());
    chunks.sort_by_cached_key(|_| source.random());
    chunks.truncate(count);
    chunks
}
