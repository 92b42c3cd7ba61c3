//! Keeping late PUTs from storing again what a purge has removed.
//!
//! Every PUT asks that its key be free, and nothing else can stop one that is on its way. So a purge puts a *plug*, an
//! empty object, at each free key to which one may have been sent. No key is ever used again, and a plug replaces nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tarn_format::{Head, ObjectId, WriterId};
use tarn_store::{REQUEST_LIFE, Store, StoreError, Urgency};
use tokio::time::sleep;

use crate::leaks::has_left;

/// A plug in a lane is a seal, which stays for good. Rather than leave more of them, a purge waits.
const SLOTS_MAX: usize = 10_000;
const REQUESTS_AT_ONCE: usize = 64;
const BRIEF_PATIENCE: Duration = Duration::from_secs(4);

/// Plugs those of the `deleted` keys that held files' bytes or names, but for segments.
pub async fn plug_objects(store: &Store, deleted: &BTreeSet<String>) -> Result<(), StoreError> {
    let objects = deleted.iter().filter_map(|key| ObjectId::parse(key));
    let is_wanted = |it: &_| !matches!(it, ObjectId::Segment { .. } | ObjectId::Archive { .. });
    plug(store, objects.filter(is_wanted).collect()).await
}

/// Plugs the slots in which a segment may yet land, in the lanes of `store` whose writers have left `head`. A writer has
/// up to `window` slots in flight.
///
/// Any slot up to a recent seal or warning is such. So are those around a seal of any age, since its writer may only have
/// stalled, and signs its requests afresh when it wakes.
pub async fn plug_lanes(store: &Store, head: &Head, window: u64) -> Result<(), StoreError> {
    let listing = store.list(ObjectId::LANES, None).await?;
    let empty = listing.iter().filter(|listed| listed.size == 0);
    let empty = BTreeSet::from_iter(empty.filter_map(|listed| ObjectId::parse(&listed.key)));
    let (mut ends, mut last_seals) = (Vec::new(), BTreeMap::<WriterId, u64>::new());
    for &object in &empty {
        let ObjectId::Segment { writer, slot } = object else { continue };
        match object.warned_through() {
            _ if !has_left(head, writer) => {}
            Some(last_slot) => ends.push((object, writer, last_slot)),
            None => _ = last_seals.insert(writer, slot),
        }
    }
    let free = |writer, first: u64, last| {
        let slots = (first.max(1)..=last).map(move |slot| ObjectId::Segment { writer, slot });
        slots.filter(|object| !empty.contains(object))
    };
    let (mut above, mut below) = (Vec::new(), Vec::new());
    for (writer, slot) in last_seals {
        // Only an earlier purge leaves so many in a row, and only with its last step.
        if slot <= window || free(writer, slot.saturating_sub(2 * window), slot).next().is_some() {
            let first = slot.saturating_sub(window);
            above.extend(free(writer, slot, slot + window));
            below.extend(free(writer, first, slot));
            ends.push((ObjectId::Segment { writer, slot }, writer, first.saturating_sub(1)));
        }
    }

    let lives = lives_left(store, ends.iter().map(|(object, ..)| *object).collect()).await?;
    let recent = ends.into_iter().filter(|(object, ..)| !lives[object].is_zero());
    let slots = recent.flat_map(|(_, writer, last_slot)| free(writer, 1, last_slot));
    let slots = Vec::from_iter(slots.take(SLOTS_MAX + 1));
    if slots.len() > SLOTS_MAX {
        let wait = lives.into_values().max().unwrap_or_default();
        tracing::warn!(
            "waiting {} s, until no request of an earlier mount can land",
            wait.as_secs()
        );
        sleep(wait).await;
    } else {
        plug(store, slots).await?;
    }
    plug(store, above).await?;
    plug(store, below).await
}

/// Takes out of `unused`, which come with their sizes, the seals, and the plugs and warnings that a request may still need.
pub(crate) async fn spare_plugs(store: &Store, unused: &mut BTreeMap<ObjectId, u64>) {
    // Deleting a seal would let its writer carry on.
    let is_seal =
        |it: &ObjectId| matches!(it, ObjectId::Segment { .. }) && it.warned_through().is_none();
    let empty = unused.extract_if(.., |_, size| *size == 0).map(|(object, _)| object);
    let plugs = empty.filter(|object| !is_seal(object)).collect();
    // They take no room, so they can wait for the next compaction.
    let lives = lives_left(&store.with_patience(BRIEF_PATIENCE), plugs).await.unwrap_or_default();
    unused.extend(lives.into_iter().filter(|(_, life)| life.is_zero()).map(|(it, _)| (it, 0)));
}

/// For how much longer a request can land that was sent before each of `objects` was written.
async fn lives_left(
    store: &Store,
    objects: Vec<ObjectId>,
) -> Result<BTreeMap<ObjectId, Duration>, StoreError> {
    let life_left = |object: ObjectId| async move {
        let age = match store.read(&object.to_string(), None, Urgency::Background).await {
            Err(StoreError::NotFound(_)) => REQUEST_LIFE,
            found => found?.age.unwrap_or_default(),
        };
        Ok((object, REQUEST_LIFE.saturating_sub(age)))
    };
    stream::iter(objects).map(life_left).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
}

/// What has landed first stays, for the purge's check to find.
async fn plug(store: &Store, objects: Vec<ObjectId>) -> Result<(), StoreError> {
    let create = |object: ObjectId| async move {
        store.create(&object.to_string(), Bytes::new(), Urgency::Foreground).await.map(drop)
    };
    stream::iter(objects).map(create).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
}
