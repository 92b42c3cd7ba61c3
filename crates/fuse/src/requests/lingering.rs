//! Keeps a dispatch thread awake for a moment after a reply, since the next request is often near.
//!
//! Waking a sleeping thread costs several times what most requests do, above all in a virtual
//! machine, and one system call can be five requests in a row. So one thread polls for the next,
//! provided that a processor is free anyway and that polling has lately paid. The other keeps out of
//! the kernel's queue meanwhile, or every caller would pay to wake it for nothing.

use std::fs::File;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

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
/// How long a count of the machine's running threads is believed.
const CENSUS_LIFE: Duration = Duration::from_millis(5);

pub(super) struct Lingering {
    /// Held by the thread that is polling.
    poller: Mutex<(Record, Processors)>,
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

/// Whether the machine has a processor that nobody wants.
struct Processors {
    count: usize,
    load: Option<File>,
    census: Option<(Instant, bool)>,
}

impl Lingering {
    pub(super) fn new() -> Self {
        let count = thread::available_parallelism().map_or(1, usize::from);
        let processors = Processors { count, load: File::open("/proc/loadavg").ok(), census: None };
        let poller = Mutex::new((Record::default(), processors));
        Self { poller, standby: Mutex::default(), polls: AtomicU64::new(0) }
    }

    /// Returns when the calling thread, which has answered its request, should read `device` again.
    pub(super) fn linger(&self, device: BorrowedFd<'_>) {
        let Some(mut poller) = self.poller.try_lock() else { return };
        let ((record, processors), began) = (&mut *poller, Instant::now());
        if record.skips() || !processors.has_spare(began) || has_request(device) {
            return;
        }
        if record.streak >= STREAK
            && let Some(_standby) = self.standby.try_lock()
        {
            drop(poller);
            return self.stand_by();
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
    fn stand_by(&self) {
        loop {
            let polls = self.polls.load(Ordering::Relaxed);
            thread::sleep(NAP);
            if polls == self.polls.load(Ordering::Relaxed) {
                return self.poller.lock().0.streak = 0;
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

impl Processors {
    fn has_spare(&mut self, now: Instant) -> bool {
        let census = self.census.filter(|(taken, _)| now - *taken < CENSUS_LIFE);
        // This thread is one of them, and so by now is its caller.
        let take = || (now, self.running().is_some_and(|running| running <= self.count));
        self.census.insert(census.unwrap_or_else(take)).1
    }

    /// How many threads are on a processor or waiting for one: the 3 in `0.20 0.18 0.12 3/80 11206`.
    fn running(&self) -> Option<usize> {
        let mut line = [0; 128];
        let length = self.load.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
    }
}

/// Also true once the connection has ended, which the next read reports.
fn has_request(device: BorrowedFd<'_>) -> bool {
    poll(&mut [PollFd::new(&device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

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

    #[test]
    fn no_processor_is_spare_when_threads_are_queueing_or_cannot_be_counted() {
        let has_spare = |load: &str| {
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(load.as_bytes()).unwrap();
            Processors { count: 8, load: Some(file), census: None }.has_spare(Instant::now())
        };
        assert!(has_spare("31.20 9.18 0.12 8/800 11206\n"));
        assert!(!has_spare("0.20 0.18 0.12 9/800 11206\n"));
        assert!(!has_spare(""));
    }
}
