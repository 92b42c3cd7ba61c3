//! Learning that a call has returned, when its caller cannot be inspected.
//!
//! A direct, synchronous piece is committed at once, so its call must not go on. A piece that follows
//! it looks the same whether it goes on or begins the next call. But the kernel raises `IN_MODIFY` at the
//! end of every call, before the caller runs again. So the daemon watches such a file itself.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, Reader, WatchFlags};
use tokio::time::{sleep, timeout};

use crate::dentry::NodeId;
use crate::kernel_cache::KernelCache;
use crate::own_calls::Target;
use crate::threads::Thread;

/// Reaching the file may need the lock of a directory, whose holder may be waiting for the writer.
const WATCH_PATIENCE: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// Another thread's call can begin before the last one's has raised its event. Looks are counted,
/// and not time, so that they do not run out while the daemon is paused.
const LOOKS_MAX: usize = 100;

/// A user may have few of these, so the daemon takes only one, and only when it needs it.
static EVENTS: OnceLock<OwnedFd> = OnceLock::new();
/// For each watch, whether a call has returned since [`Returns::expect`].
static HAS_RETURNED: LazyLock<Mutex<HashMap<i32, bool>>> = LazyLock::new(Mutex::default);

/// A watch on one file.
pub(super) struct Returns {
    events: &'static OwnedFd,
    watch: i32,
}

impl Returns {
    /// Watches a file that `writer` is writing to, if there is a way to.
    pub(super) async fn watch(
        cache: &'static KernelCache,
        node: NodeId,
        writer: Thread,
    ) -> Option<Self> {
        let events = match EVENTS.get() {
            Some(events) => events,
            None => {
                let made = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
                EVENTS.get_or_init(|| made)
            }
        };
        let watch = move |inode: BorrowedFd<'_>| {
            let path = format!("/proc/thread-self/fd/{}", inode.as_raw_fd());
            // A second watch on the inode would have the first one's number, and end with it.
            let watch =
                inotify::add_watch(events, path, WatchFlags::MODIFY | WatchFlags::MASK_CREATE);
            Some(Self { events, watch: watch.ok()? })
        };
        let call = |target| cache.own_calls.on_inode(target, writer, watch);
        timeout(
            WATCH_PATIENCE,
            cache.mirror.driver.reach(node, Target::File(node), Some(writer), call),
        )
        .await
        .ok()?
    }

    /// Forgets the calls that have returned so far. Call it while the next one waits for our reply.
    pub(super) fn expect(&self) {
        self.look();
        HAS_RETURNED.lock().insert(self.watch, false);
    }

    /// Whether the call that was expected has returned.
    pub(super) async fn has_returned(&self) -> bool {
        for _ in 0..LOOKS_MAX {
            if self.look() {
                return true;
            }
            sleep(LOOK_INTERVAL).await;
        }
        self.look()
    }

    fn look(&self) -> bool {
        let (mut has_returned, mut buffer) = (HAS_RETURNED.lock(), [MaybeUninit::uninit(); 1024]);
        let mut reader = Reader::new(self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            if event.events().contains(ReadFlags::MODIFY) {
                has_returned.entry(event.wd()).and_modify(|has| *has = true);
            }
        }
        has_returned.get(&self.watch) == Some(&true)
    }
}

impl Drop for Returns {
    fn drop(&mut self) {
        let _ = inotify::remove_watch(self.events, self.watch);
        HAS_RETURNED.lock().remove(&self.watch);
    }
}
