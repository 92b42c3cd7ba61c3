//! Linux's clocks and randomness.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use tarn_host::blocking::Thread;
use tarn_host::{Host, HostRef, Moment};
use tokio::runtime::Handle;

use crate::annex::Desk;
use tokio::sync::Semaphore;

/// Enough to compress what a fast network carries. Each thread also keeps a heap of its own.
const COMPUTING_THREADS_MAX: usize = 4;

/// This machine, with a tokio runtime for its tasks.
#[derive(Debug)]
pub struct SystemHost {
    runtime: Handle,
    desk: Option<Desk>,
    computing: Arc<Semaphore>,
}

impl SystemHost {
    /// A host on the runtime that the caller is inside. Any thread may use it afterwards.
    pub fn current() -> HostRef {
        Self::at(None)
    }

    pub(crate) fn at(desk: Option<Desk>) -> HostRef {
        let computing = Arc::new(Semaphore::new(COMPUTING_THREADS_MAX));
        Arc::new(Self { runtime: Handle::current(), desk, computing })
    }
}

impl Host for SystemHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        match &self.desk {
            Some(desk) => desk.clone().spawn(task),
            None => drop(self.runtime.spawn(task)),
        }
    }

    fn run_apart(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let computing = self.computing.clone();
        Box::pin(async move {
            let _turn = computing.acquire().await;
            match Thread::take().await {
                Some(thread) => thread.run(work).await,
                None => work(),
            }
        })
    }

    fn now(&self) -> Moment {
        // `Instant` stands still while the machine is suspended, which would stretch a lease.
        let time = clock_gettime(ClockId::Boottime);
        Moment(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }

    fn wall_clock_ns(&self) -> i128 {
        let time = clock_gettime(ClockId::Realtime);
        i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec)
    }

    fn random(&self) -> u64 {
        getrandom::u64().expect("the kernel supplies random bytes")
    }
}
