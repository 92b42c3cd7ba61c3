//! Injects a scenario's faults, and records each.

mod handover;
mod intrusion;
mod stores;

use std::process::Stdio;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::Signal;

use super::store::Store;
use super::{cache, network};
use crate::history::{Fault, FaultKind, Recorder, now};
use crate::node::{Node, Order};
use crate::process::{self, POLL_INTERVAL};
use crate::scenario::{Cache, Direction, Remote, Scenario, Scope, Strike, Target};
use crate::volume::Volume;

/// How long a fault waits for a target that is between mounts.
const MOUNT_WAIT: Duration = Duration::from_secs(30);
/// How far an old cache is behind.
const CACHE_AGE: Duration = Duration::from_secs(6);

pub(super) struct Victim<'a> {
    node: &'a Node,
    orders: Sender<Order>,
    /// Held by the track that is striking this node, so that no other undoes its fault.
    turn: Mutex<()>,
}

impl<'a> Victim<'a> {
    pub(super) fn new(node: &'a Node, orders: Sender<Order>) -> Self {
        Self { node, orders, turn: Mutex::new(()) }
    }

    fn index(&self) -> u32 {
        self.node.machine.node
    }

    fn order(&self, order: Order) {
        // A node that has stopped reports its own error.
        self.orders.send(order).ok();
    }
}

pub(super) struct Nemesis<'a> {
    pub victims: Vec<Victim<'a>>,
    pub stores: &'a [Store],
    pub volume: &'a Volume,
    pub recorder: &'a Recorder,
    /// Whether the mounts work apart, so that a stall can cause no conflict.
    pub are_apart: bool,
    pub last_steward: Mutex<String>,
}

/// The nodes that one strike has to itself.
struct Chosen<'a> {
    victims: Vec<&'a Victim<'a>>,
    _turns: Vec<MutexGuard<'a, ()>>,
}

impl<'a> Chosen<'a> {
    /// Waits for their turns, and for them to be mounted.
    fn new(victims: Vec<&'a Victim<'a>>) -> Self {
        let turns = victims.iter().map(|victim| victim.turn.lock()).collect();
        let deadline = Instant::now() + MOUNT_WAIT;
        while victims.iter().any(|it| it.node.processes.lock().is_none())
            && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL);
        }
        Self { victims, _turns: turns }
    }
}

impl Nemesis<'_> {
    /// Plays every track, and ends by killing every mount.
    pub(super) fn play(self, scenario: &Scenario, rounds: u32, random: &mut Rng) -> Result<()> {
        let calm_ms = scenario.calm_seconds * 1_000;
        drop(self.choose(Target::All, random));
        thread::scope(|scope| {
            let mut tracks = Vec::new();
            for track in scenario.tracks {
                let (nemesis, mut random, mut track) = (&self, random.fork(), track.to_vec());
                tracks.push(scope.spawn(move || {
                    (0..rounds).try_for_each(|_| {
                        random.shuffle(&mut track);
                        track.iter().try_for_each(|strike| {
                            sleep(Duration::from_millis(random.u64(calm_ms / 2..=calm_ms * 3 / 2)));
                            nemesis.strike(*strike, random.fork())
                        })
                    })
                }));
            }
            tracks.into_iter().try_for_each(|track| track.join().expect("a track panicked"))
        })?;
        sleep(Duration::from_millis(calm_ms));
        // Read-only mounts go last, so that they also read a volume whose writers are all dead.
        let (read_only_mounts, others) =
            self.victims.into_iter().partition(|it| it.node.machine.mode().read_only_keys);
        finish(others);
        finish(read_only_mounts);
        Ok(())
    }

    fn strike(&self, strike: Strike, mut random: Rng) -> Result<()> {
        match strike {
            Strike::Kill(target, fate) => {
                let chosen = self.choose(target, &mut random);
                if matches!(fate, Cache::Old) {
                    chosen
                        .victims
                        .iter()
                        .try_for_each(|it| cache::set_aside(&it.node.machine.cache()))?;
                    sleep(CACHE_AGE);
                }
                kill(&chosen, strike, fate, &mut random);
                Ok(())
            }
            Strike::Vanish(target, length) => {
                let chosen = self.choose(target, &mut random);
                let switch = |on| {
                    chosen.victims.iter().try_for_each(|victim| match on {
                        true => network::cut(victim.index(), Remote::Everyone, Direction::Both, 0),
                        false => network::heal(victim.index()),
                    })
                };
                self.hold(strike, FaultKind::Cut, &chosen.victims, switch, || {
                    kill(&chosen, strike, Cache::Deleted, &mut random);
                    sleep(Duration::from_secs(length));
                })
            }
            Strike::Terminate(target) => {
                for victim in self.choose(target, &mut random).victims {
                    victim.order(Order::Terminate { label: format!("{strike:?}") });
                }
                Ok(())
            }
            Strike::Upgrade(target) | Strike::Replace(target) => {
                let (chosen, (done, finished)) =
                    (self.choose(target, &mut random), mpsc::channel());
                let (label, kills) = (format!("{strike:?}"), matches!(strike, Strike::Replace(_)));
                let order = move |victim: &&Victim| {
                    victim.order(Order::Replace {
                        label: label.clone(),
                        kills,
                        _done: done.clone(),
                    })
                };
                chosen.victims.iter().for_each(order);
                finished.recv().ok();
                Ok(())
            }
            Strike::Handover(party, blow) => self.hand_over(strike, party, blow, random),
            Strike::Chain(first, delay_ms, second) => thread::scope(|scope| {
                if matches!(
                    first,
                    Strike::Flaky(..) | Strike::Slow(..) | Strike::Limited(..) | Strike::Only(..)
                ) {
                    self.steward_address();
                }
                let (fork, delay) = (random.fork(), random.u64(delay_ms / 2..=delay_ms * 3 / 2));
                let first = scope.spawn(|| self.strike(*first, fork));
                sleep(Duration::from_millis(delay));
                self.strike(*second, random).and(first.join().expect("a strike panicked"))
            }),
            Strike::Intrusion(length) => {
                let Some(address) = self.volume.steward_address() else { return Ok(()) };
                self.event(strike, || intrusion::intrude(&address, length, &mut random))
            }
            Strike::Restart(target) => {
                let chosen = self.choose(target, &mut random);
                let unmount = |victim: &&Victim| victim.order(Order::Unmount(None));
                self.event(strike, || chosen.victims.iter().for_each(unmount))
            }
            Strike::Pause(target, scope, length) => {
                self.pause(strike, &self.choose(target, &mut random), scope, length)
            }
            Strike::Cut(target, remote, direction, length) => self.cut(
                strike,
                &self.choose(target, &mut random).victims,
                remote,
                direction,
                length,
            ),
            Strike::Outage(..) | Strike::Flaky(..) | Strike::Slow(..) | Strike::Limited(..) => {
                self.disturb_stores(strike, strike, None)
            }
            Strike::Only(side, trouble) => self.disturb_stores(strike, *trouble, Some(side)),
            Strike::Cleanup => self.clean_up(),
            Strike::KillDuringCleanup => {
                let chosen = self.choose(Target::Steward, &mut random);
                let mut command = self.volume.command("gc");
                let mut cleanup = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
                sleep(Duration::from_millis(random.u64(200..2_000)));
                kill(&chosen, strike, Cache::Deleted, &mut random);
                cleanup.kill()?;
                Ok(cleanup.wait().map(drop)?)
            }
        }
    }

    fn cut(
        &self,
        strike: Strike,
        victims: &[&Victim],
        remote: Remote,
        direction: Direction,
        length: u64,
    ) -> Result<()> {
        let is_partial = matches!(remote, Remote::Steward | Remote::OtherPeers);
        let steward = is_partial.then(|| self.steward()).flatten().map_or(0, Victim::index);
        let switch = |on| {
            victims.iter().try_for_each(|victim| match on {
                true => network::cut(victim.index(), remote, direction, steward),
                false => network::heal(victim.index()),
            })
        };
        let kind = if matches!(remote, Remote::Store | Remote::Log) {
            FaultKind::StoreCut
        } else {
            FaultKind::Cut
        };
        self.hold(strike, kind, victims, switch, || sleep(Duration::from_secs(length)))
    }

    fn pause(&self, strike: Strike, chosen: &Chosen, scope: Scope, length: u64) -> Result<()> {
        let (mut victims, mut ids) = (Vec::new(), Vec::new());
        for victim in &chosen.victims {
            let Some(processes) = *victim.node.processes.lock() else { continue };
            victims.push(*victim);
            ids.extend(match scope {
                Scope::Daemon => vec![processes.daemon],
                Scope::Caller => vec![processes.client],
                Scope::Everything => vec![processes.daemon, processes.client],
            });
        }
        let switch = |on| freeze(&ids, on);
        let kind =
            if matches!(scope, Scope::Caller) { FaultKind::Nuisance } else { FaultKind::Pause };
        let half = Duration::from_secs(length) / 2;
        thread::scope(|threads| {
            threads.spawn(|| {
                sleep(half);
                self.clean_up()
            });
            self.hold(strike, kind, &victims, switch, || sleep(half * 2))
        })
    }

    /// Cleanup may be refused while a fault lasts, so only its successes are counted.
    fn clean_up(&self) -> Result<()> {
        match self.volume.run("gc", &[]) {
            Ok(_) => self.event(Strike::Cleanup, || ()),
            Err(error) => {
                eprintln!("{error:#}");
                Ok(())
            }
        }
    }

    fn event(&self, strike: Strike, action: impl FnOnce()) -> Result<()> {
        self.hold(strike, FaultKind::Nuisance, &[], |_| Ok(()), action)
    }

    /// Switches a fault on, keeps it for as long as `during` takes, and switches it off.
    fn hold(
        &self,
        strike: Strike,
        kind: FaultKind,
        victims: &[&Victim],
        switch: impl Fn(bool) -> Result<()>,
        during: impl FnOnce(),
    ) -> Result<()> {
        let (label, nodes) = (format!("{strike:?}"), victims.iter().map(|it| it.index()).collect());
        let is_stall = matches!(kind, FaultKind::Pause | FaultKind::Cut | FaultKind::StoreCut);
        // A change is lost if its maker and its keeper both stop, and one of those is always the steward.
        let strikes_both =
            matches!(strike, Strike::Pause(Target::MostWithSteward | Target::All, ..));
        let kind =
            if is_stall && self.are_apart && !strikes_both { FaultKind::Stall } else { kind };
        let began = now();
        switch(true)?;
        let in_force = now();
        during();
        self.recorder.fault(Fault { kind, label, nodes, began, in_force, ended: now() });
        switch(false)
    }

    fn choose(&self, target: Target, random: &mut Rng) -> Chosen<'_> {
        let mut shuffled: Vec<_> = self.victims.iter().collect();
        random.shuffle(&mut shuffled);
        let any = shuffled.iter().copied().min_by_key(|victim| victim.turn.is_locked());
        let victims: Vec<_> = match target {
            Target::All => self.victims.iter().collect(),
            Target::Any => any.into_iter().collect(),
            Target::Steward => self.steward().or(any).into_iter().collect(),
            Target::Most | Target::MostWithSteward => {
                let (steward, spared) =
                    (self.steward().map(Victim::index), matches!(target, Target::Most));
                shuffled.sort_by_key(|it| (Some(it.index()) == steward) == spared);
                shuffled.truncate(self.victims.len() / 2 + 1);
                // Turns are always taken in this order.
                shuffled.sort_by_key(|it| it.index());
                shuffled
            }
        };
        Chosen::new(victims)
    }

    /// A strained store may keep `tarn status` waiting, and then its last answer must do.
    fn steward_address(&self) -> String {
        let found = self.volume.steward_address();
        let mut last = self.last_steward.lock();
        *last = found.unwrap_or_else(|| last.clone());
        last.clone()
    }

    fn steward(&self) -> Option<&Victim<'_>> {
        let address = self.steward_address();
        let is_at =
            |it: &&Victim| address.starts_with(&format!("{}:", network::address(it.index())));
        let steward = self.victims.iter().find(is_at);
        if steward.is_none() {
            eprintln!("found no steward ({address:?}), so any mount will do");
        }
        steward
    }
}

fn finish(victims: Vec<Victim>) {
    let (done, finished) = mpsc::channel();
    victims.into_iter().for_each(move |victim| victim.order(Order::FinishAndKill(done.clone())));
    finished.recv().ok();
}

fn freeze(ids: &[u32], on: bool) -> Result<()> {
    ids.iter().for_each(|id| process::signal(*id, if on { Signal::STOP } else { Signal::CONT }));
    Ok(())
}

/// The node records the fault, since it knows the moment.
fn kill(chosen: &Chosen, strike: Strike, fate: Cache, random: &mut Rng) {
    for victim in &chosen.victims {
        let mut random = random.fork();
        victim.order(Order::Kill {
            label: format!("{strike:?}"),
            then: Box::new(move |machine| cache::spoil(&machine.cache(), fate, &mut random)),
        });
    }
}
