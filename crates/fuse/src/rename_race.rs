//! Keeps the kernel from seeing one file under both names of a rename.
//!
//! For a rename, the kernel looks up the source and then the target. If another mount makes the
//! same rename in between, the kernel finds one inode twice, takes the names for hard links, and
//! reports success without sending us a RENAME. Both mounts would then have won the rename.
//!
//! So we keep *sightings*: which inode each recent lookup found under which name. If a caller may
//! be holding the inode that it finds under another name, and that name is not a hard link, its
//! lookup fails with ESTALE and the kernel restarts the call. The kernel restarts a call only once,
//! so a caller that is known to be in a rename is shown a decoy node instead.
//!
//! `trails` has the sightings of each thread that we can identify. `common` has those of anonymous
//! threads, which are outside our process-id namespace.

mod common;
mod trails;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tarn_format::Ino;

use self::common::Common;
use self::trails::Trails;
use crate::dentry::{Dentry, NodeId};
use crate::notifier::Notifier;
use crate::threads::Thread;

/// System calls that cannot be a rename, and whose lookups are never refused: those that make a
/// name, which the kernel does not restart after ESTALE, and the commonest others.
const HARMLESS_CALLS: &[libc::c_long] = &[
    libc::SYS_bind,
    libc::SYS_linkat,
    libc::SYS_mkdirat,
    libc::SYS_mknodat,
    libc::SYS_newfstatat,
    libc::SYS_openat,
    libc::SYS_statx,
    libc::SYS_symlinkat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_link,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mknod,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_symlink,
];

/// What to do with a lookup whose caller may be holding the same inode under another name.
pub(crate) enum Verdict {
    Answer,
    Refuse,
    /// Show the file under this unused node id. The kernel then takes the two names for different
    /// files and sends the RENAME, which we carry out by names alone.
    Disguise(NodeId),
}

pub(crate) struct Sightings {
    decoys: AtomicU64,
    trails: Trails,
    common: Common,
}

impl Sightings {
    pub(crate) fn new(notifier: Arc<Notifier>) -> Self {
        Self {
            decoys: AtomicU64::new(u64::MAX),
            trails: Trails::new(),
            common: Common::new(notifier),
        }
    }

    /// The other names under which `thread` may be holding what it has just found at `dentry`.
    pub(crate) fn other_names(&self, thread: Thread, dentry: &Dentry, found: Ino) -> Vec<Dentry> {
        if !thread.is_unseen() {
            return self.trails.other_name(thread, dentry, found).into_iter().collect();
        }
        let mut others = self.common.dentries_of(found);
        others.retain(|other| other != dentry);
        others
    }

    /// Judges a lookup that has `found` an inode in `directory`. `stale` are the names under which
    /// its caller may still be holding that inode, though it no longer has them.
    pub(crate) async fn judge(
        &'static self,
        thread: Thread,
        directory: NodeId,
        found: Ino,
        stale: &[Dentry],
    ) -> Verdict {
        if stale.is_empty() {
            return Verdict::Answer;
        }
        if thread.is_unseen() {
            stale.iter().for_each(|dentry| self.common.retire(dentry, found));
            // Retiring a sighting waits for its directory's lock. This caller holds the lock of
            // `directory` itself, so it can wait only for the others.
            for other in stale.iter().filter(|other| other.directory != directory) {
                self.common.give_way_in(other.directory).await;
            }
            let is_held = stale.iter().any(|dentry| self.common.has(dentry, found));
            return if is_held { Verdict::Refuse } else { Verdict::Answer };
        }
        match thread.waiting_call().await {
            Some(call) if HARMLESS_CALLS.contains(&call.number) => Verdict::Answer,
            Some(call) if call.renames() => {
                Verdict::Disguise(NodeId(self.decoys.fetch_sub(1, Ordering::Relaxed)))
            }
            _ => Verdict::Refuse,
        }
    }

    /// Notes the answer to a lookup, which may be that there is no such name.
    pub(crate) fn note(&self, thread: Thread, dentry: Dentry, found: Option<Ino>) {
        match found {
            _ if !thread.is_unseen() => self.trails.note(thread, dentry, found),
            Some(ino) => self.common.note(dentry, ino),
            None => {}
        }
    }

    /// Notes a GETATTR, which shows that its thread is not between the two lookups of a rename. A
    /// refused call also restarts with a GETATTR, so for an anonymous thread this waits until the
    /// stale sightings in `node` have gone, and the call would not be refused again.
    pub(crate) async fn note_stat(&self, thread: Thread, node: NodeId) {
        match thread.is_unseen() {
            true => self.common.give_way_in(node).await,
            false => self.trails.interrupt(thread),
        }
    }

    /// Notes a request whose caller holds `directory`'s lock exclusively, which shows that no
    /// rename there is between its lookups.
    pub(crate) fn note_change_in(&self, directory: NodeId) {
        self.common.note_lock_taken(directory);
    }

    /// Notes a RENAME. Returns the inodes that the kernel surely found under its names, and locked.
    pub(crate) fn note_rename(&self, thread: Thread, dentries: [&Dentry; 2]) -> [Option<Ino>; 2] {
        self.trails.interrupt(thread);
        dentries.map(|dentry| match thread.is_unseen() {
            true => self.common.take_only_one_at(dentry),
            false => self.trails.found_at(thread, dentry),
        })
    }

    /// What the thread's last two lookups found, latest first.
    pub(crate) fn last_found_by(&self, thread: Thread) -> [Option<Ino>; 2] {
        self.trails.last_found(thread)
    }

    /// Notes that a call on this mount has removed or replaced a name.
    pub(crate) fn note_removed(&self, dentry: &Dentry) {
        self.common.vacate(dentry);
    }

    /// Keeps forgetting the sightings that no rename can be holding any more. It never returns.
    pub(crate) async fn sweep(&'static self) {
        self.common.sweep().await;
    }
}
