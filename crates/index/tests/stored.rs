//! A run's stored form: pinned by a golden file, and safe to read whatever it holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{env, fs};
use tarn_format::Framing;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use tarn_chunks::{CacheConfig, Reader};
use tarn_format::*;
use tarn_host::TokioHost;
use tarn_index::{Index, Merge, RunWriter};
use tarn_store::{MemoryBackend, Store};

const VOLUME: VolumeId = VolumeId(7);
const OBJECT: ObjectId = ObjectId::Run { epoch: Epoch(1), number: 2 };

/// Everything in a run, unless it is refused. Lookups must agree with it.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn read(body: Bytes, contents_offset: u64) -> Option<Vec<Change>> {
    let length = (body.len() as u64 - contents_offset) as u32;
    let contents = Place { object: OBJECT, offset: contents_offset, length };
    let everything = Key::from_bytes(&[])..Key::everything().end;
    let runs = [Run { contents, first: everything.start.clone(), last: everything.end.clone() }];
    let (host, backend) = (TokioHost::seeded(1), Arc::new(MemoryBackend::new()));
    backend.overwrite(&OBJECT.to_string(), body);
    let cache = CacheConfig { memory_bytes: 16 << 20, disk: None };
    let reader =
        Reader::new(host.clone(), Store::new(host, backend), None, Framing::plain(VOLUME), cache);

    let index = Index::new(reader.clone(), &runs);
    let _ = index.load(index.scan(&everything, usize::MAX).unwrap_err()).await;
    let scanned = index.scan(&everything, usize::MAX);
    let mut merge = Merge::open(&reader, &runs, BTreeMap::new()).await.ok()?;
    let mut changes = Vec::new();
    while let Some((key, value)) = merge.next_change().await.ok()? {
        assert_eq!(index.get(&key).unwrap(), value);
        changes.push((key, value));
    }
    assert!(changes.is_sorted_by(|a, b| a.0 < b.0));
    assert_eq!(scanned.unwrap().len(), changes.iter().filter(|(_, value)| value.is_some()).count());
    Some(changes)
}

/// The file is the offset of the table of contents, then the object. `TARN_BLESS=1` rewrites it.
#[test]
fn the_golden_run_reads_as_it_always_has() {
    let change = |number: u8| {
        let key = Key::new(Ino(u64::from(number / 8)), Part::Entry(&[b'n', number]));
        (key, (!number.is_multiple_of(3)).then(|| vec![number; 2 * usize::from(number)].into()))
    };
    let changes: Vec<Change> = (0..=u8::MAX).map(change).collect();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/run");
    if env::var_os("TARN_BLESS").is_some() {
        let mut writer = RunWriter::new(&Framing::plain(VOLUME), OBJECT);
        changes.iter().for_each(|(key, value)| writer.push(key, value.as_deref()));
        let (run, body) = writer.finish().unwrap().unwrap();
        fs::write(path, [&run.contents.offset.to_le_bytes()[..], &body].concat()).unwrap();
    }
    let file = Bytes::from(fs::read(path).unwrap());
    assert_eq!(
        read(file.slice(8..), u64::from_le_bytes(*file.first_chunk().unwrap())),
        Some(changes)
    );
}

type Columns = (Vec<(u32, u32, Option<u32>)>, Vec<u8>, Vec<u8>);

/// Blocks so small, and of so few letters, that a fair share of them make sense.
fn block() -> impl Strategy<Value = Columns> {
    let length = || prop_oneof![30 => Just(0), 10 => 0..3u32, 1 => Just(u32::MAX)];
    let entry = (length(), 1..2u32, proptest::option::of(length()));
    (vec(entry, 0..4), vec(0..4u8, 2..6), prop_oneof![3 => Just(vec![]), 1 => vec(0..4u8, 0..3)])
}

#[test]
fn forged_runs_are_refused_or_read_consistently() {
    let accepted = std::cell::Cell::new(0);
    let blocks =
        vec((block(), vec(0..4u8, 1..2), prop_oneof![9 => Just(0), 1 => any::<u64>()]), 1..3);
    proptest!(ProptestConfig::with_cases(5000), |(blocks in blocks)| {
        let (mut body, mut table) = (PackBuilder::new(OBJECT), Columns::default());
        let mut append = |columns: &Columns| {
            let identity = Identity::Block(OBJECT, body.size());
            body.push(&Framing::plain(VOLUME).encode(identity, &postcard::to_stdvec(columns).unwrap()))
        };
        for (columns, last_key, length_error) in blocks {
            let length = (u64::from(append(&columns).length) ^ length_error).encode();
            table.0.push((0, last_key.len() as u32, Some(length.len() as u32)));
            table.1.extend(last_key);
            table.2.extend(length);
        }
        let offset = append(&table).offset;
        accepted.set(accepted.get() + usize::from(read(body.finish().1, offset).is_some()));
    });
    assert!(accepted.get() > 0, "no forgery got past the first checks");
}
