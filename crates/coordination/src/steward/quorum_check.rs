//! Checking that the steward is not itself the one that is cut off, before it renews the head or
//! suspends a mount.
//!
//! A steward does either only when it has just heard from half of the mounts. Otherwise it *stands
//! aside*: it stops renewing for long enough to be replaced, and carries on if nobody replaces it.
//! Safety does not rest on this check.

use std::time::Duration;

use tarn_host::Moment;

use super::job::{Actions, Job, Running};
use super::peer::Peer;
use super::peers::Peers;
use super::renewal::Renewal;
use crate::election::Succession;
use crate::message::{Message, ToMount};
use crate::timing;

#[derive(Default)]
pub(super) struct QuorumCheck {
    confirmed_at: Option<Moment>,
    /// When the steward sent a roll call that too few mounts have answered.
    called_at: Option<Moment>,
    /// When a read of the head last failed. No mount can replace the steward while the store is
    /// down, so standing aside counts only from then.
    store_failed_at: Moment,
    looked_at: Moment,
    look: Option<Running>,
}

/// What the check must know of the rest of the steward.
#[derive(Clone, Copy)]
pub(super) struct Situation {
    pub(super) now: Moment,
    pub(super) succession: Succession,
    pub(super) is_recovering: bool,
    /// Whether this is the first recovery since a steward last served this mount.
    pub(super) is_first_successor: bool,
    /// Whether the steward's own mount is stuck while others are waiting.
    pub(super) holds_others_up: bool,
    /// As in [`super::fitness::Fitness`].
    pub(super) has_bad_links: bool,
    /// How much longer than usual the others take to replace it.
    pub(super) allowance: Duration,
}

impl QuorumCheck {
    pub(super) fn is_in_doubt(&self) -> bool {
        self.called_at.is_some()
    }

    pub(super) fn is_answer_late(&self, now: Moment) -> bool {
        self.called_at.is_some_and(|at| now - at > timing::MOMENT)
    }

    /// Whether the steward may renew the head or suspend a mount now. If it has not heard from
    /// enough mounts lately, this sends a roll call, and may be true in a moment.
    pub(super) fn has_quorum(&mut self, situation: Situation, peers: &mut Peers) -> bool {
        let Situation { now, succession, holds_others_up, .. } = situation;
        if let Some(called_at) = self.called_at {
            // If the steward's own mount is stuck and only read-only mounts are left, the steward
            // goes on standing aside. They cannot take over, but they can read the lanes for as
            // long as the head is unchanged.
            let is_in_the_way = holds_others_up && peers.rivals(succession).next().is_none();
            let stood_aside = self.looked_at - called_at.max(self.store_failed_at);
            return stood_aside > situation.abstention(peers) && !is_in_the_way;
        }
        let has_quorum = self.confirmed_at.is_some_and(|at| now - at < timing::MOMENT)
            || situation.has_support_since(now, peers);
        match has_quorum {
            true => peers.supported_at = now,
            false => self.call_roll(situation, peers),
        }
        has_quorum
    }

    pub(super) fn advance(
        &mut self,
        situation: Situation,
        peers: &mut Peers,
        renewal: &mut Renewal,
        actions: &mut Actions,
    ) {
        let Some(called_at) = self.called_at else { return };
        let (now, abstention) = (situation.now, situation.abstention(peers));
        let waited = now - called_at;
        if self.look.is_none() && waited > timing::MOMENT {
            // While the steward stands aside it keeps reading the head, to learn whether it has
            // been replaced.
            self.look = Some(actions.start_after(2 * timing::MOMENT, Job::Look));
        }
        if situation.has_support_since(called_at, peers) {
            *self = Self { confirmed_at: Some(now), ..Self::default() };
            peers.supported_at = now;
            if (timing::HICCUP..abstention).contains(&waited) {
                // When a partition heals, some mounts are heard before the rest, so the rest get
                // their full grace from now.
                renewal.restart_graces(now);
            } else if (timing::LATENESS..abstention).contains(&waited) {
                // Brief cuts of the steward must not add up to another mount's grace.
                let demands = peers.iter_mut().flat_map(|peer| peer.demands.values_mut());
                demands.for_each(|since| *since = now.min(*since + waited));
            }
        } else if waited > abstention + timing::RENEWAL && situation.holds_others_up {
            // A steward whose own mount is stuck cannot simply carry on. It asks again, since a
            // mount that can take over may have joined meanwhile.
            self.call_roll(situation, peers);
        }
    }

    /// Takes in a read of the head that either failed, or still named this steward.
    pub(super) fn looked(&mut self, now: Moment, succeeded: bool) {
        self.look = None;
        match succeeded {
            true => self.looked_at = now,
            false => self.store_failed_at = now,
        }
    }

    fn call_roll(&mut self, situation: Situation, peers: &mut Peers) {
        if situation.holds_others_up {
            tracing::warn!("the steward stands aside, since its own mount is stuck");
        }
        self.called_at = Some(situation.now);
        let rivals = peers.rivals(situation.succession).map(|peer| peer.record.writer);
        for writer in rivals.collect::<Vec<_>>() {
            if let Some(link) = &mut peers[writer].link {
                link.outgoing.send(ToMount::RollCall.encode());
            }
        }
    }
}

impl Situation {
    fn has_support_since(self, since: Moment, peers: &Peers) -> bool {
        let supports = |peer: &&Peer| {
            since - peer.heard_at < timing::MOMENT
                && peer.heartbeat.is_none_or(|(heartbeat, _)| heartbeat.hears_steward)
        };
        let rivals = peers.rivals(self.succession).count();
        let supporters = peers.rivals(self.succession).filter(supports).count();
        // During a recovery, mounts that have asked to resume count as support. They cannot be
        // welcomed yet, and may be the only mounts that are still alive.
        let resuming = peers.others().filter(|peer| peer.resumption.is_some());
        let supporters = supporters + if self.is_recovering { resuming.count() } else { 0 };
        let needed = match (self.is_recovering, self.succession) {
            // The steward counts itself, and wins a tie.
            (false, _) => rivals / 2,
            // The listed mounts let the head stand for seconds without taking over, so the steward
            // does not wait for their support.
            (true, Succession::Desertion | Succession::Abandonment) => 0,
            // Whichever mount is quickest takes over, and it may be cut off from the majority.
            (true, _) if self.is_first_successor => rivals / 2,
            // After that one supporter is enough. If most mounts have died, the survivors would
            // otherwise keep standing aside for each other.
            (true, _) => (rivals / 2).min(1),
        };
        supporters >= needed && !self.holds_others_up && !self.has_bad_links
    }

    /// How long the steward must stand aside for another mount to notice.
    fn abstention(self, peers: &Peers) -> Duration {
        let are_alert = self.is_recovering || peers.rivals(self.succession).all(Peer::is_in_use);
        self.allowance + if are_alert { timing::ABSTENTION } else { timing::IDLE_ABSTENTION }
    }
}
