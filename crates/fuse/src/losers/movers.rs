//! Keeps a process from doing by a copy what a rename has just refused it.
//!
//! Libraries such as Python's `shutil` answer any error of a rename by copying. That would replace a saved file with one
//! that lacks writes. Only the target's open for writing is refused: programs take a failed look for a missing file.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::{Errno, Filesystem, Result};
use tarn_linux::threads::Thread;

/// Older ones are forgotten, since a copy follows its rename at once.
const REFUSALS_MAX: usize = 256;

pub(crate) struct Movers {
    filesystem: Arc<Filesystem>,
    refusals: Mutex<VecDeque<Refusal>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Refusal {
    /// Its first thread.
    process: Thread,
    source: Ino,
    target: Ino,
    /// Until then, whatever it writes to the target comes from elsewhere.
    has_opened_source: bool,
}

impl Movers {
    pub(crate) fn new(filesystem: Arc<Filesystem>) -> Self {
        Self { filesystem, refusals: Mutex::default() }
    }

    /// Notes that a rename by `thread` has failed to replace `target` with `source`.
    pub(crate) fn note_failed_rename(&self, thread: Thread, source: Ino, target: Ino) {
        if source != target
            && self.filesystem.handles.may_lack_writes(source)
            && let Some(process) = thread.leader()
        {
            let mut refusals = self.refusals.lock();
            refusals.truncate(REFUSALS_MAX - 1);
            refusals.push_front(Refusal { process, source, target, has_opened_source: false });
        }
    }

    /// Fails an open of `ino` that `writes`, if it would begin such a copy.
    pub(crate) fn admit_open(&self, thread: Thread, ino: Ino, writes: bool) -> Result<()> {
        if !self.refusals.lock().iter().any(|it| it.source == ino || it.target == ino) {
            return Ok(());
        }
        let (process, mut sources) = (thread.leader(), Vec::new());
        for refusal in self.refusals.lock().iter_mut().filter(|it| Some(it.process) == process) {
            refusal.has_opened_source |= refusal.source == ino;
            if writes && refusal.has_opened_source && refusal.target == ino {
                sources.push(refusal.source);
            }
        }
        for source in sources {
            if self.filesystem.handles.may_lack_writes(source) {
                return Err(Errno(libc::EIO));
            }
            self.refusals.lock().retain(|it| it.source != source);
        }
        Ok(())
    }
}
