//! Forks that are made, used briefly and destroyed, and what they cost their templates.

mod crowd;
mod space;
mod starts;

use std::time::Instant;

use anyhow::Result;

use crate::parallel;
use crate::process::output;
use crate::seeded::Seeded;
use crate::testbed::{Testbed, Volume};

const FORKS_AT_ONCE: usize = 48;
const SNAPSHOT: &str = "ready";
/// Each template has had this many of its files read, so that it has a hint.
const HINTED_FILES: usize = 1000;

#[derive(clap::Args)]
#[command(next_help_heading = "The forks")]
pub(crate) struct Options {
    /// What to measure.
    #[arg(default_values = ["starts", "gc", "space"])]
    parts: Vec<Part>,
    #[command(flatten)]
    starts: starts::Options,
    #[command(flatten)]
    crowd: crowd::Options,
    /// How many forks the template of `gc` has.
    #[arg(long, default_value_t = 4000, value_parser = crate::at_least_one())]
    forks: usize,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Part {
    /// Fork, mount, read, unmount and destroy, at a steady rate.
    Starts,
    /// Many forks of one template at once, on a worker whose cache is empty.
    Crowd,
    /// `tarn gc` of a template that has many forks.
    Gc,
    /// What forks store after a few brief sessions, with no `tarn gc`.
    Space,
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let (workspace, source) = (&testbed.workspace, testbed.fresh_path("template"));
    let files = Vec::from_iter(0..workspace.dependency_files());
    parallel::map(&files, 4, |&index| workspace.dependency(index).create(&source))?;
    for part in &options.parts {
        for &target in &testbed.targets {
            let template = || testbed.create_volume(target, &source);
            let published = || publish(testbed, template()?);
            match part {
                Part::Starts => starts::run(testbed, &options.starts, SNAPSHOT, published)?,
                Part::Crowd => crowd::run(testbed, &options.crowd, &published()?, SNAPSHOT)?,
                Part::Gc => collect(testbed, &template()?, options.forks)?,
                Part::Space => space::run(testbed, &template()?)?,
            }
        }
    }
    Ok(())
}

/// Gives `template` a hint, and its [`SNAPSHOT`].
fn publish(testbed: &Testbed, template: Volume) -> Result<Volume> {
    let (workspace, mount) = (&testbed.workspace, testbed.mount(&template)?);
    let mut choices = Seeded::new(workspace.seed, "hinted");
    let files = [(); HINTED_FILES].map(|()| choices.below(workspace.dependency_files()));
    parallel::map(&files, 16, |&index| workspace.dependency(index).verify(&mount.root))?;
    mount.unmount()?;
    output(testbed.command_on("snapshot", &template)?.arg(SNAPSHOT))?;
    Ok(template)
}

fn collect(testbed: &Testbed, template: &Volume, forks: usize) -> Result<()> {
    let forks = parallel::map(&vec![(); forks], FORKS_AT_ONCE, |()| testbed.fork_volume(template))?;
    let column = testbed.figures.column("gc of a template", template.target.name());
    for _ in 0..3 {
        let (before, start) = (testbed.traffic(template)?, Instant::now());
        output(&mut testbed.command_on("gc", template)?)?;
        column.add("time", "s", start.elapsed().as_secs_f64());
        let traffic = testbed.traffic_since(template, before)?.unwrap_or_default();
        column.add("requests under its prefix", "", traffic.requests() as f64);
    }
    output(testbed.command_on("fsck", &forks[0])?.arg("--data")).map(drop)
}
