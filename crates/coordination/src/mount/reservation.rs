//! Keeping an inode for an operation that is about to be made again.

use std::pin::pin;
use std::sync::Arc;

use tarn_format::{Ino, Key};

use super::run::Lack;
use super::shared::{Mount, Shared};
use crate::lease::{Lease, Mode};

/// A pin on an inode's lease. Other mounts wait until it is dropped, or expires as any pin does.
pub struct Reservation {
    shared: Arc<Shared>,
    request: u64,
}

impl Mount {
    /// Keeps other mounts from changing `ino` for a moment, if this mount can write, and from reading it if this
    /// one is `to_change` it. Only progress may rest on that.
    ///
    /// It asks the steward even if it has the lease, so that it comes after the mounts that are waiting.
    pub async fn reserve(&self, ino: Ino, to_change: bool) -> Option<Reservation> {
        let shared = &self.shared;
        let mode = if to_change { Mode::Exclusive } else { Mode::Shared };
        let lease = Lease { range: Key::first_of(ino).alone(), mode };
        let asked = shared.with_state(|state| {
            let may_write =
                shared.setup.may_store && state.lapse.is_none() && state.has_read_lease();
            let asked = may_write.then(|| state.ask_for(vec![lease], &[]));
            let Some(Lack::Grant { request, granted, .. }) = asked else { return None };
            state.session.as_mut()?.requests.get_mut(&request)?.is_reservation = true;
            Some((request, granted))
        });
        let (request, granted) = asked?;
        let reservation = Reservation { shared: shared.clone(), request };
        let _waiting = shared.waiting();
        // The sender is dropped at the grant, or with the link to the steward.
        let _ = shared.await_patiently(pin!(granted)).await.ok()?;
        Some(reservation)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shared.unpin(self.request);
    }
}
