//! One host's share of the resumes, each timed from when it was due.

use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Options;
use super::volumes::{Paused, Pool, SMALL_VOLUME_FILES};
use crate::mount_log::{Log, Upsets};
use crate::parallel;
use crate::process::{machine_cpu_seconds, machine_threads};
use crate::seeded::Seeded;
use crate::testbed::{Mount, Testbed, Traffic};
use crate::timeline::Timeline;
use crate::workspace::SmallFile;

const MOUNTS_MAX: usize = 25;
const COLD_READER_THREADS: usize = 64;

/// What one host saw.
#[derive(Serialize, Deserialize)]
pub(super) struct Account {
    pub(super) resumes: Vec<Resumed>,
    /// How many seconds each cold reader took.
    pub(super) cold_reads: Vec<f64>,
    pub(super) failures: Vec<String>,
    /// When each resume was due that the machine had no threads for.
    pub(super) unstarted: Vec<f64>,
    pub(super) upsets: Upsets,
    /// All that the machine did meanwhile, this program included.
    pub(super) cpu_seconds: f64,
    pub(super) cpu_share: f64,
}

/// A resume that gave the right answers. Times are in milliseconds.
#[derive(Serialize, Deserialize)]
pub(super) struct Resumed {
    /// In seconds from the start.
    pub(super) due: f64,
    pub(super) is_used: bool,
    pub(super) had_crashed: bool,
    pub(super) lateness: f64,
    pub(super) waits: Vec<Wait>,
    pub(super) traffic: Traffic,
    pub(super) prefetches: u64,
    /// The mounts whose background reads were all prefetch, since they had nothing to checkpoint.
    #[serde(skip)]
    prefetchers: Vec<PathBuf>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Wait {
    pub(super) mounted: f64,
    pub(super) has_read: f64,
}

struct Resume {
    number: usize,
    due: f64,
    mounts: usize,
    wants_used: bool,
    crashes: bool,
}

pub(super) struct Storm<'a> {
    testbed: &'a Testbed,
    options: &'a Options,
    timeline: Timeline,
    pool: Mutex<Pool>,
}

impl<'a> Storm<'a> {
    pub(super) fn new(testbed: &'a Testbed, options: &'a Options, pool: Pool) -> Self {
        Self { testbed, options, timeline: Timeline::start(), pool: Mutex::new(pool) }
    }

    pub(super) fn rage(self) -> Result<Account> {
        let (log, cpu_before) = (Log::from_now(self.testbed), machine_cpu_seconds()?);
        let (resumes, failures) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
        let (cold_reads, mut unstarted) = (Mutex::new(Vec::new()), Vec::new());
        thread::scope(|scope| {
            for _ in self.testbed.crew.local_workers(self.options.cold_readers) {
                scope.spawn(|| match self.read_everything() {
                    Ok(seconds) => cold_reads.lock().push(seconds),
                    Err(error) => failures.lock().push(format!("a cold reader: {error:#}")),
                });
            }
            for resume in self.schedule() {
                self.timeline.sleep_until(resume.due);
                if machine_threads().is_ok_and(|threads| threads > self.options.threads_max) {
                    unstarted.push(resume.due);
                    continue;
                }
                let (storm, resumes, failures) = (&self, &resumes, &failures);
                scope.spawn(move || match storm.resume(&resume) {
                    Ok(resumed) => resumes.lock().push(resumed),
                    Err(error) => failures.lock().push(format!("{error:#}")),
                });
            }
        });
        let cpu_seconds = machine_cpu_seconds()? - cpu_before;
        let capacity = self.timeline.now() * thread::available_parallelism()?.get() as f64;

        let ((upsets, background_reads), mut resumes) = (log.read(), resumes.into_inner());
        for resume in &mut resumes {
            let reads = resume.prefetchers.iter().filter_map(|root| background_reads.get(root));
            resume.prefetches = reads.sum();
        }
        let (failures, cpu_share) = (failures.into_inner(), cpu_seconds / capacity);
        let cold_reads = cold_reads.into_inner();
        Ok(Account { resumes, cold_reads, failures, unstarted, upsets, cpu_seconds, cpu_share })
    }

    fn schedule(&self) -> impl Iterator<Item = Resume> {
        let Self { testbed: Testbed { crew, workspace, .. }, options, .. } = self;
        let per_second = options.resumes_per_minute / 60.0 / crew.hosts as f64;
        let mut choices = Seeded::new(workspace.seed, &format!("fleet/{}", crew.host));
        let mut due = 0.0;
        let plan = move |(turn, number)| {
            due += choices.gap(per_second);
            // Geometric, with a mean of five.
            let mounts = (1..MOUNTS_MAX).find(|_| choices.below(5) == 0).unwrap_or(MOUNTS_MAX);
            let crashes = choices.below(100) < options.crash_percent;
            Resume { number, due, mounts, wants_used: turn % 2 == 0, crashes }
        };
        let numbers = crew.local_workers(usize::MAX).enumerate();
        numbers.map(plan).take_while(|resume| resume.due <= options.seconds)
    }

    fn resume(&self, resume: &Resume) -> Result<Resumed> {
        let since_due = || (self.timeline.now() - resume.due) * 1e3;
        let lateness = since_due();
        let paused = self.pool.lock().take(resume.wants_used)?;
        let started = parallel::all(0..resume.mounts, |index| {
            let file = self.first_file(&paused, &format!("{}/{index}", resume.number));
            let (mount, mounted) = (self.testbed.mount(&paused.volume)?, since_due());
            stat_and_read(&file, &mount.root)?;
            Ok((mount, Wait { mounted, has_read: since_due() }))
        });
        let started = started.with_context(|| format!("resuming {}", paused.volume.name))?;
        let (mounts, waits): (Vec<_>, _) = started.into_iter().unzip();
        if let Some(file) = &paused.saved_before_crash {
            file.verify(&mounts[0].root).context("after a crash")?;
        }
        self.timeline.sleep_until(self.timeline.now() + self.options.stay);

        let (is_used, had_crashed) = (paused.is_used, paused.saved_before_crash.is_some());
        let prefetchers = mounts.iter().filter(|_| !had_crashed).map(|mount| mount.root.clone());
        let prefetchers = prefetchers.collect();
        let saved_before_crash = self.end(resume, mounts)?;
        let so_far = self.testbed.traffic(&paused.volume)?.unwrap_or_default();
        let traffic = so_far - paused.traffic;
        self.pool.lock().put_back(Paused { saved_before_crash, traffic: so_far, ..paused });
        Ok(Resumed {
            due: resume.due,
            is_used,
            had_crashed,
            lateness,
            waits,
            traffic,
            prefetches: 0,
            prefetchers,
        })
    }

    /// Gives the seconds that it took.
    fn read_everything(&self) -> Result<f64> {
        let (workspace, due) = (&self.testbed.workspace, self.options.seconds / 3.0);
        self.timeline.sleep_until(due);
        let paused = self.pool.lock().take(true)?;
        ensure!(paused.is_used, "every used volume is mounted: make more of them");
        let mount = self.testbed.mount(&paused.volume)?;
        let files = Vec::from_iter(0..workspace.dependency_files());
        let read = |&index: &usize| workspace.dependency(index).verify(&mount.root);
        parallel::map(&files, COLD_READER_THREADS, read)?;
        let seconds = self.timeline.now() - due;
        self.timeline.sleep_until(self.timeline.now() + self.options.stay);
        mount.unmount().map(|()| seconds)
    }

    fn first_file(&self, paused: &Paused, mount: &str) -> SmallFile {
        let workspace = &self.testbed.workspace;
        let files = if paused.is_used { workspace.dependency_files() } else { SMALL_VOLUME_FILES };
        workspace.dependency(Seeded::new(workspace.seed, mount).below(files))
    }

    /// Returns what was saved, if the resume ends in a crash.
    fn end(&self, resume: &Resume, mounts: Vec<Mount>) -> Result<Option<SmallFile>> {
        if !resume.crashes {
            return Mount::unmount_all(mounts).map(|()| None);
        }
        let file = self.testbed.workspace.small_file(format!("deps/saved{}", resume.number));
        file.create(&mounts[mounts.len() - 1].root)?;
        Mount::crash_all(mounts);
        Ok(Some(file))
    }
}

fn stat_and_read(file: &SmallFile, root: &Path) -> Result<()> {
    file.verify_size(root)?;
    file.verify(root)
}
