//! What a client can ask of a mount.

use serde::{Deserialize, Serialize};

/// The call whose success ends a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Commit {
    /// The namespace call itself: visible everywhere, but not promised to survive a crash.
    Bare,
    Close,
    /// Of the file, or for a change to a name, of its directories.
    Fsync,
    /// The write itself, under `O_DSYNC`.
    Synchronous,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    File,
    Directory,
    Symlink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lock {
    Flock,
    Fcntl,
    /// On the bytes of one slot only.
    OpenDescription,
}

/// How a rewrite gets rid of the bytes past its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Shrink {
    OnOpen,
    Truncate,
    Punch,
}

impl Shrink {
    /// How much a rewrite writes, before it shrinks the file.
    pub(crate) fn length_written(self, size: u64, hole: u64) -> u64 {
        if self == Self::OnOpen { size } else { size + hole + 4_112 }
    }
}

/// What goes with the one `write` of an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Appending {
    Plain,
    /// `O_APPEND` is set after the open.
    Switched,
    /// The log is read through another descriptor before the commit.
    ReadingBack,
    /// Another thread keeps closing dups.
    ClosingDups,
    /// Calls of `fallocate` that change nothing come before the commit.
    Tidying,
    /// The descriptor lacks `O_APPEND`, and the call has `RWF_APPEND`.
    Flagged,
}

/// How a file is looked at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Manner {
    Plain,
    /// As `Plain`, but a read may end short of the size in `fstat`.
    Shrinking,
    /// Through a descriptor that was opened earlier.
    Held,
    /// The same, by `fstat` and `sendfile`, which uses the page cache even where `read` does not.
    Spliced,
    /// By `sendfile` alone, for which the kernel need not ask the daemon anything.
    SplicedBlindly,
    /// From where the last such read ended, and on to the end. The answer includes the earlier bytes.
    Followed,
    /// The same, by `fstat` and `pread`.
    FollowedBySize,
    Mapped,
    /// Through a mapping that was made earlier, of a file that keeps its size. That is as blind.
    MappedEarlier,
    /// By running it. It is a program that prints its own pages.
    Executed,
    /// Seconds after opening it, by when it has been replaced.
    Lingering,
    /// Through this hard link, if it is there.
    Alias(String),
    /// By an `O_PATH` open, for which the kernel needs only the name.
    Located,
    /// Its extended attribute, and not its bytes.
    Label,
}

/// What keeps an unprivileged user out of a file or directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Gate {
    Mode,
    Owner,
}

/// The ways to mount that change what is promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mode {
    pub async_close: bool,
    pub rejoin: bool,
    pub read_only: bool,
    /// Its keys may only read.
    pub read_only_keys: bool,
}

/// How many directories of a nest are moved into one another.
pub(crate) const NESTED: u8 = 4;
/// Under this directory, mounts move and remove the names that other calls are resolving.
pub(crate) const CONTESTED: &str = "contested/";
/// Under this directory, what is written to a file is wrapped in a program.
pub(crate) const PROGRAMS: &str = "programs/";

/// The files of [`Action::Draft`].
pub(crate) const DRAFTS: &str = "drafts";
/// A name in this directory says that the draft of that name has been written.
pub(crate) const WRITTEN: &str = "written";
/// The file that drafts replace.
pub(crate) const PUBLISHED: &str = "published";

/// A short run of system calls on one path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Action {
    /// One `pwrite` of `size` bytes at `slot * size`, perhaps while another thread closes dups.
    Overwrite {
        slot: u64,
        size: u64,
        commit: Commit,
        closing_dups: bool,
    },
    /// Writes and closes `staging/ID`, then renames it over the path.
    Replace {
        size: u64,
        commit: Commit,
    },
    /// Creates and writes a file, says so, and rests before it closes it.
    Draft {
        size: u64,
        rest_ms: u64,
    },
    /// Renames a draft over the path. If it `detours`, it first links that, and renames it to a free name.
    Publish {
        from: String,
        detours: bool,
    },
    /// One `write` under `O_APPEND`.
    Append {
        size: u64,
        commit: Commit,
        style: Appending,
    },
    /// Creates the file with `O_EXCL`, writes it and closes it.
    Claim {
        size: u64,
    },
    /// Takes a lock, reads the file and overwrites a slot, perhaps through a mapping made earlier.
    /// It fsyncs before unlocking, or else unlocks before closing.
    Update {
        slot: u64,
        size: u64,
        lock: Lock,
        mapped: bool,
        commit: Commit,
    },
    /// Leaves the file, in place, as `size` new bytes and then a hole.
    Rewrite {
        size: u64,
        hole: u64,
        shrink: Shrink,
        commit: Commit,
    },
    /// Sets an extended attribute.
    Label {
        size: u64,
        commit: Commit,
    },
    /// Sets the mtime to the operation's id.
    Stamp {
        commit: Commit,
    },
    /// Lets an unprivileged user in, or shuts them out. What is not there is first made, shut.
    /// With `Commit::Close` it writes and closes the file and then sets its mode, as a linker does.
    Permit {
        kind: EntryKind,
        gate: Gate,
        admits: bool,
        commit: Commit,
    },
    /// As that user, opens a file, or looks up a name inside a directory.
    Knock(EntryKind),
    Create {
        kind: EntryKind,
        commit: Commit,
    },
    /// Creates an empty file with `O_EXCL` and closes it, unless its directory has gone.
    Insert,
    Link {
        from: String,
        commit: Commit,
    },
    Remove {
        kind: EntryKind,
        commit: Commit,
    },
    Move {
        to: String,
        commit: Commit,
    },
    /// Makes a nest in one step: numbered directories, and `left` and `right` with a marker each.
    BuildNest,
    /// Moves one numbered directory of a nest into another, or to the top.
    Nest {
        moved: u8,
        into: Option<u8>,
    },
    /// Swaps a nest's `left` and `right`.
    Exchange,
    /// Names every numbered directory that can be reached from the top of a nest.
    Census,
    Read(Manner),
    Stat(Manner),
    List,
    /// An fsync of a clean file, or of the root, that has been open since the session began.
    Probe,
    /// One `tarn batch` or `tarn run`. The ids of its members' operations lead to its own.
    Batch,
    /// `tarn rebuildable`, of this directory.
    Mark(String),
    Mount(Mode),
    Unmount,
}

impl Action {
    pub(crate) const READ: Self = Self::Read(Manner::Plain);
    pub(crate) const STAT: Self = Self::Stat(Manner::Plain);

    /// How the action ends, if it is a change or an fsync.
    pub(crate) fn commit(&self) -> Option<Commit> {
        match *self {
            Self::Overwrite { commit, .. }
            | Self::Replace { commit, .. }
            | Self::Append { commit, .. }
            | Self::Update { commit, .. }
            | Self::Rewrite { commit, .. }
            | Self::Label { commit, .. }
            | Self::Link { commit, .. }
            | Self::Stamp { commit }
            | Self::Permit { commit, .. }
            | Self::Create { commit, .. }
            | Self::Remove { commit, .. }
            | Self::Move { commit, .. } => Some(commit),
            Self::Nest { .. } | Self::Exchange | Self::Publish { .. } => Some(Commit::Bare),
            Self::Claim { .. } | Self::Insert | Self::Draft { .. } => Some(Commit::Close),
            Self::BuildNest | Self::Probe => Some(Commit::Fsync),
            Self::Read(_) | Self::Stat(_) | Self::List | Self::Census | Self::Knock(_) => None,
            Self::Batch | Self::Mark(_) | Self::Mount(_) | Self::Unmount => None,
        }
    }

    pub(crate) fn is_change(&self) -> bool {
        self.commit().is_some() && *self != Self::Probe
    }

    /// The kernel may answer it without asking the daemon.
    pub(crate) fn is_blind(&self) -> bool {
        matches!(self, Self::Read(Manner::SplicedBlindly | Manner::MappedEarlier))
    }

    pub(crate) fn is_fsync(&self) -> bool {
        matches!(self.commit(), Some(Commit::Fsync | Commit::Synchronous))
    }

    /// It makes its name, and succeeds only if that was not there.
    pub(crate) fn creates(&self) -> bool {
        matches!(self, Self::Create { .. } | Self::Claim { .. } | Self::Insert | Self::Link { .. })
    }

    /// The number and size of the slot that it overwrites in place.
    pub(crate) fn slot(&self) -> Option<(u64, u64)> {
        match *self {
            Self::Overwrite { slot, size, .. } | Self::Update { slot, size, .. } => {
                Some((slot, size))
            }
            _ => None,
        }
    }

    /// How many bytes it writes, if any.
    pub(crate) fn size(&self) -> Option<u64> {
        match *self {
            Self::Overwrite { size, .. }
            | Self::Replace { size, .. }
            | Self::Append { size, .. }
            | Self::Claim { size }
            | Self::Draft { size, .. }
            | Self::Rewrite { size, .. }
            | Self::Label { size, .. }
            | Self::Update { size, .. } => Some(size),
            _ => None,
        }
    }
}
