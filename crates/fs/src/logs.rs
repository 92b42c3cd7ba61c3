//! Which files' appends set a [mark](crate::marks) (journal/other-mounts-view-of-lost-writes.md).
//!
//! A mark costs each commit one more transaction, and mounts take turns at its key. So a log is spared it: a file whose
//! appends this mount syncs, or to which it is not known to have made the last commit.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tarn_format::Ino;

/// Beyond this, the files that were made first are forgotten.
const FILES_MAX: usize = 1 << 14;

/// This mount's last commit to each file.
#[derive(Default)]
pub(crate) struct Logs(Mutex<BTreeMap<Ino, Commit>>);

#[derive(Default)]
struct Commit {
    version: u64,
    /// Whether an fsync has followed appends, and only appends have been committed since.
    is_synced: bool,
}

impl Logs {
    /// Notes a commit that has given `ino` this `version`.
    pub(crate) fn note_commit(&self, ino: Ino, version: u64, only_appends: bool) {
        let mut files = self.0.lock();
        if files.len() >= FILES_MAX && !files.contains_key(&ino) {
            files.pop_first();
        }
        let commit = files.entry(ino).or_default();
        *commit = Commit { version, is_synced: commit.is_synced && only_appends };
    }

    pub(crate) fn note_sync(&self, ino: Ino) {
        self.0.lock().entry(ino).and_modify(|commit| commit.is_synced = true);
    }

    /// Whether `ino` is taken for one, given its present `version`.
    pub(crate) fn include(&self, ino: Ino, version: u64) -> bool {
        self.0.lock().get(&ino).is_none_or(|commit| commit.is_synced || commit.version != version)
    }
}
