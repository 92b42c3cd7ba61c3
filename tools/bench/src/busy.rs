//! One busy workspace: many writers on a fixed schedule, each operation timed from when it was due.

mod audit;
mod calls;
mod direct;
mod generator;
mod history;
mod layout;
mod operations;
mod plot;
mod report;
mod schedule;
mod threads;
mod worker;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

pub(crate) use self::generator::Generator;
use self::history::History;
use self::report::Host;
use self::schedule::Rates;
use self::worker::Worker;
use crate::crew::{Crew, Meeting};
use crate::machine::{self, Meter};
use crate::mount_log::Log;
use crate::parallel;
use crate::process::cpu_seconds;
use crate::testbed::{RawPut, Target, Testbed, Volume};
use crate::timeline::Timeline;

/// How far the rates of two hosts' clocks may differ.
const CLOCK_DRIFT_MAX: f64 = 200e-6;
/// How often a host measures its round trip to the first.
const ECHO_INTERVAL: Duration = Duration::from_millis(50);

// The switches here vary the load, and gain only the answer to another question. They are off so
// that a plain run gives the figures in `docs/benchmarks.md`. Turn one on to measure its case. See
// `journal/many-mounts.md`.
#[derive(Clone, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "The load")]
pub(crate) struct Options {
    #[arg(long, default_value_t = 25, value_parser = crate::at_least_one())]
    mounts: usize,
    /// For how long operations keep arriving.
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
    /// The first seconds, of which only the worst latency is reported.
    #[arg(long, default_value_t = 3.0)]
    warm_up: f64,
    /// Multiplies every rate but the hot file's. Give several to look for the knee.
    #[arg(long, value_delimiter = ',', default_value = "1")]
    load: Vec<f64>,
    #[command(flatten)]
    rates: Rates,
    /// Let an fsync take a log that its mount is already syncing, as threads that share a log do.
    #[arg(long)]
    overlap_fsyncs: bool,
    /// Begin each name with a hash, so that a mount's names are scattered among the others'.
    #[arg(long)]
    hashed_names: bool,
    /// Add this many milliseconds to each round trip between mounts. It needs root, and one host.
    #[arg(long, value_name = "MS")]
    pub(crate) round_trip: Option<f64>,
    /// Make the calls inside each daemon, with no kernel, so that one machine can load the steward.
    #[arg(long)]
    direct: bool,
    /// Drop the operations that have not begun when the time is up, as a test of overload must.
    #[arg(long)]
    drop_backlog: bool,
    /// Add one file that every mount writes, in this way, and reads.
    #[arg(long)]
    hot: Option<Hot>,
    /// What happens to one mount, a third of the way through.
    #[arg(long)]
    event: Option<Event>,
    /// Let it happen to the steward instead of the last mount.
    #[arg(long, requires = "event")]
    steward: bool,
    /// For how many seconds a mount is paused or cut off, or the store throttles.
    #[arg(long, default_value_t = 10.0)]
    pause: f64,
    /// The shell command that cuts a mount off. It runs on that mount's host.
    #[arg(long, value_name = "COMMAND", required_if_eq("event", "cut"), requires = "mend_with")]
    cut_with: Option<String>,
    /// The shell command that ends the cut.
    #[arg(long, value_name = "COMMAND", requires = "cut_with")]
    mend_with: Option<String>,
    /// Draw the last run's latency over time in this SVG file.
    #[arg(long)]
    plot: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum, Serialize, Deserialize)]
enum Hot {
    /// Open with O_APPEND, write, close.
    Append,
    /// Open, write at the start, close.
    Overwrite,
    /// Write a new file, close it, and rename it over the old one.
    Replace,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
enum Event {
    /// SIGKILL.
    Kill,
    /// SIGSTOP, and later SIGCONT.
    Pause,
    /// --cut-with, and later --mend-with.
    Cut,
    /// It finishes its operations and unmounts.
    Leave,
    /// It mounts only then.
    Join,
    /// The store allows all the mounts together only 10 writes and 20 reads a second.
    Throttle,
}

impl Options {
    fn event_time(&self) -> f64 {
        self.seconds / 3.0
    }

    fn event_of(&self, worker: usize) -> Option<Event> {
        self.event.filter(|_| worker == if self.steward { 0 } else { self.mounts - 1 })
    }

    /// Whether the worker may fail, and lose what it had not yet made durable.
    fn is_victim(&self, worker: usize) -> bool {
        matches!(self.event_of(worker), Some(Event::Kill | Event::Pause | Event::Cut))
    }
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    ensure!(options.event.is_none() || options.mounts > 1, "an event needs two mounts or more");
    ensure!(options.event_of(0) != Some(Event::Join), "the steward cannot be the last to join");
    let is_remote = options.direct || testbed.targets.iter().any(|it| it.is_gated());
    ensure!(
        !is_remote || options.event != Some(Event::Kill),
        "a kill would take a worker's history with it; use --event pause"
    );
    ensure!(
        !options.direct || testbed.targets == [Target::Tarn],
        "--direct measures the code in this program, and so takes no --target"
    );
    let mut hosts = testbed.crew.meet_hosts("busy")?;
    for &load in &options.load {
        for &target in &testbed.targets {
            let what = format!("{} at {load} times the load", target.name());
            if testbed.crew.leads() {
                eprintln!("{what}");
            }
            run_once(testbed, options, target, load, &mut hosts).context(what)?;
        }
    }
    // The other hosts wait for the audit, or they could give up on the next command's first worker.
    hosts.wait()
}

fn run_once(
    testbed: &Testbed,
    options: &Options,
    target: Target,
    load: f64,
    hosts: &mut Meeting,
) -> Result<()> {
    let leads = testbed.crew.leads();
    let column = testbed.figures.column(&format!("busy, {load} times the load"), target.name());
    let volume = leads.then(|| prepare(testbed, options, target)).transpose()?;
    let volume = hosts.gather(&volume)?.swap_remove(0).context("worker 0 made no volume")?;
    let workers = attach(testbed, options, &volume, hosts)?;
    let raw_put = if leads { RawPut::connect(testbed)? } else { None };

    // Each host's timeline starts within one round trip of the moment that the barrier opens.
    hosts.wait()?;
    let round_trip = Timeline::start();
    hosts.wait()?;
    let (timeline, round_trip) = (Timeline::start(), round_trip.now());
    let (traffic, cpu_before) = (testbed.traffic(&volume)?, own_and_store_cpu(testbed)?);
    let (meter, log) = (Meter::start()?, Log::from_now(testbed));
    if leads {
        eprintln!("the load begins");
    }
    let (histories, echoes) = std::thread::scope(|scope| {
        let echoes = scope.spawn(|| echoes(&testbed.crew, options, timeline));
        if let Some(mut raw_put) = raw_put {
            let running = move || timeline.now() < options.seconds;
            let times =
                std::iter::from_fn(move || running().then(|| raw_put.milliseconds().ok())?);
            scope.spawn(|| column.extend("raw PUT, meanwhile", "ms", Vec::from_iter(times)));
        }
        let histories = parallel::all(&workers, |worker| worker.work(timeline, load))?;
        anyhow::Ok((histories, echoes.join().expect("a thread panicked")?))
    })?;
    let (usage, (upsets, _)) = (meter.stop()?, log.read());
    let (seconds, traffic) = (timeline.now(), testbed.traffic_since(&volume, traffic)?);
    let cpu = own_and_store_cpu(testbed)?.into_iter().zip(cpu_before);
    for (name, (now, before)) in ["generator", "store"].iter().zip(cpu) {
        column.add(&format!("processor of the {name}"), "cores", (now - before) / seconds);
    }
    let everything = hosts.gather(&(histories, round_trip))?;
    let machines = hosts.gather(&Host { usage, echoes })?;
    parallel::all(&workers, |worker| worker.detach())?;
    hosts.wait()?;
    if !leads {
        return Ok(());
    }

    let round_trip = everything.iter().map(|(_, seconds)| *seconds).fold(0.0, f64::max);
    let skew = if everything.len() == 1 { 0.0 } else { round_trip + seconds * CLOCK_DRIFT_MAX };
    let histories: Vec<History> = everything.into_iter().flat_map(|(own, _)| own).collect();
    let samples = report::survivors_samples(options, &histories);
    report::latencies(&column, options, &samples);
    column.add("new stewards on this host", "", upsets.new_stewards as f64);
    column.add("suspensions on this host", "", upsets.suspensions as f64);
    report::each_mount(&column, options, &histories);
    report::costs(&column, options, &histories, traffic, seconds);
    machine::report(&column, machines.iter().map(|host| &host.usage));
    report::notable_mounts(&column, options, &histories, &machines, seconds);
    if let Some(path) = &options.plot {
        plot::draw(path, options, &samples)?;
    }
    let mount = testbed.mount(&volume)?;
    let problems = audit::problems(&mount.root, options, &histories, skew)?;
    mount.unmount()?;
    column.add("errors and wrong answers", "", problems.len() as f64);
    let first = problems[..problems.len().min(10)].join("\n");
    ensure!(problems.is_empty(), "{} errors and wrong answers, first:\n{first}", problems.len());
    Ok(())
}

/// This host's round trips to the first while the load runs, in milliseconds. No daemon has a part in them.
fn echoes(crew: &Crew, options: &Options, timeline: Timeline) -> Result<Vec<f64>> {
    let mut times = Vec::new();
    if crew.leads() {
        return Ok(times);
    }
    let mut alone = crew.meet(&format!("echo{}", crew.host), 0, 1)?;
    timeline.sleep_until(options.warm_up.min(options.seconds));
    while timeline.now() < options.seconds {
        let sent = timeline.now();
        alone.wait()?;
        times.push((timeline.now() - sent) * 1e3);
        std::thread::sleep(ECHO_INTERVAL);
    }
    Ok(times)
}

fn prepare(testbed: &Testbed, options: &Options, target: Target) -> Result<Volume> {
    let volume = testbed.create_volume(target, &testbed.workspace_source()?)?;
    let mount = testbed.mount(&volume)?;
    layout::create(&mount.root, options.mounts, options.hashed_names)?;
    mount.unmount()?;
    Ok(volume)
}

/// Mounts this host's workers. Worker 0 goes first, which makes it Tarn's steward.
fn attach<'a>(
    testbed: &'a Testbed,
    options: &'a Options,
    volume: &'a Volume,
    hosts: &mut Meeting,
) -> Result<Vec<Worker<'a>>> {
    let attach = |&index: &usize| Worker::attach(testbed, options, volume, index);
    let (first, others): (Vec<_>, _) =
        testbed.crew.local_workers(options.mounts).partition(|&index| index == 0);
    let mut workers = parallel::all(first, attach)?;
    let steward = || (options.steward && testbed.crew.leads()).then(|| testbed.steward(volume));
    let first_steward = steward().transpose()?;
    hosts.wait()?;
    workers.extend(parallel::all(others, attach)?);
    hosts.wait()?;
    ensure!(steward().transpose()? == first_steward, "worker 0 is no longer the steward");
    Ok(workers)
}

/// The store's is left out if it is not ours to watch.
fn own_and_store_cpu(testbed: &Testbed) -> Result<Vec<f64>> {
    let store = testbed.store.daemon.as_ref().map(|daemon| daemon.cpu_seconds());
    [cpu_seconds(rustix::process::getpid())].into_iter().chain(store).collect()
}
