//! Telling whether the processes that should be rewriting an object have died.
//!
//! An object's age only raises the suspicion. It also grows while the store is down, and a gateway's
//! clock can add anything to it. The proof is to see the object stand still for a whole lease, while
//! the store answers. Less will do for mounts whose processes have evidently gone.

use std::io::ErrorKind::ConnectionRefused;
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use tarn_coordination::Timing;
use tarn_format::{Head, Member};
use tarn_store::{Object, Store, StoreError};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::VolumeError;
use crate::first_contact::{first_contact, read_first};

const SUSPECT_AGE: Duration = Timing::LEASE.saturating_mul(2);
/// Time is counted in looks, so that one which waits for the store counts no more than another.
const LEASE_LOOKS: u64 = Timing::LEASE.as_secs() + 2;
/// Enough to see even an idle steward renew the head, which it does five times in a lease.
const RENEWAL_LOOKS: u64 = Timing::LEASE.as_secs() / 5 + 2;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A pin is rewritten with the same bytes, so only a fall in its age shows that. A smaller fall may
/// come from the store's clocks.
const REWRITE_AGE_FALL: Duration = Duration::from_secs(10);

/// Whether the store says that `stored` was written long ago.
fn looks_abandoned(stored: &Object) -> bool {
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

/// Fails if any of `members` is listed in the head that was read as `stored`, and may be alive.
pub(crate) async fn check_gone(
    store: &Store,
    stored: &Object,
    members: impl IntoIterator<Item = &Member>,
) -> Result<(), VolumeError> {
    let addresses: Vec<_> = members.into_iter().map(|member| member.address.clone()).collect();
    let are_gone = if addresses.is_empty() {
        true
    } else if looks_abandoned(stored)
        && !join_all(addresses.iter().map(|it| refuses(it))).await.contains(&false)
    {
        // None of them is stalled, then. But a healthy one may be behind a firewall.
        stands_still(store, Head::KEY, stored, RENEWAL_LOOKS).await?
    } else {
        is_abandoned(store, Head::KEY, stored).await?
    };
    if are_gone { Ok(()) } else { Err(VolumeError::Mounted(addresses)) }
}

/// Whether nothing listens at `address`. The kernel takes calls even for a paused process. A name
/// proves nothing, since it may lead elsewhere by now.
async fn refuses(address: &str) -> bool {
    let Ok(address) = address.parse::<SocketAddr>() else { return false };
    let outcome = timeout(LOOK_INTERVAL, TcpStream::connect(address)).await;
    matches!(outcome, Ok(Err(error)) if error.kind() == ConnectionRefused)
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
