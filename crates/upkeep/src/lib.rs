//! Folding, sweeping and repacking: everything that rewrites the index.
//!
//! Upkeep only ever adds objects. The steward commits its results, and deletes its garbage.
//!
//! A *fold* puts recent batches on top of the index, at a cost that follows their size. A *sweep*
//! rewrites the whole index without what is dead, and is due only once enough has changed to pay
//! for that. It starts with a *survey*, so that the steward can ask the mounts about orphans.
//! Those who cannot fold read the *tails* of the lanes instead.

mod chunk;
mod fold;
mod leaks;
mod liveness;
mod moving;
mod output;
mod policy;
mod survey;
mod sweep;
mod tails;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Damaged, Epoch, Key, Manifest, ObjectId};
use tarn_host::HostRef;
use tarn_store::{Store, StoreError};

pub use leaks::find_leaks;
pub use output::{Destination, Output};
pub use survey::Survey;
pub use sweep::Swept;
pub use tails::{Flaw, Tails};

/// Why a pass was abandoned. What it had uploaded is left for a later sweep.
#[derive(Clone, Debug, thiserror::Error)]
pub enum UpkeepError {
    /// Something could not be read.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// Something could not be written or listed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A name that should have been fresh is in use.
    #[error("object {0} exists already")]
    NameTaken(ObjectId),
    /// What the pass wrote would be refused by its readers. This is a bug in Tarn.
    #[error("object {0} could not be read back, and was not stored: {1}")]
    Unreadable(ObjectId, Damaged),
    /// The index holds a value that is not of its key's type.
    #[error("the value of {0:?} does not decode")]
    Value(Key),
}

/// A new top of the index, and the objects that become garbage once it is committed.
#[derive(Debug)]
pub struct Revision {
    /// The new top.
    pub manifest: Manifest,
    /// What only the old one used. A fold's segments are not included.
    pub garbage: Vec<ObjectId>,
}

/// One steward's upkeep. Cheap to clone. One fold and one sweep may run at the same time.
#[derive(Clone)]
pub struct Upkeep {
    reader: Reader,
    destination: Arc<Destination>,
    /// Packs that stopped a sweep. Later ones leave them where they are.
    unreadable: Arc<Mutex<BTreeSet<ObjectId>>>,
}

impl Upkeep {
    /// Upkeep that names its objects after `epoch`.
    pub fn new(host: HostRef, store: Store, reader: Reader, epoch: Epoch) -> Self {
        let destination =
            Destination::new(host, store, reader.volume(), epoch, Some(reader.clone()));
        Self { reader, destination, unreadable: Arc::default() }
    }

    /// Whether enough has changed to pay for a sweep.
    ///
    /// It stays true while a mount keeps a large orphan open, so pause between sweeps.
    pub fn sweep_is_due(manifest: &Manifest) -> bool {
        policy::sweep_is_due(manifest)
    }
}
