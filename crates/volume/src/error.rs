//! Why a job could not be done. Damage that it finds is a [`Problem`].

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use tarn_chunks::ReadError;
use tarn_coordination::MountError;
use tarn_format::{Damaged, HeadError, ObjectId};
use tarn_store::{ProbeError, StoreError};
use tarn_upkeep::{LostAncestor, Residue, UpkeepError};

use crate::{Problem, SnapshotName};

/// Why a job on a volume failed.
#[derive(Debug, thiserror::Error)]
pub enum VolumeError {
    /// There is no volume there.
    #[error("there is no volume there")]
    Missing,
    /// The head cannot be used.
    #[error(transparent)]
    Head(#[from] HeadError),
    /// The head says that it is mounted.
    #[error("it is mounted at {}", .0.join(", "))]
    Mounted(Vec<String>),
    /// It was not unmounted in good order, so part of it is only in its lanes.
    #[error("its last mounts left commits in its log")]
    Uncheckpointed,
    /// A checkpoint could not read a chunk, and no compaction has moved it since.
    #[error("part of a file is only in its log, in object {0}, which could not be read")]
    Stranded(ObjectId),
    /// Its mounts kept changing it faster than it could be read.
    #[error("it keeps changing")]
    Busy,
    /// Somebody mounted, destroyed or replaced it just as its head was to be replaced.
    #[error("it has changed since this command began")]
    Overtaken,
    /// It has no snapshot of this name.
    #[error("there is no snapshot named {0}")]
    NoSnapshot(SnapshotName),
    /// A snapshot went before its fork had pinned it.
    #[error("that snapshot has just been deleted")]
    SnapshotDeleted,
    /// Its oldest point is later.
    #[error("its history does not go back to that time")]
    NoPoint,
    /// The time that was asked for has yet to come.
    #[error("that time is in the future")]
    FutureTime,
    /// A point was thinned, or purged, before it could be pinned.
    #[error("that point has just been dropped from its history")]
    PointDropped,
    /// A rollback's pin has been taken away, so its target's objects may have been deleted.
    #[error(
        "its target was deleted, or this command stalled for so long that it may no longer be kept"
    )]
    PinLost,
    /// The point or snapshot has nothing at this path.
    #[error("the volume had no {0} then")]
    NoPath(PathBuf),
    /// Two volumes cannot be compared.
    #[error("they have no ancestor in common")]
    Unrelated,
    /// A merge's source is its target, or a snapshot or a point of that.
    #[error("they are the same volume")]
    SameVolume,
    /// The object at this URL, which is no part of the tree, cannot be read.
    #[error("object {0} is damaged: {1}")]
    DamagedObject(String, Damaged),
    /// A restore would replace this.
    #[error("{0} exists")]
    PathExists(PathBuf),
    /// A restore has failed, and could not take back what it had put in place.
    #[error("{0}. Some names may have been restored, and what they held is at {1}-NUMBER")]
    PartlyRestored(Box<Self>, PathBuf),
    /// A rekey has failed after it had changed the volume's own head.
    #[error("the volume has its new key, but its snapshots need this command again: {0}")]
    PartlyRekeyed(Box<Self>),
    /// Its dead mounts' lanes could not be taken over.
    #[error(transparent)]
    Mount(#[from] MountError),
    /// The object that holds this name leads to no snapshot.
    #[error("the name of the snapshot {0} is damaged")]
    DamagedName(SnapshotName),
    /// It is a fork, and what it has inherited is out of reach.
    #[error(transparent)]
    Ancestor(#[from] LostAncestor),
    /// It has one already.
    #[error("there is already a snapshot named {0}")]
    NameInUse(SnapshotName),
    /// It cannot be destroyed before these are deleted.
    #[error("it has snapshots: {}", .0.join(", "))]
    HasSnapshots(Vec<String>),
    /// Part of it cannot be read, so the result would lack something that was saved.
    #[error(transparent)]
    Damaged(Problem),
    /// It is a copy of a fork or a snapshot, so nothing would keep what a fork of it inherits.
    #[error("it has no pin on {0}, which may therefore delete objects that it needs")]
    Unpinned(String),
    /// The directory to export into holds something.
    #[error("{0} is not empty")]
    NotEmpty(PathBuf),
    /// The index could not be read.
    #[error(transparent)]
    Read(ReadError),
    /// There is a volume there.
    #[error("the volume exists already")]
    Exists,
    /// The target of a copy came from another source.
    #[error("the target is a copy of another volume, which was at {0}")]
    CopyOfAnother(String),
    /// The target of a copy has changes of its own.
    #[error("the target has been changed since it was copied")]
    CopyChanged,
    /// A restore has found another volume at its mount's URL.
    #[error("the volume at its URL in this store is not the one that is mounted")]
    NotTheMounts,
    /// The caller has asked a copy or a restore to stop.
    #[error("it was interrupted")]
    Interrupted,
    /// The check of what was written has failed.
    #[error("{0} does not read back as it was written")]
    Unfaithful(String),
    /// It cannot be detached while these rely on its pin.
    #[error("its ancestors are also used by {}", .0.join(", "))]
    HasDependants(Vec<String>),
    /// A volume there has lost its head, and these still use its objects.
    #[error("the volume there has lost its head, but its objects are still needed by {}", .0.join(", "))]
    HasOrphans(Vec<String>),
    /// There is none, but its name is not free either.
    #[error(transparent)]
    Taken(HeadError),
    /// What a `create` had stored may have been deleted.
    #[error("`tarn destroy` was run on it meanwhile")]
    Destroyed,
    /// There is no volume there, but there are logs or packs that a new one would trip over.
    #[error("an earlier volume has left objects there, such as {0}")]
    Remains(String),
    /// The store cannot be trusted with a volume.
    #[error(transparent)]
    Probe(ProbeError),
    /// The store did not answer, or refused.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A purge could not empty the fast log at this URL, which the volume has left.
    #[error("removed bytes may still be in the old fast log at {0}: {1}")]
    OldLog(String, StoreError),
    /// A purge has had to leave these.
    #[error("removed bytes may still be stored: {}", name_some(.0))]
    Unpurged(Vec<Residue>),
    /// Packs or an index could not be written.
    #[error(transparent)]
    Upkeep(UpkeepError),
    /// A file of the tree being imported was written to or replaced, so its copy could be torn.
    #[error("{0} changed while it was being copied")]
    SourceChanged(PathBuf),
    /// The tree being imported is larger than the new volume may be.
    #[error("the tree has {bytes} bytes in {inodes} inodes, which is over the quota")]
    OverQuota {
        /// What its files hold.
        bytes: i64,
        /// How many inodes it has.
        inodes: i64,
    },
    /// A local file could not be read or written.
    #[error("{0}: {1}")]
    Local(PathBuf, io::Error),
    /// The notes on a large volume could not be written or read back.
    #[error("cannot keep its notes in a temporary file: {0}")]
    Scratch(io::Error),
}

fn name_some(residue: &[Residue]) -> String {
    const NAMES_MAX: usize = 20;
    let named = residue.iter().take(NAMES_MAX).map(Residue::to_string);
    let rest = residue.len().checked_sub(NAMES_MAX).filter(|rest| *rest > 0);
    Vec::from_iter(named.chain(rest.map(|rest| format!("and {rest} more")))).join("; ")
}

impl From<ProbeError> for VolumeError {
    fn from(error: ProbeError) -> Self {
        match error {
            ProbeError::Store(error) => Self::Store(error),
            error => Self::Probe(error),
        }
    }
}

impl From<ReadError> for VolumeError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Store(error) => Self::Store(error),
            error => Self::Read(error),
        }
    }
}

impl From<UpkeepError> for VolumeError {
    fn from(error: UpkeepError) -> Self {
        match error {
            UpkeepError::Store(error) | UpkeepError::Read(ReadError::Store(error)) => {
                Self::Store(error)
            }
            error => Self::Upkeep(error),
        }
    }
}

/// Says which local file an error is about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, VolumeError>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, VolumeError> {
        self.map_err(|error| VolumeError::Local(path.to_owned(), error.into()))
    }
}

/// A path under `root` for a message, given its names from the last to the first.
///
/// Only the end of a very long path is shown, so that a deep tree cannot make a report huge.
pub(crate) fn shown_path(root: &Path, names: impl Iterator<Item: Into<OsString>>) -> PathBuf {
    const PATH_BYTES_MAX: usize = 4096;
    let (mut shown, mut bytes) = (Vec::new(), 0);
    for name in names.map(Into::into) {
        bytes += name.len() + 1;
        if bytes > PATH_BYTES_MAX {
            shown.push(OsString::from("..."));
            break;
        }
        shown.push(name);
    }
    std::iter::once(root.into()).chain(shown.into_iter().rev()).collect()
}
