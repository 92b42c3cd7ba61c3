//! Keeps a dispatch thread awake for a moment after a reply, since the next request is often near.
//!
//! Waking a sleeping thread costs several times what most requests do, above all in a virtual
//! machine, and one system call can be five requests in a row. So one thread polls for the next,
//! provided that a processor is free anyway and that polling has lately paid. The other keeps out of
//! the kernel's queue meanwhile, or every caller would pay to wake it for nothing.

use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::couriers::Couriers;
use super::processors::Processors;

/// Time for a caller to wake, do a little work and call again.
const PATIENCE: Duration = Duration::from_micros(150);
/// After this many requests in a row have been caught by polling, one thread is enough.
const STREAK: u32 = 16;
/// How often the thread that stands by checks that the other is keeping up.
const NAP: Duration = Duration::from_millis(1);
/// Polling in vain costs what this many catches save: it also holds up whatever wanted our processor.
const MISS_COST: u32 = 8;
const CREDIT_MAX: u32 = 8 * MISS_COST;
/// Once polling has run out of credit, this many replies go by before it is tried again.
const SKIPS: u32 = 64;

#[derive(Default)]
pub(super) struct Lingering {
    /// Held by the thread that is polling.
    poller: Mutex<Record>,
    /// Held by the thread that is standing by.
    standby: Mutex<()>,
    /// How often a thread has run out of requests and begun to poll.
    polls: AtomicU64,
}

/// How polling has fared.
#[derive(Default)]
struct Record {
    streak: u32,
    credit: u32,
    skips_left: u32,
}

impl Lingering {
    /// Returns when the calling thread, which has answered its request, should read `device` again.
    pub(super) fn linger(
        &self,
        device: BorrowedFd<'_>,
        processors: &Processors,
        couriers: &Couriers,
    ) {
        let Some(mut record) = self.poller.try_lock() else { return };
        let began = Instant::now();
        if record.skips() || !processors.has_spare() || has_request(device) {
            return;
        }
        if record.streak >= STREAK
            && !couriers.are_employed()
            && let Some(_standby) = self.standby.try_lock()
        {
            drop(record);
            return self.stand_by(couriers);
        }
        self.polls.fetch_add(1, Ordering::Relaxed);
        while !has_request(device) {
            if began.elapsed() > PATIENCE {
                return record.note_miss();
            }
        }
        record.note_hit();
    }

    /// Sleeps until the other thread has had a slow request, or a backlog, or has gone to sleep.
    fn stand_by(&self, couriers: &Couriers) {
        loop {
            let polls = self.polls.load(Ordering::Relaxed);
            thread::sleep(NAP);
            if polls == self.polls.load(Ordering::Relaxed) || couriers.are_employed() {
                return self.poller.lock().streak = 0;
            }
        }
    }
}

impl Record {
    fn skips(&mut self) -> bool {
        self.skips_left.checked_sub(1).inspect(|left| self.skips_left = *left).is_some()
    }

    fn note_hit(&mut self) {
        self.streak = STREAK.min(self.streak + 1);
        self.credit = CREDIT_MAX.min(self.credit + 1);
    }

    fn note_miss(&mut self) {
        *self = match self.credit.checked_sub(MISS_COST) {
            Some(credit) => Self { credit, ..Self::default() },
            None => Self { skips_left: SKIPS, ..Self::default() },
        };
    }
}

/// Also true once the connection has ended, which the next read reports.
pub(super) fn has_request(device: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::new(&device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_bursts_are_polled_for_and_short_ones_seldom() {
        let mut record = Record::default();
        let mut polls_in_bursts_of = |length: u32| {
            let mut polls = 0;
            for reply in 1..=10_000 {
                if !record.skips() {
                    polls += 1;
                    if reply % length == 0 { record.note_miss() } else { record.note_hit() }
                }
            }
            polls
        };
        assert!(polls_in_bursts_of(1) < 200);
        assert!(polls_in_bursts_of(5) < 1_000);
        assert!(polls_in_bursts_of(20) > 9_800);
        assert!(polls_in_bursts_of(5) < 1_000);
    }
}
