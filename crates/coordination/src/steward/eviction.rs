//! The first half of a suspension: deciding that a writer is silent, and sealing its lane.
//!
//! The steward *summons* a writer that has no link, by dialling it. It *evicts* one that is gone, or
//! that leaves a [`Demand`] unanswered for too long. `suspension.rs` has what happens afterwards.

use std::time::Duration;

use tarn_chunks::ReadError;
use tarn_format::{LaneEnd, Member, WriterId};
use tarn_host::Moment;

use super::job::{Job, Summoned};
use super::peer::{Demand, Peer, Standing, Survey};
use super::receipts::Receipts;
use super::vacated::Vacated;
use super::{End, Steward};
use crate::election::Succession;
use crate::lane::Slots;
use crate::message::{Stored, ToMount};
use crate::timing;

impl Steward {
    /// Tells an absent writer where to join, and finds out whether it is there at all.
    pub(super) fn summon(&mut self, writer: WriterId, delay: Duration) {
        let Member { address, namespace, .. } = self.peers[writer].record.clone();
        let job = match self.peers[writer].is_long_silent || self.peers[writer].is_unreached {
            true => Job::Knock { writer, address, namespace },
            false => Job::Summon { writer, address, namespace },
        };
        let job = self.actions.start_after(delay, job);
        let now = self.now;
        self.peers[writer].job = Some(job);
        self.peers[writer].demand(Demand::Join, now);
    }

    pub(super) fn handle_summoned(&mut self, writer: WriterId, outcome: Summoned) {
        let Some(peer) = self.peers.get_mut(writer) else { return };
        if matches!(outcome, Summoned::Reachable) {
            // If its process has been stopped for longer than a lease, it finds that out by itself.
            return (peer.is_long_silent, peer.is_unreached, peer.job) = (false, false, None);
        }
        peer.seems_dead = matches!(outcome, Summoned::Died);
        peer.is_disowned = matches!(outcome, Summoned::Gone);
        // A mount that has joined this steward may only have missed its welcome, and not know its id. And any steward
        // but a newcomer hears from a dead mount's sentinel, so it need not stake locks on what its machine seems to show.
        peer.is_dead |= peer.last_join == 0
            && (peer.is_disowned || (peer.seems_dead && self.succession.is_by_a_newcomer()));
        // A closed port is probably a dead mount, but may be a firewall that has cut us off.
        let is_gone = !matches!(outcome, Summoned::Coming);
        match (peer.standing, outcome) {
            (Standing::Suspended, _) if peer.is_gone != is_gone => {
                peer.is_gone = is_gone;
                self.broadcast_roster();
            }
            // The summons may have reached the mount before it noticed that its old link had ended,
            // or before the welcome that was sent on that link. So it is summoned again in a
            // moment.
            (Standing::Absent, Summoned::Coming) => {
                (peer.heard_at, peer.is_gone, peer.is_coming) = (self.now, false, true);
                self.recovery.iter_mut().for_each(|it| it.last_answered_at = Some(self.now));
                self.summon(writer, timing::HICCUP);
            }
            (Standing::Absent, Summoned::Gone) if peer.accounted_for => {
                peer.is_gone = true;
                self.summon(writer, timing::HICCUP);
            }
            (Standing::Absent, Summoned::Refused | Summoned::Died) if !peer.is_presumed_dead => {
                peer.is_gone = true;
                self.summon(writer, timing::HICCUP);
            }
            (Standing::Absent, _) => {
                peer.is_gone = true;
                let is_old = self.succession == Succession::Abandonment;
                self.seal(writer, if is_old { "its lease ran out long ago" } else { "it is gone" });
            }
            _ => {}
        }
    }

    /// Seals a writer that has left a demand unanswered for too long. Its silence counts only while
    /// the store is answering the steward, since a fault that cuts off both is probably the
    /// steward's own network.
    pub(super) fn evict_if_overdue(&mut self, writer: WriterId) {
        let reason = self.reason_to_evict(writer);
        let receipts = self.peers[writer].link.as_ref().map(|link| &link.receipts);
        match reason {
            Some(reason) if receipts.is_none_or(Receipts::stop) => self.seal(writer, reason),
            Some(_) => tracing::debug!(%writer, "a seal waits for copies that have been answered"),
            None => receipts.into_iter().for_each(Receipts::resume),
        }
    }

    fn reason_to_evict(&mut self, writer: WriterId) -> Option<&'static str> {
        if self.dials_and_does_not_answer(writer) {
            return Some("it joined again, and still did not give back a lease");
        }
        let peer = &self.peers[writer];
        // With fewer, the quorum check asks nobody, and so would not show that this steward is cut off.
        let has_witness = || self.peers.rivals(self.succession).count() >= 2;
        let grace = match (&self.recovery, self.succession) {
            _ if peer.is_unreached => timing::KNOCK,
            (Some(recovery), Succession::Silence(silent))
                if !peer.accounted_for
                    && !peer.is_coming
                    && (writer == silent || has_witness()) =>
            {
                recovery.grace(writer == silent)
            }
            (Some(recovery), _) if !peer.accounted_for && recovery.relieved == Some(writer) => {
                timing::HICCUP
            }
            // It has answered its summons, and so gets the time that a join takes on a sound link.
            (Some(recovery), Succession::Silence(silent))
                if !peer.accounted_for && writer == silent =>
            {
                (recovery.grace(true) + timing::HICCUP).min(timing::GRACE)
            }
            _ => timing::GRACE,
        } + self.renewal.slowness();
        let grace = grace.saturating_sub(self.allowance_used_by(peer));
        let waited = |since| self.renewal.waited(self.now, since);
        // A mount that has been silent for a whole grace already, though nothing was asked of it, does not get another.
        let has_had_grace =
            peer.accounted_for && waited(peer.heard_at) > grace + timing::IDLE_HEARTBEAT;
        let grace = if has_had_grace { timing::EXCHANGE } else { grace };
        let overdue = peer.demands.iter().find(|(_, since)| waited(**since) > grace);
        let reason = match overdue {
            Some((demand, _)) => demand.neglect(),
            None if waited(peer.heard_at) > timing::LEASE => "its lease has run out",
            None => return None,
        };
        self.may_blame().then_some(reason)
    }

    /// How much of the allowance for starved mounts a silent predecessor has had before it was replaced.
    fn allowance_used_by(&self, peer: &Peer) -> Duration {
        let is_predecessor = self.succession == Succession::Silence(peer.record.writer);
        let is_silent = is_predecessor && !peer.accounted_for && !peer.is_coming;
        let recovery = self.recovery.as_ref().filter(|_| is_silent);
        recovery.map_or(Duration::ZERO, |it| it.delay().min(self.renewal.allowance()))
    }

    /// Each join restarts a mount's grace. So one that has joined with a recall unanswered gets less, unless this steward
    /// may have been cut off since.
    fn dials_and_does_not_answer(&mut self, writer: WriterId) -> bool {
        let peer = &self.peers[writer];
        let arrears = peer.in_arrears_since.zip(peer.recalled_at()).filter(|_| !peer.is_yielding);
        let Some((first_joined, recalled)) = arrears else { return false };
        let has_had =
            |time, since| self.renewal.watched(self.now, since) > time + self.renewal.allowance();
        let heard = &self.peers.heard_throughout;
        let was_in_reach = heard.end - heard.start.max(recalled) > timing::KNOCK
            || self.peers.rivals(self.succession).next().is_none();
        has_had(timing::HICCUP, recalled)
            && (was_in_reach || (has_had(timing::GRACE, first_joined) && self.may_blame()))
    }

    /// The others need not wait for a mount that has lapsed, or whose sentinel has dropped its pages, to fall silent.
    /// Nor need they wait for its read lease.
    pub(super) fn handle_death(&mut self, writer: WriterId) {
        let is_host = self.peers.is_host(writer);
        if let Some(peer) = self.peers.get_mut(writer).filter(|_| !is_host) {
            (peer.is_dead, peer.is_gone, peer.valid_until) = (true, true, Moment::default());
            self.rounds.excuse(writer);
            self.strays.note_death(writer);
        }
    }

    /// A clone of a machine has its boot id. So this is believed only of a writer that has also closed its port, and
    /// left the volume to a newcomer.
    pub(super) fn handle_missing(&mut self, writer: WriterId) {
        if let Some(peer) = self.peers.get_mut(writer).filter(|peer| peer.last_join == 0) {
            peer.is_dead |=
                self.succession.is_by_a_newcomer() && (peer.is_gone || peer.is_said_gone);
        }
    }

    pub(super) fn seal(&mut self, writer: WriterId, reason: &str) {
        tracing::info!(%writer, "suspending a mount: {reason}");
        self.evictions.note(self.now, &self.peers[writer].record, reason);
        self.offer_kept(writer);
        self.note_vacated(writer);
        if !self.may_take_back(&self.peers[writer]) {
            self.peers[writer].send(&ToMount::Suspended);
        }
        let peer = &mut self.peers[writer];
        peer.standing = Standing::Sealing;
        peer.link = None;
        peer.demands.clear();
        let seat = peer.record.seat;
        self.table.cancel_requests(seat);
        self.has_new_roster = true;
        self.read_lane(writer, Duration::ZERO);
    }

    fn note_vacated(&mut self, writer: WriterId) {
        let peer = &self.peers[writer];
        let mut vacated = match peer.accounted_for {
            // A burst begins with changes that wait for this steward, so an idle mount can have lost none.
            true => Vacated::new(self.table.exclusive_keys_of(peer.record.seat), peer.is_in_use()),
            false => Vacated::of_everything(),
        };
        // A closed port may be a firewall's, with the burst that it has cut off behind it.
        vacated.is_spared &= peer.may_store && !peer.is_dead && !peer.is_long_silent;
        self.table.vacated.insert(peer.record.seat, vacated);
    }

    /// Starts reading the lane of a writer that will probably have to be sealed, so that the other
    /// mounts do not have to wait for those reads afterwards.
    pub(super) fn survey_lane(&mut self, writer: WriterId, delay: Duration) {
        let first = self.ledger.watermark(writer).slot + 1;
        let job = self.actions.start_after(delay, Job::SurveyLane { writer, first });
        self.peers[writer].survey = Survey::Running(job);
    }

    pub(super) fn handle_lane_surveyed(&mut self, writer: WriterId, slots: Option<Slots>) {
        let Some(peer) = self.peers.get_mut(writer) else { return };
        if matches!(peer.survey, Survey::Running(_)) {
            peer.survey = slots.map_or(Survey::None, Survey::Found);
            if peer.standing == Standing::Sealing {
                self.read_lane(writer, Duration::ZERO);
            }
        }
    }

    /// Reads what is unknown of a lane, sealing it unless it has already ended.
    pub(super) fn read_lane(&mut self, writer: WriterId, delay: Duration) {
        let first = self.ledger.watermark(writer).slot + 1;
        let peer = &mut self.peers[writer];
        let surveyed = match std::mem::replace(&mut peer.survey, Survey::None) {
            Survey::Found(slots) => Some(slots),
            // A survey is waited for, unless its mount was found to be gone as soon as it began.
            running @ Survey::Running(_) if !peer.is_gone => {
                return (peer.survey, peer.job) = (running, None);
            }
            _ => None,
        };
        let job = Job::ReadLane { writer, first, end: peer.record.end, surveyed };
        self.peers[writer].job = Some(self.actions.start_after(delay, job));
    }

    pub(super) fn handle_lane_read(
        &mut self,
        writer: WriterId,
        slots: Result<Vec<Stored>, ReadError>,
    ) -> Result<(), End> {
        let peer = &mut self.peers[writer];
        if peer.is_live() || peer.last_slots.is_some() {
            // This is from an eviction that has been given up.
            return Ok(());
        }
        let slots = match slots {
            Ok(slots) => slots,
            Err(error) => {
                tracing::error!(%writer, "cannot read a lane, and will keep trying: {error}");
                peer.has_unreadable_lane = true;
                self.read_lane(writer, timing::RESPITE);
                return Ok(());
            }
        };
        if self.peers[writer].standing != Standing::Sealing {
            return self.account_for(writer, slots);
        }
        // A seal has no effect until the head records it, since until then a successor would take
        // the writer back. So the writer's keys do not move yet, and segments that it may not know
        // to have landed are not published yet.
        let revision = self.renewal.record_promptly();
        if self.recovery.is_some() && self.peers[writer].valid_until > Moment::default() {
            tracing::debug!(%writer, "writes must wait for a sealed mount's read lease");
            self.strays.add(writer);
            self.peers[writer].valid_until = Moment::default();
        }
        let last_slot = slots.last().map_or(self.ledger.watermark(writer).slot, |last| last.slot);
        let peer = &mut self.peers[writer];
        peer.record.end = Some(LaneEnd { last_slot, sealed: true });
        peer.standing = Standing::Sealed;
        peer.recorded_in = revision;
        peer.last_slots = Some(slots);
        Ok(())
    }

    /// Takes in the rest of a lane whose end the head records.
    pub(super) fn account_for(&mut self, writer: WriterId, slots: Vec<Stored>) -> Result<(), End> {
        let peer = &mut self.peers[writer];
        (peer.accounted_for, peer.job) = (true, None);
        self.take_slots(writer, slots)
    }
}
