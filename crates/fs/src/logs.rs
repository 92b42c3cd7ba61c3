//! Which files are used as logs, whose appends set no [mark](crate::marks) (journal/other-mounts-view-of-lost-writes.md).
//!
//! A mark costs each commit one more transaction, and mounts take turns at its key. So a file is spared that if this mount
//! has synced its appends, or if another mount has committed to it since this one's last.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tarn_format::Ino;

/// A file that is forgotten is only marked again.
const FILES_MAX: usize = 1 << 14;

/// The files to which this mount has committed appends.
#[derive(Default)]
pub(crate) struct Logs(Mutex<BTreeMap<Ino, Appended>>);

#[derive(Default)]
struct Appended {
    /// That of this mount's last commit.
    version: u64,
    is_synced: bool,
}

impl Logs {
    /// Notes a commit that has given `ino` this `version`. Any but one of appends makes it another file.
    pub(crate) fn note_commit(&self, ino: Ino, version: u64, only_appends: bool) {
        let mut files = self.0.lock();
        if !only_appends {
            files.remove(&ino);
            return;
        }
        if files.len() >= FILES_MAX && !files.contains_key(&ino) {
            files.pop_first();
        }
        files.entry(ino).or_default().version = version;
    }

    pub(crate) fn note_sync(&self, ino: Ino) {
        self.0.lock().entry(ino).and_modify(|file| file.is_synced = true);
    }

    /// Whether `ino` is one, given its present `version`.
    pub(crate) fn include(&self, ino: Ino, version: u64) -> bool {
        self.0.lock().get(&ino).is_some_and(|file| file.is_synced || file.version != version)
    }
}
