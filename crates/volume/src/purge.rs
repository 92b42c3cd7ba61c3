//! The steps with which a purge begins and ends.

use futures::{StreamExt, TryStreamExt, future, stream};
use tarn_format::{Pin, PinKey, WriterId};
use tarn_store::Store;
use tarn_upkeep::{find_residue, list_pins};

use crate::abandonment::await_sign;
use crate::stored_view::{current_head, reader_of};
use crate::{VolumeError, release_stale_pins};

const PINS_AT_ONCE: usize = 256;

/// Like [`release_stale_pins`], but it waits to tell the readers that have only just died from the living.
pub async fn release_dead_pins(store: &Store) -> Result<(), VolumeError> {
    await_readers_signs(store).await?;
    release_stale_pins(store).await.map(drop)
}

/// Waits until each reader's pin has been rewritten, or looks abandoned. Returns whether there was any.
pub(crate) async fn await_readers_signs(store: &Store) -> Result<bool, VolumeError> {
    let watch = |key: PinKey| async move {
        if let Some(stored) = store.read_if_present(&key.to_string()).await?
            && let Ok(pin) = Pin::decode(key, &stored.bytes)
            && pin.fork == store.url()?
        {
            await_sign(store, &key.to_string(), &stored).await?;
            return Ok(true);
        }
        Ok::<_, VolumeError>(false)
    };
    let signs = stream::iter(list_pins(store).await?).map(watch).buffer_unordered(PINS_AT_ONCE);
    signs.try_fold(false, |any, it| future::ok(any || it)).await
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
