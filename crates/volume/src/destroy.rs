//! Deleting a volume, and nothing else that shares its prefix.

use std::time::Duration;

use bytes::Bytes;
use tarn_format::{Head, HeadError, ObjectId, WriterId};
use tarn_store::{Condition, Listed, RequestError, Store, StoreError, Urgency};

use crate::snapshot::read_head;
use crate::{VolumeError, last_seal};

/// A head that has stood still for two leases has no writer left that could succeed at anything.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
const SWAPS_MAX: usize = 5;

/// What was deleted, besides the head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Destroyed {
    /// How many objects.
    pub objects: u64,
    /// Their size.
    pub bytes: u64,
    /// The empty object that was left, if a mount of the volume ever crashed or may yet wake.
    pub last_seal: Option<ObjectId>,
}

/// Deletes a volume that is not mounted, or what an interrupted `create` or `destroy` left.
///
/// The head is first swapped for a marker and deleted last, so nobody mounts half a volume, or
/// creates a new one among the remains.
pub async fn destroy(store: Store) -> Result<Destroyed, VolumeError> {
    mark(&store).await?;
    let (doomed, last_seal) = list_doomed(&store).await?;
    let keys: Vec<_> = doomed.iter().map(|listed| listed.key.clone()).collect();
    store.delete(&keys).await?;
    store.delete(&[Head::KEY.to_owned()]).await?;
    let bytes = doomed.iter().map(|listed| listed.size).sum();
    Ok(Destroyed { objects: keys.len() as u64, bytes, last_seal })
}

async fn mark(store: &Store) -> Result<(), VolumeError> {
    let mut failure = VolumeError::Busy;
    for _ in 0..SWAPS_MAX {
        let condition = match read_head(store).await? {
            Some(stored) if stored.bytes == Head::DESTROYED => return Ok(()),
            Some(stored) => {
                match Head::decode(&stored.bytes) {
                    Err(HeadError::Unfinished) => {}
                    head => shut_out_sleepers(store, &unmounted(head?, stored.age)?).await?,
                }
                Condition::Unchanged(stored.version)
            }
            None if list_doomed(store).await?.0.is_empty() => return Err(VolumeError::Missing),
            None => Condition::Absent,
        };
        match store.direct().put(Head::KEY, Bytes::from_static(Head::DESTROYED), condition).await {
            Ok(_) => return Ok(()),
            Err(RequestError::Refused(why)) => return Err(StoreError::Refused(why).into()),
            Err(RequestError::ConditionFailed) => {}
            Err(error) => failure = StoreError::Unavailable(error.to_string()).into(),
        }
    }
    Err(failure)
}

fn unmounted(head: Head, age: Option<Duration>) -> Result<Head, VolumeError> {
    let mounts: Vec<_> = head.live_members().map(|member| member.address.clone()).collect();
    if mounts.is_empty() || age.is_some_and(|age| age >= ABANDONED_AFTER) {
        Ok(head)
    } else {
        Err(VolumeError::Mounted(mounts))
    }
}

/// Leaves the [`last_seal`], unless every mount that the volume ever had left in good order.
async fn shut_out_sleepers(store: &Store, head: &Head) -> Result<(), StoreError> {
    let is_seal = |listed: &Listed| listed.size == 0 && ObjectId::parse(&listed.key).is_some();
    if head.live_members().next().is_some() || store.list("log", None).await?.iter().any(is_seal) {
        let seal = last_seal::of(WriterId(head.next_writer.0 - 1));
        let _ = store.create(&seal.to_string(), Bytes::new(), Urgency::Foreground).await?;
    }
    Ok(())
}

/// The objects that only this volume can have made, and apart from them the last seal. No key of
/// a volume nested under this one has the same shape.
async fn list_doomed(store: &Store) -> Result<(Vec<Listed>, Option<ObjectId>), StoreError> {
    let mut listing = store.list("", None).await?;
    let spared = last_seal::find(&listing).map(last_seal::of);
    listing.retain(|listed| match ObjectId::parse(&listed.key) {
        None => Store::is_probe(&listed.key),
        object => object != spared,
    });
    Ok((listing, spared))
}
