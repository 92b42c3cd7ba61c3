//! The bounds of each search. No search can have much of everything, so each has a theme.

use crate::MOUNTS_MAX;
use crate::Milestone::{self, *};
use crate::bounds::Bounds;

/// One exhaustive search.
#[derive(Debug)]
pub struct Scenario {
    /// Its name on the command line.
    pub name: &'static str,
    /// Whether it takes too long for a test.
    pub is_large: bool,
    /// Its bounds.
    pub bounds: Bounds,
    /// What it must reach.
    pub milestones: &'static [Milestone],
}

impl Scenario {
    /// The scenario of that name.
    pub fn named(name: &str) -> Option<&'static Self> {
        SCENARIOS.iter().find(|scenario| scenario.name == name)
    }
}

/// Two mounts and one key, where nothing goes wrong.
const CALM: Bounds = Bounds {
    mounts: 2,
    newcomers: 0,
    read_only_mount: None,
    heir: None,
    keys: 1,
    writes: 2,
    grants: 2,
    seals: 0,
    suspensions: 0,
    give_ups: 0,
    deaths: 0,
    takeovers: 0,
    terms: 0,
    checkpoints: 0,
    parts: 0,
    leaves: 0,
    breaks: 0,
    looks: 0,
    abandoned_joins: 0,
    puts_in_flight: 1,
    slow_links: [false; MOUNTS_MAX],
    keepers: false,
    bursts: false,
    is_brisk: false,
    shared_leases: false,
    shared_lane: false,
    broken_releases: false,
    unaware_takeovers: false,
};
/// One mount is sealed, and asks to resume.
const STALL: Bounds = Bounds { seals: 1, suspensions: 1, is_brisk: true, ..CALM };
const SECOND: [bool; MOUNTS_MAX] = [false, true, false];
const GUESTS: [bool; MOUNTS_MAX] = [false, true, true];
const ALL: [bool; MOUNTS_MAX] = [true; MOUNTS_MAX];

/// Every scenario.
pub static SCENARIOS: &[Scenario] = &[
    // Grants, releases and offers pass each other, and a link breaks.
    Scenario {
        name: "leases",
        is_large: false,
        bounds: Bounds { grants: 3, breaks: 1, slow_links: ALL, shared_leases: true, ..CALM },
        milestones: &[GrantCrossesRelease, BuiltOnCarriedBatch, BatchInTwoLanes],
    },
    // A checkpoint takes only some of the tail, and the steward changes before or after that.
    Scenario {
        name: "parts",
        is_large: false,
        bounds: Bounds { parts: 1, seals: 1, takeovers: 1, terms: 1, ..CALM },
        milestones: &[BatchInTwoLanes],
    },
    // So does one that a sealed mount is waiting for.
    Scenario {
        name: "resuming-after-parts",
        is_large: false,
        bounds: Bounds { parts: 1, checkpoints: 1, is_brisk: false, ..STALL },
        milestones: &[BatchInTwoLanes],
    },
    // A mount dies, which may be the steward's, and nobody waits for its read lease.
    Scenario {
        name: "deaths",
        is_large: false,
        bounds: Bounds {
            mounts: 3,
            heir: Some(2),
            writes: 1,
            deaths: 1,
            seals: 2,
            takeovers: 1,
            ..CALM
        },
        milestones: &[],
    },
    // A sealed mount comes back, while its PUTs and offers are still on their way.
    Scenario {
        name: "resuming",
        is_large: false,
        bounds: Bounds {
            seals: 1,
            suspensions: 1,
            breaks: 1,
            terms: 1,
            checkpoints: 1,
            puts_in_flight: 2,
            shared_lane: true,
            ..CALM
        },
        milestones: &[SegmentBeyondSeal, CallRunAgain],
    },
    // The steward changes before, during or after that.
    Scenario {
        name: "resuming-elsewhere",
        is_large: false,
        bounds: Bounds { seals: 1, suspensions: 1, takeovers: 1, terms: 1, checkpoints: 1, ..CALM },
        milestones: &[CallRunAgain, WorkResumedAfterTakeover],
    },
    // A mount is given up, by a steward that may be deposed before it has recorded that.
    Scenario {
        name: "locks",
        is_large: false,
        bounds: Bounds {
            mounts: 2,
            writes: 1,
            grants: 1,
            give_ups: 1,
            takeovers: 1,
            terms: 1,
            is_brisk: false,
            ..STALL
        },
        milestones: &[LockTaken],
    },
    // Calls return with and without an answer, over a slow link that then breaks.
    Scenario {
        name: "keeping",
        is_large: false,
        bounds: Bounds { keepers: true, bursts: true, breaks: 1, slow_links: SECOND, ..STALL },
        milestones: &[CallRunAgain, LostBatchRevived, Lapse],
    },
    // The steward's own mount is the one that stalls, and it may be carrying a third mount's batch.
    Scenario {
        name: "deputy",
        is_large: false,
        bounds: Bounds { mounts: 3, heir: Some(2), keepers: true, takeovers: 1, ..STALL },
        milestones: &[SavedByDeputy, CallRunAgain],
    },
    // A lost batch waits for its mount through two changes of steward.
    Scenario {
        name: "records",
        is_large: false,
        bounds: Bounds {
            mounts: 3,
            newcomers: 1,
            writes: 1,
            bursts: true,
            takeovers: 2,
            leaves: 1,
            ..STALL
        },
        milestones: &[LostBatchRevived, Lapse],
    },
    // A maker stalls together with its deputy, or with a mount that carries its batch.
    Scenario {
        name: "two-stalls",
        is_large: false,
        bounds: Bounds {
            mounts: 3,
            heir: Some(2),
            writes: 1,
            keepers: true,
            bursts: true,
            seals: 2,
            suspensions: 2,
            give_ups: 1,
            takeovers: 1,
            ..STALL
        },
        milestones: &[CarriedBatchCutOff, Lapse, LostBatchRevived],
    },
    // A deputy's answer is lost, and it is then sealed together with the maker.
    Scenario {
        name: "stale-copies",
        is_large: false,
        bounds: Bounds {
            mounts: 3,
            heir: Some(2),
            writes: 1,
            grants: 1,
            keepers: true,
            seals: 2,
            suspensions: 2,
            takeovers: 1,
            slow_links: SECOND,
            ..STALL
        },
        milestones: &[SavedByDeputy],
    },
    // The maker resumes first, and uses a voided number again.
    Scenario {
        name: "reused-numbers",
        is_large: false,
        bounds: Bounds {
            mounts: 3,
            heir: Some(2),
            seals: 2,
            suspensions: 2,
            takeovers: 1,
            ..STALL
        },
        milestones: &[CarriedBatchCutOff, CallRunAgain],
    },
    // Two mounts that have built on each other's batches stall together, and nothing is stored.
    Scenario {
        name: "salvage",
        is_large: false,
        bounds: Bounds {
            mounts: 3,
            heir: Some(2),
            grants: 3,
            seals: 2,
            takeovers: 1,
            suspensions: 2,
            puts_in_flight: 0,
            ..STALL
        },
        milestones: &[BuiltOnCarriedBatch, Lapse],
    },
    // The store is read with no lease, as by a fork, while a lost batch comes back.
    Scenario {
        name: "looking-on",
        is_large: false,
        bounds: Bounds { bursts: true, looks: 1, ..STALL },
        milestones: &[PollingOverLanes, LostBatchRevived],
    },
    // Undurable batches pass from hand to hand.
    Scenario {
        name: "carrying",
        is_large: false,
        bounds: Bounds { mounts: 3, keys: 2, writes: 3, grants: 3, ..CALM },
        milestones: &[BuiltOnCarriedBatch, BatchInTwoLanes, SavedByAnotherLane],
    },
    // An offer depends on one that wrote another key, or has nothing to do with it.
    Scenario {
        name: "chains",
        is_large: false,
        bounds: Bounds { mounts: 3, keys: 2, grants: 4, ..CALM },
        milestones: &[BuiltOnCarriedBatch, EarlierOfferLeftBehind],
    },
    // A mount is sealed with PUTs and offers under way, and is then cleaned up after.
    Scenario {
        name: "eviction",
        is_large: false,
        bounds: Bounds {
            seals: 1,
            terms: 1,
            checkpoints: 1,
            puts_in_flight: 2,
            shared_lane: true,
            ..CALM
        },
        milestones: &[SegmentBeyondSeal, OfferOutlivesWriter, ZombieStillServing, WriterForgotten],
    },
    // Two stewards seal each other's lanes, while one of them checkpoints and deletes.
    Scenario {
        name: "takeover",
        is_large: false,
        bounds: Bounds { seals: 2, takeovers: 1, terms: 1, checkpoints: 1, ..CALM },
        milestones: &[
            TwoEpochsServing,
            SwapReplacedUnseen,
            SealInDeletedSlot,
            WorkResumedAfterTakeover,
        ],
    },
    // Replies to swaps and heartbeats outlast the read lease that they bring.
    Scenario {
        name: "clocks",
        is_large: false,
        bounds: Bounds {
            writes: 1,
            seals: 1,
            takeovers: 1,
            terms: 2,
            slow_links: SECOND,
            unaware_takeovers: true,
            ..CALM
        },
        milestones: &[ZombieStillServing, TwoEpochsServing, SwapReplacedUnseen],
    },
    // A sealed mount's read lease outlasts the steward that sealed it.
    Scenario {
        name: "strays",
        is_large: false,
        bounds: Bounds { mounts: 3, writes: 1, seals: 1, takeovers: 1, terms: 1, ..CALM },
        milestones: &[StraysInherited, TwoEpochsServing],
    },
    // A mount has two stewards to choose from.
    Scenario {
        name: "rivals",
        is_large: false,
        bounds: Bounds { mounts: 3, writes: 1, seals: 1, takeovers: 1, breaks: 1, ..CALM },
        milestones: &[TwoEpochsServing],
    },
    // Mounts register and leave, and the volume is closed and opened again.
    Scenario {
        name: "turnover",
        is_large: false,
        bounds: Bounds {
            mounts: 3,
            newcomers: 1,
            writes: 1,
            takeovers: 1,
            checkpoints: 1,
            leaves: 2,
            ..CALM
        },
        milestones: &[WriterForgotten, SegmentAfterLeaving, VolumeReopened],
    },
    // A join arrives long after its sender has joined again.
    Scenario {
        name: "late-joins",
        is_large: false,
        bounds: Bounds { writes: 1, takeovers: 2, breaks: 1, abandoned_joins: 1, ..CALM },
        milestones: &[AbandonedJoinLurks],
    },
    // Mounts bring their leases to a new steward, while one leaves and messages are under way.
    Scenario {
        name: "handover",
        is_large: false,
        bounds: Bounds {
            writes: 1,
            grants: 3,
            takeovers: 1,
            leaves: 1,
            slow_links: ALL,
            shared_leases: true,
            ..CALM
        },
        milestones: &[GrantCrossesRelease],
    },
    // A mount is away while batches are published, and perhaps checkpointed.
    Scenario {
        name: "catching-up",
        is_large: false,
        bounds: Bounds { takeovers: 1, checkpoints: 1, breaks: 1, slow_links: SECOND, ..CALM },
        milestones: &[WorkResumedAfterTakeover, SlotSettledWhileJoining],
    },
    // Mounts join with batches that are not yet durable, and may be sealed just before or after.
    Scenario {
        name: "bringing",
        is_large: false,
        bounds: Bounds {
            seals: 1,
            takeovers: 1,
            breaks: 1,
            shared_leases: true,
            shared_lane: true,
            broken_releases: true,
            ..CALM
        },
        milestones: &[SecretOutlivesSteward, BringerSealed, SegmentFoundUnsettled],
    },
    // Three of them bring parts of one chain.
    Scenario {
        name: "reunion",
        is_large: false,
        bounds: Bounds { mounts: 3, grants: 3, takeovers: 1, ..CALM },
        milestones: &[OfferBroughtTwice, BuiltOnCarriedBatch],
    },
    // One comes back with a batch whose writer has left and been forgotten.
    Scenario {
        name: "latecomer",
        is_large: false,
        bounds: Bounds {
            mounts: 3,
            writes: 1,
            grants: 3,
            checkpoints: 1,
            leaves: 1,
            breaks: 2,
            ..CALM
        },
        milestones: &[CarriedOutlivesWriter],
    },
    // A mount misses a whole epoch, whose steward seals it but never gets to record that.
    Scenario {
        name: "old-leases",
        is_large: false,
        bounds: Bounds {
            writes: 1,
            seals: 1,
            takeovers: 2,
            shared_leases: true,
            shared_lane: true,
            ..CALM
        },
        milestones: &[LeaseOutlivesSteward],
    },
    // A mount that may not write to the store reads what is on offer, and loses its link.
    Scenario {
        name: "read-only",
        is_large: false,
        bounds: Bounds {
            read_only_mount: Some(1),
            writes: 1,
            leaves: 1,
            grants: 3,
            seals: 1,
            takeovers: 1,
            breaks: 1,
            terms: 1,
            slow_links: SECOND,
            shared_leases: true,
            ..CALM
        },
        milestones: &[ReadOnlyMountCarries],
    },
    // It reads the store alone, while the volume is closed, opened, written and checkpointed.
    Scenario {
        name: "polling",
        is_large: false,
        bounds: Bounds {
            newcomers: 1,
            looks: 1,
            writes: 1,
            takeovers: 1,
            checkpoints: 1,
            leaves: 2,
            ..CALM
        },
        milestones: &[PollingOverLanes, VolumeReopened],
    },
    // The writers that it took for dead carry on, and one is sealed or takes over.
    Scenario {
        name: "wake",
        is_large: false,
        bounds: Bounds { looks: 1, seals: 1, takeovers: 1, ..CALM },
        milestones: &[PollingOverLanes, BuiltOnCarriedBatch],
    },
    // It reads the lane of a mount that is leaving.
    Scenario {
        name: "last-look",
        is_large: false,
        bounds: Bounds { looks: 1, leaves: 1, puts_in_flight: 2, slow_links: SECOND, ..CALM },
        milestones: &[PollingOverLanes, SegmentAfterLeaving],
    },
    // One of each kind of fault, between two mounts.
    Scenario {
        name: "every-fault",
        is_large: true,
        bounds: Bounds {
            seals: 1,
            takeovers: 1,
            terms: 1,
            checkpoints: 1,
            leaves: 1,
            breaks: 1,
            puts_in_flight: 2,
            shared_lane: true,
            ..CALM
        },
        milestones: &[
            SegmentBeyondSeal,
            OfferOutlivesWriter,
            TwoEpochsServing,
            WorkResumedAfterTakeover,
            SegmentAfterLeaving,
        ],
    },
    // Two mounts far from their steward, either of which may be sealed.
    Scenario {
        name: "slow-links",
        is_large: true,
        bounds: Bounds {
            mounts: 3,
            grants: 3,
            seals: 1,
            slow_links: GUESTS,
            shared_leases: true,
            shared_lane: true,
            ..CALM
        },
        milestones: &[GrantCrossesRelease, BuiltOnCarriedBatch, ZombieStillServing],
    },
    // Three mounts through an eviction, a takeover and a checkpoint.
    Scenario {
        name: "cleanup",
        is_large: true,
        bounds: Bounds { mounts: 3, seals: 1, takeovers: 1, terms: 1, checkpoints: 1, ..CALM },
        milestones: &[
            OfferOutlivesWriter,
            StraysInherited,
            WorkResumedAfterTakeover,
            WriterForgotten,
        ],
    },
    // Three mounts bring their leases through two changes of steward, with a seal and a leave.
    Scenario {
        name: "long-handover",
        is_large: true,
        bounds: Bounds {
            mounts: 3,
            writes: 1,
            seals: 1,
            takeovers: 2,
            leaves: 1,
            shared_leases: true,
            shared_lane: true,
            ..CALM
        },
        milestones: &[LeaseOutlivesSteward, TwoEpochsServing],
    },
    // Up to three stewards at once.
    Scenario {
        name: "three-epochs",
        is_large: true,
        bounds: Bounds { mounts: 3, writes: 1, seals: 2, takeovers: 2, terms: 1, ..CALM },
        milestones: &[StraysInherited, TwoEpochsServing, SwapReplacedUnseen],
    },
    // Undurable batches are brought through two recoveries, over a slow link.
    Scenario {
        name: "two-recoveries",
        is_large: true,
        bounds: Bounds {
            seals: 2,
            takeovers: 2,
            checkpoints: 1,
            slow_links: SECOND,
            shared_leases: true,
            shared_lane: true,
            broken_releases: true,
            ..CALM
        },
        milestones: &[
            SecretOutlivesSteward,
            BringerSealed,
            SegmentFoundUnsettled,
            SlotSettledWhileJoining,
        ],
    },
    // Three offers, related or not, pass between three mounts.
    Scenario {
        name: "long-chains",
        is_large: true,
        bounds: Bounds { mounts: 3, keys: 2, writes: 3, grants: 5, ..CALM },
        milestones: &[BuiltOnCarriedBatch, EarlierOfferLeftBehind],
    },
    // A new steward recovers lanes that each hold only some of the offers.
    Scenario {
        name: "broken-chains",
        is_large: true,
        bounds: Bounds { mounts: 3, keys: 2, grants: 3, seals: 1, takeovers: 1, ..CALM },
        milestones: &[EarlierOfferLeftBehind, OfferBroughtTwice, WorkResumedAfterTakeover],
    },
    // A third mount carries the batches of one that resumes, across a change of steward.
    Scenario {
        name: "resuming-in-company",
        is_large: true,
        bounds: Bounds {
            mounts: 3,
            seals: 1,
            suspensions: 1,
            takeovers: 1,
            terms: 1,
            checkpoints: 1,
            ..CALM
        },
        milestones: &[SavedByAnotherLane, CallRunAgain],
    },
    // A new steward gathers a chain of batches from the lanes that carried them.
    Scenario {
        name: "carried-recovery",
        is_large: true,
        bounds: Bounds { mounts: 3, writes: 3, grants: 3, seals: 1, takeovers: 1, ..CALM },
        milestones: &[BuiltOnCarriedBatch, SavedByAnotherLane, WorkResumedAfterTakeover],
    },
];
