//! Runs and outsiders on the same mounts, under faults. No close may be lost once an outsider has read a sign of it,
//! or a member that knew of it has passed a barrier.

mod lapses;
mod program;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, join3};
use tarn_format::Ino;
use tarn_fs::{BatchKind, BatchTag, Errno, Handle, OpenMode, Result, Timing};
use tokio::time::{Instant, sleep};

use self::program::{Places, Program, Sign};
use super::previews::{follow, gather};
use super::{mount, mounts};
use crate::Plan;
use crate::client::Client;
use crate::fault::Fault;
use crate::machine::network::CutKind;
use crate::machine::store::Outage;
use crate::run::enact;
use crate::world::World;

const SEEDS: u64 = 400;

/// How the outside has heard of a close.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Channel {
    Volume(Sign),
    Output,
}

/// The half of the rule that is left out.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sabotage {
    None,
    Replies,
    Barriers,
}

struct Episode<'a> {
    world: &'a Arc<World>,
    places: Places,
    /// Few kinds at a time, or a wait for one would hide a leak by another.
    signs: Vec<Sign>,
    sabotage: Sabotage,
    /// Whether members save by deferred syncs, and not by closes.
    syncs: bool,
    closes: Cell<u64>,
    told: RefCell<BTreeMap<u64, Channel>>,
    /// Whether the next news to reach the outside kills every mount, which is the worst moment for that.
    is_ending: Cell<bool>,
}

type Run = (Handle, BatchTag);

fn member(client: &Client, (_, tag): Run) -> Program {
    Program { thread: 1, tag: Some(tag), ..outsider(client) }
}

fn outsider(client: &Client) -> Program {
    Program { client: client.clone(), thread: 2, tag: None, is_held: true }
}

async fn begin(client: &Client) -> Result<Run> {
    let begin = async |filesystem: Arc<tarn_fs::Filesystem>| {
        let (run, _) = filesystem.handles.open(Ino::ROOT, OpenMode::default()).await?;
        filesystem
            .batches
            .begin(run, BatchKind::Run, Default::default(), None)
            .map(|tag| (run, tag))
    };
    outsider(client).call(begin).await
}

async fn barrier(client: &Client, (run, _): Run) -> Result<()> {
    outsider(client).call(async move |filesystem| filesystem.batches.barrier(run).await).await
}

fn play(plan: &Plan, seed: u64, script: impl AsyncFnOnce(&Arc<World>)) {
    let violations = enact(Duration::from_secs(900), plan, seed, script).violations;
    assert!(violations.is_empty(), "seed {seed}: {violations:#?}");
}

impl Episode<'_> {
    fn tell(&self, numbers: impl IntoIterator<Item = u64>, channel: Channel) {
        let mut told = self.told.borrow_mut();
        let known = told.len();
        numbers.into_iter().for_each(|number| _ = told.entry(number).or_insert(channel));
        if told.len() > known && self.is_ending.get() {
            self.kill_all();
        }
    }

    fn kill_all(&self) {
        self.world.living().iter().for_each(|node| self.world.kill(node));
    }

    async fn rest(&self, client: &Client) -> bool {
        let dice = &self.world.dice;
        sleep(dice.millis(0, dice.pick(&[1, 20, 400]))).await;
        !client.process.is_dead()
    }

    /// Closes files, and passes on word of its own closes and of other runs'. Nobody kills it if its run fails.
    async fn work_in_run(&self, client: &Client) {
        let Ok(run) = begin(client).await else { return };
        let (dice, member) = (&self.world.dice, member(client, run));
        // A child that has lost its tag knows of its parent's closes. Only a lapse stops it once the run has failed.
        let stray = Program { thread: 3, ..outsider(client) };
        let (chattiness, mut known) = (dice.pick(&[0.0, 0.0, 0.3]), BTreeSet::new());
        while self.rest(client).await {
            let mut is_own = false;
            if dice.chance(0.5) {
                let number = self.closes.replace(self.closes.get() + 1);
                is_own = match self.syncs {
                    true => member.save_by_syncs(self.places, number).await.is_ok(),
                    false => member.save(self.places, number).await.is_ok(),
                };
                known.extend(is_own.then_some(number));
            } else {
                let signs = member.read_signs(self.places, dice.pick(&self.signs));
                known.extend(signs.await.unwrap_or_default());
            }
            if let Some(&number) = known.last() {
                let strays = is_own && !self.world.plan.rejoins && dice.chance(0.3);
                let signer = if strays { &stray } else { &member };
                let _ = signer.leave_sign(self.places, dice.pick(&self.signs), number).await;
            }
            if dice.chance(chattiness)
                && (self.sabotage == Sabotage::Barriers || barrier(client, run).await.is_ok())
            {
                self.tell(known.iter().copied(), Channel::Output);
            }
        }
    }

    async fn watch_from_outside(&self, client: &Client) {
        let outsider = Program { is_held: self.sabotage != Sabotage::Replies, ..outsider(client) };
        while self.rest(client).await {
            let sign = self.world.dice.pick(&self.signs);
            let numbers = outsider.read_signs(self.places, sign).await;
            self.tell(numbers.unwrap_or_default(), Channel::Volume(sign));
        }
    }

    async fn strike(&self) {
        let (world, dice) = (self.world, &self.world.dice);
        sleep(dice.millis(0, 1500)).await;
        let living = world.living();
        if living.is_empty() {
            return;
        }
        let (node, time) =
            (dice.pick(&living), dice.millis(0, dice.pick(&[500, 5000, 5000, 45_000])));
        let (cut, outage) = (Fault::Cut(CutKind::Both), Fault::StoreCut(Outage::Silent));
        match dice.pick(&[Fault::Kill, Fault::Pause, Fault::Reset, Fault::Isolate, cut, outage]) {
            Fault::Kill => world.kill(&node),
            fault => world.inflict(&node, fault, time).await,
        }
    }

    async fn strike_and_end(&self) {
        let dice = &self.world.dice;
        let strikes = join_all((0..dice.between(0, 3)).map(|_| self.strike()));
        let end_early = async {
            sleep(dice.millis(200, 4000)).await;
            self.is_ending.set(dice.chance(0.5));
        };
        join(strikes, end_early).await;
        self.is_ending.set(true);
        sleep(Duration::from_secs(8)).await;
        self.kill_all();
    }
}

/// How many closes the outside has heard of, and those of them that are lost. The seeds from [`SEEDS`] on have syncs in their place.
fn episode(seed: u64, sabotage: Sabotage) -> (usize, Vec<(u64, Channel)>) {
    let (mut heard, mut lost) = (0, Vec::new());
    play(&Plan { rejoins: seed.is_multiple_of(2), ..Plan::calm() }, seed, async |world| {
        let dice = &world.dice;
        let clients = mounts(world, dice.pick(&[1, 2, 3, 4])).await;
        let places = outsider(&clients[0]).make_places().await.unwrap();
        let signs = Vec::from_iter((0..dice.between(1, 2)).map(|_| dice.pick(&Sign::ALL)));
        let (closes, told, is_ending) = Default::default();
        let episode = Episode {
            world,
            places,
            signs,
            sabotage,
            syncs: seed >= SEEDS,
            closes,
            told,
            is_ending,
        };
        let some = || {
            let one = dice.pick(&clients).process.id;
            clients.iter().filter(move |it| it.process.id == one || dice.chance(0.4))
        };
        let members = join_all(some().map(|client| episode.work_in_run(client)));
        let outsiders = join_all(some().map(|client| episode.watch_from_outside(client)));
        join3(members, outsiders, episode.strike_and_end()).await;

        let (auditor, told) = (outsider(&mount(world).await), episode.told.take());
        heard = told.len();
        for (number, channel) in told {
            if !auditor.is_saved(places, number).await {
                lost.push((number, channel));
            }
        }
    });
    (heard, lost)
}

fn leaking_channels(sabotage: Sabotage) -> BTreeSet<Channel> {
    (0..SEEDS).flat_map(|seed| episode(seed, sabotage).1).map(|(_, channel)| channel).collect()
}

#[test]
fn no_close_is_lost_once_the_outside_has_heard_of_it() {
    let mut total = 0;
    for seed in 0..SEEDS {
        let (heard, lost) = episode(seed, Sabotage::None);
        assert_eq!(lost, [], "seed {seed}");
        total += heard;
    }
    assert!(total as u64 > 10 * SEEDS, "the outside heard of only {total} closes");
}

#[test]
fn nor_is_a_deferred_sync() {
    let (seeds, mut total) = (SEEDS..SEEDS + 100, 0);
    for seed in seeds.clone() {
        let (heard, lost) = episode(seed, Sabotage::None);
        assert_eq!(lost, [], "seed {seed}");
        total += heard;
    }
    assert!(total > 1000, "the outside heard of only {total} syncs");
    for sabotage in [Sabotage::Replies, Sabotage::Barriers] {
        assert!(seeds.clone().any(|seed| !episode(seed, sabotage).1.is_empty()));
    }
}

#[test]
fn every_sign_leaks_if_replies_are_not_held() {
    assert_eq!(leaking_channels(Sabotage::Replies), Sign::ALL.map(Channel::Volume).into());
}

#[test]
fn output_leaks_without_barriers() {
    assert_eq!(leaking_channels(Sabotage::Barriers), [Channel::Output].into());
}

#[test]
fn only_an_outsider_that_looks_at_the_work_of_a_run_waits_for_the_store() {
    play(&Plan::calm(), 1, async |world| {
        let clients = mounts(world, 2).await;
        let places = outsider(&clients[0]).make_places().await.unwrap();
        let run = begin(&clients[1]).await.unwrap();
        let outage_end = Instant::now() + Duration::from_secs(1);
        let work = async {
            barrier(&clients[1], run).await.unwrap();
            member(&clients[1], run).save(places, 7).await.unwrap();
            for sign in [Sign::Directory, Sign::Lock, Sign::Lock] {
                member(&clients[1], run).leave_sign(places, sign, 7).await.unwrap();
            }
            outsider(&clients[1]).leave_sign(places, Sign::Rename, 8).await.unwrap();
            for client in &clients {
                let run = begin(client).await.unwrap();
                assert_eq!(
                    member(client, run).read_signs(places, Sign::Directory).await,
                    Ok(vec![7])
                );
                assert!(member(client, run).is_saved(places, 7).await);
                assert_eq!(outsider(client).read_signs(places, Sign::Closed).await, Ok(vec![]));
            }
            assert!(Instant::now() < outage_end);
            let look = async |client| {
                assert_eq!(outsider(client).read_signs(places, Sign::Directory).await, Ok(vec![7]));
                assert!(Instant::now() >= outage_end);
            };
            join_all(clients.iter().map(look)).await;
        };
        join(world.outage((None, Outage::Laneless), outage_end - Instant::now()), work).await;
    });
}

#[test]
fn no_preview_tells_of_the_work_of_a_run_or_of_what_follows_it() {
    play(&Plan::calm(), 1, async |world| {
        let clients = mounts(world, 3).await;
        let places = outsider(&clients[1]).make_places().await.unwrap();
        let mut follower = follow(&clients[2]).await;
        gather(&clients[2]).await;
        follower.drain().await;
        let (run, before) = (begin(&clients[1]).await.unwrap(), follower.count_names());
        let work = async {
            outsider(&clients[1]).leave_sign(places, Sign::Directory, 6).await.unwrap();
            member(&clients[1], run).leave_sign(places, Sign::Directory, 7).await.unwrap();
            // This mount carries the first run's change.
            let other = member(&clients[0], begin(&clients[0]).await.unwrap());
            other.read_signs(places, Sign::Directory).await.unwrap();
            other.leave_sign(places, Sign::Directory, 8).await.unwrap();
            sleep(Duration::from_millis(500)).await;
            follower.drain().await;
            assert_eq!(follower.count_names(), before + 1);
        };
        join(world.outage((None, Outage::Laneless), Duration::from_secs(1)), work).await;
        gather(&clients[2]).await;
        follower.drain().await;
        assert_eq!(follower.count_names(), before + 3);
    });
}

#[test]
fn a_barrier_outlasts_an_outage_but_a_lapse_fails_the_run_even_after_a_rejoin() {
    play(&Plan { rejoins: true, ..Plan::calm() }, 1, async |world| {
        let client = mount(world).await;
        let places = outsider(&client).make_places().await.unwrap();
        let run = begin(&client).await.unwrap();
        member(&client, run).save(places, 1).await.unwrap();
        let outage = world.outage((None, Outage::Silent), 3 * Timing::OPERATION_DEADLINE);
        assert_eq!(join(outage, barrier(&client, run)).await.1, Ok(()));

        member(&client, run).save(places, 2).await.unwrap();
        client.process.pause();
        sleep(2 * Timing::LEASE).await;
        client.process.resume();
        sleep(Timing::LEASE).await;
        assert_eq!(outsider(&client).save(places, 3).await.err(), Some(Errno(libc::EIO)));
        let rejoin =
            outsider(&client).call(async |filesystem| filesystem.rejoining.rejoin().await).await;
        assert_eq!(rejoin, Ok(true));
        outsider(&client).save(places, 3).await.unwrap();
        assert_eq!(barrier(&client, run).await, Err(Errno(libc::EIO)));
        assert_eq!(barrier(&client, begin(&client).await.unwrap()).await, Ok(()));
    });
}

/// Nothing follows the last copies of a burst, so they must not be left in the socket.
#[test]
fn only_a_runs_copies_are_grouped_and_a_group_ends_well_within_what_a_cut_may_lose() {
    for is_member in [true, false] {
        let mut has_ended = false;
        crate::run::simulate(&Plan::calm(), 0, async |world| {
            let clients = mounts(world, 2).await;
            let run = begin(&clients[1]).await.unwrap();
            let program = if is_member { member(&clients[1], run) } else { outsider(&clients[1]) };
            let places = program.make_places().await.unwrap();
            for number in 0..12 {
                program.leave_sign(places, Sign::Directory, number).await.unwrap();
            }
            let ended = crate::chronicle::next_mention("ending a group of copies");
            has_ended = tokio::time::timeout(Duration::from_millis(10), ended).await.is_ok();
        });
        assert_eq!(has_ended, is_member);
    }
}
