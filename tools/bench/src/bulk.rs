//! Bulk work in a batch or a run, beside other mounts. A lone mount sends its changes nowhere but to
//! the store, so only this shows what their second copy costs.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use crate::crew::Meeting;
use crate::process::output;
use crate::testbed::{Mount, Target, Testbed, Volume};
use crate::tools::{Answer, Project, Projects, check};

#[derive(clap::Args)]
#[command(next_help_heading = "The bulk work")]
pub(crate) struct Options {
    /// How many mounts the volume has.
    #[arg(long, default_value_t = 3, value_parser = crate::at_least_one())]
    mounts: usize,
    /// How many volumes each target gets.
    #[arg(long, default_value_t = 3, value_parser = crate::at_least_one())]
    runs: usize,
    /// Which mounts do the work in turn: 0 is the steward's, and 1 another.
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    #[arg(value_parser = clap::value_parser!(u8).range(0..2))]
    working: Vec<u8>,
    /// Which installs come before the removal.
    #[arg(long, value_delimiter = ',', default_value = "git,tar,npm")]
    #[arg(value_parser = ["git", "tar", "npm"])]
    installs: Vec<String>,
    /// Where downloads and prepared projects are kept from one run to the next.
    #[arg(long, env = "TARN_BENCH_PROJECTS", default_value = ".tools/projects")]
    projects: PathBuf,
    /// Only download and prepare the projects, for a later run that has no network.
    #[arg(long)]
    prepare: bool,
}

/// Each with its name. They run in turn, in one directory.
const INSTALLS: [(&str, &str); 3] = [
    ("git clone", "git clone --quiet --no-hardlinks \"$PROJECTS\"/django clone"),
    ("tar x", "tar -xzf \"$PROJECTS\"/downloads/django/*.tar.gz --no-same-owner"),
    (
        "npm ci",
        "cp \"$PROJECTS\"/npmbare/package*.json .
         npm ci --offline --ignore-scripts --no-audit --no-fund",
    ),
];
const REMOVAL: (&str, &str) = ("rm -rf", "rm -rf ./*");

impl Options {
    fn installs(&self) -> impl Iterator<Item = (&'static str, &'static str)> {
        INSTALLS.into_iter().filter(|(name, _)| self.installs.iter().any(|it| name.starts_with(it)))
    }
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let is_tarn =
        |target: &Target| target.is_gated() || matches!(target, Target::Tarn | Target::Baseline);
    ensure!(
        testbed.targets.iter().all(is_tarn),
        "`bulk` measures only `tarn`, `run` and `baseline`"
    );
    let projects = Projects::open(&options.projects)?;
    for project in [Project::Django, Project::NpmBare] {
        projects.tree(project)?;
    }
    if options.prepare {
        return Ok(());
    }
    for project in [Project::Django, Project::NpmBare] {
        projects.tree_for(project, testbed.user)?;
    }
    let on_disk = testbed.fresh_path("expected");
    std::fs::create_dir(&on_disk)?;
    testbed.user.give(&on_disk)?;
    for (_, script) in options.installs() {
        testbed.user.act(|| output(&mut projects.shell(script, &on_disk, &[])))?;
    }
    let expected = Answer::of_tree(&on_disk)?;
    std::fs::remove_dir_all(on_disk)?;

    let meeting = testbed.crew.meet_hosts("bulk")?;
    let mut trial = Trial { testbed, options, projects, expected, meeting };
    for _ in 0..options.runs {
        let working = options.working.iter().copied().map(usize::from);
        for worker in working.filter(|worker| *worker < options.mounts) {
            testbed.targets.iter().try_for_each(|&target| trial.run(target, worker))?;
        }
    }
    Ok(())
}

struct Trial<'a> {
    testbed: &'a Testbed,
    options: &'a Options,
    projects: Projects,
    /// What the installs leave on a local disk.
    expected: Answer,
    meeting: Meeting,
}

impl Trial<'_> {
    /// Has the mount `worker` do all the work on a new volume, and the next mount check it.
    fn run(&mut self, target: Target, worker: usize) -> Result<()> {
        let (testbed, count) = (self.testbed, self.options.mounts);
        let made = testbed.crew.leads().then(|| testbed.create_empty_volume(target)).transpose()?;
        let volume = self.meeting.gather(&made)?.swap_remove(0).context("no volume was made")?;
        // They mount in turn, so that the first is the steward.
        let mut mounts = Vec::new();
        for index in 0..count {
            let is_here = testbed.crew.local_workers(count).any(|it| it == index);
            mounts.push(is_here.then(|| testbed.mount(&volume)).transpose()?);
            self.meeting.wait()?;
        }
        let (working, checking) = (mounts[worker].as_ref(), mounts[(worker + 1) % count].as_ref());
        let section = ["on the steward's mount", "on another mount"][worker];
        for step in self.options.installs() {
            self.time(&volume, working, step, section)?;
        }
        if let Some(mount) = checking {
            check(&volume, &Answer::of_tree(&mount.root)?, &self.expected)?;
        }
        self.meeting.wait()?;
        self.time(&volume, working, REMOVAL, section)?;
        if let Some(mount) = checking {
            ensure!(mount.root.read_dir()?.next().is_none(), "the removal left something");
        }
        self.meeting.wait()?;
        Mount::unmount_all(mounts.into_iter().flatten().collect())
    }

    /// Every host calls this, and the one that has the `mount` runs the script.
    fn time(
        &mut self,
        volume: &Volume,
        mount: Option<&Mount>,
        (name, script): (&str, &str),
        section: &str,
    ) -> Result<()> {
        let seconds = mount.map(|it| self.deferred(volume, &it.root, script)).transpose()?;
        let seconds = self.meeting.gather(&seconds)?.into_iter().flatten();
        self.testbed.figures.column(section, volume.target.name()).extend(name, "s", seconds);
        Ok(())
    }

    fn deferred(&self, volume: &Volume, root: &Path, script: &str) -> Result<f64> {
        let wrapper = self.testbed.deferring_wrapper(volume.target, root, self.testbed.user)?;
        let start = Instant::now();
        output(&mut self.projects.shell(script, root, &wrapper))?;
        Ok(start.elapsed().as_secs_f64())
    }
}
