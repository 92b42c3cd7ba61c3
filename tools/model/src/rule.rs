//! The rules that the protocol's safety rests on.

/// A rule that the model can do without, to show what it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Rule {
    /// A writer acknowledges only the gap-free prefix of its lane.
    AcknowledgeInOrder,
    /// A silent writer's lane is sealed, not merely read.
    SealBeforeLeasesMove,
    /// The seal that ends a lane is never deleted.
    KeepSeals,
    /// A mount that leaves gets no seal, so even the batches that it carries must be durable first.
    StoreCarriedBeforeLeaving,
    /// It then takes no more, since a read-only mount might find them beyond the end of its lane.
    CarryNothingAfterLeaving,

    /// The head is replaced only by compare-and-swap.
    SwapConditionally,
    /// A newcomer is welcomed only once a committed head lists it.
    RegisterBeforeWelcome,
    /// A sealed writer's locks count until a committed head records the seal.
    RecordSealBeforeLocksMove,
    /// Nor is anything that was found in its lane published before then.
    RecordSealBeforePublishing,
    /// Nor does a recovery end, even if that lane was empty.
    RecordSealBeforeServing,
    /// Only what a committed head calls garbage is deleted.
    DeleteOnlyCommittedGarbage,
    /// A part of a checkpoint ends before any slot that has a batch of a later part.
    KeepSlotsOfLaterParts,

    /// A mount offers its undurable writes to a key before it gives the key back.
    OfferBeforeRelease,
    /// A grant follows the offers that wrote its key.
    CarryBeforeGrant,
    /// An offer depends on its writer's earlier offers, and a grant brings those too.
    DependOnEarlierOffers,
    /// It also depends on the offers that came with its writer's grants.
    DependOnGrantedOffers,
    /// A mount stores what it carries, ahead of its own batches.
    StoreWhatIsCarried,
    /// A batch that is in several lanes is applied once.
    IgnoreCopies,
    /// A writer that has ended stays listed while any batch of its is on offer.
    StayListedWhileOnOffer,
    /// A release does not undo a grant that it crossed.
    CrossedGrantsStand,

    /// A new steward welcomes nobody until every listed writer has joined or been sealed.
    AccountForEveryLane,
    /// It applies what it found in the order of the batches' stamps.
    RecoverInStampOrder,
    /// A mount never goes back to a steward of a lower epoch.
    ShunOlderEpochs,
    /// A steward ignores a join that was meant for another epoch.
    RefuseJoinsOfOtherEpochs,
    /// A steward ignores a join that a later one from the same mount has overtaken.
    RefuseOvertakenJoins,
    /// A join declares no leases once its mount has asked to leave.
    DeclareNothingAfterLeaving,
    /// A mount keeps its view across a link only if nothing has been checkpointed meanwhile.
    KeepViewOnlyOnSameIndex,

    /// A join brings those of its mount's batches that had been on offer.
    BringOwnOffers,
    /// It brings what its mount carries, too.
    BringWhatIsCarried,
    /// A batch stays secret only if the join declares the leases that it was written under.
    OfferUnguardedSecrets,
    /// A new steward sets offers aside until it has published all that is durable.
    SetOffersAside,
    /// It keeps them even if the mount that brought them is lost or sealed meanwhile.
    KeepOffersOfAbsent,
    /// An offer that the steward already has keeps its place in the order.
    KeepPlaceOfKnownOffers,
    /// The next offer of the mount that brought it again still depends on it.
    DependOnKnownOffers,
    /// The steward takes a batch of an unlisted writer to be published.
    IgnoreOffersOfUnlisted,
    /// So does a mount that is being welcomed.
    DropBatchesOfUnlisted,
    /// Slots that settle between a join and its welcome are reported afterwards.
    ReportUntoldSlots,
    /// A view that is made afresh gets the batches of those slots.
    ReapplyUntoldSlots,
    /// It then gets the outbox.
    ReapplyOutbox,

    /// A sealed lane is opened again only beyond every PUT that its writer may have in flight.
    ResumeBeyondLatePuts,
    /// And only when all that it held is in the index.
    ResumeWhenCheckpointed,
    /// And only when no batch of its writer's is on offer.
    ResumeWhenNothingIsOnOffer,
    /// Its writer is welcomed only once a committed head shows it open.
    RecordResumptionBeforeWelcome,
    /// A sealed writer's locks count for as long as it is listed.
    KeepLocksWhileListed,
    /// That is, until a committed head no longer lists it.
    RecordDismissalBeforeLocksMove,

    /// Outside a burst, a call returns only once its keeper has answered.
    WaitForTheKeeper,
    /// What the steward keeps for a mount goes on offer when that mount's link ends.
    OfferKeptWhenLinkEnds,
    /// It keeps even those that another mount has put on offer, since the later ones depend on them.
    KeepCopiesOfKnownOffers,
    /// A deputy is sent the batches that the steward's mount carries, with its own.
    SendDeputyWhatIsCarried,
    /// A deputy brings what it keeps to the next steward.
    DeputyBringsItsCopies,
    /// But not once it has been suspended, since their numbers may have been voided.
    SuspendedDeputyDropsItsCopies,

    /// A resuming mount offers the batches that it has returned, and that were lost.
    OfferLostBatches,
    /// No further call returns between its suspension and the welcome.
    PromiseNothingWhileSuspended,
    /// It lapses if a key that they wrote has been granted since the seal.
    LapseIfKeysWereUsed,
    /// A writer that never joined this steward may have had any key.
    StrangersMayHaveHeldAnything,
    /// It also lapses if the steward has no unbroken record of grants since the seal.
    LapseWithoutARecord,
    /// The record that a closed volume's head holds is good for the next epoch alone.
    LeaveRecordsToOneEpoch,
    /// A lost batch that it carried goes back on offer only if its key has not been granted since its maker's seal.
    SalvageOnlyUnusedKeys,
    /// So do the batches that it may depend on, even those whose calls had not returned.
    SalvageEarlierBatchesToo,
    /// It lapses if a batch that it carried was lost, and cannot be salvaged.
    LapseOverLostCarriedBatches,
    /// To tell that, the head notes for each sealed mount how far a resumed writer's old numbers stand.
    CutOffOnResuming,
    /// It does the same for a sealed writer that is dismissed.
    CutOffOnDismissal,

    /// A read-only mount declares none at all: it drops what it carries, and may be ended unawares.
    ReadOnlyMountsDeclareNothing,
    /// A steward that is leaving ends a read-only mount only once its read lease has run out.
    WaitOutReadOnlyMounts,
    /// A read-only mount with no steward looks at the store again for every call.
    LookForEveryCall,
    /// It reads the lanes that the head lists.
    LookAtLanes,
    /// It reads them all again for as long as it finds more.
    LookUntilNothingIsNew,
    /// The look counts only if the head is then found unchanged.
    LookAtHeadLast,

    /// A steward gives no read lease beyond its own authority.
    GiveReadLeaseWithinAuthority,
    /// That authority counts from when a swap was sent, not from its reply.
    CountAuthorityFromSending,
    /// A mount's read lease counts from when it asked, not from the answer.
    CountReadLeaseFromAsking,
    /// A sealed mount's leases move only once its read lease has run out.
    WaitOutSealedMount,
    /// A new steward that has sealed anybody lets nobody write until the old read lease has run
    /// out.
    WaitOutStrays,
    /// Nor does it let anybody disregard the locks of those that it sealed.
    LeaveStraysTheirLocks,
    /// The head says when a sealed mount may still be valid, so that a successor waits too.
    RecordStrayReadLease,
    /// A mount is said to be dead only once nothing of it can answer.
    VoidCachesBeforeTheWill,
    /// The death of one stray ends the wait for that one alone.
    WaitOutTheOtherStrays,
}
