//! What format 1 wrote must always read the same. A failure here means that the format has changed
//! and needs a new `FORMAT_VERSION`. `TARN_BLESS=1` writes the files afresh.
//!
//! The files are decoded rather than compared, because a newer zstd may compress differently.

use std::path::Path;
use std::{env, fs};

use bytes::Bytes;
use tarn_format::*;

use crate::samples::{self, CHUNK, SEGMENT, SETTLED_SLOT, VOLUME};

fn golden(name: &str, current: Bytes) -> [Bytes; 2] {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/golden").join(name);
    if env::var_os("TARN_BLESS").is_some() {
        fs::write(&path, &current).unwrap();
    }
    [fs::read(path).unwrap().into(), current]
}

#[test]
fn the_head() {
    for stored in golden("head", samples::head().encode()) {
        assert_eq!(Head::decode(&stored).unwrap(), samples::head());
    }
}

#[test]
fn only_a_head_with_a_fast_log_needs_format_2() {
    let log = FastLog { url: "s3://fast/logs".into(), nonce: 0xabc };
    assert_eq!(
        log.directory("s3://bucket/volume"),
        "s3://fast/logs/0000000000000abc-c2401e84419d5226"
    );
    let head = Head { log: Some(log), ..samples::head() };
    for stored in golden("head-with-fast-log", head.encode()) {
        assert_eq!(Head::decode(&stored).unwrap(), head);
        assert!(stored.starts_with(b"TARN\x02\0\0\0"));
    }
    assert!(samples::head().encode().starts_with(b"TARN\x01\0\0\0"));
}

#[test]
fn only_a_fork_or_a_volume_that_has_been_forked_needs_format_3() {
    let (url, id) = ("s3://bucket/parent".to_owned(), ForkId(7));
    let ancestors = vec![Ancestor { url, id, last_epoch: Epoch(1), next_writer: WriterId(2) }];
    let kinship =
        Kinship { id: ForkId(9), phase: Phase::Live, has_pins: true, ancestors, pin: Some(0xabc) };
    let head = Head { kinship: Some(Box::new(kinship)), ..samples::head() };
    for stored in golden("head-of-a-fork", head.encode()) {
        assert_eq!(Head::decode(&stored).unwrap(), head);
        assert!(stored.starts_with(b"TARN\x03\0\0\0"));
    }
}

#[test]
fn only_a_volume_with_a_stranded_segment_needs_format_4() {
    let head = Head { stranded: [SEGMENT].into(), ..samples::head() };
    for stored in golden("head-with-stranded-segment", head.encode()) {
        assert_eq!(Head::decode(&stored).unwrap(), head);
        assert!(stored.starts_with(b"TARN\x04\0\0\0"));
    }
}

#[test]
fn only_a_retired_volume_whose_log_is_yet_to_be_emptied_needs_format_5() {
    let log = Some(FastLog { url: "s3://fast/logs".into(), nonce: 0xabc });
    let kinship = Some(Box::new(Kinship { phase: Phase::Retired, ..Kinship::default() }));
    let head = Head { log, kinship, has_unemptied_log: true, ..samples::head() };
    for stored in golden("head-with-unemptied-log", head.encode()) {
        assert_eq!(Head::decode_in_any_phase(&stored).unwrap(), head);
        assert!(stored.starts_with(b"TARN\x05\0\0\0"));
    }
}

#[test]
fn only_a_volume_whose_extents_may_have_generations_needs_format_6() {
    let mut head = samples::head();
    head.manifest.runs[0].first = Key::generations_mark();
    for stored in golden("head-with-generations", head.encode()) {
        assert_eq!(Head::decode(&stored).unwrap(), head);
        assert!(stored.starts_with(b"TARN\x06\0\0\0"));
    }
    let parts = [Part::Generation, Part::Extent(i64::MAX as u64), Part::LaterExtent(1, 2)];
    let keys = parts.map(|part| Key::new(Ino(1), part));
    assert!(keys.is_sorted() && keys.iter().map(Key::part).eq(parts.map(Some)));
    assert_eq!(&keys[2].as_bytes()[8..], b"\x03\xff\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x02");
}

#[test]
fn only_a_volume_that_was_closed_with_a_suspended_writer_needs_format_7() {
    let head = Head { testimony: vec![1, 2, 3], ..samples::head() };
    for stored in golden("head-with-testimony", head.encode()) {
        assert_eq!(Head::decode(&stored).unwrap(), head);
        assert!(stored.starts_with(b"TARN\x07\0\0\0"));
    }
}

#[test]
fn only_a_volume_with_long_read_leases_needs_format_8() {
    let head = Head { long_read_lease_ms: 5100, ..samples::head() };
    for stored in golden("head-with-long-read-lease", head.encode()) {
        assert_eq!(Head::decode(&stored).unwrap(), head);
        assert!(stored.starts_with(b"TARN\x08\0\0\0"));
    }
}

#[test]
fn a_volume_that_names_its_encryption_needs_format_9() {
    let cipher = |key: &str| {
        let (method, kms_key) = ("aws:kms".to_owned(), Some(key.to_owned()));
        Some(Box::new(Cipher { method, kms_key, uses_bucket_key: Some(true) }))
    };
    let encryption = Encryption { objects: cipher("main"), log: cipher("log") };
    let head = Head { encryption, ..samples::head() };
    for stored in golden("head-with-encryption", head.encode()) {
        assert_eq!(Head::decode(&stored).unwrap(), head);
        assert!(stored.starts_with(b"TARN\x09\0\0\0"));
    }
}

#[test]
fn a_pin() {
    let Manifest { runs, hint, .. } = samples::head().manifest;
    let base = Base { owner: (VOLUME, ForkId(7)), runs, others: vec![hint.unwrap().object] };
    let key = PinKey { digest: base.digest(), fork: ForkId(9) };
    assert_eq!(PinKey::parse(&key.to_string()), Some(key));
    let pin = Pin { fork: "s3://bucket/fork".into(), base };
    for stored in golden("pin", pin.encode()) {
        assert_eq!(Pin::decode(key, &stored).unwrap(), pin);
        assert!(Pin::decode(PinKey { digest: 0, ..key }, &stored).is_err());
    }
}

#[test]
fn a_segment_with_every_key_and_value_and_both_codecs() {
    for stored in golden("segment", samples::segment()) {
        let segment = segment::decode(VOLUME, SEGMENT, &stored).unwrap();
        let [durable] = &segment.batches[..] else { panic!("there is one batch") };
        assert_eq!(
            (segment.settled_slot, &durable.batch.changes),
            (SETTLED_SLOT, &samples::changes())
        );
        let expected =
            Batch { chunks: durable.batch.chunks.clone(), ..(*samples::batch().batch).clone() };
        assert_eq!(*durable.batch, expected);
        let contents = durable.places().map(|(chunk, place)| {
            assert_eq!((chunk.ino, chunk.id), (Ino(3 << 32 | 9), CHUNK));
            let frame = stored.slice(place.range().start as usize..place.range().end as usize);
            frame::decode(Identity::Chunk(VOLUME, CHUNK), &frame).unwrap()
        });
        assert_eq!(contents.collect::<Vec<_>>(), samples::contents());
    }
}

#[test]
fn the_names_of_objects() {
    let names = [
        "log/00000003/000000000000012c",
        "pack/00000003/000000000000001a",
        "repack/00000011/0000000000000abc",
        "index/00000011/0000000000000abc",
        "hint/00000011/0000000000000abc",
    ];
    assert_eq!(samples::objects().map(|object| object.to_string()), names);
    assert_eq!(names.map(ObjectId::parse), samples::objects().map(Some));
}

#[test]
fn a_head_of_a_later_format_is_told_from_a_damaged_one() {
    let later = Bytes::from_static(b"TARN\x63\0\0\0anything at all");
    assert!(matches!(Head::decode(&later), Err(HeadError::NewerFormat(99))));
}
