//! The programs that use a mount and record what happens.
//!
//! They run in a process of their own, so that they can be paused and killed like any other.

mod appending;
mod calls;
mod drafts;
mod following;
mod locking;
mod lulls;
mod mapping;
mod nests;
mod permissions;
mod program;
mod reading;
mod signs;
mod steps;
mod telling;
mod walk;
mod watching;
mod workload;

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use crate::history::{Action, Errand, OperationId, Outcome, Recorder, SessionId};
use calls::Caller;
use lulls::Lulls;
pub(crate) use signs::look;
pub(crate) use telling::{DESCRIPTOR, FINISHED};
use workload::{Pace, Workload};

const EVERYDAY_THREADS: usize = 4;
const PACED_THREADS: u32 = 8;
const BATCH_THREADS: usize = 2;
/// Batches are short, so that many of them end just before a fault, or during one.
const BATCH_STEPS_MAX: usize = 8;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than the store outage that a mount must outlive.
const FAILING_UNTIL_LOST: Duration = Duration::from_secs(12);
/// Longer than a run may outlive its mount.
const LINGERING: Duration = Duration::from_secs(15);
/// Above any number of files in a run, and not a status of `tarn run` itself.
const TELLING_FAILED: u8 = 99;
/// Lower numbers belong to the process that mounts and unmounts.
const FIRST_SEQUENCE: u64 = 10;

// Each switch widens what is checked, by an amount that was not measured. They are off so that the
// everyday work keeps its share of the run, and each scenario turns on those that it is about. See
// `journal/history-checker.md`.
/// What a mount's programs do besides the everyday work.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Load {
    /// Adds attributes, hard links, moves of directories, truncation, mappings and more.
    #[arg(long)]
    pub varied: bool,
    /// Adds threads that fight over the names of one directory, and of one for each mount.
    #[arg(long)]
    pub crowded: bool,
    /// Adds threads that look without rest at a few files, as others resize them or change their mode.
    #[arg(long)]
    pub racing: bool,
    /// Adds threads that leave writes uncommitted for a while, and others that follow their logs.
    #[arg(long)]
    pub tailing: bool,
    /// Adds a thread that looks at those files only in ways for which the kernel asks nothing.
    #[arg(long)]
    pub blind: bool,
    /// Adds threads that append with `RWF_APPEND` too, and leave a log open for about a second.
    #[arg(long)]
    pub slow_logs: bool,
    /// Adds threads that keep opening a directory with `O_PATH`, as other mounts move it.
    #[arg(long)]
    pub stalking: bool,
    /// Adds a thread that writes and closes files, and then makes them executable.
    #[arg(long)]
    pub linking: bool,
    /// Adds threads that leave new files unsaved, and one that renames every mount's over a saved file.
    #[arg(long)]
    pub drafting: bool,
    /// Adds a thread that keeps an inotify watch on every directory.
    #[arg(long)]
    pub inotify: bool,
    /// Keeps each mount's changes and locks in its own area, so that none conflicts with another's.
    #[arg(long)]
    pub apart: bool,
    /// Adds a series of `tarn batch` commands on each mount, and makes half the areas rebuildable.
    #[arg(long)]
    pub deferring: bool,
    /// Adds a series of `tarn run` commands for each way out of one, with an observer outside.
    #[arg(skip)]
    pub telling: bool,
    /// Starts the programs with `tarn preload`, so that they answer their own `stat` calls. Some do nothing else.
    #[arg(long)]
    pub preloading: bool,
    /// Has the programs rest for most of the time, so that their mount falls asleep.
    #[arg(long)]
    pub lulls: bool,
    /// Has each thread rest for this long after each step, so that hundreds of mounts fit on a few machines.
    #[arg(long, default_value_t = 0)]
    pub rest_ms: u64,
    /// Adds this many changes of metadata a second on each mount that writes.
    #[arg(long, default_value_t = 0)]
    pub pace: u32,
}

impl Load {
    pub(crate) fn flags(self) -> impl Iterator<Item = String> {
        let switches = [
            self.varied.then_some("--varied"),
            self.crowded.then_some("--crowded"),
            self.racing.then_some("--racing"),
            self.tailing.then_some("--tailing"),
            self.blind.then_some("--blind"),
            self.slow_logs.then_some("--slow-logs"),
            self.stalking.then_some("--stalking"),
            self.linking.then_some("--linking"),
            self.drafting.then_some("--drafting"),
            self.inotify.then_some("--inotify"),
            self.apart.then_some("--apart"),
            self.preloading.then_some("--preloading"),
            self.lulls.then_some("--lulls"),
        ];
        switches
            .into_iter()
            .flatten()
            .map(String::from)
            .chain([format!("--pace={}", self.pace), format!("--rest-ms={}", self.rest_ms)])
    }
}

type Role = Box<dyn FnMut(&mut Workload, &mut Caller) + Send>;

#[derive(clap::Args)]
pub(crate) struct Client {
    #[arg(long)]
    mount: PathBuf,
    #[arg(long)]
    history: PathBuf,
    #[arg(long)]
    node: u32,
    #[arg(long)]
    session: u32,
    /// The mount comes back by itself, so it is never given up.
    #[arg(long)]
    rejoins: bool,
}

impl Client {
    /// Runs the workload until stdin closes. Prints a line if the mount seems lost for good.
    pub(crate) fn work(&self, nodes: u32, seed: u64, load: Load) -> Result<()> {
        // A caller that dies during a write may rightly leave half of it, which looks like a tear.
        // SAFETY: ignoring a signal installs no handler.
        unsafe { libc::signal(libc::SIGTERM, libc::SIG_IGN) };
        permissions::let_others_pass();
        let recorder = self.recorder()?;
        if !self.enter_mount()? {
            return Ok(());
        }
        let mut seeds = Rng::with_seed(seed ^ self.first_id().0);
        let running = Arc::new(AtomicBool::new(true));
        let lulls = load.lulls.then(|| Lulls::new(&mut seeds));
        let is_writer = self.node < nodes;
        let probed = if is_writer { format!("area{}/probe", self.node) } else { String::new() };
        let play = |mut role: Role, random| {
            let mut workload = Workload::new(self.node, nodes, load.apart, random)
                .resting_only_while(running.clone());
            let mut caller = Caller::new(Path::new("."), &recorder);
            while running.load(Ordering::Relaxed) {
                role(&mut workload, &mut caller);
                thread::sleep(Duration::from_millis(load.rest_ms));
                if let Some(lulls) = lulls.as_ref().filter(|lulls| lulls.is_on()) {
                    caller = Caller::new(Path::new("."), &recorder);
                    lulls.outlast(&running);
                }
            }
        };
        let is_apart = Barrier::new(2);
        thread::scope(|scope| {
            if load.varied || load.racing {
                let (random, is_apart) = (seeds.fork(), &is_apart);
                scope.spawn(move || {
                    program::keep_descriptors_apart();
                    is_apart.wait();
                    play(Box::new(Workload::running), random);
                });
                is_apart.wait();
            }
            for role in roles(load, is_writer) {
                let random = seeds.fork();
                scope.spawn(move || play(role, random));
            }
            if load.inotify {
                scope.spawn(|| watching::watch_everything(&running));
            }
            if lulls.is_none() {
                scope.spawn(|| self.probe(&probed, &recorder, &running));
            }
            let closed = io::stdin().read_to_end(&mut Vec::new());
            running.store(false, Ordering::Relaxed);
            closed
        })?;
        Ok(())
    }

    /// Does everyday work for a moment, as a member of the session's `batch`th batch.
    /// One that works `apart` only closes files of its own, so that it never waits for the store.
    pub(crate) fn work_briefly(
        &self,
        nodes: u32,
        seed: u64,
        batch: u64,
        apart: bool,
    ) -> Result<()> {
        let step = if apart { Workload::closing } else { Workload::everyday };
        let batch = OperationId::of_batch(self.first_id().session(), batch);
        let recorder = Recorder::open(&self.history, OperationId(batch.0 + 1))?;
        if !self.enter_mount()? {
            return Ok(());
        }
        let mut seeds = Rng::with_seed(seed ^ batch.0);
        thread::scope(|scope| {
            for _ in 0..BATCH_THREADS {
                let steps = seeds.usize(1..=BATCH_STEPS_MAX);
                let mut workload = Workload::new(self.node, nodes, apart, seeds.fork());
                let mut caller = Caller::new(Path::new("."), &recorder);
                scope.spawn(move || (0..steps).for_each(|_| step(&mut workload, &mut caller)));
            }
        });
        Ok(())
    }

    /// Does an errand inside a run, and returns its exit status.
    pub(crate) fn tell(&self, errand: Errand, observer: &str) -> Result<u8> {
        let recorder = Recorder::open(&self.history, OperationId(errand.run.0 + 1))?;
        if !self.enter_mount().unwrap_or(false) {
            return Ok(TELLING_FAILED);
        }
        let Err(error) = telling::tell(errand, observer, &recorder) else {
            return Ok(errand.files);
        };
        // Even a run that says nothing more must be ended if its mount has lapsed.
        thread::sleep(LINGERING);
        eprintln!("{error:#}");
        Ok(TELLING_FAILED)
    }

    /// Lists, stats and reads everything in the volume.
    pub(crate) fn walk(&self) -> Result<()> {
        walk::walk(&self.mount, &self.recorder()?);
        Ok(())
    }

    /// Programs work from inside the mount, since SIGTERM detaches it, and its path then leads to
    /// the local disk. Returns false if that has happened already.
    fn enter_mount(&self) -> Result<bool> {
        while std::env::set_current_dir(&self.mount).is_err() {
            thread::sleep(PROBE_INTERVAL);
        }
        let here =
            statx(CWD, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        Ok(here.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    }

    fn probe(&self, path: &str, recorder: &Recorder, running: &AtomicBool) {
        let mut caller = Caller::new(Path::new("."), recorder);
        let mut failing_since = None;
        // After a rejoin a file that has lost nothing works again, but a directory from before never does.
        let mut root =
            (self.rejoins && !path.is_empty()).then(|| Caller::new(Path::new("."), recorder));
        let (mut last_round, mut has_stalled) = (None::<Instant>, false);
        while running.load(Ordering::Relaxed) {
            let previous = last_round.replace(Instant::now());
            has_stalled |= previous.is_some_and(|it| it.elapsed() > FAILING_UNTIL_LOST);
            // Its fsync stores everything, so it must not run before a stall has had something to lose.
            if let Some(root) = root.as_mut().filter(|_| previous.is_none() || has_stalled) {
                root.call("", Action::Probe);
            }
            if caller.call(path, Action::Probe) == Outcome::Done {
                failing_since = None;
            } else if failing_since.get_or_insert_with(Instant::now).elapsed() > FAILING_UNTIL_LOST
                && !self.rejoins
            {
                return println!("lost");
            }
            thread::sleep(PROBE_INTERVAL);
        }
    }

    fn first_id(&self) -> OperationId {
        OperationId::new(SessionId { node: self.node, number: self.session }, FIRST_SEQUENCE)
    }

    fn recorder(&self) -> Result<Recorder> {
        Recorder::open(&self.history, self.first_id())
    }
}

/// What each thread does, over and over.
fn roles(load: Load, is_writer: bool) -> Vec<Role> {
    let mut steps = vec![Workload::everyday as fn(&mut Workload, &mut Caller); EVERYDAY_THREADS];
    if is_writer {
        steps.extend([Workload::bulk, Workload::locking]);
    }
    if load.varied {
        steps.extend([
            Workload::varied,
            Workload::varied,
            Workload::rewriting,
            Workload::lingering,
            Workload::guarding,
        ]);
        if is_writer {
            steps.push(Workload::sharing);
        }
    }
    if load.crowded {
        steps.extend([Workload::crowding as fn(&mut Workload, &mut Caller); EVERYDAY_THREADS]);
    }
    if load.crowded && is_writer {
        steps.extend([Workload::huddling as fn(&mut Workload, &mut Caller); EVERYDAY_THREADS]);
    }
    if load.racing {
        let chase = if is_writer { Workload::resizing } else { Workload::chasing };
        steps.extend([chase, Workload::chasing_growth, Workload::knocking, Workload::guarding]);
    }
    if load.tailing {
        steps.extend([Workload::following as fn(&mut Workload, &mut Caller); 2]);
    }
    if load.blind {
        steps.push(Workload::peering);
    }
    if load.tailing && is_writer {
        steps.extend([Workload::logging, Workload::logging, Workload::dawdling]);
    }
    if load.slow_logs && is_writer {
        steps.extend([Workload::logging_slowly as fn(&mut Workload, &mut Caller); 3]);
    }
    if load.stalking {
        steps.extend([Workload::stalking as fn(&mut Workload, &mut Caller); 2]);
    }
    if load.preloading {
        steps.extend([Workload::staring as fn(&mut Workload, &mut Caller); 4]);
    }
    if load.stalking && is_writer {
        steps.push(Workload::fleeing);
    }
    if load.linking && is_writer {
        steps.push(Workload::linking);
    }
    if load.drafting && is_writer {
        steps.extend([Workload::drafting, Workload::drafting, Workload::publishing]);
    }
    let mut roles: Vec<_> = steps.into_iter().map(|step| Box::new(step) as Role).collect();
    for _ in (0..PACED_THREADS).filter(|_| is_writer && load.pace > 0) {
        let mut pace = Pace::new(f64::from(load.pace) / f64::from(PACED_THREADS));
        roles.push(Box::new(move |workload, caller| workload.paced(caller, &mut pace)));
    }
    roles
}
