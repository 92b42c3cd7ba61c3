//! Threads that send replies while other requests are waiting to be read.
//!
//! Half of a lookup's cost is waking its caller, and whoever writes the reply pays that. More dispatch
//! threads would share it out, but they would fight over the mount's locks, and stay for good. A
//! courier touches nothing but the reply, and exists only while it has enough to do. It never sleeps,
//! since waking it would cost what it saves.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};
use std::{hint, thread};

use crossbeam_queue::SegQueue;

/// More gain nothing, since the dispatch threads are then the limit.
const COURIERS_MAX: usize = 4;
/// The dispatch threads and their callers need this many processors, and couriers may have the rest.
const PROCESSORS_KEPT: usize = 4;
/// Another is wanted once this many replies in a row have held up a request, and found none free.
const SHORTAGE: u32 = 16;
/// Each reply earns its courier this long to wait for more, so one that is mostly idle soon ends.
const WAGE: Duration = Duration::from_micros(30);
const SAVINGS_MAX: Duration = Duration::from_micros(500);

type Errand = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct Couriers {
    employed: AtomicUsize,
    /// Those that are waiting, less the errands that have been promised to them.
    free: AtomicUsize,
    errands: SegQueue<Errand>,
    shortage: AtomicU32,
}

impl Couriers {
    /// Gives `errand` to a courier that is free, or else runs it. Returns whether another is wanted.
    pub(super) fn run(&self, errand: impl FnOnce() + Send + 'static) -> bool {
        if self.claim() {
            self.errands.push(Box::new(errand));
            return false;
        }
        errand();
        (self.shortage.fetch_add(1, Relaxed) + 1).is_multiple_of(SHORTAGE)
    }

    /// Notes a reply that held nobody up.
    pub(super) fn note_lull(&self) {
        self.shortage.store(0, Relaxed);
    }

    pub(super) fn are_employed(&self) -> bool {
        self.employed.load(Relaxed) > 0
    }

    /// Starts another, if there is room. One that cannot be had costs only speed.
    pub(super) fn hire(&'static self, processors: usize) {
        let places = COURIERS_MAX.min(processors.saturating_sub(PROCESSORS_KEPT));
        let is_hired = self.employed.fetch_add(1, Relaxed) < places
            && thread::Builder::new().name("courier".into()).spawn(|| self.work()).is_ok();
        if !is_hired {
            self.employed.fetch_sub(1, Relaxed);
        }
    }

    fn work(&self) {
        let mut savings = SAVINGS_MAX;
        while let began = Instant::now()
            && let Some(errand) = self.next_errand(began + savings)
        {
            savings = SAVINGS_MAX.min(savings.saturating_sub(began.elapsed()) + WAGE);
            errand();
        }
        self.employed.fetch_sub(1, Relaxed);
    }

    fn next_errand(&self, deadline: Instant) -> Option<Errand> {
        self.free.fetch_add(1, SeqCst);
        loop {
            match self.errands.pop() {
                // It may leave only if no errand has been promised to it.
                None if Instant::now() > deadline && self.claim() => return None,
                None => hint::spin_loop(),
                errand => return errand,
            }
        }
    }

    fn claim(&self) -> bool {
        self.free.fetch_update(SeqCst, SeqCst, |free| free.checked_sub(1)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn no_errand_is_left_behind_as_couriers_come_and_go() {
        let couriers: &Couriers = Box::leak(Box::default());
        let mut pause = Duration::ZERO;
        for _ in 0..2_000 {
            couriers.hire(PROCESSORS_KEPT + 1);
            // Some errands come just as the courier gives up.
            pause = if pause > SAVINGS_MAX { Duration::ZERO } else { pause + WAGE / 4 };
            let resume_at = Instant::now() + pause;
            while Instant::now() < resume_at {}
            let (sender, done) = mpsc::channel();
            couriers.run(move || sender.send(()).unwrap());
            while couriers.are_employed() && !couriers.errands.is_empty() {
                thread::yield_now();
            }
            assert!(couriers.errands.is_empty(), "the last courier left an errand behind");
            done.recv().unwrap();
        }
        while couriers.are_employed() {
            thread::yield_now();
        }
        assert_eq!(couriers.free.load(SeqCst), 0);
    }
}
