//! How many requests of each kind the kernel has made, and how long they took.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Each twice as wide as the last, from a microsecond to half a minute, and one for the rest.
const BUCKETS: usize = 27;

/// Requests that are counted together.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Operation {
    Lookup,
    Stat,
    List,
    Open,
    Read,
    Write,
    Close,
    Fsync,
    Release,
    Create,
    Remove,
    Rename,
    SetAttr,
    Xattr,
    Lock,
}

impl Operation {
    const ALL: [Self; 15] = {
        use Operation::*;
        [
            Lookup, Stat, List, Open, Read, Write, Close, Fsync, Release, Create, Remove, Rename,
            SetAttr, Xattr, Lock,
        ]
    };
}

#[derive(Default)]
pub(crate) struct Meter([Counters; Operation::ALL.len()]);

#[derive(Default)]
struct Counters {
    begun: AtomicU64,
    nanoseconds: AtomicU64,
    buckets: [AtomicU64; BUCKETS],
}

/// Times a request until it is dropped.
pub(crate) struct Stopwatch<'a>(&'a Counters, Instant);

/// The requests of one kind so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timings {
    /// The kind.
    pub operation: String,
    /// How many have not been answered yet.
    pub waiting: u64,
    /// How long the others took in all.
    pub total: Duration,
    /// How many took less than [`Self::limit`] of each bucket, and no less than the one before.
    pub buckets: [u64; BUCKETS],
}

impl Timings {
    /// Where a bucket ends. The last has no end.
    pub fn limit(bucket: usize) -> Option<Duration> {
        (bucket + 1 < BUCKETS).then(|| Duration::from_micros(1 << bucket))
    }

    /// How many have been answered.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }
}

impl Meter {
    pub(crate) fn start(&self, operation: Operation) -> Stopwatch<'_> {
        let counters = &self.0[operation as usize];
        counters.begun.fetch_add(1, Relaxed);
        Stopwatch(counters, Instant::now())
    }

    pub(crate) fn read(&self) -> Vec<Timings> {
        let read = |operation: Operation| {
            let Counters { begun, nanoseconds, buckets } = &self.0[operation as usize];
            let buckets = buckets.each_ref().map(|bucket| bucket.load(Relaxed));
            Timings {
                operation: format!("{operation:?}").to_lowercase(),
                waiting: begun.load(Relaxed).saturating_sub(buckets.iter().sum()),
                total: Duration::from_nanos(nanoseconds.load(Relaxed)),
                buckets,
            }
        };
        Operation::ALL.map(read).into()
    }
}

impl Stopwatch<'_> {
    pub(crate) fn elapsed(&self) -> Duration {
        self.1.elapsed()
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let Self(counters, began) = self;
        let nanoseconds = began.elapsed().as_nanos() as u64;
        let bucket = (nanoseconds / 1000).checked_ilog2().map_or(0, |log| log as usize + 1);
        counters.nanoseconds.fetch_add(nanoseconds, Relaxed);
        counters.buckets[bucket.min(BUCKETS - 1)].fetch_add(1, Relaxed);
    }
}
