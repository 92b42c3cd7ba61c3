//! Telling whether the processes that should be rewriting an object have died.
//!
//! An object's age only raises the suspicion. It also grows while the store is down, and a gateway's
//! clock can add anything to it. The proof is to see the object stand still for a whole lease, while
//! the store answers. An address that refuses calls proves nothing, since a firewall may do that.

use std::time::Duration;

use tarn_coordination::Timing;
use tarn_format::{Head, Member};
use tarn_store::{Object, Store, StoreError};
use tokio::time::sleep;

use crate::VolumeError;
use crate::first_contact::{first_contact, read_first};
use crate::stored_view::current_head;

pub(crate) const SUSPECT_AGE: Duration = Timing::LEASE.saturating_mul(2);
/// Time is counted in looks, so that one which waits for the store counts no more than another.
const LEASE_LOOKS: u64 = Timing::LEASE.as_secs() + 2;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A pin is rewritten with the same bytes, so only a fall in its age shows that. A smaller fall may
/// come from the store's clocks.
const REWRITE_AGE_FALL: Duration = Duration::from_secs(10);

/// Whether the store says that `stored` was written long ago.
pub(crate) fn looks_abandoned(stored: &Object) -> bool {
    stored.age.is_some_and(|age| age >= SUSPECT_AGE)
}

/// Whether nobody rewrites `key` any more, which was read as `stored`. To say yes takes a lease.
pub(crate) async fn is_abandoned(
    store: &Store,
    key: &str,
    stored: &Object,
) -> Result<bool, StoreError> {
    if !looks_abandoned(stored) {
        return Ok(false);
    }
    tracing::warn!("watching {key} for {LEASE_LOOKS} s, to be sure that nobody uses it any more");
    // Nobody can show a sign of life to a store that only answers reads.
    first_contact(store, |store| async move { store.main_bucket().may_write().await }).await?;
    stands_still(store, key, stored, LEASE_LOOKS).await
}

/// Waits until `key`, which was read as `stored`, has been rewritten or removed, or is old enough to look abandoned.
pub(crate) async fn await_sign(
    store: &Store,
    key: &str,
    stored: &Object,
) -> Result<(), StoreError> {
    let left = stored.age.and_then(|age| SUSPECT_AGE.checked_sub(age));
    stands_still(store, key, stored, left.map_or(0, |left| left.as_secs() + 2)).await.map(drop)
}

/// Fails if any of `members` is listed in the head that was read as `stored`, and may be alive.
pub(crate) async fn check_gone(
    store: &Store,
    stored: &Object,
    members: impl IntoIterator<Item = &Member>,
) -> Result<(), VolumeError> {
    let addresses: Vec<_> = members.into_iter().map(|member| member.address.clone()).collect();
    let are_gone = addresses.is_empty() || is_abandoned(store, Head::KEY, stored).await?;
    if are_gone { Ok(()) } else { Err(VolumeError::Mounted(addresses)) }
}

/// Waits until the head lists no mount but the caller's, which is at `address`. One that has only stalled may return for
/// as long as it is listed, and this fails if it does.
pub async fn await_solitude(store: &Store, address: &str) -> Result<Head, VolumeError> {
    let mut patience = 2 * Timing::LEASE;
    loop {
        let head = current_head(store).await?;
        if head.members.len() <= 1 {
            return Ok(head);
        }
        if head.live_members().count() > 1 || patience.is_zero() {
            let addresses = head.members.into_iter().map(|member| member.address);
            return Err(VolumeError::Mounted(addresses.filter(|it| it != address).collect()));
        }
        sleep(LOOK_INTERVAL).await;
        patience = patience.saturating_sub(LOOK_INTERVAL);
    }
}

async fn stands_still(
    store: &Store,
    key: &str,
    stored: &Object,
    looks: u64,
) -> Result<bool, StoreError> {
    let mut oldest = stored.age;
    for _ in 0..looks {
        sleep(LOOK_INTERVAL).await;
        match read_first(store, key).await? {
            Some(later)
                if later.version == stored.version
                    && later.age.map(|age| age + REWRITE_AGE_FALL) > oldest =>
            {
                oldest = oldest.max(later.age);
            }
            _ => return Ok(false),
        }
    }
    Ok(true)
}
