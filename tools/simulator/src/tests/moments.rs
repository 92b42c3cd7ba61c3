//! One job syncs changes on several mounts in turn, while the volume is forked and its links are cut.
//!
//! `TARN_MOMENT_SEEDS=0..10000` runs other seeds.

use std::cell::Cell;

use futures::future::{join_all, join4};
use tarn_format::Kind;
use tarn_host::Network;
use tokio::time::sleep;

use super::forks::{Family, ROOT};
use super::{assert_sound, mounts, root, seeds};
use crate::history::Call;
use crate::machine::network::CutKind;
use crate::run::{end_mounts, simulate};
use crate::{Fault, Plan, workload};

#[test]
fn no_fork_has_a_later_fsync_without_an_earlier_one() {
    for seed in seeds("TARN_MOMENT_SEEDS", 0..36) {
        let mut plan = Plan { network_delay_max_ms: [0, 2, 20][seed as usize % 3], ..Plan::calm() };
        // Whole turns of the job then fit between the listings of two lanes.
        plan.service.slow = if seed >= 12 { 0.1 } else { 0.0 };
        let outcome = simulate(&plan, seed, async |world| {
            let (clients, family, dice) = (mounts(world, 4).await, Family::new(world), &world.dice);
            let mut directories = Vec::new();
            for (number, client) in clients.iter().enumerate() {
                let make = Call::Make(root(&number.to_string()), Kind::Directory);
                directories.push(client.find(make).await.unwrap());
                workload::sync(client).await.unwrap();
            }
            let (base, ..) = family.outline(ROOT).await.unwrap();
            // A file on one mount, and then a directory on another.
            let is_over = Cell::new(false);
            let job = async {
                for turn in (0_u32..).take_while(|_| !is_over.get()) {
                    for (mount, kind) in [(1, Kind::File), (2, Kind::Directory)] {
                        let name = (directories[mount], turn.to_string());
                        clients[mount].call(Call::Make(name, kind)).await.unwrap();
                        workload::sync(&clients[mount]).await.unwrap();
                    }
                }
            };
            // These raise one mount's stamps above the other's.
            let noise = async {
                while !is_over.get() {
                    clients[1].call(Call::SetMode(directories[1], 0o755)).await.unwrap();
                    sleep(dice.millis(3, 20)).await;
                }
            };
            let cuts = async {
                while !is_over.get() {
                    sleep(dice.millis(0, 1000)).await;
                    let node = world.node(clients[dice.between(1, 2) as usize].process.id).unwrap();
                    world.inflict(&node, Fault::Cut(CutKind::Both), dice.millis(0, 800)).await;
                }
            };
            let fork = async |number: u32| {
                sleep(dice.millis(0, 8000)).await;
                let url = format!("s3://bucket/fork-{number}");
                let port = world.switch.plug(world.tool().0, url.clone());
                let network = number.is_multiple_of(2).then_some(&*port as &dyn Network);
                let (parent, target) = (family.calm_store(ROOT), family.calm_store(&url));
                tarn_volume::fork(parent, target, None, network).await.unwrap();
                let (directories, files, _) = family.outline(&url).await.unwrap();
                let later = directories - base;
                assert!((later..=later + 1).contains(&files), "seed {seed}: {later} and {files}");
            };
            let forks = async {
                join_all((0..12).map(fork)).await;
                is_over.set(true);
            };
            join4(forks, job, noise, cuts).await;
            end_mounts(world).await;
        });
        assert_sound(&outcome);
    }
}
