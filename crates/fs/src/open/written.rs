//! The files that have been written since their last commit, so that nobody need look at every open file for those.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::Ino;

use super::{OpenFile, OpenFiles};
use crate::Handle;

/// A file is named together with its first handle, since it may be opened afresh while a commit still holds the old one.
pub(super) type Written = Arc<Mutex<BTreeSet<(Ino, Handle)>>>;

/// One file's place among them.
pub(super) struct Place {
    all: Written,
    name: (Ino, Handle),
    is_taken: bool,
}

impl Place {
    pub(super) fn new(all: &Written, name: (Ino, Handle)) -> Self {
        Self { all: all.clone(), name, is_taken: false }
    }

    pub(super) fn take(&mut self) {
        if !std::mem::replace(&mut self.is_taken, true) {
            self.all.lock().insert(self.name);
        }
    }

    pub(super) fn leave(&mut self) {
        if std::mem::take(&mut self.is_taken) {
            self.all.lock().remove(&self.name);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}

impl OpenFiles {
    /// They include every file for which a handle [has staged](super::OpenHandle::has_staged).
    pub(crate) fn written(&self) -> Vec<Arc<OpenFile>> {
        let mut inodes = Vec::from_iter(self.written.lock().iter().map(|(ino, _)| *ino));
        inodes.dedup();
        inodes.into_iter().filter_map(|ino| self.file(ino)).collect()
    }
}
