//! How long calls wait for a stalled mount, a slow store, or their turn.

use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Ino, Kind};
use tarn_fs::{RenameMode, Result};
use tokio::time::{Instant, sleep, timeout};

use super::{STALLS, append, root, seconds};
use crate::client::{Client, Finish};
use crate::history::{Call, Fact};
use crate::machine::network::CutKind;
use crate::machine::store::Outage;
use crate::run::{audit, simulate};
use crate::tests::{assert_sound, make_file, mount};
use crate::{Activity, Ending, Fault, Outcome, Plan, chronicle, run, workload};

/// Every mount builds in one directory, with a log open and a lock held, and one of them stalls.
#[test]
fn a_stall_within_the_lease_costs_its_mount_only_time_and_the_others_hardly_that() {
    let mut resumed = 0;
    for (seed, fault) in (0..24).flat_map(|seed| STALLS.map(|fault| (seed, fault))) {
        let length = seconds([3, 5, 10, 27][seed as usize / 2 % 4]);
        let victim = seed as usize % 2;
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let mut clients = Vec::new();
            for _ in 0..4 {
                clients.push(mount(world).await);
            }
            let until = Instant::now() + length + seconds(5);
            let workers = join_all(clients.iter().map(|client| build(client, until)));
            let stall = async {
                sleep(Duration::from_millis(1000 + seed * 37)).await;
                world.stall(&clients[victim], fault, length).await;
            };
            join(workers, stall).await.0.into_iter().for_each(Result::unwrap);
            sleep(seconds(1)).await;
        });
        assert_sound(&outcome);
        let (process, wait) = (victim + 1, outcome.longest_wait(|process| process != victim + 1));
        let context = format!("{}seed {seed}, {fault:?}", outcome.transcript());
        assert!(wait <= Duration::from_millis(2500), "{context}: the others waited {wait:?}");
        let wait = outcome.longest_wait(|other| other == process);
        assert!(wait <= length + seconds(3), "{context}: it waited {wait:?}");
        assert_eq!(outcome.mentions("has lapsed"), 0, "{context}");
        resumed += outcome.mentions("resuming after");
    }
    assert!(resumed > 20, "{resumed}");
}

async fn build(client: &Client, until: Instant) -> Result<()> {
    let name = |stem: &str| root(&format!("{stem}{}", client.process.id));
    let log = client.find(Call::Make(name("log"), Kind::File)).await?;
    client.call(Call::Lock(log, 1)).await?;
    let log = client.open(log, true).await?;
    while Instant::now() < until {
        let draft = client.find(Call::Make(name("draft"), Kind::File)).await?;
        sleep(Duration::from_millis(100)).await;
        append(client, draft, Finish::Close).await?;
        client.call(Call::List(Ino::ROOT)).await?;
        client.call(Call::Rename(name("draft"), name("object"), RenameMode::Replace)).await?;
    }
    client.sync(log, 0).await?;
    workload::sync(client).await
}

/// A swap that had been turned away for longer than a read lease used to give none when it did succeed.
#[test]
fn a_mount_is_served_by_a_store_that_is_slow_and_turns_most_writes_away() {
    let mut longest = Duration::ZERO;
    for seed in 0..32 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let client = mount(world).await;
            let troubles = [Outage::WriteStorm, Outage::Sluggish].map(|outage| (None, outage));
            world.bucket.outages.lock().extend(troubles);
            for _ in 0..100 {
                client.call(Call::Stat(Ino::ROOT)).await.unwrap();
                sleep(Duration::from_millis(500)).await;
            }
        });
        longest = longest.max(outcome.longest_wait(|_| true));
    }
    assert!(longest < seconds(15), "{longest:?}");
}

/// Every mount is short of processor time, and all of them read and replace one file.
#[test]
fn waiters_for_one_key_are_served_in_turn() {
    for seed in 0..6 {
        let mut plan = Plan { mounts: 12, aftermath: seconds(60), ..Plan::calm() };
        plan.ending = Ending::Crash;
        (plan.hardware.preemption, plan.hardware.starvation) = (0.5, Duration::from_millis(400));
        (plan.workload.names, plan.workload.depth, plan.workload.rest) = (1, 0.0, 0.0);
        plan.workload.activities = match seed % 2 {
            0 => vec![Activity::SetMode, Activity::Append, Activity::Stat],
            _ => vec![Activity::Replace, Activity::SetMode, Activity::Stat],
        };
        let outcome = run(&plan, seed);
        assert_sound(&outcome);
        // Most calls that wait at all wait for one round of the queue.
        let waits = outcome.waits(|_| true);
        let (round, history) = (waits[waits.len() * 9 / 10], &outcome.chronicle.history);
        let calls = || {
            history.iter().filter_map(|event| match &event.fact {
                Fact::Returned(call) => Some(call),
                _ => None,
            })
        };
        let first_commit = calls().find(|it| matches!(it.call, Call::Commit(..))).unwrap().began.0;
        for call in calls() {
            // While the file is empty, each mount that appends to it takes one more turn, to mark it.
            let rounds = if call.began.0 < first_commit { 5 } else { 4 };
            let wait = call.ended.map_or(Duration::ZERO, |(_, at)| at - call.began.1);
            assert!(wait < rounds * round, "seed {seed}: {wait:?} against {round:?}: {call:?}");
        }
    }
}

impl Outcome {
    /// How long each call of the `chosen` processes took, shortest first.
    fn waits(&self, chosen: impl Fn(usize) -> bool) -> Vec<Duration> {
        let waits = self.chronicle.history.iter().filter_map(|event| match &event.fact {
            Fact::Returned(call) if chosen(event.process) => Some(call.ended?.1 - call.began.1),
            _ => None,
        });
        let mut waits: Vec<_> = waits.collect();
        waits.sort();
        waits
    }

    fn longest_wait(&self, chosen: impl Fn(usize) -> bool) -> Duration {
        self.waits(chosen).pop().unwrap_or_default()
    }
}

/// The longest wait depends on how long ago the steward last renewed the head.
#[test]
fn the_others_go_on_in_time_whenever_and_however_the_steward_fails() {
    use CutKind::{Both, Deaf, HalfOpen, Mute, Refusing};
    let stops = [Fault::Kill, Fault::Pause, Fault::Isolate];
    let cuts = [Both, Deaf, Mute, Refusing, HalfOpen].map(Fault::Cut);
    let alone = stops.into_iter().chain(cuts).map(|fault| (&[0][..], fault));
    for (victims, fault) in alone.chain(stops.map(|fault| (&[0, 1][..], fault))) {
        for seed in (0..28).step_by(4) {
            let (wait, outcome) = others_wait(victims, fault, seed);
            assert_sound(&outcome);
            let context = format!("{}seed {seed}, {fault:?} of {victims:?}", outcome.transcript());
            assert!(wait <= Duration::from_millis(2500), "{context}: the others waited {wait:?}");
        }
    }
}

/// Eight mounts build on a store that takes 20 to 80 ms, and `fault` strikes the `victims` at a moment
/// that depends on the seed. The first mount is the steward. Returns the longest wait of the others.
fn others_wait(victims: &[usize], fault: Fault, seed: u64) -> (Duration, Outcome) {
    let mut plan = Plan::calm();
    plan.service.delay_max_ms = 40;
    let outcome = simulate(&plan, seed, async |world| {
        let mut clients = Vec::new();
        for _ in 0..8 {
            clients.push(mount(world).await);
        }
        let until = Instant::now() + seconds(5);
        let workers = join_all(clients.iter().map(|client| build(client, until)));
        let stalls = join_all(victims.iter().map(async |&victim| {
            sleep(Duration::from_millis(1000 + seed * 23)).await;
            world.inflict(&world.node(victim + 1).unwrap(), fault, seconds(20)).await;
        }));
        // It ends before any other mount takes a dead one's place.
        let _ = timeout(seconds(9), join(workers, stalls)).await;
        world.living().iter().for_each(|node| world.kill(node));
        audit(world).await;
    });
    (outcome.longest_wait(|process| process <= 8 && !victims.contains(&(process - 1))), outcome)
}

/// None of them may take the steward's place, or be found out only when its turn for the lease comes.
#[test]
fn mounts_that_are_stuck_together_cost_one_wait() {
    let mut waited = Duration::ZERO;
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let healthy = mount(world).await;
        let ino = make_file(&healthy, "file").await;
        let mut stuck = Vec::new();
        for _ in 0..6 {
            stuck.push(mount(world).await);
        }
        for client in &stuck {
            client.call(Call::Stat(ino)).await.unwrap();
        }
        stuck[0].call(Call::SetMode(ino, 0)).await.unwrap();
        chronicle::record(healthy.process.id, Fact::Harmed);
        for client in &stuck {
            chronicle::record(client.process.id, Fact::Harmed);
            client.process.jam(true);
        }
        let queued = stuck[1..].iter().map(|client| client.call(Call::SetMode(ino, 1)));
        let last = async {
            sleep(Duration::from_millis(100)).await;
            let start = Instant::now();
            healthy.call(Call::SetMode(ino, 2)).await.unwrap();
            waited = start.elapsed();
            stuck.iter().for_each(|client| client.process.jam(false));
        };
        join(join_all(queued), last).await;
        sleep(seconds(2)).await;
    });
    assert_sound(&outcome);
    assert!(waited <= seconds(5), "the healthy mount waited for {waited:?}");
}

/// A mount's first creates each ask for its fresh inode numbers. The later request must not need the keys of the file
/// that the earlier has made, or it would wait for that file's token, ahead of the holders' commits.
#[test]
fn the_first_creates_of_a_mount_do_not_deadlock_with_the_writers_of_a_new_file() {
    for seed in 0..150 {
        let mut plan = Plan { mounts: 8, aftermath: seconds(2), ..Plan::calm() };
        (plan.hardware.preemption, plan.hardware.starvation) = (0.5, Duration::from_millis(100));
        (plan.workload.names, plan.workload.depth, plan.workload.rest) = (1, 0.0, 0.0);
        plan.workload.activities = vec![Activity::SetMode, Activity::Append, Activity::Stat];
        let violations = run(&plan, seed).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:#?}");
    }
}
