//! The clock of an open-loop run, in seconds from its start.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// It holds in every process of one host.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Timeline(f64);

impl Timeline {
    pub(crate) fn start() -> Self {
        Self(Self(0.0).now())
    }

    pub(crate) fn now(self) -> f64 {
        let time = clock_gettime(ClockId::Monotonic);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9 - self.0
    }

    pub(crate) fn sleep_until(self, moment: f64) {
        std::thread::sleep(Duration::from_secs_f64((moment - self.now()).max(0.0)));
    }
}
