//! One host's workers: its part in every resume that has a mount there.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::disks::Disk;
use super::placement::{Placement, Policy, Work, cost};
use super::schedule::{Resume, Schedule};
use crate::crew::{Abandoned, Meeting};
use crate::machine::{Meter, Usage, occupied_seconds};
use crate::mount_log::{Log, Upsets};
use crate::parallel;
use crate::process::machine_cpu_seconds;
use crate::resume::{Agent, Job, Round, Saved, Worker};
use crate::testbed::{Mount, Testbed, Traffic, Volume};
use crate::timeline::Timeline;

/// In seconds. Placing a resume early keeps a host that is late with its report from delaying it.
const PLACED_AHEAD: f64 = 2.0;
const LOAD_REPORT_INTERVAL: f64 = 2.0;

/// What one host saw.
#[derive(Serialize, Deserialize)]
pub(super) struct Account {
    pub(super) endings: Vec<Ending>,
    pub(super) failures: Vec<String>,
    pub(super) upsets: Upsets,
    /// All that the machine did, from the first resume to the last pause.
    pub(super) cpu_seconds: f64,
    /// The units of work that it did for that.
    pub(super) work: f64,
    /// While the load was steady: from a third of the way through until the last resume was due.
    pub(super) usage: Usage,
}

/// How a worker's part in a resume ended, if it met no error.
#[derive(Serialize, Deserialize)]
pub(super) enum Ending {
    /// The editor speaks for a whole round.
    Edited(Played),
    Helped,
    Killed,
    /// Another worker was killed. This one finished its step, and then took this many seconds to
    /// exchange files with the other survivors.
    Survived(f64),
}

/// A round that gave the right answers.
#[derive(Serialize, Deserialize)]
pub(super) struct Played {
    pub(super) mounts: usize,
    /// The first is timed from when the resume was due.
    pub(super) phases: Vec<Phase>,
    pub(super) daemons_cpu_seconds: f64,
    /// With the audit's and the pause's.
    pub(super) traffic: Option<Traffic>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Phase {
    pub(super) name: String,
    pub(super) seconds: f64,
    /// The host of the worker that took longest over it.
    pub(super) host: usize,
}

/// Where each resume gets a volume of its own.
pub(super) enum Volumes {
    /// For each store, its copies of a used volume, with the traffic that it took to make them.
    Copies(Vec<Vec<(Volume, Option<Traffic>)>>),
    /// A used tree on this host's disk, over which each worker mounts an overlay.
    Overlays(Box<Disk>),
}

pub(super) struct Host<'a> {
    testbed: &'a Testbed,
    schedule: &'a Schedule,
    volumes: Volumes,
    /// By the worker's index and the number of mounts.
    rounds: HashMap<(usize, usize), (Round, Saved)>,
    tenancies: Vec<Mutex<Tenancy>>,
    /// By the workers whose rounds have run to their end.
    work_done: Mutex<f64>,
}

/// What one of the host's workers has.
struct Tenancy {
    mounts: Vec<Weak<Exposed>>,
    /// Unless each mount has its own.
    cache: Option<PathBuf>,
}

/// A mount that a kill of its worker would hit. It is `None` once that has happened.
type Exposed = Mutex<Option<Mount>>;

impl<'a> Host<'a> {
    /// Works out every part that this host may have to play, before any clock starts.
    pub(super) fn prepare(
        testbed: &'a Testbed,
        schedule: &'a Schedule,
        volumes: Volumes,
        shares_caches: bool,
    ) -> Result<Self> {
        let sizes = BTreeSet::from_iter(schedule.resumes.iter().map(|resume| resume.mounts));
        let parts = sizes.into_iter().flat_map(|of| (0..of).map(move |index| (index, of)));
        let parts = Vec::from_iter(parts);
        let rounds = parallel::map(&parts, 8, |&(index, of)| {
            let round = Round::new(testbed, Worker { index, of }, Job::USUAL, 1, 0)?.into_last();
            Saved::new(testbed, &round).map(|saved| (round, saved))
        })?;
        let rounds = parts.into_iter().zip(rounds).collect();
        let tenancy = |_| {
            let cache = shares_caches.then(|| testbed.fresh_path("cache"));
            Mutex::new(Tenancy { mounts: Vec::new(), cache })
        };
        let tenancies = (0..schedule.workers_per_host).map(tenancy).collect();
        Ok(Self { testbed, schedule, volumes, rounds, tenancies, work_done: Mutex::default() })
    }

    /// Starts each of this host's workers when it is due, and waits for them all.
    pub(super) fn serve(&self, policy: Policy, hosts: &mut Meeting) -> Result<Account> {
        let (log, cpu_before) = (Log::from_now(self.testbed), machine_cpu_seconds()?);
        let (timeline, outcomes) = (Timeline::start(), Mutex::new(Vec::new()));
        let usage = thread::scope(|scope| {
            scope.spawn(|| self.kill_when_due(timeline));
            let usage = scope.spawn(|| self.meter_steady_load(timeline));
            self.dispatch(policy, hosts, timeline, |resume, index| {
                let outcomes = &outcomes;
                scope.spawn(move || {
                    timeline.sleep_until(resume.due);
                    let outcome = self.work(resume, index, timeline);
                    // Counting a round that a kill has cut short would make this host look quick.
                    if matches!(outcome, Ok(Ending::Edited(_) | Ending::Helped)) {
                        *self.work_done.lock() += Work::of(index, resume.mounts).total();
                    }
                    let what = || format!("resume {}, worker {index}", resume.number);
                    outcomes.lock().push(outcome.with_context(what));
                });
            })?;
            usage.join().expect("a thread panicked")
        })?;
        let (mut endings, mut failures) = (Vec::new(), Vec::new());
        for outcome in outcomes.into_inner() {
            match outcome {
                Ok(ending) => endings.push(ending),
                // The worker that left first reports why.
                Err(error) if error.is::<Abandoned>() => {}
                Err(error) => failures.push(format!("{error:#}")),
            }
        }
        let cpu_seconds = machine_cpu_seconds()? - cpu_before;
        let work = *self.work_done.lock();
        Ok(Account { endings, failures, upsets: log.read().0, cpu_seconds, work, usage })
    }

    /// Places every resume shortly before it is due, and calls `start` for each worker that falls here.
    fn dispatch(
        &self,
        policy: Policy,
        hosts: &mut Meeting,
        timeline: Timeline,
        mut start: impl FnMut(&'a Resume, usize),
    ) -> Result<()> {
        let mut placement = Placement::new(policy, self.testbed.crew.hosts);
        let (occupied_before, mut next_report) = (occupied_seconds()?, 0.0);
        for resume in &self.schedule.resumes {
            timeline.sleep_until(resume.due - PLACED_AHEAD);
            if policy == Policy::ByLoad && resume.due >= next_report {
                let cost = cost(occupied_seconds()? - occupied_before, *self.work_done.lock());
                placement.costs = hosts.gather(&cost)?;
                next_report = resume.due + LOAD_REPORT_INTERVAL;
            }
            for (index, host) in placement.place(resume.mounts).into_iter().enumerate() {
                if host == self.testbed.crew.host {
                    start(resume, index);
                }
            }
        }
        Ok(())
    }

    fn meter_steady_load(&self, timeline: Timeline) -> Result<Usage> {
        timeline.sleep_until(self.schedule.seconds / 3.0);
        let meter = Meter::start()?;
        timeline.sleep_until(self.schedule.seconds);
        meter.stop()
    }

    fn kill_when_due(&self, timeline: Timeline) {
        let kills =
            self.schedule.kills.iter().filter(|(_, host, _)| *host == self.testbed.crew.host);
        for &(due, _, worker) in kills {
            timeline.sleep_until(due);
            let mut tenancy = self.tenancies[worker].lock();
            tenancy.cache.iter_mut().for_each(|cache| *cache = self.testbed.fresh_path("cache"));
            let exposed = std::mem::take(&mut tenancy.mounts);
            drop(tenancy);
            let mounts = exposed.iter().filter_map(|mount| mount.upgrade()?.lock().take());
            let mounts = Vec::from_iter(mounts);
            // Dropping a mount kills it too, but slowly, and these should all die together.
            for daemon in mounts.iter().flat_map(|mount| &mount.daemon) {
                _ = daemon.signal(Signal::KILL);
            }
        }
    }

    fn work(&self, resume: &Resume, index: usize, timeline: Timeline) -> Result<Ending> {
        let Resume { number, mounts, .. } = *resume;
        let (round, saved) = &self.rounds[&(index, mounts)];
        let meeting = self.testbed.crew.meet(&format!("resume {number}"), index, mounts)?;
        let tenancy = &self.tenancies[(number + index) % self.tenancies.len()];
        let cache = tenancy.lock().cache.clone();
        let (mount, volume, copying) = match &self.volumes {
            Volumes::Copies(stores) => {
                let (volume, copying) = &stores[number % stores.len()][number / stores.len()];
                let mount = match cache {
                    Some(cache) => self.testbed.mount_sharing(volume, &cache)?,
                    None => self.testbed.mount(volume)?,
                };
                (mount, volume, *copying)
            }
            Volumes::Overlays(disk) => (self.testbed.mount_overlay(&disk.used)?, &disk.used, None),
        };
        let (root, mount) = (mount.root.clone(), Arc::new(Mutex::new(Some(mount))));
        tenancy.lock().mounts.push(Arc::downgrade(&mount));
        let mut player = Player { testbed: self.testbed, index, meeting, mount, agent: None };

        let user = self.testbed.user;
        let steps = Round::STEPS.map(|(name, step)| (name, Stage::Step(step)));
        let stages =
            [("mount", Stage::Mount)].into_iter().chain(steps).chain([("audit", Stage::Audit)]);
        let (mut phases, mut began) = (Vec::new(), resume.due);
        let disk = if let Volumes::Overlays(disk) = &self.volumes { Some(disk) } else { None };
        // They are taken down after the round, so that nobody waits for that.
        let mut overlays = Vec::new();
        for (name, stage) in stages {
            let outcome = match (stage, &mut player.agent) {
                (Stage::Mount, agent) if volume.target.is_gated() => {
                    Agent::start(self.testbed, &root).map(|started| *agent = Some(started))
                }
                (Stage::Mount, _) => Ok(()),
                (Stage::Step(_), _) if !round.has_work_in(name) => Ok(()),
                (Stage::Step(_), Some(agent)) => agent.perform(&saved.step(name, &root)),
                (Stage::Step(step), None) => {
                    let own =
                        disk.map_or(Ok(None), |it| it.mount_for(self.testbed, name, mounts))?;
                    let outcome =
                        user.act(|| step(round, own.as_ref().map_or(&root, |it| &it.root)));
                    overlays.extend(own);
                    outcome
                }
                (Stage::Audit, _) => match disk {
                    // Only the editor's disk has the commit.
                    Some(disk) if index == 0 => user.act(|| disk.whole_round.audit(&root)),
                    Some(_) => Ok(()),
                    None => player.end_run().and_then(|()| user.act(|| round.audit(&root))),
                },
            };
            let took = timeline.now() - began;
            let (alive, host) = player.end_step(outcome, took).context(name)?;
            if alive.contains(&false) {
                return player.outlive(&root, alive).context("after a kill");
            }
            let ended = timeline.now();
            let seconds = ended - std::mem::replace(&mut began, ended);
            phases.push(Phase { name: name.to_owned(), seconds, host });
        }
        // The audit is not part of the wait.
        phases.pop();

        let cpu_seconds = player.pause()?;
        let daemons_cpu_seconds = player.meeting.gather(&cpu_seconds)?.into_iter().sum();
        if index > 0 {
            return Ok(Ending::Helped);
        }
        let traffic = self.testbed.traffic_since(volume, copying)?;
        Ok(Ending::Edited(Played { mounts, phases, daemons_cpu_seconds, traffic }))
    }
}

enum Stage {
    /// A run's start counts as part of this.
    Mount,
    Step(fn(&Round, &Path) -> Result<()>),
    Audit,
}

/// One worker, while it has a mount.
struct Player<'a> {
    testbed: &'a Testbed,
    index: usize,
    meeting: Meeting,
    mount: Arc<Exposed>,
    /// Under the target `run`, it performs the steps.
    agent: Option<Agent>,
}

impl Player<'_> {
    fn end_run(&mut self) -> Result<()> {
        self.agent.take().map_or(Ok(()), Agent::finish)
    }

    /// Waits for the other workers. Tells which are alive, and the host of the one that `took` longest.
    /// Only a worker that was killed may fail.
    fn end_step(&mut self, outcome: Result<()>, took: f64) -> Result<(Vec<bool>, usize)> {
        let is_alive = self.mount.lock().is_some();
        let ended = self.meeting.gather(&(is_alive, took, self.testbed.crew.host)).map(|all| {
            let slowest = all.iter().max_by(|a, b| a.1.total_cmp(&b.1)).expect("we are there");
            (Vec::from_iter(all.iter().map(|worker| worker.0)), slowest.2)
        });
        match (outcome, &ended) {
            (Err(error), Ok((alive, _))) if is_alive && alive.contains(&false) => {
                Err(error.context("while another worker was killed"))
            }
            (Err(error), _) if is_alive => Err(error),
            _ => ended,
        }
    }

    /// A round cannot end without one of its workers. The survivors show instead that their mounts
    /// still work: each writes a file beside the editor's packages, and reads those of the others.
    fn outlive(mut self, root: &Path, mut alive: Vec<bool>) -> Result<Ending> {
        let (workspace, stopwatch) = (&self.testbed.workspace, Timeline::start());
        let file_of = |worker: usize| workspace.small_file(format!("deps/survivor{worker}"));
        let ended = self.end_run();
        let written = if alive[self.index] { file_of(self.index).create(root) } else { Ok(()) };
        alive = self.end_step(ended.and(written), 0.0)?.0;
        let mut writers = (0..alive.len()).filter(|&worker| alive[self.index] && alive[worker]);
        let read = writers.try_for_each(|worker| file_of(worker).verify(root));
        if !self.end_step(read, 0.0)?.0[self.index] {
            return Ok(Ending::Killed);
        }
        let seconds = stopwatch.now();
        self.pause()?;
        Ok(Ending::Survived(seconds))
    }

    /// Unmounts, and returns the processor time that the daemon had used.
    fn pause(&self) -> Result<f64> {
        let Some(mount) = self.mount.lock().take() else { return Ok(0.0) };
        let cpu_seconds = mount.cpu_seconds()?.unwrap_or_default();
        mount.unmount().map(|()| cpu_seconds)
    }
}
