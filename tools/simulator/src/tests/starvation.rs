//! Mounts that are all short of processor time, and recoveries that are slow (journal/bugs/starved-mounts-fail-writes.md).

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use super::{assert_sound, harm, make_file, mounts};
use crate::history::Call;
use crate::run::simulate;
use crate::{Fault, Plan, chronicle, workload};

#[test]
fn starved_mounts_keep_their_steward_and_suspend_nobody() {
    for seed in 0..20 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = mounts(world, 4).await;
            let (file, began) = (make_file(&clients[0], "file").await, Instant::now());
            let is_starved = || began.elapsed() < Duration::from_secs(90);
            let starve = world.living().into_iter().map(async |node| {
                while is_starved() {
                    let longest = if began.elapsed().as_secs() < 5 { 300 } else { 1500 };
                    world.inflict(&node, Fault::Pause, world.dice.millis(250, longest)).await;
                    sleep(Duration::from_millis(30)).await;
                }
            });
            let work = clients.iter().map(async |client| {
                while is_starved() {
                    client
                        .call(Call::SetMode(file, world.dice.pick(&[0o600, 0o644])))
                        .await
                        .unwrap();
                    workload::sync(client).await.unwrap();
                    sleep(Duration::from_millis(100)).await;
                }
            });
            join(join_all(work), join_all(starve)).await;
        });
        assert_sound(&outcome);
        let upsets = ["now the steward", "suspending a mount"].map(|it| outcome.mentions(it));
        assert_eq!(upsets, [1, 0], "seed {seed}: {}", outcome.transcript());
    }
}

#[test]
fn a_recovery_that_holds_up_every_new_steward_is_given_its_time() {
    for seed in 0..20 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = mounts(world, 12).await;
            clients.iter().for_each(harm);
            world.kill(&world.node(clients[0].process.id).unwrap());
            let hinder = join_all(world.living().into_iter().map(async |node| {
                loop {
                    if chronicle::next_mention("now the steward").await == Some(node.process.id) {
                        world.inflict(&node, Fault::Pause, Duration::from_secs(3)).await;
                    }
                }
            }));
            let work = clients[1..]
                .iter()
                .map(async |it| make_file(it, &format!("{}", it.process.id)).await);
            tokio::select! {
                biased;
                _ = hinder => {}
                _ = join_all(work) => {}
            }
            // The judges know of what is durable only once a steward has heard of it.
            sleep(Duration::from_secs(5)).await;
        });
        assert_sound(&outcome);
        assert!(outcome.mentions("now the steward") <= 5, "seed {seed}: {}", outcome.transcript());
    }
}
