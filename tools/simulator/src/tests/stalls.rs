//! A stall costs time and not the mount: one test for each row of the table in docs/semantics.md.

mod locks;
mod waits;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Ino, Kind, ObjectId, WriterId};
use tarn_fs::{Errno, Error, Result};
use tarn_store::Urgency;
use tokio::time::{Instant, sleep, timeout};

use super::{assert_sound, make_file, mount, root};
use crate::client::{Client, Finish};
use crate::history::{Call, Data, Edit, Fact};
use crate::machine::network::CutKind;
use crate::machine::store::Outage;
use crate::run::{OVERTAKEN, audit, simulate, simulate_for};
use crate::workload::Role;
use crate::world::World;
use crate::{Activity, Fault, Outcome, Plan, Strike, Target, chronicle, run, workload};

const EIO: Error = Errno(libc::EIO);
const STALLS: [Fault; 5] = [
    Fault::Pause,
    Fault::Isolate,
    Fault::Cut(CutKind::Both),
    Fault::Cut(CutKind::Deaf),
    Fault::StoreCut(Outage::Silent),
];

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

async fn append(client: &Client, ino: Ino, finish: Finish) -> Result<()> {
    client.edit(ino, vec![Edit::Append(Data("entry".into()))], async {}, finish).await
}

impl World {
    pub(super) async fn stall(self: &Arc<Self>, client: &Client, fault: Fault, duration: Duration) {
        self.inflict(&self.node(client.process.id).unwrap(), fault, duration).await;
    }
}

/// Three mounts, of which the `victim` is stopped as soon as `before` has returned, for as long as
/// `meanwhile` takes. Returns whether its next fsync succeeded.
fn suspend_after<T: Copy>(
    victim: usize,
    before: impl AsyncFn(&Client, &Client) -> T,
    meanwhile: impl AsyncFn(&Arc<World>, &Client, T),
) -> (Outcome, bool) {
    let mut has_synced = false;
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let clients = [mount(world).await, mount(world).await, mount(world).await];
        let (victim, other) = (&clients[victim], &clients[2]);
        make_file(victim, "bait").await;
        let prepared = before(victim, other).await;
        chronicle::record(victim.process.id, Fact::Harmed);
        victim.process.pause();
        other.call(Call::Unlink(root("bait"))).await.unwrap();
        meanwhile(world, other, prepared).await;
        victim.process.resume();
        has_synced = workload::sync(victim).await.is_ok();
        assert_eq!(has_synced, !victim.has_lapsed());
        sleep(seconds(5)).await;
        for node in world.living() {
            world.leave(&node).await;
        }
        audit(world).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("resuming after"), 1, "{}", outcome.transcript());
    (outcome, has_synced)
}

/// Only a writer that carried the steward's batch could store it, and none has any use for it.
#[test]
fn a_read_only_mount_does_not_wait_for_a_steward_that_has_lost_its_lane() {
    let mut has_answered = false;
    simulate(&Plan::calm(), 0, async |world| {
        let (steward, _idle) = (mount(world).await, mount(world).await);
        let node = world.add_node(Role::ReadOnlyMount, None);
        let reader = world.mount(&node).await.unwrap().unwrap();
        chronicle::record(steward.process.id, Fact::Harmed);
        world.bucket.outages.lock().push((Some(steward.process.id), Outage::Laneless));
        steward.call(Call::Make(root("file"), Kind::File)).await.unwrap();
        has_answered = timeout(seconds(15), reader.call(Call::List(Ino::ROOT))).await.is_ok();
        world.bucket.outages.lock().clear();
    });
    assert!(has_answered, "the read-only mount stalled");
}

#[test]
fn a_writer_that_has_long_been_idle_stores_what_a_read_only_mount_waits_for() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, _idle) = (mount(world).await, mount(world).await);
        let node = world.add_node(Role::ReadOnlyMount, None);
        let reader = world.mount(&node).await.unwrap().unwrap();
        sleep(seconds(10)).await;
        chronicle::record(steward.process.id, Fact::Harmed);
        world.bucket.outages.lock().push((Some(steward.process.id), Outage::Laneless));
        steward.call(Call::Make(root("file"), Kind::File)).await.unwrap();
        let listed = timeout(seconds(5), reader.call(Call::List(Ino::ROOT))).await;
        assert!(listed.is_ok(), "the read-only mount stalled");
    });
    assert_sound(&outcome);
}

#[test]
fn a_suspended_mount_resumes_though_everybody_else_has_left() {
    let before = async |victim: &Client, _: &Client| {
        let directory = victim.find(Call::Make(root("own"), Kind::Directory)).await.unwrap();
        workload::sync(victim).await.unwrap();
        victim.call(Call::Make((directory, "file".into()), Kind::File)).await.unwrap();
    };
    let meanwhile = async |world: &Arc<World>, _: &Client, ()| {
        for process in [1, 3] {
            world.leave(&world.node(process).unwrap()).await;
        }
        assert!(world.head().await.steward.is_none());
    };
    let (outcome, has_synced) = suspend_after(1, before, meanwhile);
    assert!(has_synced, "{}", outcome.transcript());
}

/// Its read is held up until its successor has deleted the object. When that comes back, its own
/// steward has yet to learn that it was deposed, and knows of no newer index.
#[test]
fn a_deposed_steward_does_not_call_an_object_missing_that_its_successor_has_moved() {
    let plan = Plan { cache_bytes: 1, ..Plan::calm() };
    for seed in 0..16 {
        let outcome = simulate(&plan, seed, async |world| {
            let (steward, other) = (mount(world).await, mount(world).await);
            let ino = make_file(&other, "file").await;
            append(&other, ino, Finish::Close).await.unwrap();
            let file = steward.open(ino, false).await.unwrap();
            let meanwhile = async {
                append(&other, ino, Finish::Close).await.unwrap();
                other.call(Call::CollectGarbage).await.unwrap();
            };
            let cut = join(
                world.stall(&steward, Fault::StoreCut(Outage::Stalled), seconds(15)),
                world.stall(&steward, Fault::Cut(CutKind::Both), seconds(15)),
            );
            futures::join!(cut, meanwhile, steward.read(file)).2.unwrap();
        });
        assert_sound(&outcome);
    }
}

/// Each has a file open with writes staged, a lock, and a change that it has not stored.
#[test]
fn every_mount_carries_on_after_an_hour_without_the_store() {
    for (mounts, outage) in [(1, Outage::Silent), (4, Outage::Silent), (3, Outage::Failing)] {
        let outcome = simulate_for(seconds(4000), &Plan::calm(), 0, async |world| {
            let mut clients = Vec::new();
            for _ in 0..mounts {
                let client = mount(world).await;
                let ino = make_file(&client, &format!("log{}", client.process.id)).await;
                chronicle::record(client.process.id, Fact::Harmed);
                clients.push((client, ino));
            }
            let work = async |(client, ino): &(Client, Ino)| {
                client.call(Call::Lock(*ino, 1)).await.unwrap();
                let through_outage = async {
                    sleep(seconds(5)).await;
                    assert_eq!(workload::sync(client).await, Err(EIO));
                    sleep(seconds(3600)).await;
                };
                let edits = vec![Edit::Append(Data("entry".into()))];
                client.edit(*ino, edits, through_outage, Finish::Sync).await.unwrap();
                client.call(Call::Unlock(*ino, 1)).await.unwrap();
            };
            let outage = async {
                sleep(Duration::from_millis(500)).await;
                world.outage((None, outage), seconds(3600)).await;
            };
            join(join_all(clients.iter().map(work)), outage).await;
            sleep(seconds(2)).await;
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("has lapsed"), 0);
    }
}

#[test]
fn a_long_pause_lapses_a_mount_only_if_it_holds_a_write_lease() {
    for (mounts, victim) in [(1, 0), (3, 0), (3, 1)] {
        for (idle_for, is_open, is_locked) in
            [(35, false, false), (35, true, false), (35, false, true), (25, false, false)]
        {
            let outcome = simulate(&Plan::calm(), 0, async |world| {
                let mut clients = Vec::new();
                for _ in 0..mounts {
                    clients.push(mount(world).await);
                }
                let victim = &clients[victim];
                let ino = make_file(victim, "file").await;
                let _file = victim.open(ino, is_open).await.unwrap();
                if is_locked {
                    victim.call(Call::Lock(ino, 1)).await.unwrap();
                }
                sleep(seconds(idle_for)).await;
                world.stall(victim, Fault::Pause, seconds(40)).await;
                let was_writing = is_open || is_locked || idle_for < 30;
                for _ in 0..2 {
                    assert_eq!(workload::sync(victim).await.is_err(), was_writing);
                    assert_eq!(append(victim, ino, Finish::Sync).await.is_err(), was_writing);
                    sleep(seconds(10)).await;
                }
            });
            assert_sound(&outcome);
        }
    }
}

#[test]
fn a_lock_that_was_just_given_up_leaves_a_write_lease() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim) = (mount(world).await, mount(world).await);
        let ino = make_file(&steward, "file").await;
        victim.call(Call::Lock(ino, 1)).await.unwrap();
        victim.call(Call::Unlock(ino, 1)).await.unwrap();
        world.stall(&victim, Fault::Pause, seconds(40)).await;
        assert_eq!(workload::sync(&victim).await, Err(EIO));
    });
    assert_sound(&outcome);
}

#[test]
fn a_writer_that_is_cut_off_for_longer_than_its_lease_lapses() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (_steward, victim) = (mount(world).await, mount(world).await);
        make_file(&victim, "file").await;
        world.stall(&victim, Fault::Cut(CutKind::Both), seconds(40)).await;
        assert_eq!(workload::sync(&victim).await, Err(EIO));
    });
    assert_sound(&outcome);
}

/// Late seals suspend every mount, the steward's own among them, while batches are on offer.
#[test]
fn offers_that_nobody_is_left_to_store_do_not_keep_their_writers_from_resuming() {
    let mut dropped = 0;
    for seed in 0..8 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = [mount(world).await, mount(world).await, mount(world).await];
            let ino = make_file(&clients[0], "file").await;
            let (_, store) = world.tool();
            for (writer, slot) in (1..=3).flat_map(|writer| (1..=3).map(move |it| (writer, it))) {
                let key = ObjectId::Segment { writer: WriterId(writer), slot }.to_string();
                chronicle::record(writer as usize, Fact::Harmed);
                let _ = store.create(&key, Default::default(), Urgency::Foreground).await.unwrap();
            }
            for (mode, client) in (0..).zip(clients.iter().cycle().take(4)) {
                client.call(Call::SetMode(ino, mode)).await.unwrap();
            }
            sleep(seconds(20)).await;
            for client in &clients {
                client.call(Call::Stat(ino)).await.unwrap();
            }
        });
        assert_sound(&outcome);
        dropped += outcome.mentions("dropping the offers");
    }
    assert!(dropped > 0);
}

/// Only the silent mounts used to count as a steward's supporters, so each survivor took the
/// office in turn, stood aside, and could go on like that for ever.
#[test]
fn survivors_that_have_all_been_suspended_resume() {
    for seed in 0..4 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let mut clients = Vec::new();
            for name in ["a", "b", "c", "d", "e"] {
                let client = mount(world).await;
                let ino = make_file(&client, name).await;
                chronicle::record(client.process.id, Fact::Harmed);
                clients.push((client, ino));
            }
            // The steward is among the silent.
            clients.rotate_left(1);
            let (survivors, silent) = clients.split_at(2);
            for (client, ino) in survivors {
                client.call(Call::SetMode(*ino, 1)).await.unwrap();
                workload::sync(client).await.unwrap();
            }
            let (_, store) = world.tool();
            let slots = (2..=3).flat_map(|writer| (1..=12).map(move |slot| (writer, slot)));
            join_all(slots.map(async |(writer, slot)| {
                let key = ObjectId::Segment { writer: WriterId(writer), slot }.to_string();
                let _ = store.create(&key, Default::default(), Urgency::Foreground).await.unwrap();
            }))
            .await;
            silent.iter().for_each(|(client, _)| client.process.pause());
            let began = Instant::now();
            join_all(survivors.iter().map(async |(client, ino)| {
                client.call(Call::SetMode(*ino, 2)).await.unwrap();
                workload::sync(client).await.unwrap();
            }))
            .await;
            assert!(began.elapsed() < seconds(5), "it took {:?}", began.elapsed());
            world.living().iter().for_each(|node| world.kill(node));
            audit(world).await;
        });
        assert_sound(&outcome);
        assert!(outcome.mentions("resuming after") >= 2, "{}", outcome.transcript());
    }
}

/// Mounts stall one after another amid random work, on few names or many. Nothing but a lost burst whose keys
/// were used may lapse one.
#[test]
fn random_work_survives_one_stall_after_another() {
    let (mut voided, mut overtaken) = (0, 0);
    for seed in 0..200 {
        let has_bursts = seed % 4 >= 2;
        let mut plan = Plan { mounts: 3 + seed % 3, rejoins: true, has_bursts, ..Plan::calm() };
        (plan.workload.names, plan.workload.rest_max_ms) = ([2, 8, 40][seed as usize / 3 % 3], 900);
        plan.workload.rest = if has_bursts { 0.1 } else { 0.5 };
        plan.workload.activities.retain(|it| seed % 2 == 0 || *it != Activity::Locked);
        for turn in 0..3 {
            plan.strikes.push(Strike {
                at: Duration::from_millis(1500 + turn * (7000 + seed * 17)),
                target: if (seed + turn) % 3 == 0 { Target::Steward } else { Target::Member },
                fault: STALLS[((seed / 2 + turn) % 2) as usize],
                duration: seconds(3),
            });
        }
        let outcome = run(&plan, seed);
        assert_sound(&outcome);
        let lines = outcome.chronicle.lines.iter();
        for lapse in lines.filter(|line| line.text.starts_with("this mount has lapsed")) {
            assert!(
                has_bursts && lapse.text.contains(OVERTAKEN),
                "{}seed {seed}",
                outcome.transcript()
            );
            overtaken += 1;
        }
        voided += outcome.mentions("has voided a change");
    }
    assert!(voided > 10, "{voided} were voided, and {overtaken} overtaken");
}
