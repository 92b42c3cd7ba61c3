//! One message of every kind. Neighbouring fields differ, so that a change of their numbers cannot go unnoticed.

use std::sync::Arc;
use std::time::Duration;

use tarn_format::{Batch, ChunkId, InlineChunk, Key, KeyRange, Part, RequestCap};

use super::*;
use crate::lease::Mode;
use crate::status::{Leases, MountState, Mounted, StatusReply, Suspension};

const WRITER: WriterId = WriterId(3);
const BATCH: BatchId = BatchId { writer: WRITER, sequence: 281 };
const SEGMENT: ObjectId = ObjectId::Segment { writer: WRITER, slot: 300 };
const INO: Ino = Ino(9);
const WATERMARK: Watermark = Watermark { writer: WRITER, sequence: 280, slot: 290 };
const HEARTBEAT: Heartbeat = Heartbeat {
    sent: Duration::new(7, 8),
    in_use: true,
    hears_steward: false,
    grants_settled: 5,
    is_starved: true,
    allowance_ms: None,
};

pub(super) const LEVELS: Levels = Levels { lowest: Level(1), highest: Level(2) };
const QUESTION: Question =
    Question { asker: WRITER, holder: WriterId(4), ino: INO, number: 5, is_for_all: None };

fn keys(ino: u64) -> KeyRange {
    Key::all_of(Ino(ino))
}

fn claims() -> Vec<Claim> {
    vec![Claim { needed: keys(1), wanted: keys(1).start..keys(2).end, mode: Mode::Exclusive }]
}

fn leases() -> Vec<Lease> {
    vec![Lease { range: keys(1), mode: Mode::Shared }]
}

fn batch() -> Arc<Batch> {
    let changes =
        vec![(Key::first_of(INO), Some("value".into())), (Key::new(INO, Part::Locks), None)];
    let chunks =
        vec![InlineChunk { ino: INO, id: ChunkId { writer: WRITER, number: 70 }, length: 5 }];
    Arc::new(Batch { id: BATCH, stamp: 1234, changes, chunks, freed_bytes: 56 })
}

fn loose() -> Vec<LooseBatch> {
    vec![LooseBatch { batch: batch(), frames: vec!["frame".into()], is_marked: true }]
}

fn durable() -> Vec<DurableBatch> {
    vec![DurableBatch { batch: batch(), segment: SEGMENT, payload_offset: 77 }]
}

fn news() -> News {
    News { files: vec![INO], given_away: vec![Ino(10)], is_for_all: true }
}

fn whereabouts() -> Whereabouts {
    Whereabouts { epoch: Epoch(17), address: "there:1".into() }
}

fn roster() -> Roster {
    Roster {
        steward: WRITER,
        members: vec![(WriterId(4), "here:1".into())],
        suspended: vec![WriterId(5)],
        revivable: vec![WriterId(6)],
        has_strays: true,
        crashed: vec![WriterId(7)],
        sealed: None,
    }
}

pub(super) fn greetings() -> Vec<Greeting> {
    let join = |doubted| Join {
        writer: Some(WRITER),
        address: "here:1".into(),
        epoch: Epoch(17),
        number: 18,
        segments: vec![Stored { slot: 300, batches: durable() }],
        progress: Some(Progress { revision: 41, applied: [(WRITER, 280)].into() }),
        leases: leases(),
        offers: loose(),
        kept: Vec::new(),
        lapse: Some("why".into()),
        may_store: true,
        heartbeat: HEARTBEAT,
        read_leases_left: Some((42, Duration::new(1, 2))),
        resumption: Some(Resumption { slot: 299, carried: vec![BATCH], outbox: Vec::new() }),
        levels: LEVELS,
        namespace: 19,
        doubted,
        first_writer: None,
        probed: Some(vec![7]),
        memoirs: None,
        open: None,
    };
    let taken = Taken { keys: vec![Key::everything()], is_spared: true };
    let memoir = Memoir { has_recovered: true, taken: [(WRITER, taken)].into() };
    vec![
        Greeting::Join(Box::new(join(None))),
        Greeting::Join(Box::new(join(Some(BATCH)))),
        Greeting::Join(Box::new(Join {
            memoirs: Some([(Epoch(16), memoir)].into()),
            ..join(None)
        })),
        Greeting::Join(Box::new(Join { open: Some(vec![Ino(5)]), ..join(None) })),
        Greeting::Join(Box::new(Join { first_writer: Some(WriterId(2)), ..join(None) })),
        Greeting::Summons { writer: WRITER, steward: whereabouts() },
        Greeting::Died(WRITER),
        Greeting::Status,
        Greeting::Checkpoint(vec![SEGMENT]),
        Greeting::Unstored(WRITER),
    ]
}

pub(super) fn to_steward() -> Vec<ToSteward> {
    let ranges = vec![Surrender { range: keys(1), keep_shared: true }];
    vec![
        ToSteward::Heartbeat(HEARTBEAT),
        ToSteward::Acquire { request: 5, claims: claims(), turn: Turn::First },
        ToSteward::Acquire { request: 5, claims: Vec::new(), turn: Turn::Again },
        ToSteward::Acquire { request: 5, claims: Vec::new(), turn: Turn::Continuing },
        ToSteward::Release { recall: Some(5), ranges, grants_seen: 6 },
        ToSteward::Stored(Stored { slot: 300, batches: durable() }),
        ToSteward::Offer(loose()),
        ToSteward::Keep(Keep { batches: loose(), receipt: Some(5) }),
        ToSteward::Kept(5),
        ToSteward::Died(WRITER),
        ToSteward::Announce { sequence: 5, news: news() },
        ToSteward::Heeded { round: 5 },
        ToSteward::Spare(vec![INO]),
        ToSteward::Suspect(WRITER),
        ToSteward::AwaitingWelcome,
        ToSteward::Stuck,
        ToSteward::Willing { took: Duration::new(1, 2) },
        ToSteward::CollectGarbage,
        ToSteward::Reads("report".into()),
        ToSteward::Leave(Some(1_800_000_000_000)),
        ToSteward::Forfeit,
        ToSteward::Revived,
        ToSteward::Yielding { recall: 5 },
        ToSteward::FinishReleases { holder: WRITER, ino: INO, question: 5 },
        ToSteward::ReleasesFinished { asker: WRITER, question: 5 },
        ToSteward::Held(vec![(INO, 4096)]),
        ToSteward::RaiseLevel(Level(2)),
        ToSteward::AllowPolling(true),
        ToSteward::WantsAll(true),
        ToSteward::Missing(WRITER),
        ToSteward::Spent {
            cap: RequestCap::new(20).unwrap(),
            time: Duration::new(1, 2),
            earlier_debt: Duration::new(3, 4),
        },
        ToSteward::Open { opened: vec![INO], closed: vec![Ino(10)] },
        ToSteward::Retain(Retention {
            keep_seconds: 3600,
            bytes_max: Some(5000),
            purges: 2,
            spared: None,
        }),
        ToSteward::Checkpoint,
        ToSteward::Retain(Retention {
            keep_seconds: 1,
            bytes_max: None,
            purges: 2,
            spared: Some((true, false)),
        }),
        ToSteward::Save(QUESTION),
        ToSteward::Saved(QUESTION, true),
        ToSteward::Expulsion(Expulsion { address: "here".into(), before: WRITER }),
        ToSteward::KeptFor { link: 6, ticket: 7 },
        ToSteward::Save(Question { is_for_all: Some(true), ..QUESTION }),
        ToSteward::SoFar { question: 6, slot: 7 },
        ToSteward::HasWatches(true),
        ToSteward::Previews(vec![loose().remove(0).batch]),
    ]
}

pub(super) fn to_mount() -> Vec<ToMount> {
    let welcome = |selection| Welcome {
        epoch: Epoch(17),
        writer: WRITER,
        seat: Seat(13),
        manifest: Manifest::default(),
        watermarks: vec![WATERMARK],
        keeps_view: true,
        tail: durable(),
        roster: roster(),
        share_lane: false,
        read_lease_max: Duration::new(1, 2),
        selection,
    };
    let selection = Selection { published: vec![WATERMARK], excerpts: Vec::new() };
    let [sent, read_lease, lease] = [1, 2, 3].map(Duration::from_secs);
    vec![
        ToMount::Welcome(Box::new(welcome(None))),
        ToMount::Welcome(Box::new(welcome(Some(selection)))),
        ToMount::Suspended,
        ToMount::Expired,
        ToMount::Refused(Refusal::Overtaken),
        ToMount::Refused(Refusal::Unknown),
        ToMount::Refused(Refusal::CarriedLost),
        ToMount::Full,
        ToMount::Unfit,
        ToMount::RollCall,
        ToMount::Renewed {
            sent,
            read_lease,
            lease,
            revision: 41,
            term: Some(tarn_format::Term { epoch: Epoch(3), nonce: 7, revision: 41 }),
            is_quiet: Some(true),
        },
        ToMount::Grant { request: 5, leases: leases() },
        ToMount::Recall { recall: 5, claims: claims() },
        ToMount::Carry(loose()),
        ToMount::Keep(Keep { batches: loose(), receipt: None }),
        ToMount::Kept(5),
        ToMount::NewKeeper,
        ToMount::Publish(durable()),
        ToMount::Alert { round: 5, news: news() },
        ToMount::Announced { sequence: 5 },
        ToMount::Checkpointed { manifest: Manifest::default(), watermarks: vec![WATERMARK] },
        ToMount::Roster(roster()),
        ToMount::ShareLane(true),
        ToMount::Condemn(vec![INO]),
        ToMount::GarbageCollected { succeeded: true },
        ToMount::Nominate,
        ToMount::Succeed { head: "head".into(), version: "version".into() },
        ToMount::Redirect(whereabouts()),
        ToMount::Goodbye,
        ToMount::FinishReleases { asker: WRITER, ino: INO, question: 5 },
        ToMount::ReleasesFinished { question: 5 },
        ToMount::HeldElsewhere(vec![(INO, 4096)]),
        ToMount::UnknownReaders { first_new_writer: Some(WRITER) },
        ToMount::Selective(Weight { metadata: 5, chunks: 6 }),
        ToMount::Excerpts(vec![Excerpt {
            batch: BATCH,
            stamp: 5,
            changes: vec![(keys(1).start, None)],
            is_checkpointed: true,
        }]),
        ToMount::SwitchIndex,
        ToMount::CaughtUp(Missed { batches: vec![(sent, durable().remove(0))], gap: Some(lease) }),
        ToMount::UnspokenLevel(Level(2)),
        ToMount::Debt(Duration::new(1, 2)),
        ToMount::Survived(BATCH),
        ToMount::Save(QUESTION),
        ToMount::Saved(QUESTION, true),
        ToMount::Expelled,
        ToMount::KeepFor { link: 6, keep: Keep { batches: loose(), receipt: Some(7) } },
        ToMount::HowFar { question: 6, pauses: true },
        ToMount::Roster(Roster { sealed: Some(vec![WriterId(4)]), ..roster() }),
        ToMount::WantsPreviews(true),
        ToMount::Previews(vec![loose().remove(0).batch]),
    ]
}

pub(super) fn status_replies() -> Vec<StatusReply> {
    let mounted = |state| Mounted {
        writer: WRITER,
        address: "here:1".into(),
        state: Some(state),
        leases: Some(Leases { shared: 5, exclusive: 6, awaited: 7 }),
        lapse: Some("why".into()),
        levels: LEVELS,
    };
    let states = [MountState::Busy, MountState::Idle, MountState::Joining, MountState::Silent];
    let (address, reason) = ("there:1".into(), Some("why".into()));
    let sealed = vec![Suspension { writer: WRITER, address, reason, seconds_ago: Some(5) }];
    vec![StatusReply { epoch: Epoch(17), mounts: states.map(mounted).into(), sealed }]
}
