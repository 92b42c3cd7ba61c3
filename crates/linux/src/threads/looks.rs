//! Looks at a caller that can block.
//!
//! Reading a process's memory waits for its page faults, and reading its `stat` waits for its `exec`.
//! Either may be waiting for this daemon, or for something that the caller controls.

use std::fs::File;
use std::future::ready;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tarn_host::blocking;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::{Shares, Thread};

const PATIENCE: Duration = Duration::from_secs(2);
/// A look that has run out of patience keeps its thread, so their number needs a limit. Each user has a
/// share of it, or one could keep the daemon from seeing anybody's calls.
const THREADS_MAX: usize = 256;
const USER_THREADS_MAX: usize = 16;

static PLACES: Semaphore = Semaphore::const_new(THREADS_MAX);
static SHARES: Shares = Shares::of(USER_THREADS_MAX);
static PAGING_SHARES: Shares = Shares::of(USER_THREADS_MAX);

impl Thread {
    /// Runs `look`, which inspects this thread, on a thread of its own, and gives up if that blocks.
    pub async fn look_apart<T: Send + 'static>(
        self,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        run_in(SHARES.take(self), look).await
    }

    /// The same for a thread of `user`'s that may not be waiting for us, so that even to ask whose it is could block.
    pub async fn look_apart_for<T: Send + 'static>(
        user: u32,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        run_in(SHARES.take_for(Some(user)), look).await
    }

    /// The same for a look that pages memory in, which can take for ever. Such looks have a share of
    /// their own, and none waits for a place in it, so that those which are stuck hold up no other.
    pub async fn look_paging_in<T: Send + 'static>(
        self,
        look: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        run_in(ready(PAGING_SHARES.try_take(self)?), look).await
    }

    /// Reads `count` 64-bit words of its process's memory. Call it only within [`Self::look_apart`].
    pub fn read_words(self, address: u64, count: usize) -> Option<Vec<u64>> {
        let mut bytes = vec![0; count * size_of::<u64>()];
        File::open(self.path_of("mem")?).ok()?.read_exact_at(&mut bytes, address).ok()?;
        Some(bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect())
    }
}

async fn run_in<T: Send + 'static>(
    share: impl Future<Output = OwnedSemaphorePermit>,
    look: impl FnOnce() -> Option<T> + Send + 'static,
) -> Option<T> {
    let look = async {
        let places = (share.await, PLACES.acquire().await);
        blocking::Thread::wait_for_one().await.run(move || (look(), places).0).await
    };
    // Boxed, or every write's future would have room for this.
    Box::pin(timeout(PATIENCE, look)).await.ok()?
}
