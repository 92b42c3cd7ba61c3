//! Swapping the head, and the read lease that each swap lets the steward give out.
//!
//! A swap that wins proves that the steward had not been replaced when it sent that swap. No read lease
//! runs for longer than [`timing::READ_LEASE`] from then, unless the head says so. So a successor, which has
//! seen the last swap, knows when all its predecessor's read leases end without having to ask anybody.

use std::time::Duration;

use tarn_format::Head;
use tarn_host::Moment;

use super::job::{Actions, Job, Running};
use super::long_read_leases::LongReadLeases;
use super::peer::{Peer, Standing};
use crate::head::Versioned;
use crate::message::ToMount;
use crate::timing;

pub(super) struct Renewal {
    /// The head as the store has it.
    committed: Versioned,
    /// When the last successful swap was sent. The steward's authority runs from then.
    renewed_at: Moment,
    long_read_leases: LongReadLeases,
    /// A moving average of how long a swap takes.
    latency: Duration,
    /// Since when this process has been running without a pause.
    awake_since: Moment,
    /// Since when the steward's authority has been unbroken.
    steady_since: Moment,
    /// How far the steward is behind with its events. An answer may be among those, so that time counts against nobody.
    pub(super) lag: Duration,
    /// Whether the next swap has something new to record.
    head_has_changed: bool,
    /// Whether anything is waiting for the next swap, which is then sent at once.
    is_wanted: bool,
    /// The swap that is out, and when it was sent.
    in_flight: Option<(Running, Moment)>,
}

impl Renewal {
    pub(super) fn new(committed: Versioned, renewed_at: Moment, now: Moment) -> Self {
        Self {
            long_read_leases: LongReadLeases::new(&committed.head, renewed_at, now),
            committed,
            renewed_at,
            latency: (now - renewed_at).min(timing::TRIP),
            awake_since: now,
            steady_since: now,
            lag: Duration::ZERO,
            head_has_changed: false,
            is_wanted: false,
            in_flight: None,
        }
    }

    pub(super) fn committed(&self) -> &Versioned {
        &self.committed
    }

    pub(super) fn head(&self) -> &Head {
        &self.committed.head
    }

    pub(super) fn renewed_at(&self) -> Moment {
        self.renewed_at
    }

    pub(super) fn latency(&self) -> Duration {
        self.latency
    }

    /// How much longer than usual the read leases are that the last swap gives. Every wait for a silent
    /// mount is that much longer too.
    pub(super) fn slowness(&self) -> Duration {
        (self.long_read_leases.current() - timing::READ_LEASE).max(self.allowance())
    }

    /// As in [`super::peers::Peers::allowance`].
    pub(super) fn allowance(&self) -> Duration {
        self.long_read_leases.allowance
    }

    pub(super) fn allow(&mut self, allowance: Duration) {
        self.long_read_leases.allowance = allowance;
    }

    /// Whether a mount that has been silent for its grace was so already when the last swap was sent.
    pub(super) fn is_recent(&self, now: Moment) -> bool {
        now < self.renewed_at + timing::GRACE + self.slowness()
    }

    pub(super) fn long_read_lease_ms(&self, now: Moment, is_for_quiet: bool) -> u32 {
        self.long_read_leases.for_head(now, is_for_quiet)
    }

    /// Whether the last swap gives the read leases of a quiet volume.
    pub(super) fn allows_quiet(&self) -> bool {
        self.long_read_leases.allows_quiet()
    }

    pub(super) fn is_in_flight(&self) -> bool {
        self.in_flight.is_some()
    }

    pub(super) fn swap_sent_at(&self) -> Option<Moment> {
        self.in_flight.as_ref().map(|(_, sent)| *sent)
    }

    pub(super) fn has_unrecorded_changes(&self) -> bool {
        self.head_has_changed
    }

    /// Has the next renewal record what has just been changed, and returns the revision that will
    /// first show it.
    pub(super) fn record_in_time(&mut self) -> u64 {
        self.head_has_changed = true;
        self.head().revision + 1 + u64::from(self.is_in_flight())
    }

    /// Like [`Self::record_in_time`], but swaps the head at once and does not wait for the next
    /// renewal.
    pub(super) fn record_promptly(&mut self) -> u64 {
        self.is_wanted = true;
        self.record_in_time()
    }

    pub(super) fn is_due(&self, now: Moment, interval: Duration) -> bool {
        (self.is_wanted || now - self.renewed_at >= interval) && !self.is_in_flight()
    }

    pub(super) fn swap(&mut self, now: Moment, next: Head, actions: &mut Actions) {
        let job = Job::Swap { version: self.committed.version.clone(), next: Box::new(next) };
        self.in_flight = Some((actions.start(job), now));
        self.is_wanted = false;
        self.head_has_changed = false;
    }

    /// Takes in a swap that was `sent` and has won. `stood_aside` is whether the steward had put it off
    /// itself, by standing aside during its recovery.
    pub(super) fn won(&mut self, now: Moment, current: Versioned, sent: Moment, stood_aside: bool) {
        // After a gap in the steward's authority, silent mounts get their grace afresh, unless the
        // steward made that gap and the store did not. A store that is merely slow leaves gaps too,
        // and is allowed longer ones, or no mount could ever be suspended on it.
        let is_slow = now - sent >= timing::RENEWAL;
        let gap_max = if is_slow { timing::GRACE + timing::HICCUP } else { timing::GRACE };
        if now - self.renewed_at >= gap_max + self.slowness() && (is_slow || !stood_aside) {
            self.restart_graces(now);
        }
        self.latency = (self.latency * 3 + (now - sent).min(timing::TRIP)) / 4;
        // A steward that keeps stalling is the last that should make the others wait longer for it. So a
        // swap that spans a pause counts only if the store has kept it waiting since.
        if self.awake_since <= sent || now - self.awake_since > timing::EXCHANGE {
            self.long_read_leases.note_latency(now - sent);
        }
        self.long_read_leases.note_swap(&current.head, sent);
        self.committed = current;
        self.in_flight = None;
        self.renewed_at = sent;
    }

    /// From now on, no earlier silence counts against another mount.
    pub(super) fn restart_graces(&mut self, now: Moment) {
        self.steady_since = now;
    }

    /// Notes that this process has been paused until now.
    pub(super) fn woke(&mut self, now: Moment) {
        self.awake_since = now;
        self.restart_graces(now);
    }

    /// How much of the time `since` counts against another mount.
    pub(super) fn waited(&self, now: Moment, since: Moment) -> Duration {
        now - (since.max(self.steady_since) + self.lag)
    }

    /// Whether the steward can give read leases, and has been able to for the last `time`.
    pub(super) fn has_served_for(&self, now: Moment, time: Duration) -> bool {
        now < self.renewed_at + self.long_read_leases.current() && now - self.steady_since >= time
    }

    /// For how much of the time `since` this process has been running, with or without authority.
    pub(super) fn watched(&self, now: Moment, since: Moment) -> Duration {
        now - (since.max(self.awake_since) + self.lag)
    }

    /// Answers a heartbeat. It extends the mount's membership and, if the mount `may_read`, its read
    /// lease, but neither beyond what the steward's own last swap allows.
    ///
    /// The mount counts from when it sent the heartbeat and we from when it arrived, so the mount
    /// always stops first, however long either message took.
    pub(super) fn answer_heartbeat(
        &self,
        now: Moment,
        peer: &mut Peer,
        may_read: bool,
        is_quiet: bool,
    ) {
        let (Standing::Present, Some((heartbeat, arrived))) = (peer.standing, peer.heartbeat)
        else {
            return;
        };
        let left_of = |term: Duration| (self.renewed_at + term - arrived).min(term);
        let patience = timing::RECALL_PATIENCE + self.allowance() / 4;
        let is_stalling = peer.recalled_at().is_some_and(|since| now - since > patience);
        if is_stalling {
            let writer = peer.record.writer;
            tracing::debug!(%writer, "withholding a read lease until a recall is answered");
        }
        let read_lease = if heartbeat.in_use && !is_stalling && may_read {
            left_of(self.long_read_leases.to_give(is_quiet))
        } else {
            Duration::ZERO
        };
        if !read_lease.is_zero() {
            let end = arrived + read_lease + timing::drift_over(read_lease);
            peer.valid_until = peer.valid_until.max(end);
        }
        peer.send(&ToMount::Renewed {
            sent: heartbeat.sent,
            read_lease,
            lease: left_of(timing::LEASE),
            revision: self.head().revision,
            term: self.head().last_term(),
            is_quiet: (is_quiet && self.allows_quiet()).then_some(true),
        });
    }
}
