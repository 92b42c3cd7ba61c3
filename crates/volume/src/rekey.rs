//! Giving a paused volume another key, or another server-side encryption for what it writes from now on.

use tarn_format::{Encryption, Head, SecretKey};
use tarn_store::{Store, Version};

use crate::VolumeError;
use crate::abandonment::check_gone;
use crate::head::read_head;
use crate::snapshot_directories::every_snapshot;

/// What a volume is to have from now on.
pub enum NewKey {
    /// What its writes ask of the store.
    OfStore(Encryption),
    /// The user's key, which wraps its data key.
    OfUser(SecretKey),
}

impl NewKey {
    fn enter_in(&self, mut head: Head) -> Head {
        match self {
            Self::OfStore(encryption) => head.encryption = encryption.clone(),
            Self::OfUser(user) => head.keys.iter_mut().for_each(|keys| keys.wrap_for(user)),
        }
        head
    }
}

/// Enters `key` in the head of a volume that is not mounted, and then in those of its snapshots. No other object is rewritten.
pub async fn rekey(store: Store, key: NewKey) -> Result<(), VolumeError> {
    let stored = read_head(&store).await?.ok_or(VolumeError::Missing)?;
    let old = Head::decode(&stored.bytes)?;
    // A mount that has a steward does not read the head, and would go on with the old key.
    check_gone(&store, &stored, &old.members).await?;
    replace_key(&store, &stored.version, old, &key).await?;
    rekey_snapshots(&store, &key).await.map_err(|error| VolumeError::PartlyRekeyed(error.into()))
}

/// These include deleted ones that live on for their forks. Nothing is written under one whose head is damaged.
async fn rekey_snapshots(store: &Store, key: &NewKey) -> Result<(), VolumeError> {
    for (snapshot, _) in every_snapshot(store).await? {
        let Some(stored) = read_head(&snapshot).await? else { continue };
        match Head::decode_in_any_phase(&stored.bytes) {
            Err(error) if !error.may_be_sound() => {}
            head => replace_key(&snapshot, &stored.version, head?, key).await?,
        }
    }
    Ok(())
}

async fn replace_key(
    store: &Store,
    version: &Version,
    old: Head,
    key: &NewKey,
) -> Result<(), VolumeError> {
    let (revision, nonce) = (old.revision + 1, store.host().random());
    let next = key.enter_in(Head { revision, nonce, ..old });
    let found = store.replace(Head::KEY, version, next.encode()).await?;
    match found.as_ref().map(Head::decode_in_any_phase) {
        // If our reply was lost, a mount may have swapped our head before we looked again.
        Some(Ok(found)) if key.enter_in(found.clone()) == found => Ok(()),
        _ => Err(VolumeError::Overtaken),
    }
}
