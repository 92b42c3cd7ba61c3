//! Which requests the kernel has withdrawn.
//!
//! The kernel numbers its requests in order as it queues them. It takes one out of the queue only if its caller
//! is killed, so a number that never arrives shows a kill. Nothing else does, once the thread has gone.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::request::RESENT;

/// Readers can overtake each other. A request that is this far behind counts as withdrawn.
const WINDOW: u64 = 1024;

/// The numbers that have arrived.
pub struct MissingRequests {
    /// The highest number that has arrived, for each remainder by [`WINDOW`].
    arrived: Box<[AtomicU64]>,
    /// The highest number that has left the window without arriving.
    last_missed: AtomicU64,
}

/// A place in the order of the kernel's requests.
#[derive(Clone, Copy)]
pub struct RequestMark(u64);

impl Default for MissingRequests {
    fn default() -> Self {
        Self { arrived: (0..WINDOW).map(|_| 0.into()).collect(), last_missed: 0.into() }
    }
}

impl MissingRequests {
    /// Call this for every request.
    pub fn note_arrival(&self, id: u64) {
        let number = (id & !RESENT) >> 1;
        if self.slot(number).fetch_max(number, Relaxed) + WINDOW < number {
            self.last_missed.fetch_max(number - WINDOW, Relaxed);
        }
    }

    /// The place of the latest request.
    pub fn mark(&self) -> RequestMark {
        RequestMark(self.arrived.iter().map(|it| it.load(Relaxed)).fold(0, u64::max))
    }

    /// Whether a request is missing between `mark` and the latest. So is one that is just being read.
    pub fn any_since(&self, RequestMark(mark): RequestMark) -> bool {
        let RequestMark(latest) = self.mark();
        let mut recent = mark.max(latest.saturating_sub(WINDOW)) + 1..latest;
        recent.any(|number| self.slot(number).load(Relaxed) < number)
            || self.last_missed.load(Relaxed) > mark
    }

    fn slot(&self, number: u64) -> &AtomicU64 {
        &self.arrived[(number % WINDOW) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_request_is_not_withdrawn_and_a_missing_one_is_never_forgotten() {
        let missing_requests = MissingRequests::default();
        let arrive = |number: u64| missing_requests.note_arrival(2 * number);
        arrive(5);
        let mark = missing_requests.mark();
        [7, 6].into_iter().chain(8..3 * WINDOW).for_each(arrive);
        missing_requests.note_arrival(RESENT | 14);
        assert!(!missing_requests.any_since(mark));
        for number in 3 * WINDOW + 1..6 * WINDOW {
            arrive(number);
            assert!(missing_requests.any_since(mark));
        }
        assert!(!missing_requests.any_since(missing_requests.mark()));
    }
}
