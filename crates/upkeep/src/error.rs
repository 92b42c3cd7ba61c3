//! Why a pass can fail.

use std::collections::BTreeSet;

use tarn_chunks::ReadError;
use tarn_format::{Damaged, Key, ObjectId};
use tarn_store::StoreError;

/// Why a pass was abandoned. What it had uploaded is left for a later compaction.
#[derive(Clone, Debug, thiserror::Error)]
pub enum UpkeepError {
    /// Something could not be read.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// Something could not be written or listed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// An index that named the chunks in these segments would have files without their bytes.
    #[error("the fast log is missing, and no mount has given the bytes of {} of its segments", .0.len())]
    LostWithLog(BTreeSet<ObjectId>),
    /// A name that should have been fresh is in use.
    #[error("object {0} exists already")]
    NameTaken(ObjectId),
    /// What the pass wrote would be refused by its readers. This is a bug in Tarn.
    #[error("object {0} could not be read back, and was not stored: {1}")]
    Unreadable(ObjectId, Damaged),
    /// The store does not give back what it has just confirmed.
    #[error("what was written does not read back: {0}")]
    NotKept(ReadError),
    /// Nothing is known to be safe to delete.
    #[error("an object under pin/ is damaged, or is the fence of a rollback that has not ended")]
    UnknownPins,
    /// The index holds a value that is not of its key's type.
    #[error("the value of {0:?} does not decode")]
    Value(Key),
}
