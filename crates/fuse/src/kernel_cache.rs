//! Bringing the kernel's copy of an inode up to date, before it is used.
//!
//! The kernel asks for an inode's attributes each time that it needs them, but may then discard the
//! reply and go by an older one (see `nodes/copy.rs`). So if they have changed, that reply waits
//! until a call of our own has *seen* the kernel take them. A wait that runs out of time fails the
//! request, and never assumes that the kernel has caught up.

mod dirty_pages;
mod revocation;
mod stamps;

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tarn_format::Ino;
use tarn_fs::{Errno, Filesystem, Result, Stat};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{sleep, timeout};

use crate::dentry::NodeId;
use crate::device::Errand;
use crate::missing_requests::MissingRequests;
use crate::nodes::{Nodes, Protection, ReplyMark, UnconditionalReply};
use crate::notifier::Notifier;
use crate::own_calls::{OwnCalls, Target};
use crate::sentinel::Sentinel;
use crate::threads::{Shares, Thread};
pub(crate) use tarn_linux::sentinel::REVOCATION_TIME;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
const PASSING_PATIENCE: Duration = Duration::from_millis(50);
const DETOUR_DELAY: Duration = Duration::from_millis(20);
const IMPOSING_PATIENCE: Duration = Duration::from_millis(250);
/// A deadlock is assumed after this many looks. They are counted instead of time, so that a pause
/// of the daemon is not taken for one.
const LOOKS_BEFORE_DEADLOCK: usize = 4_000;
/// A call that the kernel will make again loses nothing by it, so it need not wait as long.
const LOOKS_BEFORE_RESTART: usize = 25;

/// The threads that wait for the directory in which a file was made, whose lock a user can keep for as long
/// as they like. They count against the file's owner, since its maker may not be visible.
static DIRECTORY_LOCK_SHARES: Shares = Shares::of(64);

/// What the kernel has cached of a filesystem, and the two means of changing that: notifications, and
/// calls on our own mount.
pub(crate) struct KernelCache {
    pub(crate) filesystem: Arc<Filesystem>,
    pub(crate) nodes: Nodes,
    pub(crate) notifier: Arc<Notifier>,
    pub(crate) own_calls: Arc<OwnCalls>,
    pub(crate) sentinel: Sentinel,
    pub(crate) missing_requests: MissingRequests,
    /// Signalled whenever a file's pages are revoked.
    revocations: Notify,
    stopping: SetOnce<()>,
    /// Set once the kernel is to be given no more pages.
    withdrawal: SetOnce<()>,
}

impl KernelCache {
    pub(crate) fn new(
        filesystem: Arc<Filesystem>,
        notifier: Arc<Notifier>,
        own_calls: Arc<OwnCalls>,
        sentinel: Sentinel,
    ) -> Self {
        let nodes = Nodes::new(!notifier.can_prune());
        let (missing_requests, revocations, stopping, withdrawal) = Default::default();
        Self {
            filesystem,
            nodes,
            notifier,
            own_calls,
            sentinel,
            missing_requests,
            revocations,
            stopping,
            withdrawal,
        }
    }

    /// Returns an inode's attributes. After this returns, the kernel uses no older attributes and
    /// shows no older page.
    pub(crate) async fn catch_up(
        &'static self,
        node: NodeId,
        caller: Option<Thread>,
    ) -> Result<Stat> {
        // Wait until the unconditional replies under way have been sent. One of them could
        // otherwise hold older attributes than our answer, and yet be numbered after it.
        let replies = self.nodes.copy(node, |copy| copy.unconditional_replies());
        // That can take longer than another mount's close waits for us, so old pages go first.
        let ino = self.nodes.ino(node);
        if replies.iter().any(|reply| !reply.is_sent()) && self.nodes.may_be_mapped(ino) {
            Box::pin(self.drop_old_pages(&self.filesystem.inodes.stat(ino).await?)).await;
        }
        for reply in replies {
            while !reply.is_sent() {
                sleep(LOOK_INTERVAL).await;
            }
        }
        let (holding, mark) = (self.notifier.holding(node), self.nodes.mark());
        // Pages have been revoked because of what may happen next, and no answer from this lease can undo that.
        let is_lease_ending = self.is_read_lease_ending();
        let stat = self.filesystem.inodes.stat(ino).await?;
        drop(holding);
        let change = self.nodes.tell_since(node, &stat, mark);
        self.drop_old_pages(&stat).await;
        if self.nodes.copy(node, |copy| !copy.has(change)) {
            // This is rare, and would make every request's future several times as large.
            Box::pin(async {
                tokio::select! {
                    outcome = self.bring(node, change, caller) => outcome,
                    errno = self.restart_if_holding(node, caller) => Err(errno),
                    errno = self.deadlock(node) => Err(errno),
                    never = self.follow_earlier_holders(node, caller) => match never {},
                }
            })
            .await?;
        }
        if let Some(caller) = caller {
            self.nodes.note_write_returned(ino, caller);
            if let Some(sizes) = self.nodes.untaken_growth(ino, stat.attributes.size) {
                Box::pin(self.hasten_growth(&stat, mark, sizes)).await;
            }
        }
        self.settle_stamp_before(node, &stat, caller).await;
        // Now that the kernel has the size, it leaves alone the pages that it reads again.
        if let Some(overreach) = self.nodes.last_overreach(node) {
            self.notifier.drop_pages(node).await;
            self.nodes.note_overreach_dropped(node, overreach);
        }
        if self.nodes.has_doubtful_sizes(node) {
            Box::pin(self.outlast_appends(stat.ino, caller)).await;
        }
        if !is_lease_ending && !self.filesystem.is_between_read_leases() {
            self.nodes.note_caught_up(ino, mark);
        }
        Ok(stat)
    }

    /// Gives the kernel the `sizes` that a writer will give it once it runs (see `nodes/growth.rs`). `stat` has them,
    /// and was read after `mark`.
    async fn hasten_growth(&self, stat: &Stat, mark: ReplyMark, sizes: Range<u64>) {
        if let Some(_raising) = self.nodes.begin_raising(stat, mark) {
            self.notifier.raise_size(stat.ino.into(), sizes.clone()).await;
            self.nodes.note_growth_taken(stat.ino, sizes.end);
        }
    }

    /// Returns once every mount's kernel knows of this mount's commits to a file, durable or not.
    pub(crate) async fn show_commits(&'static self, ino: Ino, caller: Thread) {
        self.filesystem.commits.await_alerts(ino).await;
        self.correct_size(ino, caller).await;
    }

    /// Does the same for a truncation whose caller is waiting for our reply.
    ///
    /// Until that reply, our own kernel takes no size for the file and writes none of its pages back. So this
    /// gives up if that kernel must be told of another mount's commit, whose round may be ahead of ours.
    pub(crate) async fn show_truncation(&self, ino: Ino) {
        let is_in_the_way = async {
            while !self.nodes.is_stale(ino) && !self.nodes.copy(ino, |copy| copy.is_awaited()) {
                sleep(LOOK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = self.filesystem.commits.await_alerts(ino) => {}
            () = is_in_the_way => {}
        }
    }

    /// Corrects the kernel's size after this mount's appends have been committed. The kernel has
    /// counted each from the end that it knew, which another mount may have moved.
    ///
    /// The appends are saved whether or not this succeeds, and the next `stat` would try again.
    pub(crate) async fn correct_size(&'static self, ino: Ino, caller: Thread) {
        if !self.nodes.is_open_to_read(ino) || !self.nodes.has_appended(ino) {
            return;
        }
        let Ok(Stat { attributes, .. }) = self.filesystem.inodes.stat(ino).await else { return };
        if self.nodes.copy(ino, |copy| !copy.has_size(attributes.size)) {
            // A close may be part of an `exec`, during which a look at its thread could wait for us.
            let caller = Some(caller).filter(|it| !it.is_between_programs());
            let _ = Box::pin(self.catch_up(ino.into(), caller)).await;
        }
    }

    /// Outlasts any append that began before the kernel took the file's new size, so that a write at
    /// the old size is known to be a plain one. The caller may have the lock that this needs, or be
    /// waited for by one who has, so it waits only briefly.
    async fn outlast_appends(&'static self, ino: Ino, caller: Option<Thread>) {
        let Some(write_calls) = self.nodes.write_calls(ino) else { return };
        let owner = self.nodes.copy(ino, |copy| copy.owner());
        let lock =
            self.own_calls.lock_from(ino.into(), caller.unwrap_or_else(Thread::current), owner);
        let pass = tokio::spawn(async move { write_calls.pass_lock(lock).await });
        let _ = timeout(PASSING_PATIENCE, pass).await;
    }

    /// Deals with the last `write()` call on a file, for a request whose caller has the file's lock
    /// and that may commit it. The call may have been that of a program which is being killed.
    pub(crate) async fn end_write_call(&self, ino: Ino) {
        if let Some(write_calls) = self.nodes.write_calls(ino) {
            drop(Box::pin(write_calls.while_locked()).await);
        }
    }

    /// Sees to it that the kernel's checks of later calls on `node`, which is open, go by the new owner that another
    /// mount has given it. A SETATTR of our own outlasts every earlier check.
    ///
    /// That mount's `chown` waits for this, and whoever has the inode's lock may be waiting for that one.
    /// So this waits only briefly, and the call of our own goes on. Giving up is safe: `permissions.rs`
    /// refuses what the kernel may have allowed by the old owner.
    pub(crate) async fn impose_owner(&'static self, node: NodeId) {
        let impose = tokio::spawn(timeout(
            IMPOSING_PATIENCE,
            self.impose_as(Errand::Precaution, node, None),
        ));
        // A call that waits for other mounts may have the lock, and its round may be behind this one.
        let is_in_the_way = async {
            while !self.filesystem.commits.is_alerting(self.nodes.ino(node)) {
                sleep(LOOK_INTERVAL).await;
            }
        };
        tokio::select! { _ = impose => {}, () = is_in_the_way => {} }
    }

    /// Does the same if a node that is open has been given a new owner while this mount was out of touch.
    pub(crate) async fn impose_missed_owner(&'static self, node: NodeId) {
        let Ok(Stat { attributes, .. }) = self.filesystem.inodes.stat(self.nodes.ino(node)).await
        else {
            return;
        };
        let is_present = |it: Protection| (it.uid, it.gid) == (attributes.uid, attributes.gid);
        if self.nodes.copy(node, |copy| !copy.all_checked(is_present)) {
            self.impose_owner(node).await;
        }
    }

    /// Drops a file's old pages if `stat` shows that it has grown. Call it before a reply shows
    /// `stat`.
    ///
    /// The kernel raises a file's size before it drops any page, so a reader would see the zeros
    /// that fill the last one. A reply with a smaller size must not wait for pages to be dropped,
    /// since a READ that holds one may need that reply.
    pub(crate) async fn drop_outgrown_pages(&self, stat: &Stat) {
        if !self.nodes.outgrows_pages(stat) {
            return;
        }
        // A size can be beyond the pages' end, and yet be the smaller one that a READ is waiting for.
        let Some(parts) = self.nodes.padded_but_awaiting(stat.ino, stat.attributes.size) else {
            return self.drop_old_pages(stat).await;
        };
        for part in parts {
            self.notifier.drop_pages_at_once(stat.ino.into(), part).await;
        }
    }

    /// Gives the kernel the size in `stat`, so that the reply to the SETATTR which is under way, and which
    /// shows `stat`, does not change it.
    ///
    /// The kernel takes any other size in that reply for a truncation. It then zeros part of the last
    /// page in place, where a mapping or a pipe may have it. Linux 7.3 does so for a larger size too.
    pub(crate) async fn raise_size_first(&self, stat: &Stat) {
        self.drop_outgrown_pages(stat).await;
        let sizes = self.nodes.copy(stat.ino, |copy| copy.least_size())..stat.attributes.size;
        if !sizes.is_empty() && self.nodes.is_open_to_read(stat.ino) {
            // If the kernel has the size already, raising it would leave an older reply to lower it.
            self.notifier.void_replies(stat.ino.into());
            Box::pin(self.notifier.raise_size(stat.ino.into(), sizes)).await;
        }
    }

    /// Has the kernel discard the `size` in a reply, if the reply to a SETATTR could then change it back.
    /// Call it once that size has been noted as told. A READ that comes back short tells one too.
    pub(crate) fn keep_size_for_setattr(&self, ino: Ino, size: u64) {
        let is_disputed = || self.nodes.copy(ino, |copy| copy.may_be_set_back_from(size));
        if is_disputed() && self.nodes.is_open_to_read(ino) {
            self.note_replies_taken(ino.into());
            if is_disputed() {
                self.notifier.void_replies(ino.into());
            }
        }
    }

    pub(crate) async fn drop_old_pages(&self, stat: &Stat) {
        if self.nodes.has_old_pages(stat) {
            self.notifier.drop_pages(stat.ino.into()).await;
            self.nodes.note_pages_dropped(stat);
        }
    }

    /// Returns once the kernel's copy has `change`, and no late reply can undo that.
    async fn bring(&'static self, node: NodeId, change: u64, caller: Option<Thread>) -> Result<()> {
        let turn = self.nodes.copy(node, |copy| copy.turn());
        let _turn = turn.lock().await;
        let mut imposing = pin!(self.impose(node, caller).fuse());
        loop {
            self.note_replies_taken(node);
            if self.nodes.copy(node, |copy| copy.has(change)) {
                return Ok(());
            }
            let latest = self.nodes.copy(node, |copy| copy.changes());
            if let Some(reply) = self.nodes.copy(node, |copy| copy.unconditional_before(latest)) {
                // This may have the node's turn, which the task needs, and would not be polled meanwhile.
                imposing.set(self.impose(node, caller).fuse());
                // The task is spawned so that it goes on if this request gives up, since giving up
                // may be what frees the lock that the task waits for.
                let _ = tokio::spawn(self.outlast(reply, node, caller)).await;
                continue;
            }
            // A refresh would be voided for the sake of a stamp.
            if self.nodes.copy(node, |copy| copy.stamped_reply().is_some()) {
                self.settle_stamp(node, caller).await;
                continue;
            }
            let target = self.target(node);
            let refresh = |target| self.own_calls.refresh_attributes(target, caller);
            match self.reach(node, target.clone(), caller, refresh).await {
                Some(true) => {}
                // While the file is being written, the kernel discards everything but an
                // unconditional reply.
                Some(false) => {
                    let _ = timeout(LOOK_INTERVAL, &mut imposing).await;
                    continue;
                }
                None if target != self.target(node) => continue,
                None => {
                    self.filesystem.inodes.stat(self.nodes.ino(node)).await?;
                    tracing::warn!(
                        "a call fails, since there is no way to refresh inode {}",
                        self.nodes.ino(node)
                    );
                    return Err(Errno(libc::ESTALE));
                }
            }
            self.nodes.note_taken(node, latest);
        }
    }

    /// Notes which unconditional replies the kernel is seen to have taken, since their callers have run.
    fn note_replies_taken(&self, node: NodeId) {
        for reply in self.nodes.copy(node, |copy| copy.unconditional_replies()) {
            if self.is_taken(&reply, node) {
                self.nodes.copy(node, |copy| copy.note_unconditional_taken(&reply));
            }
        }
    }

    /// Has a thread of ours make a `call` on `target`. A daemon without privilege reaches a file through the root's
    /// lock, which a `link`, `rename` or `unlink` that waits for this may hold. But that call keeps the file's own name cached,
    /// or has a descriptor of it, and neither needs a lock. So those ways are tried too if the first is slow.
    pub(crate) async fn reach<T, Call: Future<Output = Option<T>>>(
        &'static self,
        node: NodeId,
        target: Target,
        caller: Option<Thread>,
        call: impl Fn(Target) -> Call,
    ) -> Option<T> {
        let by_name = async {
            sleep(DETOUR_DELAY).await;
            let path = self.nodes.last_path_of(node).filter(|_| caller.is_some())?;
            call(Target::FileAt(node, path)).await
        };
        let by_descriptor = async {
            sleep(2 * DETOUR_DELAY).await;
            self.nodes.last_path_of(node).and(caller.filter(|it| it.is_visible()))?;
            call(Target::HeldFile(node)).await
        };
        tokio::select! {
            outcome = call(target) => outcome,
            Some(outcome) = by_name => Some(outcome),
            Some(outcome) = by_descriptor => Some(outcome),
        }
    }

    /// Keeps looking for proof that the lock's earlier holders have taken their replies, if `caller` has that
    /// lock now. No call of ours can get it then, and those threads may be queueing for it in a deep sleep.
    ///
    /// The caller's call alone is no proof, since it may be on a filesystem that is stacked on ours. But a thread
    /// that has had the reply to a SETATTR or a LINK takes the attributes in it before it next sleeps.
    async fn follow_earlier_holders(&self, node: NodeId, caller: Option<Thread>) -> Infallible {
        sleep(LOOK_INTERVAL).await;
        let Some(caller) = caller else { return pending().await };
        if !caller.waiting_call().await.is_some_and(|call| call.checks_under_lock()) {
            return pending().await;
        }
        loop {
            for reply in self.nodes.copy(node, |copy| copy.unconditional_replies()) {
                if reply.lock == node && reply.is_sent() && reply.thread.is_blocked() {
                    self.nodes.copy(node, |copy| copy.note_unconditional_taken(&reply));
                }
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    async fn impose(&'static self, node: NodeId, caller: Option<Thread>) {
        let is_open = self.nodes.may_be_open(self.nodes.ino(node));
        let errand = if is_open { Errand::LockingOpenFile } else { Errand::LockingCall };
        self.impose_as(errand, node, caller).await;
    }

    async fn impose_as(&'static self, errand: Errand, node: NodeId, caller: Option<Thread>) {
        let owner = self.nodes.copy(node, |copy| copy.owner());
        self.own_calls.impose_attributes(errand, self.target(node), caller, owner).await;
    }

    pub(crate) fn target(&self, node: NodeId) -> Target {
        match self.nodes.is_directory(node) {
            true => Target::Directory(node, self.nodes.dentries_of(node)),
            false => Target::File(node),
        }
    }

    /// Whether the caller of `reply` is seen to have run. Nothing can hold it up before it has taken the
    /// reply to a directory's SETATTR, so then any sleep will do, such as one for that directory's lock.
    ///
    /// A listing that has had the lock since shows that too. So no thread waits for one that has stalled.
    fn is_taken(&self, reply: &UnconditionalReply, node: NodeId) -> bool {
        let never_blocks = reply.lock == node && self.nodes.is_directory(node);
        reply.is_sent()
            && (self.nodes.copy(reply.lock, |copy| copy.was_listed_after(reply))
                || never_blocks && reply.thread.is_blocked()
                || reply.thread.has_run())
    }

    /// Waits for proof that the kernel has taken `reply`, and records it. The proof is that its
    /// caller has run, that the lock which that caller held has changed hands, or its stamp.
    async fn outlast(
        &'static self,
        reply: UnconditionalReply,
        node: NodeId,
        caller: Option<Thread>,
    ) {
        let note_taken = || self.nodes.copy(node, |copy| copy.note_unconditional_taken(&reply));
        let has_run = async {
            while self.nodes.copy(node, |copy| copy.awaits(&reply)) {
                match self.is_taken(&reply, node) {
                    true => note_taken(),
                    false => sleep(LOOK_INTERVAL).await,
                }
            }
        };
        let has_let_go = async {
            if reply.lock == node {
                // This call needs the inode's lock. If it gets that lock, its request reaches us,
                // and any request made under the lock marks `reply` as taken.
                self.impose(node, caller).await;
                sleep(LOOK_INTERVAL).await;
            } else {
                let owner = self.nodes.copy(node, |copy| copy.owner());
                let (place, lock) = (DIRECTORY_LOCK_SHARES.take_for(owner).await, reply.lock);
                // The thread stays even if the other proof comes first, and so must its place.
                let outlast = async move { (self.notifier.outlast_holders(lock).await, place).0 };
                let _ = tokio::spawn(outlast).await;
                note_taken();
            }
        };
        let shows_stamp = async {
            sleep(LOOK_INTERVAL).await;
            self.look_for_stamp(&reply, node, caller).await
        };
        tokio::select! { () = has_run => {}, () = has_let_go => {}, true = shows_stamp => {} }
    }

    /// Returns if `caller` may hold the lock of `directory`, which is needed as proof that another thread
    /// has taken a reply. That one gives no other proof for as long as it computes.
    ///
    /// A call that changes a directory checks its permissions again once it has the lock. ESTALE makes it
    /// let go and start again, which the kernel does only once.
    async fn restart_if_holding(&self, directory: NodeId, caller: Option<Thread>) -> Errno {
        let Some(caller) = caller.filter(|_| self.nodes.is_directory(directory)) else {
            return pending().await;
        };
        self.await_unexplained(directory, LOOKS_BEFORE_RESTART).await;
        let may_hold = caller.waiting_call().await.is_some_and(|call| call.changes_names());
        match may_hold && self.nodes.copy(directory, |copy| copy.note_restart(caller, directory)) {
            true => Errno(libc::ESTALE),
            false => pending().await,
        }
    }

    /// Returns only if the refreshing of `node` has waited long for no visible reason.
    ///
    /// The daemon's own calls can need a lock that is held by the very caller who waits for them.
    /// That caller is then given ESTALE, which makes it release the lock and start again.
    pub(crate) async fn deadlock(&self, node: NodeId) -> Errno {
        self.await_unexplained(node, LOOKS_BEFORE_DEADLOCK).await;
        tracing::warn!(
            "a call starts again, since it holds up the refreshing of inode {}",
            self.nodes.ino(node)
        );
        Errno(libc::ESTALE)
    }

    /// Returns after `looks_max` looks that found no request holding a lock, and no caller starved.
    async fn await_unexplained(&self, node: NodeId, looks_max: usize) {
        let (mut looks, mut first_seen) = (0, HashMap::new());
        while looks < looks_max {
            sleep(LOOK_INTERVAL).await;
            let unconditional_replies = self.nodes.copy(node, |copy| copy.unconditional_replies());
            let mut locks =
                unconditional_replies.iter().map(|reply| reply.lock).chain([node, NodeId::ROOT]);
            let mut is_starved = |thread: Thread| {
                let used = thread.time_if_runnable();
                used.is_some_and(|used| used == *first_seen.entry(thread).or_insert(used))
            };
            let is_explained = locks.any(|lock| self.notifier.is_held(lock))
                || unconditional_replies.iter().any(|reply| is_starved(reply.thread));
            looks += usize::from(!is_explained);
        }
    }
}
