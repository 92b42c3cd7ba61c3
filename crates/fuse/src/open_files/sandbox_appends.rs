//! Recognising gVisor's appends, which it sends as plain writes.
//!
//! It asks for the size alone by a `statx` of its descriptor, and writes at that offset. It asks so for nothing else, and
//! makes no other write to the file in between (journal/bugs/append-in-gvisor-overwrites-a-closed-record.md).

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use tarn_estate::{Entry, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_linux::threads::Thread;

use super::OpenFiles;

/// The appends that sandboxes have announced to one file, by their first threads. Each has where it begins and how far its
/// pieces have come, and its entry for an heir.
pub(super) type SandboxAppends = HashMap<Thread, (Range<u64>, Entry)>;

impl OpenFiles {
    pub(super) fn note_sandbox(&self, ino: Ino) {
        self.has_had_sandbox.store(true, Relaxed);
        self.inodes.entry(ino).and_modify(|open| _ = open.sandbox_appends.get_or_insert_default());
    }

    /// Whether [`Self::note_size_shown`] has anything to do.
    pub(crate) fn is_open_in_sandbox(&self, ino: Ino) -> bool {
        self.has_had_sandbox.load(Relaxed) && self.with_appends(ino, |_| ()).is_some()
    }

    /// Call it before `thread` is told that `ino` has this `size`.
    pub(crate) async fn note_size_shown(&self, ino: Ino, thread: Thread, size: u64) {
        if thread.waiting_call().await.is_some_and(|call| call.asks_only_for_size())
            && let Some(process) = thread.leader()
        {
            self.announce(ino, process, size..size);
        }
    }

    fn announce(&self, ino: Ino, process: Thread, bytes: Range<u64>) {
        self.with_appends(ino, |appends| {
            appends.retain(|other, _| *other != process && !other.is_gone());
            let (id, record) = (Id(ino.0, process.0.into()), || (bytes.start, bytes.end));
            let entry = self.estate().hold(Section::SandboxAppend, id, record);
            appends.insert(process, (bytes, entry));
        });
    }

    /// Whether a sandbox's piece with these `bytes`, whose call names this `offset`, is part of an append.
    pub(crate) fn is_sandboxs_append(
        &self,
        (ino, thread): (Ino, Thread),
        offset: u64,
        bytes: Range<u64>,
    ) -> bool {
        let Some(process) = thread.leader() else { return false };
        let announced = self.with_appends(ino, |appends| appends.remove(&process)).flatten();
        let is_append = announced.is_some_and(|(so_far, _)| so_far == (offset..bytes.start));
        if is_append {
            self.announce(ino, process, offset..bytes.end);
        }
        is_append
    }

    pub(super) fn bequeath_sandbox_appends(&self, ino: Ino) {
        let appends = self.with_appends(ino, std::mem::take).into_iter().flatten();
        for (process, (bytes, entry)) in appends {
            drop(entry);
            self.announce(ino, process, bytes);
        }
    }

    pub(super) fn inherit_sandbox_appends(&self) -> Result<(), Unreadable> {
        for (id @ Id(ino, process), (start, end)) in self.estate().take(Section::SandboxAppend)? {
            self.estate().remove(Section::SandboxAppend, id);
            self.announce(Ino(ino), Thread(process as u32), start..end);
        }
        Ok(())
    }

    fn with_appends<T>(
        &self,
        ino: Ino,
        action: impl FnOnce(&mut SandboxAppends) -> T,
    ) -> Option<T> {
        Some(action(self.inodes.get_mut(&ino)?.sandbox_appends.as_deref_mut()?))
    }
}
