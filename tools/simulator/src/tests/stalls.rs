//! A stall costs time and not the mount: one test for each row of the table in docs/semantics.md.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Ino, Kind, ObjectId, WriterId};
use tarn_fs::{Errno, RenameMode, Result};
use tarn_store::Urgency;
use tokio::time::{Instant, sleep, timeout};

use super::{assert_sound, make_file, mount};
use crate::client::{Client, Finish};
use crate::history::{Call, Data, Edit, Fact, Name};
use crate::machine::network::CutKind;
use crate::machine::store::Outage;
use crate::run::{audit, simulate, simulate_for};
use crate::workload::Role;
use crate::world::World;
use crate::{Activity, Ending, Fault, Outcome, Plan, Strike, Target, chronicle, run, workload};

const EIO: Errno = Errno(libc::EIO);
const REDONE: &str = "has made again all";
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

fn root(name: &str) -> Name {
    (Ino::ROOT, name.into())
}

async fn append(client: &Client, ino: Ino, finish: Finish) -> Result<()> {
    client.edit(ino, vec![Edit::Append(Data("entry".into()))], async {}, finish).await
}

impl World {
    async fn stall(self: &Arc<Self>, client: &Client, fault: Fault, duration: Duration) {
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

/// Every mount builds in one directory, with a log open and a lock held, and one of them stalls.
#[test]
fn a_stall_within_the_lease_costs_its_mount_only_time_and_the_others_hardly_that() {
    let mut redone = 0;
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
        redone += outcome.mentions(REDONE);
    }
    assert!(redone > 20, "{redone}");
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

#[test]
fn changes_that_were_not_stored_are_made_again() {
    for victim in [0, 1] {
        let before = async |victim: &Client, _: &Client| {
            let old = make_file(victim, "old").await;
            let directory = Call::Make(root("directory"), Kind::Directory);
            let directory = victim.find(directory.clone()).await.unwrap();
            let name = (directory, "file".to_owned());
            let ino = victim.find(Call::Make(name.clone(), Kind::File)).await.unwrap();
            victim.call(Call::Lock(old, 1)).await.unwrap();
            victim.call(Call::SetMode(ino, 0)).await.unwrap();
            victim.call(Call::Rename(name, root("old"), RenameMode::Replace)).await.unwrap();
            victim.call(Call::RemoveDirectory(root("directory"))).await.unwrap();
        };
        let meanwhile = async |_: &Arc<World>, other: &Client, ()| {
            make_file(other, "beside").await;
            other.call(Call::Unlink(root("beside"))).await.unwrap();
            other.call(Call::CollectGarbage).await.unwrap();
        };
        let (outcome, has_synced) = suspend_after(victim, before, meanwhile);
        assert!(has_synced && outcome.mentions(REDONE) == 1, "{}", outcome.transcript());
    }
}

#[test]
fn a_change_that_conflicts_with_a_newer_one_is_not_made_again() {
    let before = async |victim: &Client, _: &Client| {
        let ino = make_file(victim, "file").await;
        victim.call(Call::SetMode(ino, 0)).await.map(|_| ino).unwrap()
    };
    let meanwhile = async |_: &Arc<World>, other: &Client, ino| {
        append(other, ino, Finish::Close).await.unwrap()
    };
    assert!(!suspend_after(1, before, meanwhile).1);
}

/// Each move is legal by itself, and they write different keys.
#[test]
fn nor_is_one_that_only_read_what_has_changed() {
    let before = async |victim: &Client, _: &Client| {
        let make = async |name| victim.find(Call::Make(root(name), Kind::Directory)).await.unwrap();
        let (left, right) = (make("left").await, make("right").await);
        workload::sync(victim).await.unwrap();
        let moved = Call::Rename(root("left"), (right, "left".into()), RenameMode::Replace);
        victim.call(moved).await.map(|_| left).unwrap()
    };
    let meanwhile = async |_: &Arc<World>, other: &Client, left| {
        let moved = Call::Rename(root("right"), (left, "right".into()), RenameMode::Replace);
        other.call(moved).await.unwrap();
    };
    assert!(!suspend_after(1, before, meanwhile).1);
}

/// The name is free again, but two programs have each believed that they alone had made it.
#[test]
fn a_lock_file_that_another_mount_has_made_and_removed_is_not_made_again() {
    for (name, steward_leaves) in [("lock", false), ("lock", true), ("another", false)] {
        let before = async |victim: &Client, _: &Client| {
            victim.call(Call::Make(root("lock"), Kind::File)).await.unwrap();
        };
        let meanwhile = async |world: &Arc<World>, other: &Client, ()| {
            make_file(other, name).await;
            other.call(Call::Unlink(root(name))).await.unwrap();
            other.call(Call::CollectGarbage).await.unwrap();
            if steward_leaves {
                world.leave(&world.node(1).unwrap()).await;
            }
        };
        assert_eq!(suspend_after(1, before, meanwhile).1, name == "another");
    }
}

#[test]
fn a_lock_is_lost_only_if_another_mount_has_taken_it() {
    for case in 0..8 {
        let [is_stored, is_taken, steward_leaves] = [1, 2, 4].map(|bit| case & bit != 0);
        let before = async |victim: &Client, _: &Client| {
            let ino = make_file(victim, "file").await;
            victim.call(Call::Lock(ino, 1)).await.unwrap();
            if is_stored {
                workload::sync(victim).await.unwrap();
            }
            ino
        };
        let meanwhile = async |world: &Arc<World>, other: &Client, ino| {
            if is_taken {
                other.call(Call::Lock(ino, 2)).await.unwrap();
                other.call(Call::Unlock(ino, 2)).await.unwrap();
                workload::sync(other).await.unwrap();
            }
            other.call(Call::CollectGarbage).await.unwrap();
            if steward_leaves {
                world.leave(&world.node(1).unwrap()).await;
            }
        };
        assert_eq!(suspend_after(1, before, meanwhile).1, !is_taken);
    }
}

#[test]
fn a_lock_that_had_been_given_up_is_no_loss() {
    let before = async |victim: &Client, _: &Client| {
        let ino = make_file(victim, "file").await;
        victim.call(Call::Lock(ino, 1)).await.unwrap();
        workload::sync(victim).await.unwrap();
        victim.call(Call::Unlock(ino, 1)).await.map(|_| ino).unwrap()
    };
    let meanwhile = async |_: &Arc<World>, other: &Client, ino| {
        other.call(Call::Lock(ino, 2)).await.unwrap();
    };
    assert!(suspend_after(1, before, meanwhile).1);
}

/// The file has lost nothing, so its reader's close succeeds. But an unmount answers for every change.
#[test]
fn an_unmount_fails_if_a_lapse_has_taken_an_unlock() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (other, victim) = (mount(world).await, mount(world).await);
        let ino = make_file(&victim, "file").await;
        let file = victim.open(ino, false).await.unwrap();
        victim.call(Call::Lock(ino, 1)).await.unwrap();
        workload::sync(&victim).await.unwrap();
        victim.call(Call::Unlock(ino, 1)).await.unwrap();
        chronicle::record(victim.process.id, Fact::Harmed);
        victim.process.pause();
        other.call(Call::Lock(ino, 2)).await.unwrap();
        sleep(seconds(60)).await;
        victim.process.resume();
        sleep(seconds(5)).await;
        assert!(victim.has_lapsed());
        victim.settle(file, 0).await.unwrap();
        victim.release(file).await;
        assert_eq!(victim.call(Call::Unmount).await.err(), Some(EIO));
    });
    assert_sound(&outcome);
}

/// The taker is suspended before it has stored that it took the lock, so the holder finds it intact.
#[test]
fn two_suspended_mounts_do_not_both_keep_a_lock() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let mut clients = Vec::new();
        for _ in 0..5 {
            clients.push(mount(world).await);
        }
        let [steward, holder, taker, ..] = &clients[..] else { unreachable!() };
        let ino = make_file(holder, "file").await;
        holder.call(Call::Lock(ino, 1)).await.unwrap();
        workload::sync(holder).await.unwrap();
        [holder, taker].iter().for_each(|it| chronicle::record(it.process.id, Fact::Harmed));
        holder.process.pause();
        taker.call(Call::Lock(ino, 2)).await.unwrap();
        taker.process.pause();
        holder.process.resume();
        workload::sync(holder).await.unwrap();
        taker.process.resume();
        assert_eq!(workload::sync(taker).await, Err(EIO));
        append(steward, ino, Finish::Close).await.unwrap();
    });
    assert_sound(&outcome);
}

/// Its maker is the steward, so nobody else has it when both are suspended before it is stored.
#[test]
fn an_fsync_of_a_file_that_another_mount_made_succeeds_only_if_the_file_survives() {
    for (maker_is_first, maker_dies) in [(false, false), (true, false), (false, true)] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let mut clients = Vec::new();
            for _ in 0..5 {
                clients.push(mount(world).await);
            }
            let [maker, opener, other, ..] = &clients[..] else { unreachable!() };
            let bait = make_file(opener, "bait").await;
            for client in [maker, opener] {
                chronicle::record(client.process.id, Fact::Harmed);
                world.bucket.outages.lock().push((Some(client.process.id), Outage::Laneless));
            }
            maker.call(Call::Make(root("file"), Kind::File)).await.unwrap();
            let ino = opener.find(Call::Lookup(root("file"))).await.unwrap();
            let file = opener.open(ino, true).await.unwrap();
            let stall = async {
                sleep(Duration::from_millis(10)).await;
                [maker, opener].iter().for_each(|client| client.process.pause());
                other.call(Call::Stat(bait)).await.unwrap();
                sleep(seconds(3)).await;
                world.bucket.outages.lock().clear();
                if maker_is_first {
                    maker.process.resume();
                    workload::sync(maker).await.unwrap();
                }
                opener.process.resume();
                if maker_dies {
                    world.kill(&world.node(maker.process.id).unwrap());
                } else if !maker_is_first {
                    sleep(seconds(20)).await;
                    other.call(Call::Lookup(root("file"))).await.unwrap_err();
                    maker.process.resume();
                }
            };
            let sync = async {
                let synced = opener.sync(file, 0).await;
                (synced, other.call(Call::Lookup(root("file"))).await.is_ok())
            };
            let (synced, exists) = join(sync, stall).await.0;
            assert_eq!(exists, !maker_dies);
            assert_eq!(synced, if maker_dies { Err(EIO) } else { Ok(()) });
            assert_eq!(opener.sync(file, 0).await, synced);
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("has lapsed"), 0);
    }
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

/// Its PUT is held up until the seal has the slot.
#[test]
fn an_fsync_whose_put_lost_to_a_seal_succeeds_only_once_its_change_is_stored() {
    for is_contested in [false, true] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (other, victim) = (mount(world).await, mount(world).await);
            let (ino, bait) = (make_file(&victim, "file").await, make_file(&victim, "bait").await);
            victim.call(Call::SetMode(ino, 0)).await.unwrap();
            workload::sync(&victim).await.unwrap();
            let meanwhile = async {
                append(&other, if is_contested { ino } else { bait }, Finish::Close).await.unwrap();
            };
            let stall = join(world.stall(&victim, Fault::Isolate, seconds(6)), meanwhile);
            let synced = join(stall, append(&victim, ino, Finish::Sync)).await.1;
            assert_eq!(synced, if is_contested { Err(EIO) } else { Ok(()) });
            world.living().iter().for_each(|node| world.kill(node));
            audit(world).await;
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions(REDONE), usize::from(!is_contested));
    }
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
    assert!(has_synced && outcome.mentions(REDONE) == 1, "{}", outcome.transcript());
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

/// The program will not try again, so giving up would cost the mount.
#[test]
fn an_unlock_outlasts_an_outage() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (holder, other) = (mount(world).await, mount(world).await);
        let ino = make_file(&holder, "file").await;
        holder.call(Call::Lock(ino, 1)).await.unwrap();
        chronicle::record(holder.process.id, Fact::Harmed);
        let unlock = async {
            sleep(seconds(5)).await;
            holder.call(Call::Unlock(ino, 1)).await.unwrap();
        };
        join(world.outage((None, Outage::Silent), seconds(200)), unlock).await;
        other.call(Call::Lock(ino, 2)).await.unwrap();
        sleep(seconds(2)).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("has lapsed"), 0);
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
fn a_writer_that_is_cut_off_for_longer_than_its_lease_lapses() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (_steward, victim) = (mount(world).await, mount(world).await);
        make_file(&victim, "file").await;
        world.stall(&victim, Fault::Cut(CutKind::Both), seconds(40)).await;
        assert_eq!(workload::sync(&victim).await, Err(EIO));
    });
    assert_sound(&outcome);
}

/// Mounts that stall again and again amid random work, on enough names that some changes can be
/// made again and some cannot. Nothing but a conflict may lapse a mount.
#[test]
fn random_work_is_made_again_or_refused() {
    let (mut redone, mut refused) = (0, 0);
    for seed in 0..200 {
        let mut plan = Plan { mounts: 2 + seed % 3, rejoins: true, ..Plan::calm() };
        (plan.workload.names, plan.workload.rest_max_ms) = ([2, 8, 40][seed as usize / 3 % 3], 900);
        plan.workload.activities.retain(|it| seed % 2 == 0 || *it != Activity::Locked);
        for turn in 0..5 {
            plan.strikes.push(Strike {
                at: Duration::from_millis(500 + turn * (1500 + seed * 17)),
                target: if (seed + turn) % 3 == 0 { Target::Steward } else { Target::Member },
                fault: STALLS[((seed / 2 + turn) % 2) as usize],
                duration: seconds(3),
            });
        }
        let outcome = run(&plan, seed);
        assert_sound(&outcome);
        let conflicts = outcome.mentions("has changed what its unsaved")
            + outcome.mentions("has been given to another");
        assert_eq!(outcome.mentions("has lapsed"), conflicts, "{}", outcome.transcript());
        (redone, refused) = (redone + outcome.mentions(REDONE), refused + conflicts);
    }
    assert!(redone > 50 && refused > 50, "{redone} and {refused}");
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
        let (round, longest) = (waits[waits.len() * 9 / 10], waits[waits.len() - 1]);
        assert!(longest < 4 * round, "seed {seed}: {longest:?} against {round:?}");
    }
}

impl Outcome {
    /// How long each call of the `chosen` processes took, shortest first.
    fn waits(&self, chosen: impl Fn(usize) -> bool) -> Vec<Duration> {
        let waits = self.chronicle.history.iter().filter_map(|event| match &event.fact {
            Fact::Returned(call) if chosen(event.process) => Some(event.at - call.began.1),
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
