//! Deciding whether a sealed writer may go on, and opening its lane again.
//!
//! Locks are an ordinary key, [`LOCKS`], and every mount holds one from the start. So any write to
//! that key by a mount which disregards another's lock stands for taking it.

use super::copies::NOBODY;
use super::{Standing, Steward};
use crate::environment::Environment;
use crate::history::Batches;
use crate::mount::Mount;
use crate::network::Mode;
use crate::store::{Slot, Vacated};
use crate::{Key, MOUNTS_MAX, MountId, Rule};

pub(crate) const LOCKS: Key = 0;

/// Why a mount that asks to resume must lapse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Refusal {
    CarriedBatchIsLost,
    /// Others have been granted the keys of these lost batches.
    KeysWereUsed(Batches),
    /// Nobody can tell whether they have.
    NoRecord,
}

impl Steward {
    /// Whether it has told its mounts that `writer`'s locks stand in nobody's way. Unlike
    /// [`Self::disregards_locks_of`], this holds of a deposed steward too.
    pub(crate) fn has_freed_locks_of(&self, env: &Environment, writer: MountId) -> bool {
        let is_dismissed = self.peers[writer].is_none()
            && self.garbage[writer].from.is_some()
            && (self.committed.members[writer].is_none()
                || !env.obeys(Rule::RecordDismissalBeforeLocksMove));
        let is_hasty = self.is(writer, Standing::Ended) && !env.obeys(Rule::KeepLocksWhileListed);
        (is_dismissed || is_hasty) && !self.has_strays()
    }

    pub(crate) fn can_give_up(&self, writer: MountId) -> bool {
        self.recovery.is_none()
            && self.is(writer, Standing::Ended)
            && self.peers[writer].is_some_and(|peer| peer.record.is_sealed() && !peer.is_given_up)
    }

    pub(crate) fn give_up(&mut self, writer: MountId) {
        self.peer(writer).is_given_up = true;
    }

    /// Starts the record of what others are granted, of all that `writer` may have had.
    pub(super) fn vacate(&mut self, env: &Environment, writer: MountId) {
        let peer = self.peer(writer);
        let is_stranger = !peer.is_accounted_for && env.obeys(Rule::StrangersMayHaveHeldAnything);
        let held = peer.leases.map(|mode| is_stranger || mode == Mode::Exclusive);
        peer.vacated.get_or_insert(Vacated { held, ..Vacated::default() });
    }

    pub(super) fn note_grant(&mut self, key: Key) {
        let records = self.peers.iter_mut().flatten().filter_map(|peer| peer.vacated.as_mut());
        records.for_each(|vacated| vacated.taken[key] |= vacated.held[key]);
    }

    /// Whether it can answer `mount`, which is suspended.
    pub(crate) fn can_decide(&self, env: &Environment, mount: &Mount) -> bool {
        let writer = mount.id;
        let (Some(peer), Some(gap)) = (self.peers[writer], env.resumption_gap) else {
            return false;
        };
        if self.is_live(writer) {
            // Its lane has been opened again already, and the welcome was lost.
            return peer.known_slots >= mount.slot_of(0) + gap;
        }
        let own = env.history.made_by(writer);
        let is_checkpointed = peer.known_slots == peer.record.checkpointed_slots
            && self.index.batches.includes(self.published.batches & own);
        let mut fates = mount.carried(env).iter().map(|id| self.has_survived(env, writer, id));
        self.can_give_up(writer)
            && (is_checkpointed || !env.obeys(Rule::ResumeWhenCheckpointed))
            && (!self.offered().overlaps(own) || !env.obeys(Rule::ResumeWhenNothingIsOnOffer))
            && fates.all(|fate| fate.is_some())
    }

    /// The fate of a batch that `carrier` had been sent, going by its number. `None` while that is open.
    fn has_survived(&self, env: &Environment, carrier: MountId, id: u8) -> Option<bool> {
        let batch = env.history.batch(id);
        let cutoff = self.peers[carrier]?.record.cutoffs[batch.writer];
        if cutoff.is_some_and(|last| last < batch.sequence) {
            return Some(false);
        }
        let is_stored =
            env.history.watermark(batch.writer, self.published.batches) >= batch.sequence;
        if is_stored || self.peers[batch.writer].is_none() {
            return Some(true);
        }
        let is_on_offer = self.offered().overlaps(env.history.made_by(batch.writer));
        (!self.is_live(batch.writer) && !is_on_offer).then_some(false)
    }

    pub(crate) fn refusal(&self, env: &Environment, mount: &Mount) -> Option<Refusal> {
        let (writer, history) = (mount.id, &env.history);
        if self.is_live(writer) {
            return None;
        }
        let mut fates = mount.carried(env).iter().map(|id| self.has_survived(env, writer, id));
        if fates.any(|fate| fate == Some(false)) && env.obeys(Rule::LapseOverLostCarriedBatches) {
            return Some(Refusal::CarriedBatchIsLost);
        }
        let survived = history.watermark(writer, self.published.batches);
        let lost = mount.promised(env) & history.matching(|batch| batch.sequence > survived);
        match self.peers[writer]?.vacated {
            _ if lost.is_empty() => None,
            None => env.obeys(Rule::LapseWithoutARecord).then_some(Refusal::NoRecord),
            Some(vacated) => {
                let used = lost & history.matching(|batch| vacated.taken[batch.key]);
                let is_refused = !used.is_empty() && env.obeys(Rule::LapseIfKeysWereUsed);
                is_refused.then_some(Refusal::KeysWereUsed(used))
            }
        }
    }

    /// Puts the lost batches that `mount` carries back on offer, and returns whether it may.
    pub(crate) fn salvage(&mut self, env: &Environment, mount: &Mount) -> bool {
        let (history, cutoffs) = (&env.history, self.peer(mount.id).record.cutoffs);
        let cut_off =
            history.matching(|it| cutoffs[it.writer].is_some_and(|last| last < it.sequence));
        let is_lost = |id: &u8| self.has_survived(env, mount.id, *id) == Some(false);
        let last = mount.carried(env).iter().filter(is_lost).max();
        let brought = match env.obeys(Rule::SalvageEarlierBatchesToo) {
            true => mount.outbox,
            false => mount.carried(env),
        };
        let lost: Batches = brought.iter().filter(|id| Some(*id) <= last && is_lost(id)).collect();
        let is_unused = |id| {
            let batch = history.batch(id);
            let record = self.peers[batch.writer].and_then(|maker| maker.vacated);
            record.is_some_and(|it| it.held[batch.key] && !it.taken[batch.key])
        };
        let may_salvage = !mount.carried(env).overlaps(cut_off)
            && (lost.iter().all(is_unused) || !env.obeys(Rule::SalvageOnlyUnusedKeys));
        if may_salvage {
            self.take_offers(env, NOBODY, lost);
        }
        may_salvage
    }

    /// The seal becomes garbage, with everything else below the lane's new beginning.
    pub(crate) fn reopen(&mut self, env: &Environment, mount: &Mount) {
        let writer = mount.id;
        let Some(end) = self.peer(writer).record.end.take() else { return };
        if env.obeys(Rule::CutOffOnResuming) {
            self.cut_off(env, writer, mount.promised(env));
        }
        let gap = env.resumption_gap.filter(|_| env.obeys(Rule::ResumeBeyondLatePuts));
        let next_slot: Slot = end.slots + gap.unwrap_or(1);
        let peer = self.peer(writer);
        (peer.record.checkpointed_slots, peer.known_slots) = (next_slot, next_slot);
        (peer.record.cutoffs, peer.vacated) = Default::default();
        self.garbage[writer].below = next_slot;
    }

    /// Notes how far `writer`'s numbers stand, for each other sealed mount. Those of `revived` do too.
    pub(super) fn cut_off(&mut self, env: &Environment, writer: MountId, revived: Batches) {
        let last = env.history.watermark(writer, self.published.batches | revived);
        for other in (0..MOUNTS_MAX).filter(|other| *other != writer) {
            if let Some(peer) = self.peers[other].as_mut().filter(|it| it.record.is_sealed()) {
                let cutoff = &mut peer.record.cutoffs[writer];
                *cutoff = Some(cutoff.map_or(last, |earlier| earlier.min(last)));
            }
        }
    }
}
