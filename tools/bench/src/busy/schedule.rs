//! When each operation is due. Arrivals are random, and never wait for earlier ones to finish.

use serde::{Deserialize, Serialize};

use super::Options;
use crate::seeded::Seeded;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub(super) struct Rates {
    /// Metadata changes a second, over all mounts. Each new file is also written and closed.
    #[arg(long, default_value_t = 2000.0)]
    changes: f64,
    /// Appends followed by an fsync, a second.
    #[arg(long, default_value_t = 300.0)]
    fsyncs: f64,
    /// Reads a second of what other mounts append.
    #[arg(long, default_value_t = 300.0)]
    reads: f64,
    /// Writes a second to the hot file, which is read as often.
    #[arg(long, default_value_t = 100.0)]
    hot_writes: f64,
    /// Give the last mount this many times its share.
    #[arg(long, value_name = "TIMES", default_value_t = 1.0)]
    hot_mount: f64,
    /// Share the load unevenly: the last mount has twice as much as the one before, three times the one before that, and so on.
    #[arg(long)]
    zipf: bool,
}

impl Rates {
    /// Whether the last mount has more to do than the others.
    pub(super) fn are_uneven(&self) -> bool {
        self.zipf || self.hot_mount > 1.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Kind {
    Create,
    Rename,
    Unlink,
    Mkdir,
    Rmdir,
    Chmod,
    /// Never scheduled: it ends each `Create`, and is timed from when that was due.
    Close,
    Fsync,
    Read,
    HotWrite,
    HotRead,
}

/// The share of each among metadata changes. A little more is made than removed.
pub(super) const CHANGES: [(Kind, f64); 6] = [
    (Kind::Create, 0.15),
    (Kind::Rename, 0.30),
    (Kind::Unlink, 0.14),
    (Kind::Mkdir, 0.11),
    (Kind::Rmdir, 0.10),
    (Kind::Chmod, 0.20),
];

pub(super) struct Arrival {
    pub(super) due: f64,
    pub(super) kind: Kind,
    /// Unique among all workers' operations, and never 0.
    pub(super) id: u64,
}

/// One worker's arrivals, for the whole run.
pub(super) fn arrivals(
    options: &Options,
    load: f64,
    worker: usize,
    seed: u64,
) -> impl Iterator<Item = Arrival> {
    let Rates { changes, fsyncs, reads, hot_writes, hot_mount, zipf } = options.rates;
    let mut rates = Vec::from(CHANGES.map(|(kind, share)| (kind, share * changes * load)));
    rates.extend([(Kind::Fsync, fsyncs * load), (Kind::Read, reads * load)]);
    if options.hot.is_some() {
        rates.extend([(Kind::HotWrite, hot_writes), (Kind::HotRead, hot_writes)]);
    }
    let weight = |rank: usize| if zipf { 1.0 / rank as f64 } else { 1.0 };
    let rank = options.mounts - worker;
    let share = weight(rank) / (1..=options.mounts).map(weight).sum::<f64>();
    let share = if rank == 1 { share * hot_mount } else { share };
    let per_second = rates.iter().map(|(_, rate)| rate).sum::<f64>() * share;
    let mut choices = Seeded::new(seed, &format!("busy/{worker}"));
    let mut due = 0.0;
    let arrivals = (1..).map(move |serial: u64| {
        due += choices.gap(per_second);
        let kind = rates[choices.weighted(rates.iter().map(|(_, rate)| *rate))].0;
        Arrival { due, kind, id: (worker as u64) << 40 | serial }
    });
    arrivals.take_while(|arrival| arrival.due < options.seconds)
}
