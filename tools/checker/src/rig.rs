//! Plays one scenario on this machine: a store, a network, the nodes and their nemesis.
//!
//! It runs as the first process of its own network, mount and process namespaces, so the kernel
//! clears everything away however it ends.

mod cache;
mod damage;
mod forks;
mod imports;
mod nemesis;
mod network;
mod points;
mod quota;
mod replica;
mod store;

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use parking_lot::Mutex;

use crate::history::{Recorder, SURVEYOR};
use crate::node::Node;
use crate::scenario::{Finale, Scenario, Side, Strike};
use crate::session::{Machine, READING_KEY};
use crate::survey::survey;
use crate::volume::Volume;
use nemesis::{Nemesis, Victim};
pub(crate) use store::ENVIRONMENT;
use store::Store;

/// The options of a run that are the same for every scenario in it.
#[derive(Clone, clap::Args)]
pub(crate) struct Options {
    /// The tarn binary to test.
    #[arg(long, default_value = "target/release/tarn")]
    pub tarn: PathBuf,
    /// Decides the workload's choices, and the order and targets of faults.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Overrides each scenario's number of mounts.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=200))]
    pub mounts: Option<u32>,
    /// Overrides how often each scenario plays its faults.
    #[arg(long)]
    pub rounds: Option<u32>,
    /// The kind of store that `tarn store` imitates.
    #[arg(long, default_value = "uniform", value_parser = ["uniform", "s3", "express"])]
    pub profile: String,
    // Puts the fast log under the same faults, which is nothing to measure. It is off because
    // volumes have none by default. Turn it on after changing the store or the lanes. See
    // `journal/fast-log.md`.
    /// Gives every scenario's volume a fast log, in a second store that imitates S3 Express.
    #[arg(long)]
    pub fast_log: bool,
    // Puts Azure's protocol under the same faults, which is nothing to measure. It is off because no scenario
    // can then strike the store. Turn it on after changing `s3`. See `journal/azure.md`.
    /// Uses Azurite as the store, by way of this script, which is scripts/azurite.sh.
    #[arg(long, value_name = "SCRIPT")]
    pub azurite: Option<PathBuf>,
}

/// Leaves histories and logs in `evidence`.
pub(crate) fn play(
    scenario: &Scenario,
    options: &Options,
    evidence: &Path,
    scratch: &Path,
) -> Result<()> {
    ensure!(std::process::id() == 1, "a rig needs namespaces of its own; use `run`");
    let writers = options.mounts.unwrap_or(scenario.mounts);
    let count = writers + scenario.readers;
    let mut random = Rng::with_seed(options.seed);
    network::build(count)?;
    if scenario.load.telling {
        network::redirect_lookups()?;
    }
    let mut stores = vec![Store::start(Side::Main, options, scratch, evidence)?];
    let volume = Volume { tarn: options.tarn.clone(), url: store::volume_url(options) };
    let has_quota = matches!(scenario.finale, Some(Finale::Quota));
    let settings: &[&str] = match scenario.finale {
        Some(Finale::Quota) => &quota::AMPLE,
        Some(Finale::History) => &points::SHORT_WINDOW,
        // A history would keep what these expect cleanup to delete, and take most of the damage.
        Some(Finale::Forks | Finale::Replica | Finale::Damage) => &points::NO_HISTORY,
        _ if scenario.tracks.concat().iter().any(|it| matches!(it, Strike::Cleanup)) => {
            &points::NO_HISTORY
        }
        _ => &[],
    };
    let for_readers = (scenario.read_only_mounts > 0).then_some("--read-only-keys");
    let settings = &[settings, for_readers.as_slice()].concat()[..];
    if options.fast_log || scenario.fast_log {
        stores.push(Store::start(Side::Log, options, scratch, evidence)?);
        volume.run("create", &[&["--log", &store::log_url()], settings].concat())?;
    } else {
        volume.run("create", settings)?;
    }
    // Azurite takes a signature of any date.
    if scenario.skewed_clocks && options.azurite.is_none() {
        stores.iter().try_for_each(|store| store.set("signature_seconds", 86_400))?;
    }
    if let Some(cap) = scenario.request_cap {
        volume.run("quota", &["--requests", &cap.to_string()])?;
    }
    let surveyor = Machine {
        volume,
        node: SURVEYOR,
        evidence: evidence.into(),
        scratch: scratch.into(),
        launcher: Vec::new(),
        mount_flags: vec!["--listen".into(), format!("{}:0", network::HUB_ADDRESS)],
    };
    let mut nodes = Vec::new();
    for node in 0..count {
        let mut launcher = network::launcher(node);
        if node >= count - scenario.read_only_mounts {
            launcher.extend([
                "env".into(),
                READING_KEY.into(),
                "TARN_LOG_ACCESS_KEY_ID=reader".into(),
            ]);
        }
        if scenario.untraced {
            launcher.extend(["setpriv", "--bounding-set=-sys_ptrace"].map(String::from));
        }
        if scenario.powerless {
            launcher.extend(["setpriv", "--bounding-set=-dac_read_search"].map(String::from));
        }
        if scenario.skewed_clocks {
            launcher.extend(skewed_clock(random.i32(-6..=6))?);
        }
        let mut mount_flags = vec!["--listen".into(), format!("{}:0", network::address(node))];
        let flags = if node < writers { scenario.writer_flags } else { scenario.reader_flags };
        mount_flags.extend(flags[node as usize % flags.len()].split_whitespace().map(String::from));
        mount_flags.extend(scenario.untraced.then(|| "--best-effort".into()));
        let machine = Machine { node, launcher, mount_flags, ..surveyor.clone() };
        nodes.push(Node {
            machine,
            nodes: writers,
            seed: options.seed,
            load: scenario.load,
            processes: Mutex::new(None),
        });
    }
    let recorder = Recorder::for_notes(&evidence.join("faults.jsonl"))?;
    let forks = thread::scope(|scope| {
        let (parent, notes, (go_on, stop)) = (&surveyor, &recorder, mpsc::channel());
        let forking = match scenario.finale {
            Some(Finale::Forks) => {
                Some(scope.spawn(move || forks::make(parent, &stop, notes, options.seed)))
            }
            Some(Finale::Replica) => Some(
                scope.spawn(move || replica::follow(&parent.volume, &stop, notes, options.seed)),
            ),
            Some(Finale::History) => Some(scope.spawn(move || points::watch(parent, &stop, notes))),
            _ => None,
        };
        let (mut victims, mut running) = (Vec::new(), Vec::new());
        for node in &nodes {
            let (orders, received) = mpsc::channel();
            victims.push(Victim::new(node, orders));
            running.push(scope.spawn(move || node.run(&received)));
        }
        let nemesis = Nemesis {
            victims,
            are_apart: scenario.load.apart,
            stores: &stores,
            volume: &surveyor.volume,
            recorder: &recorder,
            last_steward: Mutex::default(),
        };
        nemesis.play(scenario, options.rounds.unwrap_or(scenario.rounds), &mut random)?;
        drop(go_on);
        running.into_iter().try_for_each(|node| node.join().expect("a node panicked"))?;
        forking.map_or(Ok(Vec::new()), |it| it.join().expect("forking panicked"))
    })?;
    if has_quota {
        quota::audit(&surveyor.volume, &recorder)?;
    }
    if scenario.load.lulls {
        let log = |node: &Node| fs::read_to_string(node.machine.evidence_file(0, "log"));
        let has_woken = |node| log(node).is_ok_and(|it| it.contains("is needed, and wakes"));
        ensure!(nodes.iter().any(has_woken), "no mount has slept and woken");
    }
    survey(&surveyor)?;
    match scenario.finale {
        Some(Finale::Damage) => {
            damage::try_each_kind(&stores[0], &surveyor, &recorder, &mut random)
        }
        Some(Finale::Imports) => imports::interrupt(&surveyor, &recorder, &mut random),
        Some(Finale::Forks | Finale::Replica) => forks::orphan(&surveyor, &forks, &recorder),
        Some(Finale::History) => {
            // Its purge waits out the signatures of the mounts that were killed.
            stores.iter().try_for_each(|store| store.set("signature_seconds", 5))?;
            points::roll_back_and_forth(&surveyor, &recorder)?;
            forks::orphan(&surveyor, &forks, &recorder)
        }
        Some(Finale::Quota) => quota::fill(&surveyor, &recorder),
        None => Ok(()),
    }
}

/// A launcher that moves a process's wall clock, and leaves its monotonic clocks alone.
fn skewed_clock(hours: i32) -> Result<[String; 5]> {
    let library = fs::read_dir("/usr/lib")?
        .filter_map(|entry| Some(entry.ok()?.path().join("faketime/libfaketimeMT.so.1")))
        .find(|library| library.exists())
        .context("skewing clocks needs libfaketime (apt-get install libfaketime)")?;
    Ok([
        "env".into(),
        format!("LD_PRELOAD={}", library.display()),
        format!("FAKETIME={hours:+}h"),
        "FAKETIME_DONT_FAKE_MONOTONIC=1".into(),
        "NO_FAKE_STAT=1".into(),
    ])
}
