//! Which processor each busy caller is on. A request does not say, and asking `/proc` costs as much as
//! several requests, so the answer is kept for a while. A wrong one costs only time.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::threads::Thread;

/// A caller is worth following once it has made this many requests. A compiler or a shell command makes
/// fewer in its whole life, and summoning followers for those costs more than it saves.
const BUSY: u16 = 96;
/// A caller is looked for again after this many requests if a follower is where it was last seen.
const TRUST: u16 = 64;
/// And after this many if none is.
const RETRY: u16 = 4;
const UNKNOWN: u16 = u16::MAX;

/// Threads that share a slot displace each other.
pub(super) struct Whereabouts([AtomicU64; 256]);

struct Sighting {
    thread: u32,
    processor: u16,
    requests_since: u16,
}

impl Whereabouts {
    pub(super) fn new() -> Self {
        Self([const { AtomicU64::new(0) }; _])
    }

    /// Returns the processor of `caller`, if that is known.
    pub(super) fn note_request(
        &self,
        caller: Thread,
        may_look: bool,
        is_followed: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        if caller.is_unseen() {
            return None;
        }
        // The threads of one program have neighbouring ids, and should not share a cache line.
        let slot = &self.0[caller.0.wrapping_mul(9) as usize % self.0.len()];
        let mut seen = Sighting::unpack(slot.load(Relaxed));
        if seen.thread != caller.0 {
            seen = Sighting { thread: caller.0, processor: UNKNOWN, requests_since: 0 };
        }
        seen.requests_since = seen.requests_since.saturating_add(1);
        let interval = match seen.processor {
            UNKNOWN => BUSY,
            processor if is_followed(processor.into()) => TRUST,
            _ => RETRY,
        };
        if may_look && seen.requests_since >= interval {
            seen.processor =
                caller.processor().and_then(|it| it.try_into().ok()).unwrap_or(UNKNOWN);
            seen.requests_since = 0;
        }
        slot.store(seen.pack(), Relaxed);
        (seen.processor != UNKNOWN).then_some(seen.processor.into())
    }
}

impl Sighting {
    fn unpack(bits: u64) -> Self {
        Self {
            thread: (bits >> 32) as u32,
            processor: (bits >> 16) as u16,
            requests_since: bits as u16,
        }
    }

    fn pack(&self) -> u64 {
        u64::from(self.thread) << 32
            | u64::from(self.processor) << 16
            | u64::from(self.requests_since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_that_is_due_waits_for_a_request_that_allows_it() {
        let whereabouts = Whereabouts::new();
        let note = |may_look| whereabouts.note_request(Thread::current(), may_look, |_| false);
        assert!((0..100_000).all(|_| note(false).is_none()));
        assert!(note(true).is_some());
    }
}
