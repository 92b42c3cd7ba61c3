//! Serving all of a mount's waiting renames in one turn at a name that many mounts replace (`journal/hot-files.md`).
//!
//! The kernel sends them one at a time, and the lease would be recalled after each. Only speed rests on this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::Key;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use crate::context::Context;

/// A turn ends if no rename has come for this long.
const LULL: Duration = Duration::from_millis(8);
const RENAMES_MAX: usize = 16;
/// A caller then goes on without one, and waits as any call does.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Turns {
    /// Each caller has a receiver, and the turn begins as the sender is dropped.
    awaited: Mutex<BTreeMap<Key, watch::Sender<()>>>,
    /// Each rename adds a permit.
    under_way: Mutex<BTreeMap<Key, Arc<Semaphore>>>,
}

impl Turns {
    /// Returns once this mount has `name`, and will keep it for the caller's rename.
    pub(super) async fn await_next(self: &Arc<Self>, context: &Arc<Context>, name: Key) {
        let begin = || {
            context.host.spawn(Box::pin(self.clone().take(context.clone(), name.clone())));
            watch::Sender::new(())
        };
        let mut turn = self.awaited.lock().entry(name.clone()).or_insert_with(begin).subscribe();
        _ = timeout(PATIENCE, turn.changed()).await;
    }

    async fn take(self: Arc<Self>, context: Arc<Context>, name: Key) {
        let _reservation = context.mount.reserve_name(&name).await;
        let renames = Arc::new(Semaphore::new(0));
        self.under_way.lock().insert(name.clone(), renames.clone());
        let callers = self.awaited.lock().remove(&name).map_or(0, |turn| turn.receiver_count());
        for _ in 0..callers.min(RENAMES_MAX) {
            let Ok(Ok(rename)) = timeout(LULL, renames.acquire()).await else { break };
            rename.forget();
        }
        self.under_way.lock().retain(|_, other| !Arc::ptr_eq(other, &renames));
    }

    pub(super) fn note_rename(&self, to: &Key) {
        self.under_way.lock().get(to).inspect(|renames| renames.add_permits(1));
    }
}
