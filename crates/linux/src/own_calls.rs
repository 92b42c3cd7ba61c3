//! System calls that the daemon makes on its own mount. They do two things that no FUSE
//! notification can: take the kernel's lock on a file, and make the kernel take new attributes in a
//! way that we can observe.
//!
//! These calls come back to us as requests like anybody else's. We recognise them by the thread
//! that made them.
//!
//! A call starts from the mount point. If the mount has been detached, a daemon that runs as root
//! mounts it again privately. Any other daemon starts from a directory or file that the request's
//! caller has open.

mod attempt;
mod directory_lock;
mod keeper;
mod shelf;
mod target;
mod unheard;

use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::fs::{
    AtFlags, Mode, OFlags, StatVfsMountFlags, StatxFlags, chownat, fstatvfs, open, statx,
};
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::oneshot::{self, Receiver, Sender};
use tokio::time::timeout;

use self::attempt::attempt;
pub use self::directory_lock::{Guard, GuardPermit, GuardPermits};
pub use self::keeper::Keeper;
pub use self::shelf::Shelf;
pub use self::target::{NAME_BYTES, Target, may_open_by_number, node_of, open_by_number, step};
use crate::dentry::NodeId;
use crate::device::{self, Errand, Errands};
use crate::mount_table::MountEntry;
use crate::sharded::{Sharded, sharded};
use crate::threads::{Shares, Thread};

const ITSELF: AtFlags = AtFlags::EMPTY_PATH;

/// How long a call that imposes attributes waits for a thread. A precaution is then done without, and any other is only attempted.
const THREAD_PATIENCE: Duration = Duration::from_millis(250);
const DOUBLINGS_MAX: u32 = 8;

/// Makes one mount's calls, and knows their threads.
pub struct OwnCalls {
    /// The mount on which they are made.
    pub mount: MountEntry,
    errands: Errands<2>,
    /// The threads that wait for a writer's lock. It can keep that for as long as it likes.
    lock_shares: Shares,
    /// Those that wait for any inode's lock, to impose its attributes. They count against its owner.
    imposing_shares: Shares<(Errand, Option<u32>)>,
    /// One thread waits for each such lock, however many requests do.
    imposing_turns: Shares<NodeId>,
    /// A descriptor of the root, which is opened only once we are unmounting, since it keeps the
    /// mount busy.
    held_root: OnceLock<OwnedFd>,
    /// Whether a call has been refused because it went through a read-only mount point.
    has_met_read_only: AtomicBool,
    running: Sharded<Thread, Call>,
    /// Has the descriptors of the guards.
    pub shelf: &'static Shelf,
}

struct Call {
    node: NodeId,
    /// Set if the call is made to take the file's lock. Once the call has the lock, the means to
    /// give it up is sent here.
    locked: Option<Sender<Unlock>>,
    /// The size in our last answer to a GETATTR that the call has sent for `node`.
    size_told: Option<u64>,
    is_keeper: bool,
}

/// Dropping this lets the SETATTR whose caller holds the lock be answered, which frees the lock.
type Unlock = Sender<()>;

/// The kernel's lock on a file, which every `write()` holds from its first piece to its last.
pub struct FileLock {
    unlock: Unlock,
    call: Receiver<bool>,
}

impl OwnCalls {
    /// `devices` are all our descriptors of the connection.
    pub fn new(mount: MountEntry, devices: [RawFd; 2], shelf: &'static Shelf) -> Self {
        Self {
            mount,
            errands: Errands::new(devices),
            lock_shares: Shares::of(128),
            imposing_shares: Shares::of(64),
            imposing_turns: Shares::of(1),
            held_root: OnceLock::new(),
            has_met_read_only: false.into(),
            running: sharded(),
            shelf,
        }
    }

    /// The mount's device number, as the mount table has it.
    pub fn device(&self) -> &str {
        &self.mount.device
    }

    /// Keeps the calls working after the mount has been detached, whoever its callers are.
    pub fn hold_on(&self) {
        self.open_root().map(|root| self.held_root.set(root));
    }

    /// Whether all the threads for `errand` are taken.
    pub fn is_crowded(&self, errand: Errand) -> bool {
        self.errands.is_crowded(errand)
    }

    /// Takes the kernel's lock on a file that `caller` is using, at the cost of `user`'s share of the threads.
    /// Like the other calls here, it gives `None` if there is no way to reach the inode.
    ///
    /// `is_reached` is set once it waits for nothing but the file's own lock.
    pub async fn lock(
        self: &Arc<Self>,
        target: Target,
        caller: Thread,
        user: Option<u32>,
        is_reached: &Arc<AtomicBool>,
    ) -> Option<FileLock> {
        self.past_read_only(|| self.try_to_lock(target.clone(), caller, user, is_reached)).await
    }

    async fn try_to_lock(
        self: &Arc<Self>,
        target: Target,
        caller: Thread,
        user: Option<u32>,
        is_reached: &Arc<AtomicBool>,
    ) -> Option<FileLock> {
        let place = Arc::new(self.lock_shares.take_for(user).await);
        for patience in patiences() {
            let ((locked, has_lock), kept) = (oneshot::channel(), place.clone());
            let (this, is_reached) = (self.clone(), is_reached.clone());
            let make = move |inode: BorrowedFd<'_>| {
                is_reached.store(true, Ordering::Relaxed);
                (this.touch(inode).map(|()| true), kept).0
            };
            let start = self.start(Errand::Lock, target.clone(), Some(caller), Some(locked), make);
            if let Ok(call) = timeout(patience, start).await {
                return Some(FileLock { unlock: has_lock.await.ok()?, call });
            }
            let (locked, has_lock) = oneshot::channel();
            let call =
                self.attempt(target.clone(), Some(caller), Some(locked), place.clone()).await;
            if let Ok(unlock) = has_lock.await {
                return Some(FileLock { unlock, call });
            }
            call.await.ok().filter(|has_ended| !has_ended)?;
        }
        None
    }

    /// Makes the kernel send a SETATTR, since it never discards the attributes in the reply to one.
    /// The kernel must take the inode's lock to send it.
    pub async fn impose_attributes(
        self: &Arc<Self>,
        errand: Errand,
        target: Target,
        caller: Option<Thread>,
        owner: Option<u32>,
    ) {
        self.past_read_only(|| self.impose(errand, target.clone(), caller, owner)).await;
    }

    /// Makes `call` again if it is among the first to find a mount point read-only.
    async fn past_read_only<T, Call: Future<Output = Option<T>>>(
        &self,
        call: impl Fn() -> Call,
    ) -> Option<T> {
        let has_met_any = || self.has_met_read_only.load(Ordering::SeqCst);
        let was_known = has_met_any();
        match call().await {
            None if !was_known && has_met_any() => call().await,
            outcome => outcome,
        }
    }

    fn touch(&self, inode: BorrowedFd<'_>) -> Option<()> {
        let touched = touch(inode);
        self.has_met_read_only.fetch_or(touched == Err(rustix::io::Errno::ROFS), Ordering::SeqCst);
        touched.ok()
    }

    async fn impose(
        self: &Arc<Self>,
        errand: Errand,
        target: Target,
        caller: Option<Thread>,
        owner: Option<u32>,
    ) -> Option<()> {
        let turn = Arc::new(self.imposing_turns.take_for(target.node()).await);
        for patience in patiences() {
            let start = async {
                let (place, turn) =
                    (self.imposing_shares.take_for((errand, owner)).await, turn.clone());
                let this = self.clone();
                let make = move |inode: BorrowedFd<'_>| (this.touch(inode), place, turn).0;
                Some(self.start(errand, target.clone(), caller, None, make).await)
            };
            if let Ok(Some(call)) = timeout(patience, start).await {
                return call.await.ok();
            }
            if errand == Errand::Precaution
                || self.attempt(target.clone(), caller, None, turn.clone()).await.await == Ok(true)
            {
                break;
            }
        }
        Some(())
    }

    /// Starts such a call, which gives false if the lock is not to be had soon.
    async fn attempt(
        self: &Arc<Self>,
        target: Target,
        caller: Option<Thread>,
        mut locked: Option<Sender<Unlock>>,
        turn: Arc<OwnedSemaphorePermit>,
    ) -> Receiver<bool> {
        let node = target.node();
        let this = self.clone();
        let make = move |inode: BorrowedFd<'_>| {
            let (mut process, _turn) = (None, turn);
            let enrol = || {
                _ = this
                    .running
                    .insert(*process.insert(Thread::current()), Call::on(node, locked.take()))
            };
            // SAFETY: it makes one system call.
            let has_ended = unsafe { attempt(enrol, || _ = touch(inode)) };
            this.running.remove(&process?);
            Some(has_ended)
        };
        self.start(Errand::Attempt, target, caller, None, make).await
    }

    /// Makes the kernel ask for the attributes, and returns whether it kept the reply. Either way,
    /// the reply to an earlier LOOKUP or GETATTR can no longer change them.
    pub async fn refresh_attributes(
        self: &Arc<Self>,
        target: Target,
        caller: Option<Thread>,
    ) -> Option<bool> {
        let this = self.clone();
        let call = self.start(Errand::Call, target, caller, None, move |inode| {
            let look = |how| {
                let seen = statx(inode, "", ITSELF | how, StatxFlags::BASIC_STATS).ok()?;
                Some((seen.stx_mode, seen.stx_uid, seen.stx_gid, seen.stx_size))
            };
            let (shown, kept) = (look(AtFlags::STATX_FORCE_SYNC)?, look(AtFlags::STATX_DONT_SYNC)?);
            // While a call may be changing the size, Linux 7.3 shows its own in place of ours.
            let (.., size) = kept;
            Some(shown == kept && this.running.get(&Thread::current())?.size_told == Some(size))
        });
        call.await.await.ok()
    }

    /// The change time in the kernel's copy of the attributes, in nanoseconds. Looking takes no lock.
    pub async fn cached_change_time(
        self: &Arc<Self>,
        target: Target,
        caller: Option<Thread>,
    ) -> Option<i128> {
        let call = self.start(Errand::Call, target, caller, None, |inode| {
            let flags = ITSELF | AtFlags::STATX_DONT_SYNC;
            let time = statx(inode, "", flags, StatxFlags::CTIME).ok()?.stx_ctime;
            Some(i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec))
        });
        call.await.await.ok()
    }

    /// Has a new thread `make` any call on `target`, which `caller` is using.
    pub async fn on_inode<T: Send + 'static>(
        self: &Arc<Self>,
        target: Target,
        caller: Thread,
        make: impl FnOnce(BorrowedFd<'_>) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        self.start(Errand::Call, target, Some(caller), None, make).await.await.ok()
    }

    /// Runs `make` on a new thread, with a descriptor of the root from which it can make any number
    /// of calls. That root is a private second mount's if possible, since the first mount can then
    /// be unmounted meanwhile, and the second has nothing mounted on its directories.
    pub async fn make_many<T: Send + 'static>(
        self: &Arc<Self>,
        make: impl FnOnce(OwnedFd) -> T + Send + 'static,
    ) -> Option<T> {
        let this = self.clone();
        let work = move |copies: device::Copies<2>| {
            let root = copies.mount_again(&this.mount);
            drop(copies);
            this.running.insert(Thread::current(), Call::on(NodeId::ROOT, None));
            let outcome = root.or_else(|| this.open_root()).map(make);
            this.running.remove(&Thread::current());
            outcome
        };
        self.errands.start(Errand::ManyCalls, work).await.await.ok()
    }

    /// The node that `thread` is making a call on, if it is ours.
    pub fn node_of(&self, thread: Thread) -> Option<NodeId> {
        self.running.get(&thread).map(|call| call.node)
    }

    /// Notes the size in our answer to a GETATTR for `node` from one of our threads.
    pub fn note_size_told(&self, thread: Thread, node: NodeId, size: u64) {
        if let Some(mut call) = self.running.get_mut(&thread).filter(|call| call.node == node) {
            call.size_told = Some(size);
        }
    }

    /// Whether `thread` is a [`Keeper`]'s.
    pub fn is_keeper(&self, thread: Thread) -> bool {
        self.running.get(&thread).is_some_and(|call| call.is_keeper)
    }

    /// Whether `thread` is ours, and is still waiting for a file's lock.
    pub fn is_for_lock(&self, thread: Thread) -> bool {
        self.running.get(&thread).is_some_and(|call| call.locked.is_some())
    }

    /// Called for a SETATTR from one of our threads. If that thread's call was made to take the
    /// lock, this waits until the lock is no longer wanted, and returns true.
    pub async fn lend_lock(&self, thread: Thread) -> bool {
        let locked = self.running.get_mut(&thread).and_then(|mut call| call.locked.take());
        let (Some(locked), (unlock, unlocked)) = (locked, oneshot::channel()) else { return false };
        drop(locked.send(unlock));
        let _ = unlocked.await;
        true
    }

    /// Has a new thread `make` a call on `target`, which `caller` is using.
    async fn start<T: Send + 'static>(
        self: &Arc<Self>,
        errand: Errand,
        target: Target,
        caller: Option<Thread>,
        locked: Option<Sender<Unlock>>,
        make: impl FnOnce(BorrowedFd<'_>) -> Option<T> + Send + 'static,
    ) -> Receiver<T> {
        let this = self.clone();
        let work = move |copies: device::Copies<2>| {
            this.running.insert(Thread::current(), Call::on(target.node(), locked));
            let root = this.held_root.get().and_then(|root| root.try_clone().ok());
            let needs_other =
                errand != Errand::Call && this.has_met_read_only.load(Ordering::SeqCst);
            let root = root.or_else(|| this.open_root());
            let second = (needs_other || root.is_none()).then(|| copies.mount_again(&this.mount));
            drop(copies);
            let other = || needs_other.then(|| this.open_writable(caller)).flatten();
            let root = second.flatten().or_else(other).or(root);
            let inode = root.and_then(|root| target.open_from(root));
            let inode = inode.or_else(|| this.follow(caller, &target));
            let outcome = inode.and_then(|inode| make(inode.as_fd()));
            this.running.remove(&Thread::current());
            outcome
        };
        self.errands.start(errand, work).await
    }

    /// Reaches `target` from any directory or file that `caller` has open. With no caller, it tries
    /// those of every process.
    fn follow(&self, caller: Option<Thread>, target: &Target) -> Option<OwnedFd> {
        let mounts = [caller.unwrap_or_else(Thread::current)].into_iter();
        let mounts = mounts.flat_map(|thread| thread.mount_points(&self.mount));
        let users = caller.map_or_else(Thread::leaders, |caller| vec![caller]);
        let mut starts = users.into_iter().flat_map(Thread::open_places).chain(mounts);
        starts.find_map(|path| target.open_from(self.open_ours(&path)?.0))
    }

    /// One of the mount points that `caller` can see, through which changes are allowed.
    fn open_writable(&self, caller: Option<Thread>) -> Option<OwnedFd> {
        let paths = caller.unwrap_or_else(Thread::current).mount_points(&self.mount);
        let mut opened = paths.iter().filter_map(|path| Some(self.open_ours(path)?.0));
        opened
            .find(|it| fstatvfs(it).is_ok_and(|it| !it.f_flag.contains(StatVfsMountFlags::RDONLY)))
    }

    fn open_root(&self) -> Option<OwnedFd> {
        let (opened, node) = self.open_ours(&self.mount.directory)?;
        (node == NodeId::ROOT).then_some(opened)
    }

    /// Opens `path` if it is in this mount, without sending a request to any filesystem about its
    /// attributes.
    fn open_ours(&self, path: &Path) -> Option<(OwnedFd, NodeId)> {
        let opened = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        self.mount.check_device(&opened, Path::new("")).ok()?;
        let node = target::node_of(&opened)?;
        Some((opened, node))
    }
}

impl Call {
    fn on(node: NodeId, locked: Option<Sender<Unlock>>) -> Self {
        Self { node, locked, size_told: None, is_keeper: false }
    }
}

impl FileLock {
    /// Returns once the call is over, and so no longer keeps the mount busy.
    pub async fn unlock(self) {
        drop(self.unlock);
        let _ = self.call.await;
    }
}

/// How long a call waits for a thread before each attempt. Those on a stalled caller's inodes grow rarer, and so leave room for the others.
fn patiences() -> impl Iterator<Item = Duration> {
    (0..).map(|round| THREAD_PATIENCE * (1 << u32::min(round, DOUBLINGS_MAX)))
}

/// A `chown` that changes nothing and needs no permission, but for which the kernel locks the file
/// and sends us a SETATTR.
fn touch(inode: BorrowedFd<'_>) -> rustix::io::Result<()> {
    chownat(inode, "", None, None, ITSELF)
}
