//! A steward that is itself the one cut off gets out of the others' way.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Ino, Kind};
use tokio::time::{Instant, sleep};

use super::{assert_sound, harm, make_file, mount, root};
use crate::client::Client;
use crate::fault::Side;
use crate::history::{Call, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::workload::Role;
use crate::world::World;
use crate::{Plan, chronicle, workload};

const SEEDS: u64 = 12;
const STEWARD: usize = 1;

/// Idle mounts, at a point in their rhythm that depends on the seed.
async fn settle_in(world: &Arc<World>, seed: u64) -> [Client; 4] {
    let clients = [mount(world).await, mount(world).await, mount(world).await, mount(world).await];
    sleep(Duration::from_millis(10_000 + seed * 330)).await;
    clients
}

/// Returns how long it took for any mount to become steward.
async fn cut_off(world: &World, kind: CutKind) -> Duration {
    let (cut, began) = (Cut { process: STEWARD, kind }, Instant::now());
    chronicle::record(STEWARD, Fact::Harmed);
    world.switch.cut(cut);
    chronicle::next_mention("this mount is now the steward").await;
    let took = began.elapsed();
    sleep(Duration::from_secs(3)).await;
    world.switch.mend(cut);
    sleep(Duration::from_secs(10)).await;
    took
}

/// Their heartbeats still arrive, and must not count as support.
#[test]
fn one_that_is_not_heard_is_replaced_within_a_second_of_one_that_hears_nothing_either() {
    let [mute, cut] = [CutKind::Mute, CutKind::Both].map(|kind| {
        let mut total = Duration::ZERO;
        for seed in 0..SEEDS {
            assert_sound(&simulate(&Plan::calm(), seed, async |world| {
                let clients = settle_in(world, seed).await;
                total += join(cut_off(world, kind), clients[1].call(Call::Stat(Ino::ROOT))).await.0;
            }));
        }
        total / SEEDS as u32
    });
    assert!(mute < cut + Duration::from_secs(1), "{mute:?} against {cut:?}");
}

/// Its successor never hears of it, so everybody is waiting to take over.
#[test]
fn one_that_is_leaving_does_not_take_the_office_back() {
    let kinds = [CutKind::Both, CutKind::HalfOpen];
    for (seed, kind) in (0..SEEDS).flat_map(|seed| kinds.map(|kind| (seed, kind))) {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            for client in settle_in(world, seed).await {
                client.call(Call::Stat(Ino::ROOT)).await.unwrap();
            }
            let mishap = async {
                chronicle::next_mention("naming a successor").await;
                cut_off(world, kind).await
            };
            join(world.leave(&world.node(STEWARD).unwrap()), mishap).await;
        });
        assert_sound(&outcome);
        assert_eq!(outcome.lines_of(STEWARD, "now the steward"), 1, "{}", outcome.transcript());
    }
}

/// When the cut heals it hears from one mount before the next, and must not blame that one at once.
#[test]
fn a_successor_that_is_cut_off_for_a_moment_suspends_nobody() {
    for seed in 0..4 * SEEDS {
        let outcome =
            simulate(&Plan { network_delay_max_ms: 10, ..Plan::calm() }, seed, async |world| {
                let clients = settle_in(world, seed).await;
                chronicle::record(STEWARD, Fact::Harmed);
                // The others go unanswered, and so have waited for it long enough already.
                clients[0].process.pause();
                let mishap = async {
                    let process =
                        chronicle::next_mention("this mount is now the steward").await.unwrap();
                    let cut = Cut { process, kind: CutKind::Both };
                    world.switch.cut(cut);
                    clients[0].process.resume();
                    sleep(Duration::from_millis(300 + seed * 5)).await;
                    world.switch.mend(cut);
                };
                join(
                    mishap,
                    join_all(clients[1..].iter().map(|it| it.call(Call::Stat(Ino::ROOT)))),
                )
                .await;
                sleep(Duration::from_secs(2)).await;
            });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("suspending a mount"), 0, "{}", outcome.transcript());
    }
}

/// With one other mount left it needs no support, and has nothing to show that it can be reached.
#[test]
fn a_successor_that_has_heard_from_nobody_gives_the_full_grace() {
    for seed in 0..SEEDS {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = [mount(world).await, mount(world).await, mount(world).await];
            chronicle::record(STEWARD, Fact::Harmed);
            clients[0].process.pause();
            let mishap = async {
                let process = chronicle::next_mention("now the steward").await.unwrap();
                let cut = Cut { process, kind: CutKind::Both };
                world.switch.cut(cut);
                sleep(Duration::from_secs(1)).await;
                world.switch.mend(cut);
            };
            let stats = clients[1..].iter().map(|it| it.call(Call::Stat(Ino::ROOT)));
            join(mishap, join_all(stats)).await;
        });
        assert_sound(&outcome);
    }
}

/// A read-only mount has answered, which must not earn the only other writer the shorter grace. The silence
/// is the new steward's own, and began a moment after the swap that still entitles it to blame others.
#[test]
fn a_new_steward_that_is_briefly_cut_off_suspends_no_healthy_mount() {
    for seed in 0..SEEDS {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = [mount(world).await, mount(world).await, mount(world).await];
            let node = world.add_node(Role::ReadOnlyMount, None);
            let reader = world.mount(&node).await.unwrap().unwrap();
            chronicle::record(STEWARD, Fact::Harmed);
            clients[0].process.pause();
            let lists =
                [&clients[1], &clients[2], &reader].map(|it| it.call(Call::List(Ino::ROOT)));
            let strike = async {
                let process = chronicle::next_mention("is now the steward").await.unwrap();
                let slow = clients[1..].iter().find(|it| it.process.id != process).unwrap();
                slow.process.pause();
                sleep(Duration::from_millis(30)).await;
                chronicle::record(process, Fact::Harmed);
                let cut = Cut { process, kind: CutKind::Both };
                world.switch.cut(cut);
                slow.process.resume();
                world.outage((Some(process), Outage::Silent), Duration::from_secs(1)).await;
                world.switch.mend(cut);
            };
            join(join_all(lists), strike).await;
        });
        assert_sound(&outcome);
    }
}

/// When the cut heals, those who had joined before it are heard a moment before the one that had not.
#[test]
fn a_new_steward_whose_roll_call_was_answered_late_gives_the_full_grace() {
    for seed in 0..2 * SEEDS {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = settle_in(world, seed).await;
            chronicle::record(STEWARD, Fact::Harmed);
            clients[0].process.pause();
            let strike = async {
                let process = chronicle::next_mention("is now the steward").await.unwrap();
                let slow = clients[1..].iter().find(|it| it.process.id != process).unwrap();
                slow.process.pause();
                sleep(Duration::from_millis(30)).await;
                chronicle::record(process, Fact::Harmed);
                let cut = Cut { process, kind: CutKind::Both };
                world.switch.cut(cut);
                slow.process.resume();
                sleep(Duration::from_millis(700 + seed * 10)).await;
                world.switch.mend(cut);
            };
            let lists = clients[1..].iter().map(|it| it.call(Call::List(Ino::ROOT)));
            join(join_all(lists), strike).await;
        });
        assert_sound(&outcome);
    }
}

/// Nobody can replace it, and its lane takes nothing more once its own write lease has run out.
#[test]
fn the_only_writer_outlasts_an_outage_of_the_fast_log_beside_a_read_only_mount() {
    for seed in 0..4 {
        let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
        let outcome = simulate(&plan, seed, async |world| {
            let writer = mount(world).await;
            let node = world.add_node(Role::ReadOnlyMount, None);
            let reader = world.mount(&node).await.unwrap().unwrap();
            make_file(&writer, "before").await;
            [&writer, &reader].into_iter().for_each(harm);
            let work = async {
                writer.call(Call::Make(root("during"), Kind::File)).await.unwrap();
                _ = reader.call(Call::Lookup(root("during"))).await;
            };
            let outage = world.outage((None, Outage::Silent), Duration::from_secs(45 + 20 * seed));
            join(outage, work).await;
            sleep(Duration::from_secs(10)).await;
            workload::sync(&writer).await.expect("the log is back");
            reader.call(Call::Lookup(root("during"))).await.expect("it is saved");
        });
        assert_sound(&outcome);
        assert!(outcome.mentions("the steward stands aside") > 0, "{}", outcome.transcript());
    }
}
