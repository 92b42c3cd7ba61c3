//! Outlasting the `read` calls that are copying from a file's pages, before its size changes.
//!
//! The kernel takes a page first and reads the size afterwards. So a call that loses its processor in between could copy the
//! zeros that pad an old last page, even though that has been dropped since. Such a call is runnable, and sends no request.

use std::collections::{HashMap, HashSet};

use tarn_format::Ino;
use tarn_linux::threads::Thread;
use tokio::time::{sleep, timeout};

use super::{OpenFile, OpenFiles};
use crate::timing::{LOOK_INTERVAL, READERS_PATIENCE};

const READERS_MAX: usize = 8;

impl OpenFile {
    /// Notes that the process of `thread` has this handle.
    pub(crate) fn note_reader(&self, thread: Thread) {
        if self.access.reads_pages {
            let mut readers = self.readers.lock();
            if !readers.contains(&thread) {
                readers.truncate(READERS_MAX - 1);
                readers.insert(0, thread);
            }
        }
    }
}

impl OpenFiles {
    /// Call this once pages of `ino` have been dropped. Returns when each thread that may have had one has run since.
    pub(crate) async fn outlast_readers(&self, ino: Ino) {
        let readers = {
            let files = self.files.lock();
            let of_inode = files.values().filter(|file| file.ino == ino);
            HashSet::<_>::from_iter(of_inode.flat_map(|file| file.readers.lock().clone()))
        };
        let threads = HashSet::<_>::from_iter(readers.into_iter().flat_map(Thread::siblings));
        let with_time = |thread: Thread| Some((thread, thread.time_if_runnable()?));
        let mut runnable = HashMap::<_, _>::from_iter(threads.into_iter().filter_map(with_time));
        let outlast = async {
            while !runnable.is_empty() {
                sleep(LOOK_INTERVAL).await;
                runnable.retain(|thread, time| thread.time_if_runnable() == Some(*time));
            }
        };
        let _ = timeout(READERS_PATIENCE, outlast).await;
    }
}
