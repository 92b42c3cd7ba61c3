//! The list of a file's locks: which conflict, how their ranges split and join, and who is next.

use tarn_coordination::Transaction;
use tarn_format::{FileLock, Ino, Key, LockFamily, Part, WriterId};

use crate::Result;
use crate::error::require;
use crate::held_locks::Held;
use crate::limits::{LOCKS, QUEUED_WAITERS_MAX};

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
    /// Whether every lock of another mount on this file stands in its way, as if that were exclusive.
    pub excludes_other_mounts: bool,
    /// The first byte.
    pub first: u64,
    /// The last byte.
    pub last: u64,
}

/// A file's locks that still count, and the one that is being asked about.
pub(super) struct Locks {
    held: Vec<FileLock>,
    /// Those who have waited long, oldest first.
    queue: Vec<FileLock>,
    requested: FileLock,
    excludes_other_mounts: bool,
}

impl Locks {
    pub(super) fn load(
        transaction: &mut Transaction<'_>,
        ino: Ino,
        request: LockRequest,
    ) -> Result<Self> {
        let mut all: Vec<FileLock> =
            transaction.get(&Key::new(ino, Part::Locks))?.unwrap_or_default();
        // Earlier builds also stored entries of no writer. A suspended mount's waiters cannot take their turns.
        all.retain(|lock| match lock.family {
            _ if lock.writer == WriterId::default() => false,
            LockFamily::Queued => transaction.is_live(lock.writer),
            _ => transaction.is_member(lock.writer),
        });
        let LockRequest { owner, pid, family, exclusive, excludes_other_mounts, first, last } =
            request;
        let (queue, held) = all.into_iter().partition(|lock| lock.family == LockFamily::Queued);
        Ok(Self {
            held,
            queue,
            excludes_other_mounts,
            requested: FileLock {
                writer: transaction.writer(),
                owner,
                pid,
                family,
                exclusive,
                first,
                last,
            },
        })
    }

    pub(super) fn store(&self, transaction: &mut Transaction<'_>, ino: Ino) {
        let all = [&self.held[..], &self.queue].concat();
        transaction.put(Key::new(ino, Part::Locks), &all);
    }

    /// Applies `change`. ENOLCK if that adds to the locks on `ino`, and its user may have no more.
    ///
    /// A stored lock names no user, so each has a share on every mount.
    pub(super) fn within_limit(
        &mut self,
        here: &Held,
        ino: Ino,
        change: fn(&mut Self),
    ) -> Result<()> {
        let before = self.held.len();
        change(self);
        let own = || {
            let mut owners = here.owners_of(ino, self.payer());
            owners.insert(self.owner());
            let ours = self.held.iter().filter(|lock| lock.writer == self.requested.writer);
            ours.filter(|lock| owners.contains(&lock.owner)).count()
        };
        let total = self.held.len();
        require(total <= before || LOCKS.admits(total - 1, || own() - 1), libc::ENOLCK)
    }

    /// Whom the owner's locks count against, once the change has been made.
    pub(super) fn payer(&self) -> Option<u32> {
        LOCKS.payer(self.held.len())
    }

    pub(super) fn owner(&self) -> u64 {
        self.requested.owner
    }

    pub(super) fn owner_holds_any(&self) -> bool {
        self.held.iter().any(|lock| same_owner(lock, &self.requested))
    }

    pub(super) fn exclusive_locks_of_owner(&self) -> Vec<FileLock> {
        let owned = self.held.iter().filter(|lock| same_owner(lock, &self.requested));
        owned.filter(|lock| lock.exclusive).copied().collect()
    }

    pub(super) fn conflict(&self) -> Option<FileLock> {
        let ours = &self.requested;
        let mut family = self.held.iter().filter(|lock| lock.family == ours.family);
        if self.excludes_other_mounts
            && let Some(foreign) = family.clone().find(|lock| lock.writer != ours.writer)
        {
            return Some(FileLock { exclusive: true, ..*foreign });
        }
        family.find(|lock| clash(lock, ours)).copied()
    }

    /// An earlier waiter who could have its lock now, but not once the requested one is taken.
    /// Nobody waits behind one that is itself held up, so the queue can make no deadlock.
    pub(super) fn waiter_ahead(&self) -> Option<FileLock> {
        let mut ahead = self.queue.iter().take_while(|waiter| !same_owner(waiter, &self.requested));
        let is_free = |waiter| !self.held.iter().any(|lock| clash(lock, waiter));
        ahead.find(|waiter| clash(waiter, &self.requested) && is_free(waiter)).copied()
    }

    /// Returns whether the request was given a place in the queue that it did not have yet.
    pub(super) fn enqueue(&mut self) -> bool {
        let is_new = self.queue.len() < QUEUED_WAITERS_MAX
            && !self.queue.iter().any(|waiter| same_owner(waiter, &self.requested));
        self.queue
            .extend(is_new.then_some(FileLock { family: LockFamily::Queued, ..self.requested }));
        is_new
    }

    /// Returns whether `waiter` was in the queue.
    pub(super) fn dequeue(&mut self, waiter: &FileLock) -> bool {
        self.queue.extract_if(.., |queued| same_owner(queued, waiter)).count() > 0
    }

    /// Returns whether the request had a place in the queue.
    pub(super) fn dequeue_requested(&mut self) -> bool {
        self.dequeue(&{ self.requested })
    }

    pub(super) fn remove_requested(&mut self) {
        let cut = self.requested;
        let remains = |lock: FileLock| match same_holder(&lock, &cut) && overlap(&lock, &cut) {
            false => [Some(lock), None],
            true => [
                (lock.first < cut.first).then(|| FileLock { last: cut.first - 1, ..lock }),
                (lock.last > cut.last).then(|| FileLock { first: cut.last + 1, ..lock }),
            ],
        };
        self.held = self.held.iter().copied().flat_map(remains).flatten().collect();
    }

    /// Replaces what the holder had in that range, and joins up with its like on either side.
    pub(super) fn add_requested(&mut self) {
        self.remove_requested();
        let mut new = self.requested;
        self.dequeue(&new);
        self.held.retain(|lock| {
            let adjoins = lock.last.checked_add(1) == Some(new.first)
                || new.last.checked_add(1) == Some(lock.first);
            let merges = adjoins && same_holder(lock, &new) && lock.exclusive == new.exclusive;
            if merges {
                (new.first, new.last) = (new.first.min(lock.first), new.last.max(lock.last));
            }
            !merges
        });
        self.held.push(new);
    }
}

fn same_owner(left: &FileLock, right: &FileLock) -> bool {
    (left.writer, left.owner) == (right.writer, right.owner)
}

fn same_holder(left: &FileLock, right: &FileLock) -> bool {
    same_owner(left, right) && left.family == right.family
}

fn overlap(left: &FileLock, right: &FileLock) -> bool {
    left.first <= right.last && right.first <= left.last
}

/// Whether they exclude each other, if they are of one family.
fn clash(left: &FileLock, right: &FileLock) -> bool {
    overlap(left, right) && !same_owner(left, right) && (left.exclusive || right.exclusive)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lock(owner: u64, exclusive: bool) -> FileLock {
        let family = LockFamily::Whole;
        FileLock { writer: WriterId(1), owner, pid: 0, family, exclusive, first: 0, last: 9 }
    }

    fn owner_ahead(locks: &mut Locks, requested: FileLock) -> Option<u64> {
        locks.requested = requested;
        locks.waiter_ahead().map(|waiter| waiter.owner)
    }

    #[test]
    fn a_free_lock_is_left_to_the_oldest_waiter_that_could_take_it() {
        let held = vec![lock(1, false)];
        let mut locks = Locks {
            held,
            queue: Vec::new(),
            requested: lock(2, true),
            excludes_other_mounts: false,
        };
        assert!(locks.enqueue() && !locks.enqueue());
        assert_eq!(owner_ahead(&mut locks, lock(3, false)), None, "it is held up itself");
        locks.enqueue();

        locks.held.clear();
        assert_eq!(owner_ahead(&mut locks, lock(3, false)), Some(2));
        assert_eq!(owner_ahead(&mut locks, lock(2, true)), None);
        locks.add_requested();
        locks.remove_requested();
        assert_eq!(owner_ahead(&mut locks, lock(2, true)), Some(3));
        assert_eq!(owner_ahead(&mut locks, lock(2, false)), None, "they can share");
    }
}
