//! Healthy mounts that are taken for silent or dead (journal/bugs/healthy-mount-is-blamed.md).

use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;

use super::{assert_sound, harm, make_file, mount, mounts};
use crate::history::Call;
use crate::machine::network::CutKind;
use crate::run::simulate;
use crate::workload::Role;
use crate::{Fault, Outcome, Plan, chronicle, workload};

/// A newcomer arrives on `machine` while the only mount, which has a file open for writing, is half open.
fn arrive_during_a_cut(machine: &str, seed: u64) -> Outcome {
    simulate(&Plan::calm(), seed, async |world| {
        let steward = mount(world).await;
        steward.open(make_file(&steward, "file").await, true).await.unwrap();
        let node = world.node(steward.process.id).unwrap();
        let newcomer = world.add_node(Role::Writer, Some(format!("{machine}:2")));
        let cut = world.inflict(&node, Fault::Cut(CutKind::HalfOpen), Duration::from_millis(900));
        join(cut, world.mount(&newcomer)).await.1.unwrap().unwrap();
        sleep(Duration::from_secs(10)).await;
    })
}

#[test]
fn a_newcomer_on_another_host_lapses_no_half_open_steward() {
    for seed in 0..8 {
        let outcome = arrive_during_a_cut("another", seed);
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("has lapsed"), 0, "{}", outcome.transcript());
    }
}

#[test]
#[should_panic(expected = "an open bug")]
fn a_newcomer_that_advertises_the_stewards_host_lapses_nobody() {
    for seed in 0..8 {
        assert_eq!(arrive_during_a_cut("machine", seed).mentions("has lapsed"), 0, "an open bug");
    }
}

/// With no witness, neither of the two can tell whose network has failed.
#[test]
fn a_cut_between_two_mounts_costs_only_time_while_the_third_is_dormant() {
    for seed in 0..8 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let [steward, member, third] = &mounts(world, 3).await[..] else { unreachable!() };
            let file = make_file(member, "file").await;
            member.open(file, true).await.unwrap();
            sleep(Duration::from_secs(2)).await;
            assert!(third.try_to_sleep(Duration::from_secs(1)).await);
            let node = world.node(steward.process.id).unwrap();
            world.inflict(&node, Fault::Cut(CutKind::Refusing), Duration::from_secs(7)).await;
            member.call(Call::SetMode(file, 0)).await.unwrap();
            workload::sync(member).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("has lapsed"), 0, "{}", outcome.transcript());
    }
}

#[test]
fn an_isolated_steward_does_not_blame_a_mount_that_has_just_joined_again() {
    for seed in 0..8 {
        let plan = Plan { network_delay_max_ms: 10, ..Plan::calm() };
        let outcome = simulate(&plan, seed, async |world| {
            let [steward, holder, asker] = &mounts(world, 3).await[..] else { unreachable!() };
            let file = make_file(holder, "file").await;
            harm(holder);
            holder.process.pause();
            let faults = async {
                sleep(Duration::from_millis(50)).await;
                world.switch.break_connections(holder.process.id, 1.0);
                holder.process.resume();
                chronicle::next_mention("joined the volume").await;
                let node = world.node(steward.process.id).unwrap();
                world.inflict(&node, Fault::Isolate, Duration::from_secs(1)).await;
            };
            join(asker.call(Call::SetMode(file, 0)), faults).await.0.unwrap();
        });
        assert_eq!(
            outcome.mentions("still did not give back a lease"),
            0,
            "{}",
            outcome.transcript()
        );
    }
}
