//! Checkpointing, compaction and repacking: everything that rewrites the index.
//!
//! A pass only ever adds objects. The steward commits its results, and then has its garbage deleted.
//!
//! A *checkpoint* puts recent batches on top of the index, at a cost that follows their size. A
//! *compaction* rewrites the whole index without what is dead, and is due only once enough has
//! changed to pay for that. It starts with a *survey*, so that the steward can ask the mounts about
//! orphans. Those who cannot checkpoint read the *tails* of the lanes instead.

mod ancestors;
mod checkpoint;
mod chunk;
mod compaction;
mod error;
mod leaks;
mod liveness;
mod moving;
mod output;
mod pins;
mod policy;
mod stranded;
mod survey;
mod tails;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_chunks::Reader;
use tarn_format::{Epoch, Head, Manifest, ObjectId};
use tarn_host::HostRef;
use tarn_store::Store;

pub use ancestors::{LostAncestor, check_ancestors};
pub use compaction::Compacted;
pub use error::UpkeepError;
pub use leaks::find_leaks;
pub use output::{Destination, Output};
pub use pins::{Pins, list_pins};
pub use survey::Survey;
pub use tails::{Flaw, Tails};

/// A new top of the index, and the objects that become garbage once it is committed.
#[derive(Debug)]
pub struct Revision {
    /// The new top.
    pub manifest: Manifest,
    /// What only the old one used. A checkpoint's segments are not included.
    pub garbage: Vec<ObjectId>,
    /// The checkpointed segments that the new one still refers to, since some of their chunks could
    /// not be read. They are not garbage.
    pub stranded: BTreeSet<ObjectId>,
    /// The segments that were stranded, and have nothing more to give.
    pub cleared: BTreeSet<ObjectId>,
}

impl Revision {
    /// A revision that changes no run.
    pub fn keeping(manifest: Manifest) -> Self {
        Self { manifest, garbage: Vec::new(), stranded: BTreeSet::new(), cleared: BTreeSet::new() }
    }
}

/// One steward's upkeep. Cheap to clone. One checkpoint and one compaction may run at the same
/// time.
#[derive(Clone)]
pub struct Upkeep {
    reader: Reader,
    destination: Arc<Destination>,
    pins: Arc<Pins>,
    /// Packs that stopped a compaction. Later ones leave them where they are.
    unreadable: Arc<Mutex<BTreeSet<ObjectId>>>,
}

impl Upkeep {
    /// Upkeep that names its objects after `epoch`.
    pub fn new(host: HostRef, store: Store, reader: Reader, epoch: Epoch) -> Self {
        let pins = Arc::new(Pins::new(store.clone(), reader.clone()));
        let destination =
            Destination::new(host, store, reader.volume(), epoch, Some(reader.clone()));
        Self { reader, destination, pins, unreadable: Arc::default() }
    }

    /// Deletes `garbage` that the committed `head` lists, except for what a fork still needs, which it
    /// returns. A later compaction of this steward's finds that again.
    pub async fn delete(
        &self,
        head: &Head,
        mut garbage: Vec<ObjectId>,
    ) -> Result<Vec<ObjectId>, UpkeepError> {
        let unpinned = self.pins.unpinned(head, garbage.clone()).await?;
        let keys: Vec<_> = unpinned.iter().map(ObjectId::to_string).collect();
        let unpinned = BTreeSet::from_iter(unpinned);
        garbage.retain(|object| !unpinned.contains(object));
        self.destination.abandoned.lock().extend(&garbage);
        self.destination.store.delete(&keys).await?;
        Ok(garbage)
    }

    /// How many times over enough has changed to pay for a compaction, once `crashed` more lanes have been sealed.
    pub fn arrears(manifest: &Manifest, crashed: u64) -> u64 {
        policy::arrears(manifest, crashed)
    }

    /// Whether enough has changed to pay for a compaction.
    ///
    /// It stays true while a mount keeps a large orphan open, so pause between compactions.
    pub fn compaction_is_due(manifest: &Manifest) -> bool {
        policy::compaction_is_due(manifest)
    }
}
