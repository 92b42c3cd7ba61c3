//! Other tenants of a worker: threads that keep every core partly busy.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::seeded::Seeded;

/// Keeps each core that this process may use busy for `percent` of the time, until it exits.
pub(super) fn occupy_cores(percent: u8) -> Result<()> {
    let share = f64::from(percent) / 100.0;
    for core in 0..thread::available_parallelism()?.get() {
        let mut random = Seeded::new(core as u64, "occupation");
        thread::spawn(move || {
            loop {
                // Periods of random length keep the threads from all resting at once.
                let period = Duration::from_millis(5 + random.below(20) as u64);
                let start = Instant::now();
                while start.elapsed() < period.mul_f64(share) {}
                thread::sleep(period.mul_f64(1.0 - share));
            }
        });
    }
    Ok(())
}
