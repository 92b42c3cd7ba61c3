//! Telling a kill from a short count, for a call whose buffer has untouched memory.
//!
//! A killed thread cannot pin the shared page of zeros, so it queues no next piece, just as at a bad address. The
//! only difference is that it never comes back to its program (journal/bugs/spoilt-buffer-takes-a-write-back.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_linux::threads::{Looks, Shares, SystemCall, Thread, Tripwire};
use tokio::sync::OwnedSemaphorePermit;

/// Each takes a descriptor or a thread, until its call is known to be over.
const USER_TRIPWIRES_MAX: usize = 256;

/// For each file, the tripwire of its unfinished call.
pub(super) struct Tripwires {
    laid: Mutex<BTreeMap<Ino, Laid>>,
    shares: Shares,
}

struct Laid {
    writer: Thread,
    tripwire: Tripwire,
    _share: Arc<OwnedSemaphorePermit>,
}

impl Default for Tripwires {
    fn default() -> Self {
        Self { laid: Mutex::default(), shares: Shares::of(USER_TRIPWIRES_MAX) }
    }
}

impl Tripwires {
    /// Lays one for the call that `writer` is making, unless that has one, and says whether it now has. It must be waiting for our reply.
    pub(super) async fn lay(
        &self,
        looks: &Looks,
        ino: Ino,
        writer: Thread,
        call: SystemCall,
    ) -> bool {
        let earlier = self.laid.lock().remove(&ino);
        let mut laid = earlier
            .and_then(|mut it| (it.writer == writer && it.tripwire.is_intact()).then_some(it));
        if laid.is_none()
            && let Some(_share) = self.shares.try_take(writer).map(Arc::new)
        {
            let mut tripwire = looks.at(writer, move || Tripwire::breakpoint(writer)).await;
            // A trap is pending like a signal, and could interrupt the other calls in a queue.
            if tripwire.is_none() && !call.is_queued_io() {
                tripwire = Tripwire::trap(writer, _share.clone()).await;
            }
            laid = tripwire.map(|tripwire| Laid { writer, tripwire, _share });
        }
        laid.map(|laid| self.laid.lock().insert(ino, laid)).is_some()
    }

    /// Removes the file's tripwire, and returns it if it is `writer`'s.
    pub(super) fn take(&self, ino: Ino, writer: Thread) -> Option<Tripwire> {
        let laid = self.laid.lock().remove(&ino)?;
        (laid.writer == writer).then_some(laid.tripwire)
    }

    pub(super) fn remove(&self, ino: Ino) {
        let _closed_unlocked = self.laid.lock().remove(&ino);
    }
}
