//! When this mount needs a sweep of every process (`census`).
//!
//! Any caller may have added a watch and sent its descriptor away before we looked. So once there have been callers,
//! other mounts' changes are *owed* to such a watch, and are kept until a sweep has shown where it is. Nothing shows what
//! a descriptor watches while it is in a socket, so a sweep that meets one there settles nothing.

use std::time::Duration;

use tokio::time::Instant;

use super::search::{REST_FACTOR, Toll};

/// How long a change is kept for a descriptor in a socket. Some programs keep descriptors there for good.
const SOCKET_PATIENCE: Duration = Duration::from_secs(15);

pub(super) struct Sweeps {
    /// The last time at which a watch may have been added, unless a sweep has found all those.
    called_at: Option<Instant>,
    /// When the first and the last of the changes that are owed arrived.
    owed: Option<(Instant, Instant)>,
    /// When the last sweep that this mount has heard of began.
    swept_at: Instant,
    /// When it heard, if the processes that the sweep has named are still being searched.
    under_way: Option<Instant>,
    toll: Toll,
    rests_until: Instant,
    is_urgent: bool,
}

impl Sweeps {
    pub(super) fn new(now: Instant) -> Self {
        let (called_at, owed, under_way, toll, is_urgent) = Default::default();
        Self { called_at, owed, swept_at: now, under_way, toll, rests_until: now, is_urgent }
    }

    /// Has one begin at once, since a predecessor's callers may have watches.
    pub(super) fn inherit(&mut self, now: Instant) {
        (self.owed, self.is_urgent) = (Some((now, now)), true);
        self.note_callers(now);
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.is_urgent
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

    /// If it needs one now, the time after which that must begin. A watcher has been `lost_at` that time.
    pub(super) fn needed_since(&self, now: Instant, lost_at: Option<Instant>) -> Option<Instant> {
        let since = self.owed_since().into_iter().chain(lost_at).min()?.max(self.swept_at);
        (self.under_way.is_none() && now >= self.rests_until).then_some(since)
    }

    /// Takes up a sweep that began at `swept_at`, whose processes are searched from `now` on.
    pub(super) fn begin(&mut self, now: Instant, swept_at: Instant, has_met_recipient: bool) {
        (self.swept_at, self.under_way, self.is_urgent) = (swept_at, Some(now), false);
        self.toll.has_met_recipient |= has_met_recipient;
    }

    pub(super) fn add_to_toll(&mut self, Toll { cost, has_met_recipient }: Toll) {
        self.toll.cost += cost;
        self.toll.has_met_recipient |= has_met_recipient;
    }

    /// Ends the sweep if every user has had a search since it was taken up, as `searched_at` shows. Returns when it began.
    pub(super) fn end_if_searched(&mut self, searched_at: Instant) -> Option<Instant> {
        let (heard_at, began) = (self.under_way.take_if(|it| *it <= searched_at)?, self.swept_at);
        let Toll { cost, has_met_recipient } = std::mem::take(&mut self.toll);
        self.rests_until = heard_at + cost * REST_FACTOR;
        self.called_at.take_if(|at| *at < began && !has_met_recipient);
        let patience = if has_met_recipient { SOCKET_PATIENCE } else { Duration::ZERO };
        let settled = began.checked_sub(patience);
        self.owed.take_if(|(_, last)| Some(*last) < settled);
        if let Some(((first, _), settled)) = self.owed.as_mut().zip(settled) {
            *first = settled.max(*first);
        }
        Some(began)
    }
}
