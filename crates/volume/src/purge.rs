//! The steps with which a purge begins and ends.

use futures::{TryStreamExt, stream};
use tarn_format::{Pin, PinKey, WriterId};
use tarn_store::Store;
use tarn_upkeep::{find_residue, list_pins};

use crate::abandonment::await_sign;
use crate::stored_view::{current_head, reader_of};
use crate::{VolumeError, release_stale_pins};

const PINS_AT_ONCE: usize = 256;

/// Like [`release_stale_pins`], but it waits to tell the readers that have only just died from the living.
pub async fn release_dead_pins(store: &Store) -> Result<(), VolumeError> {
    let watch = |key: PinKey| async move {
        if let Some(stored) = store.read_if_present(&key.to_string()).await?
            && let Ok(pin) = Pin::decode(key, &stored.bytes)
            && pin.fork == store.url()?
        {
            await_sign(store, &key.to_string(), &stored).await?;
        }
        Ok::<_, VolumeError>(())
    };
    let keys = stream::iter(list_pins(store).await?.into_iter().map(Ok));
    keys.try_for_each_concurrent(PINS_AT_ONCE, watch).await?;
    release_stale_pins(store).await.map(drop)
}

/// Fails if an object of the volume's own may hold a removed byte, unless it is pinned. The purge's mount must have left,
/// and have been the last before `next_writer`.
pub async fn check_purged(store: &Store, next_writer: WriterId) -> Result<(), VolumeError> {
    let head = current_head(store).await?;
    match find_residue(store, &reader_of(store, head.volume), &head).await {
        Ok(residue) if residue.is_empty() => Ok(()),
        _ if current_head(store).await?.next_writer != next_writer => Err(VolumeError::Overtaken),
        found => Err(VolumeError::Unpurged(found?)),
    }
}
