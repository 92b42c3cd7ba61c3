//! Imports a tree into a store in memory, and measures its index: size, lookups and upkeep.
//!
//!     cargo run --release -p tarn-volume --example measure_index -- DIR [COPIES]
//!
//! With COPIES, the index is that many times as large, as if the tree had been imported as often.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tarn_chunks::{CacheConfig, Reader};
use tarn_format::{
    Batch, BatchId, DurableBatch, Epoch, Head, Ino, Key, ObjectId, Part, Seat, WriterId,
};
use tarn_host::{HostRef, TokioHost};
use tarn_index::{Index, Merge, Miss, RunWriter, stored_bytes};
use tarn_store::{MemoryBackend, Store};
use tarn_upkeep::Upkeep;
use tarn_volume::Owner;

const CHECKPOINTS: u64 = 300;
const INODES_PER_CHECKPOINT: usize = 500;
const HOT_INODES: u64 = 10_000;

struct Volume {
    host: HostRef,
    store: Store,
    head: Head,
    /// The imported tree's keys, without the pack table.
    tree: Vec<(Key, Bytes)>,
    inodes_per_copy: u64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let tree = PathBuf::from(std::env::args_os().nth(1).expect("a directory"));
    let copies = std::env::args().nth(2).map_or(1, |copies| copies.parse().expect("a number"));
    let mut volume = Volume::import(tree, copies).await;
    let base = &volume.head.manifest.runs[0];
    let inodes = volume.head.manifest.totals.inodes;
    println!(
        "{inodes} inodes: {} bytes, {} in the table",
        stored_bytes(base),
        base.contents.length
    );
    volume.look_up().await;
    volume.checkpoint().await;
    volume.look_up().await;
    volume.compact().await;
}

impl Volume {
    async fn import(tree: PathBuf, copies: u64) -> Self {
        let (host, backend) = (TokioHost::seeded(1), Arc::new(MemoryBackend::new()));
        let store = Store::new(host.clone(), backend.clone());
        let owner = Owner { uid: 0, gid: 0 };
        let created = tarn_volume::create(
            host.clone(),
            store.clone(),
            Some(&tree),
            owner,
            Default::default(),
            &|_| {},
        );
        let head = created.await.unwrap();
        let inodes_per_copy = head.manifest.totals.inodes;
        let mut volume = Self { host, store, head, tree: Vec::new(), inodes_per_copy };
        let runs = &volume.head.manifest.runs;
        let mut merge = Merge::open(&volume.reader(), runs, BTreeMap::new()).await.unwrap();
        while let Some((key, value)) = merge.next_live().await.unwrap() {
            volume.tree.extend((key.ino() != Ino(0)).then_some((key, value)));
        }

        let object = ObjectId::Run { epoch: Epoch(0), number: 0 };
        let mut writer = RunWriter::new(&volume.head.framing(), object);
        for copy in 0..copies {
            for (key, value) in &volume.tree {
                writer.push(&shifted(key, copy * inodes_per_copy), Some(value));
            }
        }
        let (run, body) = writer.finish().unwrap().unwrap();
        backend.overwrite(&object.to_string(), body);
        volume.head.manifest.runs = vec![run];
        volume.head.manifest.totals.inodes *= copies;
        volume
    }

    fn reader(&self) -> Reader {
        let cache = CacheConfig { memory_bytes: 96 << 20, disk: None };
        Reader::new(self.host.clone(), self.store.clone(), None, self.head.framing(), cache)
    }

    fn upkeep(&self) -> Upkeep {
        Upkeep::new(self.host.clone(), self.store.clone(), self.reader(), Epoch(1))
    }

    async fn look_up(&self) {
        let index = Index::new(self.reader(), &self.head.manifest.runs);
        let (before, started) = (self.store.usage(), Instant::now());
        index.warm().await;
        let (took, after) = (started.elapsed(), self.store.usage());
        let (gets, bytes) = (after.gets - before.gets, after.bytes_read - before.bytes_read);
        println!(
            "{} runs: warm in {took:.1?}, {gets} GETs, {bytes} bytes",
            self.head.manifest.runs.len()
        );

        let get = |ino| index.get(&Key::first_of(ino));
        let tallies = |ino| index.scan(&Key::family(ino, Part::Tally(Seat(0))), usize::MAX);
        self.time("get, all in cache", &index, HOT_INODES, get).await;
        self.time("scan of tallies, all in cache", &index, HOT_INODES, tallies).await;
        self.time("get, anywhere", &index, self.head.manifest.totals.inodes, get).await;
    }

    /// Times lookups of random inodes among the first `inodes`: the best of five rounds.
    async fn time<T>(
        &self,
        what: &str,
        index: &Index,
        inodes: u64,
        lookup: impl Fn(Ino) -> Result<T, Miss>,
    ) {
        const LOOKUPS: u32 = 20_000;
        let mut rounds = Vec::new();
        for _ in 0..5 {
            let started = Instant::now();
            for _ in 0..LOOKUPS {
                let (ino, mut held) = (Ino(1 + self.host.random() % inodes), Vec::new());
                while let Err(miss) = black_box(lookup(ino)) {
                    held.push(index.load(miss).await.unwrap());
                }
            }
            rounds.push(started.elapsed() / LOOKUPS);
        }
        println!("  {what}: {:.1?}", rounds.iter().min().unwrap());
    }

    /// Each checkpoint changes the attributes of scattered inodes.
    async fn checkpoint(&mut self) {
        let attributes: Vec<_> =
            self.tree.iter().filter(|(key, _)| key.part() == Some(Part::Attributes)).collect();
        let copies = self.head.manifest.totals.inodes / self.inodes_per_copy;
        let (upkeep, before, started) = (self.upkeep(), self.store.usage(), Instant::now());
        let mut runs_max = 0;
        for sequence in 1..=CHECKPOINTS {
            let change = |_| {
                let (key, value) = attributes[self.host.random() as usize % attributes.len()];
                (
                    shifted(key, self.host.random() % copies * self.inodes_per_copy),
                    Some(value.clone()),
                )
            };
            let changes =
                BTreeMap::from_iter((0..INODES_PER_CHECKPOINT).map(change)).into_iter().collect();
            let id = BatchId { writer: WriterId(1), sequence };
            let batch =
                Batch { id, stamp: sequence, changes, chunks: Vec::new(), freed_bytes: 0 }.into();
            let segment = ObjectId::Segment { writer: id.writer, slot: sequence };
            let batches = [DurableBatch { batch, segment, payload_offset: 0 }];
            self.head.manifest =
                upkeep.checkpoint(&self.head.manifest, &batches, 0).await.unwrap().manifest;
            runs_max = runs_max.max(self.head.manifest.runs.len());
        }
        let bytes = (self.store.usage().bytes_written - before.bytes_written) / CHECKPOINTS;
        let took = started.elapsed() / CHECKPOINTS as u32;
        println!(
            "checkpoint of {INODES_PER_CHECKPOINT} inodes: {took:.1?} and {bytes} bytes, at most {runs_max} runs"
        );
    }

    async fn compact(&self) {
        let (upkeep, started) = (self.upkeep(), Instant::now());
        let survey = upkeep.survey(&self.head).await.unwrap();
        upkeep.compact(survey, &[].into()).await.unwrap();
        println!("survey and compaction: {:.1?}", started.elapsed());
    }
}

fn shifted(key: &Key, inodes: u64) -> Key {
    Key::new(Ino(key.ino().0 + inodes), key.part().unwrap())
}
