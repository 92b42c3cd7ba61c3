//! One resume, from the first mount command to the last unmount, with its workers kept in step.

use std::process::Child;
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};

use super::clock::{Clock, Phase};
use super::fault::{Fault, Strike};
use super::post::Post;
use super::round::{Round, Step, Worker};
use super::saved::Saved;
use super::{Job, total};
use crate::parallel;
use crate::testbed::{Bucket, Target, Testbed, Volume};

pub(super) struct Session<'a> {
    pub(super) testbed: &'a Testbed,
    pub(super) volume: &'a Volume,
    pub(super) mounts: usize,
    /// How many sessions this volume has had before.
    pub(super) number: usize,
    pub(super) job: Job,
    /// The command that runs beside each step of the cold round.
    pub(super) meanwhile: Option<&'a str>,
    pub(super) fault: Option<Fault>,
}

pub(super) struct Timings {
    pub(super) cold: Vec<Phase>,
    pub(super) warm: Option<Vec<Phase>>,
    pub(super) pause: Phase,
    pub(super) mount_seconds: Vec<f64>,
    /// The processor time of all daemons together, in the cold round and in the warm one.
    pub(super) cpu_seconds: Option<[f64; 2]>,
    /// Of all the mounts in the cold round, under `--breakdown`.
    pub(super) requests: Vec<Bucket>,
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
        let Self { testbed, volume, mounts, number, job, .. } = *self;
        let parts = (0..job.rounds_in(number)).map(|half| Part::new(self, index, half));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        let meeting = testbed.crew.meet(&format!("{}/{number}", volume.name), index, mounts)?;
        let mut clock = Clock::start(testbed, volume, meeting, index, job.breakdown)?;
        let mut player = Player {
            session: self,
            index,
            post: None,
            dead: None,
            beside: Vec::new(),
            striker: None,
        };

        let cold = player.play_cold(&mut clock, &parts[0]).context("cold round")?;
        let cpu_when_warm = player.post()?.mount.cpu_seconds()?;
        let requests = player.post()?.mount.request_times()?;
        if index == 0 && number > 0 {
            let (target, seconds) = (volume.target.name(), total(&cold, ""));
            eprintln!("{target} on {mounts}, resume {number}: cold round, {seconds:.2} s");
        }
        let warm = parts.get(1).map(|part| player.play(&mut clock, part, None, None));
        let warm = warm.transpose().context("warm round")?;
        let Player { post, beside, .. } = player;
        let post = post.expect("it was taken after the cold round");
        for mut command in beside {
            ensure!(command.wait()?.success(), "the command of --meanwhile failed");
        }
        let cpu = cpu_when_warm.zip(post.mount.cpu_seconds()?);
        let cpu = cpu.map(|(cold, both)| [cold, both - cold]);

        let mount = post.leave()?;
        let (root, mut parts) = (&mount.root, parts.iter().rev());
        let audit = || parts.clone().try_for_each(|part| part.round.audit(root));
        clock.time("audit", true, || testbed.user.act(audit))?;
        clock.time("tidy", true, || {
            parts.try_for_each(|part| part.whole.as_ref().unwrap_or(&part.round).uninstall(root))
        })?;
        let mount_seconds = clock.meeting.gather(&mount.took.as_secs_f64())?;
        let requests = clock.meeting.gather(&requests)?.into_iter().flatten().collect();
        let cpu_seconds = clock.meeting.gather(&cpu)?.into_iter().flatten();
        let cpu_seconds = cpu_seconds.reduce(|sum, one| [sum[0] + one[0], sum[1] + one[1]]);
        let ((), pause) = clock.time("pause", true, || mount.unmount())?;
        Ok(Timings { cold, warm, pause, mount_seconds, cpu_seconds, requests })
    }
}

/// What one worker does in one round.
struct Part {
    round: Round,
    saved: Saved,
    /// Everybody's work, if this worker is to bring its host's own disk up to date after each step.
    whole: Option<Round>,
}

impl Part {
    fn new(session: &Session, index: usize, half: usize) -> Result<Self> {
        let Session { testbed, volume, mounts, number, job, .. } = *session;
        let round = |index, of| Round::new(testbed, Worker { index, of }, job, number, half);
        let is_apart = volume.target == Target::Disk && testbed.crew.hosts.min(mounts) > 1;
        let whole = (is_apart && testbed.crew.is_first_on_host(index)).then(|| round(0, 1));
        let round = round(index, mounts)?;
        Ok(Self { saved: Saved::new(testbed, &round)?, round, whole: whole.transpose()? })
    }
}

/// One worker, through whatever strikes it.
struct Player<'a> {
    session: &'a Session<'a>,
    index: usize,
    /// It has none before it first mounts, nor after a kill until it is needed again.
    post: Option<Post<'a>>,
    /// What a kill has left, which is cleared away only when the clock has stopped.
    dead: Option<Post<'a>>,
    beside: Vec<Child>,
    striker: Option<JoinHandle<Result<()>>>,
}

impl<'a> Player<'a> {
    fn post(&mut self) -> Result<&mut Post<'a>> {
        let Session { testbed, volume, job, .. } = *self.session;
        let take = || Post::take(testbed, volume, self.index, job.breakdown);
        let post = self.post.take().map_or_else(take, Ok)?;
        Ok(self.post.insert(post))
    }

    fn play_cold(&mut self, clock: &mut Clock, part: &Part) -> Result<Vec<Phase>> {
        let Session { testbed, number, meanwhile, fault, .. } = *self.session;
        let seed = testbed.workspace.seed;
        let strike = fault.and_then(|fault| Strike::draw(fault, seed, number, &part.round));
        let mut phases = vec![clock.time("mount", true, || self.post().map(drop))?.1];
        phases.extend(self.play(clock, part, meanwhile, strike.as_ref())?);
        self.dead = None;
        if let Some(striker) = self.striker.take() {
            striker.join().expect("the striker does not panic")?;
        }
        Ok(phases)
    }

    fn play(
        &mut self,
        clock: &mut Clock,
        part: &Part,
        meanwhile: Option<&str>,
        strike: Option<&Strike>,
    ) -> Result<Vec<Phase>> {
        let (testbed, number) = (self.session.testbed, self.session.number.to_string());
        let time = |step @ (name, _): (&'static str, Step)| {
            let has_work = part.round.has_work_in(name);
            let ((), phase) = clock.time(name, has_work, || {
                if let Some(command) = meanwhile {
                    let index = self.index.to_string();
                    let child = self.post()?.start_beside(command, [&number, &index, name])?;
                    self.beside.push(child);
                }
                match strike.filter(|strike| strike.step == name) {
                    Some(strike) => self.perform_struck(part, step, strike),
                    None if has_work => self.post()?.perform(&part.round, &part.saved, step),
                    None => Ok(()),
                }
            })?;
            if let Some(whole) = &part.whole {
                let root = &self.post()?.mount.root;
                testbed.user.act(|| whole.catch_up(step, root, testbed.crew.leads()))?;
            }
            Ok(phase)
        };
        Round::STEPS.into_iter().map(time).collect()
    }

    fn perform_struck(&mut self, part: &Part, step: (&str, Step), strike: &Strike) -> Result<()> {
        let Session { testbed, number, .. } = *self.session;
        eprintln!("resume {number}: worker {} is struck in the step `{}`", self.index, step.0);
        let (Part { round, saved, .. }, post) = (part, self.post()?);
        let is_done = if strike.fault == Fault::Freeze {
            post.freeze_in(saved, step.0, strike.delay)?
        } else {
            let (outcome, striker) =
                strike.during(post.daemon()?, || post.perform(round, saved, step));
            self.striker = Some(striker);
            if strike.fault == Fault::Pause {
                return outcome;
            }
            outcome.is_ok()
        };
        self.dead = self.post.take();
        if is_done {
            return Ok(());
        }
        let post = self.post()?;
        let is_done = testbed.user.act(|| round.salvage(step.0, &post.mount.root))?;
        if is_done {
            Ok(())
        } else {
            post.perform(round, saved, step).context("in a lost worker's place")
        }
    }
}
