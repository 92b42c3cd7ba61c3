//! When a request counts as late, going by the ones before it.

use std::collections::VecDeque;
use std::time::Duration;

/// Larger requests are never hedged: a second copy would compete with the first for bandwidth.
const HEDGED_BYTES_MAX: u64 = 2 << 20;
const SAMPLES_MAX: usize = 128;
const SAMPLES_MIN: usize = 8;
/// Until there are samples. The first requests of a mount are the ones that a user waits for.
const HEDGE_DELAY_FIRST: Duration = Duration::from_millis(120);
/// A request that is later than this is more likely waiting for a processor than for the store.
const HEDGE_DELAY_MIN: Duration = Duration::from_millis(25);
/// A store that is well answers at least one of a few requests in this time.
const BRISK: Duration = Duration::from_millis(100);
const SLOWNESS_SAMPLES: usize = 3;

/// How long recent requests of one kind took, less the time to move their bytes.
#[derive(Debug, Default)]
pub(crate) struct Latencies {
    recent: VecDeque<Duration>,
}

impl Latencies {
    pub(crate) fn record(&mut self, took: Duration, size: u64) {
        if size > HEDGED_BYTES_MAX {
            return;
        }
        if self.recent.len() == SAMPLES_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back(took.saturating_sub(transfer_time(size)));
    }

    /// How far even the quickest of the last few was from brisk.
    pub(crate) fn slowness(&self) -> Duration {
        let quickest = self.recent.iter().rev().take(SLOWNESS_SAMPLES).min();
        quickest.map_or(Duration::ZERO, |took| took.saturating_sub(BRISK))
    }

    /// How long a request of `size` bytes may take before a second copy is worth its price.
    ///
    /// A quarter beyond the 90th percentile: a store with no tail is then hardly ever hedged,
    /// where a bare percentile would pay for a fixed share of useless copies.
    pub(crate) fn hedge_delay(&self, size: u64) -> Option<Duration> {
        if size > HEDGED_BYTES_MAX {
            return None;
        }
        let delay = if self.recent.len() < SAMPLES_MIN {
            HEDGE_DELAY_FIRST
        } else {
            let mut samples = Vec::from(self.recent.clone());
            let rank = (samples.len() - 1) * 9 / 10;
            *samples.select_nth_unstable(rank).1 * 5 / 4
        };
        Some(delay.max(HEDGE_DELAY_MIN) + transfer_time(size))
    }
}

/// At the 100 MB/s that one connection to a cloud store carries.
fn transfer_time(size: u64) -> Duration {
    Duration::from_nanos(size * 10)
}
