//! Putting a volume that is not mounted back as it was, in place.
//!
//! 1. Pin the target, as a snapshot is already.
//! 2. If mounts have died, serve as steward for a moment, which seals their lanes and checkpoints them.
//! 3. Write a [`Fence`], and check that the pin is still there. Whoever is deleting the garbage of an earlier
//!    head then sees one or the other.
//! 4. Replace the head. Its epoch and writer ids go on rising, and with them the names of objects and inodes.
//!
//! The seals stay, and a process that knew the old head refuses the new one.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::TryFutureExt;
use tarn_chunks::{CacheConfig, Reader};
use tarn_coordination::{Mount, Setup, VolumeStatus};
use tarn_format::{Epoch, Fence, Garbage, Head, Millis, PinKey};
use tarn_store::{Object, Store, StoreError, Urgency};
use tarn_upkeep::{Upkeep, begin_history, history_of};

use crate::deletion::after;
use crate::head::{check_paused, read_head};
use crate::history::volume_of;
use crate::stored_view::current_head;
use crate::{Hold, VolumeError};

const CACHE_BYTES: u64 = 64 << 20;

/// Makes the volume of `setup` what `target` is, which is one of its points or snapshots. Gives the time of the
/// point that holds what it was until now.
pub async fn rollback(setup: Setup, mut target: Store) -> Result<Millis, VolumeError> {
    if !target.is_head_fixed() {
        let kinship = current_head(&target).await?.kinship.unwrap_or_default();
        let pin = PinKey { digest: kinship.pin.ok_or(VolumeError::Overtaken)?, fork: kinship.id };
        return to_pinned(setup, &target, &pin.to_string()).await;
    }
    let refused = || StoreError::Refused("these keys may not write the volume".into());
    let hold = Hold::take(&mut target).await?.ok_or_else(refused)?;
    hold.during(to_pinned(setup, &target, hold.key())).await
}

async fn to_pinned(setup: Setup, target: &Store, pin: &str) -> Result<Millis, VolumeError> {
    let (host, store) = (setup.host.clone(), setup.store.clone());
    let ((mut old, stored), then) = futures::try_join!(at_rest(setup), current_head(target))?;
    if then.volume != old.volume {
        return Err(VolumeError::Overtaken);
    }
    begin_history(&mut old, &host);
    let (epoch, next_writer) = (Epoch(old.epoch.0 + 1), after(old.next_writer));
    let [own, earlier] = [&store, target].map(|store| {
        let cache = CacheConfig { memory_bytes: CACHE_BYTES, disk: None };
        Reader::new(host.clone(), store.clone(), None, old.volume, cache)
    });
    let upkeep = Upkeep::new(host.clone(), store.clone(), own, epoch);
    let (manifest, history, ()) = futures::try_join!(
        upkeep.index_after_rollback(&old, &then, &earlier).err_into(),
        upkeep.history_after_rollback(&old, &then).err_into(),
        fence(&store, Fence(next_writer), pin)
    )?;
    let mut next = Head {
        revision: old.revision + 1,
        nonce: host.random(),
        epoch,
        next_writer,
        members: Vec::new(),
        testimony: None,
        manifest,
        // The target may use the other objects. A compaction finds those that it does not.
        garbage: Garbage {
            objects: Vec::from_iter(history_of(&old).archive),
            ..old.garbage.clone()
        },
        stranded: BTreeSet::new(),
        history: Some(Box::new(history)),
        rolled_back_in: Some(epoch),
        ..old.clone()
    };
    // A zombie must not join the new mounts without reading this head.
    next.secret.as_chunks_mut().0.fill_with(|| host.random().to_le_bytes());
    let outcome = store.replace(Head::KEY, &stored.version, next.encode()).await;
    // If our reply was lost, our own store refuses to show the new head.
    let has_won = outcome.as_ref().is_ok_and(|found| *found == Some(next.encode()))
        || current_head(&volume_of(&store)?).await?.secret == next.secret;
    match has_won {
        true => Ok(history_of(&old).time),
        false => Err(outcome.map_or_else(Into::into, |_| VolumeError::Overtaken)),
    }
}

/// The head, once every lane has ended and is in the index.
async fn at_rest(setup: Setup) -> Result<(Head, Object), VolumeError> {
    let store = setup.store.clone();
    let read = async || {
        let stored = read_head(&store).await?.ok_or(VolumeError::Missing)?;
        Ok::<_, VolumeError>((Head::decode(&stored.bytes)?, stored))
    };
    let (mut head, mut stored) = read().await?;
    if check_paused(&head).is_err() && !VolumeStatus::take(&setup).await?.steward_answered {
        // The head shows whether it could close the volume.
        let _ = Mount::start(setup).await?.leave().await;
        (head, stored) = read().await?;
    }
    check_paused(&head).map(|()| (head, stored))
}

/// Pauses a volume whose mounts have died, with all that they saved. It fails if any is alive.
pub async fn recover(setup: Setup) -> Result<(), VolumeError> {
    at_rest(setup).await.map(drop)
}

async fn fence(store: &Store, fence: Fence, pin: &str) -> Result<(), VolumeError> {
    // A rival's fence of the same name does as well.
    let _ = store.create(&fence.to_string(), Bytes::new(), Urgency::Foreground).await?;
    store.read_if_present(pin).await?.map(drop).ok_or(VolumeError::Overtaken)
}
