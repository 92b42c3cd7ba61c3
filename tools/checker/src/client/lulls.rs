//! Spells in which a mount's programs close their files and do nothing, so that it falls asleep.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;

const WORK_MS: u128 = 6_000;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Lulls {
    began: Instant,
    period_ms: u128,
}

impl Lulls {
    /// The lulls differ in length, so that some mounts wake to a paused volume, and others to a busy one.
    pub(super) fn new(random: &mut Rng) -> Self {
        Self { began: Instant::now(), period_ms: WORK_MS + random.u128(76_000..80_000) }
    }

    pub(super) fn is_on(&self) -> bool {
        self.began.elapsed().as_millis() % self.period_ms >= WORK_MS
    }

    pub(super) fn outlast(&self, running: &AtomicBool) {
        while self.is_on() && running.load(Ordering::Relaxed) {
            thread::sleep(POLL_INTERVAL);
        }
    }
}
