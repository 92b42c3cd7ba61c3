//! Finding and deleting the objects of a volume that is being destroyed or has been retired.

use tarn_format::{FastLog, Fence, Kinship, MergeKey, ObjectId, PinKey, TermBlock, WriterId};
use tarn_store::{Listed, Store, StoreError};

/// What was deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Destroyed {
    /// How many objects.
    pub objects: u64,
    /// Their size.
    pub bytes: u64,
    /// How many forks, or mounts of a snapshot, still need some of its objects. The last
    /// of them to go deletes those.
    pub dependants: u64,
    /// Whether its pin is still on its parent, which these keys may not change.
    pub has_left_pin: bool,
    /// Whether only a damaged name was freed, which does not say whose it was.
    pub has_left_snapshot: bool,
}

impl Destroyed {
    pub(crate) fn count(&mut self, deleted: &[Listed]) {
        self.objects += deleted.len() as u64;
        self.bytes += deleted.iter().map(|listed| listed.size).sum::<u64>();
    }
}

/// The objects that only this volume can have made. No key of a volume nested under this one has
/// the same shape.
pub(crate) async fn list_doomed(store: &Store) -> Result<Vec<Listed>, StoreError> {
    let mut listing = store.list("", None).await?;
    listing.retain(|listed| {
        ObjectId::parse(&listed.key).is_some()
            || Kinship::parse_adopted(&listed.key).is_some()
            || TermBlock::parse(&listed.key).is_some()
            || MergeKey::parse(&listed.key).is_some()
            || Fence::parse(&listed.key).is_some()
            || PinKey::parse(&listed.key).is_some_and(PinKey::stands_for_fence)
            || Store::is_probe(&listed.key)
    });
    Ok(listing)
}

/// Deletes all of a log but its anchor. It gives `None` if the log is not there.
pub(crate) async fn empty_log(
    store: &Store,
    log: &FastLog,
) -> Result<Option<Vec<Listed>>, StoreError> {
    let log = store.log_bucket(log)?;
    let mut listing = log.list("", None).await?;
    if listing.is_empty() {
        return Ok(None);
    }
    listing.retain(|listed| listed.key != FastLog::ANCHOR);
    log.delete(&listing.iter().map(|listed| listed.key.clone()).collect::<Vec<_>>()).await?;
    Ok(Some(listing))
}

/// No later volume uses the same directory, so this may come as late as it likes.
pub(crate) async fn delete_log(store: &Store, log: &FastLog) -> Result<Vec<Listed>, StoreError> {
    let log = store.log_bucket(log)?;
    let listing = log.list("", None).await?;
    log.delete(&listing.iter().map(|listed| listed.key.clone()).collect::<Vec<_>>()).await?;
    Ok(listing)
}

pub(crate) fn after(writer: WriterId) -> WriterId {
    WriterId(writer.0.saturating_add(1))
}
