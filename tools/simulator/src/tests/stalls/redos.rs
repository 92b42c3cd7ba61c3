//! Which of the changes that a suspended mount had not stored are made again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tarn_format::Kind;
use tarn_fs::RenameMode;
use tokio::time::sleep;

use super::{EIO, REDONE, STALLS, append, root, seconds, suspend_after};
use crate::client::{Client, Finish};
use crate::history::{Call, Fact};
use crate::machine::store::Outage;
use crate::run::{audit, simulate};
use crate::tests::{assert_sound, make_file, mount};
use crate::world::World;
use crate::{Activity, Fault, Plan, Strike, Target, chronicle, run, workload};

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
