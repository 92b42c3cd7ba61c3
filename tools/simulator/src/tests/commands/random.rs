//! Random commands that overlap, stall and die, on a store whose requests land late.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tarn_coordination::Retention;
use tarn_format::{History, Kinship, Millis, ObjectId};
use tokio::time::sleep;

use super::endpoint::{Endpoint, Trap};
use super::operator::{Operator, Outcome, State};
use crate::machine::store::{LATENESS_MAX, Service};
use crate::run::enact;
use crate::tests::forks::ROOT;
use crate::world::World;
use crate::{Plan, chronicle};

const SEEDS: u64 = 200;
const FORK: &str = "s3://bucket/fork";
const URLS: [&str; 4] = [ROOT, FORK, "s3://bucket/third", "s3://bucket/fourth"];
const ROUNDS: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Command {
    Session,
    Crash,
    Collect,
    Retain,
    Purge,
    RollBack,
    Snapshot,
    DeleteSnapshot,
    Fork,
    ForkAndMount,
    Copy,
    Detach,
    Destroy,
}

struct Scene {
    endpoint: Arc<Endpoint>,
    /// The commands and the volume that this seed favours, so that they meet each other often.
    menu: Vec<Command>,
    focus: &'static str,
    undos: Mutex<Vec<(&'static str, Millis)>>,
    /// The volumes that anybody has begun to purge or destroy, which takes their undos.
    wiped: Mutex<BTreeSet<&'static str>>,
}

impl Scene {
    fn new(world: &Arc<World>, sure: &[Command]) -> Self {
        use Command::*;
        let mut menu = vec![Crash, Retain, Purge, RollBack, RollBack, Snapshot, DeleteSnapshot];
        menu.extend([Fork, Fork, Copy, Detach, Destroy]);
        menu.retain(|_| world.dice.chance(0.5));
        menu.extend([Session, Collect]);
        menu.extend(sure);
        let (focus, (undos, wiped)) = (world.dice.pick(&[ROOT, FORK, FORK]), Default::default());
        Self { endpoint: Endpoint::new(world), menu, focus, undos, wiped }
    }

    fn calm(&self) -> Operator {
        Operator::new(&self.endpoint, Trap::default())
    }

    async fn perform(&self, operator: &Operator, command: Command, url: &'static str) -> Outcome {
        let dice = &self.endpoint.world.dice;
        let earlier = dice.pick(&[State::Snapshot, State::Point(dice.pick(&[0, 0, 1, 2, 9]))]);
        let (state, other) =
            (dice.pick(&[State::Present, earlier, earlier]), dice.pick(&URLS[1..]));
        let (name, purges) =
            (dice.pick(&["a", "b", "c"]), matches!(command, Command::Purge).into());
        tracing::info!("{command:?} begins on {url}, with {earlier:?}, {state:?} and {other}");
        if matches!(command, Command::Purge | Command::Destroy) {
            self.wiped.lock().insert(url);
        }
        match command {
            Command::Session => {
                operator.session(url, name, dice.millis(0, dice.pick(&[0, 0, 12_000]))).await
            }
            Command::Crash => operator.write(url, name).await.map(|_| operator.process.kill()),
            Command::Collect => operator.collect(url).await,
            Command::Retain | Command::Purge => {
                let (keep_seconds, bytes_max) =
                    (dice.pick(&[0, 0, 5, 60, 86_400]), dice.pick(&[None, None, Some(1000)]));
                operator
                    .retain(url, Retention { keep_seconds, bytes_max, purges, spared: None })
                    .await
            }
            Command::RollBack => operator
                .roll_back(url, earlier)
                .await
                .map(|undo| self.undos.lock().push((url, undo))),
            Command::Snapshot => operator.snapshot(url).await,
            Command::DeleteSnapshot => operator.delete_snapshot(url).await,
            Command::Fork => operator.fork(url, state, other).await,
            Command::ForkAndMount => {
                let state = dice.pick(&[State::Snapshot, State::Snapshot, state]);
                operator.fork_and_mount(url, state, other).await
            }
            Command::Copy => operator.copy(url, state, other).await,
            Command::Detach => operator.detach(url).await,
            Command::Destroy => operator.destroy(url).await,
        }
    }

    async fn perform_any(&self, operator: &Operator) {
        let dice = &self.endpoint.world.dice;
        let url = if dice.chance(0.8) { self.focus } else { dice.pick(&URLS) };
        let command = dice.pick(&self.menu);
        let outcome = Box::pin(self.perform(operator, command, url)).await;
        tracing::info!("{command:?} ends on {url}: {outcome:?}");
    }

    /// One command stops at one of its requests, and others run meanwhile. It then goes on, or dies.
    async fn round(&self) {
        let dice = &self.endpoint.world.dice;
        let (prefix, most) = dice.pick(&[("", 80), ("head", 16), ("pin", 3), ("pin", 12)]);
        let countdown = Mutex::new(Some(dice.between(0, most)));
        let victim = Operator::new(&self.endpoint, Trap { prefix, countdown, ..Trap::default() });
        let mut command = pin!(self.perform_any(&victim));
        tokio::select! {
            biased;
            () = victim.trap.sprung.notified() => victim.process.pause(),
            () = &mut command => return,
        }
        tracing::info!("a command stalls");
        sleep(dice.pick(&[Duration::ZERO, Duration::from_secs(70)])).await;
        for _ in 0..dice.between(1, 5) {
            self.perform_any(&self.calm()).await;
        }
        if dice.chance(0.8) {
            victim.process.resume();
            command.await;
        }
    }

    async fn play(&self) -> Outcome {
        let World { dice, bucket, .. } = &*self.endpoint.world;
        self.calm().session(ROOT, "inherited", Duration::ZERO).await?;
        self.calm().fork(ROOT, State::Present, FORK).await?;
        for command in [Command::Retain, Command::Session, Command::Snapshot, Command::Session] {
            if dice.chance(0.8) {
                self.perform(&self.calm(), command, self.focus).await?;
            }
        }
        let (sound, chance) = (*bucket.service.lock(), dice.pick(&[0.0, 0.02, 0.1]));
        *bucket.service.lock() =
            Service { lost_reply: chance / 5.0, late: chance, repeated: 3.0 * chance, ..sound };
        let rounds = async |_| {
            for _ in 0..ROUNDS {
                self.round().await;
                self.endpoint.check().await;
            }
        };
        join_all((0..dice.pick(&[1, 1, 2, 3])).map(rounds)).await;
        *bucket.service.lock() = sound;
        sleep(LATENESS_MAX + Duration::from_secs(100)).await;

        self.collect_all().await?;
        let undos = self.undos.lock().clone();
        for (url, undo) in undos.into_iter().filter(|(url, _)| !self.wiped.lock().contains(url)) {
            if !self.calm().times(url).await?.contains(&undo) {
                return Err(format!("{url} has lost an undo").into());
            }
        }
        sleep(History::DEFAULT_WINDOW).await;
        self.collect_all().await?;
        self.destroy_all().await
    }

    async fn collect_all(&self) -> Outcome {
        for url in self.endpoint.living().iter().filter(|url| URLS.contains(&url.as_str())) {
            self.calm().collect(url).await?;
        }
        self.endpoint.check().await;
        Ok(())
    }

    /// Ancestors go before their forks as often as after. What a dead command has left needs a second turn.
    async fn destroy_all(&self) -> Outcome {
        let mut urls = URLS;
        urls.rotate_left(self.endpoint.world.dice.pick(&[0, 1, 2, 3]));
        sleep(Duration::from_secs(100)).await;
        for url in urls.repeat(2) {
            let _ = self.calm().delete_snapshot(url).await;
            let _ = self.calm().destroy(url).await;
            self.endpoint.check().await;
        }
        for (url, objects) in
            self.endpoint.contents().into_iter().filter(|(url, _)| URLS.contains(&url.as_str()))
        {
            let mut left = objects
                .keys()
                .filter_map(|key| ObjectId::parse(key).or(Kinship::parse_adopted(key)));
            if let Some(object) = left.next() {
                return Err(format!("{url} has been destroyed, and still has {object}").into());
            }
        }
        Ok(())
    }
}

async fn script(world: &Arc<World>, sure: &[Command]) {
    let scene = Scene::new(world, sure);
    let watch = async {
        loop {
            scene.endpoint.deletions.notified().await;
            scene.endpoint.check().await;
        }
    };
    tokio::select! {
        biased;
        () = watch => {}
        outcome = Box::pin(scene.play()) => {
            outcome.unwrap_or_else(|error| chronicle::violation(format!("commands: {error}")));
        }
    }
}

#[test]
fn no_command_costs_any_volume_an_object_or_an_undo() {
    play_seeds(&Plan::calm(), SEEDS, &[], "RollBack");
}

#[test]
fn nor_does_a_fork_that_is_made_under_its_mount() {
    use Command::{ForkAndMount, Snapshot};
    play_seeds(&Plan::calm(), SEEDS / 4, &[ForkAndMount, ForkAndMount, Snapshot], "ForkAndMount");
}

#[test]
fn nor_does_any_if_the_volumes_are_encrypted() {
    let plan = Plan { is_encrypted: true, ..Plan::calm() };
    play_seeds(&plan, SEEDS / 4, &[Command::ForkAndMount, Command::Snapshot], "RollBack");
}

/// Every seed has the `sure` commands on its menu, and the `counted` one must often succeed.
/// `TARN_COMMAND_SEEDS=FIRST..END` runs other seeds. If that is one, its log is printed.
fn play_seeds(plan: &Plan, seeds: u64, sure: &[Command], counted: &str) {
    let seeds = std::env::var("TARN_COMMAND_SEEDS").map_or(0..seeds, |range| {
        let (first, end) = range.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let (count, mut failed, mut successes) = (seeds.end - seeds.start, Vec::new(), 0);
    let ending = format!("{counted} ends");
    for seed in seeds {
        let chronicle =
            enact(2 * History::DEFAULT_WINDOW, plan, seed, async |world| script(world, sure).await);
        for line in &chronicle.lines {
            successes += u64::from(line.text.contains(&ending) && line.text.contains("Ok("));
            if count == 1 {
                println!("{:?} {}", line.at, line.text);
            }
        }
        if let Some(violation) = chronicle.violations.first() {
            println!("seed {seed}: {violation}");
            failed.push(seed);
        }
    }
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(successes >= count / 4, "{counted} succeeded only {successes} times");
}
