//! What the replaying thread shares with the requests that its calls cause.

mod scene;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::{Cause, Errno, Filesystem, Io, Result};
use tarn_linux::dentry::NodeId;
use tarn_linux::notifier::Notifier;
use tarn_linux::own_calls::OwnCalls;
use tarn_linux::threads::Thread;
use tarn_mirror::Nodes;

pub use self::scene::Phantom;
pub(crate) use self::scene::Role;
use self::scene::Scene;
use crate::eavesdroppers::Eavesdroppers;
use crate::hook::Hook;
use crate::lookout::Callers;
use crate::succession::Told;
use crate::waiters::Waiters;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// How long a call waits for a directory that has stepped aside. It may hold a lock that the way back needs, if it cannot be inspected.
const VACANCY_PATIENCE: Duration = Duration::from_secs(2);
const UNKNOWN_CALLS_PATIENCE: Duration = Duration::from_millis(50);

/// What requests share with the replay.
pub struct Replay {
    pub(crate) filesystem: Arc<Filesystem>,
    pub(crate) nodes: Arc<Nodes>,
    pub(crate) notifier: Arc<Notifier>,
    pub(crate) own_calls: Arc<OwnCalls>,
    pub(crate) hook: Box<dyn Hook>,
    /// What the programs that are in no run may be watching.
    pub eavesdroppers: Eavesdroppers,
    pub(crate) callers: Arc<Callers>,
    /// The id of the replaying thread, or 0 while there is none.
    pub(crate) thread: AtomicU32,
    pub(crate) scene: Mutex<Scene>,
    phantoms_made: AtomicU64,
    /// The real file that the thread may have open for writing, or 0.
    pub(crate) writing: AtomicU64,
    /// The nodes that are owed a `MOVE_SELF`.
    pub(crate) untold_moves: Mutex<HashSet<NodeId>>,
    /// The directory from which the thread is having a subdirectory step aside, or 0.
    pub(crate) vacating_in: AtomicU64,
    pub(crate) told: Mutex<Told>,
    pub(crate) waiters: Waiters,
}

impl Replay {
    /// A replay that does nothing until it is given to [`follow_changes`](crate::follow_changes).
    pub fn new(
        filesystem: Arc<Filesystem>,
        nodes: Arc<Nodes>,
        notifier: Arc<Notifier>,
        own_calls: Arc<OwnCalls>,
        hook: Box<dyn Hook>,
    ) -> Self {
        let (thread, scene, phantoms_made, writing, untold_moves, vacating_in) = Default::default();
        let told = Mutex::new(Told::inherit(filesystem.succession.estate().clone()));
        let (callers, eavesdroppers) = (Arc::new(Callers::new()), Eavesdroppers::default());
        if filesystem.succession.estate().is_inherited() {
            callers.meet_everybody();
        }
        Self {
            filesystem,
            nodes,
            notifier,
            own_calls,
            hook,
            eavesdroppers,
            callers,
            thread,
            scene,
            phantoms_made,
            writing,
            untold_moves,
            vacating_in,
            told,
            waiters: Waiters::default(),
        }
    }

    /// Keeps [`Self::eavesdroppers`] up to date. The future never ends.
    pub async fn survey_outsiders(self: Arc<Self>) {
        let this = self.clone();
        let outsiders = move || {
            let mut processes = this.callers.acquaintances();
            processes.retain(|process| !this.hook.is_in_run(*process));
            this.filesystem.batches.has_run().then_some(processes)
        };
        self.eavesdroppers.keep_surveying(&self.own_calls.mount.device, Arc::new(outsiders)).await;
    }

    /// Returns once every change that has returned on any mount has been raised on every watch that there is. It may be dropped.
    pub async fn catch_up(&self) -> Result<()> {
        if !self.waiters.are_served.load(SeqCst) {
            return Err(Errno(libc::EROFS));
        }
        if !self.filesystem.changes.gather().await? {
            return Err(Errno(libc::EPROTONOSUPPORT));
        }
        self.waiters.add().await.map_err(|_| Io(Cause::Machine))
    }

    /// Records what the watches have been told, in an estate that has just begun to be kept.
    pub fn bequeath(&self) {
        let Self {
            told,
            // An heir looks at every process instead.
            eavesdroppers: _,
            callers: _,
            // They are about calls of the replaying thread, which an heir fails.
            thread: _,
            scene: _,
            phantoms_made: _,
            writing: _,
            vacating_in: _,
            // An heir is sent their requests again.
            waiters: _,
            // It is lost.
            untold_moves: _,
            // They are other parts of the daemon.
            filesystem: _,
            nodes: _,
            notifier: _,
            own_calls: _,
            hook: _,
        } = self;
        told.lock().bequeath();
    }

    /// Whether `thread` is the replaying thread.
    pub fn is_made_by(&self, thread: Thread) -> bool {
        !thread.is_unseen() && self.thread.load(SeqCst) == thread.0
    }

    /// Records that `thread` is about to be answered a GETATTR of `node`, and so may be adding a watch. That is the
    /// only request that `inotify_add_watch` causes. Call this again if the reply has had to wait.
    pub fn note_caller(&self, thread: Thread, node: NodeId) {
        self.callers.note(thread);
        if self.own_calls.node_of(thread).is_none() {
            self.nodes.note_checked(node);
        }
    }

    /// Waits until what has stepped aside from `directory` is back. A watcher that hears of it will look for it at once.
    pub async fn outlast_vacancy(&self, thread: Thread, directory: NodeId) {
        let is_vacated = || self.vacating_in.load(SeqCst) == directory.0;
        if !is_vacated() || self.own_calls.node_of(thread).is_some() {
            return;
        }
        let patience = match Box::pin(thread.waiting_call()).await {
            // These check a directory while they hold its lock.
            Some(call) if call.changes_names() || call.checks_under_lock() || call.binds() => {
                return;
            }
            Some(call) if call.is_known() => VACANCY_PATIENCE,
            _ => UNKNOWN_CALLS_PATIENCE,
        };
        let began = Instant::now();
        while is_vacated() && began.elapsed() < patience {
            Box::pin(tokio::time::sleep(POLL_INTERVAL)).await;
        }
    }

    /// Waits until the replaying thread no longer has `ino` open for writing.
    ///
    /// Running the file would fail with ETXTBSY meanwhile. Call this once the handle of the `exec` is recorded.
    pub async fn outlast_writing(&self, ino: Ino) {
        while self.writing.load(SeqCst) == ino.0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
