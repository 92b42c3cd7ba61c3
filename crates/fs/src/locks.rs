//! Advisory locks, kept in an ordinary key of their file.
//!
//! So they need no protocol of their own: they move with leases, survive a change of steward, and
//! reach the next holder after everything that the last one wrote.

mod table;

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tarn_coordination::{Life, Stake, Transaction};
use tarn_format::{FileLock, Ino, Key, LockFamily, Part};

use self::table::Locks;
use crate::errno::require;
use crate::{Errno, Filesystem, Result};

/// A waiter checks this often that the holder is still alive.
const SUSPICION: std::time::Duration = std::time::Duration::from_secs(1);

/// A stretch of a file that somebody wants to lock or unlock.
#[derive(Clone, Copy, Debug)]
pub struct LockRequest {
    /// The kernel's name for the holder.
    pub owner: u64,
    /// The holder's process id.
    pub pid: u32,
    /// The kind of lock.
    pub family: LockFamily,
    /// Whether it excludes readers too. Unlocking ignores this.
    pub exclusive: bool,
    /// The first byte.
    pub first: u64,
    /// The last byte.
    pub last: u64,
}

/// The files on which each of this mount's owners holds some lock.
#[derive(Default)]
pub(crate) struct HeldLocks(Mutex<BTreeMap<(Ino, u64), (Life, Stake)>>);

impl HeldLocks {
    /// Whether somebody here believes that they hold a lock on `ino` which a lapse has ended.
    pub(crate) fn any_lost(&self, transaction: &Transaction<'_>, ino: Ino) -> bool {
        let held = self.0.lock();
        held.range((ino, 0)..=(ino, u64::MAX))
            .any(|(_, (life, _))| transaction.has_lapsed_since(*life))
    }
}

impl Filesystem {
    /// A lock that stands in the way of `request`.
    pub async fn conflicting_lock(
        &self,
        ino: Ino,
        request: LockRequest,
    ) -> Result<Option<FileLock>> {
        let conflict = self
            .inspect(|transaction| Ok(Locks::load(transaction, ino, request)?.conflict()))
            .await?;
        Ok(conflict.inspect(|lock| self.mount.suspect(lock.writer)))
    }

    /// Takes a lock, or fails with EAGAIN. May be dropped.
    pub async fn try_lock(&self, ino: Ino, request: LockRequest) -> Result<()> {
        if !request.exclusive && self.holds_lock(ino, request.owner) {
            // Going from exclusive to shared lets readers in, just as unlocking does.
            self.commit_inode(ino).await?;
        }
        self.attempt_lock(ino, request).await?.map_or(Ok(()), |_| Err(Errno(libc::EAGAIN)))
    }

    /// Waits for a lock. May be dropped, which is how it is interrupted.
    ///
    /// It commits nothing, so an owner that already holds a lock calls [`Self::try_lock`] first.
    pub async fn lock(&self, ino: Ino, request: LockRequest) -> Result<()> {
        while let Some(change) = self.attempt_lock(ino, request).await? {
            let _ = tokio::time::timeout(SUSPICION, change).await;
        }
        Ok(())
    }

    /// Whether `owner` holds a lock on the file. Free, so close can ask every time.
    pub fn holds_lock(&self, ino: Ino, owner: u64) -> bool {
        self.locks.0.lock().contains_key(&(ino, owner))
    }

    /// Commits the file's staged writes, then unlocks.
    pub async fn unlock(&self, ino: Ino, request: LockRequest) -> Result<()> {
        let held = self.locks.0.lock().get(&(ino, request.owner)).map(|(life, _)| *life);
        let Some(life) = held else { return Ok(()) };
        // The lock goes even if that fails, or a file that cannot be saved would block everybody.
        let committed = self.commit_inode(ino).await;
        let unlocked = self.mount.transact(|transaction| {
            let mut locks = Locks::load(transaction, ino, request)?;
            locks.remove_requested();
            self.store_locks(transaction, ino, locks)
        });
        let unlocked = unlocked.await;
        if self.require_writer(life).is_err() {
            self.locks.0.lock().remove(&(ino, request.owner));
        }
        committed.and(unlocked)
    }

    /// Takes the lock, or returns something to wait for before trying again.
    async fn attempt_lock(
        &self,
        ino: Ino,
        request: LockRequest,
    ) -> Result<Option<impl Future<Output = ()> + use<>>> {
        let attempt = self.mount.transact(|transaction| {
            let mut locks = Locks::load(transaction, ino, request)?;
            if let Some(conflict) = locks.conflict() {
                return Ok(Some((conflict.writer, transaction.watch(Key::new(ino, Part::Locks)))));
            }
            locks.add_requested();
            self.store_locks(transaction, ino, locks).map(|()| None)
        });
        Ok(attempt.await?.map(|(holder, change)| {
            self.mount.suspect(holder);
            change
        }))
    }

    fn store_locks(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        Locks { all, requested }: Locks,
    ) -> Result<()> {
        match all.is_empty() {
            true => transaction.delete(Key::new(ino, Part::Locks)),
            false => transaction.put(Key::new(ino, Part::Locks), &all),
        }
        let mut held = self.locks.0.lock();
        let earlier = held.get(&(ino, requested.owner));
        require(earlier.is_none_or(|(life, _)| *life == transaction.life()), libc::EIO)?;
        let stake = transaction.confirm_with_stake()?;
        match all
            .iter()
            .any(|lock| (lock.writer, lock.owner) == (requested.writer, requested.owner))
        {
            true => held.insert((ino, requested.owner), (transaction.life(), stake)),
            false => held.remove(&(ino, requested.owner)),
        };
        Ok(())
    }
}
