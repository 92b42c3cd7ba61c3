//! Giving a paused volume another server-side encryption for what it writes from now on.

use tarn_format::{Encryption, Head};
use tarn_store::Store;

use crate::VolumeError;
use crate::abandonment::check_gone;
use crate::head::read_head;

/// Has the head of a volume that is not mounted name `encryption`. No other object is rewritten.
pub async fn rekey(store: Store, encryption: Encryption) -> Result<(), VolumeError> {
    let stored = read_head(&store).await?.ok_or(VolumeError::Missing)?;
    let old = Head::decode(&stored.bytes)?;
    // A mount that has a steward does not read the head, and would go on with the old key.
    check_gone(&store, &stored, &old.members).await?;
    let (revision, nonce) = (old.revision + 1, store.host().random());
    let next = Head { revision, nonce, encryption, ..old };
    let found = store.replace(Head::KEY, &stored.version, next.encode()).await?;
    match found.as_ref().map(Head::decode) {
        // If our reply was lost, a mount may have swapped our head before we looked again.
        Some(Ok(found)) if found.encryption == next.encryption => Ok(()),
        _ => Err(VolumeError::Overtaken),
    }
}
