//! The rule of `coordination/src/keeper.rs`: one short stall or cut takes back no change, whoever keeps it and whoever comes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tarn_estate::Estate;
use tarn_format::{Ino, Kind};
use tarn_fs::{Filesystem, Options, Setup};
use tokio::time::sleep;

use super::copies::{names, rename};
use super::{assert_sound, make_file, mount, mounts, root};
use crate::client::Client;
use crate::history::Call;
use crate::machine::network::CutKind;
use crate::run::{enact, simulate};
use crate::workload::Role;
use crate::world::World;
use crate::{Fault, Plan, workload};

const STALL: Duration = Duration::from_secs(15);

async fn mount_with(world: &World, address: Option<String>, estate: Estate) -> Client {
    let node = world.add_node(Role::Writer, address);
    let mounting = Filesystem::mount_with(world.setup_of(&node), Options::default(), estate);
    let filesystem = node.process.run(mounting).await.unwrap().unwrap();
    Client::new(node.process.clone(), filesystem, &world.plan)
}

/// Replaces the daemon of `client`, whose estate is being kept.
async fn upgrade(world: &World, client: Client) -> Client {
    let (node, filesystem) = (world.node(client.process.id).unwrap(), client.filesystem.clone());
    let bequeath = async move {
        filesystem.succession.bequeath();
        let copies = filesystem.succession.bequeath_copies().await;
        (filesystem.succession.estate().file().unwrap(), copies)
    };
    let (file, _copies) = node.process.run(bequeath).await.unwrap();
    client.filesystem.succession.estate().stop();
    node.process.kill();
    let heir = mount_with(world, Some(node.address.clone()), Estate::inherit(file).unwrap()).await;
    heir.filesystem.succession.finish_inheriting();
    heir
}

/// Has the first of `stalled` rename `old` just before they all stall, and checks what `visit` then finds.
async fn stall_after_a_rename(
    world: &Arc<World>,
    stalled: &[Client],
    visit: impl Future<Output = Client>,
) {
    stalled[0].call(rename("old", "new")).await.unwrap();
    let stalls = stalled.iter().map(async |client| {
        world.inflict(&world.node(client.process.id).unwrap(), Fault::Pause, STALL).await
    });
    join(join_all(stalls), async { assert_eq!(names(&visit.await, Ino::ROOT).await, ["new"]) })
        .await;
    workload::sync(&stalled[0]).await.unwrap();
}

#[test]
fn an_upgrade_keeps_the_copies_of_a_steward_and_of_a_deputy() {
    for (seed, keeper) in (0..8).zip([0, 1].repeat(4)) {
        // The judges take a process for a mount.
        let chronicle = enact(Duration::from_secs(600), &Plan::calm(), seed, async |world| {
            let mut clients = Vec::new();
            for _ in 0..3 {
                let estate = Estate::default();
                estate.begin().unwrap();
                clients.push(mount_with(world, None, estate).await);
            }
            make_file(&clients[1 - keeper], "old").await;
            let visit = async {
                upgrade(world, clients[keeper].clone()).await;
                clients[2].clone()
            };
            stall_after_a_rename(world, &clients[1 - keeper..2 - keeper], visit).await;
        });
        assert!(chronicle.violations.is_empty(), "seed {seed}: {:#?}", chronicle.violations);
    }
}

#[test]
fn a_newcomer_waits_if_no_other_machine_can_have_the_change() {
    // The rests leave its steward brisk, idle at each step of its cycle, or quiet.
    for (seed, rest) in (0..).zip([0, 4, 5, 6, 7, 8, 9, 10, 90]) {
        for company in [None, Some(Role::ReadOnlyMount), Some(Role::Writer)] {
            assert_sound(&simulate(&Plan::calm(), seed, async |world| {
                let mut stalled = vec![mount(world).await];
                if let Some(role) = company {
                    let other = world.mount(&world.add_node(role, None)).await.unwrap().unwrap();
                    stalled.extend((role == Role::Writer).then_some(other));
                }
                make_file(&stalled[0], "old").await;
                for _ in 0..rest {
                    if rest > 60 {
                        names(&stalled[0], Ino::ROOT).await;
                    }
                    sleep(Duration::from_secs(1)).await;
                }
                stall_after_a_rename(world, &stalled, mount(world)).await;
            }));
        }
    }
}

#[test]
fn so_does_a_mount_that_wakes() {
    assert_sound(&simulate(&Plan { machines: 2, ..Plan::calm() }, 0, async |world| {
        let clients = mounts(world, 2).await;
        sleep(Duration::from_secs(60)).await;
        assert!(clients[1].try_to_sleep(Duration::from_secs(55)).await);
        make_file(&clients[0], "old").await;
        stall_after_a_rename(world, &clients[..1], async { clients[1].clone() }).await;
    }));
}

#[test]
fn so_does_a_collection_which_a_newcomer_may_follow() {
    let chronicle = enact(Duration::from_secs(600), &Plan::calm(), 0, async |world| {
        let lone = [mount(world).await];
        make_file(&lone[0], "old").await;
        let visit = async {
            let node = world.add_node(Role::Writer, None);
            let setup = Setup { is_errand: true, ..world.setup_of(&node) };
            let collect = async {
                let collector = Filesystem::mount(setup, Options::default()).await.unwrap();
                collector.collect_garbage().await.unwrap();
                collector.unmount().await.unwrap();
            };
            node.process.run(collect).await.unwrap();
            mount(world).await
        };
        stall_after_a_rename(world, &lone, visit).await;
    });
    assert!(chronicle.violations.is_empty(), "{:#?}", chronicle.violations);
}

#[test]
fn no_change_returns_with_its_copy_on_a_machine_that_is_cut_off() {
    for (seed, maker) in (0..8).zip([0, 2].repeat(4)) {
        assert_sound(&simulate(&Plan { machines: 2, ..Plan::calm() }, seed, async |world| {
            let clients = mounts(world, 3).await;
            make_file(&clients[maker], "first").await;
            // The link between the two mounts of one machine stays.
            let cut = world.node(clients[1].process.id).unwrap();
            let cut = world.inflict(&cut, Fault::Cut(CutKind::Both), Duration::from_secs(1));
            let make = async {
                sleep(Duration::from_millis(200 * (seed / 2))).await;
                for number in 0..4 {
                    let name = root(&number.to_string());
                    clients[maker].call(Call::Make(name, Kind::File)).await.unwrap();
                }
                for client in [&clients[0], &clients[2]] {
                    world.isolate(client);
                    world.kill(&world.node(client.process.id).unwrap());
                }
            };
            join(cut, make).await;
            assert_eq!(names(&clients[1], Ino::ROOT).await.len(), 5, "seed {seed}");
        }));
    }
}
