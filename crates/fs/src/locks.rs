//! Advisory locks, kept in an ordinary key of their file.
//!
//! So they need no protocol of their own: they move with leases, survive a change of steward, and
//! reach the next holder after everything that the last one wrote. A suspended mount keeps its locks, as a
//! stopped process does. They end with its writer's id.
//!
//! An exclusive lock ends only once its mount's changes are stored. A program takes the end of its
//! lock for the end of its work, as SQLite does after removing its journal. If the mount could still
//! crash with that work unsaved, the next holder would find it half done.

mod contenders;
mod succession;
mod table;

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tarn_coordination::{Began, FinishReleases, Transaction};
use tarn_format::{FileLock, Ino, Key, LockFamily, Part};
use tarn_host::Moment;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use self::contenders::Contenders;
pub(crate) use self::succession::Lockers;
pub use self::table::LockRequest;
use self::table::Locks;
use crate::commit::Commits;
use crate::context::Context;
use crate::error::require;
use crate::held_locks::{Held, Holding};
use crate::{Cause, Result};

/// A waiter checks this often that the holder is still alive.
const SUSPICION: Duration = Duration::from_secs(1);
/// How long a free lock is kept for a waiter in the queue, who may have been paused.
const DEFERENCE: Duration = Duration::from_millis(250);

/// How one attempt at a lock treats the queue.
#[derive(Clone, Copy, Default)]
struct Manners {
    /// It leaves a free lock to those who are ahead of it.
    defers: bool,
    /// Except for this one, who has had time enough.
    overtakes: Option<FileLock>,
    /// If it must wait, it joins the queue.
    queues: bool,
}

/// What the end of a lock does with its file's staged writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StagedWrites {
    /// The next holder must see them.
    Commit,
    /// They are known not to be the holder's work.
    Leave,
}

/// `flock` and `fcntl` locks.
pub struct FileLocks {
    context: Arc<Context>,
    commits: Arc<Commits>,
    held: Arc<Held>,
    contenders: Contenders,
}

impl FileLocks {
    /// Waiters race for a freed lock, which is quickest. One that has waited this long joins a queue.
    pub const QUEUE_AFTER: Duration = Duration::from_millis(250);

    pub(crate) fn new(context: Arc<Context>, commits: Arc<Commits>, held: Arc<Held>) -> Self {
        Self { context, commits, held, contenders: Contenders::default() }
    }

    /// A lock that stands in the way of `request`.
    pub async fn conflicting(&self, ino: Ino, request: LockRequest) -> Result<Option<FileLock>> {
        let conflict = self
            .context
            .inspect(|transaction| Ok(Locks::load(transaction, ino, request)?.conflict()))
            .await?;
        Ok(conflict.inspect(|lock| self.context.mount.suspect(lock.writer)))
    }

    /// Like [`Self::conflicting`], but first has each mount that holds such a lock finish the releases that
    /// its kernel has sent. Their programs may have ended already.
    pub async fn lasting_conflict(
        &self,
        ino: Ino,
        request: LockRequest,
    ) -> Result<Option<FileLock>> {
        let mut asked = BTreeSet::new();
        loop {
            match self.conflicting(ino, request).await? {
                Some(lock) if asked.insert(lock.writer) => {
                    self.context.mount.await_releases(lock.writer, ino).await;
                }
                conflict => return Ok(conflict),
            }
        }
    }

    /// Says how this mount finishes its releases for [`Self::lasting_conflict`]. Call it at most once.
    pub fn finish_releases_with(&self, finish: FinishReleases) {
        self.context.mount.finish_releases_with(finish);
    }

    /// Takes a lock, or fails with EAGAIN. It may be ended by [`unless_interrupted`](crate::unless_interrupted).
    pub async fn try_lock(&self, ino: Ino, request: LockRequest) -> Result<()> {
        self.try_lock_with(ino, request, StagedWrites::Commit).await
    }

    /// The same, with a choice of what making a lock shared commits.
    pub async fn try_lock_with(
        &self,
        ino: Ino,
        request: LockRequest,
        staged: StagedWrites,
    ) -> Result<()> {
        if !request.exclusive && self.holds_lock(ino, request.owner) {
            // Going from exclusive to shared lets readers in, just as unlocking does.
            self.prepare_to_give_up(ino, request, staged).await?;
        }
        let obstacle = self.attempt_lock(ino, request, Manners::default()).await?;
        require(obstacle.is_none(), libc::EAGAIN)
    }

    /// Waits for a lock. It may be ended by [`unless_interrupted`](crate::unless_interrupted), and must then be
    /// followed by [`Self::leave_queue`].
    ///
    /// It commits nothing, so an owner that already holds a lock calls [`Self::try_lock`] first.
    pub async fn lock(&self, ino: Ino, request: LockRequest) -> Result<()> {
        // Those in the queue may be waiting for what this owner has already.
        let defers = !self.holds_lock(ino, request.owner);
        let (began, mut manners) =
            (self.context.host.now(), Manners { defers, ..Manners::default() });
        let _turn = if defers { self.await_turn(ino, request).await } else { None };
        let mut deferring: Option<(FileLock, Moment)> = None;
        while let Some((obstacle, change)) = self.attempt_lock(ino, request, manners).await? {
            let is_queued = obstacle.family == LockFamily::Queued;
            let earlier = deferring.filter(|(waiter, _)| *waiter == obstacle);
            deferring = earlier.or(is_queued.then(|| (obstacle, self.context.host.now())));
            let _ = timeout(if is_queued { DEFERENCE } else { SUSPICION }, change).await;
            let now = self.context.host.now();
            // A wait for a lock has no deadline, and so does not use up that of its call.
            Began::At(now).make_current();
            manners.queues = now >= began + Self::QUEUE_AFTER;
            manners.overtakes = deferring.filter(|(_, since)| now >= *since + DEFERENCE).unzip().0;
        }
        Ok(())
    }

    /// Waits for a turn to contend, or until another thread has given the owner a lock on the file.
    async fn await_turn(&self, ino: Ino, request: LockRequest) -> Option<OwnedSemaphorePermit> {
        let mut turn = pin!(self.contenders.turn(ino, request));
        while !self.holds_lock(ino, request.owner) {
            if let Ok(turn) = timeout(SUSPICION, &mut turn).await {
                return turn;
            }
            // As with a contender, only an outage uses up the deadline of its call.
            if !self.context.mount.is_out_of_reach() {
                Began::At(self.context.host.now()).make_current();
            }
        }
        None
    }

    /// Gives up the place in the queue of a wait that has ended without the lock. If that fails,
    /// later waiters overtake it in time.
    pub async fn leave_queue(&self, ino: Ino, request: LockRequest) {
        let leave = |transaction: &mut Transaction<'_>| -> Result<()> {
            let mut locks = Locks::load(transaction, ino, request)?;
            if locks.dequeue_requested() {
                locks.store(transaction, ino);
            }
            Ok(())
        };
        let mount = &self.context.mount;
        let _ = mount.even_after_failure(|| mount.transact(leave)).await;
    }

    /// Whether `owner` holds a lock on the file. Free, so close can ask every time.
    pub fn holds_lock(&self, ino: Ino, owner: u64) -> bool {
        self.held.lock().contains_key(&(ino, owner))
    }

    /// The files on which somebody here believes that they hold a lock which a lapse has ended. Whoever
    /// does must be kept from changing anything.
    pub fn lost(&self) -> BTreeSet<Ino> {
        self.context.mount.lost_locks()
    }

    /// Whether somebody here believes that they hold a lock on `ino` which a lapse has ended.
    pub(crate) fn any_lost(&self, transaction: &Transaction<'_>, ino: Ino) -> bool {
        self.held.any_lost(transaction, ino)
    }

    /// Waits for the store as [`Self::unlock`] would, if one of `owners` has an exclusive lock on the
    /// file. It is for a close that may end such a lock only after it has returned.
    pub async fn prepare_for_release(&self, ino: Ino, owners: &[u64]) -> Result<()> {
        let is_exclusive = |owner: &u64| {
            self.held.lock().get(&(ino, *owner)).is_some_and(|it| !it.exclusive.is_empty())
        };
        if owners.iter().any(is_exclusive) {
            self.context.mount.store_changes().await?;
        }
        Ok(())
    }

    /// Commits the file's staged writes, and waits for the store if `request` ends an exclusive lock.
    async fn prepare_to_give_up(
        &self,
        ino: Ino,
        request: LockRequest,
        staged: StagedWrites,
    ) -> Result<()> {
        let committed = match staged {
            StagedWrites::Commit => self.commits.commit_inode(ino).await,
            StagedWrites::Leave => Ok(()),
        };
        if self.ends_exclusive_lock(ino, request) {
            self.context.mount.store_changes().await?;
            let losses = self.held.lock().get(&(ino, request.owner)).and_then(|it| it.losses);
            if losses != Some(self.context.open.losses.count(ino)) {
                // The next holder will find the work incomplete.
                return committed.and_then(|()| self.context.open.require_complete(ino));
            }
        }
        committed
    }

    /// Whether the owner of `request` has an exclusive lock on any of the bytes that it names.
    pub fn ends_exclusive_lock(&self, ino: Ino, request: LockRequest) -> bool {
        let is_ended = |lock: &FileLock| {
            lock.family == request.family
                && lock.first <= request.last
                && request.first <= lock.last
        };
        (self.held.lock().get(&(ino, request.owner)))
            .is_some_and(|holding| holding.exclusive.iter().any(is_ended))
    }

    /// Commits the file's staged writes, and unlocks. If the lock is exclusive, it first waits until all
    /// this mount's changes are stored.
    ///
    /// Returns nothing if an outage has kept it from that, and the lock is still held. Programs do not
    /// try an unlock again, so the caller must, after [`Filesystem::outlast_outage`](crate::Filesystem::outlast_outage).
    pub async fn unlock(&self, ino: Ino, request: LockRequest) -> Option<Result<()>> {
        self.unlock_with(ino, request, StagedWrites::Commit).await
    }

    /// The same, with a choice of what it commits.
    pub async fn unlock_with(
        &self,
        ino: Ino,
        request: LockRequest,
        staged: StagedWrites,
    ) -> Option<Result<()>> {
        let held = self.held.lock().get(&(ino, request.owner)).map(|holding| holding.life);
        let Some(life) = held else { return Some(Ok(())) };
        // After any other failure the lock goes, or a file that cannot be saved would block everybody.
        let committed = self.prepare_to_give_up(ino, request, staged).await;
        if committed.is_err() && self.context.mount.is_in_outage() {
            return None;
        }
        let unlock = |transaction: &mut Transaction<'_>| {
            let mut locks = Locks::load(transaction, ino, request)?;
            // Unlocking the middle of a range makes two locks of one. The caller is told if there
            // is no room for that, and keeps the lock.
            match locks.within_limit(&self.held, ino, Locks::remove_requested) {
                Ok(()) => self.store_locks(transaction, ino, locks).map(Ok),
                Err(refusal) => Ok(Err(refusal)),
            }
        };
        let note = |left: Result<_>| left.map(|left| self.held.note((ino, request.owner), left));
        let (mount, mut was_log_up) = (&self.context.mount, false);
        let unlocked = loop {
            let unlocked = mount.even_after_failure(|| mount.transact_then(unlock, note)).await;
            if unlocked.is_ok() || !mount.is_in_outage() {
                break unlocked;
            }
            // A lease that has not moved in a whole deadline never will. But a call may have had less than that, and
            // a stalled mount's leases move only while the log is there to be sealed.
            if mount.is_out_of_reach()
                || Began::current().is_some()
                || !Box::pin(mount.is_log_up()).await
            {
                return None;
            } else if std::mem::replace(&mut was_log_up, true) {
                break unlocked;
            }
        };
        if unlocked.is_err() && self.context.require_writer(life).is_ok() {
            // Nobody will try again, and only the end of this writer frees the lock now.
            self.context.mount.lapse("it could not give up a lock");
        }
        if self.context.require_writer(life).is_err() {
            self.held.note((ino, request.owner), None);
            self.context.mount.try_revival();
        }
        Some(committed.and(unlocked.flatten()))
    }

    /// Takes the lock, or returns what is in the way, and what to wait for before trying again.
    async fn attempt_lock(
        &self,
        ino: Ino,
        request: LockRequest,
        manners: Manners,
    ) -> Result<Option<(FileLock, impl Future<Output = ()> + use<>)>> {
        self.context.open.file(ino).inspect(|file| file.note_locking());
        let attempt = |transaction: &mut Transaction<'_>| {
            let mut locks = Locks::load(transaction, ino, request)?;
            let has_overtaken = manners.overtakes.is_some_and(|waiter| locks.dequeue(&waiter));
            let ahead = || locks.waiter_ahead().filter(|_| manners.defers);
            let Some(obstacle) = locks.conflict().or_else(ahead) else {
                locks.within_limit(&self.held, ino, Locks::add_requested)?;
                transaction.undo_on_failure();
                return self.store_locks(transaction, ino, locks).map(Ok);
            };
            if (manners.queues && locks.enqueue()) | has_overtaken {
                locks.store(transaction, ino);
            }
            Ok(Err((obstacle, transaction.watch(Key::new(ino, Part::Locks)))))
        };
        let note = |outcome: std::result::Result<_, _>| {
            outcome.map(|holding| self.held.note((ino, request.owner), holding)).err()
        };
        self.held.record_asking((ino, request.owner), true);
        let obstacle = self.context.mount.transact_then(attempt, note).await;
        self.held.record_asking((ino, request.owner), false);
        Ok(obstacle?.inspect(|(obstacle, _)| {
            if obstacle.family != LockFamily::Queued {
                self.context.mount.suspect(obstacle.writer);
            }
        }))
    }

    /// Returns what the owner will then hold.
    fn store_locks(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        locks: Locks,
    ) -> Result<Option<Holding>> {
        locks.store(transaction, ino);
        let life = transaction.life();
        require(
            self.held.lock().get(&(ino, locks.owner())).is_none_or(|it| it.life == life),
            Cause::LostLock,
        )?;
        let _stake = transaction.confirm_with_lock(ino)?;
        let exclusive = locks.exclusive_locks_of_owner();
        let is_unbroken = |it: &&Holding| !it.exclusive.is_empty() && !exclusive.is_empty();
        let earlier =
            self.held.lock().get(&(ino, locks.owner())).filter(is_unbroken).map(|it| it.losses);
        let losses = earlier.unwrap_or_else(|| Some(self.context.open.losses.count(ino)));
        Ok(locks.owner_holds_any().then_some(Holding {
            life,
            exclusive,
            payer: locks.payer(),
            losses,
            _stake,
        }))
    }
}
