//! One resume, from the first mount command to the last unmount, with its workers kept in step.

use std::process::{Child, Command};
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use super::activity::{Activity, Sampler};
use super::gated::Agent;
use super::round::{Round, Step, Worker};
use super::saved::Saved;
use super::{Job, total};
use crate::crew::Meeting;
use crate::figures::percentile;
use crate::parallel;
use crate::process::machine_cpu_seconds;
use crate::testbed::{Mount, Target, Testbed, Traffic, Volume};

pub(super) struct Session<'a> {
    pub(super) testbed: &'a Testbed,
    pub(super) volume: &'a Volume,
    pub(super) mounts: usize,
    /// How many sessions this volume has had before.
    pub(super) number: usize,
    pub(super) job: Job,
    /// The command that runs beside each step of the cold round.
    pub(super) meanwhile: Option<&'a str>,
}

pub(super) struct Timings {
    pub(super) cold: Vec<Phase>,
    pub(super) warm: Option<Vec<Phase>>,
    pub(super) pause: Phase,
    pub(super) mount_seconds: Vec<f64>,
    /// The processor time of all daemons together, in the cold round and in the warm one.
    pub(super) cpu_seconds: Option<[f64; 2]>,
}

/// The wait for the slowest worker, and the traffic of them all.
pub(super) struct Phase {
    pub(super) name: &'static str,
    pub(super) seconds: f64,
    /// The whole machine's.
    pub(super) cpu_seconds: f64,
    pub(super) traffic: Option<Traffic>,
    /// The seconds of each worker that had work, in ascending order.
    pub(super) finishes: Vec<f64>,
    /// Which worker finished last.
    pub(super) last: usize,
    /// What this host's tools were seen doing until 90% of those workers had finished.
    pub(super) activities: Vec<Activity>,
}

impl Session<'_> {
    /// Runs this host's workers. Only the host of worker 0 gets the timings.
    pub(super) fn run(&self) -> Result<Option<Timings>> {
        let workers = self.testbed.crew.local_workers(self.mounts);
        let timings = parallel::all(workers, |&index| {
            self.work(index).with_context(|| format!("worker {index}"))
        })?;
        Ok(timings.into_iter().next().filter(|_| self.testbed.crew.leads()))
    }

    /// Runs one worker on this host, whichever that is.
    pub(super) fn work(&self, index: usize) -> Result<Timings> {
        let name = format!("{}/{}", self.volume.name, self.number);
        let meeting = self.testbed.crew.meet(&name, index, self.mounts)?;
        let mut clock = Clock { session: self, meeting, keeps_count: index == 0, counted: None };
        let worker = Worker { index, of: self.mounts };
        let round = |half: usize| Round::new(self.testbed, worker, self.job, self.number, half);
        let rounds = (0..self.job.rounds_in(self.number)).map(round).collect::<Result<Vec<_>>>()?;

        clock.restart_count()?;
        let ((mount, mut agent), mounting) = clock.time("mount", true, || {
            let mount = self.testbed.mount_worker(self.volume, index)?;
            let is_gated = self.volume.target.is_gated();
            let agent = is_gated.then(|| Agent::start(self.testbed, &mount.root)).transpose()?;
            Ok((mount, agent))
        })?;
        let (root, user) = (mount.root.clone(), self.testbed.user);
        let mut beside = Vec::new();
        let mut play = |round: &Round, meanwhile: Option<&str>| -> Result<Vec<Phase>> {
            let is_batched = self.volume.target == Target::Batch;
            let is_delegated = is_batched || agent.is_some();
            let saved = is_delegated.then(|| Saved::new(self.testbed, round)).transpose()?;
            let time = |&(name, step): &(_, Step)| {
                let perform = || {
                    if let Some(command) = meanwhile {
                        beside.push(self.start_beside(command, index, name, &mount)?);
                    }
                    let Some(saved) = &saved else { return user.act(|| step(round, &root)) };
                    match &mut agent {
                        _ if !round.has_work_in(name) => Ok(()),
                        Some(agent) => agent.perform(&saved.step(name, &root)),
                        None => saved.step(name, &root).perform_in_batch(self.testbed),
                    }
                };
                Ok(clock.time(name, round.has_work_in(name), perform)?.1)
            };
            Round::STEPS.iter().map(time).collect()
        };
        let cold = Vec::from_iter(
            [mounting].into_iter().chain(play(&rounds[0], self.meanwhile).context("cold round")?),
        );
        let cpu_when_warm = mount.cpu_seconds()?;
        if index == 0 && self.number > 0 {
            let Self { volume, mounts, number, .. } = self;
            let (target, seconds) = (volume.target.name(), total(&cold, ""));
            eprintln!("{target} on {mounts}, resume {number}: cold round, {seconds:.2} s");
        }
        let warm =
            rounds.get(1).map(|round| play(round, None)).transpose().context("warm round")?;
        for mut command in beside {
            ensure!(command.wait()?.success(), "the command of --meanwhile failed");
        }
        let cpu = cpu_when_warm.zip(mount.cpu_seconds()?).map(|(cold, both)| [cold, both - cold]);

        agent.map(Agent::finish).transpose()?;
        clock.time("audit", true, || {
            user.act(|| rounds.iter().rev().try_for_each(|round| round.audit(&root)))
        })?;
        clock.time("tidy", true, || {
            rounds.iter().rev().try_for_each(|round| round.uninstall(&root))
        })?;
        let mount_seconds = clock.meeting.gather(&mount.took.as_secs_f64())?;
        let cpu_seconds = clock.meeting.gather(&cpu)?.into_iter().flatten();
        let cpu_seconds = cpu_seconds.reduce(|sum, one| [sum[0] + one[0], sum[1] + one[1]]);
        let ((), pause) = clock.time("pause", true, || mount.unmount())?;
        Ok(Timings { cold, warm, pause, mount_seconds, cpu_seconds })
    }

    fn start_beside(
        &self,
        command: &str,
        worker: usize,
        step: &str,
        mount: &Mount,
    ) -> Result<Child> {
        let daemon = mount.daemon.as_ref().context("--meanwhile needs a target with a daemon")?;
        let mut shell = Command::new("sh");
        shell.args([
            "-c",
            command,
            "meanwhile",
            &self.number.to_string(),
            &worker.to_string(),
            step,
        ]);
        Ok(shell.arg(&mount.root).arg(daemon.pid().to_string()).spawn()?)
    }
}

struct Clock<'a> {
    session: &'a Session<'a>,
    meeting: Meeting,
    keeps_count: bool,
    counted: Option<Traffic>,
}

impl Clock<'_> {
    fn time<T>(
        &mut self,
        name: &'static str,
        has_work: bool,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Phase)> {
        // The first barrier absorbs any untimed work. Nobody passes the second before worker 0 has
        // started its clock, however late that thread is scheduled.
        self.meeting.wait()?;
        let cpu_so_far = || if self.keeps_count { machine_cpu_seconds() } else { Ok(0.0) };
        let sampler = (self.keeps_count && self.session.job.breakdown).then(Sampler::start);
        let (cpu_before, start) = (cpu_so_far()?, Instant::now());
        self.meeting.wait()?;
        let result = work().context(name)?;
        let all = self.meeting.gather(&has_work.then(|| start.elapsed().as_secs_f64()))?;
        let seconds = start.elapsed().as_secs_f64();
        let cpu_seconds = cpu_so_far()? - cpu_before;
        let mut finishes = Vec::from_iter(all.iter().flatten().copied());
        finishes.sort_by(f64::total_cmp);
        let last = all.iter().position(|it| it.as_ref() == finishes.last()).unwrap_or(0);
        let activities = sampler.map(|it| it.stop(percentile(&finishes, 90))).unwrap_or_default();
        let traffic = self.restart_count()?;
        Ok((result, Phase { name, seconds, cpu_seconds, traffic, finishes, last, activities }))
    }

    /// Returns the traffic since the last call, so that no request falls between two phases.
    fn restart_count(&mut self) -> Result<Option<Traffic>> {
        let earlier = self.counted;
        if self.keeps_count {
            self.counted = self.session.testbed.traffic(self.session.volume)?;
        }
        Ok(self.counted.zip(earlier).map(|(now, earlier)| now - earlier))
    }
}
