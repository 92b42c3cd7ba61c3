//! The read-only handles whose locks cannot guard the rewrite that is under way.
//!
//! The next holder of a lock must see what the last one wrote, so an unlock commits the file. Nothing says whose work a lock
//! guards, since a lock is shared by all who inherit its descriptor. But a process that was already rewriting the file when
//! another opened it has not inherited that descriptor. If nobody else has had a hand in the rewrite, no holder has written anything.
//! For a descriptor from before, it takes a look at that process to show that it has no share in it.

use tarn_format::{Ino, Time};
use tarn_fs::{Filesystem, Handle};
use tarn_linux::threads::{Looks, Thread};

use super::{OpenFile, OpenFiles};

/// A rewrite that is all the work of one process, through one handle.
#[derive(Clone, Copy)]
pub(crate) struct SoleRewrite {
    handle: Handle,
    process: Thread,
    written_at: Option<Time>,
}

/// What a read-only handle has had to do with the rewrites of its file.
#[derive(Clone, Copy, Default)]
pub(crate) struct Onlooker {
    /// Another process's that was under way when it was opened.
    pub(crate) opened_beside: Option<SoleRewrite>,
    /// The one that was under way when its lock was taken.
    pub(crate) locked_beside: Option<SoleRewrite>,
    /// Whether a process has locked, unlocked or closed it during its own.
    pub(crate) is_rewriters: bool,
}

impl SoleRewrite {
    /// Whether its process is seen to have no descriptor of `ino` that is only for reading.
    pub(crate) async fn has_no_reader(self, looks: &Looks, ino: Ino) -> bool {
        looks.at(self.process, move || self.process.can_only_read(ino.0)).await == Some(false)
    }

    /// Whether `thread` is known to belong to another process.
    pub(crate) fn is_foreign_to(&self, thread: Thread) -> bool {
        thread.leader().is_some_and(|leader| leader != self.process)
    }

    /// Whether a lock that was taken after `earlier` guards none of this. An exclusive one may have been taken on the
    /// rewriter's behalf, so it guards whatever has been written since.
    pub(crate) fn is_unguarded_since(&self, earlier: &Self, is_exclusive: bool) -> bool {
        (self.handle, self.process) == (earlier.handle, earlier.process)
            && (!is_exclusive || self.written_at == earlier.written_at)
    }
}

impl OpenFiles {
    /// Call it before `thread` changes a lock through `file`, or closes it while it has one. It `begins_lock` if it has had none.
    pub(crate) fn note_lock_user(
        &self,
        filesystem: &Filesystem,
        file: &OpenFile,
        thread: Thread,
        begins_lock: bool,
    ) {
        if file.access.writes {
            return;
        }
        let Some(rewrite) = self.sole_rewrite(filesystem, file.ino) else { return };
        let is_foreign = rewrite.is_foreign_to(thread);
        let mut onlooker = file.onlooker.lock();
        let onlooker = onlooker.get_or_insert_default();
        onlooker.is_rewriters |= !is_foreign;
        if begins_lock {
            onlooker.locked_beside = Some(rewrite);
        }
    }

    /// The rewrite that `ino` has staged, if it is one process's. Stores to a mapping do not say whose they are, and are not counted.
    pub(crate) fn sole_rewrite(&self, filesystem: &Filesystem, ino: Ino) -> Option<SoleRewrite> {
        if !filesystem.writes.is_file_emptied(ino) {
            return None;
        }
        let (written_at, process) = (filesystem.commits.written_at(ino), self.last_rewriter(ino)?);
        let mut owners =
            self.select(|file| (file.ino == ino).then(|| file.holders.lock().are_only(process)));
        owners.retain(|(handle, _)| filesystem.commits.has_staged(*handle));
        let [(handle, true)] = owners[..] else { return None };
        Some(SoleRewrite { handle, process, written_at })
    }
}
