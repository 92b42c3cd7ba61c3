//! The targets for one workspace's speed, each with what was measured and whether that meets it.

use std::ops::RangeInclusive;

use super::results::{Results, Samples};
use super::tables::{Table, number};
use super::{MOUNTS, PREVIOUS};

pub(super) fn table(results: &Results) -> Option<String> {
    results.runs_of("p99").next()?;
    let mut table = Table::new(["Measure", "Target", "Measured", ""]);
    let mut add = |measure: &str, allowed: RangeInclusive<f64>, values: &[Option<f64>]| {
        let target = match (*allowed.start(), *allowed.end()) {
            (0.0, most) => format!("at most {most}"),
            (least, _) => format!("at least {least}"),
        };
        let measured = Vec::from_iter(values.iter().copied().map(number)).join("; ");
        table.add(measure, [target, measured, verdict(&allowed, values).into()]);
    };

    let cold = |mounts, row, target| results.cold("p99", mounts, row, target);
    let against_previous = |row, statistic: fn(&Samples) -> Option<f64>| {
        let value = |mounts, target| statistic(&cold(mounts, row, target));
        MOUNTS.map(|mounts| Some(value(mounts, "tarn")? / value(mounts, PREVIOUS)?))
    };
    let warm = |experiment, mounts, row, target| {
        results.samples(experiment, &format!("{mounts}, warm round"), row, target)
    };
    let cold_over_warm =
        |of| MOUNTS.map(|mounts| warm(of, mounts, "cold over warm", "tarn").median());
    let instant = |target| warm("instant", MOUNTS[0], "TOTAL", target);
    let processor = against_previous("the daemons' processor time", Samples::median);
    let editor_ready = MOUNTS.map(|mounts| cold(mounts, "editor ready", "tarn").p99());
    add(
        "The main job's p99 on 1, 5 and 25 mounts, over 4370cc6's",
        0.0..=0.85,
        &against_previous("TOTAL", Samples::p99),
    );
    add("Its PUTs, over 4370cc6's", 0.0..=1.0, &against_previous("PUTs", Samples::median));
    add("Its daemons' processor time, over 4370cc6's", 0.0..=0.5, &processor);
    add("Editor ready: p99, s", 0.0..=1.0, &editor_ready);
    add("A cold round, over a warm one", 0.0..=1.1, &cold_over_warm("warm"));
    add("The same, when every program is new (`--drift 100`)", 0.0..=1.1, &cold_over_warm("drift"));
    add(
        "A warm round on a store with no latency, over a local disk's",
        0.0..=3.0,
        &[ratio(&instant("tarn"), &instant("disk"))],
    );

    let tool = |row, target| results.tool(row, "warm", target);
    let gain = |row| ratio(&tool(row, PREVIOUS), &tool(row, "tarn"));
    let loss = |row| [ratio(&tool(row, "tarn"), &tool(row, "disk"))];
    let seconds = |row, pass| [results.tool(row, pass, "tarn").median()];
    add(
        "Warm stat, `find`, `git status` and `rg`: times quicker than 4370cc6",
        5.0..=f64::MAX,
        &["stat", "walk", "git-status", "rg"].map(gain),
    );
    add("eslint, warm, over a local disk's", 0.0..=2.0, &loss("eslint"));
    add("pytest, warm, over a local disk's", 0.0..=2.0, &loss("pytest"));
    add("`import pandas`, warm, over a local disk's", 0.0..=2.0, &loss("import-pandas"));
    add(
        "The first read of 2,000 scattered files, s",
        0.0..=4.0,
        &seconds("scattered", "first use"),
    );
    Some(table.0)
}

fn ratio(one: &Samples, other: &Samples) -> Option<f64> {
    Some(one.median()? / other.median()?)
}

fn verdict(allowed: &RangeInclusive<f64>, values: &[Option<f64>]) -> &'static str {
    if values.iter().flatten().any(|value| !allowed.contains(value)) {
        "**missed**"
    } else if values.contains(&None) {
        "too few runs"
    } else {
        "met"
    }
}
