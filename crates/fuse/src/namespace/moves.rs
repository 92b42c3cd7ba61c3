//! Having the kernel move a directory's node to where another mount has put the directory.
//!
//! The kernel does that when a lookup finds the node under a new name. Within one parent it always can.
//! Across parents it only tries to take the locks, so a thread of ours makes that lookup, and repeats it
//! until it works.
//!
//! `getcwd` and inotify show the name under which the node arrives, so that is the directory's own if it can
//! be. But the kernel looks a name up for one thread at a time. So if a program waits in a lookup of that
//! name, the node arrives under a made-up one, and the reply to the program does the rest. That one is too long for
//! `getcwd` to show, so glibc finds the true path by way of `..`, and other callers get an error.
//!
//! **No name is made up where it could be seen**: in a watched parent, or on a kernel that takes none so long. There the
//! program's lookup gets a stand-in, and the node follows at its next step, which holds no lock (`stand_ins.rs`).
//!
//! Our lookup needs the new parent's lock. So it also proves that no rename is between its two lookups
//! there, to find the one node under both names. If the lock is the waiting caller's own, we give up.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::future::pending;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::fs::{Mode, mkdirat};
use tarn_format::Ino;
use tarn_fs::{Errno, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::own_calls::{NAME_BYTES, node_of, step};
use tarn_linux::threads::{OwnThread, Thread};
use tarn_mirror::{Nodes, Position, Standing, is_limbo};
use tokio::time::{sleep, timeout};

use super::{Entry, Namespace, UNANSWERED};
use crate::timing::{LOOK_INTERVAL, LOOKUP_PATIENCE};

/// Stands for the mount's one lock on renames between directories, among the locks that requests hold.
pub(super) const RENAME_LOCK: NodeId = NodeId(0);

/// A lock that no open request accounts for is taken to be the caller's after this many looks.
const LOOKS_MAX: usize = 8;
/// No path with such a name in it fits `getcwd`, which then fails.
const LONGEST_NAME_BYTES: usize = libc::PATH_MAX as usize - 1;

#[derive(Default)]
pub(super) struct Moves {
    /// A node has one move at a time. They take turns, or the holder of a lock could wait behind
    /// one that fails again and again for want of it.
    turns: Mutex<HashMap<NodeId, Weak<Turn>>>,
    under_way: Mutex<HashMap<NodeId, Arc<Move>>>,
    /// The nodes that have been moved, and that the kernel may still have under their names of arrival.
    arriving: Mutex<Vec<NodeId>>,
    names_made: AtomicU64,
    /// Whether the kernel takes a name of [`LONGEST_NAME_BYTES`].
    may_use_longest_name: OnceLock<bool>,
    /// The inodes that are known to have an inotify watch.
    watched: Mutex<HashSet<Ino>>,
    /// When the replay for inotify last began to rename a directory into each of these. A lookup that waited there for
    /// a move would hold a lock that the replay needs, and need one that the replay holds.
    replayed_into: Mutex<HashMap<Ino, Instant>>,
    /// Each lookup that waits for a move has a share in this. They hold a lock, but not for long.
    lookups: Arc<()>,
    /// Each GETATTR that waits for a move has a share in this.
    pub(super) checks: Arc<()>,
}

impl Moves {
    pub(super) fn turn_of(&self, node: NodeId) -> Arc<Turn> {
        let mut turns = self.turns.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(&node).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(node, Arc::downgrade(&turn));
        turn
    }

    pub(super) fn note_replay_into(&self, parent: Ino) {
        let mut parents = self.replayed_into.lock();
        parents.retain(|_, began| began.elapsed() < LOOKUP_PATIENCE);
        parents.insert(parent, Instant::now());
    }

    fn is_heeded(&self, parent: Ino) -> bool {
        self.watched.lock().contains(&parent)
            || self
                .replayed_into
                .lock()
                .get(&parent)
                .is_some_and(|it| it.elapsed() < LOOKUP_PATIENCE)
    }

    pub(super) fn has_waiting_lookup(&self) -> bool {
        Arc::strong_count(&self.lookups) > 1
    }
}

/// Why a node has not been moved.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Obstacle {
    /// A lock, which the caller may hold.
    Lock,
    /// The directory or its node has moved meanwhile.
    Overtaken,
    /// No call of ours can get there, or it would take a made-up name that could be seen.
    Unreachable,
}

/// Where a node is to go.
pub(super) struct Route {
    pub(super) parent: NodeId,
    /// The name under which it arrives. Without one, a name is made up.
    pub(super) arrival: Option<Vec<u8>>,
    /// The name at which lookups then find it. Without one, the kernel is made to drop the other.
    pub(super) goal: Option<Vec<u8>>,
    /// The node's standing from before `parent` was found true. While that lasts, the node may go there
    /// even though the directory has moved on.
    pub(super) since: Option<Standing>,
}

/// One attempt to put `node` at `dentry`.
struct Move {
    node: NodeId,
    from: Position,
    since: Option<Standing>,
    dentry: Dentry,
    /// The thread of ours that makes the lookup.
    thread: OnceLock<Thread>,
    /// That thread has had the kernel drop whatever it had at `dentry`.
    is_cleared: AtomicBool,
    /// Where the node was, once our lookup has been shown it.
    left: Mutex<Option<Option<Dentry>>>,
    is_abandoned: AtomicBool,
    /// Our lookup has been shown the node, and is held up by a lock as the kernel starts it again.
    is_stuck: AtomicBool,
    /// Our lookup has returned.
    has_ended: AtomicBool,
}

impl Move {
    fn is_made_up(&self) -> bool {
        self.dentry.name.len() > NAME_BYTES
    }
}

pub(super) type Turn = tokio::sync::Mutex<()>;
pub(super) type Outcome<T = ()> = std::result::Result<T, Obstacle>;

impl Namespace {
    /// Tries to have the main node of `ino` take the place of its stand-in at `dentry`, while `caller` waits in a lookup of that.
    pub(super) async fn bring_main_node(
        self: &Arc<Self>,
        caller: Thread,
        ino: Ino,
        dentry: &Dentry,
    ) {
        if let Some(node) = self.nodes.main_node(ino).filter(|node| !self.nodes.is_in_layer(*node))
        {
            let _waiting = self.moves.lookups.clone();
            let _ =
                timeout(LOOKUP_PATIENCE, self.takes_longest_name(caller, dentry.directory)).await;
            // Our own lookup may have put it there already, and any other answer would drop it.
            if !self.may_wait_in(dentry.directory)
                && !self.moves.under_way.lock().contains_key(&node)
            {
                return;
            }
            let route = Route {
                parent: dentry.directory,
                arrival: None,
                goal: Some(dentry.name.clone()),
                since: None,
            };
            let _ = timeout(LOOKUP_PATIENCE, self.bring(caller, node, route)).await;
        }
    }

    /// Has the kernel move `node` along `route`.
    pub(super) async fn bring(
        self: &Arc<Self>,
        caller: Thread,
        node: NodeId,
        route: Route,
    ) -> Outcome {
        let is_stuck =
            || self.moves.under_way.lock().get(&node).is_some_and(|it| it.is_stuck.load(SeqCst));
        let until_stuck = async {
            sleep(LOOK_INTERVAL).await;
            while !is_stuck() {
                sleep(LOOK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.repeat_attempts(caller, node, route) => outcome,
            () = until_stuck => Err(Obstacle::Lock),
        }
    }

    async fn repeat_attempts(
        self: &Arc<Self>,
        caller: Thread,
        node: NodeId,
        Route { parent, mut arrival, goal, since }: Route,
    ) -> Outcome {
        let goal = goal.map(|name| Dentry { directory: parent, name });
        let (_pinned, mut looks) = (self.nodes.pin(node).ok_or(Obstacle::Overtaken)?, 0);
        self.takes_longest_name(caller, parent).await?;
        loop {
            let turn = self.moves.turn_of(node).lock_owned().await;
            if goal.as_ref().is_some_and(|goal| self.nodes.is_at(node, goal)) {
                return Ok(());
            }
            if arrival.is_none() && !self.may_wait_in(parent) {
                return Err(Obstacle::Unreachable);
            }
            // Its name of arrival would be dropped with the node still there, and so would what is mounted below it.
            if is_limbo(parent) && self.moves.arriving.lock().contains(&node) {
                drop(turn);
                sleep(LOOK_INTERVAL).await;
                continue;
            }
            let attempt = self
                .begin_attempt(node, parent, arrival.clone(), since)
                .ok_or(Obstacle::Overtaken)?;
            let _abandon = Abandon(&attempt);
            // Once the kernel has been shown the node, the record must be kept whoever is waiting.
            let (this, made, goal) = (self.clone(), attempt.clone(), goal.clone());
            let task =
                tokio::spawn(async move { (this.attempt(caller, made, goal).await, turn).0 });
            match task.await.unwrap_or(Err(Obstacle::Unreachable)) {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(Obstacle::Lock) if self.may_be_behind_lookup(&attempt) => {
                    arrival.take_if(|_| self.may_wait_in(parent));
                }
                Err(obstacle) => return Err(obstacle),
            }
            looks += usize::from(!self.is_lock_accounted_for(&attempt));
            if looks >= LOOKS_MAX {
                return Err(Obstacle::Lock);
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Has a thread of ours look `dentry` up, so that the kernel takes what we have recorded there.
    pub(super) async fn show(self: &Arc<Self>, caller: Thread, dentry: &Dentry) -> Outcome {
        let name = dentry.name.clone();
        let look = move |directory: BorrowedFd<'_>| drop(step(directory, &name));
        self.call(caller, dentry.directory, || self.notifier.is_held(dentry.directory), look).await
    }

    /// Whether a node can have a made-up name in `parent`, and nobody see that.
    pub(super) fn may_wait_in(&self, parent: NodeId) -> bool {
        is_limbo(parent)
            || self.moves.may_use_longest_name.get() == Some(&true)
                && !self.moves.is_heeded(self.nodes.ino(parent))
    }

    /// Whether the kernel takes a name of [`LONGEST_NAME_BYTES`]. Older ones refuse it without asking us.
    pub(super) async fn takes_longest_name(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
    ) -> Outcome<bool> {
        if let Some(is_taken) = self.moves.may_use_longest_name.get() {
            return Ok(*is_taken);
        }
        let this = self.clone();
        let look = move |directory: BorrowedFd<'_>| {
            let is_taken = match step(directory, &[b'-'; LONGEST_NAME_BYTES]) {
                Err(rustix::io::Errno::NOENT) => true,
                Err(rustix::io::Errno::NAMETOOLONG) => false,
                _ => return,
            };
            let _ = this.moves.may_use_longest_name.set(is_taken);
        };
        self.call(caller, directory, || self.notifier.is_held(directory), look).await?;
        Ok(self.moves.may_use_longest_name.get() == Some(&true))
    }

    pub(crate) fn note_watched(&self, inodes: HashSet<Ino>) {
        *self.moves.watched.lock() = inodes;
    }

    /// Answers a lookup by a `thread` of ours, if a move has a say in it.
    pub(super) async fn look_up_for_move(
        &self,
        thread: Thread,
        dentry: &Dentry,
    ) -> Result<Option<Entry>> {
        let Some(attempt) = self.move_by(thread).filter(|it| it.dentry == *dentry) else {
            // The record may not yet say what the kernel has there, and another answer would drop that.
            let is_arriving = |it: &Arc<Move>| it.dentry == *dentry && it.left.lock().is_some();
            if self.moves.under_way.lock().values().any(is_arriving) {
                return Err(UNANSWERED);
            }
            if dentry.name.len() <= NAME_BYTES || self.nodes.directory_at(dentry).is_some() {
                return Ok(None);
            }
            // ENOENT makes the kernel drop a name that a move has left, but would let a `mkdir` go ahead.
            let is_left = [NAME_BYTES + 1, LONGEST_NAME_BYTES].contains(&dentry.name.len());
            return Err(if is_left { Errno(libc::ENOENT) } else { UNANSWERED });
        };
        let is_former = attempt.since.is_some();
        if !attempt.is_made_up() && !self.may_take_name(attempt.node, dentry, is_former).await? {
            return Err(UNANSWERED);
        }
        if !attempt.is_cleared.load(SeqCst) {
            return Err(Errno(libc::ENOENT));
        }
        let (node, mark) = (attempt.node, self.nodes.mark());
        let stat = self.filesystem.inodes.stat(self.nodes.ino(node)).await?;
        let is_true = is_limbo(dentry.directory)
            || stat.attributes.parent == self.nodes.ino(dentry.directory);
        let since = attempt.since.filter(|_| !is_true);
        let mut left = attempt.left.lock();
        // If this was only to check a name that the kernel had, it asks once more.
        if left.is_none() && !attempt.is_abandoned.load(SeqCst) && (is_true || since.is_some()) {
            *left = self.nodes.begin_move(node, attempt.from, since);
        }
        left.as_ref().ok_or(UNANSWERED)?;
        let is_contradicted = self.nodes.introduce_again(node, &stat, mark);
        Ok(Some(self.entry(thread, node, stat, is_contradicted)))
    }

    /// Call this for each GETATTR by a `thread` of ours. It fails if that is the kernel starting a move's
    /// lookup again by itself, which could wait for a program that is waiting for the move.
    pub(crate) fn refuse_restart(&self, thread: Thread) -> Result<()> {
        let attempt = self.move_by(thread).filter(|it| !it.has_ended.load(SeqCst));
        match attempt.is_some_and(|it| it.left.lock().is_some()) {
            true => Err(Errno(libc::ESTALE)),
            false => Ok(()),
        }
    }

    /// Whether `dentry` belongs to no other inode, and to no node with a better right. The kernel would
    /// detach whatever is mounted on or below that one.
    ///
    /// If it `is_former`, and so false anyway, it may belong to an inode that the kernel does not have there.
    pub(super) async fn may_take_name(
        &self,
        node: NodeId,
        dentry: &Dentry,
        is_former: bool,
    ) -> Result<bool> {
        let (ino, parent) = (self.nodes.ino(node), self.nodes.ino(dentry.directory));
        let owner = self.filesystem.names.resolve(parent, &dentry.name).await?;
        // A directory that the kernel has there is in our record.
        let is_unused =
            |owner: Ino| self.nodes.is_directory(owner.into()) || !self.nodes.has(owner.into());
        Ok(owner.is_none_or(|owner| owner == ino || (is_former && is_unused(owner)))
            && self.nodes.directory_at(dentry).is_none_or(|other| self.nodes.outranks(node, other)))
    }

    fn move_by(&self, thread: Thread) -> Option<Arc<Move>> {
        self.moves.under_way.lock().values().find(|it| it.thread.get() == Some(&thread)).cloned()
    }

    /// Whether our lookup may be waiting for a program's lookup of the same name, which waits for its turn.
    fn may_be_behind_lookup(&self, attempt: &Move) -> bool {
        !attempt.is_made_up() && self.moves.has_waiting_lookup()
    }

    /// A name that is too long for a real one, and new, so that the kernel has nothing there.
    pub(super) fn make_up_name(&self) -> Vec<u8> {
        let is_longest = self.moves.may_use_longest_name.get() == Some(&true);
        let digits = if is_longest { LONGEST_NAME_BYTES - 1 } else { NAME_BYTES };
        format!("-{:0digits$}", self.moves.names_made.fetch_add(1, SeqCst)).into()
    }

    fn begin_attempt(
        &self,
        node: NodeId,
        parent: NodeId,
        name: Option<Vec<u8>>,
        since: Option<Standing>,
    ) -> Option<Arc<Move>> {
        let (from, is_cleared) = (self.nodes.position(node)?, name.is_none().into());
        let dentry =
            Dentry { directory: parent, name: name.unwrap_or_else(|| self.make_up_name()) };
        let (thread, left, is_abandoned, is_stuck, has_ended) = Default::default();
        let attempt = Arc::new(Move {
            node,
            from,
            since,
            dentry,
            thread,
            is_cleared,
            left,
            is_abandoned,
            is_stuck,
            has_ended,
        });
        self.moves.under_way.lock().insert(node, attempt.clone());
        Some(attempt)
    }

    /// Returns false if the kernel found a lock taken.
    async fn attempt(
        self: &Arc<Self>,
        caller: Thread,
        attempt: Arc<Move>,
        goal: Option<Dentry>,
    ) -> Outcome<bool> {
        let Move { node, from, dentry, .. } = &*attempt;
        let _pinned = self.nodes.pin(*node);
        let outcome = self.make_lookup(caller, &attempt).await;
        let left = attempt.left.lock().clone();
        if outcome != Ok(true) {
            if let Some(left) = left {
                self.nodes.abandon_move(*node, from.parent, left);
            }
            self.moves.under_way.lock().remove(node);
            return outcome;
        }
        // A rename may have placed it between our reply and the kernel's move.
        self.nodes.dentry_of(*node).inspect(|renamed| self.nodes.displace(*node, renamed));
        let may_arrive =
            self.cache.mirror.may_arrive(*node, from.parent, goal.as_ref().unwrap_or(dentry)).await;
        let Some(goal) = goal else {
            self.moves.under_way.lock().remove(node);
            // Calls in the directory go ahead once the move has ended.
            self.take_back(caller, dentry.clone(), None).await;
            self.nodes.end_move(*node, dentry.directory, None);
            return outcome;
        };
        self.nodes.end_move(*node, dentry.directory, None);
        if may_arrive {
            self.nodes.end_move(*node, goal.directory, Some(goal));
        }
        self.moves.under_way.lock().remove(node);
        // A lookup of the real name may be waiting for this attempt, and ours would wait for that.
        let (this, arrival, real) = (self.clone(), dentry.clone(), self.nodes.dentry_of(*node));
        let node = *node;
        self.moves.arriving.lock().push(node);
        tokio::spawn(async move {
            this.take_back(caller, arrival, real).await;
            let mut arriving = this.moves.arriving.lock();
            arriving.iter().position(|it| *it == node).map(|place| arriving.swap_remove(place))
        });
        outcome
    }

    /// Has the kernel exchange a node's name of `arrival` for the `real` one, or else drop it.
    async fn take_back(self: &Arc<Self>, caller: Thread, arrival: Dentry, real: Option<Dentry>) {
        for dentry in real.iter().filter(|real| **real != arrival).chain([&arrival]) {
            let _ = self.show(caller, dentry).await;
        }
    }

    async fn make_lookup(self: &Arc<Self>, caller: Thread, attempt: &Arc<Move>) -> Outcome<bool> {
        let Move { from, dentry, left, is_abandoned, .. } = &**attempt;
        let is_worth_waiting = || !is_abandoned.load(SeqCst) && self.is_lock_accounted_for(attempt);
        // A reply that has shown the node in its old parent would take it back there, so its caller must
        // have let go of that parent's lock. This takes the lock and then fails, on any kind of mount.
        // If there is no way to that parent, the kernel has evicted it, and the node's name with it.
        if from.parent != dentry.directory && self.nodes.has(from.parent) {
            let lock =
                |parent: BorrowedFd<'_>| _ = mkdirat(parent, [b'-'; 300].as_slice(), Mode::RWXU);
            if self.call(caller, from.parent, is_worth_waiting, lock).await == Err(Obstacle::Lock) {
                return Err(Obstacle::Lock);
            }
        }
        let (own, (end, ended)) = (attempt.clone(), tokio::sync::oneshot::channel());
        let nodes = self.nodes.clone();
        let look = move |parent: BorrowedFd<'_>| {
            own.thread.get_or_init(Thread::current);
            // The kernel checks a name that it has without any lock, and would wait for one afterwards.
            if !own.is_cleared.load(SeqCst) {
                drop(step(parent, &own.dentry.name));
                own.is_cleared.store(true, SeqCst);
            }
            let found = step(parent, &own.dentry.name);
            let shown = found.as_ref().map(node_of).map_err(|error| *error);
            own.has_ended.store(true, SeqCst);
            let _ = end.send(shown);
            if own.left.lock().is_some() && shown.ok().is_none_or(|it| it == Some(own.node)) {
                check_for_life(&nodes, own.node, found);
            }
        };
        let is_worth_waiting = || is_worth_waiting() && !self.may_be_behind_lookup(attempt);
        let called = self.call(caller, dentry.directory, is_worth_waiting, look).await;
        is_abandoned.store(true, SeqCst);
        if left.lock().is_none() {
            called?;
            // The lookup succeeds without a request if the kernel has cached the name meanwhile.
            let is_refused = matches!(ended.await, Ok(Ok(_) | Err(rustix::io::Errno::NOMEM)));
            return Err(if is_refused { Obstacle::Overtaken } else { Obstacle::Unreachable });
        }
        attempt.is_stuck.store(called.is_err(), SeqCst);
        match ended.await {
            Ok(Ok(found)) if found == Some(attempt.node) => Ok(true),
            // It has arrived, with whatever is mounted on it.
            Ok(Err(rustix::io::Errno::XDEV)) => Ok(true),
            Ok(Err(rustix::io::Errno::STALE)) => Ok(false),
            _ => Err(Obstacle::Overtaken),
        }
    }

    /// Has a thread of ours `make` a call in `directory`. It is left behind if it is held up by a lock,
    /// unless that `is_worth_waiting` for.
    pub(super) async fn call(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
        is_worth_waiting: impl Fn() -> bool,
        make: impl FnOnce(BorrowedFd<'_>) + Send + 'static,
    ) -> Outcome {
        let (thread, has_place) = (Arc::new(OnceLock::new()), AtomicBool::new(false));
        let call = async {
            let (place, thread) = (self.waiters.take(caller).await, thread.clone());
            has_place.store(true, SeqCst);
            let make = move |directory: BorrowedFd<'_>| {
                thread.get_or_init(OwnThread::current);
                make(directory);
                drop(place);
                Some(())
            };
            self.own_calls.on_inode(self.cache.mirror.driver.target(directory), caller, make).await
        };
        let watch = async {
            let mut looks = 0;
            while looks < LOOKS_MAX {
                sleep(LOOK_INTERVAL).await;
                let is_held_up =
                    !has_place.load(SeqCst) || thread.get().is_some_and(OwnThread::is_held_up);
                looks += usize::from(is_held_up && !is_worth_waiting());
            }
        };
        tokio::select! {
            biased;
            made = call => made.ok_or(Obstacle::Unreachable),
            () = watch => Err(Obstacle::Lock),
        }
    }

    /// Run this beside a lookup. A rename looks its names up under [`RENAME_LOCK`], and may wait for a lease then.
    pub(super) async fn account_for_rename_lock(&self, thread: Thread) -> Infallible {
        sleep(LOOK_INTERVAL).await;
        let is_rename = Box::pin(thread.waiting_call()).await.is_some_and(|call| call.renames());
        let _holding = is_rename.then(|| self.notifier.holding(RENAME_LOCK));
        pending().await
    }

    /// Whether an open request holds one of the locks that `attempt` needs, and so will let go of it.
    fn is_lock_accounted_for(&self, attempt: &Move) -> bool {
        let locks = [attempt.from.parent, attempt.dentry.directory, RENAME_LOCK];
        locks.into_iter().any(|lock| self.notifier.is_held(lock))
    }
}

/// Finds out whether the kernel takes `node` for removed, given what the lookup that was to move it has `found`.
fn check_for_life(nodes: &Nodes, node: NodeId, found: rustix::io::Result<OwnedFd>) {
    match found {
        // In a dead directory, the kernel fails a lookup without asking.
        Ok(found) if nodes.may_be_dead(node) => match step(found, &[b'-'; NAME_BYTES + 2]) {
            Err(rustix::io::Errno::NOENT) => nodes.note_dead(node),
            Err(rustix::io::Errno::NOMEM) => nodes.note_alive(node),
            _ => {}
        },
        // Nothing stays mounted on a dead one.
        Ok(_) | Err(rustix::io::Errno::XDEV) => nodes.note_alive(node),
        Err(_) => {}
    }
}

/// Tells an attempt that nobody waits for it any more.
struct Abandon<'a>(&'a Move);

impl Drop for Abandon<'_> {
    fn drop(&mut self) {
        self.0.is_abandoned.store(true, SeqCst);
    }
}
