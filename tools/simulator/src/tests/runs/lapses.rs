//! Runs on mounts with `--rejoin`, which one stall strikes, and which no operator helps.
//!
//! `TARN_LAPSE_SEEDS=0..100000` runs other seeds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, join4, poll_immediate};
use tarn_fs::{Errno, Filesystem, Timing};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::program::{Places, Program, Sign};
use super::{Run, barrier, begin, member, outsider, play};
use crate::Plan;
use crate::client::Client;
use crate::fault::Fault;
use crate::history::ProcessId;
use crate::machine::store::Outage;
use crate::tests::{mount, mounts, seeds};
use crate::world::World;

/// What the programs in no run do, besides reading.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outsiders {
    OnlyRead,
    MakeDirectories,
    /// They are children of the runs, and tell of their closes.
    Stray,
}

struct Episode<'a> {
    world: &'a Arc<World>,
    places: Places,
    outsiders: Outsiders,
    /// Whether all work stops well before the stall.
    is_idle: bool,
    is_resting: Cell<bool>,
    is_over: Cell<bool>,
    numbers: Cell<u64>,
    /// The closes that the outside has heard of.
    told: RefCell<BTreeSet<u64>>,
    failed_runs: Cell<u64>,
    /// The process that was last in the middle of a burst.
    bursting: watch::Sender<ProcessId>,
}

fn rejoining() -> Plan {
    Plan { rejoins: true, ..Plan::calm() }
}

async fn has_failed(client: &Client, (run, _): Run) -> bool {
    let look = async move |it: Arc<Filesystem>| {
        poll_immediate(it.batches.await_failure(run)).await.unwrap_or(Ok(()))
    };
    outsider(client).call(look).await.is_err()
}

/// What the death of its keeper does.
async fn end(client: &Client, (run, _): Run) {
    let release = async move |it: Arc<Filesystem>| {
        it.handles.release(run).await;
        Ok(())
    };
    outsider(client).call(release).await.unwrap();
}

async fn pause_beyond_the_lease(client: &Client) {
    client.process.pause();
    sleep(2 * Timing::LEASE).await;
    client.process.resume();
}

impl Episode<'_> {
    fn number(&self) -> u64 {
        self.numbers.replace(self.numbers.get() + 1)
    }

    /// Returns whether to go on.
    async fn rest(&self) -> bool {
        let dice = &self.world.dice;
        sleep(dice.millis(1, dice.pick(&[5, 100, 700]))).await;
        while self.is_resting.get() {
            sleep(Duration::from_millis(500)).await;
        }
        !self.is_over.get()
    }

    async fn work_in_runs(&self, client: &Client, thread: u32) {
        while self.rest().await {
            if let Ok(run) = begin(client).await {
                self.work_in(client, run, thread).await;
                end(client, run).await;
            }
        }
    }

    /// A run that has failed gets a few more steps before it is killed.
    async fn work_in(&self, client: &Client, run: Run, thread: u32) {
        let (dice, member) = (&self.world.dice, Program { thread, ..member(client, run) });
        let (mut known, mut last_steps) = (Vec::new(), dice.between(1, 3));
        while last_steps > 0 && self.rest().await {
            for step in 0..dice.between(0, 8) {
                if step == 3 {
                    self.bursting.send_replace(client.process.id);
                }
                let number = self.number();
                known.extend(member.save(self.places, number).await.map(|()| number));
            }
            if self.outsiders == Outsiders::Stray && !known.is_empty() {
                let stray = Program { thread, ..outsider(client) };
                let _ = stray.leave_sign(self.places, Sign::Rename, dice.pick(&known)).await;
            }
            if dice.chance(0.2) && barrier(client, run).await.is_ok() {
                self.told.borrow_mut().extend(&known);
            }
            last_steps -= u64::from(has_failed(client, run).await);
        }
        match barrier(client, run).await {
            Ok(()) => self.told.borrow_mut().extend(known),
            Err(_) => self.failed_runs.update(|count| count + 1),
        }
    }

    /// Returns the directories that it has made.
    async fn work_outside(&self, client: &Client) -> Vec<u64> {
        let (dice, outsider, mut made) = (&self.world.dice, outsider(client), Vec::new());
        while self.rest().await {
            // This look takes the keys of whatever a stalled mount was making.
            let _ = outsider.count_files(self.places).await;
            let signs = outsider.read_signs(self.places, Sign::Rename).await.unwrap_or_default();
            self.told.borrow_mut().extend(signs);
            if self.outsiders == Outsiders::MakeDirectories {
                for number in (0..dice.between(0, 8)).map(|_| self.number()) {
                    let sign = outsider.leave_sign(self.places, Sign::Directory, number).await;
                    made.extend(sign.map(|()| number));
                }
            }
        }
        made
    }

    async fn strike(&self) {
        let (world, dice) = (self.world, &self.world.dice);
        sleep(dice.millis(300, 2000)).await;
        if self.is_idle {
            self.is_resting.set(true);
            sleep(Duration::from_secs(3)).await;
        }
        let (mut node, mut bursting) = (dice.pick(&world.living()), self.bursting.subscribe());
        if dice.chance(0.7) && timeout(Duration::from_secs(1), bursting.changed()).await.is_ok() {
            node = world.node(*bursting.borrow()).expect("nobody is killed");
        }
        let time = dice.pick(&[2000, 5000, 40_000]);
        let time = dice.millis(time, time + 2000);
        let stall = world.inflict(&node, dice.pick(&[Fault::Pause, Fault::Isolate]), time);
        // The others' work would add nothing but time to a long stall.
        let rest = async {
            sleep(Duration::from_secs(3).min(time)).await;
            self.is_resting.set(true);
        };
        join(stall, rest).await;
        self.is_resting.set(false);
        sleep(Duration::from_secs(2)).await;
        self.is_resting.set(true);
        sleep(Duration::from_secs(15)).await;
        self.is_over.set(true);
        self.is_resting.set(false);
    }
}

/// Returns how many runs have failed, and how many mounts have rejoined.
fn episode(seed: u64) -> (u64, usize) {
    let mut counts = (0, 0);
    play(&rejoining(), seed, async |world| {
        let dice = &world.dice;
        let clients = mounts(world, dice.pick(&[1, 2, 3, 4])).await;
        let places = outsider(&clients[0]).make_places().await.unwrap();
        let outsiders = {
            use Outsiders::*;
            dice.pick(&[OnlyRead, OnlyRead, MakeDirectories, Stray])
        };
        let (is_resting, is_over, numbers, told, failed_runs, bursting) = Default::default();
        let is_idle = dice.chance(0.2);
        let episode = Episode {
            world,
            places,
            outsiders,
            is_idle,
            is_resting,
            is_over,
            numbers,
            told,
            failed_runs,
            bursting,
        };
        let runs = |thread, chance| {
            let chosen = clients.iter().filter(move |_| dice.chance(chance));
            join_all(chosen.map(|client| episode.work_in_runs(client, thread)))
        };
        let outside = join_all(clients.iter().map(|client| episode.work_outside(client)));
        let (.., made, ()) = join4(runs(10, 0.9), runs(11, 0.3), outside, episode.strike()).await;

        let mut kept = BTreeSet::new();
        for (client, made) in clients.iter().zip(made) {
            let writes = outsider(client).save(places, episode.number()).await.is_ok();
            assert!(writes || outsiders != Outsiders::OnlyRead, "seed {seed}: it needs asking");
            kept.extend(made.into_iter().filter(|_| writes));
            counts.1 += usize::from(client.filesystem.rejoining.has_rejoined());
        }
        counts.0 = episode.failed_runs.get();
        assert!(!is_idle || counts.0 == 0, "seed {seed}: a run that lost nothing has failed");

        world.living().iter().for_each(|node| world.kill(node));
        let auditor = outsider(&mount(world).await);
        for number in episode.told.take() {
            assert!(auditor.is_saved(places, number).await, "seed {seed}: {number} was told of");
        }
        let found = auditor.read_signs(places, Sign::Directory).await.unwrap();
        found.iter().for_each(|number| _ = kept.remove(number));
        assert_eq!(kept, [].into(), "seed {seed}: a mount has gone on without these");
    });
    counts
}

#[test]
fn work_in_runs_needs_no_operator_and_nothing_that_was_told_is_lost() {
    let (mut outlived, mut ended) = (0, 0);
    for (failed_runs, rejoined) in seeds("TARN_LAPSE_SEEDS", 0..100).map(episode) {
        outlived += usize::from(failed_runs == 0 && rejoined > 0);
        ended += usize::from(failed_runs > 0 && rejoined > 0);
    }
    println!("runs outlived {outlived} rejoins, and {ended} ended them");
    assert!(
        outlived >= 5 && ended >= 5,
        "runs outlived {outlived} rejoins, and {ended} ended them"
    );
}

#[test]
fn a_run_outlives_a_lapse_whose_changes_the_steward_has_stored() {
    play(&rejoining(), 1, async |world| {
        let clients = mounts(world, 2).await;
        let places = outsider(&clients[0]).make_places().await.unwrap();
        let (client, run) = (&clients[1], begin(&clients[1]).await.unwrap());
        member(client, run).save(places, 1).await.unwrap();
        pause_beyond_the_lease(client).await;
        assert_eq!(barrier(client, run).await, Ok(()));
        member(client, run).save(places, 2).await.unwrap();
        assert_eq!(barrier(client, run).await, Ok(()));
        assert!(client.filesystem.rejoining.has_rejoined());
        for number in [1, 2] {
            assert!(outsider(&clients[0]).is_saved(places, number).await);
        }
    });
}

#[test]
fn a_lost_lock_ends_a_run_that_has_lost_no_change() {
    play(&rejoining(), 1, async |world| {
        let client = mount(world).await;
        let places = outsider(&client).make_places().await.unwrap();
        let run = begin(&client).await.unwrap();
        member(&client, run).leave_sign(places, Sign::Lock, 1).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        pause_beyond_the_lease(&client).await;
        assert_eq!(barrier(&client, run).await, Err(Errno(libc::EIO)));
    });
}

#[test]
fn a_mount_that_has_lost_a_runs_change_rejoins_once_all_its_runs_have_ended() {
    play(&rejoining(), 1, async |world| {
        let client = mount(world).await;
        let places = outsider(&client).make_places().await.unwrap();
        let runs = [begin(&client).await.unwrap(), begin(&client).await.unwrap()];
        member(&client, runs[0]).save(places, 1).await.unwrap();
        pause_beyond_the_lease(&client).await;
        sleep(Timing::LEASE).await;
        for run in runs {
            assert_eq!(barrier(&client, run).await, Err(Errno(libc::EIO)));
            assert_eq!(outsider(&client).save(places, 2).await, Err(Errno(libc::EIO)));
            end(&client, run).await;
        }
        let run = begin(&client).await.unwrap();
        member(&client, run).save(places, 1).await.unwrap();
        assert_eq!(barrier(&client, run).await, Ok(()));
        assert_eq!(outsider(&client).sync_directory(places).await, Ok(()));
    });
}

#[test]
fn a_lost_change_of_an_outsiders_beside_a_runs_still_needs_asking() {
    play(&rejoining(), 1, async |world| {
        let client = mount(world).await;
        let places = outsider(&client).make_places().await.unwrap();
        let run = begin(&client).await.unwrap();
        let work = async {
            outsider(&client).leave_sign(places, Sign::Directory, 1).await.unwrap();
            member(&client, run).save(places, 1).await.unwrap();
            pause_beyond_the_lease(&client).await;
        };
        join(world.outage((None, Outage::Laneless), Duration::from_secs(1)), work).await;
        assert_eq!(barrier(&client, run).await, Err(Errno(libc::EIO)));
        end(&client, run).await;
        sleep(Timing::LEASE).await;
        assert_eq!(outsider(&client).save(places, 2).await, Err(Errno(libc::EIO)));
    });
}
