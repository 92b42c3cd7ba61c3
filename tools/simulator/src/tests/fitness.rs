//! A steward that gets through, but badly, hands over. One that is no worse off than the rest stays.

use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::Ino;
use tokio::time::{Instant, sleep};

use super::{assert_sound, make_file, mount};
use crate::client::Client;
use crate::fault::Side;
use crate::history::{Call, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::world::World;
use crate::{Outcome, Plan, chronicle, workload};

const SEEDS: u64 = 24;
const STEWARD: usize = 1;
const TERM: &str = "this mount is now the steward";

/// Four mounts beside the steward change one file for 20 s, while `fault` strikes the `victims`. Returns
/// the longest that a change took.
fn work_through(
    plan: &Plan,
    seed: u64,
    victims: &[usize],
    fault: impl AsyncFnOnce(&World),
) -> (Outcome, Duration) {
    let mut longest = Duration::ZERO;
    let outcome = simulate(plan, seed, async |world| {
        let steward = mount(world).await;
        let ino = make_file(&steward, "file").await;
        let others =
            [mount(world).await, mount(world).await, mount(world).await, mount(world).await];
        victims.iter().for_each(|victim| chronicle::record(*victim, Fact::Harmed));
        sleep(Duration::from_millis(3000 + seed * 37)).await;
        let work = join_all(others.iter().map(|client| keep_changing(client, ino)));
        let fault = async {
            sleep(Duration::from_secs(1)).await;
            fault(world).await;
        };
        longest = join(work, fault).await.0.into_iter().max().unwrap();
        sleep(Duration::from_secs(5)).await;
    });
    assert_sound(&outcome);
    (outcome, longest)
}

async fn keep_changing(client: &Client, ino: Ino) -> Duration {
    let (until, mut longest) = (Instant::now() + Duration::from_secs(20), Duration::ZERO);
    while Instant::now() < until {
        let began = Instant::now();
        client.call(Call::SetMode(ino, 0o600)).await.unwrap();
        workload::sync(client).await.unwrap();
        longest = longest.max(began.elapsed());
        sleep(Duration::from_millis(100)).await;
    }
    longest
}

async fn keep_resetting(world: &World, victims: &[usize]) {
    for _ in 0..60 {
        victims.iter().for_each(|victim| world.switch.break_connections(*victim, 0.5));
        sleep(Duration::from_millis(250)).await;
    }
}

#[test]
fn a_steward_whose_links_keep_being_reset_hands_over() {
    for seed in 0..SEEDS {
        let fault = async |world: &World| keep_resetting(world, &[STEWARD]).await;
        let (outcome, longest) = work_through(&Plan::calm(), seed, &[STEWARD], fault);
        assert_eq!(outcome.lines_of(STEWARD, "keep stalling or breaking"), 1, "seed {seed}");
        assert_eq!(outcome.lines_of(STEWARD, TERM), 1, "seed {seed}");
        assert!(
            outcome.mentions(TERM) > 1 && longest.as_millis() <= 2500,
            "seed {seed}: {longest:?}"
        );
    }
}

#[test]
fn a_steward_whose_links_keep_stalling_hands_over() {
    for seed in 0..SEEDS {
        let fault = async |world: &World| {
            let cut = Cut { process: STEWARD, kind: CutKind::Both };
            for _ in 0..25 {
                world.switch.cut(cut);
                sleep(Duration::from_millis(350)).await;
                world.switch.mend(cut);
                sleep(Duration::from_millis(250)).await;
            }
        };
        let (outcome, _) = work_through(&Plan::calm(), seed, &[STEWARD], fault);
        assert_eq!(
            (outcome.lines_of(STEWARD, TERM), outcome.mentions(TERM)),
            (1, 2),
            "seed {seed}"
        );
    }
}

#[test]
fn a_steward_stays_through_one_reset_of_all_its_links_and_beside_one_bad_link() {
    for seed in 0..SEEDS {
        let once = async |world: &World| world.switch.break_connections(STEWARD, 1.0);
        assert_eq!(work_through(&Plan::calm(), seed, &[], once).0.mentions(TERM), 1);
        let one = async |world: &World| keep_resetting(world, &[2]).await;
        assert_eq!(work_through(&Plan::calm(), seed, &[2], one).0.mentions(TERM), 1);
    }
}

#[test]
fn the_office_does_not_go_round_while_every_link_is_bad() {
    for seed in 0..SEEDS {
        let all = [1, 2, 3, 4, 5];
        let fault = async |world: &World| {
            for _ in 0..30 {
                all.iter().for_each(|victim| world.switch.break_connections(*victim, 0.3));
                sleep(Duration::from_millis(500)).await;
            }
        };
        let (outcome, _) = work_through(&Plan::calm(), seed, &all, fault);
        let verdicts = outcome.mentions("keep stalling or breaking");
        assert!((1..=2).contains(&verdicts), "seed {seed}: {verdicts}");
    }
}

/// Its own commits show it that the log is slow, while its swaps of the head stay quick.
#[test]
fn a_steward_hands_over_if_it_alone_finds_the_fast_log_slow() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    let mut verdicts = 0;
    for (seed, is_alone) in (0..SEEDS).flat_map(|seed| [(seed, true), (seed, false)]) {
        let outcome = simulate(&plan, seed, async |world| {
            let (steward, _other) = (mount(world).await, mount(world).await);
            let ino = make_file(&steward, "file").await;
            chronicle::record(STEWARD, Fact::Harmed);
            world.log_bucket.outages.lock().push((is_alone.then_some(STEWARD), Outage::Crawling));
            keep_changing(&steward, ino).await;
            assert!(
                !is_alone || world.steward().await.unwrap().process.id != STEWARD,
                "seed {seed}"
            );
        });
        assert_sound(&outcome);
        assert!(
            is_alone || outcome.mentions("another mount sooner") == 0,
            "{}",
            outcome.transcript()
        );
        verdicts += outcome.mentions("another mount sooner");
    }
    // In the other runs its requests take so long that it counts as cut off from the log.
    assert!(verdicts > 0);
}

#[test]
fn a_steward_stays_while_the_other_mounts_are_starved() {
    for seed in 0..SEEDS {
        let victims = [2, 3, 4, 5];
        let fault = async |world: &World| {
            let starve = async |victim| {
                let cut = Cut { process: victim, kind: CutKind::Mute };
                let process = &world.node(victim).unwrap().process;
                for _ in 0..20 {
                    // The thread that writes to its sockets is the first to lose its processor.
                    world.switch.cut(cut);
                    sleep(world.dice.millis(50, 100)).await;
                    process.pause();
                    sleep(world.dice.millis(200, 300)).await;
                    process.resume();
                    world.switch.mend(cut);
                    sleep(world.dice.millis(300, 500)).await;
                }
            };
            join_all(victims.map(starve)).await;
        };
        assert_eq!(work_through(&Plan::calm(), seed, &victims, fault).0.mentions(TERM), 1);
    }
}

#[test]
fn a_mount_that_is_cut_off_does_not_take_over_for_one_late_swap() {
    for seed in 0..SEEDS {
        let fault = async |world: &World| {
            let cut = Cut { process: 2, kind: CutKind::Both };
            world.switch.cut(cut);
            sleep(Duration::from_secs(4)).await;
            world.outage((Some(STEWARD), Outage::Headless), Duration::from_millis(1200)).await;
            sleep(Duration::from_secs(3)).await;
            world.switch.mend(cut);
        };
        let (outcome, _) = work_through(&Plan::calm(), seed, &[STEWARD, 2], fault);
        assert_eq!(outcome.lines_of(2, TERM), 0, "seed {seed}");
    }
}
