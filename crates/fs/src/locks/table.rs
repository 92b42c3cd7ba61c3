//! The list of a file's locks: which conflict, and how their ranges split and join.

use tarn_coordination::Transaction;
use tarn_format::{FileLock, Ino, Key, Part};

use crate::{LockRequest, Result};

/// A file's locks that still count, and the one that is being asked about.
pub(super) struct Locks {
    pub(super) all: Vec<FileLock>,
    pub(super) requested: FileLock,
}

impl Locks {
    pub(super) fn load(
        transaction: &mut Transaction<'_>,
        ino: Ino,
        request: LockRequest,
    ) -> Result<Self> {
        let mut all: Vec<FileLock> =
            transaction.get(&Key::new(ino, Part::Locks))?.unwrap_or_default();
        all.retain(|lock| transaction.is_member(lock.writer));
        let LockRequest { owner, pid, family, exclusive, first, last } = request;
        Ok(Self {
            all,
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

    pub(super) fn conflict(&self) -> Option<FileLock> {
        let ours = &self.requested;
        let conflicts = |lock: &&FileLock| {
            overlap(lock, ours) && !same_holder(lock, ours) && (lock.exclusive || ours.exclusive)
        };
        self.all.iter().find(conflicts).copied()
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
        self.all = self.all.iter().copied().flat_map(remains).flatten().collect();
    }

    /// Replaces what the holder had in that range, and joins up with its like on either side.
    pub(super) fn add_requested(&mut self) {
        self.remove_requested();
        let mut new = self.requested;
        self.all.retain(|lock| {
            let adjoins = lock.last.checked_add(1) == Some(new.first)
                || new.last.checked_add(1) == Some(lock.first);
            let merges = adjoins && same_holder(lock, &new) && lock.exclusive == new.exclusive;
            if merges {
                (new.first, new.last) = (new.first.min(lock.first), new.last.max(lock.last));
            }
            !merges
        });
        self.all.push(new);
    }
}

fn same_holder(left: &FileLock, right: &FileLock) -> bool {
    (left.writer, left.owner, left.family) == (right.writer, right.owner, right.family)
}

fn overlap(left: &FileLock, right: &FileLock) -> bool {
    left.family == right.family && left.first <= right.last && right.first <= left.last
}
