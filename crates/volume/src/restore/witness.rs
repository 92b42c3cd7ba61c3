//! Making sure that the volume from which a restore reads is the one that is mounted.
//!
//! The mount table has a URL, but no endpoint. Ids would not tell either, since a copy of a prefix has its original's.
//! So the restore makes a random name through the mount, and looks for it in the store.

use std::time::Duration;

use tarn_coordination::Timing;
use tarn_format::Key;
use tarn_store::Store;
use tarn_upkeep::Tails;
use tokio::time::sleep;

use crate::VolumeError;
use crate::lookup::Lookup;
use crate::stored_view::{StoredView, current_head, reader_of};

/// Time for several checkpoints.
const LOOKS_MAX: u64 = Timing::LEASE.as_secs();
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Fails unless `volume` has `entry`, which the mount has made durable.
pub(super) async fn check_has(volume: &Store, entry: &Key) -> Result<(), VolumeError> {
    let in_lanes = async { has(&StoredView::take_whole(volume).await?, entry).await };
    let error = match in_lanes.await {
        Ok(is_there) => return is_there.then_some(()).ok_or(VolumeError::NotTheMounts),
        Err(error) => error,
    };
    // Nothing else in a restore needs the lanes, or keys to a fast log. A checkpoint will soon show the entry too.
    for _ in 0..LOOKS_MAX {
        let head = current_head(volume).await?;
        let (reader, tails) = (reader_of(volume, head.volume), Tails::of(&head));
        if has(&StoredView { head, reader, tails }, entry).await.unwrap_or(false) {
            return Ok(());
        }
        sleep(LOOK_INTERVAL).await;
    }
    Err(error)
}

async fn has(view: &StoredView, entry: &Key) -> Result<bool, VolumeError> {
    Ok(Lookup::of(view).page(&entry.alone()).await?.0.contains_key(entry))
}
