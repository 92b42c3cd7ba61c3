//! Real third-party tools on real projects, cold and warm, each checked against a local disk.

mod project;
mod row;

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail};

pub(crate) use self::project::{Project, Projects};
pub(crate) use self::row::{Answer, Row};
use self::row::{Plan, Usage};
use crate::testbed::{Mount, Target, Testbed, User, Volume};

#[derive(clap::Args)]
#[command(next_help_heading = "The tools")]
pub(crate) struct Options {
    /// What to measure. By default, everything but the rows that write many files, which can take
    /// minutes.
    rows: Vec<Row>,
    /// How many times each target is resumed for each row.
    #[arg(long, default_value_t = 3, value_parser = crate::at_least_one())]
    runs: usize,
    /// Where downloads and prepared projects are kept from one run to the next.
    #[arg(long, env = "TARN_BENCH_PROJECTS", default_value = ".tools/projects")]
    projects: PathBuf,
    /// Words to put before each command of the target `tarn`. {root} stands for the mount.
    #[arg(long, value_delimiter = ' ')]
    wrap: Vec<String>,
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let projects = Projects::open(&options.projects)?;
    let rows = if options.rows.is_empty() { Row::quick() } else { options.rows.clone() };
    for row in rows {
        eprintln!("{row}: preparing");
        let plan = row.plan();
        // A Rust toolchain is usually in its user's own home.
        let user =
            if matches!(plan.project, Project::Cargo) { User::default() } else { testbed.user };
        plan.also_needs.map(|project| projects.tree_for(project, user)).transpose()?;
        let source = projects.tree_for(plan.project, user)?;
        let trial = Trial { testbed, options, projects: &projects, row, plan, source, user };
        trial.run().with_context(|| row.to_string())?;
        testbed.save_progress()?;
    }
    Ok(())
}

/// One row, on every target.
struct Trial<'a> {
    testbed: &'a Testbed,
    options: &'a Options,
    projects: &'a Projects,
    row: Row,
    plan: Plan,
    /// The prepared project, which is shared and so never changed.
    source: PathBuf,
    user: User,
}

impl Trial<'_> {
    fn run(&self) -> Result<()> {
        let expected = self.answer_of_local_disk().context("on the local disk")?;
        let mut volumes = Vec::new();
        if self.plan.usage == Usage::Habit {
            for &target in &self.testbed.targets {
                let volume = self.create_volume(target)?;
                self.session(&volume, &["first use"], &expected)?;
                volumes.push(volume);
            }
        }
        for _ in 0..self.options.runs {
            for (index, &target) in self.testbed.targets.iter().enumerate() {
                match self.plan.usage {
                    Usage::Habit => self.session(&volumes[index], &["cold", "warm"], &expected)?,
                    Usage::FirstRead => {
                        let volume = self.create_volume(target)?;
                        self.session(&volume, &["first use", "warm"], &expected)?;
                        volume.discard()?;
                    }
                    Usage::Install => self.install(self.create_volume(target)?, &expected)?,
                }
            }
        }
        volumes.into_iter().try_for_each(Volume::discard)
    }

    fn answer_of_local_disk(&self) -> Result<Answer> {
        if self.plan.leaves_no_trace() {
            return self.perform(Target::Disk, &self.source);
        }
        let volume = self.create_volume(Target::Disk)?;
        let root = self.testbed.mount(&volume)?.root.clone();
        let mut answer = self.perform(Target::Disk, &root)?;
        if self.plan.usage == Usage::Install {
            answer = Answer::of_tree(&root)?;
        }
        volume.discard()?;
        Ok(answer)
    }

    fn create_volume(&self, target: Target) -> Result<Volume> {
        let volume = self.testbed.create_volume(target, &self.source)?;
        if let Some(settle) = self.plan.settle {
            let mount = self.testbed.mount_alone(&volume)?;
            self.user.act(|| settle(&mount.root))?;
            mount.unmount()?;
        }
        Ok(volume)
    }

    /// Resumes `volume` with an empty cache, runs the tool once for each of `passes`, and pauses it.
    fn session(&self, volume: &Volume, passes: &[&str], expected: &Answer) -> Result<()> {
        let mount = self.testbed.mount_alone(volume)?;
        for pass in passes {
            check(volume, &self.time(volume, &mount, pass)?, expected)?;
        }
        mount.unmount()
    }

    /// What an installer wrote is checked through a new mount, so it must have reached the store.
    fn install(&self, volume: Volume, expected: &Answer) -> Result<()> {
        let mount = self.testbed.mount_alone(&volume)?;
        let before = self.testbed.traffic(&volume)?;
        self.time(&volume, &mount, "writing")?;
        let place = mount.root.clone();
        mount.unmount()?;
        if let Some(traffic) = self.testbed.traffic_since(&volume, before)? {
            self.record(&volume, "writing: PUTs, with the pause", traffic.put as f64);
        }
        let mount = self.testbed.mount(&volume)?;
        check(&volume, &Answer::of_moved_tree(&mount.root, &place)?, expected)?;
        mount.unmount()?;
        volume.discard()
    }

    fn time(&self, volume: &Volume, mount: &Mount, pass: &str) -> Result<Answer> {
        let traffic_before = self.testbed.traffic(volume)?;
        let (requests_before, cpu_before) = (mount.kernel_requests()?, mount.cpu_seconds()?);
        let start = Instant::now();
        let answer = self.perform(volume.target, &mount.root);
        let seconds = start.elapsed().as_secs_f64();
        let answer = answer.with_context(|| format!("{}, {pass}", volume.target.name()))?;
        eprintln!("{}: {}, {pass}, {seconds:.3} s", self.row, volume.target.name());

        let record = |what: &str, value| self.record(volume, &format!("{pass}: {what}"), value);
        record("seconds", seconds);
        if let Some((after, before)) = mount.cpu_seconds()?.zip(cpu_before) {
            record("the daemon's processor seconds", after - before);
        }
        if let Some((after, before)) = mount.kernel_requests()?.zip(requests_before) {
            record("kernel requests", (after - before) as f64);
        }
        if let Some(traffic) = self.testbed.traffic_since(volume, traffic_before)? {
            if ["cold", "first use"].contains(&pass) {
                record("GETs", traffic.get as f64);
                record("MB fetched", traffic.bytes_out as f64 / 1e6);
            }
            let details = self.testbed.figures.column(pass, volume.target.name()).json_only();
            traffic.report(&details, &format!("{}: ", self.row));
        }
        Ok(answer)
    }

    fn perform(&self, target: Target, root: &Path) -> Result<Answer> {
        let given = self.options.wrap.iter().filter(|_| target == Target::Tarn);
        let mut wrapper =
            Vec::from_iter(given.map(|word| word.replace("{root}", &root.to_string_lossy())));
        wrapper.extend(self.testbed.wrapper(target, root, self.user)?);
        self.row.perform(root, self.projects, &wrapper, &self.testbed.program)
    }

    fn record(&self, volume: &Volume, section: &str, value: f64) {
        let column = self.testbed.figures.column(section, volume.target.name());
        column.add(&self.row.to_string(), "", value);
    }
}

pub(crate) fn check(volume: &Volume, answer: &Answer, expected: &Answer) -> Result<()> {
    match answer.first_difference(expected) {
        Some(difference) => bail!("{} gave a wrong answer: {difference}", volume.target.name()),
        None => Ok(()),
    }
}
