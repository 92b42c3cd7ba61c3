//! Taking a port that an earlier daemon may still hold.

use std::io::{self, ErrorKind};
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// Several times as long as a daemon takes to leave a volume, if the store is answering.
const PREDECESSOR_WAIT_MAX: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Repeats `bind` for a while if its port is in use.
///
/// A daemon that is told to stop removes its mount at once, but listens until it has left the volume:
/// its peers would take a closed port for a crash. A script that mounts again finds the port taken.
pub(crate) async fn bind_when_free<T>(bind: impl AsyncFn() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + PREDECESSOR_WAIT_MAX;
    loop {
        match bind().await {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await;
            }
            outcome => return outcome,
        }
    }
}
