//! Starts from a few templates, each timed from when it was due.
//!
//! Several hosts share the templates, and each makes an equal part of the starts, through its agent and with one cache.

use std::thread;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::machine::{self, Meter};
use crate::parallel;
use crate::process::{children_cpu_seconds, output};
use crate::seeded::Seeded;
use crate::testbed::{Testbed, Traffic, Volume, WorkersAgent};
use crate::timeline::Timeline;

#[derive(clap::Args)]
#[group(id = "starts")]
pub(super) struct Options {
    /// The nth of them gets 1/n as many starts as the first.
    #[arg(long, default_value_t = 4, value_parser = crate::at_least_one())]
    templates: usize,
    #[arg(long, default_value_t = 600.0)]
    starts_per_minute: f64,
    /// The templates get the share of the store's limits that this run has of this rate.
    #[arg(long, default_value_t = 30_000.0)]
    fleet_starts_per_minute: f64,
    /// For how long starts keep arriving.
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
}

const STAGES: [&str; 4] = ["mounted", "has read", "unmounted", "destroyed"];

pub(super) fn run(
    testbed: &Testbed,
    options: &Options,
    snapshot: &str,
    make_template: impl Fn() -> Result<Volume> + Sync,
) -> Result<()> {
    let (crew, mut hosts) = (&testbed.crew, testbed.crew.meet_hosts("starts")?);
    let ours = crew.local_workers(options.templates);
    let templates = hosts.gather(&parallel::all(ours, |_| make_template())?)?.concat();
    let agent = &testbed.start_agent(templates[0].target)?;
    let traffic = || parallel::all(&templates, |it| Ok(testbed.traffic(it)?.unwrap_or_default()));
    let (traffic_before, cpu_before) = (traffic()?, children_cpu_seconds()?);
    scale_limits(testbed, options.starts_per_minute / options.fleet_starts_per_minute)?;
    hosts.wait()?;
    let meter = Meter::start()?;

    let (timeline, mut choices) = (
        Timeline::start(),
        Seeded::new(testbed.workspace.seed, &format!("starts on {}", crew.host)),
    );
    let lives = thread::scope(|scope| {
        let (mut lives, mut due) = (Vec::new(), 0.0);
        while due <= options.seconds {
            let template = &templates[choices.zipf(templates.len())];
            let file = choices.below(testbed.workspace.dependency_files());
            timeline.sleep_until(due);
            lives.push(scope.spawn(move || {
                live(testbed, (template, snapshot, agent), file, || timeline.now() - due)
            }));
            due += choices.gap(options.starts_per_minute / 60.0 / crew.hosts as f64);
        }
        let lives = lives.into_iter().map(|it| it.join().expect("it panicked"));
        Vec::from_iter(lives.map(|life| life.map_err(|error| format!("{error:#}"))))
    });
    let machines = hosts.gather(&meter.stop()?)?;
    let commands: f64 = hosts.gather(&(children_cpu_seconds()? - cpu_before))?.into_iter().sum();
    let outcomes = hosts.gather(&lives)?;
    let lives = Vec::from_iter(outcomes.iter().flatten().flatten());
    let failures = Vec::from_iter(outcomes.iter().flatten().filter_map(|it| it.as_ref().err()));
    scale_limits(testbed, 1.0)?;

    let column = testbed.figures.column("starts from forks", templates[0].target.name());
    for (stage, name) in STAGES.iter().enumerate() {
        column.extend(name, "ms", lives.iter().map(|life| life.reached[stage] * 1e3));
    }
    let each = |row, unit, total: f64| column.add(row, unit, total / lives.len() as f64);
    each("processor time of the caller's commands", "ms", commands * 1e3);
    let daemons: f64 = lives.iter().filter_map(|life| life.daemon_cpu_seconds).sum();
    each("and of the daemon until it has read", "ms", daemons * 1e3);
    let used = traffic()?.into_iter().zip(traffic_before).map(|(now, before)| now - before);
    let used = used.fold(Traffic::default(), |sum, it| sum + it);
    each("GETs under the template's prefix", "", used.get as f64);
    each("other requests there", "", (used.requests() - used.get) as f64);
    each("throttled there", "", used.throttled as f64);
    each("fetched from there", "MB", used.bytes_out as f64 / 1e6);
    machine::report(&column, &machines);
    column.add("failed starts", "", failures.len() as f64);
    ensure!(
        failures.is_empty(),
        "starts failed, among them: {:#?}",
        &failures[..failures.len().min(10)]
    );
    Ok(())
}

/// The store has one setting for all prefixes, so each fork's own gets less than it would in the fleet.
fn scale_limits(testbed: &Testbed, share: f64) -> Result<()> {
    let Some(settings) = testbed.store.settings() else { return Ok(()) };
    ["reads_per_second", "writes_per_second"].into_iter().try_for_each(|name| {
        let scaled = (settings[name].as_f64().unwrap_or(0.0) * share).ceil() as u64;
        testbed.store.change(&json!({ name: scaled }))
    })
}

#[derive(Serialize, Deserialize)]
struct Life {
    /// The seconds until each of the [`STAGES`].
    reached: [f64; STAGES.len()],
    daemon_cpu_seconds: Option<f64>,
}

fn live(
    testbed: &Testbed,
    (template, snapshot, agent): (&Volume, &str, &WorkersAgent),
    file: usize,
    now: impl Fn() -> f64,
) -> Result<Life> {
    let ((fork, mount), mounted) = (testbed.start_fork(template, snapshot, agent)?, now());
    testbed.user.act(|| testbed.workspace.dependency(file).verify(&mount.root))?;
    let (has_read, daemon_cpu_seconds) = (now(), mount.cpu_seconds()?);
    mount.unmount()?;
    let unmounted = now();
    output(testbed.command_on("destroy", &fork)?.arg("--yes"))?;
    Ok(Life { reached: [mounted, has_read, unmounted, now()], daemon_cpu_seconds })
}
