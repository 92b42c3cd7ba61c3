//! Making sure that the volume that a restore or a merge names is the one that is mounted.
//!
//! The mount table has a URL, but no endpoint. Ids would not tell either, since a copy of a prefix has its original's.
//! So the command makes a random name through the mount, and looks for it in the store.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use tarn_coordination::Timing;
use tarn_format::{Ino, Key, Part};
use tarn_host::Task;
use tarn_store::Store;
use tarn_upkeep::Tails;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::scratch::Scratch;
use crate::VolumeError;
use crate::error::At;
use crate::lookup::Lookup;
use crate::stored_view::{StoredView, current_head, reader_of};

/// Time for several checkpoints.
const LOOKS_MAX: u64 = Timing::LEASE.as_secs();
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Fails unless `volume` has `scratch`, which has just been made durable in `parent`.
///
/// It is a task of its own, since work on local files does not yield, and fills the lanes that this must read.
pub(crate) async fn check_is_mounted(
    volume: &Store,
    (parent, path): (&File, &Path),
    scratch: &Scratch,
) -> Result<(), VolumeError> {
    let directory = Ino(parent.metadata().at(path)?.ino());
    let entry = Key::new(directory, Part::Entry(scratch.name_while_copying().as_bytes()));
    let ((answer, answered), store) = (oneshot::channel(), volume.clone());
    let _task =
        Task::spawn(volume.host(), async move { _ = answer.send(check_has(&store, &entry).await) });
    answered.await.expect("the task does not panic")
}

async fn check_has(volume: &Store, entry: &Key) -> Result<(), VolumeError> {
    let in_lanes = async { has(&StoredView::take_whole(volume).await?, entry).await };
    let error = match in_lanes.await {
        Ok(is_there) => return is_there.then_some(()).ok_or(VolumeError::NotTheMounts),
        Err(error) => error,
    };
    // Nothing else in a restore needs the lanes, or keys to a fast log. A checkpoint will soon show the entry too.
    for _ in 0..LOOKS_MAX {
        let head = current_head(volume).await?;
        let (reader, tails) = (reader_of(volume, &head), Tails::of(&head));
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
