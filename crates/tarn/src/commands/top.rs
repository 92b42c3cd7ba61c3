//! `tarn top`

use std::fmt::{self, Write as _};
use std::io::{self, IsTerminal, Write};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use indicatif::{FormattedDuration, HumanBytes};
use tarn_fs::Vitals;
use tarn_fuse::Timings;

use super::status::describe_mount;
use crate::control::Daemon;
use crate::failure::Failure;
use crate::mount_point;
use crate::observer::{Question, Sample};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

#[derive(clap::Args)]
#[command(after_help = "\
Rates are over the last interval, for this mount alone. Percentiles are rounded up to a power of
two.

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
}

pub(crate) fn run(args: Args) -> Result<(), Failure> {
    show(&args).map_err(|failure| failure.during(format!("cannot show {}", args.dir.display())))
}

fn show(Args { dir, interval, count }: &Args) -> Result<(), Failure> {
    let entry = mount_point::find_around(dir)?;
    let sample = || Daemon::connect(&entry)?.ask::<Sample>(Question::Sample);
    let clear = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    let mut before = sample()?;
    for _ in 0..count.unwrap_or(u64::MAX) {
        thread::sleep(Duration::from_secs(interval.get()));
        let after = sample()?;
        if after.uptime < before.uptime {
            return Err(Failure::new("the mount has ended"));
        }
        let mut screen = format!("{clear}{} on {}", entry.source, entry.directory.display());
        Interval { before: &before, after: &after }
            .draw(&mut screen)
            .expect("a string takes any text");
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
}

impl Interval<'_> {
    fn draw(&self, screen: &mut String) -> fmt::Result {
        let vitals = &self.after.vitals;
        writeln!(screen, ", up {}", FormattedDuration(self.after.uptime))?;
        writeln!(screen, "This mount is {}\n", describe_mount(vitals))?;
        self.draw_operations(screen)?;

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
        for (before, after) in self.before.timings.iter().zip(&self.after.timings) {
            let (Timings { operation, waiting, .. }, total) = (after, after.count());
            if total + waiting == 0 {
                continue;
            }
            let recent = Timings {
                total: after.total - before.total,
                buckets: std::array::from_fn(|at| after.buckets[at] - before.buckets[at]),
                ..after.clone()
            };
            let rate = recent.count() as f64 / self.seconds();
            let [mean, p50, p99] = match recent.count() {
                0 => ["-"; 3].map(String::from),
                count => {
                    let mean = brief(recent.total.div_f64(count as f64));
                    [mean, percentile(&recent, 50), percentile(&recent, 99)]
                }
            };
            writeln!(
                screen,
                "{operation:<9}{rate:>10.0}{mean:>10}{p50:>10}{p99:>10}{waiting:>10}{total:>11}"
            )?;
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        (self.after.uptime - self.before.uptime).as_secs_f64()
    }
}

fn percentile(timings: &Timings, percent: u64) -> String {
    let (rank, mut seen) = ((timings.count() * percent).div_ceil(100), 0);
    let bucket = timings.buckets.iter().position(|count| {
        seen += count;
        seen >= rank
    });
    bucket.and_then(Timings::limit).map_or("> 30s".into(), brief)
}

fn brief(duration: Duration) -> String {
    format!("{duration:.precision$?}", precision = usize::from(duration.as_millis() > 0))
}
