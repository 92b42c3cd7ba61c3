//! The steps with which a purge begins and ends.

use futures::{StreamExt, TryStreamExt, future, stream};
use tarn_coordination::WINDOW;
use tarn_format::{ObjectId, Pin, PinKey, WriterId};
use tarn_store::Store;
use tarn_upkeep::{Pins, find_residue, list_pins, plug_lanes, plug_objects};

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

/// Keeps PUTs that are still on their way from undoing a purge, whose mount has left. That mount's `store` must have
/// been [noting its deletions](Store::noting_deletions).
pub async fn shut_out_late_puts(store: &Store) -> Result<(), VolumeError> {
    let (head, mut deleted) = (current_head(store).await?, store.deleted());
    // A detach's copies lie under other keys, and no mount has sent those.
    let fork = head.kinship.as_ref().and_then(|kinship| kinship.adopted);
    deleted.retain(|key| {
        !ObjectId::parse(key).zip(fork).is_some_and(|(it, at)| it.is_before_fork(at))
    });
    plug_objects(store, &deleted).await?;
    plug_lanes(store, &head, WINDOW).await?;
    if head.log.is_some() {
        // The lanes from before the fast log.
        plug_lanes(&store.main_bucket(), &head, WINDOW).await?;
    }
    Ok(())
}

/// Fails if an object of the volume's own may hold a removed byte, unless it is pinned. The purge's mount must have left,
/// and have been the last before `next_writer`. Gives the number of pins, with those that have gone since they excused an object.
pub async fn check_purged(store: &Store, next_writer: WriterId) -> Result<usize, VolumeError> {
    let head = current_head(store).await?;
    let reader = reader_of(store, head.volume);
    let pins = Pins::new(store.clone(), reader.clone());
    match find_residue(store, &reader, &head, &pins).await {
        Ok(residue) if residue.is_empty() => {
            Ok(list_pins(store).await?.len().max(pins.last_heeded()))
        }
        _ if current_head(store).await?.next_writer != next_writer => Err(VolumeError::Overtaken),
        found => Err(VolumeError::Unpurged(found?)),
    }
}
