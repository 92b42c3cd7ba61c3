//! The handles whose `open` may have yet to empty the file.
//!
//! The kernel leaves `O_TRUNC` out of an OPEN. Once it has granted the open, it sends a SETATTR that names no handle, just as
//! for `truncate`. But `truncate` first checks permissions, by a GETATTR. So a truncation is an open's exactly if its thread
//! has opened the file since it last asked for that (journal/truncating-opens.md).

use tarn_format::Ino;
use tarn_fs::Handle;
use tarn_linux::threads::Thread;

use super::{OpenFile, OpenFiles};

impl OpenFiles {
    /// Notes that `thread` is being given `handle`, which can write, by an OPEN.
    pub(super) fn note_opening(&self, ino: Ino, thread: Thread, handle: Handle) {
        if let Some(mut open) = self.inodes.get_mut(&ino) {
            open.openings.insert(thread, handle);
        }
    }

    /// The handle that a truncation by `thread` is meant for, if it names none.
    pub(crate) fn being_opened(&self, ino: Ino, thread: Thread) -> Option<Handle> {
        self.inodes.get(&ino)?.openings.get(&thread).copied()
    }

    /// Notes the release of `handle`, whose thread may have opened the file again by now.
    pub(super) fn forget_opening(&self, handle: Handle, file: &OpenFile) {
        if let Some(thread) = file.opened_by
            && let Some(mut open) = self.inodes.get_mut(&file.ino)
            && open.openings.get(&thread) == Some(&handle)
        {
            open.openings.remove(&thread);
        }
    }

    /// Notes that any `open` of the file by `thread` has returned.
    pub(crate) fn end_opening(&self, ino: Ino, thread: Thread) {
        let handle = self.inodes.get_mut(&ino).and_then(|mut it| it.openings.remove(&thread));
        if let Some(handle) = handle
            && let Ok(file) = self.get(handle)
        {
            self.record(handle, &file);
            // Nothing keeps its release from overtaking this.
            if self.get(handle).is_err() && !self.releasing.lock().contains_key(&handle) {
                self.record_end(handle);
            }
        }
    }
}
