//! Raises inotify events for other mounts' changes.
//!
//! The kernel raises an event only for a call that is made on this machine. So a thread of ours repeats
//! each change through the mount. That thread alone is shown the names as they were, and its calls are
//! answered with success and do nothing. Nothing that it is shown is cached, so nobody else can see that.
//!
//! `lookout` finds what is watched, `follow` turns the feed into rounds of changes, `calls` makes the
//! calls for a round, and `scene` decides what they find. `requests/replayed.rs` answers the rest.

mod calls;
mod follow;
mod lookout;
mod recent;
mod scene;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::Filesystem;
use tarn_mirror::Nodes;

pub(crate) use self::follow::follow_changes;
use self::lookout::Callers;
pub(crate) use self::scene::Phantom;
use self::scene::Scene;
use crate::kernel_cache::KernelCache;
use crate::namespace::Namespace;
use crate::notifier::Notifier;
use crate::open_inodes::OpenInodes;
use crate::own_calls::OwnCalls;
use crate::threads::Thread;

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// What requests share with the replay.
pub(crate) struct Replay {
    filesystem: &'static Filesystem,
    nodes: &'static Nodes,
    open_inodes: &'static OpenInodes,
    notifier: &'static Arc<Notifier>,
    own_calls: &'static Arc<OwnCalls>,
    namespace: &'static Namespace,
    callers: Callers,
    /// The id of the replaying thread, or 0 while there is none.
    thread: AtomicU32,
    scene: Mutex<Scene>,
    phantoms_made: AtomicU64,
    /// The real file that the thread may have open for writing, or 0.
    writing: AtomicU64,
}

impl Replay {
    pub(crate) fn new(cache: &'static KernelCache, namespace: &'static Namespace) -> Self {
        let KernelCache { filesystem, nodes, open_inodes, notifier, own_calls, .. } = cache;
        let (thread, scene, phantoms_made, writing) = Default::default();
        Self {
            filesystem,
            nodes,
            open_inodes,
            notifier,
            own_calls,
            namespace,
            callers: Callers::new(),
            thread,
            scene,
            phantoms_made,
            writing,
        }
    }

    pub(crate) fn is_made_by(&self, thread: Thread) -> bool {
        !thread.is_unseen() && self.thread.load(SeqCst) == thread.0
    }

    /// Records that `thread` has been answered a GETATTR, and so may be adding a watch. That is the
    /// only request that `inotify_add_watch` causes.
    pub(crate) fn note_caller(&self, thread: Thread) {
        self.callers.note(thread);
    }

    /// Waits until the replaying thread no longer has `ino` open for writing.
    ///
    /// That thread opens no executable, but a file can become one while it is open. Running the
    /// file would then fail with ETXTBSY.
    pub(crate) async fn outlast_writing(&self, ino: Ino) {
        while self.writing.load(SeqCst) == ino.0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
