//! Whether some keys for the store would do for a mount.

use tarn_format::{Head, PinKey};
use tarn_store::{Store, StoreError};
use tarn_upkeep::check_ancestors;

use crate::VolumeError;
use crate::head::read_head;
use crate::stored_view::reader_of;

/// What a mount must be able to write.
#[derive(Clone, Copy)]
pub enum Writing {
    /// Nothing at all.
    Nothing,
    /// Only the pin that keeps its snapshot or its point.
    Pin(PinKey),
    /// Its lanes, its packs and the head.
    Volume,
}

/// Fails unless `store` can read the volume, its fast log and what it has inherited, and can do that `writing`.
pub async fn check_access(store: &Store, writing: Writing) -> Result<(), VolumeError> {
    let stored = read_head(store).await?.ok_or(VolumeError::Missing)?;
    // A snapshot can be deleted while it is mounted.
    let head = Head::decode_in_any_phase(&stored.bytes)?;
    check_ancestors(store, &reader_of(store, &head), &head).await.map_err(VolumeError::Ancestor)?;
    store.check_log().await?;
    let may_write = match writing {
        Writing::Nothing => true,
        Writing::Pin(key) => store.may_write_to(&key.to_string()).await?,
        Writing::Volume => store.may_write().await?,
    };
    if !may_write {
        return Err(StoreError::Refused("these keys may not write the volume".into()).into());
    }
    Ok(())
}
