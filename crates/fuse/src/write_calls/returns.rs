//! Learning that a call has returned, when its caller cannot be inspected.
//!
//! A direct, synchronous piece is committed at once, so its call must not go on. A piece that follows
//! it looks the same whether it goes on or begins the next call. But the kernel raises `IN_MODIFY` at the
//! end of every call, before the caller runs again. So the daemon watches such a file itself.

use std::collections::HashMap;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, Reader, WatchFlags};
use tarn_linux::dentry::NodeId;
use tarn_linux::own_calls::{OwnCalls, Target};
use tarn_linux::threads::Thread;
use tarn_mirror::Nodes;
use tokio::time::{sleep, timeout};

use crate::detours::reach;
use crate::timing::{LOOK_INTERVAL, WATCH_PATIENCE};

/// Another thread's call can begin before the last one's has raised its event. Looks are counted,
/// and not time, so that they do not run out while the daemon is paused.
const LOOKS_MAX: usize = 100;

/// The daemon's own watches.
#[derive(Default)]
pub(super) struct Events {
    /// A user may have few of these, so the daemon takes only one, and only when it needs it.
    instance: OnceLock<OwnedFd>,
    /// For each watch, whether a call has returned since [`Returns::expect`].
    has_returned: Mutex<HashMap<i32, bool>>,
}

/// A watch on one file.
pub(super) struct Returns {
    events: Arc<Events>,
    watch: i32,
}

impl Events {
    fn instance(&self) -> &OwnedFd {
        self.instance.get().expect("it is made before any watch")
    }
}

impl Returns {
    /// Watches a file that `writer` is writing to, if there is a way to.
    pub(super) async fn watch(
        events: &Arc<Events>,
        (own_calls, nodes): (&Arc<OwnCalls>, &Nodes),
        node: NodeId,
        writer: Thread,
    ) -> Option<Self> {
        if events.instance.get().is_none() {
            let made = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
            let _ = events.instance.set(made);
        }
        let watch = |events: Arc<Events>, inode: BorrowedFd<'_>| {
            let path = format!("/proc/thread-self/fd/{}", inode.as_raw_fd());
            // A second watch on the inode would have the first one's number, and end with it.
            let watch = inotify::add_watch(
                events.instance(),
                path,
                WatchFlags::MODIFY | WatchFlags::MASK_CREATE,
            );
            Some(Self { events, watch: watch.ok()? })
        };
        let call = |target| {
            let events = events.clone();
            own_calls.on_inode(target, writer, move |inode| watch(events, inode))
        };
        timeout(WATCH_PATIENCE, reach(nodes, node, Target::File(node), Some(writer), call))
            .await
            .ok()?
    }

    /// Forgets the calls that have returned so far. Call it while the next one waits for our reply.
    pub(super) fn expect(&self) {
        self.look();
        self.events.has_returned.lock().insert(self.watch, false);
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
        let (mut has_returned, mut buffer) =
            (self.events.has_returned.lock(), [MaybeUninit::uninit(); 1024]);
        let mut reader = Reader::new(self.events.instance(), &mut buffer);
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
        let _ = inotify::remove_watch(self.events.instance(), self.watch);
        self.events.has_returned.lock().remove(&self.watch);
    }
}
