//! The calls that wait until the watches have been told of all that any mount has done so far.

use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// Those who wait, each with a moment by which all that it waits for had come into the feed.
#[derive(Default)]
pub(crate) struct Waiters {
    all: Mutex<Vec<(Instant, oneshot::Sender<()>)>>,
    has_more: Notify,
    /// Whether anything follows the feed.
    pub(crate) are_served: AtomicBool,
}

impl Waiters {
    /// Adds one whose changes have all come into the feed.
    pub(crate) fn add(&self) -> oneshot::Receiver<()> {
        let (waiter, released) = oneshot::channel();
        self.all.lock().push((Instant::now(), waiter));
        self.has_more.notify_one();
        released
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.lock().is_empty()
    }

    pub(crate) fn has_any_after(&self, moment: Instant) -> bool {
        self.all.lock().iter().any(|(since, _)| *since > moment)
    }

    pub(crate) async fn await_more(&self) {
        self.has_more.notified().await;
    }

    /// Every watch that there was at `moment` has been told of all that had come by then.
    pub(crate) fn release(&self, moment: Instant) {
        let mut all = self.all.lock();
        let done = all.extract_if(.., |(since, waiter)| *since <= moment || waiter.is_closed());
        done.for_each(|(_, waiter)| _ = waiter.send(()));
    }
}
