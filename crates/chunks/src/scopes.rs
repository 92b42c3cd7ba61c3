//! Under which names the disk cache keeps objects, so that mounts with different keys can share it.
//!
//! A scope is named by the store's endpoint, the URL of the volume that holds the object, and that volume's ids.
//!
//! - A mount may put anything in its **own scope**, and read all of it. It has read that volume's head, and so could
//!   read and change the volume anyway.
//! - It puts in an **ancestor's scope** only what the store itself has sent from that ancestor's prefix, and what it has
//!   decoded from that. What a peer sends goes in its own scope.
//! - It reads there only once the store has let its own keys read one of that ancestor's objects.
//!
//! So a head that is forged to name another tenant's volume can neither read nor spoil what is cached of that.

use std::time::Duration;

use tarn_format::{ChunkId, ObjectId, Place, VolumeId};
use tarn_store::{Store, Urgency};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::span::hash;

/// The [user](Scope::user) of every unpacked copy.
pub(crate) const NOBODY: u32 = 0;
/// The user of all that any mount has guessed at, and nobody has read yet. Others are odd.
const GUESSERS: u32 = 2;
const PROOF_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(crate) struct Scope {
    pub(crate) name: [u8; 32],
    /// Whose share of the cache its spans count towards: a mount's, or that of all the forks of an ancestor.
    pub(crate) user: u32,
}

impl Scope {
    fn named(name: &str) -> Self {
        let name = *blake3::hash(name.as_bytes()).as_bytes();
        Self { name, user: u32::from_le_bytes(*name.first_chunk().expect("it is longer")) | 1 }
    }

    pub(crate) fn guessing(self) -> Self {
        Self { user: GUESSERS, ..self }
    }

    /// For the plain copy of one of its chunks. A forged index may put any chunk at any place.
    pub(crate) fn unpacking(self, id: ChunkId, place: Place) -> Self {
        Self { name: hash((self.name, id, place)), user: NOBODY }
    }
}

pub(crate) struct Scopes {
    store: Store,
    volume: VolumeId,
    pub(crate) own: Scope,
    proving: Mutex<()>,
}

impl Scopes {
    pub(crate) fn new(store: Store, volume: VolumeId) -> Self {
        let user = store.host().random() as u32 | 1;
        let own = Scope { user, ..Scope::named(&store.full_name(volume)) };
        Self { store, volume, own, proving: Mutex::default() }
    }

    /// The scope of the ancestor from whose prefix `object` is read.
    pub(crate) fn of_ancestor(&self, object: ObjectId) -> Option<Scope> {
        self.store.full_name_of_holder(self.volume, object).map(|name| Scope::named(&name))
    }

    /// The same, if this mount may read there.
    pub(crate) fn common(&self, object: ObjectId) -> Option<Scope> {
        self.is_common(object).then(|| self.of_ancestor(object))?
    }

    pub(crate) fn is_common(&self, object: ObjectId) -> bool {
        self.store.has_read_from_holder(object)
    }

    /// Where to look for `object`, in order.
    pub(crate) fn readable(&self, object: ObjectId) -> Vec<Scope> {
        self.common(object).into_iter().chain([self.own]).collect()
    }

    /// Asks the store for one byte of `object`, unless this mount may read its ancestor's scope already.
    pub(crate) async fn earn(&self, object: ObjectId) {
        let earn = async {
            let _turn = self.proving.lock().await;
            if !self.is_common(object) {
                _ = self.store.read(&object.to_string(), Some(0..1), Urgency::Foreground).await;
            }
        };
        _ = timeout(PROOF_PATIENCE, earn).await;
    }
}
