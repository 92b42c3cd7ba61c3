//! The reader's background work.

use futures::FutureExt;
use tarn_host::HostRef;
use tokio_util::sync::{CancellationToken, DropGuard};

/// Background work that ends when the reader does.
#[derive(Clone)]
pub(crate) struct Tasks {
    pub(crate) host: HostRef,
    stop: CancellationToken,
}

impl Tasks {
    /// Dropping the guard stops everything that was spawned.
    pub(crate) fn new(host: HostRef) -> (Self, DropGuard) {
        let stop = CancellationToken::new();
        (Self { host, stop: stop.clone() }, stop.drop_guard())
    }

    pub(crate) fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn(self.stop.clone().run_until_cancelled_owned(work).map(drop).boxed());
    }
}
