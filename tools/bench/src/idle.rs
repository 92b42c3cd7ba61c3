//! A packed worker: many volumes, each with one mount that does a task and is then left alone.

use std::collections::VecDeque;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::figures::Column;
use crate::parallel;
use crate::seeded::Seeded;
use crate::testbed::{Mount, Testbed, Volume};
use crate::workspace::{SmallFile, expect_clean};

/// For how long requests and processor time are counted.
const WINDOW: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
#[command(next_help_heading = "The idle worker")]
pub(crate) struct Options {
    /// How many forks of the workspace are mounted.
    #[arg(long, default_value_t = 100, value_parser = crate::at_least_one())]
    mounts: usize,
    /// How many of them are at work at once.
    #[arg(long, default_value_t = 16, value_parser = crate::at_least_one())]
    at_once: usize,
    /// For how long they are left alone after the last task.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Meanwhile, stat each one twice a second, as an editor might.
    #[arg(long)]
    in_use: bool,
    /// Meanwhile, start so many unrelated processes a second, which live for 2 s.
    #[arg(long, default_value_t = 0)]
    births: u32,
}

struct Tenant {
    volume: Volume,
    mount: Mount,
    /// What its task wrote.
    saved: Vec<SmallFile>,
}

pub(crate) fn run(testbed: &Testbed, options: &Options) -> Result<()> {
    for &target in &testbed.targets {
        let column = testbed.figures.column("idle", target.name());
        let template = testbed.create_volume(target, &testbed.workspace_source()?)?;
        let (sources, numbers) = (testbed.workspace.tracked(), Vec::from_iter(0..options.mounts));
        let tenants = parallel::map(&numbers, options.at_once, |&number| {
            Tenant::do_task(testbed, &template, &sources, number)
        })?;
        eprintln!("{}: the tasks are done", target.name());
        beside_neighbours(&tenants, options, || {
            sleep(Duration::from_secs(options.seconds));
            tenants.iter().try_for_each(|tenant| tenant.weigh(&column))?;
            count_costs(testbed, &tenants, &column)
        })?;
        parallel::map(&tenants, options.at_once, |tenant| tenant.go_on(testbed, &column))?;
        Mount::unmount_all(tenants.into_iter().map(|tenant| tenant.mount).collect())?;
    }
    Ok(())
}

/// Calls `measure` while the `options`' editors and unrelated processes are at work.
fn beside_neighbours(
    tenants: &[Tenant],
    options: &Options,
    measure: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let is_over = AtomicBool::new(false);
    let repeat = |per_second: u32, step: &mut dyn FnMut(u32) -> Result<()>| {
        let began = Instant::now();
        for count in (0..).take_while(|_| per_second > 0 && !is_over.load(Ordering::Relaxed)) {
            sleep((Duration::from_secs(count.into()) / per_second).saturating_sub(began.elapsed()));
            step(count)?;
        }
        anyhow::Ok(())
    };
    let edit = || {
        let root = |count| &tenants[count as usize % tenants.len()].mount.root;
        let per_second = if options.in_use { 2 * tenants.len() as u32 } else { 0 };
        repeat(per_second, &mut |count| Ok(root(count).metadata().map(drop)?))
    };
    let give_birth = || {
        let mut living = VecDeque::<Child>::new();
        repeat(options.births, &mut |_| {
            living.push_back(Command::new("sleep").arg("2").spawn()?);
            while living.pop_front_if(|it| !matches!(it.try_wait(), Ok(None))).is_some() {}
            Ok(())
        })?;
        living.into_iter().try_for_each(|mut it| Ok(it.wait().map(drop)?))
    };
    thread::scope(|scope| {
        let neighbours = [scope.spawn(edit), scope.spawn(give_birth)];
        let measured = measure();
        is_over.store(true, Ordering::Relaxed);
        neighbours
            .into_iter()
            .try_for_each(|it| it.join().expect("it does not panic"))
            .and(measured)
    })
}

impl Tenant {
    /// Runs `git status`, reads some of the `sources`, and saves some files. A few tasks do far more than the rest.
    fn do_task(
        testbed: &Testbed,
        template: &Volume,
        sources: &[SmallFile],
        number: usize,
    ) -> Result<Self> {
        let (workspace, volume) = (&testbed.workspace, testbed.fork_volume(template)?);
        let mount = testbed.mount(&volume)?;
        let mut random = Seeded::new(workspace.seed, &format!("task {number}"));
        expect_clean(&mount.root)?;
        sources[..=random.zipf(sources.len())].iter().try_for_each(|it| it.verify(&mount.root))?;
        let new_file = |file| workspace.small_file(format!("task{number}/file{file}"));
        let saved = Vec::from_iter((0..=random.zipf(20)).map(new_file));
        saved.iter().try_for_each(|file| file.create(&mount.root))?;
        Ok(Self { volume, mount, saved })
    }

    fn weigh(&self, column: &Column) -> Result<()> {
        let daemon = self.mount.daemon.as_ref().context("it has no daemon")?;
        for (row, file, field) in [
            ("proportional share", "smaps_rollup", "Pss:"),
            ("anonymous memory", "smaps_rollup", "Pss_Anon:"),
            ("page tables", "status", "VmPTE:"),
        ] {
            column.add(
                &format!("{row}, with the sentinel's"),
                "MB",
                daemon.family_mb(file, field)?,
            );
        }
        Ok(())
    }

    /// Reads a file, rewrites it in place, and checks all that it has saved.
    fn go_on(&self, testbed: &Testbed, column: &Column) -> Result<()> {
        let (root, first) = (&self.mount.root, &self.saved[0]);
        let text = testbed.workspace.small_file(format!("{} again", first.path)).text;
        let rewritten = SmallFile { path: first.path.clone(), text };
        let time = |row, work: &dyn Fn() -> Result<()>| {
            let began = Instant::now();
            work().map(|()| column.add(row, "ms", began.elapsed().as_secs_f64() * 1e3))
        };
        time("the next call, a stat", &|| Ok(root.join(&first.path).metadata().map(drop)?))?;
        time("then a read", &|| first.verify(root))?;
        time("then a rewrite in place", &|| rewritten.create(root))?;
        self.saved[1..].iter().chain([&rewritten]).try_for_each(|file| file.verify(root))
    }
}

fn count_costs(testbed: &Testbed, tenants: &[Tenant], column: &Column) -> Result<()> {
    let read = |tenant: &Tenant| {
        let requests = testbed.traffic(&tenant.volume)?.context("the store counts nothing")?;
        let processor = tenant.mount.cpu_seconds()?.unwrap_or_default();
        Ok((Instant::now(), [requests.requests() as f64, processor]))
    };
    let before = tenants.iter().map(read).collect::<Result<Vec<_>>>()?;
    sleep(WINDOW);
    let after = tenants.iter().map(read).collect::<Result<Vec<_>>>()?;
    for (index, (row, unit)) in
        [("requests of all", "/s"), ("processor of all", "cores")].into_iter().enumerate()
    {
        let rates = before.iter().zip(&after).map(|((began, earlier), (ended, later))| {
            (later[index] - earlier[index]) / (*ended - *began).as_secs_f64()
        });
        column.add(row, unit, rates.sum());
    }
    Ok(())
}
