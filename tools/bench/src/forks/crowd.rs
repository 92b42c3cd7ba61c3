//! Many forks of one template that start at once on one worker, and then all read the same files.

use anyhow::Result;

use crate::parallel;
use crate::process::machine_cpu_seconds;
use crate::seeded::Seeded;
use crate::testbed::{Mount, Testbed, Volume};
use crate::timeline::Timeline;

#[derive(clap::Args)]
#[group(id = "crowd")]
pub(super) struct Options {
    /// How many forks `crowd` starts.
    #[arg(long, default_value_t = 100, value_parser = crate::at_least_one())]
    at_once: usize,
    /// How many files each of those reads after its first, of which a tenth are its own choice.
    #[arg(long, default_value_t = 2000)]
    reads: usize,
}

pub(super) fn run(
    testbed: &Testbed,
    options: &Options,
    template: &Volume,
    snapshot: &str,
) -> Result<()> {
    let (workspace, agent) = (&testbed.workspace, testbed.start_agent(template.target)?);
    let column = testbed.figures.column("forks at once", template.target.name());
    let files_of = |who: &str, count| {
        let mut choices = Seeded::new(workspace.seed, who);
        Vec::from_iter((0..count).map(|_| choices.below(workspace.dependency_files())))
    };
    let read = |mount: &Mount, files: &[usize]| {
        let read = |&file| workspace.dependency(file).verify(&mount.root);
        testbed.user.act(|| files.iter().try_for_each(read))
    };
    let (count, before) = (options.at_once, testbed.traffic(template)?);
    let used = || anyhow::Ok(testbed.traffic_since(template, before)?.unwrap_or_default());

    let (cpu_before, timeline) = (machine_cpu_seconds()?, Timeline::start());
    let started = parallel::all(files_of("first", count), |file| {
        let (_, mount) = testbed.start_fork(template, snapshot, &agent)?;
        read(&mount, &[*file]).map(|()| (mount, timeline.now()))
    })?;
    let (mounts, seconds): (Vec<_>, Vec<_>) = started.into_iter().unzip();
    let cpu_started = machine_cpu_seconds()?;
    column.extend("has read", "s", seconds);
    column.add(
        "the machine's processor time for each",
        "ms",
        (cpu_started - cpu_before) * 1e3 / count as f64,
    );
    column.add(
        "requests under the template's prefix for each",
        "",
        used()?.requests() as f64 / count as f64,
    );
    column.add("throttled there", "", used()?.throttled as f64);
    column.add("fetched from there by then", "MB", used()?.bytes_out as f64 / 1e6);

    if options.reads > 0 {
        let own = options.reads / 10;
        let (common, timeline) = (files_of("common", options.reads - own), Timeline::start());
        let seconds = parallel::all(mounts.iter().enumerate(), |(number, mount)| {
            read(mount, &common).and(read(mount, &files_of(&number.to_string(), own)))?;
            Ok(timeline.now())
        })?;
        column.extend("has read the rest", "s", seconds);
        column.add(
            "processor time for that",
            "s",
            (machine_cpu_seconds()? - cpu_started) / count as f64,
        );
        column.add("fetched in all", "MB", used()?.bytes_out as f64 / 1e6);
    }
    for daemon in mounts.iter().flat_map(|mount| &mount.daemon) {
        column.add("a daemon's own memory", "MB", daemon.family_mb("status", "RssAnon:")?);
    }
    Mount::unmount_all(mounts)
}
