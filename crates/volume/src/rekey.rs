//! Giving a paused volume another server-side encryption for what it writes from now on.

use tarn_format::{Encryption, Head};
use tarn_store::{Store, Version};

use crate::VolumeError;
use crate::abandonment::check_gone;
use crate::head::read_head;
use crate::snapshot_directories::every_snapshot;

/// Has the head of a volume that is not mounted name `encryption`, and then those of its snapshots. No other object is rewritten.
pub async fn rekey(store: Store, encryption: Encryption) -> Result<(), VolumeError> {
    let stored = read_head(&store).await?.ok_or(VolumeError::Missing)?;
    let old = Head::decode(&stored.bytes)?;
    // A mount that has a steward does not read the head, and would go on with the old key.
    check_gone(&store, &stored, &old.members).await?;
    rename_key(&store, &stored.version, old, &encryption).await?;
    rekey_snapshots(&store, &encryption)
        .await
        .map_err(|error| VolumeError::PartlyRekeyed(error.into()))
}

/// These include deleted ones that live on for their forks. Nothing is written under one whose head is damaged.
async fn rekey_snapshots(store: &Store, encryption: &Encryption) -> Result<(), VolumeError> {
    for (snapshot, _) in every_snapshot(store).await? {
        let Some(stored) = read_head(&snapshot).await? else { continue };
        match Head::decode_in_any_phase(&stored.bytes) {
            Err(error) if !error.may_be_sound() => {}
            head => rename_key(&snapshot, &stored.version, head?, encryption).await?,
        }
    }
    Ok(())
}

async fn rename_key(
    store: &Store,
    version: &Version,
    old: Head,
    encryption: &Encryption,
) -> Result<(), VolumeError> {
    let (revision, nonce) = (old.revision + 1, store.host().random());
    let next = Head { revision, nonce, encryption: encryption.clone(), ..old };
    let found = store.replace(Head::KEY, version, next.encode()).await?;
    match found.as_ref().map(Head::decode_in_any_phase) {
        // If our reply was lost, a mount may have swapped our head before we looked again.
        Some(Ok(found)) if found.encryption == next.encryption => Ok(()),
        _ => Err(VolumeError::Overtaken),
    }
}
