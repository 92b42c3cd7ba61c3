//! Forks and snapshots that are made and destroyed, by commands that stall and die, while a random
//! plan runs on their ancestor.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join, join3};
use parking_lot::Mutex;
use tarn_format::ObjectId;
use tarn_fs::Timing;
use tarn_store::{Backend, Store};
use tarn_volume::{Depth, SnapshotName, VolumeError};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{assert_sound, mount};
use crate::history::{Call, Fact};
use crate::machine::process::Process;
use crate::machine::store::{Bucket, LATENESS_MAX, Service, Wire};
use crate::run::{end_mounts, simulate_for, work_under_faults};
use crate::world::World;
use crate::{Plan, chronicle};

pub(super) const ROOT: &str = "s3://bucket/root";
const SEEDS: u64 = 120;
const COMMANDS: u64 = 16;

/// A tree's directories, files and bytes.
pub(super) type Outline = (u64, u64, u64);

/// The volumes, each in a bucket of its own.
pub(super) struct Family {
    world: Arc<World>,
    buckets: Mutex<BTreeMap<String, Arc<Bucket>>>,
    /// The forks that were made and that nobody has begun to destroy, as they were when first read.
    living: Mutex<BTreeMap<String, Option<Outline>>>,
}

impl Family {
    pub(super) fn new(world: &Arc<World>) -> Arc<Self> {
        let buckets = Mutex::new([(ROOT.to_owned(), world.bucket.clone())].into());
        Arc::new(Self { world: world.clone(), buckets, living: Mutex::default() })
    }

    fn store(self: &Arc<Self>, process: &Arc<Process>, url: &str) -> Store {
        let process_id = process.id;
        let wire = move |bucket| -> Arc<dyn Backend> {
            Arc::new(Wire { bucket, process: process_id, may_write: true })
        };
        let (family, log) = (self.clone(), self.world.log_bucket.clone());
        let connect = move |url: &str| {
            let (mut buckets, main) = (family.buckets.lock(), &family.world.bucket);
            Ok(wire(buckets.entry(url.to_owned()).or_insert_with(|| main.sibling()).clone()))
        };
        let store = Store::among_relatives(process.clone(), url, Arc::new(connect)).unwrap();
        store.reaching_logs(Box::new(move |_| Ok(wire(log.clone()))))
    }

    pub(super) fn calm_store(self: &Arc<Self>, url: &str) -> Store {
        self.store(&self.world.tool().0, url)
    }

    /// Fails only if the store does. Any problem is a violation, unless the fork is being destroyed.
    pub(super) async fn outline(self: &Arc<Self>, url: &str) -> Result<Outline, VolumeError> {
        let store = self.calm_store(url);
        let report = tarn_volume::fsck(store.host().clone(), store, Depth::Data).await?;
        if !report.problems.is_empty() && self.living.lock().contains_key(url) {
            chronicle::violation(format!("forks: {url} has {:?}", report.problems));
        }
        Ok((report.directories, report.files, report.file_bytes))
    }

    async fn check_living(self: &Arc<Self>) {
        let living = self.living.lock().clone();
        for (url, first) in living {
            let now = self.outline(&url).await.unwrap();
            assert_eq!(first.unwrap_or(now), now, "{url} has changed");
        }
    }

    /// Gives true if it has made the fork at `new_url`.
    fn random_command(
        self: &Arc<Self>,
        process: &Arc<Process>,
        new_url: &str,
    ) -> BoxFuture<'static, Result<bool, VolumeError>> {
        let dice = &self.world.dice;
        let urls: Vec<_> = self.living.lock().keys().cloned().collect();
        let url = if urls.is_empty() || dice.chance(0.5) { ROOT.into() } else { dice.pick(&urls) };
        let name: SnapshotName = dice.pick(&["a", "b"]).parse().unwrap();
        let choice = dice.between(0, if url == ROOT { 6 } else { 9 });
        if choice > 6 {
            self.living.lock().remove(&url);
        }
        let (store, target) = (self.store(process, &url), self.store(process, new_url));
        let network = self.world.switch.plug(process.clone(), new_url.to_owned());
        let command = async move {
            let network = Some(&*network as &dyn tarn_host::Network);
            match choice {
                0 => _ = tarn_volume::fork(store, target, None, network).await?,
                1 => _ = tarn_volume::fork(store, target, None, None).await?,
                2 => {
                    let snapshot = tarn_volume::open_snapshot(&store, &name).await?;
                    tarn_volume::fork(snapshot, target, None, network).await?;
                }
                3 => tarn_volume::take_snapshot(store, &name, network).await?,
                4 => tarn_volume::take_snapshot(store, &name, None).await?,
                5 => _ = tarn_volume::delete_snapshot(store, &name).await?,
                6 => _ = tarn_volume::release_stale_pins(&store).await?,
                _ => _ = tarn_volume::destroy(store).await?,
            }
            Ok(choice <= 2)
        };
        command.boxed()
    }

    async fn run_command(self: Arc<Self>, number: u64, at: Duration) {
        sleep(at).await;
        let (process, dice) = (self.world.tool().0, &self.world.dice);
        let url = format!("s3://bucket/fork-{number}");
        let mishap = async {
            sleep(dice.millis(0, 8 * self.world.plan.service.delay_max_ms)).await;
            match dice.between(0, 5) {
                0 => process.kill(),
                1 => {
                    process.pause();
                    sleep(dice.millis(0, dice.pick(&[2_000, 20_000, 90_000]))).await;
                    process.resume();
                }
                _ => {}
            }
        };
        let (outcome, ()) = join(process.run(self.random_command(&process, &url)), mishap).await;
        if let Some(Ok(true)) = outcome {
            tracing::info!("a fork has been made");
            self.living.lock().insert(url.clone(), None);
            let first = self.outline(&url).await.ok();
            self.living.lock().entry(url).and_modify(|outline| *outline = first);
        }
    }

    async fn destroy(self: &Arc<Self>, url: &str) {
        let store = self.calm_store(url);
        for snapshot in tarn_volume::list_snapshots(&store).await.unwrap_or_default() {
            tarn_volume::delete_snapshot(store.clone(), &snapshot.name).await.unwrap();
        }
        match tarn_volume::destroy(store).await {
            Ok(_) | Err(VolumeError::Missing) => {}
            Err(error) => panic!("cannot destroy {url}: {error}"),
        }
    }
}

async fn script(world: &Arc<World>) {
    let family = Family::new(world);
    let last_strike = world.plan.strikes.iter().map(|strike| strike.at).max().unwrap_or_default();
    let span_ms = (last_strike + world.plan.aftermath).as_millis() as u64;
    let run = |number| family.clone().run_command(number, world.dice.millis(0, span_ms));
    let commands: JoinSet<_> = (0..COMMANDS).map(run).collect();
    work_under_faults(world).await;
    end_mounts(world).await;
    commands.join_all().await;
    *world.bucket.service.lock() = Service::default();
    sleep(LATENESS_MAX).await;

    // If the mounts were killed, part of this one is only in their lanes.
    let last = "s3://bucket/last";
    tarn_volume::fork(family.calm_store(ROOT), family.calm_store(last), None, None).await.unwrap();
    let outline = family.outline(ROOT).await.unwrap();
    family.living.lock().insert(last.to_owned(), Some(outline));

    let collector = mount(world).await;
    sleep(2 * Timing::LEASE).await;
    collector.call(Call::CollectGarbage).await.unwrap();
    world.leave(&world.node(collector.process.id).unwrap()).await;
    family.check_living().await;

    // Ancestors go before their forks as often as after.
    let mut urls: Vec<_> = family.buckets.lock().keys().cloned().collect();
    urls.retain(|url| !url.contains("/snapshot/"));
    while !urls.is_empty() {
        let url = urls.swap_remove(world.dice.between(0, urls.len() as u64 - 1) as usize);
        family.living.lock().remove(&url);
        family.destroy(&url).await;
        family.check_living().await;
    }
    // What a command that died had left half destroyed needs the command again.
    family.destroy(ROOT).await;
    let left: Vec<_> = world.bucket.objects.snapshot().into_keys().collect();
    assert!(left.iter().all(|key| ObjectId::parse(key).is_none()), "{left:?}");
}

#[test]
fn no_relative_loses_an_object_and_all_space_returns() {
    let seeds = std::env::var("TARN_FORK_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    let mut forks = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let plan = if seed % 4 == 3 { Plan::with_fast_log_from_seed } else { Plan::from_seed };
        let outcome = simulate_for(Duration::from_secs(3600), &plan(seed), seed, script);
        assert_sound(&outcome);
        forks += outcome.mentions("a fork has been made") as u64;
    }
    assert!(forks >= seeds, "only {forks} forks were made");
}

/// A volume is forked for the first time, which needs its head to be marked as having pins.
/// Meanwhile the steward stays, leaves, dies, or stalls until it has been replaced.
#[test]
fn rival_marks_neither_get_lost_nor_depose_the_steward() {
    let seeds = std::env::var("TARN_FORK_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let (mut plan, is_unreliable) = (Plan::calm(), seed % 8 >= 4);
        if is_unreliable {
            plan.service = Service { lost_reply: 0.03, late: 0.02, repeated: 0.1, ..plan.service };
        }
        let outcome = simulate_for(Duration::from_secs(600), &plan, seed, async |world| {
            let (family, dice) = (Family::new(world), &world.dice);
            work_under_faults(world).await;
            *world.bucket.service.lock() = plan.service;
            let (head, steward) = (world.head().await, world.steward().await.unwrap());
            let process = world.tool().0;
            let network = world.switch.plug(process.clone(), "command".to_owned());
            // Each begins around the next renewal.
            let fork = async {
                sleep(dice.millis(0, 400)).await;
                let url = "s3://bucket/fork";
                let (store, target) = (family.store(&process, ROOT), family.store(&process, url));
                let network = dice.chance(0.5).then_some(&*network as &dyn tarn_host::Network);
                tarn_volume::fork(store, target, None, network).await.unwrap();
                family.living.lock().insert(url.to_owned(), None);
            };
            let mishap = async {
                sleep(dice.millis(0, 800)).await;
                match seed % 4 {
                    0 => {}
                    1 => world.leave(&steward).await,
                    2 => world.kill(&steward),
                    _ => {
                        chronicle::record(steward.process.id, Fact::Harmed);
                        steward.process.pause();
                        sleep(dice.millis(500, 4000)).await;
                        steward.process.resume();
                    }
                }
            };
            let watch = async {
                for _ in 0..4000 {
                    assert!(world.head().await.has_pins(), "seed {seed}: the mark has gone");
                    sleep(Duration::from_millis(2)).await;
                }
            };
            join3(fork, mishap, watch).await;
            if seed % 8 == 0 {
                assert_eq!(world.head().await.epoch, head.epoch, "seed {seed}");
            }
            *world.bucket.service.lock() = Service::default();
            end_mounts(world).await;
            let collector = mount(world).await;
            sleep(2 * Timing::LEASE).await;
            collector.call(Call::CollectGarbage).await.unwrap();
            family.check_living().await;
        });
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
    }
}
