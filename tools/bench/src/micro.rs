//! Single measurements, each of one wait that the main job is made of.

mod aging;
mod echoing;
mod large;
mod reading;
mod sharing;
mod sqlite;
mod starting;
mod watching;
mod writing;

use std::cell::OnceCell;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

pub(crate) use self::echoing::Echo;
use crate::figures::Column;
use crate::parallel;
use crate::resume::{Job, used_volume};
use crate::seeded::Seeded;
use crate::testbed::{Mount, Target, Testbed, Volume};
use crate::workspace::{SmallFile, Workspace};

#[derive(clap::Args)]
#[command(next_help_heading = "The measurements")]
pub(crate) struct Options {
    /// By default, all of them. The counts are those of --size full.
    measurements: Vec<Measurement>,
    /// How often to take each, the targets in turn. A p99 needs 100 samples.
    #[arg(long, default_value_t = 3)]
    runs: usize,
}

#[derive(Clone, Copy, ValueEnum)]
enum Measurement {
    /// From the start of a mount to the first byte of a file chosen at random.
    FirstByte,
    /// The same, when the earlier mounts were all killed while writing.
    FirstByteAfterCrash,
    /// The requests, memory and processor time of 25 mounts that do nothing.
    Idle,
    /// A cold serial read of 500 neighbouring files that were imported.
    SubtreeImported,
    /// The same, of files that were written through a mount.
    SubtreeWritten,
    /// Bytes from the store when 25 mounts read the same files, against one mount's.
    SharedRead,
    /// Create, write 4 KiB and close; append and fsync; and a raw PUT for reference.
    DurableWrite,
    /// mkdir, rename and unlink from one thread, with other mounts attached.
    Namespace,
    /// `rm -rf` of 30,000 files, with other mounts attached.
    RemoveTree,
    /// A file of 1 GiB, or four times --large-mb: written, read cold by one reader and by 16, and read warm.
    Large,
    /// The same, with bytes that compress to half.
    LargeCompressible,
    /// As many bytes, written and read by 64 bare requests at once.
    LargeRaw,
    /// 20,000 pages of such a file rewritten at random, with an fsync after each 100, and then a cold read.
    Database,
    /// 900 files of three packages, read cold in no order, with no hint.
    Unforeseen,
    /// One package read cold, before and after 16 visits that each replace 2% of the dependencies.
    Aged,
    /// Stored over live bytes, once the history of 16 builds has expired, before and after `tarn gc`.
    Paused,
    /// 25 mounts append to one log for 5 s.
    SharedLog,
    /// Two mounts each write their own half of one file of 512 MiB for 5 s.
    SharedFile,
    /// SQLite in WAL mode on one mount: queries, short connections and commits, for 3 s each.
    SqliteAlone,
    /// An echo by terminal and by TCP, with nothing pending and during an install; and a raw PUT.
    Gate,
    /// From a rename on one mount to its inotify event on another.
    Events,
}

impl Measurement {
    fn take(self, trial: &Trial) -> Result<()> {
        match self {
            Self::FirstByte => starting::first_byte(trial),
            Self::FirstByteAfterCrash => starting::first_byte_after_crash(trial),
            Self::Idle => starting::idle(trial),
            Self::SubtreeImported => reading::subtree_imported(trial),
            Self::SubtreeWritten => reading::subtree_written(trial),
            Self::SharedRead => reading::shared(trial),
            Self::DurableWrite => writing::durable(trial),
            Self::Namespace => writing::namespace(trial),
            Self::RemoveTree => writing::remove_tree(trial),
            Self::Large => large::noise(trial),
            Self::LargeCompressible => large::compressible(trial),
            Self::LargeRaw => large::store(trial),
            Self::Database => large::database(trial),
            Self::Unforeseen => aging::unforeseen(trial),
            Self::Aged => aging::aged(trial),
            Self::Paused => aging::paused(trial),
            Self::SharedLog => sharing::log(trial),
            Self::SharedFile => sharing::halves(trial),
            Self::SqliteAlone => sqlite::alone(trial),
            Self::Gate => echoing::gate(trial),
            Self::Events => watching::events(trial),
        }
    }
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    ensure!(testbed.crew.hosts == 1, "these measurements run on one host");
    let mut measurements = options.measurements.clone();
    if measurements.is_empty() {
        measurements.extend(Measurement::value_variants());
    }
    let volumes: Vec<_> = testbed.targets.iter().map(|_| Volumes::default()).collect();
    for measurement in measurements {
        let name = measurement.to_possible_value().expect("none is hidden").get_name().to_owned();
        for run in 0..options.runs {
            for (&target, volumes) in testbed.targets.iter().zip(&volumes) {
                let what = format!("{name} on {}, run {}", target.name(), run + 1);
                eprintln!("{what}");
                let column = testbed.figures.column(&name, target.name());
                let choices = Seeded::new(testbed.workspace.seed, &format!("{name}/{run}"));
                let workspace = &testbed.workspace;
                let trial = Trial { testbed, workspace, target, volumes, column, choices };
                measurement.take(&trial).context(what)?;
            }
        }
    }
    Ok(())
}

/// One target's copies of the workspace, each made when first needed.
#[derive(Default)]
struct Volumes {
    imported: OnceCell<Volume>,
    used: OnceCell<Volume>,
}

/// One run of one measurement on one target.
struct Trial<'a> {
    testbed: &'a Testbed,
    workspace: &'a Workspace,
    target: Target,
    volumes: &'a Volumes,
    column: Column<'a>,
    /// The same for every target, and different for every run.
    choices: Seeded,
}

impl Trial<'_> {
    fn imported(&self) -> Result<&Volume> {
        let import = || self.testbed.create_volume(self.target, &self.testbed.workspace_source()?);
        get_or_make(&self.volumes.imported, import)
    }

    fn used(&self) -> Result<&Volume> {
        get_or_make(&self.volumes.used, || used_volume(self.testbed, self.target, Job::USUAL))
    }

    /// A new volume, into which just `files` were imported.
    fn volume_of(&self, files: &[SmallFile]) -> Result<Volume> {
        let source = self.testbed.fresh_path("tree");
        parallel::map(files, 8, |file| file.create(&source))?;
        let volume = self.testbed.create_volume(self.target, &source)?;
        std::fs::remove_dir_all(source)?;
        Ok(volume)
    }

    /// A count at full size, cut down in proportion for a smaller workspace.
    fn scaled(&self, count: usize) -> usize {
        count.min(count * self.workspace.files / 60_000)
    }

    /// A run of `count` dependency files that starts at random.
    fn neighbours(&self, count: usize) -> Vec<SmallFile> {
        let first = self.choices.clone().below(self.workspace.dependency_files() - count);
        (first..first + count).map(|index| self.workspace.dependency(index)).collect()
    }

    /// Runs `work` with `count` cold mounts, started together, and unmounts them.
    fn with_mounts<T>(
        &self,
        volume: &Volume,
        count: usize,
        work: impl FnOnce(&[Mount]) -> Result<T>,
    ) -> Result<T> {
        let testbed = self.testbed;
        let mounts = parallel::all(0..count, |_| testbed.mount(volume))?;
        let result = work(&mounts)?;
        Mount::unmount_all(mounts)?;
        Ok(result)
    }

    /// Reports the time and the store traffic of `work`.
    fn measure<T>(&self, volume: &Volume, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let before = self.testbed.traffic(volume)?;
        let (result, seconds) = timed(work)?;
        self.column.add("time", "s", seconds);
        if let Some(traffic) = self.testbed.traffic_since(volume, before)? {
            traffic.report(&self.column, "");
        }
        Ok(result)
    }
}

fn get_or_make(cell: &OnceCell<Volume>, make: impl Fn() -> Result<Volume>) -> Result<&Volume> {
    match cell.get() {
        Some(volume) => Ok(volume),
        None => make().map(|volume| cell.get_or_init(|| volume)),
    }
}

fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let start = Instant::now();
    Ok((work()?, start.elapsed().as_secs_f64()))
}
