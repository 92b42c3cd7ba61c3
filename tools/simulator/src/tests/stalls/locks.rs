//! What becomes of the locks and unlocks of a mount that stalls.

use std::sync::Arc;

use futures::future::join;
use tarn_fs::Timing;
use tokio::time::{Instant, sleep, timeout};

use super::{EIO, append, seconds, suspend_after};
use crate::client::{Client, Finish};
use crate::history::{Call, Fact};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::tests::{assert_sound, harm, make_file, mount, mounts};
use crate::world::World;
use crate::{Fault, Plan, chronicle, workload};

#[test]
fn a_stalled_mount_keeps_its_lock_for_its_write_lease_and_no_longer() {
    for case in 0..16 {
        let [is_steward, is_stored, steward_leaves, is_long] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let clients = mounts(world, 4).await;
            let (victim, other) = (&clients[usize::from(!is_steward)], &clients[3]);
            let ino = make_file(victim, "file").await;
            victim.call(Call::Lock(ino, 1)).await.unwrap();
            if is_stored {
                workload::sync(victim).await.unwrap();
            }
            harm(victim);
            victim.process.pause();
            let began = Instant::now();
            let take = async {
                other.call(Call::Lock(ino, 2)).await.unwrap();
                began.elapsed()
            };
            let stall = async {
                clients[2].call(Call::CollectGarbage).await.unwrap();
                if let Some(steward) =
                    world.steward().await.filter(|it| steward_leaves && it.process.id != 4)
                {
                    world.leave(&steward).await;
                }
                sleep(seconds(if is_long { 45 } else { 25 }) - began.elapsed()).await;
                victim.process.resume();
                assert_eq!(workload::sync(victim).await.is_err(), is_long, "case {case}");
                sleep(seconds(2)).await;
                let _ = victim.call(Call::Unlock(ino, 1)).await;
            };
            let waited = join(take, stall).await.0;
            let expected =
                if is_long { Timing::LEASE..seconds(40) } else { seconds(27)..seconds(30) };
            assert!(expected.contains(&waited), "case {case}: {waited:?}");
            sleep(seconds(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// A closed port may be a daemon that is restarting, so it takes the sentinel's word.
#[test]
fn only_a_certain_death_frees_a_lock_at_once() {
    for (victim, fault) in
        [0, 1].into_iter().flat_map(|it| [(it, Fault::Kill), (it, Fault::PowerLoss)])
    {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let clients = mounts(world, 3).await;
            let ino = make_file(&clients[victim], "file").await;
            clients[victim].call(Call::Lock(ino, 1)).await.unwrap();
            let began = Instant::now();
            let strike = timeout(seconds(1), world.stall(&clients[victim], fault, seconds(60)));
            join(strike, clients[2].call(Call::Lock(ino, 2))).await.1.unwrap();
            let expected = if fault == Fault::Kill {
                seconds(0)..seconds(4)
            } else {
                Timing::LEASE..seconds(40)
            };
            assert!(
                expected.contains(&began.elapsed()),
                "{fault:?} of {victim}: {:?}",
                began.elapsed()
            );
            sleep(seconds(2)).await;
        });
        assert_sound(&outcome);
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
        // A lone mount's change has no second copy.
        let victim = mount(world).await;
        let ino = make_file(&victim, "file").await;
        let file = victim.open(ino, false).await.unwrap();
        victim.call(Call::Lock(ino, 1)).await.unwrap();
        workload::sync(&victim).await.unwrap();
        victim.call(Call::Unlock(ino, 1)).await.unwrap();
        chronicle::record(victim.process.id, Fact::Harmed);
        victim.process.pause();
        mount(world).await.call(Call::Lock(ino, 2)).await.unwrap();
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

/// The taker is suspended as soon as it has the lock, and the old holder is back first.
#[test]
fn two_suspended_mounts_do_not_both_keep_a_lock() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let [steward, holder, taker, ..] = &mounts(world, 5).await[..] else { unreachable!() };
        let ino = make_file(holder, "file").await;
        holder.call(Call::Lock(ino, 1)).await.unwrap();
        workload::sync(holder).await.unwrap();
        [holder, taker].into_iter().for_each(harm);
        holder.process.pause();
        taker.call(Call::Lock(ino, 2)).await.unwrap();
        taker.process.pause();
        holder.process.resume();
        assert_eq!(workload::sync(holder).await, Err(EIO));
        append(steward, ino, Finish::Close).await.unwrap();
        taker.process.resume();
        workload::sync(taker).await.unwrap();
        // The judges know of what is durable only once a steward has heard of it.
        sleep(std::time::Duration::from_secs(1)).await;
    });
    assert_sound(&outcome);
}

/// The steward gives the stalled mount up, and dies as soon as it has used the lock.
#[test]
fn a_mount_whose_lock_was_used_is_not_taken_back_by_the_next_steward() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim) = (mount(world).await, mount(world).await);
        let ino = make_file(&steward, "file").await;
        victim.call(Call::Lock(ino, 1)).await.unwrap();
        harm(&steward);
        world.isolate(&victim);
        steward.call(Call::Lock(ino, 2)).await.unwrap();
        steward.call(Call::Unlock(ino, 2)).await.unwrap();
        workload::sync(&steward).await.unwrap();
        world.crash(&steward);
        world.reconnect(&victim);
        workload::sync(&victim).await.unwrap_err();
        sleep(seconds(2)).await;
    });
    assert_sound(&outcome);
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
