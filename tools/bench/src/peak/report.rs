//! Every host's account, as one set of figures.

use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};

use super::host::{Account, Ending, Played};
use crate::figures::Column;
use crate::machine;
use crate::testbed::Traffic;

const SIZES: [(&str, RangeInclusive<usize>); 3] =
    [("1 mount", 1..=1), ("2 to 5 mounts", 2..=5), ("more mounts", 6..=usize::MAX)];

/// Fails, once it has recorded everything, if a worker that was not killed did, or a mount lapsed.
pub(super) fn record(column: &Column, accounts: &[Account]) -> Result<()> {
    let endings = || accounts.iter().flat_map(|account| &account.endings);
    let rounds = Vec::from_iter(endings().filter_map(|ending| match ending {
        Ending::Edited(round) => Some(round),
        _ => None,
    }));
    record_waits(column, &rounds);
    record_costs(column, &rounds, accounts.iter().map(|account| account.cpu_seconds).sum());
    machine::report(column, accounts.iter().map(|account| &account.usage));

    for ending in endings() {
        if let Ending::Survived(seconds) = ending {
            column.add("the survivors of a kill exchange files", "s", *seconds);
        }
    }
    let count = |row, of: fn(&Account) -> usize| {
        let total: usize = accounts.iter().map(of).sum();
        column.add(row, "", total as f64);
        total
    };
    count("mounts killed", |it| {
        it.endings.iter().filter(|it| matches!(it, Ending::Killed)).count()
    });
    count("stewards deposed", |account| account.upsets.deposed_stewards);
    count("live mounts sealed", |account| account.upsets.evictions);
    let lapses = count("mounts lapsed", |account| account.upsets.lapses);
    if count("failed workers", |account| account.failures.len()) > 0 {
        let failures = accounts.iter().flat_map(|account| account.failures.clone());
        bail!("workers failed, among them:\n{}", Vec::from_iter(failures.take(10)).join("\n"));
    }
    ensure!(lapses == 0, "{lapses} mounts lapsed");
    Ok(())
}

fn record_waits(column: &Column, rounds: &[&Played]) {
    let wait = |round: &&Played| round.phases.iter().map(|(_, seconds)| seconds).sum();
    column.extend("TOTAL, from when it was due", "s", rounds.iter().map(wait));
    for (name, mounts) in SIZES {
        let rounds = rounds.iter().filter(|round| mounts.contains(&round.mounts));
        column.extend(&format!("the same, on {name}"), "s", rounds.map(wait));
    }
    for (name, seconds) in rounds.iter().flat_map(|round| &round.phases) {
        column.add(name, "s", *seconds);
    }
}

fn record_costs(column: &Column, rounds: &[&Played], cpu_seconds: f64) {
    if rounds.is_empty() {
        return;
    }
    let mean = |row, unit, total: f64| column.add(row, unit, total / rounds.len() as f64);
    mean("mounts a round", "", rounds.iter().map(|round| round.mounts as f64).sum());
    mean("the workers' processor time a round", "s", cpu_seconds);
    mean("of that, the daemons'", "s", rounds.iter().map(|it| it.daemons_cpu_seconds).sum());
    let rounds_an_hour = rounds.len() as f64 * 3600.0 / cpu_seconds;
    column.add("rounds an hour for each busy core", "", rounds_an_hour);
    let traffic = rounds.iter().filter_map(|round| round.traffic);
    let traffic = traffic.fold(Traffic::default(), |sum, one| sum + one);
    mean("PUTs a round", "", traffic.put as f64);
    mean("GETs a round", "", traffic.get as f64);
    mean("throttled requests a round", "", traffic.throttled as f64);
    mean("fetched a round", "MB", traffic.bytes_out as f64 / 1e6);
    mean("cost of a round", "dollars", traffic.dollars());
}
