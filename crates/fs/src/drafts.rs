//! Which files' appends set a [mark](crate::marks) (journal/other-mounts-view-of-lost-writes.md).
//!
//! A mark costs each commit one more transaction, and mounts take turns at its key. So a log is spared it. Only a *draft* is
//! not: a file that this mount has written alone, from its first byte or from a change at an offset, and whose appends it has not synced.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tarn_format::Ino;

/// Beyond this, the files that were made first are forgotten.
const FILES_MAX: usize = 1 << 14;

/// The drafts, each with the version of this mount's last commit.
#[derive(Default)]
pub(crate) struct Drafts(Mutex<BTreeMap<Ino, u64>>);

impl Drafts {
    /// Notes a commit that has given `ino` this `version`, in place of the old one, which had `old_size`.
    pub(crate) fn note_commit(
        &self,
        ino: Ino,
        (old_version, old_size): (u64, u64),
        version: u64,
        only_appends: bool,
    ) {
        let mut drafts = self.0.lock();
        if drafts.remove(&ino) == Some(old_version) || old_size == 0 || !only_appends {
            if drafts.len() >= FILES_MAX {
                drafts.pop_first();
            }
            drafts.insert(ino, version);
        }
    }

    /// Notes an fsync after appends.
    pub(crate) fn note_sync(&self, ino: Ino) {
        self.0.lock().remove(&ino);
    }

    /// Whether `ino` is one, given its present `version`.
    pub(crate) fn include(&self, ino: Ino, version: u64) -> bool {
        self.0.lock().get(&ino) == Some(&version)
    }
}
