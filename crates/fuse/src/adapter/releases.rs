//! The commits that releases are making.
//!
//! The last unmapping of a file that has been closed sends only a RELEASE, as does the close of one of io_uring's
//! direct descriptors. The program goes on at once, so whatever must come after that commit waits here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::Handle;
use tokio::time::sleep;

use super::open_files::{OpenFile, OpenFiles};

const LOOK_INTERVAL: Duration = Duration::from_millis(1);

/// The handles that had staged writes when their release began.
pub(crate) struct Releases {
    files: &'static OpenFiles,
    under_way: Mutex<BTreeMap<Handle, Release>>,
}

#[derive(Clone)]
struct Release {
    file: Arc<OpenFile>,
    /// If so it may commit other files first, such as a database's journal.
    ends_locks: bool,
}

impl Releases {
    pub(super) fn new(files: &'static OpenFiles) -> Self {
        Self { files, under_way: Mutex::default() }
    }

    pub(super) fn begin(&self, handle: Handle, file: &Arc<OpenFile>) {
        let ends_locks = !file.lock_owners.lock().is_empty();
        self.under_way.lock().insert(handle, Release { file: file.clone(), ends_locks });
    }

    pub(super) fn end(&self, handle: Handle) {
        self.under_way.lock().remove(&handle);
    }

    /// Waits for those that have begun, of the files that are wanted.
    pub(crate) async fn outlast(&self, is_wanted: impl Fn(Ino) -> bool) {
        let begun = Vec::from_iter(self.under_way.lock().keys().copied());
        let is_awaited = |handle: &Handle| {
            let release = self.under_way.lock().get(handle).cloned();
            release.is_some_and(|it| is_wanted(it.file.ino) && !self.may_be_held_up(&it))
        };
        while begun.iter().any(is_awaited) {
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Whether it may be waiting for another program's `write()`. That program can take as long as it likes, and
    /// the way to its lock can lead through one that a waiter holds.
    fn may_be_held_up(&self, Release { file, ends_locks }: &Release) -> bool {
        let is_held_up = |file: &OpenFile| file.write_calls.is_outlasting_call();
        is_held_up(file) || *ends_locks && self.files.find(is_held_up).is_some()
    }
}
