//! The figures of a busy run.

use super::Options;
use super::history::{History, Sample};
use super::schedule::{CHANGES, Kind};
use crate::figures::{Column, percentile};
use crate::testbed::Traffic;

/// An operation slower than this was caught in a backlog.
const BACKLOG_MS: f64 = 300.0;

pub(super) fn survivors_samples(options: &Options, histories: &[History]) -> Vec<Sample> {
    let survivors = histories.iter().filter(|history| !options.is_victim(history.worker));
    survivors.flat_map(|history| history.samples.iter().copied()).collect()
}

pub(super) fn latencies(column: &Column, options: &Options, samples: &[Sample]) {
    let (early, steady): (Vec<Sample>, Vec<_>) =
        samples.iter().partition(|sample| sample.due < options.warm_up);
    let add = |row: &str, wanted: &dyn Fn(&Sample) -> bool| {
        let chosen = steady.iter().filter(|sample| wanted(sample));
        column.extend(row, "ms", chosen.map(Sample::milliseconds));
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
    // The close of a new file is part of the operation that made it.
    let is_done = |it: &&Sample| {
        it.kind != Kind::Create && (options.warm_up..options.seconds).contains(&it.ended)
    };
    let done = samples.iter().filter(is_done).count() as f64;
    column.add("operations done", "/s", done / (options.seconds - options.warm_up));
    // A backlog that grows shows here first.
    add("those due in the last tenth", &|sample| sample.due > 0.9 * options.seconds);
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

/// One slow host can make the whole tail, and this shows when it has.
pub(super) fn each_mount(column: &Column, options: &Options, histories: &[History]) {
    for history in histories.iter().filter(|history| !options.is_victim(history.worker)) {
        let steady = history.samples.iter().filter(|sample| sample.due >= options.warm_up);
        let mut times: Vec<_> = steady.map(Sample::milliseconds).collect();
        times.sort_by(f64::total_cmp);
        let p99 = (!times.is_empty()).then(|| percentile(&times, 99));
        column.extend("each mount's own p99", "ms", p99);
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
