//! The life of one volume with very many small files, with the peak memory of each step.

mod merging;
mod searches;

use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use crate::figures::Column;
use crate::parallel;
use crate::process::peak_resident_mb;
use crate::seeded::Seeded;
use crate::testbed::{Mount, Testbed, Volume};
use crate::workspace::SmallFile;

const FILES_PER_DIRECTORY: usize = 60;
const DIRECTORIES_PER_PACKAGE: usize = 100;
const SCATTERED_READS: usize = 200;
const SAVED_FILES: usize = 20;
const THREADS: usize = 4;

#[derive(clap::Args)]
#[command(next_help_heading = "The large volume")]
pub(crate) struct Options {
    /// What to measure besides the import. --files gives the volume's size.
    #[arg(default_values = ["scattered", "walk", "export", "fsck", "crash"])]
    steps: Vec<Step>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
enum Step {
    /// Read 200 files from all over a cold mount.
    Scattered,
    /// List every directory and stat every file, on a cold mount.
    Walk,
    /// Time `grep -r` in a run on a cold mount, and on the local disk.
    Grep,
    /// Have git track every file, and time `git status` in the same two ways.
    Status,
    /// Change 100 files in a fork, compare it with a sibling, and merge it into a cold mount of that.
    Merge,
    Export,
    Fsck,
    /// Kill a mount that has saved a few files, then mount and unmount.
    Crash,
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let directories = testbed.workspace.files.div_ceil(FILES_PER_DIRECTORY);
    let tree = Tree { seed: testbed.workspace.seed, directories };
    // The crash adds files, so it comes last.
    let mut steps = options.steps.clone();
    steps.sort();
    for &target in &testbed.targets {
        let column = testbed.figures.column("a large volume", target.name());
        let trial = Trial { testbed, tree, volume: testbed.name_volume(target)?, column };
        trial.import(&steps)?;
        steps.iter().try_for_each(|step| match step {
            Step::Scattered => trial.on_a_mount("scattered reads", |root| tree.sample(root)),
            Step::Walk => trial.on_a_mount("walk", |root| tree.check(root, SmallFile::verify_size)),
            Step::Grep => trial.grep_after_resumes(),
            Step::Status => trial.status_after_resumes(),
            Step::Merge => trial.merge_forks(),
            Step::Export => trial.export(),
            Step::Fsck => trial.command("fsck", &[]),
            Step::Crash => trial.crash(),
        })?;
    }
    Ok(())
}

struct Trial<'a> {
    testbed: &'a Testbed,
    tree: Tree,
    volume: Volume,
    column: Column<'a>,
}

impl Trial<'_> {
    fn import(&self, steps: &[Step]) -> Result<()> {
        let source = self.testbed.fresh_path("tree");
        self.tree.each_directory(|files| files.iter().try_for_each(|it| it.create(&source)))?;
        if steps.contains(&Step::Grep) {
            self.grep_on_disk(&source)?;
        }
        if steps.contains(&Step::Status) {
            self.track_on_disk(&source)?;
        }
        self.command("create", &["--from".as_ref(), &source])?;
        Ok(fs::remove_dir_all(source)?)
    }

    fn export(&self) -> Result<()> {
        let copy = self.testbed.fresh_path("copy");
        self.command("export", &[&copy])?;
        self.tree.check(&copy, SmallFile::verify)?;
        Ok(fs::remove_dir_all(copy)?)
    }

    fn crash(&self) -> Result<()> {
        let file = |index| self.testbed.workspace.small_file(format!("saved/{index}"));
        let mount = self.testbed.mount(&self.volume)?;
        (0..SAVED_FILES).try_for_each(|index| file(index).create(&mount.root))?;
        Mount::crash_all(vec![mount]);
        let mount = self.time("mount after a crash", || self.testbed.mount(&self.volume))?;
        (0..SAVED_FILES).try_for_each(|index| file(index).verify(&mount.root))?;
        self.time("unmount after a crash", || mount.unmount())
    }

    fn command(&self, verb: &str, arguments: &[&Path]) -> Result<()> {
        let mut command = self.testbed.command_on(verb, &self.volume)?;
        let peak = self.time(verb, || peak_resident_mb(command.args(arguments)))?;
        self.column.add(&format!("{verb}: peak memory"), "MB", peak);
        Ok(())
    }

    fn on_a_mount(&self, name: &str, work: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let mount = self.testbed.mount(&self.volume)?;
        self.time(name, || work(&mount.root))?;
        let peak = mount.daemon.as_ref().context("it has no daemon")?.peak_resident_mb()?;
        self.column.add(&format!("{name}: peak memory"), "MB", peak);
        mount.unmount()
    }

    fn time<T>(&self, name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let (before, start) = (self.testbed.traffic(&self.volume)?, Instant::now());
        let result = work()?;
        self.column.add(name, "s", start.elapsed().as_secs_f64());
        if let Some(traffic) = self.testbed.traffic_since(&self.volume, before)? {
            traffic.report(&self.column, &format!("{name}: "));
        }
        Ok(result)
    }
}

/// Files of 64 to 576 bytes.
#[derive(Clone, Copy)]
struct Tree {
    seed: u64,
    directories: usize,
}

impl Tree {
    fn file(self, index: usize) -> SmallFile {
        let directory = index / FILES_PER_DIRECTORY;
        let package = directory / DIRECTORIES_PER_PACKAGE;
        let path = format!("package{package}/module{directory}/file{index}.js");
        let mut contents = Seeded::new(self.seed, &path);
        let length = 64 + contents.below(513);
        SmallFile { path, text: contents.text(length) }
    }

    fn each_directory(self, visit: impl Fn(&[SmallFile]) -> Result<()> + Sync) -> Result<()> {
        let firsts: Vec<_> = (0..self.directories).map(|it| it * FILES_PER_DIRECTORY).collect();
        let files = |first| (first..first + FILES_PER_DIRECTORY).map(|index| self.file(index));
        parallel::map(&firsts, THREADS, |&first| visit(&Vec::from_iter(files(first)))).map(drop)
    }

    fn check(self, root: &Path, check_file: fn(&SmallFile, &Path) -> Result<()>) -> Result<()> {
        self.each_directory(|files| {
            let directory = root.join(&files[0].path).with_file_name("");
            let names = fs::read_dir(&directory)?.collect::<Result<Vec<_>, _>>()?.len();
            ensure!(names == files.len(), "{directory:?} has {names} names");
            files.iter().try_for_each(|file| check_file(file, root))
        })
    }

    fn sample(self, root: &Path) -> Result<()> {
        let mut choices = Seeded::new(self.seed, "scattered");
        let files = self.directories * FILES_PER_DIRECTORY;
        (0..SCATTERED_READS).try_for_each(|_| self.file(choices.below(files)).verify(root))
    }
}
