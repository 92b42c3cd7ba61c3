//! Destroying a fork, a volume that has been forked, or one with a fast log.
//!
//! Its head is first *retired*, after which no new pin on it can hold. It then keeps only what is
//! pinned, and keeps its own pin on its parent for as long as it has any. So a fork pins its parent
//! alone, and whoever takes the last pin off a retired volume finishes destroying that one too.
//!
//! A retired head names the fast log until that has been deleted, and stays for as long as it does.
//! A log that has been deleted looks like one at another endpoint, so its anchor goes last, after the
//! head has recorded that all else has gone, and the endpoint at which the anchor was seen.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use futures::future::{self, BoxFuture, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tarn_chunks::{CacheConfig, Reader};
use tarn_format::{
    FastLog, Head, HeadError, Kinship, ObjectId, Phase, Pin, PinKey, Stage, StandIn,
};
use tarn_store::{Listed, Object, Store, StoreError, Version};
use tarn_upkeep::{Pins, list_pins};
use tokio::sync::Semaphore;

use crate::abandonment::is_abandoned;
use crate::deletion::{after, delete_log, empty_log, list_doomed};
use crate::head::read_head;
use crate::pins::holder_of;
use crate::snapshot_directories::sweep_deleted_snapshots;
use crate::{Destroyed, VolumeError};

const CACHE_BYTES: u64 = 64 << 20;
/// A visit is two reads in turn, one of them under the template's prefix. At 50 ms each, this many use half of S3's limit there.
const VISITS_MAX: usize = 256;

/// Retires `head`, which is stored with `version`, and deletes what nobody needs.
pub(crate) async fn retire(
    store: &Store,
    mut head: Head,
    version: &Version,
) -> Result<Destroyed, VolumeError> {
    if head.phase() == Phase::Forking {
        // Its log holds no commit, and whoever withdraws the claim may have no way there.
        head.log = None;
    }
    head.has_unemptied_log = head.log.is_some();
    // No fork depends on a segment.
    head.stranded.clear();
    (head.history, head.origin) = (None, None);
    head.kinship.get_or_insert_default().phase = Phase::Retired;
    // A copy's retired head then differs from its original's, though rivals still agree on it.
    head.nonce ^= BuildHasherDefault::<DefaultHasher>::new().hash_one(store.url().ok());
    if store.replace(Head::KEY, version, head.encode()).await? != Some(head.encode()) {
        return Err(VolumeError::Overtaken);
    }
    finish(store).await
}

/// Deletes what nobody needs of a retired volume, and then of its retired ancestors.
pub(crate) async fn finish(store: &Store) -> Result<Destroyed, VolumeError> {
    let log = discard_log(store).await?;
    release_stale_pins(store).await?;
    let mut destroyed = reclaim_with_ancestors(store).await?;
    destroyed.count(&log);
    Ok(destroyed)
}

/// Deletes a retired volume's fast log, and then takes it out of the head.
async fn discard_log(store: &Store) -> Result<Vec<Listed>, StoreError> {
    let mut deleted = Vec::new();
    while let Some((mut head, stored)) = retired_head(store).await?
        && let Some(log) = head.log.clone()
    {
        let endpoint = store.log_endpoint(&log)?;
        // The heads of formats up to 8 name no endpoint.
        if !head.has_unemptied_log && head.log_endpoint.as_ref().is_none_or(|it| *it == endpoint) {
            deleted.extend(delete_log(store, &log).await?);
            (head.log, head.log_endpoint) = (None, None);
        } else if let Some(objects) = empty_log(store, &log).await? {
            deleted.extend(objects);
            (head.has_unemptied_log, head.log_endpoint) = (false, Some(endpoint));
        } else if read_head(store).await?.is_some_and(|later| later.bytes == stored.bytes) {
            return Err(StoreError::LogLost(log.url));
        } else {
            continue;
        }
        // Only a rival that has done the same can have changed the head.
        if store.replace(Head::KEY, &stored.version, head.encode()).await? == Some(stored.bytes) {
            return Err(StoreError::Unavailable("it has kept the old head".to_owned()));
        }
    }
    Ok(deleted)
}

/// Takes a lost fast log out of a retired head, so that the volume can be destroyed without it.
pub(crate) async fn give_up_log(store: &Store) -> Result<Option<FastLog>, VolumeError> {
    let (mut head, stored) = retired_head(store).await?.ok_or(VolumeError::Overtaken)?;
    let log = head.log.take();
    (head.has_unemptied_log, head.log_endpoint) = (false, None);
    let found = store.replace(Head::KEY, &stored.version, head.encode()).await?;
    if found == Some(head.encode()) { Ok(log) } else { Err(VolumeError::Overtaken) }
}

/// The same, but it leaves a fast log, and takes every pin as needed. It does nothing to a volume that is not retired.
pub(crate) async fn reclaim_with_ancestors(store: &Store) -> Result<Destroyed, VolumeError> {
    let (mut destroyed, emptied) = reclaim(store).await?;
    let mut chain = Vec::from_iter(emptied);
    while let Some(parent) = chain.last_mut().and_then(|emptied| emptied.parent.take()) {
        // URLs are used again, so withdrawn claims can name each other as parents.
        if chain.iter().any(|emptied| emptied.store.url().ok() == parent.url().ok()) {
            break;
        }
        match reclaim(&parent).await {
            Ok((more, emptied)) => {
                destroyed.objects += more.objects;
                destroyed.bytes += more.bytes;
                chain.extend(emptied);
            }
            Err(VolumeError::Store(StoreError::Refused(_))) => break,
            Err(error) => return Err(error),
        }
    }
    // Only a volume's head leads a repeated command to its parent, so the oldest goes first.
    for emptied in chain.iter().rev() {
        emptied.free_name().await?;
    }
    Ok(destroyed)
}

/// A retired volume of which only the head is left.
struct Emptied {
    store: Store,
    head: Head,
    version: Version,
    /// Its parent, if that has lost a pin.
    parent: Option<Store>,
}

impl Emptied {
    async fn free_name(&self) -> Result<(), StoreError> {
        let Self { store, head, version, .. } = self;
        let finished = StandIn { stage: Stage::Destroyed, next_writer: after(head.next_writer) };
        if head.log.is_none() {
            store.replace(Head::KEY, version, finished.encode()).await?;
        }
        Ok(())
    }
}

/// Deletes what nobody needs of one volume, if it is retired.
async fn reclaim(store: &Store) -> Result<(Destroyed, Option<Emptied>), VolumeError> {
    let mut destroyed = Destroyed::default();
    let Some((head, stored)) = retired_head(store).await? else { return Ok((destroyed, None)) };
    let store = &store.main_bucket();
    let (mut doomed, pins) = try_join(list_doomed(store), list_pins(store)).await?;
    if !pins.is_empty() {
        let cache = CacheConfig { memory_bytes: CACHE_BYTES, disk: None };
        let reader = Reader::new(store.host().clone(), store.clone(), None, head.framing(), cache);
        let objects = doomed.iter().filter_map(|listed| ObjectId::parse(&listed.key)).collect();
        let mut unpinned = Pins::new(store.clone(), reader).unpinned(&head, objects).await?;
        unpinned.sort();
        let is_unpinned = |object| unpinned.binary_search(&object).is_ok();
        doomed.retain(|listed| ObjectId::parse(&listed.key).is_some_and(is_unpinned));
    }
    // If a rival has finished the job, the listings may be of the next volume.
    if read_head(store).await?.is_none_or(|later| later.bytes != stored.bytes) {
        return Ok((destroyed, None));
    }
    store.delete(&doomed.iter().map(|listed| listed.key.clone()).collect::<Vec<_>>()).await?;
    destroyed.count(&doomed);
    destroyed.dependants = pins.len() as u64;
    if !pins.is_empty() {
        return Ok((destroyed, None));
    }
    // The pin goes before the head, which alone says where it is.
    let kinship = head.kinship.as_deref().expect("it is retired");
    let parent = match release(store, kinship).await {
        Err(StoreError::Refused(_)) => {
            destroyed.has_left_pin = true;
            None
        }
        outcome => outcome?,
    };
    Ok((destroyed, Some(Emptied { store: store.clone(), head, version: stored.version, parent })))
}

async fn retired_head(store: &Store) -> Result<Option<(Head, Object)>, StoreError> {
    let Some(stored) = read_head(store).await? else { return Ok(None) };
    let head = Head::decode_in_any_phase(&stored.bytes).ok();
    Ok(head.filter(|head| head.phase() == Phase::Retired).map(|head| (head, stored)))
}

/// Takes a fork's pins off its parent, and gives the parent.
pub(crate) async fn release(store: &Store, kinship: &Kinship) -> Result<Option<Store>, StoreError> {
    let Some(parent) = kinship.ancestors.last() else { return Ok(None) };
    // A snapshot that was copied with its volume still has the original's URLs, in its head and in its
    // pin. But the pin that keeps objects for it is the one that was copied too.
    let suffix = format!("/snapshot/{:016x}", kinship.id.0);
    let (parent, holder) = match store.url()?.strip_suffix(&suffix) {
        Some(container) => (container, format!("{}{suffix}", parent.url)),
        None => (parent.url.as_str(), store.url()?.to_owned()),
    };
    let parent = store.relative(parent)?;
    let keys = match kinship.pin {
        Some(digest) => vec![PinKey { digest, fork: kinship.id }],
        None => list_pins(&parent).await?,
    };
    for key in keys.into_iter().filter(|key| key.fork == kinship.id) {
        // A copy of a fork has the same head, and so can anybody who may write one.
        if holder_of(&parent, key).await?.as_ref() == Some(&holder) {
            parent.delete(&[key.to_string()]).await?;
        }
    }
    Ok(Some(parent))
}

/// Removes the pins of forks and mounts that have gone without doing so, because they crashed or because their
/// keys could only read this volume. It passes over any fork that these keys may not look at.
/// It also sweeps deleted snapshots, and returns whether it may have removed any pin.
pub async fn release_stale_pins(store: &Store) -> Result<bool, VolumeError> {
    let turns = Semaphore::new(VISITS_MAX);
    Ok(try_join(visit_pins(store, &turns), sweep_deleted_snapshots(store)).await?.0)
}

/// The `turns` are shared with the visits to the pins of retired forks, since each holds a connection.
fn visit_pins<'a>(
    store: &'a Store,
    turns: &'a Semaphore,
) -> BoxFuture<'a, Result<bool, VolumeError>> {
    let release = async move {
        let head = read_head(store).await?.map(|stored| Head::decode_in_any_phase(&stored.bytes));
        // A retired volume waits for any pin, even one that was meant for an earlier volume of its name.
        let heeds_pins = |head: &Head| head.has_pins() || head.phase() == Phase::Retired;
        let Some(head) = head.and_then(Result::ok).filter(heeds_pins) else { return Ok(false) };
        let depth = depth_of(&head);
        let visit = |key| async move {
            match release_if_stale(store, depth, key, turns).await {
                Err(VolumeError::Store(StoreError::Refused(_)) | VolumeError::Overtaken) => {
                    Ok(false)
                }
                outcome => outcome,
            }
        };
        let visits = stream::iter(list_pins(store).await?).map(visit);
        visits.buffer_unordered(VISITS_MAX).try_fold(false, |any, it| future::ok(any || it)).await
    };
    release.boxed()
}

fn depth_of(head: &Head) -> usize {
    head.kinship.as_ref().map_or(0, |kinship| kinship.ancestors.len())
}

/// A pin is written only after its fork's claim. So if the head there is by now any other volume's,
/// the fork has gone for good. A head that is missing or damaged proves nothing.
async fn release_if_stale(
    store: &Store,
    depth: usize,
    key: PinKey,
    turns: &Semaphore,
) -> Result<bool, VolumeError> {
    let turn = turns.acquire().await;
    let Some(stored) = store.read_if_present(&key.to_string()).await? else { return Ok(false) };
    let Ok(Pin { fork: url, .. }) = Pin::decode(key, &stored.bytes) else { return Ok(false) };
    if url == store.url()? {
        // It is a mount's `Hold`, and so is stale once it is no longer rewritten.
        if is_abandoned(store, &key.to_string(), &stored).await? {
            store.delete(&[key.to_string()]).await?;
            return Ok(true);
        }
        return Ok(false);
    }
    let fork = store.relative(&url)?;
    let Some(stored) = read_head(&fork).await? else { return Ok(false) };
    let is_stale = match Head::decode_in_any_phase(&stored.bytes) {
        // It has been detached.
        Ok(head) if head.fork_id() == key.fork && depth_of(&head) == 0 => {
            head.kinship.is_some_and(|kinship| kinship.adopted.is_some())
        }
        // Forged heads must not lead this round in a circle.
        Ok(head) if head.fork_id() == key.fork && depth_of(&head) <= depth => false,
        Ok(head) if is_fork_of_original(store, &head).await? => true,
        Ok(head) if head.fork_id() == key.fork => match head.phase() {
            Phase::Live => head.kinship.is_some_and(|it| it.pin.is_some_and(|it| it != key.digest)),
            Phase::Forking if is_abandoned(&fork, Head::KEY, &stored).await? => {
                return retire(&fork, head, &stored.version).await.map(|_| true);
            }
            Phase::Forking => false,
            Phase::Retired => {
                drop(turn);
                visit_pins(&fork, turns).await?;
                let _turn = turns.acquire().await;
                let Some(emptied) = reclaim(&fork).await?.1 else { return Ok(false) };
                emptied.free_name().await?;
                return Ok(emptied.parent.is_some());
            }
        },
        Ok(_) | Err(HeadError::StandIn(_)) => true,
        Err(_) => false,
    };
    if is_stale {
        store.delete(&[key.to_string()]).await?;
    }
    Ok(is_stale)
}

/// Whether `store` holds a destroyed copy of a volume, and `fork` reads the original's objects.
///
/// Another URL may be only an alias, so the head there must be another too. A copy that has not been
/// destroyed keeps its pins, since it may yet be restored in its original's place.
async fn is_fork_of_original(store: &Store, fork: &Head) -> Result<bool, StoreError> {
    let url = store.url()?;
    let parent = fork.kinship.as_ref().and_then(|kinship| kinship.ancestors.last());
    let Some(parent) = parent.filter(|parent| parent.url != url) else { return Ok(false) };
    let Some((_, ours)) = retired_head(store).await? else { return Ok(false) };
    let theirs = read_head(&store.relative(&parent.url)?).await?;
    let is_unchanged = read_head(store).await?.is_some_and(|later| later.bytes == ours.bytes);
    Ok(is_unchanged && theirs.is_some_and(|theirs| theirs.bytes != ours.bytes))
}
