//! Putting a volume that is not mounted back as it was, in place.
//!
//! 1. Pin the target, as a snapshot is already.
//! 2. If mounts have died, serve as steward for a moment, which seals their lanes and checkpoints them. A silent one
//!    is waited for until its lease ends. That also finishes a purge. One that cannot be finished is withdrawn in step 4.
//! 3. Write a [`Fence`], and prove that the pin was never lost. Whoever is deleting the garbage of an earlier
//!    head then sees one or the other. `upkeep/src/pins.rs` has the rule.
//! 4. Replace the head. Its epoch and writer ids go on rising, and with them the names of objects and inodes.
//!
//! The seals stay, and a process that knew the old head refuses the new one.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::TryFutureExt;
use tarn_chunks::{CacheConfig, Reader};
use tarn_coordination::Setup;
use tarn_format::{Epoch, Fence, Garbage, Head, Level, Millis, Pin, PinKey};
use tarn_store::{Store, StoreError, Urgency};
use tarn_upkeep::{Upkeep, begin_history, history_of};

use crate::deletion::after;
use crate::head::enter_findings;
use crate::history::volume_of;
use crate::lease::unless_overtaken;
use crate::recovery::{Stalled, at_rest};
use crate::stored_view::current_head;
use crate::{Hold, VolumeError};

const CACHE_BYTES: u64 = 64 << 20;

/// What a rollback has done.
#[derive(Clone, Copy, Debug)]
pub struct RolledBack {
    /// The time of the point that holds what the volume was until now.
    pub undo: Millis,
    /// Whether there was a purge that could not be finished.
    pub withdrew_purge: bool,
}

/// Makes the volume of `setup` what `target` is, which is one of its points or snapshots.
pub async fn rollback(setup: Setup, mut target: Store) -> Result<RolledBack, VolumeError> {
    if !target.is_head_fixed() {
        let volume = setup.store.clone();
        return to_pinned(setup, &target, || pin_of_snapshot(&volume, &target)).await;
    }
    let refused = || StoreError::Refused("these keys may not write the volume".into());
    let hold = Hold::take(&mut target).await?.ok_or_else(refused)?;
    hold.during(to_pinned(setup, &target, || hold.prove())).await
}

/// A snapshot loses its pin only once its head has been retired, and that is for good.
async fn pin_of_snapshot(volume: &Store, snapshot: &Store) -> Result<Pin, VolumeError> {
    let kinship = match current_head(snapshot).await {
        Err(VolumeError::Head(_)) => return Err(VolumeError::PinLost),
        head => head?.kinship.unwrap_or_default(),
    };
    let key = PinKey { digest: kinship.pin.ok_or(VolumeError::PinLost)?, fork: kinship.id };
    let stored = volume.read_if_present(&key.to_string()).await?;
    stored.and_then(|it| Pin::decode(key, &it.bytes).ok()).ok_or(VolumeError::PinLost)
}

/// `proof` gives the target's pin, if that has never been lost.
async fn to_pinned(
    setup: Setup,
    target: &Store,
    proof: impl AsyncFn() -> Result<Pin, VolumeError>,
) -> Result<RolledBack, VolumeError> {
    let (host, store) = (setup.host.clone(), setup.store.clone());
    // A recovery would raise it.
    let level = current_head(&volume_of(&store)?).await?.level;
    let ((mut old, stored), then) =
        futures::try_join!(at_rest(setup, Stalled::Outwait), current_head(target))?;
    if then.volume != old.volume {
        return Err(VolumeError::Overtaken);
    }
    begin_history(&mut old, &store);
    let (epoch, next_writer) = (Epoch(old.epoch.0 + 1), after(old.next_writer));
    let [own, earlier] = [&store, target].map(|store| {
        let cache = CacheConfig { memory_bytes: CACHE_BYTES, disk: None };
        Reader::new(host.clone(), store.clone(), None, old.framing(), cache)
    });
    let upkeep = Upkeep::new(host.clone(), store.clone(), own, epoch);
    // A rival's fence of the same name does as well, and stays filled.
    let (fence, filling) = (Fence(next_writer), Bytes::from(host.random().to_string()));
    let _ = store.create(&fence.to_string(), filling.clone(), Urgency::Foreground).await?;
    let uploads = async {
        futures::try_join!(
            upkeep.index_after_rollback(&old, &then, &earlier).err_into(),
            upkeep.history_after_rollback(&old, &then, &earlier).err_into(),
            secure(&store, level.min(then.level), proof)
        )
    };
    let is_current = |head: &Head| (head.revision, head.nonce) == (old.revision, old.nonce);
    let (manifest, history, ()) = unless_overtaken(&store, is_current, uploads).await?;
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
    enter_findings(&store, &mut next).await;
    let outcome = store.replace(Head::KEY, &stored.version, next.encode()).await;
    // If our reply was lost, our own store refuses to show the new head.
    let has_won = outcome.as_ref().is_ok_and(|found| *found == Some(next.encode()))
        || current_head(&volume_of(&store)?).await?.secret == next.secret;
    if !has_won {
        return Err(outcome.map_or_else(Into::into, |_| VolumeError::Overtaken));
    }
    if let Err(error) = renew(&store, fence, &filling).await {
        tracing::warn!("the day for which this can be undone counts from before it ended: {error}");
    }
    let before = history_of(&old);
    Ok(RolledBack { undo: before.time, withdrew_purge: before.purge.is_some() })
}

/// Once the fence stands, this stops the deleters of earlier heads, whose builds may be of any level from `level` on.
async fn secure(
    store: &Store,
    level: Level,
    proof: impl AsyncFn() -> Result<Pin, VolumeError>,
) -> Result<(), VolumeError> {
    let pin = Pin { fork: store.url()?.to_owned(), ..proof().await? };
    if level == Level::POSITIONAL {
        let key = PinKey::for_fence(pin.base.digest());
        let _ = store.create(&key.to_string(), pin.encode(), Urgency::Foreground).await?;
        proof().await?;
    }
    Ok(())
}

/// The undo stays until the store says that the fence is a day old, and that may have been written long before the swap.
/// It loses this rollback's `filling`, since the head now tells of any PUT that went unanswered.
async fn renew(store: &Store, fence: Fence, filling: &Bytes) -> Result<(), StoreError> {
    let stored = store.read(&fence.to_string(), None, Urgency::Foreground).await?;
    let body = if stored.bytes == filling { Bytes::new() } else { stored.bytes };
    store.replace(&fence.to_string(), &stored.version, body).await.map(drop)
}
