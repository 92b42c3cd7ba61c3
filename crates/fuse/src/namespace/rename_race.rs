//! Keeps the kernel from seeing one file under both names of a rename.
//!
//! For a rename, the kernel looks up the source and then the target. If another mount makes the
//! same rename in between, the kernel finds one inode twice, takes the names for hard links, and
//! reports success without sending us a RENAME. Both mounts would then have won the rename.
//!
//! So we keep *sightings*: which inode each recent lookup found under which name. If a caller may
//! be holding the inode that it finds under another name, and that name is not a hard link, its
//! lookup fails with ESTALE and the kernel restarts the call. The kernel restarts a call only once,
//! so a caller that is known to be in a rename is shown a decoy node instead. With `RENAME_NOREPLACE` the kernel
//! would answer EEXIST for that by itself, so such a caller is told that its target is absent, and the RENAME decides.
//!
//! An unseen caller has no sightings. Its rename must only fail, which `namespace/unseen_renames.rs` sees to.

mod trails;

use std::sync::atomic::{AtomicU64, Ordering};

use tarn_estate::{Estate, Unreadable};
use tarn_format::Ino;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::{Looks, SystemCall, Thread};

use self::trails::Trails;

/// What to do with a lookup whose caller may be holding the same inode under another name.
pub(crate) enum Verdict {
    Answer,
    Refuse,
    /// Show the file under this unused node id. The kernel then takes the two names for different
    /// files and sends the RENAME, which we carry out by names alone.
    Disguise(NodeId),
    /// Say that there is no such name, to the same end.
    Hide,
}

/// What the lookups just before a GETATTR suggest of its call. A change checks a directory after it has looked its names up.
pub(crate) enum Prelude {
    /// A rename of a file in the checked directory to this name, which no file has.
    FileRename(Dentry),
    /// Any other change of a name, or else the next call after a lookup that failed.
    Change,
}

pub(crate) struct Sightings {
    decoys: AtomicU64,
    trails: Trails,
}

impl Sightings {
    pub(crate) fn new(estate: Estate) -> Self {
        Self { decoys: AtomicU64::new(u64::MAX), trails: Trails::new(estate) }
    }

    pub(crate) fn bequeath(&self) {
        self.trails.bequeath();
    }

    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        self.trails.inherit()
    }

    /// The other name under which `thread` may be holding what it has just found at `dentry`.
    pub(crate) fn other_name(&self, thread: Thread, dentry: &Dentry, found: Ino) -> Option<Dentry> {
        self.trails.other_name(thread, dentry, found)
    }

    /// Judges a lookup of `name`, whose caller may still be holding what it has found, under a name that has `gone`.
    pub(crate) async fn judge(
        &self,
        looks: &Looks,
        thread: Thread,
        [gone, name]: [&[u8]; 2],
    ) -> Verdict {
        let is_target = async |call: &SystemCall| {
            let Some(paths) = call.paths_of_exclusive_rename() else { return false };
            let read = move || Some(paths.map(|path| thread.last_name_at(path)));
            let Some([Some(source), Some(target)]) = looks.at(thread, read).await else {
                return false;
            };
            // If they are alike, this may be the lookup of the source, which must not be hidden.
            source != target && source == gone && target == name
        };
        match thread.waiting_call().await {
            // The kernel would not restart some of these after ESTALE.
            Some(call) if call.is_surely_no_rename() => Verdict::Answer,
            Some(call) if is_target(&call).await => Verdict::Hide,
            Some(call) if call.renames() => {
                Verdict::Disguise(NodeId(self.decoys.fetch_sub(1, Ordering::Relaxed)))
            }
            _ => Verdict::Refuse,
        }
    }

    /// Notes the answer to a lookup, which may be that there is no such name.
    pub(crate) fn note(&self, thread: Thread, dentry: Dentry, found: Option<Ino>) {
        if !thread.is_unseen() {
            self.trails.note(thread, dentry, found);
        }
    }

    /// Notes a GETATTR, which shows that its thread is not between the two lookups of a rename.
    pub(crate) fn note_stat(&self, thread: Thread, node: NodeId) -> Option<Prelude> {
        self.trails.note_check(thread, node)
    }

    /// Notes a RENAME. Returns the inodes that the kernel surely found under its names, and locked.
    pub(crate) fn note_rename(&self, thread: Thread, dentries: [&Dentry; 2]) -> [Option<Ino>; 2] {
        self.trails.note_rename(thread);
        dentries.map(|dentry| self.trails.found_at(thread, dentry))
    }

    /// What the thread's last two lookups found, latest first.
    pub(crate) fn last_found_by(&self, thread: Thread) -> [Option<Ino>; 2] {
        self.trails.last_found(thread)
    }
}
