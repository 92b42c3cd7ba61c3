//! A control plane says that a mount is gone, rightly or not.
//!
//! `TARN_EXPULSION_SEEDS=0..10000` runs other seeds.

use std::time::Duration;

use futures::future::join;
use tarn_coordination::Mount;
use tarn_format::Kind;
use tarn_fs::Timing;
use tokio::time::{Instant, sleep};

use super::{assert_sound, harm, make_file, mount, mounts, root, seeds};
use crate::chronicle::{self, NOBODY};
use crate::client::Client;
use crate::history::{Call, Fact};
use crate::run::{audit, end_mounts, simulate, work_under_faults};
use crate::workload::{self, Role};
use crate::world::World;
use crate::{Fault, Plan};

impl World {
    /// Does as `tarn expel`. Returns the writable mounts that were at `address`, if it has succeeded.
    async fn expel(&self, address: &str) -> Option<Vec<Client>> {
        let node = self.add_node(Role::Writer, None);
        let at_address = || self.living().into_iter().filter(|it| it.address == address);
        let writers = at_address().filter(|it| it.role == Role::Writer);
        let victims = Vec::from_iter(writers.filter_map(|it| it.client()));
        chronicle::record(node.process.id, Fact::Harmed);
        let setup =
            tarn_fs::Setup { is_errand: true, outwaits_stalls: false, ..self.setup_of(&node) };
        let started = node.process.run(Mount::start(setup)).await;
        let mut is_expelled = false;
        if let Some(Ok(errand)) = started {
            at_address().for_each(|it| chronicle::record(it.process.id, Fact::Harmed));
            chronicle::record(NOBODY, Fact::Disturbed);
            let address = address.to_owned();
            let expulsion = async move {
                let expelled = errand.expel(&address).await;
                let _ = errand.leave().await;
                expelled.is_ok()
            };
            is_expelled = node.process.run(expulsion).await.unwrap_or_default();
        }
        self.kill(&node);
        chronicle::record(NOBODY, Fact::Disturbed);
        is_expelled.then_some(victims)
    }

    fn address_of(&self, client: &Client) -> String {
        self.node(client.process.id).unwrap().address.clone()
    }
}

async fn writes(client: &Client) -> bool {
    let make = Call::Make(root(&format!("of-{}", client.process.id)), Kind::File);
    client.call(make).await.is_ok()
}

#[test]
fn its_locks_end_within_seconds_and_it_stays_lapsed_however_it_comes_back() {
    for case in 0..12 {
        let (is_steward, stall) = (case % 2 == 0, [0, 10, 70][case / 2 % 3]);
        let fault = [Fault::Pause, Fault::Isolate][case / 6];
        let outcome = simulate(&Plan { rejoins: true, ..Plan::calm() }, 0, async |world| {
            let clients = mounts(world, 3).await;
            let (victim, other) = (&clients[usize::from(!is_steward)], &clients[2]);
            let ino = make_file(victim, "file").await;
            victim.call(Call::Lock(ino, 1)).await.unwrap();
            workload::sync(victim).await.unwrap();
            let (node, began) = (world.node(victim.process.id).unwrap(), Instant::now());
            let take = async {
                other.call(Call::Lock(ino, 2)).await.unwrap();
                assert!(began.elapsed() < Duration::from_secs(5), "{case}: {:?}", began.elapsed());
            };
            let expulsion = async { world.expel(&node.address).await.unwrap() };
            join(world.inflict(&node, fault, Duration::from_secs(stall)), join(expulsion, take))
                .await;
            let _ = victim.call(Call::Unlock(ino, 1)).await;
            sleep(Timing::LEASE).await;
            assert!(!writes(victim).await, "{case}");
            assert!(writes(other).await);
            end_mounts(world).await;
            audit(world).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn it_reaches_a_mount_that_no_head_lists_and_spares_later_ones() {
    for is_asleep in [false, true] {
        let outcome = simulate(&Plan { rejoins: true, ..Plan::calm() }, 0, async |world| {
            let victim = mount(world).await;
            make_file(&victim, "file").await;
            harm(&victim);
            if is_asleep {
                sleep(2 * Timing::LEASE).await;
                victim.try_to_sleep(Duration::from_secs(1)).await;
            } else {
                victim.process.pause();
                sleep(2 * Timing::LEASE).await;
                let visitor = mount(world).await;
                sleep(2 * Timing::LEASE).await;
                world.send_away(&visitor).await;
            }
            sleep(Timing::LEASE).await;
            assert_eq!(world.head().await.members.len(), 0);
            world.expel("machine").await.unwrap();
            assert!(writes(&mount(world).await).await);
            if !is_asleep {
                victim.process.resume();
            }
            assert!(!writes(&victim).await);
            sleep(Timing::LEASE).await;
            assert!(!writes(&victim).await);
            let filesystem = victim.filesystem.clone();
            let rejoined = victim.process.run(async move { filesystem.rejoining.rejoin().await });
            assert_eq!(rejoined.await, Some(Ok(true)));
            assert!(writes(&victim).await);
            end_mounts(world).await;
            audit(world).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn among_random_faults_it_costs_no_promise() {
    let mut lapsed = 0;
    for seed in seeds("TARN_EXPULSION_SEEDS", 0..40) {
        let plan = match seed % 4 {
            0 => Plan::with_fast_log_from_seed(seed),
            1 => Plan::from_seed(seed).with_sleep_from_seed(seed),
            _ => Plan::from_seed(seed),
        };
        let outcome = simulate(&plan, seed, async |world| {
            let expulsion = async {
                sleep(world.dice.millis(500, 6000)).await;
                let mounted = Vec::from_iter(world.living().iter().filter_map(|it| it.client()));
                let victim = (!mounted.is_empty()).then(|| world.dice.pick(&mounted))?;
                world.expel(&world.address_of(&victim)).await
            };
            let victims = join(work_under_faults(world), expulsion).await.1.unwrap_or_default();
            for victim in victims.iter().filter(|it| !it.process.is_dead()) {
                assert!(!writes(victim).await, "seed {seed}: an expelled mount writes");
                lapsed += u64::from(victim.has_lapsed());
            }
            end_mounts(world).await;
            audit(world).await;
        });
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
    }
    assert!(lapsed >= 10, "only {lapsed} mounts outlived their expulsions");
}
