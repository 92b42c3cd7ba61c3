//! When to look at every process.
//!
//! Any caller may have added a watch and sent its descriptor away before we looked. So once there have been callers,
//! other mounts' changes are *owed* to such a watch, and are kept until a sweep has shown where it is. Nothing shows what
//! a descriptor watches while it is in a socket, so a sweep that meets one there settles nothing.

use std::time::Duration;

use tokio::time::Instant;

use super::search::{REST_FACTOR, Toll};

/// A sweep adds to every user's search, and a busy mount always owes one.
const INTERVAL_MIN: Duration = Duration::from_secs(2);
/// About what a sweep costs for each process. The first is paid for in advance, or every new mount would read them all.
const PROCESS_COST: Duration = Duration::from_micros(200);
/// How long a change is kept for a descriptor in a socket. Some programs keep descriptors there for good.
const SOCKET_PATIENCE: Duration = Duration::from_secs(15);

pub(super) struct Sweeps {
    /// The last time at which a watch may have been added, unless a sweep has found all those.
    called_at: Option<Instant>,
    /// When the first and the last of the changes that are owed arrived.
    owed: Option<(Instant, Instant)>,
    under_way: Option<Instant>,
    toll: Toll,
    rests_until: Instant,
}

impl Sweeps {
    pub(super) fn new(now: Instant, processes: usize) -> Self {
        let (called_at, owed, under_way, toll) = Default::default();
        let rests_until = now + PROCESS_COST * processes as u32 * REST_FACTOR;
        Self { called_at, owed, under_way, toll, rests_until }
    }

    /// Has one begin at once, since a predecessor's callers may have watches.
    pub(super) fn inherit(&mut self, now: Instant) {
        (self.owed, self.rests_until) = (Some((now, now)), now);
        self.note_callers(now);
    }

    pub(super) fn is_owed(&self) -> bool {
        self.owed.is_some()
    }

    pub(super) fn owed_since(&self) -> Option<Instant> {
        self.owed.map(|(first, _)| first)
    }

    pub(super) fn note_callers(&mut self, now: Instant) {
        self.called_at = Some(now);
    }

    /// `has_leads` says whether there are callers that no look has noted yet.
    pub(super) fn note_change(&mut self, has_leads: bool) {
        if has_leads || self.called_at.is_some() {
            let now = Instant::now();
            self.owed = Some((self.owed_since().unwrap_or(now), now));
        }
    }

    /// Returns whether one has begun. It does only if it is owed or `is_wanted`.
    pub(super) fn begin_if_due(&mut self, now: Instant, is_wanted: bool) -> bool {
        let is_due =
            (is_wanted || self.is_owed()) && self.under_way.is_none() && now >= self.rests_until;
        if is_due {
            self.under_way = Some(now);
        }
        is_due
    }

    pub(super) fn add_to_toll(&mut self, Toll { cost, has_met_recipient }: Toll) {
        self.toll.cost += cost;
        self.toll.has_met_recipient |= has_met_recipient;
    }

    /// Ends the sweep if every user has had a search that began no earlier, as `searched_at` shows.
    pub(super) fn end_if_searched(&mut self, searched_at: Instant) {
        let Some(began) = self.under_way.take_if(|began| *began <= searched_at) else { return };
        let Toll { cost, has_met_recipient } = std::mem::take(&mut self.toll);
        self.rests_until = began + (cost * REST_FACTOR).max(INTERVAL_MIN);
        self.called_at.take_if(|at| *at < began && !has_met_recipient);
        let patience = if has_met_recipient { SOCKET_PATIENCE } else { Duration::ZERO };
        let settled = began.checked_sub(patience);
        self.owed.take_if(|(_, last)| Some(*last) < settled);
        if let Some(((first, _), settled)) = self.owed.as_mut().zip(settled) {
            *first = settled.max(*first);
        }
    }
}
