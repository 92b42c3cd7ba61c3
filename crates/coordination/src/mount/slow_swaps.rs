//! Answering calls on a store that is so slow that every read lease has run out when its swap returns.
//!
//! A swap that wins shows that nobody had taken over when it was sent. So a call that began before that
//! misses nothing that had ended when it began.

use std::time::Duration;

use tarn_host::Moment;

use crate::timing::{DRIFT, EXCHANGE, HEARTBEAT, LEASE, MOMENT, READ_LEASE};

/// One slow swap is more likely a pause or an outage, after which a read lease is on its way.
const IN_A_ROW_MIN: u32 = 2;

#[derive(Default)]
pub(super) struct SlowSwaps {
    in_a_row: u32,
    /// The revision that the last swap wrote.
    revision: Option<u64>,
    /// That swap was sent no earlier than this.
    sent: Moment,
    heard_at: Moment,
}

impl SlowSwaps {
    /// Takes in the answer to a heartbeat that left at `asked_at`. What `lease` lacks of a whole one is
    /// how long before the heartbeat's arrival the steward had sent its last swap.
    pub(super) fn note(&mut self, now: Moment, asked_at: Moment, lease: Duration, revision: u64) {
        let Some(previous) = self.revision.replace(revision) else { return };
        if previous == revision {
            return;
        }
        let age = LEASE.saturating_sub(lease);
        let drift = DRIFT.mul_f64(age.div_duration_f64(READ_LEASE));
        (self.sent, self.heard_at) = (Moment(asked_at.0.saturating_sub(age + drift)), now);
        // An answer that was held up on its way says nothing about the store.
        let is_prompt = now - asked_at < HEARTBEAT + EXCHANGE;
        let is_slow = is_prompt && !lease.is_zero() && now - self.sent >= READ_LEASE;
        self.in_a_row = if is_slow { self.in_a_row + 1 } else { 0 };
    }

    /// Whether a swap has just returned that lets an operation which `began` then run.
    pub(super) fn vouch_for(&self, now: Moment, began: Moment) -> bool {
        self.in_a_row >= IN_A_ROW_MIN && began < self.sent && now - self.heard_at < 2 * MOMENT
    }
}
