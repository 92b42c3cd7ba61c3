//! The steps. A steward goes by the number of the mount that hosts it.

use crate::history::BatchId;
use crate::network::Mode;
use crate::store::Garbage;
use crate::{Key, MountId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Write { mount: MountId, key: Key },
    SendCopy { mount: MountId, deputy: Option<MountId> },
    ReturnUnanswered { mount: MountId, batch: BatchId },
    Offer { mount: MountId },
    Release { mount: MountId, key: Key, keep: Mode },
    SendSegment { mount: MountId },
    LandSegment { mount: MountId, flight: usize },
    LearnOfSegment { mount: MountId },
    Disconnect { mount: MountId },
    ForgetLease { mount: MountId, key: Key },
    Join { mount: MountId, steward: MountId },
    AbandonJoin { mount: MountId, steward: MountId },
    Suspend { mount: MountId },
    LandLateSegment { mount: MountId, put: usize },
    Resume { mount: MountId, steward: MountId },
    Leave { mount: MountId },
    Die { mount: MountId },
    TakeOver { mount: MountId },
    TakeOverUnawares { mount: MountId },

    Grant { steward: MountId, to: MountId, key: Key, mode: Mode },
    Seal { steward: MountId, lane: MountId },
    HearOfDeath { steward: MountId, of: MountId },
    OfferKept { steward: MountId, of: MountId },
    GiveUp { steward: MountId, on: MountId },
    ReadLane { steward: MountId, lane: MountId },
    SeeOut { steward: MountId, read_only_mount: MountId },
    Checkpoint { steward: MountId },
    CheckpointPart { steward: MountId, batch: BatchId },
    Swap { steward: MountId },
    LearnOfSwap { steward: MountId },
    CloseVolume { steward: MountId },

    BeginLook,
    LookAtLane { lane: MountId },

    DeliverToSteward { from: MountId },
    DeliverToMount { to: MountId },
    DeliverAbandonedJoin,
    Delete { lane: MountId, garbage: Garbage },
    EndTerm,
}
