//! A black-box history checker for Tarn.
//!
//! Clients record what they send to real mounts and what they get back, while a nemesis injects
//! faults. A judge then holds the record against each promise. The checker shares no code with
//! Tarn: it knows the command line, POSIX, and the local store's controls.

mod client;
mod history;
mod judge;
mod node;
mod process;
mod rig;
mod scenario;
mod session;
mod standalone;
mod suite;
mod survey;
mod volume;
mod watcher;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use history::{Errand, Fault, FaultKind, History, Recorder, SECOND, SURVEYOR, Time};

/// Checks Tarn's promises from the outside, under load and faults. Needs root.
#[derive(Parser)]
enum Command {
    /// Plays scenarios side by side on this machine, and judges each.
    Run {
        /// By default, the short set.
        scenarios: Vec<String>,
        #[command(flatten)]
        options: rig::Options,
        /// Where each scenario's histories, logs and verdict go.
        #[arg(long, default_value = "target/checker")]
        evidence: PathBuf,
    },
    /// Mounts an existing volume on this machine, works in it and records a history.
    Record {
        /// This machine's number, from 0. After a crash, run the same command again.
        #[arg(long)]
        index: u32,
        /// How many machines write. Those with a higher index only read.
        #[arg(long)]
        nodes: u32,
        #[arg(long)]
        seconds: i64,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        #[command(flatten)]
        load: client::Load,
        #[command(flatten)]
        place: standalone::StandaloneArgs,
    },
    /// Notes a cut or an outage that was injected from outside. Kills and pauses are inferred.
    Fault {
        kind: FaultKind,
        /// The machines that it was aimed at.
        #[arg(long, value_delimiter = ',')]
        nodes: Vec<u32>,
        /// When it was certainly in force, in Unix seconds.
        #[arg(long)]
        from: f64,
        #[arg(long)]
        until: f64,
        /// By how many seconds it may have started earlier and ended later.
        #[arg(long, default_value_t = 2.0)]
        slack: f64,
        /// What the verdict calls it. By default, its kind.
        #[arg(long)]
        label: Option<String>,
        /// The history file to add it to.
        #[arg(long)]
        history: PathBuf,
    },
    /// Once every `record` has ended: reads everything from a cold mount, and runs fsck.
    Survey(standalone::StandaloneArgs),
    /// Merges histories and gives a verdict for each promise.
    Judge {
        /// History files, or directories that hold them.
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// The most that any two machines' clocks differ by.
        #[arg(long, default_value_t = 0)]
        skew_ms: Time,
        #[arg(long)]
        json: bool,
    },
    #[command(hide = true)]
    Rig {
        scenario: String,
        evidence: PathBuf,
        scratch: PathBuf,
        #[command(flatten)]
        options: rig::Options,
    },
    #[command(hide = true)]
    Work {
        #[command(flatten)]
        client: client::Client,
        #[arg(long)]
        nodes: u32,
        #[arg(long)]
        seed: u64,
        #[command(flatten)]
        load: client::Load,
    },
    #[command(hide = true)]
    WorkBriefly {
        #[command(flatten)]
        client: client::Client,
        #[arg(long)]
        nodes: u32,
        #[arg(long)]
        seed: u64,
        #[arg(long)]
        batch: u64,
        #[arg(long)]
        apart: bool,
    },
    #[command(hide = true)]
    Walk(client::Client),
    #[command(hide = true)]
    Tell {
        #[command(flatten)]
        client: client::Client,
        errand: Errand,
        observer: String,
    },
    #[command(hide = true)]
    Look { errand: Errand, mount: PathBuf, tarn: PathBuf },
}

fn main() -> Result<ExitCode> {
    let exit_code = |passed| if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    match Command::parse() {
        Command::Run { scenarios, options, evidence } => {
            return suite::run(&scenarios, &options, &evidence).map(exit_code);
        }
        Command::Record { index, nodes, seconds, seed, load, place } => {
            standalone::record(place.machine(index)?, nodes, seed, load, seconds)?;
        }
        Command::Fault { kind, nodes, from, until, slack, label, history } => {
            let time = |seconds: f64| (seconds * SECOND as f64) as Time;
            // Only an outage forbids anything while it lasts; other faults merely excuse.
            let ended = time(if kind == FaultKind::Outage { until } else { until + slack });
            let label = label.unwrap_or_else(|| format!("{kind:?}"));
            let (began, in_force) = (time(from - slack), time(from));
            Recorder::for_notes(&history)?.fault(Fault {
                kind,
                label,
                nodes,
                began,
                in_force,
                ended,
            });
        }
        Command::Survey(place) => survey::survey(&place.machine(SURVEYOR)?)?,
        Command::Judge { histories, skew_ms, json } => {
            let verdict = judge::judge(&History::load(&histories, skew_ms * 1_000)?);
            let report =
                if json { serde_json::to_string_pretty(&verdict)? } else { verdict.to_string() };
            println!("{report}");
            return Ok(exit_code(verdict.broken().is_empty()));
        }
        Command::Rig { scenario, evidence, scratch, options } => {
            rig::play(suite::find(&scenario)?, &options, &evidence, &scratch)?;
        }
        Command::Work { client, nodes, seed, load } => client.work(nodes, seed, load)?,
        Command::WorkBriefly { client, nodes, seed, batch, apart } => {
            client.work_briefly(nodes, seed, batch, apart)?
        }
        Command::Walk(client) => client.walk()?,
        Command::Tell { client, errand, observer } => {
            return client.tell(errand, &observer).map(ExitCode::from);
        }
        Command::Look { errand, mount, tarn } => client::look(errand, &mount, &tarn)?,
    }
    Ok(ExitCode::SUCCESS)
}
