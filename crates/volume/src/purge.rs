//! The check with which a purge ends.

use tarn_format::WriterId;
use tarn_store::Store;
use tarn_upkeep::find_residue;

use crate::VolumeError;
use crate::stored_view::{current_head, reader_of};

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
