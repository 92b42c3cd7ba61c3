//! When a mount may replace the steward.
//!
//! Taking over early is always safe, only rude: it may seal a live writer. These rules are about
//! manners. Safety comes from the swap, and from waiting out the validity that was given before.

use std::time::Duration;

use tarn_format::{Epoch, Head, Steward, WriterId};
use tarn_host::Moment;

use super::state::State;
use crate::Timing;
use crate::head::Versioned;
use crate::steward::{Succession, enrol};

/// A steward that has only just got the store back needs this long to show it.
const SECOND_LOOK: Duration = Duration::from_millis(450);
/// A steward is called alive only this soon after a renewal, since it may have stopped again.
const JUST_NOW: Duration = Duration::from_millis(400);
const DEFERENCE: Duration = Duration::from_millis(300);
const LEAVER_DEFERENCE: Duration = Duration::from_secs(1);
/// The store's clock counts whole seconds.
const AGE_ERROR: Duration = Duration::from_secs(1);

/// One version of the head, as this mount has seen it.
pub(super) struct Sighting {
    pub(super) current: Versioned,
    /// By the store's clock, when last read.
    age: Option<Duration>,
    /// The earliest that this mount knew of it, whether from the store or the steward.
    pub(super) first_seen: Moment,
    first_read: Moment,
    /// When this mount last had news of the head before, which bounds what `age` can truly be.
    followed: Option<Moment>,
}

/// What a mount has observed since it stopped being served.
pub(super) struct Trouble {
    pub(super) began: Moment,
    pub(super) sighting: Option<Sighting>,
    pub(super) store_failed_at: Option<Moment>,
    /// When the present steward was first reached.
    pub(super) connected_at: Option<Moment>,
    /// When the present steward was first heard of, and how often it has renewed the head since.
    steward_seen: (Moment, u32),
    /// When the renewal that showed it to be alive was seen.
    revived_at: Moment,
}

impl Sighting {
    pub(super) fn new(current: Versioned, age: Option<Duration>, now: Moment) -> Self {
        Self { current, age, first_seen: now, first_read: now, followed: None }
    }

    /// If a store whose clocks disagree were believed, mounts would depose each other for ever.
    fn age(&self, now: Moment) -> Duration {
        let age = self.age.unwrap_or_default().saturating_sub(AGE_ERROR);
        self.followed.map_or(age, |followed| age.min(now - followed))
    }
}

impl Trouble {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            began: now,
            sighting: None,
            store_failed_at: None,
            connected_at: None,
            steward_seen: (now, 0),
            revived_at: now,
        }
    }

    pub(super) fn note(&mut self, mut sighting: Sighting, state: &State) {
        let last_read = self.sighting.as_ref().map(|old| old.first_read);
        sighting.followed = last_read.max(state.revision.map(|(_, heard_at)| heard_at));
        let head = &sighting.current.head;
        match self.sighting.take() {
            Some(old) if old.current.version == sighting.current.version => {
                sighting = Sighting { age: sighting.age, ..old }
            }
            Some(old) if old.current.head.epoch == head.epoch => {
                if !self.steward_is_alive() {
                    self.revived_at = state.now;
                }
                self.steward_seen.1 += 1;
            }
            Some(_) => (self.steward_seen, self.connected_at) = ((state.now, 0), None),
            None => {}
        }
        if let Some((revision, heard_at)) = state.revision
            && revision == sighting.current.head.revision
        {
            sighting.first_seen = sighting.first_seen.min(heard_at);
        }
        self.sighting = Some(sighting);
    }

    /// Whether the head names the steward of `epoch`, which has shown no sign of life.
    pub(super) fn may_have_crashed(&self, epoch: Epoch) -> bool {
        !self.steward_is_alive()
            && self.sighting.as_ref().is_some_and(|seen| seen.current.head.epoch == epoch)
    }

    pub(super) fn steward_is_unreachable(&self, now: Moment, patience: Duration) -> bool {
        // A steward that has only just come back gets the time that a call takes.
        let waited = (now - self.steward_seen.0).min((now - self.revived_at) * 2);
        let has_just_renewed =
            self.sighting.as_ref().is_some_and(|seen| now - seen.first_read < JUST_NOW);
        self.steward_is_alive()
            && has_just_renewed
            && self.connected_at.is_none()
            && waited > patience
    }

    /// For a visitor, which has grounds to take over but cannot: whether by now every writer has
    /// run out of validity, and stored what it did with that.
    pub(super) fn nobody_took_over(&self, now: Moment) -> bool {
        let stood = |seen: &Sighting| (now - seen.first_seen).max(seen.age(now));
        self.sighting.as_ref().is_some_and(|seen| stood(seen) > Timing::VALIDITY + Timing::FLUSH)
    }

    /// One renewal proves nothing: a steward may die with a swap on its way.
    fn steward_is_alive(&self) -> bool {
        self.steward_seen.1 >= 2
    }
}

/// Why this mount should take over now, if it should.
pub(super) fn grounds(
    trouble: &Trouble,
    state: &State,
    own_address: &str,
    reluctance: Duration,
) -> Option<Succession> {
    let sighting = trouble.sighting.as_ref()?;
    let head = &sighting.current.head;
    let age = sighting.age(state.now);
    if age > Timing::LEASE && state.lease_until.is_none() {
        return Some(Succession::Abandonment);
    }
    let Some(steward) = &head.steward else { return Some(Succession::Vacancy) };
    let awaits_successor = state.epoch > head.epoch;
    if steward.address == own_address && !awaits_successor {
        // It was this mount, or one that died and left it the port.
        return Some(if state.lease_until.is_none() {
            Succession::Crash
        } else {
            Succession::Vacancy
        });
    }

    // Silence counts only while the store is answering.
    let answering_since = trouble.store_failed_at.unwrap_or_default();
    let still_since = sighting.first_seen.max(answering_since);
    // A live steward renews briskly for a listed mount that is in use or astray, and for one that
    // has asked to join. To anybody else it may simply be idle.
    let urged_since = match state.writer {
        Some(_) if state.is_in_use() => Some(trouble.began.min(state.in_use_since)),
        Some(_) => Some(trouble.began),
        None => trouble.connected_at,
    };
    // If the steward has stood aside because it is cut off, those who cannot hear it go first.
    let hears_steward = state
        .session
        .as_ref()
        .is_some_and(|session| state.now - session.heard_at < Timing::IDLE_HEARTBEAT);
    let deference = match hears_steward {
        // It has named a successor, who may not have heard because this mount is cut off.
        _ if state.is_leaving && awaits_successor => LEAVER_DEFERENCE,
        true => DEFERENCE,
        false => Duration::ZERO,
    };
    let patience = Timing::PATIENCE + deference + reluctance;
    let is_dead = match urged_since {
        Some(since) => state.now - still_since.max(since) >= patience,
        // A renewal that is overdue is sent as soon as the store is back.
        None => {
            (state.now - sighting.first_seen).max(age) >= Timing::IDLE_RENEWAL + Timing::PATIENCE
                && state.now - answering_since >= Timing::PATIENCE
        }
    };
    let succession = match urged_since {
        None if state.lease_until.is_none() => Succession::Desertion,
        _ => Succession::Silence(steward.writer),
    };
    (is_dead && state.now - sighting.first_read >= SECOND_LOOK).then_some(succession)
}

/// The head that makes this mount steward, and its id there. A newcomer lists itself in the same
/// swap, unless every seat is taken.
pub(super) fn claim(
    mut head: Head,
    writer: Option<WriterId>,
    address: String,
) -> (Head, Option<WriterId>) {
    let mut writer = writer;
    if writer.is_none()
        && let Some(member) =
            enrol(head.next_writer, address.clone(), head.members.iter().map(|member| member.seat))
    {
        writer = Some(member.writer);
        head.next_writer.0 += 1;
        head.members.push(member);
    }
    head.epoch.0 += 1;
    head.steward = Some(Steward { address, writer: writer.unwrap_or_default() });
    (head, writer)
}
