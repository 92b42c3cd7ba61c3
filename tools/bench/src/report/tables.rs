//! The tables of `docs/benchmarks.md` and the README.

use std::collections::BTreeSet;

use super::results::{Figure, Results, Run, Samples};
use super::{FIRST, MOUNTS, PHASES, PREVIOUS};

type Statistic = fn(&Samples) -> Option<f64>;
type Paragraph = fn(&Results) -> String;

/// Every paragraph whose experiment has been run, with its name.
pub(super) fn all(results: &Results) -> Vec<(&'static str, String)> {
    let paragraphs: [(_, _, Paragraph); 8] = [
        ("machines", "p99", machines),
        ("main-job", "p99", main_job),
        ("others", "others", others),
        ("tools", "tools", tools),
        ("tools-in-brief", "tools", tools_in_brief),
        ("installers", "tools", installers),
        ("busy", "busy", busy),
        ("peak", "peak", peak),
    ];
    let measured =
        paragraphs.iter().filter(|(_, needs, _)| results.runs_of(needs).next().is_some());
    measured.map(|(name, _, write)| (*name, write(results))).collect()
}

fn machines(results: &Results) -> String {
    let is_on_one_host =
        |run: &&Run| !["busy", "peak"].iter().any(|it| run.experiment().starts_with(it));
    let machines =
        Vec::from_iter(results.runs().iter().filter(is_on_one_host).map(|run| &run.machine));
    let list = |all: BTreeSet<String>| Vec::from_iter(all).join(" or ");
    format!(
        "These figures are of commit **{}**, on {} cores ({}) under Linux {}. A hypervisor withheld up to {:.0}% of \
         a machine's time. Of {} benchmark commands, {} failed or gave a wrong answer.",
        results.runs()[0].commit(),
        list(machines.iter().map(|it| it.cores.to_string()).collect()),
        list(machines.iter().map(|it| it.processor.clone()).collect()),
        list(machines.iter().map(|it| it.kernel.split('-').take(1).collect()).collect()),
        machines.iter().map(|it| it.stolen_percent).fold(0.0, f64::max),
        results.runs().len(),
        results.failures().len(),
    )
}

fn main_job(results: &Results) -> String {
    let mut rows: Vec<(String, &str, Statistic)> = vec![
        ("Resumes".into(), "TOTAL", |samples| Some(samples.0.len() as f64)),
        ("**The whole wait: p99, s**".into(), "TOTAL", Samples::p99),
        ("The whole wait: median, s".into(), "TOTAL", Samples::median),
        ("The whole wait: worst, s".into(), "TOTAL", Samples::worst),
        ("Editor ready: p99, s".into(), "editor ready", Samples::p99),
        ("Every mount is up: p99, s".into(), "mount", Samples::p99),
    ];
    rows.extend(PHASES.map(|phase| (format!("{phase}, s"), phase, Samples::median as Statistic)));
    rows.push((
        "The daemons' processor time, s".into(),
        "the daemons' processor time",
        Samples::median,
    ));
    rows.push(("PUTs".into(), "PUTs", Samples::median));
    rows.push(("Dollars".into(), "cost", Samples::median));

    let columns = MOUNTS.iter().flat_map(|mounts| [(*mounts, "tarn"), (*mounts, PREVIOUS)]);
    let headings =
        columns.clone().map(|(mounts, target)| if target == PREVIOUS { PREVIOUS } else { mounts });
    let mut table = Table::new([""].into_iter().chain(headings));
    for (name, row, statistic) in rows {
        let cell = |(mounts, target)| number(statistic(&results.cold("p99", mounts, row, target)));
        table.add(&name, columns.clone().map(cell));
    }
    table.0
}

fn others(results: &Results) -> String {
    let headings = ["Seconds: median (worst)"].into_iter().chain(MOUNTS);
    let mut table = Table::new(headings.chain(["Runs of each", "PUTs on 5", "Dollars on 5"]));
    for (name, experiment, target) in [
        ("Local disk", "others", "disk"),
        ("**Tarn, default settings**", "others", "tarn"),
        ("Tarn with a fast log", "others", "fast-log"),
        ("Tarn, each step in a batch", "others", "batch"),
        ("Tarn at 4370cc6", "p99", PREVIOUS),
        ("Tarn at 790fec7", "others", FIRST),
        ("JuiceFS", "others", "juicefs"),
        ("JuiceFS, leaving out the link", "others", "juicefs"),
    ] {
        let row = if name.ends_with("link") { "total without link" } else { "TOTAL" };
        let on_five = |row| results.cold(experiment, MOUNTS[1], row, target);
        let seconds = MOUNTS.map(|mounts| spread(&results.cold(experiment, mounts, row, target)));
        let costs =
            ["PUTs", "cost"].map(|cost| number(on_five(cost).median().filter(|_| row == "TOTAL")));
        table.add(name, seconds.into_iter().chain([on_five(row).0.len().to_string()]).chain(costs));
    }
    table.0
}

/// The first five are real programs, which the README shows too.
const TOOLS: [(&str, &str); 10] = [
    ("git-status", "`git status` in Django's 6,800 files"),
    ("rg", "`rg` over Django"),
    ("eslint", "eslint"),
    ("pytest", "pytest"),
    ("cargo-build", "`cargo build` with nothing to do"),
    ("import-pandas", "`import pandas`"),
    ("stat", "10,000 stats, six names deep"),
    ("walk", "`find` over 60,000 files"),
    ("small-reads", "50 MB in 512-byte reads"),
    ("scattered", "2,000 scattered files, never read before"),
];

fn tools(results: &Results) -> String {
    let columns = [
        ("Local disk", "warm", "disk"),
        ("**Tarn, warm**", "warm", "tarn"),
        ("Tarn, cold", "cold", "tarn"),
        ("4370cc6, warm", "warm", PREVIOUS),
        ("4370cc6, cold", "cold", PREVIOUS),
        ("790fec7, warm", "warm", FIRST),
        ("JuiceFS, warm", "warm", "juicefs"),
        ("JuiceFS, cold", "cold", "juicefs"),
    ];
    tool_table(results, "Seconds: median (worst)", &TOOLS, &columns, spread)
}

fn tools_in_brief(results: &Results) -> String {
    let columns = [
        ("Local disk", "warm", "disk"),
        ("**Tarn**", "warm", "tarn"),
        ("JuiceFS", "warm", "juicefs"),
        ("Tarn, just resumed", "cold", "tarn"),
        ("JuiceFS, just resumed", "cold", "juicefs"),
    ];
    tool_table(results, "Seconds", &TOOLS[..5], &columns, |samples| number(samples.median()))
}

fn installers(results: &Results) -> String {
    let rows = [
        ("git-clone", "`git clone` of Django"),
        ("npm-ci", "`npm ci`"),
        ("pip-install", "`pip install` of numpy, pandas and pytest"),
    ];
    let columns = [
        ("Local disk", "writing", "disk"),
        ("Tarn in a batch", "writing", "batch"),
        ("Tarn with a fast log", "writing", "fast-log"),
        ("Tarn by default", "writing", "tarn"),
        ("JuiceFS", "writing", "juicefs"),
    ];
    tool_table(results, "Seconds: median (worst)", &rows, &columns, spread)
}

fn tool_table(
    results: &Results,
    corner: &str,
    rows: &[(&str, &str)],
    columns: &[(&str, &str, &str)],
    cell: fn(&Samples) -> String,
) -> String {
    let mut table = Table::new([corner].into_iter().chain(columns.iter().map(|column| column.0)));
    for &(row, name) in rows {
        let cell = |&(_, pass, target): &(_, &str, _)| {
            let pass = if (row, pass) == ("scattered", "cold") { "first use" } else { pass };
            cell(&results.tool(row, pass, target))
        };
        table.add(name, columns.iter().map(cell));
    }
    table.0
}

/// A heading, the row that it shows, and which of that row's statistics.
type RunColumn = (&'static str, &'static str, fn(&Figure) -> Option<f64>);

fn busy(results: &Results) -> String {
    let rows = [
        ("busy", "**The design load**"),
        ("busy-baseline", "The same, at 4370cc6"),
        ("busy-frugal", "The same, with `--frugal`"),
        ("busy-x4", "4 times the load"),
        ("busy-x4-hashed", "The same, with names that share no prefix"),
        ("busy-x8", "8 times the load"),
        ("busy-x8-threads", "The same, with `--threads 4`"),
        ("busy-kill", "A writer is killed"),
        ("busy-pause", "A writer is paused"),
        ("busy-kill-steward", "The steward is killed"),
        ("busy-pause-steward", "The steward is paused"),
    ];
    let columns: [RunColumn; 6] = [
        ("Every operation: p99, ms", "every operation", |it| it.p99),
        ("Worst, ms", "every operation", |it| Some(it.max)),
        ("The median mount's p99, ms", "each mount's own p99", |it| Some(it.p50)),
        ("PUTs a second", "PUTs", |it| Some(it.p50)),
        ("The first steward's cores", "processor of the first mount", |it| Some(it.p50)),
        ("Most stolen, %", "stolen from each other host", |it| Some(it.max.round())),
    ];
    run_table(results, &rows, &columns)
}

fn peak(results: &Results) -> String {
    let rows = [
        ("peak-alone", "Nearly alone"),
        ("peak", "**At the load**"),
        ("peak-baseline", "The same, at 4370cc6"),
        ("peak-kills", "A worker is killed every 30 s"),
        ("peak-limit", "Under a limit of half the demand"),
        ("peak-frugal", "With `--frugal`"),
    ];
    const WAIT: &str = "TOTAL, from when it was due";
    let columns: [RunColumn; 7] = [
        ("Rounds", WAIT, |it| Some(it.count as f64)),
        ("Workers busy, %", "processors busy on each other host", |it| Some(it.p50.round())),
        ("Median, s", WAIT, |it| Some(it.p50)),
        ("p99, s", WAIT, |it| it.p99),
        ("Worst, s", WAIT, |it| Some(it.max)),
        ("Rounds an hour a core", "rounds an hour for each busy core", |it| Some(it.p50)),
        ("Dollars a round", "cost of a round", |it| Some(it.p50)),
    ];
    run_table(results, &rows, &columns)
}

/// A row for each experiment. Its cells list every run, since percentiles cannot be pooled.
fn run_table(results: &Results, rows: &[(&str, &str)], columns: &[RunColumn]) -> String {
    let mut table = Table::new([""].into_iter().chain(columns.iter().map(|column| column.0)));
    for (experiment, name) in rows {
        let cell = |(_, row, statistic): &RunColumn| {
            let runs = results.runs_of(experiment);
            Vec::from_iter(runs.map(|run| number(run.figure(row).and_then(statistic)))).join("; ")
        };
        table.add(name, columns.iter().map(cell));
    }
    table.0
}

pub(super) struct Table(pub(super) String);

impl Table {
    pub(super) fn new<'a>(headings: impl IntoIterator<Item = &'a str>) -> Self {
        let headings = Vec::from_iter(headings);
        Self(format!("| {} |\n|{}", headings.join(" | "), " --- |".repeat(headings.len())))
    }

    pub(super) fn add(&mut self, name: &str, cells: impl IntoIterator<Item = String>) {
        self.0 += &format!("\n| {name} | {} |", Vec::from_iter(cells).join(" | "));
    }
}

fn spread(samples: &Samples) -> String {
    match samples.0.len() {
        0 | 1 => number(samples.median()),
        _ => format!("{} ({})", number(samples.median()), number(samples.worst())),
    }
}

/// As many digits as the noise leaves meaningful, and nothing for what was not measured.
pub(super) fn number(value: Option<f64>) -> String {
    match value {
        None => String::new(),
        Some(value) if value >= 999.5 => {
            let whole = value.round() as u64;
            format!("{},{:03}", whole / 1000, whole % 1000)
        }
        Some(value) if value >= 100.0 || value.fract() == 0.0 => format!("{value:.0}"),
        Some(value) if value >= 10.0 => format!("{value:.1}"),
        Some(value) if value >= 0.1 => format!("{value:.2}"),
        Some(value) if value >= 0.01 => format!("{value:.3}"),
        Some(value) => format!("{value:.4}"),
    }
}
