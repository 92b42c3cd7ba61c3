//! Lengthening read leases where the store, or the mounts, are so slow that the usual ones would run out on their way,
//! and on a quiet volume, where renewing them would cost more than all else (`journal/quiet-volumes.md`).
//!
//! A successor must know how long to wait, and so a swap gives only as long a read lease as its own head
//! allows. Each head also covers what is left of the read leases that earlier ones gave.

use std::time::Duration;

use tarn_format::Head;
use tarn_host::Moment;

use crate::timing::{LONG_READ_LEASE_MAX, QUIET_READ_LEASE, READ_LEASE, SLOW_REQUEST, drift_over};

/// A read lease must last through its own swap and the next, with time to spare.
const SWAPS_PER_READ_LEASE: u32 = 3;

pub(super) struct LongReadLeases {
    /// How long the last two swaps took. One slow swap is more likely an outage.
    took: [Duration; 2],
    /// How long a read lease the last swap gives.
    current: Duration,
    /// Whether it gives those of a quiet volume too. They lengthen no grace, unlike `current`.
    allows_quiet: bool,
    /// When the last of the long ones ends, whichever steward gave it.
    end: Moment,
    /// As in [`super::peers::Peers::allowance`].
    pub(super) allowance: Duration,
}

impl LongReadLeases {
    /// Begins with the swap that was `sent` to take office, whose `head` says what the last steward's did.
    pub(super) fn new(head: &Head, sent: Moment, now: Moment) -> Self {
        let inherited = head.long_read_lease();
        let end = sent + inherited + drift_over(inherited);
        let mut leases = Self {
            took: [inherited; 2],
            current: READ_LEASE,
            allows_quiet: false,
            end,
            allowance: Duration::ZERO,
        };
        leases.note_latency(now - sent);
        leases.note_swap(head, sent);
        leases
    }

    /// Notes how long the store took over a swap.
    pub(super) fn note_latency(&mut self, took: Duration) {
        self.took = [self.took[1], took];
    }

    pub(super) fn note_swap(&mut self, head: &Head, sent: Moment) {
        self.current = self.needed().min(head.long_read_lease()).max(READ_LEASE);
        // A brisk head's long read lease is only what is left of earlier ones.
        self.allows_quiet = head.long_read_lease() >= QUIET_READ_LEASE
            && head.steward.as_ref().is_some_and(|steward| !steward.is_brisk);
        let longest = self.to_give(true);
        if longest > READ_LEASE {
            self.end = self.end.max(sent + longest + drift_over(longest));
        }
    }

    pub(super) fn allows_quiet(&self) -> bool {
        self.allows_quiet
    }

    /// How long a read lease the last swap gives, on a volume that `is_quiet` or not.
    pub(super) fn to_give(&self, is_quiet: bool) -> Duration {
        if is_quiet && self.allows_quiet {
            self.current.max(QUIET_READ_LEASE)
        } else {
            self.current
        }
    }

    pub(super) fn current(&self) -> Duration {
        self.current
    }

    /// The value of [`Head::long_read_lease_ms`] for a head that is sent `now` or later, and perhaps `is_for_quiet` read leases.
    pub(super) fn for_head(&self, now: Moment, is_for_quiet: bool) -> u32 {
        let for_quiet = if is_for_quiet { QUIET_READ_LEASE } else { Duration::ZERO };
        let longest = self.needed().max(self.end - now).max(for_quiet);
        if longest > READ_LEASE { longest.as_millis() as u32 + 1 } else { 0 }
    }

    fn needed(&self) -> Duration {
        let for_store = match self.took[0].min(self.took[1]) {
            took if took < SLOW_REQUEST => READ_LEASE,
            took => took * SWAPS_PER_READ_LEASE,
        };
        for_store.max(READ_LEASE + self.allowance).min(LONG_READ_LEASE_MAX)
    }
}
