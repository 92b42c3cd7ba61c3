//! Keeping a command that has stalled from storing files' bytes when it wakes, perhaps after a purge.
//!
//! Its PUTs need the store's [lease](tarn_store::Lease), as a mount's do. It has that for a while after each look at the
//! head which shows that it has not been overtaken. Whoever overtakes it counts its PUTs as unanswered from then.

use std::time::Duration;

use tarn_coordination::Timing;
use tarn_format::Head;
use tarn_store::Store;
use tokio::time::sleep;

use crate::VolumeError;
use crate::history::volume_of;
use crate::stored_view::current_head;

/// Runs `work`, unless the head ceases to be one that `is_current`. The caller must have left a sign for whoever overtakes it.
pub(crate) async fn unless_overtaken<T>(
    store: &Store,
    is_current: impl Fn(&Head) -> bool,
    work: impl Future<Output = Result<T, VolumeError>>,
) -> Result<T, VolumeError> {
    let _in_force = store.lease().enforce();
    let renew = async || {
        let asked = store.host().now();
        // A store that knew the old head would refuse to show that of a rollback.
        match is_current(&current_head(&volume_of(store)?).await?) {
            true => store.lease().extend(asked + term(store)),
            false => return Err(VolumeError::Overtaken),
        }
        Ok(())
    };
    renew().await?;
    let keep = async {
        loop {
            sleep(term(store) / 3).await;
            renew().await?;
        }
    };
    tokio::select! { biased; outcome = work => outcome, failure = keep => failure }
}

/// A purge allows for a signer's clock that is ahead by half of a request's life. The lease takes only what this clock leaves of that.
fn term(store: &Store) -> Duration {
    let ahead = Duration::from_millis(store.clocks().end().saturating_sub(store.clock()));
    (store.request_life() / 2).saturating_sub(ahead).clamp(Timing::READ_LEASE, Timing::LEASE)
}
