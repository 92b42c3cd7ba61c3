//! Giving memory back and falling asleep while a mount is not being used, since a machine may hold a thousand.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tarn_fs::Filesystem;
use tarn_fuse::Held;
use tarn_host::blocking::Thread;
use tokio::time::sleep;

use crate::observer::{Observer, Sample};
use crate::runtime;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A minute: longer than a worker waits for another in the middle of a build.
const CHECKS_TO_SHED: u32 = 12;
/// So a mount falls asleep by the end of that minute too.
const UNUSED_TO_SLEEP: Duration = CHECK_INTERVAL.saturating_mul(CHECKS_TO_SHED - 1);
/// The thread that read the kernel's answers to the shedding has ended by then.
const CHECKS_TO_LAST_TRIM: u32 = 20;
/// A mount that is never idle leaves ever more free pages between those in use.
const CHECKS_TO_BUSY_TRIM: u32 = 3;

pub(crate) async fn give_back_memory(
    filesystem: Arc<Filesystem>,
    observer: Observer,
    shed_inodes: impl Fn() -> BoxFuture<'static, Held>,
) {
    map_large_buffers_apart();
    let shed_caches = |inodes: usize| {
        return_freed_pages(|| filesystem.shed_caches());
        tracing::info!(inodes, "idle, so it has given back its caches");
    };
    let (mut seen, mut quiet_checks, mut checks_to_skip) = (0, 0_u32, 0_u32);
    let mut busy_checks = 0_u32;
    loop {
        sleep(CHECK_INTERVAL).await;
        let before = std::mem::replace(&mut seen, work_done(&observer.sample()));
        quiet_checks = if seen == before { quiet_checks.saturating_add(1) } else { 0 };
        busy_checks = if quiet_checks == 0 { busy_checks % CHECKS_TO_BUSY_TRIM + 1 } else { 0 };
        match quiet_checks {
            0 if busy_checks == CHECKS_TO_BUSY_TRIM => {
                // A large heap takes milliseconds, which a worker would take from the mount's calls.
                Thread::wait_for_one().await.run(|| return_freed_pages(|| {})).await;
            }
            1 | CHECKS_TO_LAST_TRIM => return_freed_pages(|| filesystem.shed_inherited()),
            CHECKS_TO_SHED if !filesystem.vitals().is_dormant => {
                shed_caches(shed_inodes().await.inodes)
            }
            _ => {}
        }
        checks_to_skip = checks_to_skip.saturating_sub(1);
        if checks_to_skip == 0 && filesystem.sleep.is_due(UNUSED_TO_SLEEP).await {
            let Held { inodes, are_directories: true } = shed_inodes().await else {
                // A file is held without being open, and only a member can keep it from being reclaimed.
                checks_to_skip = CHECKS_TO_SHED;
                continue;
            };
            if filesystem.sleep.begin(UNUSED_TO_SLEEP).await {
                shed_caches(inodes);
                runtime::relieve_workers().await;
                return_freed_pages(|| {});
            }
        }
    }
}

/// A number that rises with anything done for the kernel, for a peer or for upkeep.
fn work_done(Sample { vitals, timings, .. }: &Sample) -> u64 {
    let requests: u64 = timings.iter().map(|timings| timings.count()).sum();
    requests + vitals.reads.bytes_used + vitals.reads.bytes_served + vitals.reads.bytes_from_store
}

/// Calls `free`, and gives every free page back to the kernel.
///
/// Glibc returns those in the middle of a heap when it is asked to, but those at the end of a
/// thread's heap only as something there is freed, and only beyond a threshold.
#[cfg(target_env = "gnu")]
pub(crate) fn return_freed_pages(free: impl FnOnce()) {
    // SAFETY: these take no pointer, and lock what they change.
    unsafe { libc::mallopt(libc::M_TRIM_THRESHOLD, 0) };
    free();
    // SAFETY: as above.
    unsafe { libc::malloc_trim(0) };
    map_large_buffers_apart();
}

/// Keeps the buffers of checkpoints and compactions out of the threads' heaps.
///
/// Left to itself, glibc comes to serve up to 32 MiB from the heap of whichever thread asks, and keeps
/// it there once it is freed. A busy steward then holds a checkpoint's worth for each of its
/// threads.
#[cfg(target_env = "gnu")]
fn map_large_buffers_apart() {
    /// Above the packs of a large file, so that reads and writes reuse their memory.
    const MAPPED_BYTES_MIN: libc::c_int = 5 << 20;
    // SAFETY: these take no pointer, and lock what they change.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAPPED_BYTES_MIN);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * MAPPED_BYTES_MIN);
    }
}

#[cfg(not(target_env = "gnu"))]
fn map_large_buffers_apart() {}

#[cfg(not(target_env = "gnu"))]
pub(crate) fn return_freed_pages(free: impl FnOnce()) {
    free();
}
