//! What has been stored must always read the same. A failure here means that the format has changed
//! and needs a new level. `TARN_BLESS=1` writes the files afresh, except the heads of formats 1 to 8.
//!
//! The files are decoded rather than compared, because a newer zstd may compress differently.

use std::path::{Path, PathBuf};
use std::{env, fs};

use bytes::Bytes;
use tarn_format::*;

use crate::samples::{self, CHUNK, FRAMING, SEGMENT, SETTLED_SLOT, VOLUME};

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/golden").join(name)
}

pub(crate) fn golden(name: &str, current: Bytes) -> [Bytes; 2] {
    let path = path(name);
    if env::var_os("TARN_BLESS").is_some() {
        fs::write(&path, &current).unwrap();
    }
    [fs::read(path).unwrap().into(), current]
}

/// Checks that the file `name`, of `format`, reads as `head`, and loses nothing by being written again.
fn check_positional(name: &str, format: u8, mut head: Head) {
    let stored = Bytes::from(fs::read(path(name)).unwrap());
    assert_eq!(stored[..8], [b'T', b'A', b'R', b'N', format, 0, 0, 0]);
    head.members.iter_mut().for_each(|member| member.levels = Levels::POSITIONAL);
    let read = Head::decode_in_any_phase(&stored).unwrap();
    assert_eq!(read, Head { level: Level::POSITIONAL, ..head.clone() });
    let rewritten = Head::decode_in_any_phase(&read.encode()).unwrap();
    assert_eq!(rewritten, Head { level: Level::FIRST, ..head });
}

#[test]
fn the_head_in_format_1() {
    check_positional("head", 1, samples::head());
}

#[test]
fn a_head_with_a_fast_log_in_format_2() {
    let log = FastLog { url: "s3://fast/logs".into(), nonce: 0xabc };
    assert_eq!(
        log.directory("s3://bucket/volume"),
        "s3://fast/logs/0000000000000abc-c2401e84419d5226"
    );
    let head = Head { log: Some(log), ..samples::head() };
    check_positional("head-with-fast-log", 2, head);
}

#[test]
fn a_fork_or_a_volume_that_has_been_forked_in_format_3() {
    let (url, id) = ("s3://bucket/parent".to_owned(), ForkId(7));
    let ancestors = vec![Ancestor { url, id, last_epoch: Epoch(1), next_writer: WriterId(2) }];
    let kinship = Kinship {
        id: ForkId(9),
        phase: Phase::Live,
        has_pins: true,
        ancestors,
        pin: Some(0xabc),
        adopted: None,
    };
    let head = Head { kinship: Some(Box::new(kinship)), ..samples::head() };
    check_positional("head-of-a-fork", 3, head);
}

#[test]
fn a_volume_with_a_stranded_segment_in_format_4() {
    let head = Head { stranded: [SEGMENT].into(), ..samples::head() };
    check_positional("head-with-stranded-segment", 4, head);
}

#[test]
fn a_retired_volume_whose_log_is_yet_to_be_emptied_in_format_5() {
    let log = Some(FastLog { url: "s3://fast/logs".into(), nonce: 0xabc });
    let kinship = Some(Box::new(Kinship { phase: Phase::Retired, ..Kinship::default() }));
    let head = Head { log, kinship, has_unemptied_log: true, ..samples::head() };
    check_positional("head-with-unemptied-log", 5, head);
}

#[test]
fn a_volume_whose_extents_may_have_generations_in_format_6() {
    let mut head = samples::head();
    head.manifest.runs[0].first = Key::new(Ino(0), Part::Xattr(b""));
    check_positional("head-with-generations", 6, head);
    let parts = [Part::Generation, Part::Extent(i64::MAX as u64), Part::LaterExtent(1, 2)];
    let keys = parts.map(|part| Key::new(Ino(1), part));
    assert!(keys.is_sorted() && keys.iter().map(Key::part).eq(parts.map(Some)));
    assert_eq!(&keys[2].as_bytes()[8..], b"\x03\xff\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x02");
}

#[test]
fn a_volume_that_was_closed_with_a_suspended_writer_in_format_7() {
    check_positional("head-with-testimony", 7, samples::head());
}

#[test]
fn a_volume_with_long_read_leases_in_format_8() {
    let head = Head { long_read_lease_ms: 5100, ..samples::head() };
    check_positional("head-with-long-read-lease", 8, head);
}

/// The content is compared too, since the last release refuses a head that it would write differently.
#[test]
fn a_head_with_every_field_of_level_1() {
    let [stored, current] = golden("head-at-level-1", samples::full_head().encode());
    assert!(stored.starts_with(b"TARN\x09\0\0\0"));
    assert_eq!(Head::decode(&stored).unwrap(), samples::full_head());
    assert_eq!(samples::head_content(&current), samples::head_content(&stored));
    let phases = [Phase::Forking, Phase::Live, Phase::Retired];
    assert_eq!(tagged::encode(&phases), [0x83, 0, 1, 2]);
}

#[test]
fn a_head_with_a_members_namespace_at_level_2() {
    let mut head = Head { level: Level(2), ..samples::head() };
    head.members[1].namespace = Some(0x0102_0304_0506_0708);
    let [stored, current] = golden("head-with-namespace", head.encode());
    assert_eq!(Head::decode(&stored).unwrap(), head);
    assert_eq!(samples::head_content(&current), samples::head_content(&stored));
}

#[test]
fn a_head_with_its_probes_terms_and_late_puts_at_level_2() {
    let terms = vec![Term { epoch: Epoch(33), nonce: 0xabc, revision: 70 }];
    let head = Head {
        level: Level(2),
        probed: Some(vec![0x0102_0304_0506_0708]),
        terms: Some(terms.clone()),
        unanswered_at: Some(1_800_000_000_000),
        old_logs: Some(Vec::from_iter(samples::full_head().log)),
        ..samples::head()
    };
    let [stored, current] = golden("head-with-terms", head.encode());
    assert_eq!(Head::decode(&stored).unwrap(), head);
    assert_eq!(samples::head_content(&current), samples::head_content(&stored));
    assert_eq!(TermBlock::parse("term/0000000000000001"), Some(terms[0].block()));
    for block in golden("term-block", terms[0].block().encode(&FRAMING, &terms)) {
        assert_eq!(terms[0].block().decode(&FRAMING, &block), Some(terms.clone()));
    }
}

#[test]
fn a_head_without_polling_at_level_2() {
    for (name, stage) in [("begun", NoPolling::Begun), ("settled", NoPolling::Settled)] {
        let head = Head { level: Level(2), no_polling: Some(stage), ..samples::head() };
        let [stored, current] = golden(&format!("head-with-no-polling-{name}"), head.encode());
        assert_eq!(Head::decode(&stored).unwrap(), head);
        assert_eq!(samples::head_content(&current), samples::head_content(&stored));
    }
}

#[test]
fn an_archive() {
    let timeline = samples::history().recent;
    assert_eq!(ObjectId::parse("history/00000011/0000000000000abc"), Some(samples::ARCHIVE));
    for archive in golden("archive", timeline.encode(&FRAMING, samples::ARCHIVE)) {
        assert_eq!(Timeline::decode(&FRAMING, samples::ARCHIVE, &archive).unwrap(), timeline);
    }
}

#[test]
fn a_head_with_no_optional_field() {
    let head = Head { level: Level(1), ..Head::new(VOLUME, [0x5e; 32], Manifest::default()) };
    let [stored, current] = golden("bare-head-at-level-1", head.encode());
    assert_eq!(Head::decode(&stored).unwrap(), head);
    assert_eq!(samples::head_content(&current), samples::head_content(&stored));
}

#[test]
fn a_head_of_a_later_level_is_refused_whatever_else_it_holds() {
    let next = Level(Levels::SPOKEN.highest.0 + 1);
    let stored = samples::stored_head(9, &tagged::encode(&(next, "anything at all")));
    assert!(matches!(Head::decode(&stored), Err(HeadError::UnspokenLevel(it)) if it == next));
}

#[test]
fn a_head_with_a_field_that_this_build_would_drop_is_refused() {
    let mut head = samples::full_head();
    head.members[0].namespace = Some(1);
    head.old_logs = Some(Vec::new());
    let content = tagged::encode(&head);
    let parts =
        [content.clone(), tagged::encode(&head.members[0]), tagged::encode(&head.testimony)];
    for part in parts {
        let start = content.windows(part.len()).position(|it| it == part).unwrap();
        let mut longer = content.clone();
        // The first byte holds the number of fields, or says that the next does if there are 24 or more.
        longer[start + usize::from(content[start] == 0x98)] += 1;
        longer.insert(start + part.len(), 7);
        let outcome = Head::decode(&samples::stored_head(9, &longer));
        assert!(matches!(outcome, Err(HeadError::BeyondLevel(_))), "{outcome:?}");
    }
}

#[test]
fn a_pin() {
    let kinship = Some(Box::new(Kinship { id: ForkId(7), ..Kinship::default() }));
    let owner = Head { kinship, ..samples::head() };
    let Manifest { runs, hint, .. } = samples::head().manifest;
    let base = Base::new(&owner, Pinned { runs, others: vec![hint.unwrap().object] });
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
        let segment = segment::decode(&FRAMING, SEGMENT, &stored).unwrap();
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
            FRAMING.decode(Identity::Chunk(CHUNK), &frame).unwrap()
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

#[test]
fn the_marks_of_unsaved_writes() {
    use tarn_format::Reason::{Extended, Mapped, New, Overwritten};
    use tarn_format::{UnsavedMark, Value, WriterId};

    let key = Key::new(Ino(1), Part::Unsaved);
    assert_eq!((&key.as_bytes()[8..], key.part()), (&[6, 1][..], Some(Part::Unsaved)));
    let mark =
        |reason| UnsavedMark { writer: WriterId(300), reason, is_lost: reason == Overwritten };
    let marks = Vec::from([New, Extended, Overwritten, Mapped].map(mark));
    assert_eq!(marks.encode()[..], [4, 172, 2, 0, 0, 172, 2, 1, 0, 172, 2, 2, 1, 172, 2, 3, 0]);
}

#[test]
fn what_a_fork_keeps_for_merges() {
    let (start, key) = (MergeKey::Start(ForkId(9)), MergeKey::Record(ForkId(9), ForkId(0)));
    let names = ["merge/0000000000000009-start", "merge/0000000000000009-0000000000000000"];
    assert_eq!(names.map(MergeKey::parse), [Some(start), Some(key)]);
    let changes: Vec<Change> =
        vec![(Key::first_of(Ino(2)), None), (Key::new(Ino(3), Part::Target), Some("a".into()))];
    for stored in golden("start-of-a-fork", start.encode(&FRAMING, &changes)) {
        assert_eq!(start.decode(&FRAMING, &stored), Ok(changes.clone()));
    }
    let file = InodeSummary {
        ino: Ino(2),
        kind: Kind::File,
        shape: [1; 32],
        shape_of_copy: None,
        extents: [2; 32],
        bytes: Some([3; 32]),
    };
    let mut path = MergedPath { merged: Some(None), offered: vec![Some(file)], ..<_>::default() };
    let unnumbered = Bytes::from(fs::read(self::path("record-of-merges")).unwrap());
    let mut record = MergeRecord { positions: None, paths: vec![(b"a/b".into(), path.clone())] };
    assert_eq!(MergeRecord::decode(key, &FRAMING, &unnumbered), Ok(record.clone()));
    // Release 0.2.0 reads this much.
    let first_part = Ok((Some(Epoch(4)), record.paths.clone()));
    assert_eq!(key.decode(&FRAMING, &unnumbered), first_part);

    path.standing =
        Standing { merged_in: 1, offered_in: 2, is_doubted: true, heeded: 3, offered_by: Some(4) };
    let term = Some(Term { epoch: Epoch(5), nonce: 6, revision: 7 });
    let target = Position { rolled_back_in: Some(Epoch(4)), term };
    (record.positions, record.paths[0].1) = (Some([Position::default(), target]), path);
    for stored in golden("numbered-record-of-merges", record.encode(key, &FRAMING)) {
        assert_eq!(MergeRecord::decode(key, &FRAMING, &stored), Ok(record.clone()));
        assert_eq!(key.decode(&FRAMING, &stored), first_part);
        assert!(
            MergeRecord::decode(MergeKey::Record(ForkId(9), ForkId(1)), &FRAMING, &stored).is_err()
        );
    }
}
