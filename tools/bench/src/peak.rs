//! The main job at the fleet's peak: resumes arrive on schedule, whether or not earlier ones are
//! done, and each plays one checked cold round on workers that it shares with other workspaces.
//!
//! Every resume has its own copy of a used volume, so the schedule follows from the seed, and the
//! hosts need to exchange only their loads, and the barriers between the steps of each round.
//! With `--templates` it has a fork instead, and the mounts of a worker share a cache.

mod disks;
mod host;
mod placement;
mod report;
mod schedule;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;

use self::disks::Disk;
use self::host::{Host, Volumes};
use self::placement::Policy;
use self::schedule::Schedule;
use crate::parallel;
use crate::process::output;
use crate::resume::{Job, used_volume};
use crate::seeded::Seeded;
use crate::testbed::{Target, Testbed, Volume};

#[derive(clap::Args)]
#[command(next_help_heading = "The load")]
pub(crate) struct Options {
    /// The fleet's peak is 3,000.
    #[arg(long, default_value_t = 10.0)]
    resumes_per_minute: f64,
    /// For how long resumes keep arriving.
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
    /// Give every resume this many mounts, instead of 1 to 25 and five on average.
    #[arg(long, value_parser = crate::at_least_one())]
    mounts: Option<usize>,
    /// How workers are given their hosts.
    #[arg(long, default_value = "by-load")]
    placement: Policy,
    /// Have each host stand for this many workers, which share its cores.
    #[arg(long, default_value_t = 1, value_parser = crate::at_least_one())]
    workers_per_host: usize,
    /// Resume forks of this many templates, of which the nth has 1/n as many as the first.
    #[arg(long, value_parser = crate::at_least_one())]
    templates: Option<usize>,
    /// Kill every mount on one worker this often, on another worker each time. It comes back with an empty cache.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    kill_every: Option<u32>,
    /// Have all volumes share a limit of this many writes a second, split evenly between the stores.
    #[arg(long, value_name = "WRITES")]
    shared_limit: Option<usize>,
    /// A directory in which to note the used volumes that are copied for the resumes, so that later
    /// runs against the same stores need not make them again.
    #[arg(long, value_name = "DIRECTORY", requires = "endpoint")]
    originals: Option<PathBuf>,
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let (crew, stores) = (&testbed.crew, testbed.store.one_of);
    ensure!(stores <= crew.hosts, "each store needs a host to make its volumes");
    let minds_a_store = crew.host < stores;
    let mut hosts = crew.meet_hosts("peak")?;
    for &target in &testbed.targets {
        let mut schedule = Schedule::draw(options, testbed.workspace.seed, crew.hosts);
        let volumes = if target == Target::Disk {
            // There is no daemon to kill, and the rounds that a kill hits are not timed anyway.
            schedule.kills.clear();
            Volumes::Overlays(Box::new(Disk::rehearse(testbed)?))
        } else {
            let mut copies = Vec::new();
            if minds_a_store {
                let count = schedule.resumes.len().div_ceil(stores);
                let original = original(testbed, options, target)?;
                let volumes = match options.templates {
                    Some(templates) => forks_of_copies(testbed, &original, templates, count)?,
                    None => testbed.copy_volume(&original, count)?,
                };
                copies = parallel::map(&volumes, 8, |it| Ok((it.clone(), testbed.traffic(it)?)))?;
            }
            Volumes::Copies(hosts.gather(&copies)?.into_iter().take(stores).collect())
        };
        let host = Host::prepare(testbed, &schedule, volumes, options.templates.is_some())?;
        let limit = options.shared_limit.filter(|_| minds_a_store);
        let limit =
            limit.map(|writes| SharedLimit::impose(testbed, writes / stores)).transpose()?;
        hosts.wait()?;
        if crew.leads() {
            eprintln!("{}: {} resumes begin", target.name(), schedule.resumes.len());
        }
        let account = host.serve(options.placement, &mut hosts)?;
        let accounts = hosts.gather(&account)?;
        drop(limit);
        report::record(&testbed.figures.column("peak", target.name()), &accounts)?;
    }
    Ok(())
}

/// Makes `count` forks, of a few copies of `original`.
fn forks_of_copies(
    testbed: &Testbed,
    original: &Volume,
    templates: usize,
    count: usize,
) -> Result<Vec<Volume>> {
    let templates = testbed.copy_volume(original, templates)?;
    parallel::all(&templates, |it| output(testbed.command_on("snapshot", it)?.arg("ready")))?;
    let mut choices = Seeded::new(testbed.workspace.seed, "templates");
    let parents = Vec::from_iter((0..count).map(|_| &templates[choices.zipf(templates.len())]));
    parallel::map(&parents, 32, |template| testbed.fork_snapshot(template, "ready"))
}

/// The used volume in this host's store of which every resume gets a copy.
fn original(testbed: &Testbed, options: &Options, target: Target) -> Result<Volume> {
    let make = || used_volume(testbed, target, Job::USUAL);
    let Some(directory) = &options.originals else { return make() };
    let note = directory.join(format!("{}-{}.json", target.name(), testbed.crew.host));
    if !note.exists() {
        fs::create_dir_all(directory)?;
        fs::write(&note, serde_json::to_vec(&make()?)?)?;
    }
    Ok(serde_json::from_slice(&fs::read(note)?)?)
}

/// One limit for all volumes of this host's store. Dropping it puts the earlier limits back.
struct SharedLimit<'a> {
    testbed: &'a Testbed,
    earlier: &'a serde_json::Value,
}

impl<'a> SharedLimit<'a> {
    fn impose(testbed: &'a Testbed, writes_per_second: usize) -> Result<Self> {
        let earlier = testbed.store.settings().context("only a `tarn store` can be limited")?;
        let limit = json!({ "shared_limit": true, "writes_per_second": writes_per_second });
        testbed.store.change(&limit)?;
        Ok(Self { testbed, earlier })
    }
}

impl Drop for SharedLimit<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.testbed.store.change(self.earlier) {
            eprintln!("the store keeps its shared limit: {error:#}");
        }
    }
}
