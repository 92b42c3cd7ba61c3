//! Several mounts that are paused together, as on a host that freezes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Ino, Kind};
use tokio::time::sleep;

use super::copies::{names, rename};
use super::double_faults::maker_and_keeper;
use super::{assert_sound, make_file, mounts, root};
use crate::client::Client;
use crate::history::{Answer, Call};
use crate::run::{audit, end_mounts, simulate, work_under_faults};
use crate::world::World;
use crate::{Fault, Outcome, Plan, workload};

/// Of five mounts at random work, the steward and the `others` after the next `skipped` are paused for 8 s. They wake within `spread_ms`.
fn freeze(seed: u64, skipped: usize, others: usize, spread_ms: u64, is_rest_idle: bool) -> Outcome {
    let mut plan =
        Plan { mounts: 5, has_bursts: true, aftermath: Duration::from_secs(16), ..Plan::calm() };
    plan.workload.rest_max_ms = 200;
    simulate(&plan, seed, async |world| {
        let freeze = async {
            sleep(Duration::from_millis(3000)).await;
            let steward = world.steward().await.unwrap();
            let members = world.living().into_iter();
            let members = members.filter(|node| node.process.id != steward.process.id);
            let victims =
                Vec::from_iter(members.skip(skipped).take(others).chain([steward.clone()]));
            let mut idle = world.living();
            idle.retain(|node| is_rest_idle && !victims.iter().any(|it| Arc::ptr_eq(it, node)));
            join_all(idle.iter().map(|node| node.stop_programs())).await;
            if is_rest_idle {
                sleep(Duration::from_secs(1)).await;
            }
            join_all(victims.into_iter().map(async |node| {
                let time = world.dice.millis(8000, 8000 + spread_ms);
                world.inflict(&node, Fault::Pause, time).await
            }))
            .await
        };
        join(work_under_faults(world), freeze).await;
        end_mounts(world).await;
        audit(world).await;
    })
}

#[test]
fn random_work_survives_a_freeze_of_the_steward_with_one_or_all_others() {
    let mut salvages = 0;
    for seed in 0..40 {
        for outcome in
            [freeze(seed, seed as usize % 4, 1, 0, true), freeze(seed, 0, 4, 10_000, false)]
        {
            assert_sound(&outcome);
            salvages += outcome.mentions("salvaging");
        }
    }
    assert!(salvages > 0);
}

#[test]
fn a_freeze_of_all_mounts_lapses_none_though_they_wake_seconds_apart() {
    for seed in 0..40 {
        let outcome = freeze(seed, 0, 4, 10_000, false);
        assert_eq!(outcome.mentions("has lapsed"), 0, "seed {seed}: {}", outcome.transcript());
    }
}

/// Neither has stored anything, and each has built on the other's change.
#[test]
fn a_steward_and_its_deputy_that_carry_each_others_changes_both_resume() {
    for first in [0, 1] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (clients, bait) = maker_and_keeper(world).await;
            clients[0].call(Call::Make(root("a"), Kind::File)).await.unwrap();
            clients[1].call(rename("a", "b")).await.unwrap();
            clients[0].call(rename("b", "c")).await.unwrap();
            stall_both(world, &clients, Call::SetMode(bait, 0o600)).await.unwrap();
            for client in [&clients[first], &clients[1 - first]] {
                client.process.resume();
                sleep(Duration::from_secs(2)).await;
            }
            for client in &clients {
                workload::sync(client).await.unwrap();
            }
            assert_eq!(names(&clients[2], Ino::ROOT).await, ["bait", "c"]);
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_mount_that_has_only_read_a_lost_change_does_not_lapse_with_its_maker() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (clients, _) = maker_and_keeper(world).await;
        let [maker, reader, ..] = &clients[..] else { unreachable!() };
        maker.call(Call::Make(root("file"), Kind::File)).await.unwrap();
        reader.call(Call::Lookup(root("file"))).await.unwrap();
        stall_both(world, &clients, Call::Lookup(root("file"))).await.unwrap_err();
        [maker, reader].iter().for_each(|client| client.process.resume());
        make_file(reader, "later").await;
        workload::sync(maker).await.unwrap_err();
    });
    assert_sound(&outcome);
}

/// Pauses the first two, until a third has taken over and made `call`.
async fn stall_both(world: &World, clients: &[Client], call: Call) -> tarn_fs::Result<Answer> {
    clients[..2].iter().for_each(|client| client.process.pause());
    let answer = clients[2].call(call).await;
    world.bucket.outages.lock().clear();
    answer
}

#[test]
fn a_steward_that_wakes_a_little_after_the_others_is_not_replaced() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let clients = mounts(world, 3).await;
        let pauses = [(0, 8800), (50, 8000), (50, 8000)];
        let pauses = clients.iter().zip(pauses).map(async |(client, (delay, millis))| {
            sleep(Duration::from_millis(delay)).await;
            let node = world.node(client.process.id).unwrap();
            world.inflict(&node, Fault::Pause, Duration::from_millis(millis)).await;
        });
        let work = async {
            sleep(Duration::from_millis(10)).await;
            make_file(&clients[1], "file").await
        };
        join(join_all(pauses), work).await;
        world.living().iter().for_each(|node| world.kill(node));
        audit(world).await;
    });
    assert_sound(&outcome);
    // The second is the audit's.
    assert_eq!(outcome.mentions("now the steward"), 2, "{}", outcome.transcript());
}
