//! The steps with which a purge begins and ends.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use tarn_coordination::Timing;
use tarn_format::{Epoch, FastLog, Fence, Head, MergeKey, ObjectId, Pin, PinKey, WriterId};
use tarn_store::{Listed, Object, Store, StoreError};
use tarn_upkeep::{Pins, Residue, find_residue, list_pins};

use crate::abandonment::await_sign;
use crate::first_contact::first_contact;
use crate::head::{check_paused, read_head};
use crate::stored_view::{current_head, reader_of};
use crate::{VolumeError, release_stale_pins};

/// No volume has had so many stewards, so an object of a later epoch is not Tarn's.
const EPOCH_MAX: Epoch = Epoch(1 << 48);
/// No rollback takes so long.
const ROLLBACK_MAX: Duration = Duration::from_secs(24 * 3600);
const PINS_AT_ONCE: usize = 256;

/// Like [`release_stale_pins`], but it waits to tell the readers that have only just died from the living.
pub async fn release_dead_pins(store: &Store) -> Result<(), VolumeError> {
    await_readers_signs(store).await?;
    release_stale_pins(store).await.map(drop)
}

/// Deletes what a detached fork has kept for merges, which it can no longer make. Its start may hold removed values.
pub async fn forget_merges(store: &Store) -> Result<(), VolumeError> {
    if current_head(store).await?.kinship.is_some_and(|it| it.adopted.is_some()) {
        let listed = store.list(MergeKey::PREFIX, None).await?.into_iter().map(|it| it.key);
        store.delete(&Vec::from_iter(listed.filter(|key| MergeKey::parse(key).is_some()))).await?;
    }
    Ok(())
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

/// For how much longer a PUT can land that nobody waits for any more, in a volume whose `head` was just read as `stored`.
pub(crate) fn requests_end_in(store: &Store, head: &Head, stored: &Object) -> Duration {
    let now = *store.clocks().start();
    let age = store.least_age(stored.age.unwrap_or_default());
    // No lease outlasts the head by more, and no mount signs a PUT without one.
    let at_most = (store.request_life() + Timing::LEASE).saturating_sub(age);
    if head.level.is_outdated() || head.members.iter().any(|member| member.may_return()) {
        return at_most;
    }
    let since = |at| Duration::from_millis(now.saturating_sub(at));
    let left = head.unanswered_at.map(|at| store.request_life().saturating_sub(since(at)));
    left.unwrap_or_default().min(at_most)
}

/// How a volume stood before a purge's mount joined it.
pub struct Outset {
    epoch: Epoch,
    /// Whether every request until then had ended, even those of mounts that are yet to be found dead.
    is_settled: bool,
}

impl Outset {
    /// Takes two requests, and one more for a fast log, whose signatures may last longer.
    pub async fn read(store: &Store) -> Result<Self, VolumeError> {
        let (head, stored) = stored_head(store).await?;
        store.check_log().await?;
        let is_settled = requests_end_in(store, &head, &stored).is_zero();
        if filled_fences(store).await?.iter().any(|(_, fence)| is_recent(fence)) {
            store.suspect_unanswered();
        }
        Ok(Self { epoch: head.epoch, is_settled })
    }

    /// For how long the purge must wait, now that its mount has left through `store`, before no earlier PUT can land.
    pub async fn wait_needed(&self, store: &Store) -> Result<Duration, VolumeError> {
        // That mount has told the head what they said. But a rollback that lives has had its lease until then.
        let filled = filled_fences(store).await?;
        for (key, fence) in &filled {
            store.replace(key, &fence.version, Bytes::new()).await?;
        }
        let (head, stored) = stored_head(store).await?;
        let was_alone = head.epoch.0 == self.epoch.0 + 1 && store.unanswered_at().is_none();
        let wait = match self.is_settled && was_alone {
            true => Duration::ZERO,
            false => requests_end_in(store, &head, &stored),
        };
        let has_rollback = filled.iter().any(|(_, fence)| is_recent(fence));
        Ok(if has_rollback { wait.max(store.request_life()) } else { wait })
    }
}

/// The fences of rollbacks that have not ended.
async fn filled_fences(store: &Store) -> Result<Vec<(String, Object)>, StoreError> {
    let mut filled = Vec::new();
    for Listed { key, size, .. } in store.list(PinKey::DIRECTORY, None).await? {
        if size > 0
            && Fence::parse(&key).is_some()
            && let Some(fence) = store.read_if_present(&key).await?
        {
            filled.push((key, fence));
        }
    }
    Ok(filled)
}

fn is_recent(fence: &Object) -> bool {
    fence.age.is_none_or(|age| age < ROLLBACK_MAX)
}

async fn stored_head(store: &Store) -> Result<(Head, Object), VolumeError> {
    let stored = read_head(store).await?.ok_or(VolumeError::Missing)?;
    Ok((Head::decode(&stored.bytes)?, stored))
}

/// Changes the head of a volume that has had no mount since the one before `next_writer`.
async fn amend(
    store: &Store,
    next_writer: WriterId,
    change: impl FnOnce(&mut Head),
) -> Result<(), VolumeError> {
    let (mut head, stored) = stored_head(store).await?;
    if head.next_writer != next_writer {
        return Err(VolumeError::Overtaken);
    }
    check_paused(&head)?;
    (head.revision, head.nonce) = (head.revision + 1, store.host().random());
    change(&mut head);
    let found = store.replace(Head::KEY, &stored.version, head.encode()).await?;
    if found == Some(head.encode()) { Ok(()) } else { Err(VolumeError::Overtaken) }
}

/// Has the next steward take the unused objects of `residue` for leaks, and returns whether there are any. A killed
/// rollback or an earlier volume at this URL may have named them after epochs that are yet to come.
pub async fn pass_epochs_of(
    store: &Store,
    residue: &[Residue],
    next_writer: WriterId,
) -> Result<bool, VolumeError> {
    let epochs = residue.iter().filter_map(|residue| match residue {
        Residue::Unused(
            ObjectId::Repack { epoch, .. }
            | ObjectId::Run { epoch, .. }
            | ObjectId::Archive { epoch, .. }
            | ObjectId::Hint { epoch, .. },
        ) => Some(*epoch),
        _ => None,
    });
    let Some(last) = epochs.filter(|epoch| *epoch < EPOCH_MAX).max() else { return Ok(false) };
    amend(store, next_writer, |head| head.epoch = head.epoch.max(last)).await.map(|()| true)
}

/// Deletes the segments in the fast logs that the volume has left, and then forgets those. No earlier PUT may be on its way.
pub async fn sweep_old_logs(store: &Store, next_writer: WriterId) -> Result<(), VolumeError> {
    let Some(logs) = current_head(store).await?.old_logs else { return Ok(()) };
    for log in logs {
        sweep_log(store, &log).await.map_err(|error| VolumeError::OldLog(log.url, error))?;
    }
    amend(store, next_writer, |head| head.old_logs = None).await
}

pub(crate) async fn sweep_log(store: &Store, log: &FastLog) -> Result<(), StoreError> {
    let bucket = store.log_bucket(log)?;
    let listing = first_contact(&bucket, |it| async move { it.list("", None).await }).await?;
    // It may only be at another endpoint.
    if !listing.iter().any(|listed| listed.key == FastLog::ANCHOR) {
        return Err(StoreError::NotFound(FastLog::ANCHOR.to_owned()));
    }
    // A seal is empty, and may still have a writer to stop.
    let segments = listing.into_iter().filter(|listed| listed.size > 0);
    bucket.delete(&Vec::from_iter(segments.map(|listed| listed.key))).await
}

/// Fails if an object of the volume's own may hold a removed byte, unless it is pinned. The purge's mount must have left,
/// and have been the last before `next_writer`. Gives the number of pins, with those that have gone since they excused an object.
pub async fn check_purged(store: &Store, next_writer: WriterId) -> Result<usize, VolumeError> {
    let head = current_head(store).await?;
    let reader = reader_of(store, &head);
    let pins = Pins::new(store.clone(), reader.clone());
    match find_residue(store, &reader, &head, &pins).await {
        Ok(residue) if residue.is_empty() => {
            Ok(list_pins(store).await?.len().max(pins.last_heeded()))
        }
        _ if current_head(store).await?.next_writer != next_writer => Err(VolumeError::Overtaken),
        found => Err(VolumeError::Unpurged(found?)),
    }
}
