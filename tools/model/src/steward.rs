//! A steward, which may have been deposed long ago: its swaps, its checkpoints and its read lease.

mod copies;
mod membership;
mod offers;
mod relay;
mod suspension;

use smallvec::SmallVec;

use self::offers::{Dependencies, Offer};
pub(crate) use self::suspension::{LOCKS, Refusal};
use crate::environment::Environment;
use crate::history::{BatchId, Batches, Image};
use crate::network::{Mode, ToMount};
use crate::store::{Garbage, Head, Member, Segments, Slot, Vacated};
use crate::{KEYS_MAX, MOUNTS_MAX, MountId, Rule};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Steward {
    pub(crate) host: MountId,
    /// The last head that it knows the store to have had.
    pub(crate) committed: Head,
    /// A swap that has landed, though the steward does not know that yet.
    pub(crate) in_flight: Option<Swap>,
    /// Whether a swap that it knows to have won was sent in this term.
    has_authority: bool,
    /// Whether a read lease that a predecessor gave out may still be running.
    inherited_read_lease: bool,
    /// The mounts that it never met, and that may be using that read lease.
    strays: [bool; MOUNTS_MAX],
    pub(crate) peers: [Option<Peer>; MOUNTS_MAX],
    /// Until every lane of the last epoch is accounted for.
    pub(crate) recovery: Option<Recovery>,
    /// What was read from each sealed lane, until a committed head records the seal.
    pub(crate) unpublished: [Segments; MOUNTS_MAX],
    pub(crate) published: Image,
    /// In order of arrival.
    pub(crate) offers: SmallVec<[Offer; 4]>,
    /// The last offer to write each key.
    last_writes: [Option<BatchId>; KEYS_MAX],
    /// These two are for the next head.
    index: Image,
    pub(crate) garbage: [Garbage; MOUNTS_MAX],
}

/// What has been found so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Recovery {
    pub(crate) durable: Batches,
    /// What each join brought.
    pub(crate) offers: SmallVec<[(MountId, Batches); 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Swap {
    head: Head,
    was_sent_this_term: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Peer {
    record: Member,
    pub(crate) standing: Standing,
    is_accounted_for: bool,
    may_be_valid: bool,
    known_slots: Slot,
    leases: [Mode; KEYS_MAX],
    /// The number of the last grant of each key on its present link.
    last_grants: [u8; KEYS_MAX],
    dependencies: Dependencies,
    /// Its batches of which the steward has a copy, and which are not on offer.
    kept: Batches,
    /// From its seal on, if the record is unbroken.
    vacated: Option<Vacated>,
    is_given_up: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Standing {
    #[default]
    Absent,
    Joined,
    Present,
    Sealing,
    Sealed,
    Ended,
}

impl Steward {
    /// Does whatever has become due.
    pub(crate) fn advance(&mut self, env: &mut Environment) {
        self.advance_membership(env);
        if self.recovery.is_none() {
            self.carry(env, self.host, self.offered());
            self.dismiss_checkpointed_members(env);
        }
    }

    pub(crate) fn has_strays(&self) -> bool {
        self.strays.contains(&true)
    }

    pub(crate) fn epoch(&self) -> u8 {
        self.committed.epoch
    }

    pub(crate) fn is_deposed(&self, env: &Environment) -> bool {
        env.store.head.epoch != self.epoch()
    }

    /// A swap that loses changes nothing but to stop the steward, so only winning ones are steps.
    pub(crate) fn can_swap(&self, env: &Environment) -> bool {
        self.in_flight.is_none()
            && (!self.is_deposed(env) || !env.obeys(Rule::SwapConditionally))
            && (!self.has_authority || self.next_head(env) != self.committed)
    }

    pub(crate) fn swap(&mut self, env: &mut Environment) {
        let head = self.next_head(env);
        env.store.swap(head);
        self.in_flight = Some(Swap { head, was_sent_this_term: true });
    }

    pub(crate) fn learn_of_swap(&mut self, env: &mut Environment) {
        let Swap { head, was_sent_this_term } = self.in_flight.take().expect("it sent a swap");
        if std::mem::replace(&mut self.committed, head).index != head.index {
            let checkpointed = ToMount::Checkpointed(head.index.batches);
            (0..MOUNTS_MAX).for_each(|writer| self.tell(env, writer, checkpointed));
        }
        // A second renewal within one term would tell nobody anything.
        if !self.has_authority {
            self.has_authority = was_sent_this_term || !env.obeys(Rule::CountAuthorityFromSending);
            (0..MOUNTS_MAX).for_each(|writer| self.renew(env, writer));
        }
    }

    pub(crate) fn end_term(&mut self) {
        (self.has_authority, self.inherited_read_lease, self.strays) = Default::default();
        self.in_flight.iter_mut().for_each(|swap| swap.was_sent_this_term = false);
        self.peers.iter_mut().flatten().for_each(|peer| peer.may_be_valid = false);
    }

    pub(crate) fn can_checkpoint(&self) -> bool {
        self.recovery.is_none() && !self.is_all_checkpointed()
    }

    pub(crate) fn checkpoint(&mut self) {
        self.index = self.published;
        for (peer, garbage) in self.peers.iter_mut().zip(&mut self.garbage) {
            if let Some(peer) = peer {
                (peer.record.checkpointed_slots, garbage.below) =
                    (peer.known_slots, peer.known_slots);
            }
        }
    }

    /// The batches that can go into the index ahead of the rest of the tail.
    pub(crate) fn next_parts(&self, env: &Environment) -> impl Iterator<Item = BatchId> {
        let tail = self.published.batches - self.index.batches;
        tail.iter().filter(move |id| {
            let is_first = self.index.batches.includes(env.history.batch(*id).built_on);
            self.recovery.is_none() && is_first && tail != Batches::only(*id)
        })
    }

    pub(crate) fn checkpoint_part(&mut self, env: &Environment, batch: BatchId) {
        env.history.apply(&mut self.index, batch);
        let later = self.published.batches - self.index.batches;
        let may_go = |it: &Batches| !it.overlaps(later) || !env.obeys(Rule::KeepSlotsOfLaterParts);
        for (writer, peer) in self.peers.iter_mut().enumerate() {
            let Some(Peer { record, known_slots, .. }) = peer else { continue };
            let first = record.checkpointed_slots;
            let known = env.store.lanes[writer].read(first).take((*known_slots - first).into());
            record.checkpointed_slots += known.take_while(may_go).count() as Slot;
            self.garbage[writer].below = record.checkpointed_slots;
        }
    }

    pub(crate) fn can_close_volume(&self, env: &Environment) -> bool {
        let is_suspended = |writer| env.has_resumptions() && self.can_give_up(writer);
        (0..MOUNTS_MAX).filter(|it| self.peers[*it].is_some() && !is_suspended(*it)).count() == 1
            && self.is_all_checkpointed()
            && self.offers.is_empty()
            && !self.has_strays()
            && self.in_flight.is_none()
            && !self.is_deposed(env)
    }

    pub(crate) fn close_volume(&self, env: &mut Environment) {
        let mut head = self.next_head(env);
        head.members[self.host] = None;
        head.vacated = self.peers.map(|peer| peer?.vacated);
        env.store.swap(head);
    }

    fn is_all_checkpointed(&self) -> bool {
        self.peers.iter().flatten().all(|peer| peer.known_slots == peer.record.checkpointed_slots)
    }

    fn next_head(&self, env: &Environment) -> Head {
        let has_sealed = self
            .peers
            .iter()
            .flatten()
            .any(|it| it.standing == Standing::Sealed && it.may_be_valid);
        Head {
            epoch: self.epoch(),
            members: self.peers.map(|peer| peer.map(|peer| peer.record)),
            stray_read_lease: (has_sealed || self.has_strays())
                && env.obeys(Rule::RecordStrayReadLease),
            vacated: if env.obeys(Rule::LeaveRecordsToOneEpoch) {
                Default::default()
            } else {
                self.committed.vacated
            },
            index: self.index,
            garbage: self.garbage,
        }
    }

    fn renew(&mut self, env: &mut Environment, writer: MountId) {
        let may_give = self.has_authority || !env.obeys(Rule::GiveReadLeaseWithinAuthority);
        if may_give && self.is(writer, Standing::Present) {
            self.peer(writer).may_be_valid = true;
            self.tell(env, writer, ToMount::Renewed);
        }
    }

    pub(crate) fn is(&self, writer: MountId, standing: Standing) -> bool {
        self.peers[writer].is_some_and(|peer| peer.standing == standing)
    }

    fn peer(&mut self, writer: MountId) -> &mut Peer {
        self.peers[writer].as_mut().expect("only listed writers are spoken of")
    }

    fn tell(&self, env: &mut Environment, writer: MountId, message: ToMount) {
        if self.is(writer, Standing::Present) {
            env.links[writer].as_mut().expect("it is present").to_mount.push(message);
        }
    }
}
