//! The index against a `BTreeMap`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use proptest::prelude::*;
use tarn_chunks::{CacheConfig, Reader};
use tarn_format::{Epoch, Framing, Ino, Key, ObjectId, Part, Run, VolumeId};
use tarn_host::TokioHost;
use tarn_index::{Index, Merge, Miss, RunWriter};
use tarn_store::{MemoryBackend, Store};

const VOLUME: VolumeId = VolumeId(7);
const KEYS: u32 = 3000;

type Layer = BTreeMap<Key, Option<Bytes>>;

fn key(number: u32) -> Key {
    let name = format!("name-{:05}", number % 1000);
    Key::new(Ino(u64::from(number / 1000) + 1), Part::Entry(name.as_bytes()))
}

/// Stretches of values or tombstones, so that there are many blocks and long dead ranges.
fn layer() -> impl Strategy<Value = Layer> {
    let value = proptest::option::of((any::<u8>(), 0..400usize));
    proptest::collection::vec((0..KEYS, 1..900u32, 1..4usize, value), 1..5).prop_map(|stretches| {
        let mut layer = Layer::new();
        for (start, length, step, value) in stretches {
            for number in (start..start + length).step_by(step) {
                let value = value.map(|(byte, size)| vec![byte ^ number as u8; size].into());
                layer.insert(key(number), value);
            }
        }
        layer
    })
}

fn store(layers: &[Layer]) -> (Reader, Vec<Run>) {
    let (host, backend) = (TokioHost::seeded(1), Arc::new(MemoryBackend::new()));
    let write = |(number, layer): (u64, &Layer)| {
        let object = ObjectId::Run { epoch: Epoch(1), number };
        let mut writer = RunWriter::new(&Framing::plain(VOLUME), object);
        layer.iter().for_each(|(key, value)| writer.push(key, value.as_deref()));
        let (run, body) = writer.finish().unwrap().unwrap();
        backend.overwrite(&object.to_string(), body);
        run
    };
    let runs = (0..).zip(layers).map(write).collect();
    let cache = CacheConfig { memory_bytes: 16 << 20, disk: None };
    (
        Reader::new(host.clone(), Store::new(host, backend), None, Framing::plain(VOLUME), cache),
        runs,
    )
}

/// The answer to a lookup, and how many loads it took.
async fn settle<T>(index: &Index, lookup: impl Fn() -> Result<T, Miss>) -> (T, usize) {
    let mut held = Vec::new();
    loop {
        match lookup() {
            Ok(answer) => return (answer, held.len()),
            Err(miss) => held.push(index.load(miss).await.unwrap()),
        }
        assert!(held.len() < 1000, "the lookup gets no further");
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn compare(layers: Vec<Layer>, lookups: Vec<(u32, u32, usize)>, cache_bytes: usize) {
    let (reader, runs) = store(&layers);
    let mut index = Index::with_cache_bytes(reader.clone(), &[], cache_bytes);
    let mut model = Layer::new();
    for (depth, layer) in layers.iter().enumerate() {
        model.extend(layer.clone());
        index = index.with_runs(&runs[..=depth]);
        for &(start, length, limit) in &lookups {
            let (value, loads) = settle(&index, || index.get(&key(start))).await;
            assert_eq!(value, model.get(&key(start)).cloned().flatten());
            assert!(loads <= 1, "one load covers every run");

            for range in [key(start)..key(start + length), key(start).alone()] {
                let live = model.range(range.clone());
                let live = live.filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
                let (found, _) = settle(&index, || index.scan(&range, limit)).await;
                assert_eq!(found, live.take(limit).collect::<Vec<_>>());
            }
        }
        let mut merge = Merge::open(&reader, &runs[..depth], layer.clone()).await.unwrap();
        for (key, value) in &model {
            assert_eq!(merge.next_change().await.unwrap(), Some((key.clone(), value.clone())));
        }
        assert_eq!(merge.next_change().await.unwrap(), None);
    }
}

proptest! {
    #[test]
    fn lookups_and_merges_agree_with_a_map(
        layers in proptest::collection::vec(layer(), 1..5),
        lookups in proptest::collection::vec(
            (0..KEYS, 0..KEYS, prop_oneof![0..3usize, 0..600usize, Just(usize::MAX)]), 1..20),
        cache_bytes in prop_oneof![Just(0), Just(40_000), Just(8 << 20)],
    ) {
        compare(layers, lookups, cache_bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stretch_of_tombstones_is_crossed_only_once() {
    let name = |number: u32| Key::new(Ino::ROOT, Part::Entry(&number.to_be_bytes()));
    let full = (0..=100_000).map(|number| (name(number), Some(Bytes::from_static(&[1; 40]))));
    let emptied = (0..100_000).map(|number| (name(number), None));
    let (reader, runs) = store(&[full.collect(), emptied.collect()]);
    // With no cache, every block that a scan touches shows up as a load.
    let index = Index::with_cache_bytes(reader, &runs, 0);
    let first_name = || index.scan(&Key::all_of(Ino::ROOT), 1);

    let (found, loads) = settle(&index, first_name).await;
    assert_eq!(found[0].0, name(100_000));
    assert!((3..10).contains(&loads), "{loads} loads for some 300 blocks");
    assert_eq!(settle(&index, first_name).await, (found, 2));
}
