//! Hard states. A scenario that keeps its promises proves little unless it reaches some of them.

use crate::history::Batches;
use crate::mount::Stage;
use crate::network::{Mode, ToMount, ToSteward};
use crate::steward::Standing;
use crate::store::Object;
use crate::world::World;
use crate::{MOUNTS_MAX, MountId};

/// Something that holds in some state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Milestone {
    /// A mount has written over another's batch before that was durable.
    BuiltOnCarriedBatch,
    /// A mount has stored another's offer without an earlier one, which no lane holds.
    EarlierOfferLeftBehind,
    /// Two lanes hold the same batch.
    BatchInTwoLanes,
    /// A batch is acknowledged, though only somebody else's lane holds it.
    SavedByAnotherLane,
    /// A grant and a release of one key are passing each other.
    GrantCrossesRelease,
    /// A mount has resumed, voided a batch, and had a later one acknowledged.
    CallRunAgain,
    /// A batch has returned, been lost, and been put on offer by its mount on resuming.
    LostBatchRevived,
    /// A mount has been refused.
    Lapse,
    /// A mount has taken the lock of one that was given up.
    LockTaken,
    /// A new steward has on offer a batch that had returned, whose writer it has sealed.
    SavedByDeputy,
    /// The head tells a sealed mount that a batch which it carried is void.
    CarriedBatchCutOff,
    /// A segment lies above a seal.
    SegmentBeyondSeal,
    /// A deposed steward has put a seal where a segment was checkpointed and deleted.
    SealInDeletedSlot,
    /// A writer's lane has ended while a batch of its is on offer.
    OfferOutlivesWriter,
    /// A mount may still write in its own memory, though the head says that it is sealed.
    ZombieStillServing,
    /// Mounts of two epochs are answering at once.
    TwoEpochsServing,
    /// A steward's swap has landed and been replaced before it learnt the outcome.
    SwapReplacedUnseen,
    /// A steward is waiting out a mount that its predecessor sealed.
    StraysInherited,
    /// A mount of a later epoch is writing over an acknowledged batch of another mount.
    WorkResumedAfterTakeover,
    /// An acknowledged batch lives on in the index alone, and its writer is no longer listed.
    WriterForgotten,
    /// A segment has landed after its writer left without a seal.
    SegmentAfterLeaving,
    /// A newcomer is using a volume that the first steward checkpointed and closed.
    VolumeReopened,
    /// A mount is using a lease while an earlier join of its is still on its way.
    AbandonedJoinLurks,
    /// A mount is writing under a lease from an earlier epoch, while new ones must wait for strays.
    LeaseOutlivesSteward,
    /// A mount has joined a later steward with a batch that nobody else has seen.
    SecretOutlivesSteward,
    /// Two mounts have brought the same batch to a new steward.
    OfferBroughtTwice,
    /// A new steward has sealed a mount whose offers it has set aside.
    BringerSealed,
    /// A deposed steward has found a segment that its writer joined the next one without knowing of.
    SegmentFoundUnsettled,
    /// A slot has settled between a join and its welcome.
    SlotSettledWhileJoining,
    /// A mount still carries a batch whose writer is no longer listed.
    CarriedOutlivesWriter,
    /// A read-only mount is showing a batch that is not yet durable.
    ReadOnlyMountCarries,
    /// A read-only mount is showing a batch that it found in a lane, with no steward.
    PollingOverLanes,
}

impl Milestone {
    pub(crate) fn is_reached_in(self, world: &World) -> bool {
        (0..MOUNTS_MAX).any(|mount| self.is_reached_by(world, mount))
    }

    fn is_reached_by(self, world: &World, id: MountId) -> bool {
        let (env, mount, steward) = (&world.env, &world.mounts[id], world.stewards[id].as_ref());
        let (history, head, lane) = (&env.history, &env.store.head, &env.store.lanes[id]);
        let own = || history.made_by(id);
        let others_read = || {
            let pending = (mount.outbox & own()).iter();
            pending.map(|batch| history.batch(batch).built_on).collect::<Batches>() - own()
        };
        let elsewhere = || {
            let others = (0..MOUNTS_MAX).filter(|other| *other != id);
            others.map(|other| env.store.lanes[other].batches()).collect::<Batches>()
        };
        let is_writing = mount.serving().is_some_and(|it| it.leases.contains(&Mode::Exclusive));
        let end = head.members[id].and_then(|member| member.end);
        let is_joining = env.links[id].is_some() && mount.session.is_none();
        let set_aside = || steward.iter().flat_map(|it| &it.recovery).flat_map(|it| &it.offers);
        match self {
            Self::BuiltOnCarriedBatch => others_read().overlaps(mount.outbox),
            Self::EarlierOfferLeftBehind => world.stewards.iter().flatten().any(|steward| {
                let (carried, stored) = (lane.batches() - own(), lane.batches() | elsewhere());
                let mut offers = steward.offers.iter().map(|offer| offer.batch);
                offers.any(|batch| !stored.contains(batch))
                    && offers.any(|batch| carried.contains(batch))
            }),
            Self::BatchInTwoLanes => lane.batches().overlaps(elsewhere()),
            Self::SavedByAnotherLane => {
                let saved = (own() & history.acknowledged) - head.index.batches;
                (saved - lane.batches()).overlaps(elsewhere())
            }
            Self::GrantCrossesRelease => env.links[id].as_ref().is_some_and(|link| {
                link.to_steward.iter().zip(&link.to_mount).any(|pair| match pair {
                    (ToSteward::Release { key, .. }, ToMount::Grant { key: same, .. }) => {
                        key == same
                    }
                    _ => false,
                })
            }),
            Self::CallRunAgain => (history.disowned & own())
                .iter()
                .any(|lost| (history.acknowledged & own()).iter().any(|batch| batch > lost)),
            Self::LostBatchRevived => {
                let has_resumed = head.garbage[id].below > 1 && mount.serving().is_some();
                has_resumed
                    && (mount.promised(env) - mount.secrets)
                        .overlaps(history.returned - history.answered)
            }
            Self::Lapse => mount.stage == Stage::Lapsed,
            Self::LockTaken => !history.took_lock_of[id].is_empty(),
            Self::SavedByDeputy => world.stewards.iter().flatten().any(|steward| {
                let saved = steward.offered() & mount.secrets & history.answered;
                steward.epoch() > mount.epoch
                    && steward.is(id, Standing::Ended)
                    && !saved.is_empty()
            }),
            Self::CarriedBatchCutOff => head.members[id].is_some_and(|member| {
                let mut carried = mount.carried(env).iter().map(|it| history.batch(it));
                carried.any(|it| member.cutoffs[it.writer].is_some_and(|last| last < it.sequence))
            }),
            Self::SegmentBeyondSeal => {
                lane.0.windows(2).any(|pair| matches!(pair, [Object::Seal, Object::Segment(_)]))
            }
            Self::SealInDeletedSlot => {
                (0..head.garbage[id].below).any(|slot| lane.get(slot) == Object::Seal)
            }
            Self::OfferOutlivesWriter => steward.is_some_and(|steward| {
                let mut writers = steward.offered().iter().map(|batch| history.batch(batch).writer);
                writers.any(|writer| steward.is(writer, Standing::Ended))
            }),
            Self::ZombieStillServing => is_writing && end.is_some_and(|end| end.is_sealed),
            Self::TwoEpochsServing => {
                let mut serving = world.mounts.iter().filter(|other| other.serving().is_some());
                is_writing && serving.any(|other| other.epoch != mount.epoch)
            }
            Self::SwapReplacedUnseen => {
                steward.is_some_and(|it| it.in_flight.is_some() && it.is_deposed(env))
            }
            Self::StraysInherited => steward.is_some_and(|steward| {
                steward.has_strays()
                    && steward.recovery.is_some()
                    && steward.committed.stray_read_lease
            }),
            Self::WorkResumedAfterTakeover => {
                mount.epoch > 1 && is_writing && others_read().overlaps(history.acknowledged)
            }
            Self::WriterForgotten => {
                head.members[id].is_none()
                    && (own() & history.acknowledged).overlaps(own() - lane.batches() - elsewhere())
            }
            Self::SegmentAfterLeaving => {
                end.is_some_and(|end| !end.is_sealed && lane.get(end.slots).segment().is_some())
            }
            Self::VolumeReopened => {
                let is_alone = head.members.iter().flatten().count() == 1;
                let has_closed = world.mounts[0].stage == Stage::Leaving;
                is_writing && is_alone && has_closed && !(head.index.batches - own()).is_empty()
            }
            Self::LeaseOutlivesSteward => {
                let host =
                    env.links[id].as_ref().and_then(|link| world.stewards[link.host].as_ref());
                is_writing && host.is_some_and(|steward| steward.has_strays())
            }
            Self::SecretOutlivesSteward => {
                mount.epoch > 1 && is_joining && !mount.secrets.is_empty()
            }
            Self::OfferBroughtTwice => set_aside().any(|(first, ours)| {
                set_aside().any(|(second, theirs)| first != second && ours.overlaps(*theirs))
            }),
            Self::BringerSealed => set_aside()
                .any(|(origin, _)| steward.is_some_and(|it| it.is(*origin, Standing::Sealed))),
            Self::SegmentFoundUnsettled => world.stewards.iter().flatten().any(|steward| {
                let found: Batches = steward.unpublished[id].iter().copied().collect();
                mount.epoch > steward.epoch()
                    && env.links[id].is_some()
                    && found.overlaps(mount.outbox)
            }),
            Self::SlotSettledWhileJoining => mount.has_untold_slots(),
            Self::CarriedOutlivesWriter => {
                mount.outbox.iter().any(|batch| head.members[history.batch(batch).writer].is_none())
                    && head.is_live(id)
            }
            Self::ReadOnlyMountCarries => {
                mount.has_read_only_keys && mount.serving().is_some() && !mount.outbox.is_empty()
            }
            Self::PollingOverLanes => {
                world.polling.answer.is_some_and(|(image, _)| image.batches != head.index.batches)
            }
            Self::AbandonedJoinLurks => {
                is_writing && world.abandoned_join.as_ref().is_some_and(|it| it.join.writer == id)
            }
        }
    }
}
