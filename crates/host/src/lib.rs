//! What Tarn needs from a machine: tasks, clocks, randomness and a network.
//!
//! Everything between the FUSE adapter and the S3 client reaches the outside world through these
//! traits alone, so the simulator runs the code that ships. Such code may sleep on `tokio::time`,
//! but never calls `tokio::spawn`, reads a system clock or iterates over a `HashMap`. Nor does it
//! use tokio's `watch`, or a `select!` that is not `biased`: both wake in a random order.

mod allowances;
pub mod blocking;
mod moment;
mod network;
mod task;
#[cfg(feature = "testing")]
mod testing;

use std::sync::Arc;

use futures::future::BoxFuture;

pub use allowances::Allowances;
pub use moment::Moment;
pub use network::{Channel, DialError, Link, Network, Outlet, Secret, machine_of};
pub use task::Task;
#[cfg(feature = "testing")]
pub use testing::TokioHost;

/// A machine, real or simulated.
pub trait Host: Send + Sync + 'static {
    /// Runs `task` in the background. Prefer [`Task::spawn`], which ties it to an owner.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Does `work`, which keeps a processor busy, beside the tasks if the machine has threads. See `compute`.
    fn run_apart(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        Box::pin(async { work() })
    }

    /// A clock that never steps and keeps running while the process or the machine is suspended.
    fn now(&self) -> Moment;

    /// Nanoseconds since 1970. For file times only: no decision may depend on it.
    fn wall_clock_ns(&self) -> i128;

    /// Unpredictable bits.
    fn random(&self) -> u64;
}

impl dyn Host {
    /// The result of `work`, which would hold up other tasks if it ran among them.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (finish, finished) = tokio::sync::oneshot::channel();
        self.run_apart(Box::new(move || _ = finish.send(work()))).await;
        finished.await.expect("the work has been done")
    }
}

impl std::fmt::Debug for dyn Host {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a host")
    }
}

/// A shared handle on the machine.
pub type HostRef = Arc<dyn Host>;
