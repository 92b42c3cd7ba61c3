//! A store that takes longer over a swap of the head than the usual read lease lasts.

use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::Ino;
use tarn_fs::{Errno, Timing};
use tokio::time::{Instant, sleep};

use super::{assert_sound, make_file, mount};
use crate::client::Client;
use crate::fault::Side;
use crate::history::{Call, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::workload::Role;
use crate::world::World;
use crate::{Plan, chronicle, workload};

/// Has every request take from 1 to 4 s.
fn slow_down(world: &World, clients: &[&Client]) {
    clients.iter().for_each(|client| chronicle::record(client.process.id, Fact::Harmed));
    world.bucket.service.lock().delay_max_ms = 2000;
}

fn speed_up(world: &World) {
    *world.bucket.service.lock() = world.plan.service;
}

/// Returns whether every call succeeded.
async fn keep_looking(client: &Client, ino: Ino, time: Duration) -> bool {
    let (began, mut is_served) = (Instant::now(), true);
    while began.elapsed() < time {
        is_served &= client.call(Call::Stat(ino)).await.is_ok();
        sleep(Duration::from_millis(50)).await;
    }
    is_served
}

/// The store becomes quick again for all but the steward, whose last swap has won and is on its way back.
/// Its successor may be replaced in turn, by a newcomer that knows only what the head says.
#[test]
fn a_slow_steward_that_has_been_replaced_gives_no_stale_answer() {
    for seed in 0..200 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let (steward, mut other) = (mount(world).await, mount(world).await);
            let ino = make_file(&other, "file").await;
            slow_down(world, &[&steward, &other]);
            let takeover = async {
                sleep(Duration::from_millis(15_000 + seed * 17)).await;
                world.switch.cut(Cut { process: steward.process.id, kind: CutKind::Both });
                world.bucket.outages.lock().push((Some(steward.process.id), Outage::Swamped));
                speed_up(world);
                if seed % 2 == 1 {
                    other.call(Call::Stat(ino)).await.unwrap();
                    world.kill(&world.node(other.process.id).unwrap());
                    let address = world.head().await.steward.unwrap().address;
                    let node = world.add_node(Role::Writer, Some(address));
                    chronicle::record(node.process.id, Fact::Harmed);
                    other = world.mount(&node).await.unwrap().unwrap();
                }
                for mode in 0o600..0o640 {
                    let _ = other.call(Call::SetMode(ino, mode)).await;
                    let _ = workload::sync(&other).await;
                    sleep(Duration::from_millis(100)).await;
                }
            };
            let readers = (0..3).map(|_| keep_looking(&steward, ino, Duration::from_secs(30)));
            join(join_all(readers), takeover).await;
        });
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
    }
}

/// Each mount has a lease that the survivor needs.
#[test]
fn the_others_are_served_and_go_on_when_one_mount_fails() {
    for seed in 0..60 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = [mount(world).await, mount(world).await, mount(world).await];
            let node = world.add_node(Role::ReadOnlyMount, None);
            let reader = world.mount(&node).await.unwrap().unwrap();
            let (victim, survivor) = (&clients[seed as usize % 2], &clients[2]);
            let ino = make_file(victim, "file").await;
            slow_down(world, &[&clients[0], &clients[1], survivor, &reader]);
            let looks = [victim, survivor, &reader]
                .map(|client| keep_looking(client, ino, Duration::from_secs(30)));
            assert_eq!(join_all(looks).await, [true; 3], "seed {seed}");
            victim.call(Call::SetMode(ino, 0o600)).await.unwrap();
            workload::sync(victim).await.unwrap();
            match seed % 4 < 2 {
                true => world.kill(&world.node(victim.process.id).unwrap()),
                false => victim.process.pause(),
            }
            let mut changed = survivor.call(Call::SetMode(ino, 0o640)).await;
            if changed.is_err() {
                changed = survivor.call(Call::SetMode(ino, 0o640)).await;
            }
            assert!(changed.is_ok(), "seed {seed}");
            workload::sync(survivor).await.unwrap();
            assert!(!survivor.has_lapsed(), "seed {seed}");
            sleep(Duration::from_secs(10)).await;
        });
        assert_sound(&outcome);
    }
}

/// The next steward was welcomed while they lasted.
#[test]
fn long_read_leases_end_with_the_slow_spell() {
    for seed in 0..20 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let first = mount(world).await;
            let ino = make_file(&first, "file").await;
            slow_down(world, &[&first]);
            assert!(keep_looking(&first, ino, Duration::from_secs(20)).await);
            assert!(world.head().await.long_read_lease_ms > 0);
            speed_up(world);
            world.kill(&world.node(first.process.id).unwrap());
            let (second, third) = (mount(world).await, mount(world).await);
            assert!(keep_looking(&third, ino, Duration::from_secs(12)).await);
            assert_eq!(world.head().await.long_read_lease_ms, 0);

            world.kill(&world.node(second.process.id).unwrap());
            let began = Instant::now();
            third.call(Call::SetMode(ino, 0o600)).await.unwrap();
            assert!(began.elapsed() < 2 * Timing::READ_LEASE, "seed {seed}");
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// How long an idle mount's first change takes, if the steward's programs work through some `trouble`, and it then stalls.
fn wait_for_steward_after(seed: u64, trouble: impl AsyncFnOnce(&World, &Client)) -> Duration {
    let mut waited = Duration::ZERO;
    let outcome = simulate(&Plan::calm(), seed, async |world| {
        let (steward, other) = (mount(world).await, mount(world).await);
        let ino = make_file(&other, "file").await;
        chronicle::record(steward.process.id, Fact::Harmed);
        sleep(Duration::from_secs(5)).await;
        tokio::select! {
            biased;
            () = trouble(world, &steward) => steward.process.pause(),
            _ = keep_looking(&steward, ino, Duration::MAX) => {}
        }
        let began = Instant::now();
        other.call(Call::SetMode(ino, 0o600)).await.unwrap();
        waited = began.elapsed();
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
    waited
}

/// It runs so briefly that each of its swaps spans a pause.
#[test]
fn a_steward_that_keeps_stalling_does_not_take_the_store_for_slow() {
    for seed in 0..40 {
        wait_for_steward_after(seed, async |world, steward| {
            for _ in 0..8 {
                steward.process.pause();
                sleep(Duration::from_millis(1200)).await;
                steward.process.resume();
                sleep(Duration::from_millis(1 + seed)).await;
                assert_eq!(world.head().await.long_read_lease_ms, 0, "seed {seed}");
            }
        });
    }
}

/// The swaps that span a pause say nothing of the store, and the rest must be enough.
#[test]
fn a_slow_store_serves_a_steward_that_is_paused_now_and_then() {
    for seed in 0..40 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let (steward, other) = (mount(world).await, mount(world).await);
            let ino = make_file(&other, "file").await;
            slow_down(world, &[&steward, &other]);
            let (began, time) = (Instant::now(), Duration::from_secs(90));
            let pauses = async {
                while began.elapsed() < time {
                    sleep(Duration::from_millis(1000 + seed * 50)).await;
                    steward.process.pause();
                    sleep(Duration::from_millis(800)).await;
                    steward.process.resume();
                }
            };
            assert!(join(keep_looking(&other, ino, time), pauses).await.0, "seed {seed}");
            speed_up(world);
            sleep(Duration::from_secs(15)).await;
        });
        assert_sound(&outcome);
    }
}

/// The other mount is idle, and so does not find out that it would do better.
#[test]
fn a_steward_that_alone_finds_the_store_slow_holds_nobody_up_for_longer() {
    for seed in 0..40 {
        let waited = wait_for_steward_after(seed, async |world, steward| {
            world.bucket.outages.lock().push((Some(steward.process.id), Outage::Crawling));
            sleep(Duration::from_secs(12)).await;
        });
        assert!(waited.as_millis() <= 2500, "seed {seed}: the other mount waited for {waited:?}");
    }
}

/// Each request takes longer than the longest read lease, which is as good as an outage.
#[test]
fn a_store_that_takes_over_ten_seconds_fails_calls_cleanly_until_it_recovers() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let client = mount(world).await;
        let ino = make_file(&client, "file").await;
        slow_down(world, &[&client]);
        world.bucket.service.lock().delay_max_ms = 24_000;
        let until = Instant::now() + Duration::from_secs(90);
        while Instant::now() < until {
            let began = Instant::now();
            let answer = client.call(Call::Stat(ino)).await;
            assert!(matches!(answer, Ok(_) | Err(Errno(libc::EIO))), "{answer:?}");
            assert!(began.elapsed() < Timing::OPERATION_DEADLINE + Duration::from_secs(2));
            sleep(Duration::from_millis(50)).await;
        }
        speed_up(world);
        sleep(Duration::from_secs(5)).await;
        client.call(Call::SetMode(ino, 0o600)).await.unwrap();
        workload::sync(&client).await.unwrap();
    });
    assert_sound(&outcome);
}

/// Nobody can reach the fast log, so no nominee accepts. The steward wants to give way too, and so asks them
/// again and again, which must not keep it from giving up on them.
#[test]
fn a_steward_that_is_leaving_gives_up_on_its_nominees() {
    for seed in 0..20 {
        let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
        let outcome = simulate(&plan, seed, async |world| {
            let (steward, other) = (mount(world).await, mount(world).await);
            let ino = make_file(&other, "file").await;
            slow_down(world, &[&steward, &other]);
            keep_looking(&other, ino, Duration::from_secs(20)).await;
            make_file(&other, "last").await;
            world.log_bucket.outages.lock().push((None, Outage::Failing));
            keep_looking(&other, ino, Duration::from_secs(30)).await;
            let leave = async {
                let began = Instant::now();
                world.leave(&world.node(steward.process.id).unwrap()).await;
                began.elapsed()
            };
            let (took, _) = join(leave, keep_looking(&other, ino, Duration::from_secs(70))).await;
            assert!(took < Timing::LEASE, "seed {seed}: {took:?}");
        });
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
    }
}

/// A newcomer's welcome waits for a swap of the head. The store becomes quick meanwhile.
#[test]
fn a_steward_that_is_leaving_spares_a_newcomer_that_it_has_kept_waiting() {
    let plan = Plan { network_delay_max_ms: 50, ..Plan::calm() };
    for seed in 0..400 {
        let outcome = simulate(&plan, seed, async |world| {
            let (steward, other) = (mount(world).await, mount(world).await);
            let ino = make_file(&other, "file").await;
            world.bucket.outages.lock().push((None, Outage::Crawling));
            keep_looking(&other, ino, Duration::from_secs(15)).await;
            let meanwhile = async {
                chronicle::next_mention("registering a newcomer").await;
                let recovery = async {
                    sleep(Duration::from_secs(3)).await;
                    world.bucket.outages.lock().clear();
                };
                join(world.leave(&world.node(steward.process.id).unwrap()), recovery).await;
            };
            join(meanwhile, mount(world)).await;
            sleep(Duration::from_secs(2)).await;
        });
        let suspensions = outcome.mentions("it did not show in time that it was alive writer=3");
        assert_eq!(suspensions, 0, "seed {seed}: the newcomer was suspended");
    }
}
