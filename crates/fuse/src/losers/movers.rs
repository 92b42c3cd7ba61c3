//! Keeps a copy from doing what a rename has just been refused.
//!
//! Libraries such as Python's `shutil` answer any error of a rename by copying, as does `mv a b || cp a b`. That would
//! replace a saved file with one that lacks writes. So the target cannot be opened for writing while the source is being read.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::{Cause, Io, Result};

use crate::kernel_cache::KernelCache;

/// Older ones are forgotten, since a copy follows its rename at once.
const REFUSALS_MAX: usize = 256;

pub(crate) struct Movers {
    cache: Arc<KernelCache>,
    refusals: Mutex<VecDeque<Refusal>>,
}

#[derive(Clone, Copy)]
struct Refusal {
    source: Ino,
    target: Ino,
}

impl Movers {
    pub(super) fn new(cache: &Arc<KernelCache>) -> Self {
        Self { cache: cache.clone(), refusals: Mutex::default() }
    }

    /// Notes that a rename has failed to replace `target` with `source`.
    pub(crate) fn note_failed_rename(&self, source: Ino, target: Ino) {
        if source != target && self.cache.filesystem.handles.may_lack_writes(source) {
            let mut refusals = self.refusals.lock();
            refusals.truncate(REFUSALS_MAX - 1);
            refusals.push_front(Refusal { source, target });
        }
    }

    pub(super) fn is_target(&self, ino: Ino) -> bool {
        self.refusals.lock().iter().any(|it| it.target == ino)
    }

    /// Fails an open of `ino` for writing, if it would begin such a copy.
    pub(super) fn admit_writer(&self, ino: Ino) -> Result<()> {
        let KernelCache { filesystem, files, .. } = &*self.cache;
        let refusals =
            Vec::from_iter(self.refusals.lock().iter().filter(|it| it.target == ino).copied());
        for Refusal { source, .. } in refusals {
            if files.find_on(source, |file| !file.access.writes).is_none() {
                continue;
            }
            if filesystem.handles.may_lack_writes(source) {
                return Err(Io(Cause::LostWrites));
            }
            self.refusals.lock().retain(|it| it.source != source);
        }
        Ok(())
    }
}
