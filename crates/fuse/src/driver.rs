//! Connects the mirror to Linux and to the filesystem. This module alone carries out the mirror's actions.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use rustix::time::{ClockId, Timespec, clock_getres, clock_gettime};
use tarn_estate::Estate;
use tarn_format::{Ino, Time};
use tarn_fs::{Filesystem, References, Result, Stat, Tenure};
use tarn_linux::dentry::NodeId;
use tarn_linux::device::Errand;
use tarn_linux::notifier::Notifier;
use tarn_linux::own_calls::{OwnCalls, Target, may_open_by_number};
use tarn_linux::sentinel::REVOCATION_TIME;
use tarn_linux::threads::{Looks, Shares, Thread};
use tarn_mirror::{Action, Driver, HeldLock, Locking, Nodes, Observer, Refresh, Settings};
use tokio::sync::oneshot::Receiver;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::detours::{lock, reach};
use crate::lost_writes::LostWrites;
use crate::open_files::OpenFiles;
use crate::second_tries::SecondTries;

pub(crate) type Mirror = tarn_mirror::Mirror<Linux>;

/// Acts on the kernel by notifications, and by calls on our own mount.
pub(crate) struct Linux {
    filesystem: Arc<Filesystem>,
    nodes: Arc<Nodes>,
    notifier: Arc<Notifier>,
    own_calls: Arc<OwnCalls>,
    files: Arc<OpenFiles>,
    lost_writes: Arc<LostWrites>,
    pub(crate) second_tries: Arc<SecondTries>,
    /// The threads that wait for the lock of a directory in which a file was made.
    directory_waiters: Shares,
}

struct Proc {
    tick: Duration,
}

/// Tells the filesystem which of its orphans the kernel's programs hold.
pub(crate) struct KernelReferences(pub(crate) Weak<Mirror>);

impl Linux {
    /// An empty record, set up for this kernel and this daemon's privileges.
    pub(crate) fn nodes(
        notifier: &Notifier,
        keeps_name: fn(&[u8]) -> bool,
        is_read_only: bool,
        estate: Estate,
    ) -> Arc<Nodes> {
        let settings = Settings {
            needs_names: !notifier.can_prune(),
            // A read-only mount must find the lock file beside an LMDB database.
            keeps_last_names: is_read_only || !may_open_by_number(),
            keeps_name,
            estate,
        };
        let tick = duration(clock_getres(ClockId::MonotonicCoarse));
        Arc::new(Nodes::new(settings, Arc::new(Proc { tick })))
    }

    pub(crate) fn mirror(
        filesystem: Arc<Filesystem>,
        nodes: Arc<Nodes>,
        notifier: Arc<Notifier>,
        own_calls: Arc<OwnCalls>,
        files: Arc<OpenFiles>,
        lost_writes: Arc<LostWrites>,
        looks: Arc<Looks>,
    ) -> Arc<Mirror> {
        let directory_waiters = Shares::of(64);
        let second_tries =
            Arc::new(SecondTries::new(filesystem.succession.estate().clone(), looks));
        Mirror::new(
            nodes.clone(),
            Self {
                filesystem,
                nodes,
                notifier,
                own_calls,
                files,
                lost_writes,
                second_tries,
                directory_waiters,
            },
        )
    }

    pub(crate) fn target(&self, node: NodeId) -> Target {
        match self.nodes.is_directory(node) {
            true => Target::Directory(node, self.nodes.dentries_of(node)),
            false => Target::File(node),
        }
    }

    /// Begins to drop all the pages of `nodes`. The task ends once every file's turn has come, and its receivers
    /// once the pages have gone.
    pub(crate) fn drop_all_pages(&self, nodes: Vec<NodeId>) -> JoinHandle<Vec<Receiver<()>>> {
        let notifier = self.notifier.clone();
        tokio::spawn(async move { notifier.drop_all_pages_at_once(nodes).await })
    }

    async fn impose(&self, errand: Errand, Locking { node, caller, user }: Locking) {
        self.own_calls.impose_attributes(errand, self.target(node), caller, user).await;
    }
}

impl Driver for Linux {
    fn carry_out(&self, action: Action) -> BoxFuture<'_, ()> {
        let Self { nodes, notifier, .. } = self;
        Box::pin(async move {
            match action {
                Action::DropPages(node) => notifier.drop_pages(node).await,
                Action::DropPagesAtOnce(node, bytes) => {
                    notifier.drop_pages_at_once(node, bytes).await
                }
                Action::RaiseSize(node, sizes) => notifier.raise_size(node, sizes).await,
                Action::DropName(dentry) => notifier.drop_name(&dentry).await,
                Action::Prune(nodes) => notifier.prune(&nodes).await,
                Action::Impose(it) if nodes.may_be_open(nodes.ino(it.node)) => {
                    self.impose(Errand::LockingOpenFile, it).await
                }
                Action::Impose(it) => self.impose(Errand::LockingCall, it).await,
                // The kernel would refuse a SETATTR. An older reply can keep the first of these out, but not the second.
                Action::ImposeAsPrecaution(it) if self.filesystem.handles.are_read_only() => {
                    for _ in 0..2 {
                        self.refresh(it.node, it.caller).await;
                    }
                }
                Action::ImposeAsPrecaution(it) => self.impose(Errand::Precaution, it).await,
                Action::PassDirectoryLock(Locking { node, user, .. }) => {
                    let (place, notifier) =
                        (self.directory_waiters.take_for(user).await, notifier.clone());
                    // The thread stays even if the mirror stops waiting, and so must its place.
                    let _ = tokio::spawn(
                        async move { (notifier.outlast_holders(node).await, place).0 },
                    )
                    .await;
                }
                Action::PassFileLock(Locking { node, caller, user }) => {
                    let Some(write_calls) = self.files.write_calls(nodes.ino(node)) else {
                        return;
                    };
                    let caller = caller.unwrap_or_else(Thread::current);
                    write_calls.pass_lock(lock((&self.own_calls, nodes), node, caller, user)).await;
                }
            }
        })
    }

    fn void_replies(&self, node: NodeId) {
        self.notifier.void_replies(node);
    }

    fn refresh(&self, node: NodeId, caller: Option<Thread>) -> BoxFuture<'_, Refresh> {
        Box::pin(async move {
            let (target, refresh) =
                (self.target(node), |it| self.own_calls.refresh_attributes(it, caller));
            match reach(&self.nodes, node, target.clone(), caller, refresh).await {
                Some(true) => Refresh::Taken,
                Some(false) => Refresh::Discarded,
                None if target != self.target(node) => Refresh::Moved,
                None => Refresh::Unreachable,
            }
        })
    }

    fn change_time(&self, node: NodeId, caller: Option<Thread>) -> BoxFuture<'_, Option<Time>> {
        let look = move |target| self.own_calls.cached_change_time(target, caller);
        reach(&self.nodes, node, self.target(node), caller, look).boxed()
    }

    fn holding(&self, node: NodeId) -> impl Send {
        self.notifier.holding(node)
    }

    fn is_held(&self, node: NodeId) -> bool {
        self.notifier.is_held(node)
    }

    fn own_call_of(&self, thread: Thread) -> Option<NodeId> {
        self.own_calls.node_of(thread)
    }

    async fn lock_held_by(&self, thread: Thread) -> Option<HeldLock> {
        match thread.waiting_call().await? {
            call if call.changes_names() => Some(HeldLock::Directory),
            call => call.checks_under_lock().then_some(HeldLock::Inode),
        }
    }

    async fn has_started_again(&self, thread: Thread) -> bool {
        self.second_tries.is_renaming_again(thread).await
    }

    fn time_if_runnable(&self, thread: Thread) -> Option<Duration> {
        thread.time_if_runnable()
    }

    fn stat(&self, ino: Ino) -> impl Future<Output = Result<Stat>> + Send {
        self.filesystem.inodes.stat(ino).map_ok(|stat| self.lost_writes.for_kernel(stat))
    }

    fn resolve(
        &self,
        directory: Ino,
        name: &[u8],
    ) -> impl Future<Output = Result<Option<Ino>>> + Send {
        self.filesystem.names.resolve(directory, name)
    }

    async fn glimpse(&self, directory: Ino, name: &[u8]) -> Result<Option<Ino>> {
        Ok(self.filesystem.changes.glimpse(directory, name).await?.map(|entry| entry.ino))
    }

    fn may_tell_outsider(&self, directory: Ino, name: &[u8]) -> bool {
        self.filesystem.outsiders.may_meet_withheld(directory, name)
    }

    fn tenure(&self) -> impl Future<Output = Result<Option<Tenure>>> + Send {
        self.filesystem.names.tenure()
    }

    fn is_read_lease_ending(&self) -> bool {
        let left = self.filesystem.read_lease_left();
        !left.is_zero() && left <= REVOCATION_TIME
    }

    fn is_between_read_leases(&self) -> bool {
        self.filesystem.is_between_read_leases()
    }

    fn is_alerting(&self, ino: Ino) -> bool {
        self.filesystem.commits.is_alerting(ino)
    }

    fn after(&self, time: Duration) -> impl Future<Output = ()> + Send {
        sleep(time)
    }

    fn detach(&self, work: BoxFuture<'static, ()>) -> impl Future<Output = ()> + Send {
        tokio::spawn(work).map(drop)
    }
}

impl Observer for Proc {
    fn now(&self) -> Duration {
        duration(clock_gettime(ClockId::Monotonic))
    }

    fn last_tick(&self) -> Duration {
        duration(clock_gettime(ClockId::MonotonicCoarse))
    }

    fn tick(&self) -> Duration {
        self.tick
    }

    fn can_see(&self, thread: Thread) -> bool {
        thread.is_visible()
    }

    fn is_blocked(&self, thread: Thread) -> bool {
        thread.is_blocked()
    }

    fn has_run(&self, thread: Thread) -> bool {
        thread.has_run()
    }

    fn is_gone(&self, thread: Thread) -> bool {
        thread.is_gone()
    }
}

impl References for KernelReferences {
    fn among(&self, inodes: Vec<Ino>) -> BoxFuture<'static, Vec<Ino>> {
        match self.0.upgrade() {
            Some(mirror) => held_among(mirror, inodes).boxed(),
            None => async { Vec::new() }.boxed(),
        }
    }

    fn files(&self) -> Vec<Ino> {
        self.0.upgrade().map(|mirror| mirror.nodes.files()).unwrap_or_default()
    }

    fn note_unlinked(&self, ino: Ino, charge: Option<Arc<dyn Any + Send + Sync>>) {
        if let Some(mirror) = self.0.upgrade() {
            mirror.nodes.note_unlinked(ino, charge);
        }
    }
}

/// Those of the `orphans` that programs hold. Where a count of lookups is in doubt, the kernel itself is asked.
async fn held_among(mirror: Arc<Mirror>, orphans: Vec<Ino>) -> Vec<Ino> {
    let nodes = &mirror.nodes;
    let doubted = orphans.iter().filter_map(|ino| Some((*ino, nodes.replies_if_in_doubt(*ino)?)));
    let doubted = BTreeMap::from_iter(doubted);
    let mut held = mirror.in_use_among(orphans).await;
    held.retain(|&ino| match doubted.get(&ino) {
        Some(&replies) if !mirror.driver.notifier.has_inode(ino.into()) => {
            nodes.forget_evicted(ino, replies);
            nodes.has(ino.into())
        }
        _ => true,
    });
    held
}

fn duration(time: Timespec) -> Duration {
    time.try_into().expect("these clocks are never negative")
}
