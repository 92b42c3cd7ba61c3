//! One host's workers: its part in every resume that has a mount there.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use super::schedule::{Resume, Schedule};
use crate::crew::{Abandoned, Meeting};
use crate::machine::{Meter, Usage};
use crate::mount_log::{Log, Upsets};
use crate::parallel;
use crate::process::machine_cpu_seconds;
use crate::resume::{Job, Round, Worker};
use crate::testbed::{Mount, Testbed, Traffic, Volume};
use crate::timeline::Timeline;

/// What one host saw.
#[derive(Serialize, Deserialize)]
pub(super) struct Account {
    pub(super) endings: Vec<Ending>,
    pub(super) failures: Vec<String>,
    pub(super) upsets: Upsets,
    /// All that the machine did, from the first resume to the last pause.
    pub(super) cpu_seconds: f64,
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
    /// The seconds of each phase. The first is timed from when the resume was due.
    pub(super) phases: Vec<(String, f64)>,
    pub(super) daemons_cpu_seconds: f64,
    /// With the audit's and the pause's.
    pub(super) traffic: Option<Traffic>,
}

/// A volume, and the traffic that it took to copy it.
pub(super) type Copied = (Volume, Option<Traffic>);

pub(super) struct Host<'a> {
    testbed: &'a Testbed,
    schedule: &'a Schedule,
    /// The copies in each store.
    volumes: Vec<Vec<Copied>>,
    /// By the worker's index and the number of mounts.
    rounds: HashMap<(usize, usize), Round>,
    mounts: Mutex<Vec<Weak<Exposed>>>,
}

/// A mount that a kill of its host would hit. It is `None` once that has happened.
type Exposed = Mutex<Option<Mount>>;

impl<'a> Host<'a> {
    /// Works out every part that this host will play, before any clock starts.
    pub(super) fn prepare(
        testbed: &'a Testbed,
        schedule: &'a Schedule,
        mut volumes: Vec<Vec<Copied>>,
    ) -> Result<Self> {
        volumes.truncate(testbed.store.one_of);
        let mut host =
            Self { testbed, schedule, volumes, rounds: HashMap::new(), mounts: Mutex::default() };
        let parts = host.workers().map(|(resume, index)| (index, resume.hosts.len()));
        let parts = Vec::from_iter(BTreeSet::from_iter(parts));
        let rounds = parallel::map(&parts, 8, |&(index, of)| {
            Round::new(testbed, Worker { index, of }, Job::USUAL, 1, 0).map(Round::into_last)
        })?;
        host.rounds = parts.into_iter().zip(rounds).collect();
        Ok(host)
    }

    /// Starts each of this host's workers when it is due, and waits for them all.
    pub(super) fn serve(&self) -> Result<Account> {
        let (log, cpu_before) = (Log::from_now(self.testbed), machine_cpu_seconds()?);
        let (timeline, outcomes) = (Timeline::start(), Mutex::new(Vec::new()));
        let usage = thread::scope(|scope| {
            scope.spawn(|| self.kill_when_due(timeline));
            let usage = scope.spawn(|| self.meter_steady_load(timeline));
            for (resume, index) in self.workers() {
                timeline.sleep_until(resume.due);
                let outcomes = &outcomes;
                scope.spawn(move || {
                    let outcome = self.work(resume, index, timeline);
                    let what = || format!("resume {}, worker {index}", resume.number);
                    outcomes.lock().push(outcome.with_context(what));
                });
            }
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
        Ok(Account { endings, failures, upsets: log.read().0, cpu_seconds, usage })
    }

    /// This host's workers, in the order in which they are due.
    fn workers(&self) -> impl Iterator<Item = (&'a Resume, usize)> + use<'a> {
        let here = self.testbed.crew.host;
        self.schedule.resumes.iter().flat_map(move |resume| {
            let indexes = (0..resume.hosts.len()).filter(move |&at| resume.hosts[at] == here);
            indexes.map(move |index| (resume, index))
        })
    }

    fn meter_steady_load(&self, timeline: Timeline) -> Result<Usage> {
        timeline.sleep_until(self.schedule.seconds / 3.0);
        let meter = Meter::start()?;
        timeline.sleep_until(self.schedule.seconds);
        meter.stop()
    }

    fn kill_when_due(&self, timeline: Timeline) {
        let kills = self.schedule.kills.iter().filter(|(_, host)| *host == self.testbed.crew.host);
        for &(due, _) in kills {
            timeline.sleep_until(due);
            let exposed = std::mem::take(&mut *self.mounts.lock());
            let mounts = exposed.iter().filter_map(|mount| mount.upgrade()?.lock().take());
            let mounts = Vec::from_iter(mounts);
            // Dropping a mount kills it too, but slowly, and these should all die together.
            for daemon in mounts.iter().flat_map(|mount| &mount.daemon) {
                _ = daemon.signal(Signal::KILL);
            }
        }
    }

    fn work(&self, resume: &Resume, index: usize, timeline: Timeline) -> Result<Ending> {
        let (stores, mounts) = (self.volumes.len(), resume.hosts.len());
        let (volume, copying) = &self.volumes[resume.number % stores][resume.number / stores];
        let round = &self.rounds[&(index, mounts)];
        let meeting = self.testbed.crew.meet(&volume.name, index, mounts)?;
        let mount = self.testbed.mount(volume)?;
        let (root, mount) = (mount.root.clone(), Arc::new(Mutex::new(Some(mount))));
        self.mounts.lock().push(Arc::downgrade(&mount));
        let mut player = Player { testbed: self.testbed, index, meeting, mount };

        let mounting = ("mount", (|_, _| Ok(())) as fn(&Round, &Path) -> Result<()>);
        let steps =
            [mounting].into_iter().chain(Round::STEPS).chain([("audit", Round::audit as _)]);
        let (mut phases, mut began) = (Vec::new(), resume.due);
        for (name, step) in steps {
            let alive = player.end_step(step(round, &root)).context(name)?;
            if alive.contains(&false) {
                return player.outlive(&root, alive).context("after a kill");
            }
            let ended = timeline.now();
            phases.push((name.to_owned(), ended - std::mem::replace(&mut began, ended)));
        }
        // The audit is not part of the wait.
        phases.pop();

        let cpu_seconds = player.pause()?;
        let daemons_cpu_seconds = player.meeting.gather(&cpu_seconds)?.into_iter().sum();
        if index > 0 {
            return Ok(Ending::Helped);
        }
        let traffic = self.testbed.traffic_since(volume, *copying)?;
        Ok(Ending::Edited(Played { mounts, phases, daemons_cpu_seconds, traffic }))
    }
}

/// One worker, while it has a mount.
struct Player<'a> {
    testbed: &'a Testbed,
    index: usize,
    meeting: Meeting,
    mount: Arc<Exposed>,
}

impl Player<'_> {
    /// Waits for the other workers, and tells which are alive. Only one that was killed may fail.
    fn end_step(&mut self, outcome: Result<()>) -> Result<Vec<bool>> {
        let is_alive = self.mount.lock().is_some();
        let alive = self.meeting.gather(&is_alive);
        match (outcome, &alive) {
            (Err(error), Ok(alive)) if is_alive && alive.contains(&false) => {
                Err(error.context("while another worker was killed"))
            }
            (Err(error), _) if is_alive => Err(error),
            _ => alive,
        }
    }

    /// A round cannot end without one of its workers. The survivors show instead that their mounts
    /// still work: each writes a file beside the editor's packages, and reads those of the others.
    fn outlive(mut self, root: &Path, mut alive: Vec<bool>) -> Result<Ending> {
        let (workspace, stopwatch) = (&self.testbed.workspace, Timeline::start());
        let file_of = |worker: usize| workspace.small_file(format!("deps/survivor{worker}"));
        let written = if alive[self.index] { file_of(self.index).create(root) } else { Ok(()) };
        alive = self.end_step(written)?;
        let mut writers = (0..alive.len()).filter(|&worker| alive[self.index] && alive[worker]);
        let read = writers.try_for_each(|worker| file_of(worker).verify(root));
        if !self.end_step(read)?[self.index] {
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
