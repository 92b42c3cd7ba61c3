//! The tables of `--breakdown`: each phase's tail and waits, and single requests.

use std::collections::BTreeMap;

use super::activity::Activity;
use super::clock::Phase;
use crate::testbed::{Bucket, Target, Testbed};

pub(super) fn record_phases(testbed: &Testbed, target: Target, mounts: usize, phases: &[Phase]) {
    for phase in phases {
        let column = testbed.figures.column(&format!("{} on {mounts}", phase.name), target.name());
        for (row, percent) in [("half done", 50), ("90% done", 90), ("all done", 100)] {
            column.add(row, "s", phase.until_done(percent));
        }
        let last = phase.finishes.iter().position(|&it| it == Some(phase.until_done(100)));
        column.extend("the last worker", "", last.map(|worker| worker as f64));
        for (worker, &seconds) in phase.finishes.iter().enumerate() {
            column.json_only().extend(&format!("worker {worker}"), "s", seconds);
        }
        column.add("the machine's processor time", "s", phase.cpu_seconds);
        phase.traffic.inspect(|traffic| traffic.report(&column, ""));
        for (activity, row) in Activity::ALL {
            let count = phase.activities.iter().filter(|it| **it == activity).count();
            column.add(row, "%", 100.0 * count as f64 / phase.activities.len().max(1) as f64);
        }
    }
}

/// `buckets` are those of all the mounts. A time is the limit of the bucket that it falls in.
pub(super) fn record_requests(
    testbed: &Testbed,
    target: Target,
    mounts: usize,
    buckets: &[Bucket],
) {
    let mut operations = BTreeMap::<&str, BTreeMap<u64, u64>>::new();
    for Bucket { operation, limit_us, count } in buckets {
        *operations.entry(operation).or_default().entry(*limit_us).or_default() += count;
    }
    let column = testbed.figures.column(&format!("requests on {mounts}"), target.name());
    for (operation, counts) in operations {
        let total = counts.values().copied().max().unwrap_or(0);
        column.add(&format!("{operation}: count"), "", total as f64);
        for (row, percent) in [("median", 50), ("slowest 1%", 99)] {
            let bucket = counts.iter().find(|&(_, count)| count * 100 >= total * percent);
            let limit = bucket.map(|(&limit_us, _)| limit_us as f64 / 1e3);
            column.extend(&format!("{operation}: {row}"), "ms", limit);
        }
    }
}
