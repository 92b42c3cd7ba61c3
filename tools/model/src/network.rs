//! The links from each mount to its steward. Each keeps its messages in order until it breaks.

use smallvec::SmallVec;

use crate::history::{BatchId, Batches, Image};
use crate::store::{Segments, Slot};
use crate::{KEYS_MAX, Key, MountId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Link {
    /// Who hosts the steward that was dialled.
    pub(crate) host: MountId,
    /// False once the steward has let go of its end, which the mount may never notice.
    pub(crate) is_attended: bool,
    pub(crate) to_steward: SmallVec<[ToSteward; 2]>,
    pub(crate) to_mount: SmallVec<[ToMount; 2]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Mode {
    #[default]
    None,
    Shared,
    Exclusive,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Join {
    pub(crate) writer: MountId,
    pub(crate) is_newcomer: bool,
    pub(crate) epoch: u8,
    pub(crate) segments: Segments,
    pub(crate) leases: [Mode; KEYS_MAX],
    pub(crate) offers: Batches,
    /// What it holds as a deputy.
    pub(crate) kept: Batches,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Welcome {
    pub(crate) published: Image,
    pub(crate) index: Batches,
    /// The batches of writers that the head no longer lists.
    pub(crate) unlisted: Batches,
    /// Where the mount's lane goes on, if it is resuming.
    pub(crate) next_slot: Slot,
}

/// A join on a link that its mount has given up. It may still arrive.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct AbandonedJoin {
    pub(crate) host: MountId,
    pub(crate) join: Join,
    /// Whether the steward there has since accepted a later join from the same mount.
    pub(crate) is_overtaken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ToSteward {
    Release {
        key: Key,
        keep: Mode,
        grants_seen: u8,
    },
    Stored {
        slot: Slot,
        batches: Batches,
    },
    Offer(Batches),
    Keep(Batches),
    /// A deputy's answer.
    Deputed(Batches),
    Leave,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ToMount {
    Welcome(Welcome),
    Checkpointed(Batches),
    /// A read lease until this term ends.
    Renewed,
    Grant {
        key: Key,
        mode: Mode,
    },
    Carry(BatchId),
    /// To a deputy.
    Keep(Batches),
    Kept(Batches),
    Publish(Batches),
}

impl Link {
    pub(crate) fn to(host: MountId) -> Self {
        Self { host, is_attended: true, to_steward: SmallVec::new(), to_mount: SmallVec::new() }
    }

    pub(crate) fn drop_at_steward(&mut self) {
        self.is_attended = false;
        self.to_steward.clear();
    }
}
