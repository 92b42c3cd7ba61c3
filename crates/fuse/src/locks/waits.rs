//! The requests that are waiting for a lock or a barrier, which a signal to their caller ends.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tarn_fs::{Errno, Result, unless_interrupted};
use tokio::sync::oneshot;

/// Far more than can arrive between the reading of a request and the start of its wait.
const EARLY_INTERRUPTS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct LockWaits(Mutex<Waits>);

#[derive(Default)]
struct Waits {
    /// Dropping a sender interrupts its wait.
    by_request: BTreeMap<u64, oneshot::Sender<()>>,
    /// The latest interrupts that found no wait. An interrupt can overtake its request, since
    /// another thread may read it.
    early: VecDeque<u64>,
}

impl LockWaits {
    /// Runs `wait` for the request `id`, unless that is interrupted first.
    pub(crate) async fn interruptibly(
        &self,
        id: u64,
        wait: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (interrupter, interrupt) = oneshot::channel();
        {
            let mut waits = self.0.lock();
            if waits.early.contains(&id) {
                return Err(Errno(libc::EINTR));
            }
            waits.by_request.insert(id, interrupter);
        }
        let outcome = unless_interrupted(wait, interrupt).await;
        self.0.lock().by_request.remove(&id);
        outcome.unwrap_or(Err(Errno(libc::EINTR)))
    }

    pub(crate) fn interrupt(&self, id: u64) {
        let mut waits = self.0.lock();
        if waits.by_request.remove(&id).is_some() {
            return;
        }
        waits.early.truncate(EARLY_INTERRUPTS_MAX - 1);
        waits.early.push_front(id);
    }
}
