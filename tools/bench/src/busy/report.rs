//! The figures of a busy run.

use serde::{Deserialize, Serialize};

use super::Options;
use super::history::{History, Sample};
use super::schedule::{CHANGES, Kind};
use crate::figures::{Column, percentile};
use crate::machine::Usage;
use crate::testbed::Traffic;

/// An operation slower than this was caught in a backlog.
const BACKLOG_MS: f64 = 300.0;
/// A thread that ran for less than this share of the time is not worth a row.
const THREAD_SHARE_MIN: f64 = 0.02;

/// What one host measured of itself.
#[derive(Serialize, Deserialize)]
pub(super) struct Host {
    pub(super) usage: Usage,
    /// Its round trips to the first host, in milliseconds.
    pub(super) echoes: Vec<f64>,
}

pub(super) fn survivors_samples(options: &Options, histories: &[History]) -> Vec<Sample> {
    let survivors = histories.iter().filter(|history| !options.is_victim(history.worker));
    survivors.flat_map(|history| history.samples.iter().copied()).collect()
}

/// A row for each kind of operation among `samples`, whose name begins with `prefix`.
fn by_kind(column: &Column, prefix: &str, samples: &[Sample]) {
    let add = |row: &str, wanted: &dyn Fn(&Sample) -> bool| {
        let chosen = samples.iter().filter(|sample| wanted(sample));
        column.extend(&format!("{prefix}{row}"), "ms", chosen.map(Sample::milliseconds));
    };
    add("every operation", &|_| true);
    add("metadata changes", &|sample| CHANGES.iter().any(|(kind, _)| *kind == sample.kind));
    for (kind, _) in CHANGES {
        add(&format!("  {kind:?}").to_lowercase(), &|sample| sample.kind == kind);
    }
    for (row, kind) in [
        ("create, write, close", Kind::Close),
        ("open, append, fsync", Kind::Fsync),
        ("read another's log", Kind::Read),
        ("write the hot file", Kind::HotWrite),
        ("read the hot file", Kind::HotRead),
    ] {
        add(row, &|sample| sample.kind == kind);
    }
}

pub(super) fn latencies(column: &Column, options: &Options, samples: &[Sample]) {
    let (early, steady): (Vec<Sample>, Vec<_>) =
        samples.iter().partition(|sample| sample.due < options.warm_up);
    by_kind(column, "", &steady);
    // The close of a new file is part of the operation that made it.
    let is_done = |it: &&Sample| {
        it.kind != Kind::Create && (options.warm_up..options.seconds).contains(&it.ended)
    };
    let done = samples.iter().filter(is_done).count() as f64;
    column.add("operations done", "/s", done / (options.seconds - options.warm_up));
    // A backlog that grows shows here first.
    let last = steady.iter().filter(|sample| sample.due > 0.9 * options.seconds);
    column.extend("those due in the last tenth", "ms", last.map(Sample::milliseconds));
    let queued = steady.iter().map(|sample| (sample.started - sample.due) * 1e3);
    column.extend("time in the generator's queue", "ms", queued);
    let worst_early = early.iter().map(Sample::milliseconds).reduce(f64::max);
    column.extend("worst while warming up", "ms", worst_early);

    if options.event.is_some() {
        let event = options.event_time();
        let after = || samples.iter().filter(|sample| sample.ended >= event);
        let longest = after().map(Sample::milliseconds).reduce(f64::max);
        column.extend("longest stall after the event", "ms", longest);
        let caught = after().filter(|sample| sample.milliseconds() > BACKLOG_MS);
        let cleared = caught.map(|sample| sample.ended - event).fold(0.0, f64::max);
        column.add("from the event until the backlog was gone", "s", cleared);
    }
}

fn steady_samples(options: &Options, history: &History) -> Vec<Sample> {
    history.samples.iter().filter(|sample| sample.due >= options.warm_up).copied().collect()
}

fn own_p99(options: &Options, history: &History) -> Option<f64> {
    let mut times =
        Vec::from_iter(steady_samples(options, history).iter().map(Sample::milliseconds));
    times.sort_by(f64::total_cmp);
    (!times.is_empty()).then(|| percentile(&times, 99))
}

/// One slow host can make the whole tail, and this shows when it has.
pub(super) fn each_mount(column: &Column, options: &Options, histories: &[History]) {
    for history in histories.iter().filter(|history| !options.is_victim(history.worker)) {
        column.extend("each mount's own p99", "ms", own_p99(options, history));
    }
}

/// The mounts that set the limit: the steward's, the one with the most to do, and the one with the worst p99.
pub(super) fn notable_mounts(
    column: &Column,
    options: &Options,
    histories: &[History],
    hosts: &[Host],
    seconds: f64,
) {
    let echoes = hosts.iter().flat_map(|host| host.echoes.iter().copied());
    column.extend("round trip to the first host, meanwhile", "ms", echoes);
    let survivors = || histories.iter().filter(|history| !options.is_victim(history.worker));
    if let Some(first) = survivors().find(|history| history.worker == 0) {
        threads(column, "first mount: ", first, seconds);
    }
    let p99 = |history: &History| own_p99(options, history).unwrap_or(0.0);
    let slowest = survivors().max_by(|a, b| p99(a).total_cmp(&p99(b)));
    let busiest =
        survivors().find(|it| it.worker == options.mounts - 1 && options.rates.are_uneven());
    let slowest = slowest.filter(|it| busiest.is_none_or(|busiest| busiest.worker != it.worker));
    for (prefix, history) in [("busiest mount: ", busiest), ("slowest mount: ", slowest)] {
        let Some(history) = history else { continue };
        let Host { usage, echoes } = &hosts[history.worker % hosts.len()];
        column.add(&format!("{prefix}its number"), "", history.worker as f64);
        by_kind(column, prefix, &steady_samples(options, history));
        column.extend(&format!("{prefix}its host's round trip"), "ms", echoes.iter().copied());
        column.add(&format!("{prefix}its host's processors busy"), "%", usage.busy_percent);
        column.add(&format!("{prefix}stolen from its host"), "%", usage.stolen_percent);
        threads(column, prefix, history, seconds);
    }
}

fn threads(column: &Column, prefix: &str, history: &History, seconds: f64) {
    for thread in &history.threads {
        if thread.running_seconds >= THREAD_SHARE_MIN * seconds {
            let row = format!("{prefix}its busiest {} thread", thread.name);
            column.add(&format!("{row} ran"), "%", 100.0 * thread.running_seconds / seconds);
            column.add(
                &format!("{row} was in line"),
                "%",
                100.0 * thread.in_line_seconds / seconds,
            );
        }
    }
}

pub(super) fn costs(
    column: &Column,
    options: &Options,
    histories: &[History],
    traffic: Option<Traffic>,
    seconds: f64,
) {
    for history in histories {
        let row = if history.worker == 0 { "the first mount" } else { "each other mount" };
        let cores = history.cpu_seconds.map(|cpu| cpu / seconds);
        column.extend(&format!("processor of {row}"), "cores", cores);
    }
    if let Some(victim) = histories.iter().find(|history| options.is_victim(history.worker)) {
        column.add("errors on the mount that was harmed", "", victim.errors.len() as f64);
    }
    if let Some(traffic) = traffic {
        column.add("PUTs", "/s", traffic.put as f64 / seconds);
        column.add("GETs", "/s", traffic.get as f64 / seconds);
        column.add("throttled requests", "", traffic.throttled as f64);
        column.add("cost", "dollars an hour", traffic.dollars() / seconds * 3600.0);
    }
}
