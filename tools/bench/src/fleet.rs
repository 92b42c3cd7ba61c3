//! The fleet: paused volumes in one bucket, resumed on schedule whether or not earlier ones are done.
//!
//! With several hosts, each takes its share of the volumes and of the resumes. They begin together,
//! and worker 0 reports on them all.

mod report;
mod storm;
mod volumes;

use std::path::PathBuf;

use anyhow::Result;

use self::storm::Storm;
use self::volumes::{Fleet, Pool};
use crate::testbed::Testbed;

#[derive(clap::Args)]
#[command(next_help_heading = "The fleet")]
pub(crate) struct Options {
    /// Paused volumes of 40 files.
    #[arg(long, default_value_t = 100)]
    small_volumes: usize,
    /// Paused copies of the workspace that have been used once.
    #[arg(long, default_value_t = 24)]
    used_volumes: usize,
    /// A list of the volumes. If it exists they are used instead of new ones, so the store must be
    /// as it was when the list was written. With `--seconds 0`, they are only made.
    #[arg(long, value_name = "FILE", requires = "endpoint")]
    volumes: Option<PathBuf>,
    /// Every other one is of a used volume, if one is paused at that moment.
    #[arg(long, default_value_t = 120.0)]
    resumes_per_minute: f64,
    /// For how long resumes keep arriving.
    #[arg(long, default_value_t = 60.0)]
    seconds: f64,
    /// For how many seconds each stays mounted.
    #[arg(long, default_value_t = 10.0)]
    stay: f64,
    /// The percentage of resumes that save a file and are then killed.
    #[arg(long, default_value_t = 5)]
    crash_percent: usize,
    /// How many cold mounts join a third of the way through, and each read a whole workspace.
    #[arg(long, default_value_t = 0)]
    cold_readers: usize,
    /// A resume that is due while the machine has more threads than this is not started, and the
    /// run fails. A backlog of mounts could otherwise take the machine's last process id.
    #[arg(long, default_value_t = 30_000)]
    threads_max: usize,
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let mut hosts = testbed.crew.meet_hosts("fleet")?;
    for &target in &testbed.targets {
        let fleet = testbed.crew.leads().then(|| Fleet::load_or_make(testbed, options, target));
        let fleet = hosts.gather(&fleet.transpose()?)?.swap_remove(0);
        let pool = Pool::share_of(testbed, &fleet.expect("worker 0 made it"))?;
        hosts.wait()?;
        eprintln!("{}: the storm begins", target.name());
        let account = Storm::new(testbed, options, pool).rage()?;
        eprintln!("{}: the storm is over", target.name());
        let accounts = hosts.gather(&account)?;
        report::record(&testbed.figures.column("fleet", target.name()), options, &accounts)?;
    }
    Ok(())
}
