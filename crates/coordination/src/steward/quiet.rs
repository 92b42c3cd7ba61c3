//! Whether the volume is *quiet*: it may be read, but for a minute nothing has changed or gone wrong.
//!
//! Its steward then swaps the head only as often as an idle one, and gives read leases that last until the next swap
//! (`long_read_leases.rs`). Those that it has given run their course, whatever ends the quiet.

use tarn_host::Moment;

use super::Steward;
use crate::message::ToSteward;
use crate::timing::{LEASE, QUIET, SLOW_REQUEST};

pub(super) struct Quiet {
    stirred_at: Moment,
    /// When a mount last asked for a read lease.
    read_at: Moment,
}

impl Quiet {
    pub(super) fn new(now: Moment) -> Self {
        Self { stirred_at: now, read_at: now }
    }

    pub(super) fn hear(&mut self, now: Moment, message: &ToSteward) {
        match message {
            ToSteward::Heartbeat(heartbeat) if !heartbeat.hears_steward => self.stirred_at = now,
            ToSteward::Heartbeat(heartbeat) if heartbeat.in_use => self.read_at = now,
            ToSteward::Keep(_)
            | ToSteward::Offer(_)
            | ToSteward::Stored(_)
            | ToSteward::Announce { .. } => self.stirred_at = now,
            _ => {}
        }
    }
}

impl Steward {
    pub(super) fn advance_quiet(&mut self) {
        // The last writer could not leave before a read-only mount's lease had run out.
        let has_read_only_mounts = self.peers.iter().any(|peer| !peer.may_store);
        let is_store_failing = self.is_cut_off_from_log
            || self.renewal.swap_sent_at().is_some_and(|sent| self.now - sent > SLOW_REQUEST);
        let is_slow = !self.renewal.slowness().is_zero();
        if self.has_business() || has_read_only_mounts || is_store_failing || is_slow {
            self.quiet.stirred_at = self.now;
        }
    }

    pub(super) fn is_quiet(&self) -> bool {
        self.now - self.quiet.stirred_at >= QUIET
    }

    /// Whether the next head is to allow its read leases. A successor must wait those out, so they are only for a volume that is being read.
    pub(super) fn wants_quiet_read_leases(&self) -> bool {
        self.is_quiet() && self.now - self.quiet.read_at < LEASE
    }
}
