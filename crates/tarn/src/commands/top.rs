//! `tarn top`

use std::fmt::{self, Write as _};
use std::io::{self, IsTerminal, Write};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use indicatif::{FormattedDuration, HumanBytes};
use serde_json::json;
use tarn_fs::Vitals;
use tarn_fuse::{Program, Timings};

use super::status::describe_mount;
use crate::control::Daemon;
use crate::failure::Failure;
use crate::mount_point;
use crate::observer::{Question, Sample};
use crate::output::{Format, time};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";
/// Programs are counted for at most this long, which is less than a command waits for an answer.
const SURVEY_SECONDS_MAX: u8 = 5;
const PROGRAMS_SHOWN: usize = 8;
/// A close that does not wait for the store takes far less than this share of a program's time.
const SLOW_CLOSES: f64 = 0.1;

#[derive(clap::Args)]
#[command(after_help = "\
Rates are over the last interval, for this mount alone. Percentiles are rounded up to a power of
two. Programs are counted by name, over the first 5 s of the interval.

Examples:
  tarn top /mnt/ws-42
  tarn top /mnt/ws-42 --interval 10 --count 1 >> report.txt")]
pub(crate) struct Args {
    /// A directory in the mount
    dir: PathBuf,
    /// The time between two screens
    #[arg(long, value_name = "SECONDS", default_value = "1")]
    interval: NonZeroU64,
    /// Stop after this many screens
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    show(&args).map_err(|failure| failure.during(format!("cannot show {}", args.dir.display())))
}

fn show(Args { dir, interval, count, format }: &Args) -> Result<(), Failure> {
    let entry = mount_point::find_around(dir)?;
    let sample = || Daemon::connect(&entry)?.ask::<Sample>(Question::Sample);
    let clear = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    let mut before = sample()?;
    for _ in 0..count.unwrap_or(u64::MAX) {
        let (began, surveyed) =
            (Instant::now(), interval.get().min(SURVEY_SECONDS_MAX.into()) as u8);
        // A daemon that is being replaced gives no answer, nor does an earlier release's.
        let programs =
            Daemon::connect(&entry)?.ask(Question::Programs(surveyed)).unwrap_or_default();
        thread::sleep(Duration::from_secs(interval.get()).saturating_sub(began.elapsed()));
        let after = sample()?;
        if after.uptime < before.uptime {
            return Err(Failure::new("the mount has ended"));
        }
        let interval =
            Interval { before: &before, after: &after, programs, surveyed: surveyed.into() };
        let mut screen = String::new();
        let drawn = match format.json {
            true => writeln!(screen, "{}", interval.to_json(&entry.source)),
            false => write!(screen, "{clear}{} on {}", entry.source, entry.directory.display())
                .and_then(|()| interval.draw(&mut screen)),
        };
        drawn.expect("a string takes any text");
        if io::stdout().write_all(screen.as_bytes()).is_err() {
            break;
        }
        before = after;
    }
    Ok(())
}

struct Interval<'a> {
    before: &'a Sample,
    after: &'a Sample,
    programs: Vec<Program>,
    /// For how many seconds those were counted.
    surveyed: f64,
}

impl Interval<'_> {
    /// The operations are those of the interval. The mount's counters run from its start.
    fn to_json(&self, url: &str) -> serde_json::Value {
        let operations = self.operations().map(|(recent, total)| {
            let count = recent.count();
            let seconds = |percent| {
                percentile(&recent, percent).filter(|_| count > 0).map(|it| it.as_secs_f64())
            };
            json!({
                "operation": recent.operation,
                "count": count,
                "mean_seconds": (count > 0).then(|| recent.total.as_secs_f64() / count as f64),
                "p50_seconds": seconds(50),
                "p99_seconds": seconds(99),
                "waiting": recent.waiting,
                "total": total,
            })
        });
        let programs = self.programs.iter().map(|it| {
            json!({
                "name": it.name,
                "pids": it.processes,
                "in_run": it.is_in_run,
                "requests": it.requests,
                "waited_seconds": it.waited.as_secs_f64(),
                "waited_in_closes_seconds": it.waited_in_closes.as_secs_f64(),
            })
        });
        json!({
            "url": url,
            "time": time(SystemTime::now()),
            "seconds": self.seconds(),
            "uptime_seconds": self.after.uptime.as_secs_f64(),
            "operations": Vec::from_iter(operations),
            "programs": Vec::from_iter(programs),
            "programs_seconds": self.surveyed,
            "this_mount": self.after.vitals,
        })
    }

    /// Each operation that has ever been asked for: its timings in the interval, and its count in all.
    fn operations(&self) -> impl Iterator<Item = (Timings, u64)> {
        let pairs = self.before.timings.iter().zip(&self.after.timings);
        pairs.filter(|(_, after)| after.count() + after.waiting > 0).map(|(before, after)| {
            let recent = Timings {
                total: after.total - before.total,
                buckets: std::array::from_fn(|at| after.buckets[at] - before.buckets[at]),
                ..after.clone()
            };
            (recent, after.count())
        })
    }

    fn draw(&self, screen: &mut String) -> fmt::Result {
        let vitals = &self.after.vitals;
        writeln!(screen, ", up {}", FormattedDuration(self.after.uptime))?;
        writeln!(screen, "This mount is {}\n", describe_mount(vitals))?;
        self.draw_operations(screen)?;
        self.draw_programs(screen)?;

        let rate = |counter: fn(&Vitals) -> u64| {
            (counter(vitals) - counter(&self.before.vitals)) as f64 / self.seconds()
        };
        let bytes = |counter| HumanBytes(rate(counter) as u64);
        let (hits, misses) = (rate(|it| it.reads.hits), rate(|it| it.reads.misses));
        let share = match hits + misses {
            0.0 => "no reads".to_owned(),
            reads => format!("{:.0}% in memory", 100.0 * hits / reads),
        };
        let (disk, peers) =
            (bytes(|it| it.reads.bytes_from_disk), bytes(|it| it.reads.bytes_from_peers));
        writeln!(screen, "\nCache   {share}, {disk}/s from disk, {peers}/s from other mounts")?;
        let (requests, recalls) = (rate(|it| it.lease_requests), rate(|it| it.lease_recalls));
        writeln!(screen, "Leases  {requests:.0} requests/s, {recalls:.0} recalls/s")?;
        let (gets, read) = (rate(|it| it.store.gets), bytes(|it| it.store.bytes_read));
        let (puts, written) = (rate(|it| it.store.puts), bytes(|it| it.store.bytes_written));
        writeln!(screen, "Store   {gets:.0} GET/s ({read}/s), {puts:.0} PUT/s ({written}/s)")?;
        let (throttled, failed) = (rate(|it| it.store.throttled), rate(|it| it.store.failed));
        let unsaved = HumanBytes(vitals.undurable_bytes);
        writeln!(
            screen,
            "        {throttled:.0} throttled/s, {failed:.0} failed/s, {unsaved} on its way"
        )?;
        let dollars = vitals.store.dollars();
        let hourly = (dollars - self.before.vitals.store.dollars()) / self.seconds() * 3600.0;
        writeln!(
            screen,
            "Cost    ${hourly:.3} an hour, ${dollars:.4} so far, at S3's prices for requests"
        )
    }

    fn draw_operations(&self, screen: &mut String) -> fmt::Result {
        writeln!(screen, "operation     per s      mean       p50       p99   waiting      total")?;
        for (recent, total) in self.operations() {
            let Timings { operation, waiting, .. } = &recent;
            let rate = recent.count() as f64 / self.seconds();
            let [mean, p50, p99] = match recent.count() {
                0 => ["-"; 3].map(String::from),
                count => {
                    let mean = brief(recent.total.div_f64(count as f64));
                    let shown =
                        |percent| percentile(&recent, percent).map_or("> 30s".into(), brief);
                    [mean, shown(50), shown(99)]
                }
            };
            writeln!(
                screen,
                "{operation:<9}{rate:>10.0}{mean:>10}{p50:>10}{p99:>10}{waiting:>10}{total:>11}"
            )?;
        }
        Ok(())
    }

    fn draw_programs(&self, screen: &mut String) -> fmt::Result {
        if !self.programs.is_empty() {
            writeln!(screen, "\n      pid  program              requests/s  waiting  in closes")?;
        }
        for program in self.programs.iter().take(PROGRAMS_SHOWN) {
            let Program { name, processes, .. } = program;
            let [waiting, closing] = [program.waited, program.waited_in_closes]
                .map(|it| it.as_secs_f64() / self.surveyed);
            let place = match program.is_in_run {
                true => "in a run",
                false if closing >= SLOW_CLOSES => "OUTSIDE A RUN, and waits for its closes",
                false => "outside a run",
            };
            let name = match processes.len() {
                1 => name.escape_debug().to_string(),
                count => format!("{} ({count})", name.escape_debug()),
            };
            let (pid, rate) =
                (processes.first().unwrap_or(&0), program.requests as f64 / self.surveyed);
            let [waiting, closing] = [waiting, closing].map(|share| 100.0 * share);
            writeln!(
                screen,
                "{pid:>9}  {name:<21}{rate:>10.0}{waiting:>8.0}%{closing:>10.0}%  {place}"
            )?;
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        (self.after.uptime - self.before.uptime).as_secs_f64()
    }
}

fn percentile(timings: &Timings, percent: u64) -> Option<Duration> {
    let (rank, mut seen) = ((timings.count() * percent).div_ceil(100), 0);
    let bucket = timings.buckets.iter().position(|count| {
        seen += count;
        seen >= rank
    });
    bucket.and_then(Timings::limit)
}

fn brief(duration: Duration) -> String {
    format!("{duration:.precision$?}", precision = usize::from(duration.as_millis() > 0))
}
