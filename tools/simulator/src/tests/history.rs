//! Points that are made and thinned while a random plan runs, and then a rollback behind the backs of paused mounts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tarn_chunks::CacheConfig;
use tarn_format::{Head, Millis};
use tarn_fs::{Filesystem, Options, Setup, Timing};
use tarn_store::Store;
use tarn_volume::{Depth, Points, Report, VolumeError, open_point, rollback};
use tokio::time::{sleep, timeout};

use super::forks::{Family, Outline, ROOT};
use crate::Plan;
use crate::history::Call;
use crate::machine::store::{LATENESS_MAX, Outage, Service};
use crate::run::{enact, work_under_faults};
use crate::world::World;

const SEEDS: u64 = 60;

async fn check(store: Store) -> Result<Report, VolumeError> {
    let report = tarn_volume::fsck(store.host().clone(), store, Depth::Data).await?;
    assert!(report.is_sound(), "{report:?}");
    Ok(report)
}

async fn outline(store: Store) -> Result<Outline, VolumeError> {
    check(store).await.map(|report| (report.directories, report.files, report.file_bytes))
}

struct Witness {
    world: Arc<World>,
    family: Arc<Family>,
    /// Each point as it was when it was first read.
    seen: BTreeMap<Millis, Outline>,
}

impl Witness {
    fn store(&self) -> Store {
        self.family.calm_store(ROOT)
    }

    fn setup(&self) -> Setup {
        let (process, store) = (self.world.tool().0, self.store());
        let address = format!("errand:{}", self.world.dice.between(1, 60_000));
        let (network, cache) = (
            self.world.switch.plug(process, address),
            CacheConfig { memory_bytes: 1 << 24, disk: None },
        );
        Setup {
            host: store.host().clone(),
            store,
            may_store: true,
            is_errand: true,
            outwaits_stalls: true,
            network,
            cache,
        }
    }

    /// Fails if the store does, or if a point is dropped meanwhile.
    async fn check_points(&mut self) -> Result<Vec<Millis>, VolumeError> {
        let times: Vec<_> =
            Points::read(&self.store()).await?.iter().map(|point| point.time).collect();
        for &time in &times {
            let (point, time) = open_point(&self.store(), time).await?;
            let now = outline(point).await?;
            assert_eq!(*self.seen.entry(time).or_insert(now), now, "a point has changed");
        }
        Ok(times)
    }

    async fn watch(&mut self) {
        loop {
            sleep(self.world.dice.millis(0, 3000)).await;
            let clients: Vec<_> =
                self.world.living().iter().filter_map(|node| node.client()).collect();
            if !clients.is_empty() {
                let client = self.world.dice.pick(&clients);
                let _ = timeout(Duration::from_secs(3), client.call(Call::CollectGarbage)).await;
            }
            let _ = self.check_points().await;
        }
    }

    async fn collect(&mut self) {
        let collector = Filesystem::mount(self.setup(), Options::default()).await.unwrap();
        collector.collect_garbage().await.unwrap();
        collector.unmount().await.unwrap();
        self.check_points().await.unwrap();
    }
}

async fn script(world: &Arc<World>) {
    let mut witness =
        Witness { world: world.clone(), family: Family::new(world), seen: BTreeMap::new() };
    let (dice, mut head) = (&world.dice, world.head().await);
    let history = head.history.as_mut().unwrap();
    (history.keep_seconds, history.bytes_max) =
        (dice.pick(&[0, 10, 86_400, 86_400]), dice.pick(&[None, None, Some(4 << 20)]));
    let is_limited = history.bytes_max.is_some();
    world.bucket.objects.overwrite(Head::KEY, head.encode());

    let (store, name) = (witness.store(), "midway".parse().unwrap());
    let snapshot = async {
        sleep(dice.millis(0, 5000)).await;
        tarn_volume::take_snapshot(store, &name, None).await.is_ok()
    };
    let has_snapshot = tokio::select! {
        biased;
        ((), has_snapshot) = futures::future::join(work_under_faults(world), snapshot) => has_snapshot,
        () = witness.watch() => unreachable!(),
    };
    *world.log_bucket.service.lock() = Service::default();
    // One that has yet to read the head is no zombie, and may well mount what the rollback leaves.
    let (zombies, starting): (Vec<_>, Vec<_>) =
        world.living().into_iter().partition(|node| node.client().is_some());
    starting.iter().for_each(|node| world.kill(node));
    zombies.iter().for_each(|node| node.process.pause());

    if Points::read(&witness.store()).await.unwrap().iter().next().is_none() {
        // Its history is off or short, and the steward was stopped before it had dated the index.
        witness.collect().await;
    }
    let (time, store) = (dice.pick(&witness.check_points().await.unwrap()), witness.store());
    let target = match has_snapshot && dice.chance(0.5) {
        true => tarn_volume::open_snapshot(&store, &name).await.unwrap(),
        false => open_point(&store, time).await.unwrap().0,
    };
    let wanted = outline(target.clone()).await.unwrap();
    let undo_time = rollback(witness.setup(), target).await.unwrap().undo;
    let undone = outline(open_point(&witness.store(), undo_time).await.unwrap().0).await.unwrap();
    let _ = tarn_volume::delete_snapshot(witness.store(), &name).await;
    zombies.iter().for_each(|node| node.process.resume());
    sleep(LATENESS_MAX + Timing::LEASE).await;
    witness.collect().await;
    assert_eq!(outline(witness.store()).await.unwrap(), wanted);

    if witness.check_points().await.unwrap().contains(&undo_time) || !is_limited {
        rollback(witness.setup(), open_point(&witness.store(), undo_time).await.unwrap().0)
            .await
            .unwrap();
        witness.collect().await;
        assert_eq!(outline(witness.store()).await.unwrap(), undone);
    }
    assert_eq!(check(witness.store()).await.unwrap().leaks, []);
    witness.seen.keys().for_each(|_| tracing::info!("a point has been checked"));
}

#[test]
fn no_point_loses_an_object_and_no_zombie_outlives_a_rollback() {
    let seeds = std::env::var("TARN_HISTORY_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    let mut points = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let plan = if seed % 4 == 3 { Plan::with_fast_log_from_seed } else { Plan::from_seed };
        let chronicle = enact(Duration::from_secs(3600), &plan(seed), seed, script);
        assert!(chronicle.violations.is_empty(), "{:#?}", chronicle.violations);
        points += chronicle
            .lines
            .iter()
            .filter(|line| line.text.contains("a point has been checked"))
            .count() as u64;
    }
    assert!(points >= 3 * seeds, "only {points} points were checked");
}

#[test]
fn a_cleanup_gives_up_in_an_outage() {
    let chronicle = enact(Duration::from_secs(3600), &Plan::calm(), 0, async |world| {
        let witness =
            Witness { world: world.clone(), family: Family::new(world), seen: BTreeMap::new() };
        let collector = Filesystem::mount(witness.setup(), Options::default()).await.unwrap();
        tokio::select! {
            biased;
            () = world.outage((None, Outage::Failing), 2 * Timing::OPERATION_DEADLINE) => panic!("it is still waiting"),
            collected = collector.collect_garbage() => assert!(collected.is_err()),
        }
    });
    assert!(chronicle.violations.is_empty(), "{:#?}", chronicle.violations);
}
