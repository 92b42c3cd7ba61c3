//! Several mounts share the steward's machine, and fail with it.
//!
//! `TARN_MACHINE_SEEDS=0..10000` runs other seeds.

use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Ino, Kind};
use tokio::time::{Instant, sleep};

use super::copies::names;
use super::{assert_sound, harm, make_file, mounts, root, seeds};
use crate::client::Client;
use crate::history::Call;
use crate::run::{audit, end_mounts, simulate};
use crate::{Fault, Plan, run, workload};

/// The first, third and fifth mounts are on one machine.
fn two_machines() -> Plan {
    Plan { machines: 2, ..Plan::calm() }
}

async fn make(client: &Client, name: &str) -> Ino {
    client.find(Call::Make(root(name), Kind::Directory)).await.unwrap()
}

#[test]
fn a_change_outlives_the_stewards_machine_with_all_that_it_depends_on() {
    for (seed, fault) in (0..12).zip([Fault::PowerLoss, Fault::Isolate, Fault::Pause].repeat(4)) {
        let outcome = simulate(&two_machines(), seed, async |world| {
            let clients = mounts(world, 6).await;
            if seed >= 6 {
                // The next deputy must be sent what this one had.
                make(&clients[2], "early").await;
                world.crash(&clients[1]);
                sleep(Duration::from_millis(20)).await;
            }
            let outer = make(&clients[4], "outer").await;
            clients[2].call(Call::Make((outer, "inner".into()), Kind::File)).await.unwrap();
            let strike = join_all(clients.iter().step_by(2).map(async |client| {
                let node = world.node(client.process.id).unwrap();
                world.inflict(&node, fault, Duration::from_secs(6)).await
            }));
            let look = async {
                assert_eq!(names(&clients[5], outer).await, ["inner"], "seed {seed}");
                assert_eq!(names(&clients[5], Ino::ROOT).await.len(), 1 + usize::from(seed >= 6));
            };
            join(strike, look).await;
            if fault != Fault::PowerLoss {
                workload::sync(&clients[2]).await.unwrap();
                workload::sync(&clients[4]).await.unwrap();
            }
            end_mounts(world).await;
            audit(world).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_stalled_deputy_holds_up_only_the_first_changes_that_are_forwarded_to_it() {
    let outcome = simulate(&two_machines(), 0, async |world| {
        let clients = mounts(world, 4).await;
        let directory = make(&clients[2], "own").await;
        make_file(&clients[2], "file").await;
        harm(&clients[1]);
        clients[1].process.pause();
        let began = Instant::now();
        for number in 0..100 {
            clients[2].call(Call::Make((directory, number.to_string()), Kind::File)).await.unwrap();
        }
        assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
        clients[1].process.resume();
        end_mounts(world).await;
    });
    assert_sound(&outcome);
}

#[test]
fn random_plans_hold_on_several_machines() {
    for seed in seeds("TARN_MACHINE_SEEDS", 0..40) {
        let outcome = run(&Plan { machines: 2 + seed as usize % 2, ..Plan::from_seed(seed) }, seed);
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
    }
}
