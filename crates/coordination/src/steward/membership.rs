//! Moving each listed writer from one [`Standing`] to the next.

use std::time::Duration;

use tarn_format::{LaneEnd, WriterId};
use tarn_host::Moment;

use super::peer::{Peer, Standing};
use super::recovery::Recovery;
use super::{End, Steward};
use crate::election::Succession;
use crate::message::ToMount;
use crate::timing;

/// Further welcomes wait for the next review once so many batches have been sent, so that a crowd does not stall the steward.
const WELCOMED_BATCHES_MAX: usize = 20_000;

impl Steward {
    /// Every listed writer must now join, and say which leases it holds, or be sealed.
    pub(super) fn begin_recovery(&mut self) {
        let succession = self.succession;
        let is_deserted = matches!(succession, Succession::Desertion | Succession::Abandonment);
        for member in self.renewal.head().members.clone() {
            let (writer, end) = (member.writer, member.end);
            self.ledger.admit(&member);
            let mut peer = Peer::new(member, self.now);
            peer.valid_until = self.inherited_read_lease;
            let is_predecessor =
                matches!(succession, Succession::Silence(silent) if silent == writer);
            peer.is_presumed_dead = is_predecessor || succession.is_by_a_newcomer();
            peer.is_long_silent = succession == Succession::Abandonment;
            peer.is_unreached = is_deserted && end.is_none() && !self.peers.is_host(writer);
            self.peers.insert(peer);
            if let Some(end) = end {
                self.peers[writer].standing =
                    if end.sealed { Standing::Suspended } else { Standing::Ended };
                self.peers[writer].valid_until = Moment::default();
                self.read_lane(writer, Duration::ZERO);
            } else if is_predecessor || self.peers[writer].is_unreached {
                self.survey_lane(writer, Duration::ZERO);
            } else if !self.peers.is_host(writer) && matches!(succession, Succession::Silence(_)) {
                self.survey_lane(writer, timing::EXCHANGE);
            }
        }
        self.hear_testimony();
        self.enforce_expulsions();
    }

    /// Ends the recovery once every lane is known.
    fn advance_recovery(&mut self) -> Result<(), End> {
        let is_complete = self.peers.iter().all(|peer| peer.accounted_for);
        if let Some(mut recovery) = self.recovery.take_if(|_| is_complete) {
            tracing::debug!(batches = recovery.durable.len(), "every lane is accounted for");
            recovery.publish(&mut self.ledger)?;
            self.chores.note_recovered(&self.ledger);
            let Recovery { changes_quota, offers, memoirs, .. } = recovery;
            // The last steward may not have heard of that.
            if !changes_quota {
                self.read_memoirs(&memoirs);
            }
            offers.into_iter().for_each(|(writer, offers)| self.take_offers(writer, offers));
            if self.renewal.head().log.is_some() {
                // Nobody knows how old this tail is, and one short term may follow another.
                self.chores.hasten_checkpoint();
            }
            if self.traffic.shares_lane() {
                // Busy mounts have a backlog after a recovery, so they get a moment without a
                // checkpoint competing for the store.
                self.chores.put_off_checkpointing(self.now + timing::RESPITE);
            }
        }
        Ok(())
    }

    pub(super) fn handle_disconnection(&mut self, writer: WriterId) {
        tracing::debug!(%writer, "a mount's link broke");
        self.offer_kept(writer);
        let peer = &mut self.peers[writer];
        peer.link = None;
        peer.standing = Standing::Absent;
        let seat = peer.record.seat;
        self.table.cancel_requests(seat);
    }

    /// A mount that leaves has nothing undurable and will acknowledge nothing more, so its lane
    /// needs no seal: a PUT that lands late can only be a spare copy.
    pub(super) fn handle_leave(&mut self, writer: WriterId) {
        let last_slot = self.ledger.watermark(writer).slot;
        let peer = &mut self.peers[writer];
        peer.send(&ToMount::Goodbye);
        peer.record.end = Some(LaneEnd { last_slot, sealed: false });
        self.renewal.record_in_time();
        let had_distant_writer = self.has_distant_writer();
        self.end_membership(writer, Standing::Ended);
        // Only the head tells a newcomer that no other machine has this one's changes.
        if had_distant_writer
            && !self.has_distant_writer()
            && self.peers.iter().any(Peer::is_in_use)
        {
            self.renewal.record_promptly();
        }
    }

    pub(super) fn advance_membership(&mut self) -> Result<(), End> {
        self.register_newcomers()?;
        let revision = self.renewal.head().revision;
        let recorded = self.peers.iter_mut().filter(|peer| peer.recorded_in <= revision);
        let sealed: Vec<_> = recorded
            .filter_map(|peer| Some((peer.record.writer, peer.last_slots.take()?)))
            .collect();
        sealed.into_iter().try_for_each(|(writer, slots)| self.account_for(writer, slots))?;
        self.advance_recovery()?;
        self.advance_giving_up();
        self.peers.question_the_stuck(self.now);
        self.holders.advance(&mut self.peers);
        let has_strays = self.strays.may_answer(self.now);
        if std::mem::replace(&mut self.has_strays, has_strays) != has_strays {
            self.broadcast_roster();
        }
        let mut batches = 0;
        for writer in self.peers.writers() {
            let peer = &self.peers[writer];
            let is_recorded = peer.recorded_in <= revision;
            match peer.standing {
                Standing::Joined if batches > WELCOMED_BATCHES_MAX => {}
                Standing::Joined if is_recorded && self.recovery.is_none() => {
                    batches += self.welcome(writer)
                }
                Standing::Sealed if is_recorded && self.now >= peer.valid_until => {
                    self.end_membership(writer, Standing::Suspended)
                }
                Standing::Suspended if peer.must_be_summoned() => {
                    self.summon(writer, Duration::ZERO)
                }
                Standing::Suspended if self.recovery.is_none() => {
                    self.advance_suspension(writer)?
                }
                // Until the head lists a writer, a successor may give its id to another mount, so
                // its lane must not be sealed. Nor does a steward seal its own mount.
                _ if !is_recorded || self.peers.is_host(writer) => {}
                _ if peer.is_live() && peer.is_dead => {
                    self.seal(writer, "it has died, or forfeited its id")
                }
                Standing::Absent if peer.job.is_none() => self.summon(writer, Duration::ZERO),
                _ if peer.is_live() && !self.fitness.is_unfit() => self.evict_if_overdue(writer),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether a suspended writer that is in the way can be given up before this steward has waited out its lease.
    ///
    /// A closed port may be a firewall's, and is never enough by itself. But a lease runs only under a steward, so
    /// if all are short-lived, the dead would keep every seat and every orphan for very long.
    pub(super) fn may_give_up_early(&self, peer: &Peer) -> bool {
        let has_deserted = self.succession.is_by_a_newcomer() && peer.last_join == 0;
        let is_at_a_limit = !self.lobby.is_empty() || self.chores.is_overdue(self.now, &self.peers);
        peer.is_disowned
            || (peer.seems_dead && is_at_a_limit)
            || (peer.is_gone && (peer.is_long_silent || (has_deserted && is_at_a_limit)))
    }

    pub(super) fn broadcast_new_roster(&mut self) {
        if self.has_new_roster {
            self.broadcast_roster();
        }
    }

    pub(super) fn broadcast_roster(&mut self) {
        self.has_new_roster = false;
        self.peers.broadcast(&ToMount::Roster(self.peers.roster(self.has_strays)));
    }

    /// Frees `writer`'s leases.
    fn end_membership(&mut self, writer: WriterId, standing: Standing) {
        let peer = &mut self.peers[writer];
        *peer = Peer {
            standing,
            accounted_for: true,
            last_join: peer.last_join,
            is_gone: peer.is_gone,
            seems_dead: peer.seems_dead,
            is_disowned: peer.is_disowned,
            is_dead: peer.is_dead,
            is_long_silent: peer.is_long_silent,
            resumption: peer.resumption.take(),
            cutoffs: std::mem::take(&mut peer.cutoffs),
            ..Peer::new(peer.record.clone(), peer.heard_at)
        };
        let seat = peer.record.seat;
        self.table.reset(seat, &[]);
        self.rounds.excuse(writer);
        self.has_new_roster = true;
    }
}
