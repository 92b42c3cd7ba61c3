//! What dying workers cost the healthy ones, and the next resume. See `journal/deaths.md`.

mod fan_out;

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use self::fan_out::FanOut;
use crate::parallel;
use crate::testbed::{Mount, Target, Testbed, Worker};

#[derive(clap::Args)]
#[command(next_help_heading = "The deaths")]
pub(crate) struct Options {
    /// What to measure.
    #[arg(default_values = ["killed", "vanished", "resume"])]
    parts: Vec<Part>,
    /// How many healthy mounts there are.
    #[arg(long, default_value_t = 50, value_parser = crate::at_least_one())]
    mounts: usize,
    /// How many others die in a second, each after working for 1 to 3 s.
    #[arg(long, default_value_t = 5, value_parser = crate::at_least_one())]
    rate: usize,
    /// For how long they do. The calm before that lasts half as long.
    #[arg(long, default_value_t = 30, value_parser = crate::at_least_one())]
    seconds: usize,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    /// Daemons are killed, and their sentinels say so.
    Killed,
    /// Whole machines go, and their packets are dropped.
    Vanished,
    /// All of a volume's machines go, and it is read on another.
    Resume,
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    let is_tarn = |target: &Target| matches!(target, Target::Tarn | Target::Baseline);
    ensure!(testbed.targets.iter().all(is_tarn), "`deaths` measures only `tarn` and `baseline`");
    for &part in &options.parts {
        testbed.targets.iter().try_for_each(|&target| match part {
            Part::Resume => {
                parallel::all([0, 35].repeat(3), |&it| resume(testbed, target, it)).map(drop)
            }
            _ => work_through_deaths(testbed, options, target, part),
        })?;
    }
    Ok(())
}

fn work_through_deaths(
    testbed: &Testbed,
    options: &Options,
    target: Target,
    part: Part,
) -> Result<()> {
    let (load, source) = (FanOut::new(&testbed.workspace), testbed.fresh_path("source"));
    load.generate(&source)?;
    let volume = testbed.create_volume(target, &source)?;
    let steward = testbed.mount(&volume)?;
    let mut mounts = parallel::all(1..options.mounts, |_| testbed.mount(&volume))?;
    mounts.push(steward);
    let section = if part == Part::Killed { "Workers are killed" } else { "Machines vanish" };
    let column = testbed.figures.column(section, target.name());
    let work = |phase: &str, seconds: usize| {
        let until = Instant::now() + Duration::from_secs(seconds as u64);
        let column = if phase == "warming" { column.json_only() } else { column.clone() };
        let note = |what: &str, took: Duration| {
            column.add(&format!("{what}, {phase}"), "ms", took.as_secs_f64() * 1e3)
        };
        let program = |&number: &usize| load.work(&mounts[number / 2].root, number, until, note);
        parallel::all(0..2 * options.mounts, program).map(drop)
    };
    work("warming", 3)?;
    work("calm", options.seconds.div_ceil(2))?;
    let began = Instant::now();
    let visit = |&number: &usize| {
        sleep(Duration::from_secs(number as u64) / options.rate as u32);
        let worker = testbed.mount_elsewhere(&volume)?;
        column.add("a doomed worker's mount", "s", worker.mount.took.as_secs_f64());
        let until = Instant::now() + Duration::from_millis(1000 + number as u64 * 370 % 2000);
        load.work(&worker.mount.root, 2 * options.mounts + number, until, |_, _| {})?;
        (part == Part::Vanished).then(|| worker.unplug()).transpose()?;
        Ok(began.elapsed())
    };
    // The first worker dies after a second.
    let measured = Duration::from_secs(1 + options.seconds as u64);
    parallel::all([true, false], |&is_healthy| {
        if is_healthy {
            sleep(Duration::from_secs(1));
            return work("amid deaths", options.seconds);
        }
        let deaths = parallel::all(0..options.rate * options.seconds, visit)?;
        column.add(
            "deaths meanwhile",
            "",
            deaths.iter().filter(|at| **at < measured).count() as f64,
        );
        Ok(())
    })?;
    let cold = testbed.mount(&volume)?;
    load.audit(&cold.root)?;
    mounts.push(cold);
    Mount::crash_all(mounts);
    Ok(())
}

/// Three machines save a file each and vanish. After `delay` seconds another reads them.
fn resume(testbed: &Testbed, target: Target, delay: u64) -> Result<()> {
    let volume = testbed.create_empty_volume(target)?;
    let files = [0, 1, 2].map(|number| testbed.workspace.small_file(format!("saved/{number}")));
    let workers = parallel::all(&files, |file| {
        let worker = testbed.mount_elsewhere(&volume)?;
        file.create(&worker.mount.root).map(|()| worker)
    })?;
    workers.iter().try_for_each(Worker::unplug)?;
    drop(workers);
    sleep(Duration::from_secs(delay));
    let Worker { mount, .. } = testbed.mount_elsewhere(&volume)?;
    let began = Instant::now();
    files[0].verify(&mount.root)?;
    let took = (mount.took + began.elapsed()).as_secs_f64();
    let column = testbed.figures.column("Resuming on another machine", target.name());
    column.add(&format!("first read, {delay} s after the crash"), "s", took);
    files.iter().try_for_each(|file| file.verify(&mount.root))
}
