//! Keeping an inode or a name for an operation that is about to be made.

use std::pin::pin;
use std::sync::Arc;

use tarn_format::{Ino, Key};

use super::run::Lack;
use super::shared::{Mount, Shared};
use crate::lease::{Lease, Mode};

/// A pin on a lease. Other mounts wait until it is dropped, or expires as any pin does.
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
        let mode = if to_change { Mode::Exclusive } else { Mode::Shared };
        self.reserve_lease(Lease { range: Key::first_of(ino).alone(), mode }).await
    }

    /// The same for a name that this mount is to change.
    pub async fn reserve_name(&self, name: &Key) -> Option<Reservation> {
        self.reserve_lease(Lease { range: name.alone(), mode: Mode::Exclusive }).await
    }

    /// Whether this mount may change `name` now, and no other is waiting for it.
    pub fn has_to_itself(&self, name: &Key) -> bool {
        self.shared.state.read().session.as_ref().is_some_and(|session| {
            let mut recalled = session.recalls.iter().flat_map(|(_, claims)| claims);
            session.holdings.covers(&name.alone(), Mode::Exclusive)
                && !recalled.any(|claim| claim.needed.contains(name))
        })
    }

    async fn reserve_lease(&self, lease: Lease) -> Option<Reservation> {
        let shared = &self.shared;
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
