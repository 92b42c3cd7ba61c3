//! The steward's everyday work: passing leases and batches between mounts.

use super::{Standing, Steward};
use crate::environment::Environment;
use crate::history::Batches;
use crate::network::{Mode, ToMount, ToSteward};
use crate::store::Slot;
use crate::{KEYS_MAX, Key, MOUNTS_MAX, MountId, Rule};

impl Steward {
    pub(crate) fn handle(&mut self, env: &mut Environment, writer: MountId, message: ToSteward) {
        match message {
            ToSteward::Release { key, keep, grants_seen } => {
                let peer = self.peer(writer);
                if peer.last_grants[key] <= grants_seen || !env.obeys(Rule::CrossedGrantsStand) {
                    peer.leases[key] = peer.leases[key].min(keep);
                }
            }
            ToSteward::Stored { slot, batches } => self.take_slot(env, writer, slot, batches),
            ToSteward::Offer(batches) => self.take_offers(env, writer, batches),
            ToSteward::Keep(batches) => self.keep(env, writer, batches),
            ToSteward::Deputed(batches) => self.tell(env, self.host, ToMount::Kept(batches)),
            ToSteward::Leave => self.handle_leave(env, writer),
        }
    }

    /// Takes in a durable slot of `writer`'s lane, and tells every mount what is new in it.
    pub(super) fn take_slot(
        &mut self,
        env: &mut Environment,
        writer: MountId,
        slot: Slot,
        batches: Batches,
    ) {
        let known_slots = &mut self.peer(writer).known_slots;
        if slot < *known_slots {
            return;
        }
        let skips_a_slot = std::mem::replace(known_slots, slot + 1) < slot;
        self.published.is_garbled |= skips_a_slot;
        if let Some(recovery) = &mut self.recovery {
            recovery.durable |= batches;
            return;
        }
        let mut news = batches & self.listed(env);
        if env.obeys(Rule::IgnoreCopies) {
            news -= self.published.batches;
        }
        if !news.is_empty() {
            news.iter().for_each(|id| env.history.apply(&mut self.published, id));
            self.forget_offers(news);
            (0..MOUNTS_MAX).for_each(|writer| self.tell(env, writer, ToMount::Publish(news)));
        }
    }

    pub(crate) fn has_conflict(&self) -> bool {
        (0..KEYS_MAX).any(|key| {
            let mut held = self.peers.iter().flatten().map(|peer| peer.leases[key]);
            held.clone().filter(|mode| *mode != Mode::None).count() > 1
                && held.any(|mode| mode == Mode::Exclusive)
        })
    }

    pub(crate) fn can_grant(&self, env: &Environment, to: MountId, key: Key, mode: Mode) -> bool {
        let held = |writer: MountId| self.peers[writer].map_or(Mode::None, |peer| peer.leases[key]);
        let others = (0..MOUNTS_MAX).filter(|other| *other != to).map(held).max();
        let is_free = match mode {
            Mode::Exclusive => {
                others == Some(Mode::None)
                    && (!self.has_strays() || !env.obeys(Rule::WaitOutStrays))
            }
            _ => others != Some(Mode::Exclusive),
        };
        self.is(to, Standing::Present) && held(to) < mode && is_free
    }

    pub(crate) fn grant(&mut self, env: &mut Environment, to: MountId, key: Key, mode: Mode) {
        if env.obeys(Rule::CarryBeforeGrant) {
            self.carry_for(env, to, key);
        }
        self.note_grant(key);
        let peer = self.peer(to);
        peer.leases[key] = mode;
        peer.last_grants[key] = peer.last_grants.into_iter().max().unwrap_or_default() + 1;
        self.tell(env, to, ToMount::Grant { key, mode });
    }
}
