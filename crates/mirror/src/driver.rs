//! All that the mirror learns from outside, and all that it has done.

use std::ops::Range;
use std::time::Duration;

use futures::future::BoxFuture;
use tarn_format::{Ino, Time};
use tarn_fs::{Result, Stat, Tenure};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;

/// The clock and the threads. They are consulted only when they decide something, since most requests need neither.
pub trait Observer: Send + Sync {
    /// The time on a clock that never goes back.
    fn now(&self) -> Duration;
    /// The time of the kernel's last tick. Cached names age by that, and it can fall behind [`Self::now`].
    fn last_tick(&self) -> Duration;
    /// The time between two ticks.
    fn tick(&self) -> Duration;
    /// Whether the methods below can tell anything about `thread`.
    fn can_see(&self, thread: Thread) -> bool;
    /// Whether `thread` is asleep in the kernel, lightly or deeply.
    fn is_blocked(&self, thread: Thread) -> bool;
    /// Whether `thread` has surely dealt with every reply that was sent before this look.
    fn has_run(&self, thread: Thread) -> bool;
    /// Whether `thread` has ended.
    fn is_gone(&self, thread: Thread) -> bool;
}

/// Something that must be done to the kernel, and may have to wait for one of its locks.
pub enum Action {
    /// Drop all of a file's pages, once its open requests have had a while to end.
    DropPages(NodeId),
    /// Drop the pages of these bytes, without that wait.
    DropPagesAtOnce(NodeId, Range<u64>),
    /// Raise a file's size from at least the start of the range to at least its end. This drops no page.
    RaiseSize(NodeId, Range<u64>),
    /// Drop a name, which takes its directory's lock.
    DropName(Dentry),
    /// Evict those of the nodes that nothing is using.
    Prune(Vec<NodeId>),
    /// Make the kernel send a SETATTR, whose reply it never discards. This takes the inode's lock.
    Impose(Locking),
    /// The same, unless threads are short.
    ImposeAsPrecaution(Locking),
    /// Wait until whoever has a directory's lock has let go of it.
    PassDirectoryLock(Locking),
    /// Wait until whoever is writing to a file has let go of its lock.
    PassFileLock(Locking),
}

/// A wait for an inode's lock, which a user can keep for as long as they like.
#[derive(Clone, Copy)]
pub struct Locking {
    /// The inode.
    pub node: NodeId,
    /// The thread whose request is waiting, if one is.
    pub caller: Option<Thread>,
    /// The user against whose share of the daemon's threads it counts.
    pub user: Option<u32>,
}

/// What came of making the kernel ask for an inode's attributes.
pub enum Refresh {
    /// It has kept the reply.
    Taken,
    /// It has discarded the reply.
    Discarded,
    /// The inode has moved, so another try may reach it.
    Moved,
    /// There is no way to the inode.
    Unreachable,
}

/// Which lock a system call may hold while the kernel checks permissions for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HeldLock {
    /// That of a directory whose names it changes. The kernel starts such a call again after ESTALE, but only once.
    Directory,
    /// That of the inode which is being checked.
    Inode,
}

/// Connects a mirror to a kernel and a filesystem.
pub trait Driver: Send + Sync + 'static {
    /// Returns once `action` has been carried out.
    fn carry_out(&self, action: Action) -> BoxFuture<'_, ()>;
    /// Has the kernel discard the attributes in the LOOKUPs and GETATTRs that are under way. It never waits.
    fn void_replies(&self, node: NodeId);
    /// Makes the kernel ask for the attributes of a node that `caller` is using.
    fn refresh(&self, node: NodeId, caller: Option<Thread>) -> BoxFuture<'_, Refresh>;
    /// The change time in the kernel's copy of such a node. Looking takes no lock.
    fn change_time(&self, node: NodeId, caller: Option<Thread>) -> BoxFuture<'_, Option<Time>>;

    /// Counts an open request as the holder of `node`'s locks, until the result is dropped.
    fn holding(&self, node: NodeId) -> impl Send;
    /// Whether any counts so.
    fn is_held(&self, node: NodeId) -> bool;
    /// The node that `thread` is making a call on, if it is one of the daemon's own.
    fn own_call_of(&self, thread: Thread) -> Option<NodeId>;
    /// The lock that `thread`, which is waiting for our reply, may hold.
    fn lock_held_by(&self, thread: Thread) -> impl Future<Output = Option<HeldLock>> + Send;
    /// Whether the call of such a thread seems to have started again already.
    fn has_started_again(&self, thread: Thread) -> impl Future<Output = bool> + Send;
    /// How much processor time `thread` has had, or `None` if it is not runnable.
    fn time_if_runnable(&self, thread: Thread) -> Option<Duration>;

    /// An inode's true attributes.
    fn stat(&self, ino: Ino) -> impl Future<Output = Result<Stat>> + Send;
    /// The inode that truly has `name` in `directory`.
    fn resolve(
        &self,
        directory: Ino,
        name: &[u8],
    ) -> impl Future<Output = Result<Option<Ino>>> + Send;
    /// The same, without keeping a lease on the name.
    fn glimpse(
        &self,
        directory: Ino,
        name: &[u8],
    ) -> impl Future<Output = Result<Option<Ino>>> + Send;
    /// Whether a program in no run could learn of a run's work, if the kernel cached this name for the running call.
    fn may_tell_outsider(&self, _directory: Ino, _name: &[u8]) -> bool {
        false
    }
    /// The present tenure, in which no other mount can change what this one has read.
    fn tenure(&self) -> impl Future<Output = Result<Option<Tenure>>> + Send;
    /// Whether other mounts are about to stop telling this one of their commits.
    fn is_read_lease_ending(&self) -> bool;
    /// Whether they may have stopped.
    fn is_between_read_leases(&self) -> bool;
    /// Whether a call on `ino` is waiting for other mounts to be told of it.
    fn is_alerting(&self, ino: Ino) -> bool;

    /// Ends once `time` has passed.
    fn after(&self, time: Duration) -> impl Future<Output = ()> + Send;
    /// Starts `work`, which goes on whether or not anybody waits for its end.
    fn detach(&self, work: BoxFuture<'static, ()>) -> impl Future<Output = ()> + Send;
}
