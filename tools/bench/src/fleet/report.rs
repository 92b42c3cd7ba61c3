//! Every host's account, as one set of figures.

use anyhow::{Result, bail, ensure};

use super::Options;
use super::storm::{Account, Resumed};
use crate::figures::Column;
use crate::testbed::Traffic;

/// The storm is also reported in this many equal parts, to show a trouble coming and going.
const PERIODS: u32 = 9;

type Kind = (&'static str, fn(&Resumed) -> bool);

const KINDS: [Kind; 4] = [
    ("", |_| true),
    ("small: ", |resume| !resume.is_used && !resume.had_crashed),
    ("used: ", |resume| resume.is_used && !resume.had_crashed),
    ("crashed: ", |resume| resume.had_crashed),
];

/// Fails, once it has recorded everything, if a resume did or a mount lapsed.
pub(super) fn record(column: &Column, options: &Options, accounts: &[Account]) -> Result<()> {
    let resumes = || accounts.iter().flat_map(|account| &account.resumes);
    for (prefix, is_of_kind) in KINDS {
        record_kind(column, prefix, &Vec::from_iter(resumes().filter(|it| is_of_kind(it))));
    }
    for period in 0..PERIODS {
        let [from, to] =
            [period, period + 1].map(|n| options.seconds * f64::from(n) / f64::from(PERIODS));
        let waits = resumes().filter(|it| (from..to).contains(&it.due)).flat_map(|it| &it.waits);
        let row = format!("due from {from:.0} s: mount, stat and read");
        column.extend(&row, "ms", waits.map(|wait| wait.has_read));
    }
    column.extend("a cold reader", "s", accounts.iter().flat_map(|it| it.cold_reads.clone()));
    let used = resumes().filter(|resume| resume.is_used).count();
    column.add("resumes of used volumes, crashed or not", "", used as f64);
    let traffic = resumes().fold(Traffic::default(), |sum, resume| sum + resume.traffic);
    traffic.report(column, "");
    column.add("throttled requests", "", traffic.throttled as f64);

    column.extend("generator's lateness", "ms", resumes().map(|resume| resume.lateness));
    for account in accounts {
        let mounts: usize = account.resumes.iter().map(|resume| resume.waits.len()).sum();
        let each = account.cpu_seconds * 1e3 / mounts.max(1) as f64;
        column.add("each host's processors", "% busy", account.cpu_share * 100.0);
        column.add("each host's processor time for a mount", "ms", each);
    }
    let count = |row, of: fn(&Account) -> usize| {
        let total: usize = accounts.iter().map(of).sum();
        column.add(row, "", total as f64);
        total
    };
    count("stewards deposed", |account| account.upsets.deposed_stewards);
    count("live mounts sealed", |account| account.upsets.evictions);
    let lapses = count("mounts lapsed", |account| account.upsets.lapses);
    let failures = count("failed resumes", |account| account.failures.len());
    let unstarted = count("resumes not started, for want of threads", |it| it.unstarted.len());
    column.extend("when those were due", "s", accounts.iter().flat_map(|it| it.unstarted.clone()));
    if let Some(first) = accounts.iter().find_map(|account| account.failures.first()) {
        bail!("{failures} resumes failed, the first with: {first}");
    }
    ensure!(lapses == 0, "{lapses} mounts lapsed");
    ensure!(unstarted == 0, "the machine had no threads for {unstarted} resumes");
    Ok(())
}

fn record_kind(column: &Column, prefix: &str, resumes: &[&Resumed]) {
    let waits = || resumes.iter().flat_map(|resume| &resume.waits);
    if resumes.is_empty() {
        return;
    }
    let row = |name: &str| format!("{prefix}{name}");
    column.add(&row("resumes"), "", resumes.len() as f64);
    column.extend(&row("mount"), "ms", waits().map(|wait| wait.mounted));
    column.extend(&row("mount, stat and read"), "ms", waits().map(|wait| wait.has_read));
    let each_mount = |name, count: fn(&Resumed) -> u64| {
        let total: u64 = resumes.iter().map(|resume| count(resume)).sum();
        column.add(&row(name), "", total as f64 / waits().count() as f64);
    };
    each_mount("requests a mount", |resume| resume.traffic.requests());
    each_mount("of those, prefetch", |resume| resume.prefetches);
    each_mount("of those, PUTs", |resume| resume.traffic.put);
}
