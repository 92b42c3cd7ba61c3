//! When the steward renews the head, what it writes there, and when it may act against another mount.

use std::time::Duration;

use tarn_format::{Epoch, Head, Millis, WriterId};

use super::peer::{Peer, Standing};
use super::quorum_check::Situation;
use super::recovery::Recovery;
use super::{End, Steward};
use crate::head::Swap;
use crate::timing;

impl Steward {
    /// Whether any mount needs a read lease of the usual length, or might take a still head for a dead steward.
    pub(super) fn wants_authority(&self) -> bool {
        self.has_business() || !self.is_quiet() && self.peers.iter().any(Peer::is_in_use)
    }

    /// Whether it has more to see to than read leases.
    pub(super) fn has_business(&self) -> bool {
        self.recovery.is_some()
            || self.retirement.is_some()
            || !self.lobby.is_empty()
            || self.turned_away_at.is_some_and(|at| self.now - at < timing::LINGER)
            || self.peers.iter().any(|peer| {
                peer.standing == Standing::Joined
                    || peer.is_silent(self.now)
                    || peer.is_stuck
                    || !peer.demands.is_empty()
                    || peer.is_out_of_touch()
            })
    }

    pub(super) fn advance_renewal(&mut self) {
        self.advance_polling_setting();
        self.advance_quiet();
        let is_brisk = self.renewal.head().steward.as_ref().is_some_and(|it| it.is_brisk);
        let lacks_read_leases =
            !self.renewal.allows_quiet() && self.peers.iter().any(Peer::is_in_use);
        let interval = if is_brisk || lacks_read_leases || self.wants_authority() {
            timing::RENEWAL
        } else {
            timing::IDLE_RENEWAL
        };
        if self.renewal.is_due(self.now, interval) && !self.is_closing_volume() && self.has_quorum()
        {
            self.renewal.swap(self.now, self.next_head(), &mut self.actions);
        }
    }

    pub(super) fn next_head(&self) -> Head {
        let is_sealed = self
            .peers
            .iter()
            .any(|it| it.standing == Standing::Sealed && self.now < it.valid_until);
        let mut head = Head {
            level: self.level,
            no_polling: self.polling.next,
            next_writer: self.next_writer,
            members: self.peers.iter().map(|peer| peer.record.clone()).collect(),
            stray_read_lease: is_sealed || self.strays.may_answer(self.now),
            manifest: self.chores.manifest().clone(),
            garbage: self.chores.garbage.all(),
            stranded: self.chores.stranded.clone(),
            history: Some(Box::new(self.chores.thinning.history.clone())),
            testimony: self.testimony(),
            expulsions: Some(self.expulsions.clone()).filter(|expulsions| !expulsions.is_empty()),
            long_read_lease_ms: self
                .renewal
                .long_read_lease_ms(self.now, self.wants_quiet_read_leases()),
            ..self.renewal.head().clone()
        };
        head.add_probed(self.probed.iter().copied());
        head.unanswered_at = match self.renewal.head().has_suspended_writers() {
            // Their leases may last until they leave the head. The swap brings this down to the store's clock.
            true => Some(Millis::MAX),
            false => head.unanswered_at.max(self.unanswered_at),
        };
        if let Some(steward) = &mut head.steward {
            steward.writer = self.peers.host.unwrap_or_default();
            steward.is_brisk = self.wants_authority();
        }
        head
    }

    pub(super) fn handle_swapped(&mut self, swap: Swap) -> Result<(), End> {
        let (current, sent) = match swap {
            Swap::Won { current, sent } => (*current, sent),
            Swap::Lost(_) => return Err(End::Deposed),
            Swap::Refused(why) => return Err(End::Refused(why)),
        };
        let stood_aside = self.recovery.is_some() && self.quorum_check.is_in_doubt();
        self.allow_for_polling();
        self.renewal.won(self.now, current, sent, stood_aside);
        self.with_chores(|chores, context| chores.publish_committed_index(context));
        self.peers.writers().into_iter().for_each(|writer| self.answer_heartbeat(writer));
        Ok(())
    }

    pub(super) fn handle_look(&mut self, epoch: Option<Epoch>) -> Result<(), End> {
        if epoch.is_some_and(|epoch| epoch > self.renewal.head().epoch) {
            return Err(End::Deposed);
        }
        self.quorum_check.looked(self.now, epoch.is_some());
        Ok(())
    }

    pub(super) fn answer_heartbeat(&mut self, writer: WriterId) {
        let may_read = !self.is_waiting_out_read_only_mounts() || self.peers.is_host(writer);
        let is_quiet = self.is_quiet();
        self.renewal.answer_heartbeat(self.now, &mut self.peers[writer], may_read, is_quiet);
    }

    /// Whether the steward may suspend a silent mount. It may only if its own last renewal is
    /// recent, and it is not itself the one that is cut off.
    pub(super) fn may_blame(&mut self) -> bool {
        self.renewal.is_recent(self.now) && self.has_quorum()
    }

    pub(super) fn advance_quorum_check(&mut self) {
        if let Some(recovery) = &mut self.recovery {
            recovery.has_been_in_doubt |= self.quorum_check.is_answer_late(self.now);
        }
        let situation = self.situation();
        self.quorum_check.advance(situation, &mut self.peers, &mut self.renewal, &mut self.actions);
    }

    fn has_quorum(&mut self) -> bool {
        self.quorum_check.has_quorum(self.situation(), &mut self.peers)
    }

    fn situation(&self) -> Situation {
        let for_recovery = self.recovery.as_ref().map_or(Duration::ZERO, |it| it.allowance);
        Situation {
            now: self.now,
            succession: self.succession,
            is_recovering: self.recovery.is_some(),
            is_first_successor: self.recovery.as_ref().is_some_and(|it| it.is_first_successor),
            holds_others_up: self.holds_others_up(),
            has_bad_links: self.fitness.has_bad_links(),
            allowance: for_recovery.max(self.renewal.allowance()),
        }
    }

    /// Whether the steward's own mount is stuck while others are waiting. A steward cannot seal its
    /// own mount, so it must let a successor do that.
    pub(super) fn holds_others_up(&self) -> bool {
        // A steward that cannot reach the fast log cannot finish its recovery, and cannot name a
        // successor until it has.
        if self.recovery.is_some() && self.is_cut_off_from_log {
            return true;
        }
        // Nor should one that finds the log slow keep a newcomer waiting. It gives way to no earlier mount, or on a
        // log that is slow for everybody the office would go round, and no recovery would end.
        let is_newcomer = |recovery: &Recovery, peer: &Peer| {
            peer.record.writer >= recovery.first_newcomer && peer.may_store && peer.link.is_some()
        };
        if let Some(recovery) = self.recovery.as_ref().filter(|_| self.is_log_swamped)
            && self.renewal.watched(self.now, recovery.began) > timing::HOST_GRACE
            && self.peers.others().any(|peer| is_newcomer(recovery, peer))
        {
            return true;
        }
        let Some(host) = self.peers.host.and_then(|host| self.peers.get(host)) else {
            return false;
        };
        let allowance = self.renewal.allowance();
        let waited = |since| self.renewal.watched(self.now, since).saturating_sub(allowance);
        let is_stuck = match host.standing {
            // Until the steward's own mount has joined, no mount is served, so that wait counts
            // too.
            Standing::Absent => waited(host.heard_at) > timing::HOST_GRACE,
            // It stores every mount's batches, so under load it is the first to fall behind, as its successor would be.
            _ if self.is_busy() && !host.is_stuck && waited(host.heard_at) <= timing::GRACE => {
                host.demands.values().any(|since| waited(*since) > timing::ALLOWANCE_MAX)
            }
            _ => host.demands.values().any(|since| waited(*since) > timing::HOST_GRACE),
        };
        let has_read_only_mounts =
            self.peers.others().any(|peer| peer.is_live() && !peer.may_store);
        if self.peers.rivals(self.succession).next().is_some() {
            return is_stuck;
        }
        // Read-only mounts also wait for what is on offer, and nobody else can store that. Nor can this mount
        // once its write lease has run out, so the steward then renews that.
        let is_lane_stuck = || {
            self.offers.oldest().is_some_and(|it| waited(it) > 2 * timing::HOST_GRACE)
                && self.now < self.renewal.renewed_at() + timing::LEASE
        };
        has_read_only_mounts && (is_stuck || is_lane_stuck())
    }
}
