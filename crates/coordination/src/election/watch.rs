//! What a mount has seen of the head since it stopped being served, and what that entitles it to.

use std::time::Duration;

use tarn_format::{Epoch, Head};
use tarn_host::{Moment, machine_of};

use super::{Facts, Succession};
use crate::MountError;
use crate::head::Versioned;
use crate::timing::{
    EXCHANGE, EXCLUSION, FIRST_CONTACT, FLUSH, HEARTBEAT, HICCUP, IDLE_HEARTBEAT, IDLE_RENEWAL,
    LEASE, PATIENCE, POLLING_PATIENCE, READ_LEASE, RESPITE, TRIP, recovery_allowance,
};

/// The store's clock counts whole seconds.
const AGE_ERROR: Duration = Duration::from_secs(1);

pub(super) struct Watch {
    began: Moment,
    sighting: Option<Sighting>,
    is_store_failing: bool,
    /// When a read of the head first succeeded after the last that failed.
    answering_since: Moment,
    /// When the present steward was first heard of.
    steward_seen_at: Moment,
    /// When this mount first got a connection to the present steward.
    connected_at: Option<Moment>,
    /// That steward's epoch, of which a summons can tell before the head does.
    connected_in: Epoch,
    /// Whether its machine has taken one.
    has_knocked: bool,
    /// Whether it has, and this is a new or waking writable mount. Its programs, or the next mount's, could use a stalled steward's keys.
    may_wait: bool,
    /// Whether the log has said why it waits.
    has_explained: bool,
    /// The last term in which a call to the steward has come to nothing.
    failed_in: Epoch,
    /// The last term whose steward has refused one.
    refused_in: Epoch,
    /// How often the present steward has renewed the head since it was first heard of.
    renewals: u32,
    /// When this mount saw the renewal that showed the steward to be alive.
    revived_at: Moment,
}

/// One version of the head.
struct Sighting {
    current: Versioned,
    /// How old this version was when it was last read, by the store's clock.
    age: Option<Duration>,
    /// The earliest that this mount knew of it, whether from the store or the steward.
    first_seen: Moment,
    first_read: Moment,
    /// When this mount last had news of the head before, which bounds what `age` can truly be.
    followed: Option<Moment>,
}

impl Watch {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            began: now,
            sighting: None,
            is_store_failing: false,
            answering_since: Moment::default(),
            steward_seen_at: now,
            connected_at: None,
            connected_in: Epoch::default(),
            has_knocked: false,
            may_wait: false,
            has_explained: false,
            failed_in: Epoch::default(),
            refused_in: Epoch::default(),
            renewals: 0,
            revived_at: now,
        }
    }

    pub(super) fn began(&self) -> Moment {
        self.began
    }

    pub(super) fn current(&self) -> Option<&Versioned> {
        self.sighting.as_ref().map(|seen| &seen.current)
    }

    /// When the [current](Self::current) head was first known of.
    pub(super) fn first_seen(&self) -> Moment {
        self.sighting.as_ref().map_or(self.began, |seen| seen.first_seen)
    }

    pub(super) fn note_connection(&mut self, facts: &Facts) {
        if std::mem::replace(&mut self.connected_in, facts.epoch) < facts.epoch {
            self.connected_at = None;
        }
        self.connected_at.get_or_insert(facts.now);
    }

    pub(super) fn note_knock(&mut self, may_wait: bool) {
        (self.has_knocked, self.may_wait) = (true, may_wait);
        self.explain_wait();
    }

    fn explain_wait(&mut self) {
        if self.awaits_lone_steward() && !std::mem::replace(&mut self.has_explained, true) {
            tracing::warn!(
                "the volume's only machine has stalled, and may get up to 30 s to come back"
            );
        }
    }

    pub(super) fn note_failed_call(&mut self, epoch: Epoch) {
        self.failed_in = epoch;
    }

    pub(super) fn note_refusal(&mut self, epoch: Epoch) {
        self.refused_in = epoch;
    }

    pub(super) fn is_store_failing(&self) -> bool {
        self.is_store_failing
    }

    pub(super) fn note_failure(&mut self, error: &MountError) {
        if !std::mem::replace(&mut self.is_store_failing, true) {
            tracing::warn!("cannot read the head: {error}");
        }
    }

    pub(super) fn note_head(&mut self, facts: &Facts, current: Versioned, age: Option<Duration>) {
        let now = facts.now;
        if std::mem::take(&mut self.is_store_failing) {
            self.answering_since = now;
        }
        let last_read = self.sighting.as_ref().map(|old| old.first_read);
        let followed = last_read.max(facts.revision.map(|(_, heard_at)| heard_at));
        let mut seen = Sighting { current, age, first_seen: now, first_read: now, followed };
        match self.sighting.take() {
            Some(old) if old.current.version == seen.current.version => {
                seen = Sighting { age, ..old }
            }
            Some(old) if old.current.head.epoch == seen.current.head.epoch => {
                if !self.steward_is_alive() {
                    self.revived_at = now;
                }
                self.renewals += 1;
            }
            Some(_) => {
                (self.steward_seen_at, self.renewals, self.may_wait) = (now, 0, false);
                self.connected_at.take_if(|_| self.connected_in < seen.current.head.epoch);
            }
            None => {}
        }
        if let Some((_, heard_at)) = facts.revision.filter(|it| it.0 == seen.current.head.revision)
        {
            seen.first_seen = seen.first_seen.min(heard_at);
        }
        self.sighting = Some(seen);
        self.explain_wait();
    }

    /// How much longer than usual the steward may be silent, since whatever holds it up would hold up a successor too.
    /// `terms` is as in [`recovery_allowance`].
    pub(super) fn allowance(&self, facts: &Facts, terms: u32) -> Duration {
        let open = self.sighting.as_ref().filter(|it| it.current.head.epoch > self.refused_in);
        let Some(seen) = open else { return Duration::ZERO };
        let head = &seen.current.head;
        let for_starvation = match facts.allowance {
            Duration::ZERO => Duration::ZERO,
            own => own.max(head.long_read_lease().saturating_sub(READ_LEASE)),
        };
        let for_recovery = match facts.read_lease_max {
            Some((welcomed_in, _)) if welcomed_in == head.epoch => Duration::ZERO,
            _ => recovery_allowance(head.members.len(), terms),
        };
        for_starvation.max(for_recovery).max(seen.allowance_for_freeze(facts))
    }

    /// Why the mount at `address` should take over now, if it should.
    pub(super) fn grounds(
        &self,
        facts: &Facts,
        address: &str,
        reluctance: Duration,
        allowance: Duration,
    ) -> Option<Succession> {
        let (now, seen) = (facts.now, self.sighting.as_ref()?);
        let (head, age) = (&seen.current.head, seen.age(now));
        // The head's age may be that of an outage which has only just ended.
        let watched = now - seen.first_read.max(self.answering_since);
        if facts.is_errand && facts.is_mounting && head.steward.is_some() && watched < READ_LEASE {
            return None;
        }
        if age > LEASE && facts.is_mounting {
            return Some(Succession::Abandonment);
        }
        let Some(steward) = &head.steward else { return Some(Succession::Vacancy) };
        let awaits_successor = facts.epoch > head.epoch;
        let is_here = !facts.is_mounting || head.has_steward_in(facts.namespace);
        if steward.address == address && is_here && !awaits_successor {
            // The head names this mount's own address. So the steward was this mount, or a mount
            // that has died and whose port this one now has.
            return Some(if facts.is_mounting { Succession::Crash } else { Succession::Vacancy });
        }
        if facts.dead_steward == Some(steward.writer) && reluctance.is_zero() {
            return Some(Succession::Silence(steward.writer));
        }
        // Silence counts only while the store is answering, and this mount is running.
        let answering_since = self.answering_since.max(facts.awake_since);
        // A live steward renews the head briskly only while it has reason to: a listed mount is in
        // use or has gone silent, or a newcomer has asked to join. So a head that stands still
        // proves nothing until this mount has given it such a reason.
        // A mount that has slept waits no longer than an awake one, for a process that does not take its call. But it has kept no copies.
        let is_ignored = facts.has_woken
            && self.has_knocked
            && !self.steward_is_alive()
            && !self.awaits_lone_steward();
        let called_at = self.connected_at.or(is_ignored.then_some(self.steward_seen_at));
        let urged_since = self.wanting_since(facts).or(called_at);
        // A steward that is cut off from some mounts stops renewing so that one of those replaces
        // it. A mount that still hears the steward therefore waits a little longer.
        let deference = match facts.heard_at.is_some_and(|at| now - at < IDLE_HEARTBEAT) {
            // This mount has named a successor, which may not have heard of that if this mount is
            // cut off.
            _ if facts.is_leaving && awaits_successor => RESPITE,
            true => EXCHANGE,
            // So does one that has reached a successor, and waits for its recovery to end.
            false if self.has_reached_successor(facts) => HICCUP,
            false => Duration::ZERO,
        };
        let is_dead = match urged_since {
            Some(since) => {
                now - seen.first_seen.max(answering_since).max(since)
                    >= PATIENCE + deference + reluctance + allowance
            }
            // A renewal that is overdue is sent as soon as the store is back.
            None => {
                // A steward whose machine answers, or that has been seen at work, may only have stalled, and so it gets as
                // long as an idle one. If no other machine can have its last changes, it gets its lease.
                let has_vanished =
                    steward.is_brisk && !self.has_knocked && !self.steward_is_alive();
                let interval = match facts.is_errand {
                    false if has_vanished => {
                        (head.long_read_lease() + reluctance).min(IDLE_RENEWAL)
                    }
                    _ if self.awaits_lone_steward() => LEASE,
                    _ => IDLE_RENEWAL,
                };
                (now - seen.first_seen).max(age) >= interval + READ_LEASE
                    && now - answering_since >= READ_LEASE
            }
        };
        // A steward that has only just got the store back needs a moment to show it.
        (is_dead && now - seen.first_read >= HICCUP - TRIP).then_some(match urged_since {
            None if facts.is_mounting => Succession::Desertion,
            _ => Succession::Silence(steward.writer),
        })
    }

    fn awaits_lone_steward(&self) -> bool {
        self.may_wait && self.current().is_some_and(|it| has_no_distant_keeper(&it.head))
    }

    /// Since when a listed mount has been in use or unserved.
    fn wanting_since(&self, facts: &Facts) -> Option<Moment> {
        facts.identity.map(|_| facts.in_use_since.map_or(self.began, |since| since.min(self.began)))
    }

    /// The head, if it names the steward of `epoch` and that has shown no sign of life.
    pub(super) fn may_have_crashed(&self, epoch: Epoch) -> Option<&Versioned> {
        self.current().filter(|current| current.head.epoch == epoch && !self.steward_is_alive())
    }

    /// Whether the steward is alive, and has not taken a call for as long as a newcomer will try. Time alone does
    /// not show that, since either mount may be short of processors. So a call must have run its course.
    pub(super) fn steward_is_unreachable(&self, now: Moment) -> bool {
        // A steward that has only just come back gets the time that a call takes.
        let waited = (now - self.steward_seen_at).min((now - self.revived_at) * 2);
        // The steward counts as alive only just after a renewal, since it may have stopped again.
        let has_just_renewed =
            self.sighting.as_ref().is_some_and(|seen| now - seen.first_read < HEARTBEAT);
        self.steward_is_alive()
            && has_just_renewed
            && self.current().is_some_and(|current| current.head.epoch == self.failed_in)
            && self.connected_at.is_none()
            && waited > FIRST_CONTACT
    }

    /// Whether the steward has worked on while this mount could not reach it. One late swap is then no reason to
    /// take over, and suspend the rest.
    pub(super) fn is_cut_off(&self, facts: &Facts) -> bool {
        facts.identity.is_some()
            && facts.answered_at < self.steward_seen_at
            && self.steward_is_alive()
            && self.connected_at.is_none()
    }

    /// Whether that has lasted for too long to be a blip, and for all of this steward's term that this mount has seen.
    pub(super) fn is_shut_out(&self, facts: &Facts, allowance: Duration) -> bool {
        let since = self.steward_seen_at.max(facts.awake_since);
        self.is_cut_off(facts) && facts.now - since > EXCLUSION + allowance
    }

    /// For how long the head has stood, at least.
    pub(super) fn stood(&self, now: Moment) -> Duration {
        self.sighting.as_ref().map_or(Duration::ZERO, |it| (now - it.first_seen).max(it.age(now)))
    }

    /// For a read-only mount that has grounds to take over but cannot: whether the head has stood
    /// for so long that every writer's read lease has run out, and every writer has stored the
    /// changes that it made under that lease.
    ///
    /// A listed mount does not count the time for which it had no need of a renewal. So a short pause of an idle
    /// steward does not set it polling, however old the head was.
    pub(super) fn nobody_took_over(&self, facts: &Facts) -> bool {
        let now = facts.now;
        let read_lease = |seen: &Sighting| seen.current.head.long_read_lease().max(READ_LEASE);
        self.sighting.as_ref().is_some_and(|seen| self.stood(now) > read_lease(seen) + FLUSH)
            && self.wanting_since(facts).is_none_or(|since| now - since > POLLING_PATIENCE)
    }

    /// For a read-only mount: whether the steward answers heartbeats, but has for a long time
    /// swapped the head too slowly to have any read lease left to give.
    pub(super) fn steward_gives_no_read_lease(&self, facts: &Facts) -> bool {
        let is_answering = facts.heard_at.is_some() && facts.now - facts.answered_at < RESPITE;
        let has_long_one = facts.now < facts.read_lease_end
            && self.current().is_some_and(|current| current.head.long_read_lease_ms > 0);
        is_answering && !has_long_one && facts.now - self.began > 2 * (READ_LEASE + FLUSH)
    }

    /// For a read-only mount that has been served before: whether the steward has taken its call, but is too slow
    /// with the store to welcome it.
    pub(super) fn welcome_is_overdue(&self, facts: &Facts) -> bool {
        let patience = 2 * (READ_LEASE + FLUSH);
        // Each renewal during a long recovery ends its polling, and it then does not wait for as long again.
        let of_link = if self.has_reached_successor(facts) { patience / 2 } else { patience };
        !facts.is_mounting
            && facts.heard_at.is_none()
            && facts.now - facts.answered_at > patience
            && self.connected_at.is_some_and(|at| facts.now - at > of_link)
    }

    fn has_reached_successor(&self, facts: &Facts) -> bool {
        let is_successor = facts.read_lease_max.is_some_and(|(epoch, _)| epoch < facts.epoch);
        is_successor && self.connected_at.is_some()
    }

    /// One renewal proves nothing: a steward may die with a swap on its way.
    fn steward_is_alive(&self) -> bool {
        self.renewals >= 2
    }
}

/// Whether `head` lists no mount on another machine that could bring its steward's second copies to a successor.
fn has_no_distant_keeper(head: &Head) -> bool {
    let Some(steward) = &head.steward else { return false };
    let mut writers = head.live_members().filter(|member| !member.is_read_only);
    writers.all(|member| machine_of(&member.address) == machine_of(&steward.address))
}

impl Sighting {
    /// If the head has stood throughout this mount's freeze, all were frozen, and the rest may be about to wake. Going on without
    /// a change's maker and its keeper could lapse them. So they are waited for, while their write leases last.
    fn allowance_for_freeze(&self, facts: &Facts) -> Duration {
        let Some(freeze) = &facts.freeze else { return Duration::ZERO };
        let length = freeze.end - freeze.start;
        let has_stood = self.age.is_some_and(|age| age + 2 * AGE_ERROR >= facts.now - freeze.start);
        match has_stood && facts.answered_at < freeze.end {
            true => (length * 3 / 2).min(LEASE.saturating_sub(length)),
            false => Duration::ZERO,
        }
    }

    /// The head's age by the store's clock, but no more than this mount has seen for itself. If a
    /// store whose clocks disagree were simply believed, mounts would depose each other for ever.
    fn age(&self, now: Moment) -> Duration {
        let age = self.age.unwrap_or_default().saturating_sub(AGE_ERROR);
        self.followed.map_or(age, |followed| age.min(now - followed))
    }
}
