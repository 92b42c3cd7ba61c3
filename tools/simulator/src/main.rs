//! Runs a range of seeds in parallel, or shows one in full.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::Parser;
use parking_lot::Mutex;
use tarn_simulator::{Plan, run};

/// Lines of the log that show how much of the protocol a range of seeds has exercised.
const COUNTED: [&str; 28] = [
    "links keep stalling or breaking",
    "answers another mount sooner",
    "as a ReadOnlyMount",
    "the volume is paused",
    "will read the lanes",
    "dropped what was staged",
    "its mount is leaving",
    "landed in a deleted slot",
    " strikes process",
    "the store is down",
    "joined the volume",
    "this mount is now the steward",
    "suspending a mount",
    "resuming after the batches",
    "has voided a change",
    "this mount has lapsed",
    "could not mount",
    "could not say goodbye",
    "which lanes are used share=true",
    "postponing a grant",
    "has become selective",
    "has caught up with every batch",
    "granting a prefix",
    "sending a pack",
    "sending moved chunks",
    "sending deletions",
    "is needed, and wakes",
    "the steward is retiring",
];

/// Simulates mounts under faults, and checks every answer.
#[derive(Parser)]
enum Command {
    /// Runs many seeds, and lists those that fail.
    Run {
        /// How many.
        count: u64,
        /// The first.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many run at once.
        #[arg(long, default_value_t = 4)]
        threads: usize,
        #[command(flatten)]
        variant: Variant,
    },
    /// Prints one seed's plan, log and history.
    Show {
        /// The seed.
        seed: u64,
        #[command(flatten)]
        variant: Variant,
    },
}

#[derive(Clone, Copy, clap::Args)]
struct Variant {
    // Puts the fast log under the same faults, which is nothing to measure. It is off because
    // volumes have none by default. Turn it on after changing the store or the lanes. See
    // `journal/fast-log.md`.
    /// Give each volume a fast log.
    #[arg(long)]
    fast_log: bool,
    /// Have every program change one file.
    #[arg(long)]
    contested: bool,
    /// Have mounts fall asleep whenever they can.
    #[arg(long)]
    sleepy: bool,
    /// Have programs leave files unsaved for long, while others publish them.
    #[arg(long)]
    drafts: bool,
}

#[derive(Default)]
struct Totals {
    failures: u64,
    calls: usize,
    simulated: Duration,
    mentions: BTreeMap<&'static str, usize>,
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Run { count, from, threads, variant } => {
            run_range(from, count, threads, |seed| plan_of(seed, variant))
        }
        Command::Show { seed, variant } => {
            let plan = plan_of(seed, variant);
            let outcome = run(&plan, seed);
            println!("{plan:?}\n{}{}", outcome.transcript(), outcome.violations.join("\n"));
            outcome.violations.is_empty()
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn plan_of(seed: u64, Variant { fast_log, contested, sleepy, drafts }: Variant) -> Plan {
    let plan = if fast_log { Plan::with_fast_log_from_seed(seed) } else { Plan::from_seed(seed) };
    let plan = if drafts { plan.with_drafts_from_seed(seed) } else { plan };
    let plan = if sleepy { plan.with_sleep_from_seed(seed) } else { plan };
    if contested { plan.with_one_contested_file() } else { plan }
}

fn run_range(first: u64, count: u64, threads: usize, plan_of: impl Fn(u64) -> Plan + Sync) -> bool {
    let (next, totals) = (AtomicU64::new(first), Mutex::new(Totals::default()));
    let work = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|seed| *seed < first + count) {
            let outcome = run(&plan_of(seed), seed);
            outcome.violations.iter().for_each(|violation| println!("seed {seed}: {violation}"));
            let mentions = COUNTED.map(|words| (words, outcome.mentions(words)));
            let mut totals = totals.lock();
            totals.failures += u64::from(!outcome.violations.is_empty());
            totals.calls += outcome.calls();
            totals.simulated += outcome.duration();
            for (words, count) in mentions {
                *totals.mentions.entry(words.trim()).or_default() += count;
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let Totals { failures, calls, simulated, mentions } = totals.into_inner();
    mentions.iter().for_each(|(words, count)| println!("{count:>12}  {words}"));
    let hours = simulated.as_secs_f64() / 3600.0;
    println!("{failures} of {count} seeds failed: {calls} calls in {hours:.1} simulated hours");
    failures == 0
}
