//! Whether appends may move out of an earlier write's way, when word of reads can have been lost.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use tarn_format::Ino;
use tarn_fs::{Handle, OpenMode, Position};
use tokio::time::sleep;

use super::{make_file, mount};
use crate::client::Client;
use crate::machine::network::{Cut, CutKind};
use crate::run::simulate;
use crate::world::World;
use crate::{Plan, chronicle};

const WRITTEN: &[u8] = b"written";
const RECORD: &[u8] = b"record";
const NAMING: &str = "naming a successor";

/// The mounts, in the order of their starting. The first is the steward.
const ROLES: usize = 5;
const STEWARD: usize = 0;
const WRITER: usize = 2;
const READER: usize = 3;
const APPENDER: usize = 4;
const BYSTANDER: usize = 1;

/// What the reader does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Reading {
    Nothing,
    /// It reads the record, for which it must first recall the writer's guard.
    Guarded,
    /// It has taken that guard before the record was appended, by reading the empty file.
    Unguarded,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Leave(usize),
    Kill(usize),
    BreakLink(usize),
    /// For long enough to be suspended, if anybody waits for it.
    Cut(usize, CutKind),
    /// What the reader has said for a moment is lost, with its link or with its process.
    LoseWords {
        dies: bool,
    },
    /// The steward leaves, and serves for a while after naming a successor. The writer hears nothing of that while.
    MissLastReports,
    /// The reader leaves during that while.
    LeaveDuringHandover,
}

impl Fault {
    async fn strike(self, world: &World, mounts: &[Client]) {
        let node = |role: usize| world.node(mounts[role].process.id).unwrap();
        match self {
            Self::Leave(role) => world.leave(&node(role)).await,
            Self::Kill(role) => world.kill(&node(role)),
            Self::BreakLink(role) => world.switch.break_connections(mounts[role].process.id, 1.0),
            Self::Cut(role, kind) => {
                let cut = Cut { process: mounts[role].process.id, kind };
                world.switch.cut(cut);
                sleep(Duration::from_secs(5)).await;
                world.switch.mend(cut);
            }
            Self::LoseWords { dies } => {
                let cut = Cut { process: mounts[READER].process.id, kind: CutKind::Mute };
                world.switch.cut(cut);
                sleep(Duration::from_millis(200)).await;
                world.switch.break_connections(cut.process, 1.0);
                if dies {
                    world.kill(&node(READER));
                }
                world.switch.mend(cut);
            }
            Self::MissLastReports => {
                let mishap = async {
                    chronicle::next_mention(NAMING).await;
                    // The newest mount is the one that is named.
                    mounts[APPENDER].process.pause();
                    sleep(Duration::from_millis(10)).await;
                    let cut = Cut { process: mounts[WRITER].process.id, kind: CutKind::Deaf };
                    world.switch.cut(cut);
                    sleep(Duration::from_millis(450)).await;
                    mounts[APPENDER].process.resume();
                    chronicle::next_mention("this mount is now the steward").await;
                    sleep(Duration::from_millis(100)).await;
                    world.switch.break_connections(cut.process, 1.0);
                    world.switch.mend(cut);
                };
                join(world.leave(&node(STEWARD)), mishap).await;
            }
            Self::LeaveDuringHandover => {
                chronicle::next_mention(NAMING).await;
                sleep(Duration::from_millis(300)).await;
                world.leave(&node(READER)).await;
            }
        }
    }
}

/// The history cannot say which commits must succeed, so these calls stay out of it.
async fn stage(client: &Client, ino: Ino, position: Position, bytes: &'static [u8]) -> Handle {
    let filesystem = client.filesystem.clone();
    let stage = async move {
        let mode = OpenMode { write: true, truncate: false };
        let (handle, _) = filesystem.handles.open(ino, mode).await.unwrap();
        filesystem.writes.write(handle, position, Bytes::from_static(bytes)).await.unwrap();
        handle
    };
    client.process.run(stage).await.unwrap()
}

async fn sync(client: &Client, handle: Handle) -> bool {
    let filesystem = client.filesystem.clone();
    client.process.run(async move { filesystem.handles.sync(handle).await }).await == Some(Ok(()))
}

async fn read(client: &Client, ino: Ino) -> Option<Bytes> {
    let filesystem = client.filesystem.clone();
    let read = async move {
        let (handle, _) = filesystem.handles.open(ino, OpenMode::default()).await.ok()?;
        let excerpt = filesystem.reads.read(handle, 0, 100).await;
        filesystem.handles.release(handle).await;
        Some(excerpt.ok()?.bytes)
    };
    client.process.run(read).await.flatten()
}

/// Stages a write, appends in its way, and commits it after the `faults`, during which the record is
/// read, if at all. Returns whether a read showed the record, and whether the commit moved it.
fn race(seed: u64, faults: &[Fault], reading: Reading) -> (bool, bool) {
    let (mut outcome, is_read) = ((false, false), reading != Reading::Nothing);
    simulate(&Plan::calm(), seed, async |world| {
        let mut mounts = Vec::new();
        for _ in 0..ROLES {
            mounts.push(mount(world).await);
        }
        let ino = make_file(&mounts[WRITER], "log").await;
        let written = stage(&mounts[WRITER], ino, Position::At(0), WRITTEN).await;
        if reading == Reading::Unguarded {
            read(&mounts[READER], ino).await.unwrap();
        }
        let appended = stage(&mounts[APPENDER], ino, Position::End, RECORD).await;
        assert!(sync(&mounts[APPENDER], appended).await);
        // With the file's lease in hand, a read needs no answer from the steward.
        if is_read {
            let filesystem = mounts[READER].filesystem.clone();
            let look = async move {
                let (handle, _) = filesystem.handles.open(ino, OpenMode::default()).await?;
                filesystem.reads.seek(handle, 0, true).await
            };
            mounts[READER].process.run(look).await.unwrap().unwrap();
        }
        let striking = async {
            sleep(Duration::from_millis(20)).await;
            futures::future::join_all(faults.iter().map(|it| it.strike(world, &mounts))).await;
        };
        let reading = async {
            sleep(Duration::from_millis(seed * seed)).await;
            is_read && read(&mounts[READER], ino).await.is_some_and(|it| it == RECORD)
        };
        let ((), was_shown) = join(striking, reading).await;
        sleep(Duration::from_secs(if is_read { seed % 2 } else { 40 })).await;
        let is_moved = sync(&mounts[WRITER], written).await;
        let expected = if is_moved { [WRITTEN, RECORD].concat() } else { RECORD.to_vec() };
        assert_eq!(read(&mounts[APPENDER], ino).await.unwrap(), expected);
        outcome = (was_shown, is_moved);
    });
    outcome
}

fn assert_read_records_stay(faults: &[Fault], seeds: u64) {
    for reading in [Reading::Guarded, Reading::Unguarded] {
        let outcomes: Vec<_> = (0..seeds).map(|seed| race(seed, faults, reading)).collect();
        assert!(outcomes.iter().any(|(was_shown, _)| *was_shown), "{faults:?} let nothing be read");
        assert!(!outcomes.contains(&(true, true)), "moved, {reading:?}, {faults:?}: {outcomes:?}");
    }
}

#[test]
fn appends_that_nobody_has_read_still_move_after_a_fault() {
    use Fault::*;
    for fault in [
        Leave(STEWARD),
        Leave(BYSTANDER),
        Kill(BYSTANDER),
        BreakLink(STEWARD),
        BreakLink(WRITER),
        BreakLink(APPENDER),
        Cut(WRITER, CutKind::Both),
        Kill(STEWARD),
        Cut(STEWARD, CutKind::Both),
        Kill(READER),
    ] {
        for seed in 0..8 {
            let (_, is_moved) = race(seed, &[fault], Reading::Nothing);
            assert!(is_moved, "refused after {fault:?}, with seed {seed}");
        }
    }
}

#[test]
fn appends_that_have_been_read_stay_whatever_fails() {
    use Fault::*;
    let of_reader = [
        LoseWords { dies: false },
        LoseWords { dies: true },
        Cut(READER, CutKind::Mute),
        Leave(READER),
    ];
    let of_others = [Leave(STEWARD), Kill(STEWARD), BreakLink(WRITER), Cut(WRITER, CutKind::Deaf)];
    let alone = of_reader.iter().chain(&of_others).map(|fault| vec![*fault]);
    let paired = of_reader.iter().flat_map(|one| of_others.map(|other| vec![*one, other]));
    for faults in alone.chain(paired) {
        assert_read_records_stay(&faults, 20);
    }
}

/// The old steward answers the reader's heartbeats to the end, which must not pass for proof that all have heard.
#[test]
fn appends_that_are_read_during_a_handover_stay() {
    use Fault::*;
    for faults in [&[MissLastReports][..], &[MissLastReports, LeaveDuringHandover]] {
        assert_read_records_stay(faults, 28);
    }
}
