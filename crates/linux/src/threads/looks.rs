//! Looks at a caller that can block.
//!
//! Reading a process's memory waits for its page faults, and reading its `stat` waits for its `exec`.
//! Either may be waiting for this daemon, or for something that the caller controls.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use tarn_host::blocking;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::{Shares, Thread};

pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// A look that has run out of patience keeps its thread, so their number needs a limit. Each user has a
/// share of it, or one could keep the daemon from seeing anybody's calls.
const THREADS_MAX: usize = 256;
const USER_THREADS_MAX: usize = 16;

/// The threads on which such looks are made.
pub struct Looks {
    places: Arc<Semaphore>,
    shares: Shares,
    paging_shares: Shares,
}

impl Default for Looks {
    fn default() -> Self {
        let [shares, paging_shares] = [USER_THREADS_MAX; 2].map(Shares::of);
        Self { places: Arc::new(Semaphore::new(THREADS_MAX)), shares, paging_shares }
    }
}

impl Looks {
    /// Runs `look`, which inspects `thread`, on a thread of its own, and gives up if that blocks.
    pub async fn at<T: Send + 'static>(
        &self,
        thread: Thread,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.run_in(self.shares.take(thread), look).await
    }

    /// The same for a thread of `user`'s that may not be waiting for us, so that even to ask whose it is could block.
    pub async fn for_user<T: Send + 'static>(
        &self,
        user: u32,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.run_in(self.shares.take_for(Some(user)), look).await
    }

    /// The same for a look that pages memory in, which can take for ever. Such looks have a share of
    /// their own, and none waits for a place in it, so that those which are stuck hold up no other.
    pub async fn paging_in<T: Send + 'static>(
        &self,
        thread: Thread,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.run_in(ready(self.paging_shares.try_take(thread)?), look).await
    }

    /// Like [`Self::at`], but never gives up. It is for `work` that changes the caller's memory, and so must not outlast its call.
    pub async fn to_the_end<T: Send + 'static>(
        &self,
        thread: Thread,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run(self.paging_shares.take(thread), work).await
    }

    async fn run_in<T: Send + 'static>(
        &self,
        share: impl Future<Output = OwnedSemaphorePermit>,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        // Boxed, or every write's future would have room for this.
        Box::pin(timeout(PATIENCE, self.run(share, look))).await.ok()?
    }

    async fn run<T: Send + 'static>(
        &self,
        share: impl Future<Output = OwnedSemaphorePermit>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let places = (share.await, self.places.clone().acquire_owned().await);
        blocking::Thread::wait_for_one().await.run(move || (work(), places).0).await
    }
}
