//! One of everything, with no two fields alike, so that a change of order cannot go unnoticed.

use bytes::Bytes;
use tarn_format::*;

pub(crate) static FRAMING: Framing = Framing::plain(VOLUME);
pub(crate) const VOLUME: VolumeId = VolumeId(0x0123_4567_89ab_cdef_0011_2233_4455_6677);
pub(crate) const SEGMENT: ObjectId = ObjectId::Segment { writer: WriterId(3), slot: 300 };
pub(crate) const SETTLED_SLOT: u64 = 298;
pub(crate) const CHUNK: ChunkId = ChunkId { writer: WriterId(3), number: 70_000 };
const PACK: ObjectId = ObjectId::Pack { writer: WriterId(3), number: 26 };
const INO: Ino = Ino(3 << 32 | 9);

pub(crate) fn objects() -> [ObjectId; 5] {
    let (epoch, number) = (Epoch(17), 0xabc);
    let [repack, run] = [ObjectId::Repack { epoch, number }, ObjectId::Run { epoch, number }];
    [SEGMENT, PACK, repack, run, ObjectId::Hint { epoch, number }]
}

pub(crate) fn head() -> Head {
    let [.., run, hint] = objects();
    let member = |number: u32, end| Member {
        writer: WriterId(number),
        seat: Seat(number as u16 + 10),
        address: format!("192.0.2.{number}:7000"),
        checkpointed_slot: 290,
        checkpointed_sequence: 280,
        end,
        levels: Levels { lowest: Level(1), highest: Level(2) },
        is_read_only: false,
        namespace: None,
    };
    let run = Run {
        contents: Place { object: run, offset: 5000, length: 60 },
        first: Key::pack(PACK),
        last: Key::first_of(INO),
    };
    let totals = Totals {
        inodes: 1,
        live_bytes: 2,
        stored_bytes: 3,
        freed_bytes: 4,
        new_packs: 5,
        sealed_lanes: 6,
        postponed_packs: 7,
        weighed_lanes: None,
        inherited_bytes: None,
    };
    let hint = Some(Place { object: hint, offset: 0, length: 77 });
    Head {
        level: Level(1),
        revision: 41,
        nonce: 42,
        epoch: Epoch(17),
        steward: Some(Steward {
            address: "192.0.2.4:7000".into(),
            writer: WriterId(4),
            is_brisk: false,
        }),
        next_writer: WriterId(5),
        members: vec![member(3, Some(LaneEnd { last_slot: 300, sealed: true })), member(4, None)],
        stray_read_lease: true,
        garbage: Garbage { slots: vec![(WriterId(3), 280..291)], objects: objects().into() },
        ..Head::new(VOLUME, [0x5e; 32], Manifest { runs: vec![run], totals, hint })
    }
}

/// With the fields that format 1 lacked too.
pub(crate) fn full_head() -> Head {
    let (url, id) = ("s3://bucket/parent".to_owned(), ForkId(7));
    let ancestors = vec![Ancestor { url, id, last_epoch: Epoch(1), next_writer: WriterId(2) }];
    let kinship = Kinship {
        id: ForkId(9),
        phase: Phase::Live,
        has_pins: true,
        ancestors,
        pin: Some(0xabc),
        adopted: Some((Epoch(66), WriterId(67))),
    };
    let testimony = Testimony {
        epoch: Epoch(16),
        cutoffs: vec![(WriterId(3), vec![BatchId { writer: WriterId(2), sequence: 8 }])],
        taken: vec![(WriterId(3), vec![Key::all_of(INO)])],
        crashed: vec![WriterId(3)],
        silent_ms: vec![(WriterId(3), 12_000)],
    };
    let cipher = |key: &str| {
        let (method, kms_key) = ("aws:kms".to_owned(), Some(key.to_owned()));
        Some(Box::new(Cipher { method, kms_key, uses_bucket_key: Some(true) }))
    };
    let mut manifest = head().manifest;
    manifest.totals.weighed_lanes = Some(5);
    manifest.totals.inherited_bytes = Some(2);
    Head {
        manifest,
        log: Some(FastLog { url: "s3://fast/logs".into(), nonce: 0xabc }),
        kinship: Some(Box::new(kinship)),
        stranded: [SEGMENT].into(),
        testimony: Some(Box::new(testimony)),
        long_read_lease_ms: 5100,
        encryption: Encryption { objects: cipher("main"), log: cipher("log") },
        log_endpoint: Some("https://192.0.2.9".into()),
        history: Some(Box::new(history())),
        rolled_back_in: Some(Epoch(15)),
        origin: Some(Box::new(Origin {
            url: "s3://bucket/source".into(),
            id: ForkId(68),
            point: 69,
            draft: Some((Epoch(70), head().manifest)),
        })),
        ..head()
    }
}

pub(crate) const ARCHIVE: ObjectId = ObjectId::Archive { epoch: Epoch(17), number: 0xabc };

pub(crate) fn history() -> History {
    let horizon = Horizon {
        next_repack: (Epoch(16), 51),
        next_writer: WriterId(4),
        next_packs: [(WriterId(3), 27)].into(),
    };
    let point = Point {
        number: 52,
        time: 53,
        until: 54,
        manifest: head().manifest,
        stranded: [SEGMENT].into(),
        horizon: horizon.clone(),
        next: Some((55, [INO].into_iter().collect())),
        is_before_rollback: true,
    };
    History {
        keep_seconds: 56,
        bytes_max: Some(57),
        number: 58,
        time: 59,
        horizon,
        recent: Timeline {
            points: vec![point],
            retained: vec![Retained { object: PACK, bytes: 60, unused_from: 61 }],
        },
        archive: Some(ARCHIVE),
        archived_bytes: 62,
        thinned_at: 63,
        crowded_at: Some(64),
        purges: 65,
        purge: Some(Purge::Dropping),
    }
}

pub(crate) fn head_content(stored: &Bytes) -> Bytes {
    FRAMING.decode(Identity::Head, &stored.slice(8..)).unwrap()
}

pub(crate) fn stored_head(format: u32, content: &[u8]) -> Bytes {
    [b"TARN", &format.to_le_bytes()[..], &FRAMING.encode(Identity::Head, content)].concat().into()
}

/// A key of every kind, with a value of its type.
pub(crate) fn changes() -> Vec<Change> {
    use Kind::*;
    let attributes = Attributes {
        kind: File,
        mode: 0o4755,
        uid: 1000,
        gid: 1001,
        links: 2,
        size: 5_000_000_000,
        allocated: 4096,
        accessed: -1,
        modified: 1_800_000_000_123_456_789,
        changed: 1_800_000_001_000_000_000,
        device: 0x103,
        parent: Ino(7),
        version: 8,
    };
    let tally = Tally { subdirectories: -2, version: 3, changes: 4, modified: 5 };
    let lock = |family, exclusive| FileLock {
        writer: WriterId(3),
        owner: 11,
        pid: 12,
        family,
        exclusive,
        first: 13,
        last: 14,
    };
    let locks = vec![lock(LockFamily::Whole, true), lock(LockFamily::Range, false)];
    let parts = [
        (Part::Attributes, attributes.encode()),
        (Part::Tally(Seat(13)), tally.encode()),
        (Part::Xattr(b"user.name"), Bytes::from("raw")),
        (Part::Extent(8192), Extent { length: 4096, chunk: CHUNK, skip: 100 }.encode()),
        (Part::Chunk(CHUNK), Place { object: PACK, offset: 1 << 20, length: 999 }.encode()),
        (Part::Target, Bytes::from("../target")),
        (Part::Locks, locks.encode()),
    ];
    let kinds = [File, Directory, Symlink, Fifo, Socket, CharacterDevice, BlockDevice];
    let entry = |(kind, name): (Kind, u8)| {
        (Key::new(INO, Part::Entry(&[name])), Some(Entry { ino: Ino(name.into()), kind }.encode()))
    };
    let mut changes = vec![(Key::pack(PACK), Some(2_000_000.encode()))];
    changes.extend(parts.map(|(part, value)| (Key::new(INO, part), Some(value))));
    changes.extend(kinds.into_iter().zip(b'a'..).map(entry));
    changes.push((Key::new(INO, Part::Entry(b"removed")), None));
    changes
}

/// The content of a chunk that is stored plain, and of one that is compressed.
pub(crate) fn contents() -> [Bytes; 2] {
    ["short".into(), "long ".repeat(100).into()]
}

pub(crate) fn batch() -> LooseBatch {
    let frames = contents().map(|content| FRAMING.encode(Identity::Chunk(CHUNK), &content));
    let inline = |frame: &Bytes| InlineChunk { ino: INO, id: CHUNK, length: frame.len() as u32 };
    let batch = Batch {
        id: BatchId { writer: WriterId(3), sequence: 281 },
        stamp: 1234,
        changes: changes(),
        chunks: frames.iter().map(inline).collect(),
        freed_bytes: 56,
    };
    LooseBatch { batch: batch.into(), frames: frames.into(), is_marked: false }
}

pub(crate) fn segment() -> Bytes {
    segment::encode(&FRAMING, SEGMENT, SETTLED_SLOT, &[batch()]).0
}
