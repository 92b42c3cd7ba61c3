//! A small volume, and the means to change it as a writer would, or as damage would.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tarn_chunks::{CacheConfig, Reader};
use tarn_format::*;
use tarn_host::{HostRef, TokioHost};
use tarn_index::Merge;
use tarn_store::{
    Backend, Condition, Listing, MemoryBackend, Object, Page, Progress, RequestError, Store,
    Version,
};
use tarn_volume::{Depth, Exported, Owner, Problem, VolumeError};
use tempfile::TempDir;
use tokio::sync::Notify;

pub(crate) const OWNER: Owner = Owner { uid: 1, gid: 2 };

/// The sample's inodes: `/file`, `/link`, `/outer`, `/outer/inner`.
pub(crate) const FILE: Ino = Ino(2);
pub(crate) const LINK: Ino = Ino(3);
pub(crate) const OUTER: Ino = Ino(4);
pub(crate) const INNER: Ino = Ino(5);

pub(crate) struct Fixture {
    pub(crate) host: HostRef,
    pub(crate) backend: Arc<Meddler>,
    pub(crate) store: Store,
}

impl Fixture {
    pub(crate) fn empty() -> Self {
        Self::on(MemoryBackend::new())
    }

    pub(crate) fn on(memory: MemoryBackend) -> Self {
        let backend = Arc::new(Meddler { memory, ..Meddler::default() });
        let host = TokioHost::seeded(1);
        Self { store: Store::new(host.clone(), backend.clone()), host, backend }
    }

    pub(crate) async fn sample() -> Self {
        let tree = TempDir::new().unwrap();
        fs::write(tree.path().join("file"), "imported").unwrap();
        std::os::unix::fs::symlink("file", tree.path().join("link")).unwrap();
        fs::create_dir_all(tree.path().join("outer/inner")).unwrap();
        let fixture = Self::empty();
        fixture.create(Some(tree.path())).await.unwrap();
        fixture
    }

    pub(crate) async fn create(&self, source: Option<&Path>) -> Result<Head, VolumeError> {
        tarn_volume::create(
            self.host.clone(),
            self.store.clone(),
            source,
            OWNER,
            Default::default(),
            &|_| {},
        )
        .await
    }

    pub(crate) async fn problems(&self, depth: Depth) -> Vec<String> {
        let report = tarn_volume::fsck(self.host.clone(), self.store.clone(), depth).await.unwrap();
        report.problems.iter().map(Problem::to_string).collect()
    }

    pub(crate) async fn export(&self) -> (TempDir, Exported) {
        let target = TempDir::new().unwrap();
        let (host, store) = (self.host.clone(), self.store.clone());
        let exported = tarn_volume::export(host, store, target.path(), &|_| {}).await.unwrap();
        (target, exported)
    }

    pub(crate) fn head(&self) -> Head {
        Head::decode(&self.get(Head::KEY)).unwrap()
    }

    pub(crate) fn edit_head(&self, edit: impl FnOnce(&mut Head)) {
        let mut head = self.head();
        edit(&mut head);
        self.put(Head::KEY, head.encode());
    }

    /// Lists a new writer.
    pub(crate) fn register(&self) -> WriterId {
        let writer = self.head().next_writer;
        self.edit_head(|head| {
            head.next_writer.0 += 1;
            let (seat, address) = (Seat(writer.0 as u16), format!("worker-{writer}"));
            head.members.push(Member {
                levels: tarn_format::Levels::SPOKEN,
                writer,
                seat,
                address,
                checkpointed_slot: 0,
                checkpointed_sequence: 0,
                end: None,
                is_read_only: false,
                namespace: None,
            });
        });
        writer
    }

    pub(crate) fn get(&self, key: impl ToString) -> Bytes {
        self.backend.memory.snapshot()[&key.to_string()].clone()
    }

    pub(crate) fn put(&self, key: impl ToString, body: impl Into<Bytes>) {
        self.backend.memory.overwrite(&key.to_string(), body.into());
    }

    pub(crate) fn keys(&self) -> Vec<String> {
        self.backend.memory.snapshot().into_keys().collect()
    }

    pub(crate) fn reader(&self) -> Reader {
        let cache = CacheConfig { memory_bytes: 16 << 20, disk: None };
        Reader::new(self.host.clone(), self.store.clone(), None, self.head().framing(), cache)
    }

    /// The value of a key in the index.
    pub(crate) async fn value<T: Value>(&self, ino: Ino, part: Part<'_>) -> T {
        let runs = self.head().manifest.runs;
        let mut merge = Merge::open(&self.reader(), &runs, Default::default()).await.unwrap();
        loop {
            let (key, value) = merge.next_live().await.unwrap().unwrap();
            if key == Key::new(ino, part) {
                return T::decode(&value).unwrap();
            }
        }
    }

    /// Stores a segment, sent when every slot before it was settled.
    pub(crate) fn append(
        &self,
        writer: WriterId,
        slot: u64,
        batches: &[LooseBatch],
    ) -> Vec<DurableBatch> {
        self.append_early(writer, slot, slot - 1, batches)
    }

    pub(crate) fn append_early(
        &self,
        writer: WriterId,
        slot: u64,
        settled_slot: u64,
        batches: &[LooseBatch],
    ) -> Vec<DurableBatch> {
        let object = ObjectId::Segment { writer, slot };
        let (body, durable) =
            segment::encode(&self.head().framing(), object, settled_slot, batches);
        self.put(object, body);
        durable
    }

    /// A batch that replaces the eight bytes of `/file`.
    pub(crate) fn overwrite(
        &self,
        writer: WriterId,
        sequence: u64,
        stamp: u64,
        text: &[u8; 8],
    ) -> LooseBatch {
        let id = ChunkId { writer, number: sequence };
        let frame = self.head().framing().encode(Identity::Chunk(id), text);
        let extent = put(FILE, Part::Extent(8), &Extent { length: 8, chunk: id, skip: 0 });
        let mut batch = batch(writer, sequence, stamp, vec![extent]);
        batch.chunks.push(InlineChunk { ino: FILE, id, length: frame.len() as u32 });
        LooseBatch { batch: batch.into(), frames: vec![frame], is_marked: false }
    }
}

pub(crate) fn batch(writer: WriterId, sequence: u64, stamp: u64, changes: Vec<Change>) -> Batch {
    Batch { id: BatchId { writer, sequence }, stamp, changes, chunks: Vec::new(), freed_bytes: 0 }
}

pub(crate) fn put(ino: Ino, part: Part<'_>, value: &impl Value) -> Change {
    (Key::new(ino, part), Some(value.encode()))
}

/// A store in memory whose objects have any age, and that can change under a job at a chosen moment.
#[derive(Default)]
pub(crate) struct Meddler {
    pub(crate) memory: MemoryBackend,
    pub(crate) age: Mutex<Option<Duration>>,
    /// Just before a read or listing that starts with this, the store becomes this one.
    pub(crate) trap: Mutex<Option<(String, BTreeMap<String, Bytes>)>>,
    /// After this many more requests, the next one stalls until it is told to `wake`.
    pub(crate) stall_after: Mutex<Option<usize>>,
    pub(crate) stalled: Notify,
    pub(crate) wake: Notify,
}

impl Meddler {
    /// Makes the store hold `objects` and nothing else.
    pub(crate) async fn reset(&self, objects: &BTreeMap<String, Bytes>) {
        let keys: Vec<_> = self.memory.snapshot().into_keys().collect();
        self.memory.delete(&keys).await.unwrap();
        objects.iter().for_each(|(key, body)| self.memory.overwrite(key, body.clone()));
    }

    async fn stall(&self) {
        let is_due = {
            let mut left = self.stall_after.lock();
            let is_due = *left == Some(0);
            *left = left.and_then(|left| left.checked_sub(1));
            is_due
        };
        if is_due {
            self.stalled.notify_one();
            self.wake.notified().await;
        }
    }

    async fn spring(&self, key: &str) {
        self.stall().await;
        let sprung = self.trap.lock().take_if(|(prefix, _)| key.starts_with(&**prefix));
        if let Some((_, objects)) = sprung {
            self.reset(&objects).await;
        }
    }
}

#[async_trait]
impl Backend for Meddler {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        _: Progress<'_>,
    ) -> Result<Object, RequestError> {
        self.spring(key).await;
        let object = self.memory.get(key, range).await?;
        Ok(Object { age: *self.age.lock(), ..object })
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.stall().await;
        self.memory.put(key, body, condition).await
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.spring(listing.prefix).await;
        self.memory.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.stall().await;
        self.memory.delete(keys).await
    }
}
