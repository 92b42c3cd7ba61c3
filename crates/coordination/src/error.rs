//! What can go wrong, in the terms that callers act on.

use tarn_format::{HeadError, Levels, Seat};
use tarn_store::StoreError;
use tarn_upkeep::LostAncestor;

/// Why a volume could not be mounted.
#[derive(Clone, Debug, thiserror::Error)]
pub enum MountError {
    /// The prefix holds no head.
    #[error("there is no volume there")]
    NoVolume,
    /// The head is damaged, or of a later format or level.
    #[error(transparent)]
    Head(#[from] HeadError),
    /// Wrong keys, no permission or no such bucket.
    #[error("the store refused: {0}")]
    StoreRefused(String),
    /// The keys may read the volume, but not write it.
    #[error("the store refused a write to the head: {0}")]
    HeadUnwritable(String),
    /// The store did not answer for several seconds.
    #[error("the store is not answering: {0}")]
    StoreUnreachable(String),
    /// The volume's fast log cannot be reached, or has been emptied.
    #[error(transparent)]
    Log(StoreError),
    /// It does not enforce conditions, or an object could not be read.
    #[error(transparent)]
    Store(StoreError),
    /// It is a fork, and what it has inherited is out of reach.
    #[error(transparent)]
    Ancestor(#[from] LostAncestor),
    /// A steward is renewing the head, but does not answer us.
    #[error("the mount that coordinates this volume is alive, but cannot be reached at {0}")]
    StewardUnreachable(String),
    /// These keys may not write, so they cannot suspend the writer at this address.
    #[error("the writer at {0} does not answer, and may have changes that it has yet to store")]
    SilentWriter(String),
    /// These keys may not write, and the volume's writers do not wait for such a mount unless it has joined a steward.
    #[error(
        "this mount cannot write to the store, the volume has no steward at work, and its setting `read-only-keys` is off"
    )]
    NoPolling,
    /// Every seat is taken by a mount that is at work.
    #[error("it has {} mounts already, which is the limit", Seat::COUNT)]
    Full,
    /// The volume is mounted by a build that this one cannot talk to.
    #[error("another release of Tarn has it mounted, which speaks {0}, and this one speaks {spoken}", spoken = Levels::SPOKEN)]
    OtherProtocol(Levels),
    /// The volume's level cannot rise, because of the members at these addresses.
    #[error("the mounts at {} do not speak that level", .0.join(", "))]
    MembersBehind(Vec<String>),
    /// A command that needs the volume to be paused has been run while this mount was dormant.
    #[error(
        "the volume was destroyed, rolled back, restored or given another log while this mount slept, so it must be mounted again"
    )]
    Overslept,
    /// The same has happened while it was starting.
    #[error(
        "the volume was destroyed, rolled back or given another log just as it was being mounted"
    )]
    Superseded,
    /// This process was to carry on from another, and cannot.
    #[error(transparent)]
    Estate(#[from] tarn_estate::Unreadable),
    /// A lane that a crashed mount left cannot be read, or no seat came free.
    #[error("{0}")]
    Stuck(String),
}

impl MountError {
    /// Why the store could not be found to enforce conditions.
    pub(crate) fn of_probe(error: StoreError) -> Self {
        match error {
            StoreError::Refused(why) => Self::HeadUnwritable(why),
            error => Self::Store(error),
        }
    }

    /// Whether waiting is unlikely to help.
    pub(crate) fn is_lasting(&self) -> bool {
        self.is_final() || matches!(self, Self::NoVolume | Self::Full | Self::OtherProtocol(_))
    }

    /// Whether only another process can do better.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::Overslept | Self::Head(HeadError::UnspokenLevel(_)))
    }
}

/// Why an operation could not be carried out. The cause has been logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// This mount has lost its right to write, until it rejoins or is mounted again.
    #[error("this mount's lease has lapsed")]
    Lapsed,
    /// A read-only mount tried to change a key.
    #[error("this mount's keys may not write to the store")]
    Forbidden,
    /// Neither a steward nor the store answered in time.
    #[error("the volume cannot be reached")]
    Unreachable,
    /// An object is missing or damaged.
    #[error("stored data cannot be read")]
    Unreadable,
}
