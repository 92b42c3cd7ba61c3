//! Files that several mounts change at once, while tokens are recalled and lost.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::sleep;

use super::{assert_sound, make_file, mount};
use crate::client::{Client, Finish};
use crate::history::{Answer, Call, Data, Edit, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::run::simulate;
use crate::world::World;
use crate::{Plan, chronicle, run, workload};

const NAMING: &str = "naming a successor";

/// The mounts, in the order of their starting. The first is the steward.
const ROLES: usize = 5;
const STEWARD: usize = 0;
const BYSTANDER: usize = 1;
const WRITER: usize = 2;
const READER: usize = 3;
const APPENDER: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Leave(usize),
    Kill(usize),
    BreakLink(usize),
    /// For long enough to be suspended, if anybody waits for it.
    Cut(usize, CutKind),
    /// The steward leaves, and serves for a while after naming a successor. The writer hears nothing of that while.
    MissHandover,
}

impl Fault {
    async fn strike(self, world: &World, mounts: &[Client]) {
        let node = |role: usize| world.node(mounts[role].process.id).unwrap();
        let harm = |role: usize| chronicle::record(mounts[role].process.id, Fact::Harmed);
        match self {
            Self::Leave(role) => world.leave(&node(role)).await,
            Self::Kill(role) => world.kill(&node(role)),
            Self::BreakLink(role) => world.switch.break_connections(mounts[role].process.id, 1.0),
            Self::Cut(role, kind) => {
                let cut = Cut { process: mounts[role].process.id, kind };
                harm(role);
                world.switch.cut(cut);
                sleep(Duration::from_secs(5)).await;
                world.switch.mend(cut);
            }
            Self::MissHandover => {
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
        }
    }

    fn may_cost_the_writer_its_token(self) -> bool {
        matches!(self, Self::Cut(WRITER, _))
    }
}

/// One mount stages a write at the end of a file, and closes it only after the `faults`. Another appends, either before
/// those or amid them, and a third reads. The judges see to it that no byte moves.
fn race(seed: u64, faults: &[Fault], appends_first: bool) {
    let (mut closed, mut size) = (Ok(()), None);
    let outcome = simulate(&Plan::calm(), seed, async |world| {
        let mut mounts = Vec::new();
        for _ in 0..ROLES {
            mounts.push(mount(world).await);
        }
        let ino = make_file(&mounts[WRITER], "log").await;
        let append = async || {
            let record = vec![Edit::Append(Data("record".into()))];
            mounts[APPENDER].edit(ino, record, async {}, Finish::Close).await.unwrap();
        };
        let meanwhile = async {
            if appends_first {
                append().await;
            }
            let striking = async {
                sleep(Duration::from_millis(20)).await;
                join_all(faults.iter().map(|it| it.strike(world, &mounts))).await;
            };
            let using = async {
                sleep(Duration::from_millis(seed * seed)).await;
                if !appends_first {
                    append().await;
                }
                if world.node(mounts[READER].process.id).is_some() {
                    let _ = workload::read(&mounts[READER], ino).await;
                }
            };
            join(striking, using).await;
            sleep(Duration::from_secs([0, 1, 40][seed as usize % 3])).await;
        };
        let written = vec![Edit::Write(0, Data("written".into()))];
        closed = mounts[WRITER].edit(ino, written, meanwhile, Finish::Close).await;
        workload::read(&mounts[APPENDER], ino).await.unwrap();
        if let Ok(Answer::Stat { size: found, .. }) = mounts[APPENDER].call(Call::Stat(ino)).await {
            size = found;
        }
        // The judges know of what is durable only once a steward has heard of it.
        sleep(Duration::from_secs(5)).await;
    });
    assert_sound(&outcome);
    let may_fail = !appends_first && faults.iter().any(|it| it.may_cost_the_writer_its_token());
    let expected = if closed.is_err() && may_fail { "record" } else { "writtenrecord" };
    assert!(closed.is_ok() || may_fail, "seed {seed}, {faults:?}: the close failed");
    assert_eq!(size, Some(expected.len() as u64), "seed {seed}, {faults:?}");
}

#[test]
fn a_write_stays_before_a_later_append_whatever_fails() {
    use Fault::*;
    let of_reader = [Cut(READER, CutKind::Mute), Kill(READER)];
    let of_others = [Leave(STEWARD), Kill(STEWARD), BreakLink(WRITER), Cut(WRITER, CutKind::Deaf)];
    let alone = [
        Leave(BYSTANDER),
        Kill(BYSTANDER),
        BreakLink(STEWARD),
        BreakLink(APPENDER),
        Cut(WRITER, CutKind::Both),
        Cut(WRITER, CutKind::Mute),
        Cut(STEWARD, CutKind::Both),
        MissHandover,
    ];
    let alone = alone.iter().chain(&of_reader).chain(&of_others).map(|fault| vec![*fault]);
    let paired = of_reader.iter().flat_map(|one| of_others.map(|other| vec![*one, other]));
    for faults in alone.chain(paired) {
        for seed in 0..20 {
            race(seed, &faults, true);
            race(seed, &faults, false);
        }
    }
}

/// With no fault, the judges allow no error, and only the order of the calls.
#[test]
fn a_contested_file_ends_as_on_a_local_disk() {
    let mut commits = 0;
    for seed in 0..60 {
        let outcome =
            run(&Plan { mounts: 2 + seed % 4, ..Plan::calm() }.with_one_contested_file(), seed);
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
        commits += outcome.mentions(chronicle::COMMITTED);
    }
    assert!(commits > 600, "{commits}");
}

#[test]
fn a_contested_file_loses_nothing_confirmed_under_random_faults() {
    let mut refusals = 0;
    for seed in 0..300 {
        let outcome = run(&Plan::from_seed(seed).with_one_contested_file(), seed);
        let violations = &outcome.violations;
        assert!(
            violations.is_empty(),
            "see `tarn-simulator show {seed} --contested`: {violations:#?}"
        );
        refusals += outcome.mentions(chronicle::DROPPED);
    }
    assert!(refusals > 5, "{refusals}");
}

/// The steward must not take it for a mount that can dial but not answer.
#[test]
fn a_rewrite_keeps_its_recalled_token_though_its_link_breaks_twice() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let [_, writer, rival] = &super::mounts(world, 3).await[..] else { unreachable!() };
        let ino = make_file(writer, "file").await;
        let rewrite = vec![Edit::Truncate(0), Edit::Write(0, Data("new".into()))];
        let rewrite = writer.edit(ino, rewrite, sleep(Duration::from_secs(3)), Finish::Sync);
        let append = async {
            sleep(Duration::from_millis(20)).await;
            rival.edit(ino, vec![Edit::Append(Data("x".into()))], async {}, Finish::Sync).await
        };
        let resets = async {
            for _ in 0..2 {
                sleep(Duration::from_millis(100)).await;
                world.switch.break_connections(writer.process.id, 1.0);
            }
        };
        let ((rewritten, appended), ()) = join(join(rewrite, append), resets).await;
        appended.unwrap();
        rewritten.expect("the rewrite was refused");
    });
    assert_sound(&outcome);
}

/// Having said on its new link that it is yielding, it has the usual grace.
#[test]
fn a_rewrite_keeps_its_recalled_token_though_its_link_breaks_and_the_steward_is_then_cut_off() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let [steward, writer, rival] = &super::mounts(world, 3).await[..] else { unreachable!() };
        let ino = make_file(writer, "file").await;
        let rewrite = vec![Edit::Truncate(0), Edit::Write(0, Data("new".into()))];
        let rewrite = writer.edit(ino, rewrite, sleep(Duration::from_secs(3)), Finish::Sync);
        let append = async {
            sleep(Duration::from_millis(20)).await;
            rival.edit(ino, vec![Edit::Append(Data("x".into()))], async {}, Finish::Sync).await
        };
        let faults = async {
            sleep(Duration::from_millis(100)).await;
            world.switch.break_connections(writer.process.id, 1.0);
            sleep(Duration::from_millis(400)).await;
            let node = world.node(steward.process.id).unwrap();
            world.inflict(&node, crate::Fault::Isolate, Duration::from_millis(800)).await;
        };
        let (rewritten, appended, ()) = futures::join!(rewrite, append, faults);
        appended.unwrap();
        rewritten.expect("the rewrite was refused");
    });
    assert_sound(&outcome);
}
