//! Checkpointing, compaction and repacking: everything that rewrites the index.
//!
//! A pass only ever adds objects. The steward commits its results, and then has its garbage deleted.
//!
//! A *checkpoint* puts recent batches on top of the index, at a cost that follows their size. A
//! *compaction* rewrites the whole index without what is dead, and is due only once enough has
//! changed to pay for that. It starts with a *survey*, so that the steward can ask the mounts about
//! orphans. A *weighing* counts what a crash has leaked towards that. Those who cannot
//! checkpoint read the *tails* of the lanes instead.

mod ancestors;
mod audit;
mod changed;
mod checkpoint;
mod chunk;
mod compaction;
mod difference;
mod error;
mod hinting;
mod history;
mod holders;
mod inspection;
mod leaks;
mod liveness;
mod locality;
mod mentions;
mod moving;
mod output;
mod pins;
mod policy;
mod receiving;
mod residue;
mod rollback;
mod stranded;
mod survey;
mod tails;
mod walk;
mod weighing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Epoch, Head, Manifest, ObjectId};
use tarn_host::HostRef;
use tarn_store::Store;

pub use ancestors::{LostAncestor, check_ancestors, pack_table};
pub use audit::{Audit, Findings, LastUser};
pub use changed::Changed;
pub use compaction::Compacted;
pub use difference::{Difference, Step};
pub use error::UpkeepError;
pub use history::{
    Thinned, begin_history, history_bytes_max, history_of, read_timeline, reclaimable_bytes,
    record, thinning_is_due,
};
pub use holders::Holders;
pub use leaks::find_leaks;
pub use moving::packs_in;
pub use output::{Destination, Output};
pub use pins::{Pins, list_pins, packs_of};
pub use residue::{Residue, find_residue};
pub use survey::Survey;
pub use tails::{Flaw, Tails};
pub use weighing::Weighed;

/// A new top of the index, and the objects that become garbage once it is committed.
#[derive(Debug)]
pub struct Revision {
    /// The new top.
    pub manifest: Manifest,
    /// What only the old one used, with each object's size. A checkpoint's segments are not included.
    pub garbage: BTreeMap<ObjectId, u64>,
    /// These include every pack that the new one uses and the old one did not. History relies on that.
    pub new_packs: BTreeSet<ObjectId>,
    /// Set if it shows another tree than the old one.
    pub changed: Option<Changed>,
    /// The purge for which it has been rid of every dead chunk.
    pub scrubbed_for: Option<u64>,
    /// The checkpointed segments that the new one still refers to, since some of their chunks could
    /// not be read. They are not garbage.
    pub stranded: BTreeSet<ObjectId>,
    /// The segments that were stranded, and have nothing more to give.
    pub cleared: BTreeSet<ObjectId>,
}

impl Revision {
    /// A revision that changes no run.
    pub fn keeping(manifest: Manifest) -> Self {
        let (garbage, new_packs, changed, scrubbed_for, stranded, cleared) = Default::default();
        Self { manifest, garbage, new_packs, changed, scrubbed_for, stranded, cleared }
    }
}

/// One steward's upkeep. Cheap to clone. One checkpoint and one compaction may run at the same
/// time.
#[derive(Clone)]
pub struct Upkeep {
    reader: Reader,
    destination: Arc<Destination>,
    pins: Arc<Pins>,
    audit: Arc<Audit>,
    /// Packs that stopped a compaction. Later ones leave them where they are.
    unreadable: Arc<Mutex<BTreeSet<ObjectId>>>,
}

impl Upkeep {
    /// Upkeep that names its objects after `epoch`.
    pub fn new(host: HostRef, store: Store, reader: Reader, epoch: Epoch) -> Self {
        let pins = Arc::new(Pins::new(store.clone(), reader.clone()));
        let destination =
            Destination::new(host, store, reader.framing().clone(), epoch, Some(reader.clone()));
        let audit = Arc::new(Audit::new(reader.clone()));
        Self { reader, destination, pins, audit, unreadable: Arc::default() }
    }

    /// Deletes `garbage` that the committed `head` lists, except for what a fork still needs, which it
    /// returns. A later compaction of this steward's finds that again.
    pub async fn delete(
        &self,
        head: &Head,
        mut garbage: Vec<ObjectId>,
    ) -> Result<Vec<ObjectId>, UpkeepError> {
        // If the fork has been detached since, these names stand for its own copies, which its history may need.
        let inherited = garbage.extract_if(.., |object| head.inherits(*object));
        let mut keys = Vec::from_iter(inherited.map(tarn_store::stray_key));
        let in_use = self.wrongly_condemned(head, &garbage).await?;
        let unused = garbage.iter().copied().filter(|object| !in_use.contains(object)).collect();
        let unpinned = self.pins.unpinned(head, unused).await?;
        keys.extend(unpinned.iter().map(ObjectId::to_string));
        let unpinned = BTreeSet::from_iter(unpinned);
        garbage.retain(|object| !unpinned.contains(object));
        self.destination.abandoned.lock().extend(&garbage);
        let store = &self.destination.store;
        match head.steward {
            Some(_) => store.delete(&keys).await?,
            None => {
                store
                    .with_patience(policy::LAST_DELETION_PATIENCE + store.slowness())
                    .delete(&keys)
                    .await?
            }
        }
        Ok(garbage)
    }

    /// The packs among `garbage` that the index may use. After a rollback, a steward that made no audit may have listed some.
    async fn wrongly_condemned(
        &self,
        head: &Head,
        garbage: &[ObjectId],
    ) -> Result<BTreeSet<ObjectId>, UpkeepError> {
        if head.rolled_back_in.is_none() {
            return Ok(BTreeSet::new());
        }
        let packs = Vec::from_iter(garbage.iter().copied().filter(pins::is_pack));
        let kept = match self.audit.used_by(&head.manifest, packs.clone()).await {
            Err(error @ UpkeepError::Read(ReadError::Store(_))) => return Err(error),
            Err(error) => {
                tracing::warn!("keeping every pack, since the index cannot be read: {error}");
                return Ok(BTreeSet::from_iter(packs));
            }
            Ok(used) => used,
        };
        for object in &kept {
            tracing::error!("keeping object {object}, which is listed as garbage but is in use");
        }
        Ok(kept)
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

    /// Whether this is a fork that should be compacted before it is paused, even if that is not due.
    pub fn is_wasteful_fork(manifest: &Manifest) -> bool {
        policy::is_wasteful_fork(manifest)
    }
}
