//! The damage that a check or an export can find.

use tarn_chunks::ReadError;
use tarn_format::{BatchId, Damaged, Ino, Key, ObjectId};
use tarn_store::StoreError;
use tarn_upkeep::{Flaw, LostAncestor};

use crate::SnapshotName;

/// Something that is wrong with a volume.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    /// An object that is referred to is not in the store.
    #[error("object {0} is missing")]
    Missing(ObjectId),
    /// An object is not as it was written.
    #[error("object {0} is damaged: {1}")]
    Damaged(ObjectId, Damaged),
    /// An object that is referred to is about to be deleted.
    #[error("object {0} is both in use and on the garbage list")]
    Condemned(ObjectId),
    /// The history has an object down as unused by an index that uses it.
    #[error(
        "object {0} is in use, but is due for deletion as points expire; `tarn gc` corrects that"
    )]
    Misfiled(ObjectId),
    /// A later batch of the same writer is in a lane, and this one is in none.
    #[error("batch {} of writer {} is in no lane", .0.sequence, .0.writer)]
    Skipped(BatchId),
    /// One of a fork's ancestors has no pin for it, as happens to a copy of a fork and to its forks.
    #[error("it has no pin on {0}, which may therefore delete objects that it needs")]
    Unpinned(String),
    /// One of a fork's ancestors is gone, or closed to these keys.
    #[error(transparent)]
    Ancestor(LostAncestor),
    /// The object that holds this name leads to no snapshot.
    #[error("the name of the snapshot {0} is damaged")]
    DamagedName(SnapshotName),
    /// A snapshot's head is damaged, or its pin is.
    #[error("the snapshot {0} is damaged: {1}")]
    Snapshot(SnapshotName, String),
    /// A key is of no known kind, or its value is not of its type.
    #[error("the index entry {0:?} does not decode")]
    Undecodable(Key),
    /// An inode is at odds with itself or with the tree.
    #[error("inode {0} {1}")]
    Inode(Ino, String),
}

impl From<Flaw> for Problem {
    fn from(flaw: Flaw) -> Self {
        match flaw {
            Flaw::Missing(object) => Self::Missing(object),
            Flaw::Damaged(object, why) => Self::Damaged(object, why),
            Flaw::Skipped(batch) => Self::Skipped(batch),
        }
    }
}

impl Problem {
    /// The volume's own fault in a failed read, or else the store's error.
    pub(crate) fn of(error: ReadError) -> Result<Self, StoreError> {
        match error {
            ReadError::Missing(object) => Ok(Self::Missing(object)),
            ReadError::Damaged(object, why) => Ok(Self::Damaged(object, why)),
            ReadError::Store(error) => Err(error),
        }
    }
}
