//! What becomes of the locks and unlocks of a mount that stalls.

use std::sync::Arc;

use futures::future::join;
use tokio::time::sleep;

use super::{EIO, append, seconds, suspend_after};
use crate::client::{Client, Finish};
use crate::history::{Call, Fact};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::tests::{assert_sound, make_file, mount};
use crate::world::World;
use crate::{Plan, chronicle, workload};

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
