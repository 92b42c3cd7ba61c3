//! A host for the tests of other crates.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::BoxFuture;
use tokio::time::Instant;

use crate::{Host, HostRef, Moment};

/// A host for tests: the current tokio runtime, its clock (which tests may pause), and seeded
/// randomness.
#[derive(Debug)]
pub struct TokioHost {
    started: Instant,
    random_state: AtomicU64,
}

impl TokioHost {
    /// A host whose clock starts now. Call it inside the runtime.
    pub fn seeded(seed: u64) -> HostRef {
        Arc::new(Self { started: Instant::now(), random_state: AtomicU64::new(seed) })
    }
}

impl Host for TokioHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn now(&self) -> Moment {
        Moment(self.started.elapsed())
    }

    fn wall_clock_ns(&self) -> i128 {
        const STARTED_NS: i128 = 1_800_000_000_000_000_000;
        STARTED_NS + self.started.elapsed().as_nanos() as i128
    }

    /// SplitMix64.
    fn random(&self) -> u64 {
        const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
        let bits = self.random_state.fetch_add(STEP, Ordering::Relaxed).wrapping_add(STEP);
        let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }
}
