//! Whether some keys for the store would do for a mount.

use tarn_format::Head;
use tarn_store::{Store, StoreError};
use tarn_upkeep::check_ancestors;

use crate::VolumeError;
use crate::head::read_head;
use crate::stored_view::reader_of;

/// Fails unless `store` can read the volume, its fast log and what it has inherited, and can write if it `must_write`.
pub async fn check_access(store: &Store, must_write: bool) -> Result<(), VolumeError> {
    let stored = read_head(store).await?.ok_or(VolumeError::Missing)?;
    // A snapshot can be deleted while it is mounted.
    let head = Head::decode_in_any_phase(&stored.bytes)?;
    check_ancestors(store, &reader_of(store, &head), &head).await.map_err(VolumeError::Ancestor)?;
    store.check_log().await?;
    if must_write && !store.may_write().await? {
        return Err(StoreError::Refused("these keys may not write the volume".into()).into());
    }
    Ok(())
}
