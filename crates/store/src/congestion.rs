//! One rule for a store that cannot keep up, however it shows that.
//!
//! A 503, an error and an overdue answer are all a *setback*. Each makes those who can wait do so
//! for longer, and lets fewer requests out at once. Answers that come in time undo both.

use std::time::Duration;

use tarn_host::Moment;

/// How long a setback is remembered.
const MEMORY: Duration = Duration::from_secs(1);
const PUSHBACK_FIRST: Duration = Duration::from_millis(40);
const PUSHBACK_MAX: Duration = Duration::from_secs(12);
/// A request is overdue after this long, and half as long again for each megabyte.
pub(crate) const OVERDUE: Duration = Duration::from_millis(800);

/// A store limits these apart.
#[derive(Clone, Copy)]
pub(crate) enum Limit {
    Reads,
    Writes,
}

#[derive(Debug, Default)]
pub(crate) struct Congestion {
    /// For each [`Limit`]: tripled by a setback, and the reverse by a timely answer.
    pushback: [Duration; 2],
    pub(crate) setbacks: u64,
    set_back_until: Moment,
    throttling_until: Moment,
}

impl Congestion {
    pub(crate) fn note_setback(&mut self, now: Moment, limit: Limit) {
        let pushback = &mut self.pushback[limit as usize];
        *pushback = (*pushback * 3).clamp(PUSHBACK_FIRST, PUSHBACK_MAX);
        self.setbacks += 1;
        self.set_back_until = now + MEMORY;
    }

    pub(crate) fn note_throttled(&mut self, now: Moment, limit: Limit) {
        self.note_setback(now, limit);
        self.throttling_until = now + MEMORY;
    }

    pub(crate) fn note_timely(&mut self, limit: Limit) {
        self.pushback[limit as usize] /= 3;
    }

    pub(crate) fn is_throttling(&self, now: Moment) -> bool {
        now < self.throttling_until
    }

    /// One straggler or one stray error is not enough, but the store's own word is.
    pub(crate) fn is_set_back(&self, now: Moment) -> bool {
        self.is_throttling(now) || self.pushback(now) > PUSHBACK_FIRST
    }

    pub(crate) fn pushback(&self, now: Moment) -> Duration {
        let [reads, writes] = self.pushback;
        if now < self.set_back_until { reads.max(writes) } else { Duration::ZERO }
    }
}
