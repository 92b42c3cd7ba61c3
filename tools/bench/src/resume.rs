//! The main job: resume a paused workspace on cold mounts, and finish a round of work in it.

mod activity;
mod breakdown;
mod clock;
mod fault;
mod gated;
mod post;
mod round;
mod saved;
mod session;

use std::ops::Add;

use anyhow::{Context, Result, ensure};

use self::clock::Phase;
use self::fault::Fault;
pub(crate) use self::gated::{Agent, serve};
pub(crate) use self::round::{Round, Worker};
pub(crate) use self::saved::{Saved, Step};
use self::session::{Session, Timings};
use crate::figures::Column;
use crate::parallel;
use crate::testbed::{Target, Testbed, Traffic, Volume};
use crate::workspace::git;

// The switches here and in `Job` vary the job, and gain only the answer to another question. They
// are off so that a plain run gives the figures in `docs/benchmarks.md`. Turn one on to measure its
// case. See `journal/main-job-benchmark.md`.
#[derive(clap::Args)]
#[command(next_help_heading = "The job")]
pub(crate) struct Options {
    /// How many mounts each resume has.
    #[arg(long, value_delimiter = ',', default_value = "1,5,25", value_parser = crate::at_least_one())]
    mounts: Vec<usize>,
    /// How many resumes to time, for each target and number of mounts. A p99 needs 100.
    #[arg(long, default_value_t = 3)]
    resumes: usize,
    /// How many resumes run at once, each of its own volume.
    #[arg(long, default_value_t = 1, value_parser = crate::at_least_one())]
    side_by_side: usize,
    /// Before each resume, replace the volume of the target `tarn` with a new fork of it.
    #[arg(long)]
    fork: bool,
    /// A shell command that each worker starts beside each step of a cold round, to inject a fault. It is
    /// given the resume's number, the worker's, the step's name, the mount point and the daemon's pid.
    #[arg(long, value_name = "COMMAND")]
    meanwhile: Option<String>,
    /// Strike one worker's daemon in each cold round. The worker, the step and the moment follow from the seed.
    #[arg(long)]
    fault: Option<Fault>,
    #[command(flatten)]
    job: Job,
}

/// What a round does, beyond the workspace's sizes.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct Job {
    /// The percentage of the programs worked on that change from one resume to the next.
    #[arg(long, default_value_t = Job::USUAL.drift)]
    drift: usize,
    /// Split the package into this many archives and unpack them at once, as installers do.
    #[arg(long, default_value_t = Job::USUAL.archives, value_parser = crate::at_least_one())]
    archives: usize,
    /// Pause after the cold round, without the warm one. A p99 then takes half as long to measure.
    #[arg(long)]
    cold_only: bool,
    /// Also show when the workers finished each phase of the cold round, what their tools waited for, and single requests.
    // It is off because its sampler takes about a core. See `journal/where-the-time-goes.md`.
    #[arg(long)]
    breakdown: bool,
}

impl Job {
    pub(crate) const USUAL: Self =
        Self { drift: 20, archives: 1, cold_only: false, breakdown: false };

    /// How many rounds the `session`th session plays. The first use of a volume always has both.
    fn rounds_in(self, session: usize) -> usize {
        if self.cold_only && session > 0 { 1 } else { 2 }
    }
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let uses_all_hosts = options.mounts.iter().all(|&mounts| mounts >= testbed.crew.hosts);
    ensure!(
        uses_all_hosts || !testbed.targets.contains(&Target::Disk),
        "on a local disk, every host needs a worker: give no --mounts below --hosts"
    );
    let mut hosts = testbed.crew.meet_hosts("resume")?;
    let own = parallel::all(&testbed.targets, |&&target| {
        if !testbed.crew.leads() && target != Target::Disk {
            return Ok(Vec::new());
        }
        eprintln!("{}: importing the workspace and using it once", target.name());
        let lanes = vec![target; options.side_by_side];
        parallel::map(&lanes, 8, |_| used_volume(testbed, target, options.job))
    })?;
    let mut volumes = hosts.gather(&own)?.swap_remove(0);
    // Each host has a local disk of its own, which goes by the name of the first host's.
    for (volumes, own) in volumes.iter_mut().zip(own) {
        for (volume, mut own) in volumes.iter_mut().zip(own) {
            own.name = volume.name.clone();
            *volume = own;
        }
    }

    eprintln!("the resumes begin");
    let mut resumes_so_far = vec![0; options.side_by_side];
    for &mounts in &options.mounts {
        for done in (0..options.resumes).step_by(options.side_by_side) {
            let lanes = options.side_by_side.min(options.resumes - done);
            resumes_so_far[..lanes].iter_mut().for_each(|count| *count += 1);
            for volumes in &mut volumes {
                if options.fork && volumes[0].target == Target::Tarn {
                    *volumes = parallel::map(volumes, 8, |parent| testbed.fork_volume(parent))?;
                }
                parallel::all(volumes.iter().zip(&resumes_so_far).take(lanes), |&(volume, &n)| {
                    let session = Session {
                        testbed,
                        volume,
                        mounts,
                        number: n,
                        job: options.job,
                        meanwhile: options.meanwhile.as_deref(),
                        fault: options.fault,
                    };
                    let what = format!("{} on {mounts}, resume {n}", volume.target.name());
                    if let Some(timings) = session.run().context(what)? {
                        record(testbed, volume.target, mounts, &timings);
                        if options.job.breakdown {
                            breakdown::record_phases(testbed, volume.target, mounts, &timings.cold);
                            breakdown::record_requests(
                                testbed,
                                volume.target,
                                mounts,
                                &timings.requests,
                            );
                        }
                    }
                    Ok(())
                })?;
                testbed.save_progress()?;
                hosts.wait()?;
            }
        }
    }
    Ok(())
}

/// Imports the workspace, works in it for a round on one mount, and pauses it.
pub(crate) fn used_volume(testbed: &Testbed, target: Target, job: Job) -> Result<Volume> {
    let volume = settled_volume(testbed, target)?;
    let session = Session {
        testbed,
        volume: &volume,
        mounts: 1,
        number: 0,
        job,
        meanwhile: None,
        fault: None,
    };
    session.work(0).with_context(|| format!("{}, first use", target.name()))?;
    Ok(volume)
}

/// Imports the workspace and lets git note its new inode numbers, as it has in any checkout in use.
pub(crate) fn settled_volume(testbed: &Testbed, target: Target) -> Result<Volume> {
    let volume = testbed.create_volume(target, &testbed.workspace_source()?)?;
    let mount = testbed.mount(&volume)?;
    // Git is about to read these one by one, which would take minutes at a request each.
    parallel::map(&testbed.workspace.tracked(), 64, |file| file.verify(&mount.root))?;
    testbed.user.act(|| git(&mount.root, &["update-index", "--refresh"]))?;
    mount.unmount()?;
    Ok(volume)
}

fn total(phases: &[Phase], leaving_out: &str) -> f64 {
    phases.iter().filter(|phase| phase.name != leaving_out).map(|phase| phase.seconds).sum()
}

fn record(testbed: &Testbed, target: Target, mounts: usize, timings: &Timings) {
    let mounts = if mounts == 1 { "1 mount".to_owned() } else { format!("{mounts} mounts") };
    let column = |part| testbed.figures.column(&format!("{mounts}, {part}"), target.name());
    let (cold, warm) = (column("cold round"), column("warm round"));
    record_round(&cold, &timings.cold);
    cold.extend("each mount", "ms", timings.mount_seconds.iter().map(|seconds| seconds * 1e3));
    let before_first_edit = timings.cold.iter().take_while(|phase| phase.name != "save");
    cold.add("editor ready", "s", before_first_edit.map(|phase| phase.seconds).sum());
    let [cold_cpu, warm_cpu] = timings.cpu_seconds.map_or([None; 2], |both| both.map(Some));
    cold.extend("the daemons' processor time", "s", cold_cpu);
    let Some(phases) = &timings.warm else { return };
    record_round(&warm, phases);
    warm.extend("the daemons' processor time", "s", warm_cpu);
    warm.add("cold over warm", "", total(&timings.cold, "") / total(phases, ""));
    warm.add("then the pause", "s", timings.pause.seconds);
    if let Some(traffic) = timings.pause.traffic {
        warm.add("requests of the pause", "", traffic.requests() as f64);
        traffic.report(&warm.json_only(), "pause: ");
    }
}

fn record_round(column: &Column, phases: &[Phase]) {
    for phase in phases {
        column.add(phase.name, "s", phase.seconds);
        if let Some(traffic) = phase.traffic {
            traffic.report(&column.json_only(), &format!("{}: ", phase.name));
        }
    }
    column.add("TOTAL", "s", total(phases, ""));
    // It covers the tools, the daemons, the runs and the local store, so the machine must be idle otherwise.
    column.add("the machine's processor time", "s", phases.iter().map(|it| it.cpu_seconds).sum());
    // One pathology of a peer's would otherwise flatter every ratio.
    column.add("total without link", "s", total(phases, "link"));
    if let Some(traffic) = phases.iter().filter_map(|phase| phase.traffic).reduce(Traffic::add) {
        traffic.report(column, "");
    }
}
