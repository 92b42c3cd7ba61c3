//! Giving memory back while a mount is not being used, since a machine may hold hundreds.

use std::sync::Arc;
use std::time::Duration;

use tarn_fs::Filesystem;
use tokio::time::sleep;

use crate::observer::{Observer, Sample};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A minute: longer than a worker waits for another in the middle of a build.
const CHECKS_TO_SHED: u32 = 12;

pub(crate) async fn give_back_memory(filesystem: Arc<Filesystem>, observer: Observer) {
    let (mut seen, mut quiet_checks) = (0, 0_u32);
    loop {
        sleep(CHECK_INTERVAL).await;
        let before = std::mem::replace(&mut seen, work_done(&observer.sample()));
        quiet_checks = if seen == before { quiet_checks.saturating_add(1) } else { 0 };
        if quiet_checks == CHECKS_TO_SHED {
            filesystem.shed_caches();
        }
        if matches!(quiet_checks, 1 | CHECKS_TO_SHED) {
            trim_heap();
        }
    }
}

/// A number that rises with anything done for the kernel, for a peer or for upkeep.
fn work_done(Sample { vitals, timings, .. }: &Sample) -> u64 {
    let requests: u64 = timings.iter().map(|timings| timings.count()).sum();
    requests + vitals.reads.bytes_used + vitals.reads.bytes_served + vitals.reads.bytes_from_store
}

/// Glibc keeps freed pages in the middle of its heaps until it is asked for them.
fn trim_heap() {
    // SAFETY: it takes no pointer, and locks each heap while it works on it.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
