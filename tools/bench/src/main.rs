//! Benchmarks that know a filesystem only through its command line and POSIX calls, so that the
//! same job runs on Tarn, on a local disk and on JuiceFS. The method is in `docs/benchmarks.md`.
//! Only `busy --direct` calls Tarn's own code.

mod bulk;
mod busy;
mod crew;
mod deaths;
mod delay;
mod figures;
mod files;
mod fleet;
mod forks;
mod idle;
mod leftovers;
mod machine;
mod micro;
mod mount_log;
mod parallel;
mod peak;
mod process;
mod report;
mod resume;
mod seeded;
mod size;
mod testbed;
mod timeline;
mod tools;
mod workspace;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::testbed::Testbed;

/// Measures Tarn beside a local disk and JuiceFS, checking every answer.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    benchmark: Benchmark,
    #[command(flatten)]
    testbed: testbed::Options,
}

#[derive(Subcommand)]
enum Benchmark {
    /// The main job: resume a paused workspace on cold mounts, then edit, build, test and commit.
    Resume(resume::Options),
    /// Single measurements: the first byte, idle mounts, cold reads, durable writes, the namespace.
    Micro(micro::Options),
    /// Real tools on real projects: git, rg, eslint, pytest, cargo and the installers.
    Tools(tools::Options),
    /// A clone, an unpacking, an install and a removal, each in a batch or a run, beside other mounts.
    Bulk(bulk::Options),
    /// One workspace under a steady load from many writers, with a failure in the middle if asked.
    Busy(busy::Options),
    /// Closes beside workers that keep dying, and a resume after all have. It needs root.
    Deaths(deaths::Options),
    /// Many paused volumes in one bucket, resumed at a steady rate.
    Fleet(fleet::Options),
    /// Forks that are made, used briefly and destroyed, and what they cost their templates.
    Forks(forks::Options),
    /// One volume of very many files: its import, a walk, cold reads, an export, a check and a crash.
    Size(size::Options),
    /// Many mounts on one worker, each left idle after a task: their memory, requests and next call.
    Idle(idle::Options),
    /// The main job at the fleet's peak: many rounds at once, on workers that they share.
    Peak(peak::Options),
    /// Merge the results that scripts/figures.sh saved, and write the documents' tables and plots.
    Report(report::Options),
    /// Write the sample workspace to a directory, built and committed.
    Workspace {
        /// Where to write it. It must not exist yet.
        directory: std::path::PathBuf,
    },
    /// Delay the packets that are routed through a TUN device, for scripts/bench-hosts.sh.
    #[command(hide = true)]
    Delay(delay::Options),
    /// One step of the main job, for the target `batch`.
    #[command(hide = true)]
    Step(resume::Step),
    /// All of one worker's steps, for the target `run`.
    #[command(hide = true)]
    Agent,
    /// One worker's operations for `busy`, in a run or with no kernel.
    #[command(hide = true)]
    Generator(busy::Generator),
    /// A row of `tools` that runs no tool, for the targets that wrap their commands.
    #[command(hide = true)]
    Calls { row: tools::Row, root: std::path::PathBuf },
    /// The far side of `micro gate`.
    #[command(hide = true)]
    Echo(micro::Echo),
}

fn main() -> ExitCode {
    match run(Cli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("Error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(Cli { benchmark, testbed }: Cli) -> Result<()> {
    leftovers::remove_on_signal()?;
    use Benchmark::{Bulk, Peak, Resume, Tools};
    let has_user = matches!(benchmark, Resume(_) | Peak(_) | Tools(_) | Bulk(_));
    let testbed = if has_user { testbed } else { testbed.without_user() };
    match benchmark {
        Benchmark::Resume(options) => Testbed::measure(testbed, |bed| resume::run(bed, &options)),
        Benchmark::Micro(options) => Testbed::measure(testbed, |bed| micro::run(bed, &options)),
        Benchmark::Tools(options) => Testbed::measure(testbed, |bed| tools::run(bed, &options)),
        Benchmark::Bulk(options) => Testbed::measure(testbed, |bed| bulk::run(bed, &options)),
        Benchmark::Busy(options) => {
            Testbed::measure(testbed.with_round_trip(options.round_trip)?, |bed| {
                busy::run(bed, &options)
            })
        }
        Benchmark::Deaths(options) => {
            Testbed::measure(testbed.on_a_bridge()?, |bed| deaths::run(bed, &options))
        }
        Benchmark::Fleet(options) => Testbed::measure(testbed, |bed| fleet::run(bed, &options)),
        Benchmark::Forks(options) => Testbed::measure(testbed, |bed| forks::run(bed, &options)),
        Benchmark::Size(options) => Testbed::measure(testbed, |bed| size::run(bed, &options)),
        Benchmark::Idle(options) => Testbed::measure(testbed, |bed| idle::run(bed, &options)),
        Benchmark::Peak(options) => Testbed::measure(testbed, |bed| peak::run(bed, &options)),
        Benchmark::Report(options) => report::run(&options),
        Benchmark::Workspace { directory } => testbed.workspace.describe().generate(&directory),
        Benchmark::Step(step) => step.perform(),
        Benchmark::Agent => resume::serve(),
        Benchmark::Generator(generator) => generator.serve(),
        Benchmark::Calls { row, root } => row.make_calls(&root).map(|answer| println!("{answer}")),
        Benchmark::Echo(echo) => echo.serve(),
        Benchmark::Delay(options) => delay::run(&options),
    }
}

fn at_least_one() -> clap::builder::RangedU64ValueParser<usize> {
    clap::builder::RangedU64ValueParser::new().range(1..)
}
