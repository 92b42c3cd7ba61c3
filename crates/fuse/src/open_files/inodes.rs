//! What the handles on one file share, and who has written through them.

use std::collections::HashMap;
use std::sync::Arc;

use tarn_format::Ino;
use tarn_fs::{Author, Handle};
use tarn_linux::threads::Thread;
use tarn_mirror::Access;

use super::OpenFiles;
use super::sandbox_appends::SandboxAppends;
use crate::bypass::Bypass;
use crate::pins::Pins;
use crate::twins::Twins;
use crate::write_calls::WriteCalls;

pub(super) struct OpenInode {
    handles: usize,
    /// How many of them could be mapped for writing.
    storing_handles: usize,
    /// Kept while any could.
    twins: Twins,
    /// The same.
    pins: Option<Box<Pins>>,
    write_calls: Arc<WriteCalls>,
    bypass: Arc<Bypass>,
    last_writer: Option<Thread>,
    /// The leader of that thread's process, if the write was part of a rewrite.
    last_rewriter: Option<Thread>,
    /// See `openings.rs`.
    pub(super) openings: HashMap<Thread, Handle>,
    pub(super) sandbox_appends: Option<Box<SandboxAppends>>,
}

impl OpenFiles {
    pub(crate) fn open(&self, ino: Ino, access: Access) -> (Arc<WriteCalls>, Arc<Bypass>) {
        let mut open = self.inodes.entry(ino).or_insert_with(|| {
            let twins = Twins::new(self.twin_room.clone(), ino);
            let (handles, storing_handles, bypass, last_writer, last_rewriter) = Default::default();
            let write_calls = Arc::new(WriteCalls::new(self.oversight.clone(), ino));
            OpenInode {
                handles,
                storing_handles,
                twins,
                pins: None,
                bypass,
                last_writer,
                last_rewriter,
                write_calls,
                openings: HashMap::new(),
                sandbox_appends: None,
            }
        });
        open.handles += 1;
        open.storing_handles += usize::from(access.can_store());
        (open.write_calls.clone(), open.bypass.clone())
    }

    pub(crate) fn release(&self, ino: Ino, access: Access) {
        self.inodes.remove_if_mut(&ino, |_, open| {
            open.handles -= 1;
            open.storing_handles -= usize::from(access.can_store());
            if open.storing_handles == 0 {
                open.twins = Twins::new(self.twin_room.clone(), ino);
                open.pins = None;
            }
            open.handles == 0
        });
        self.released.notify_one();
    }

    /// Waits until a handle has been released since this last returned. Only one task may call it.
    pub(crate) async fn await_release(&self) {
        self.released.notified().await;
    }

    pub(crate) fn write_calls(&self, ino: Ino) -> Option<Arc<WriteCalls>> {
        Some(self.inodes.get(&ino)?.write_calls.clone())
    }

    /// Whether any `write` call seems to be half-way through.
    pub(crate) fn await_any_sequel(&self) -> bool {
        self.inodes.iter().any(|open| open.write_calls.awaits_sequel())
    }

    /// `None` unless the file could be mapped for writing.
    pub(crate) fn twins<T>(&self, ino: Ino, action: impl FnOnce(&mut Twins) -> T) -> Option<T> {
        Some(action(&mut self.inodes.get_mut(&ino).filter(|it| it.storing_handles > 0)?.twins))
    }

    /// The same for the pages that reads may have pinned.
    pub(crate) fn pins<T>(&self, ino: Ino, action: impl FnOnce(&mut Pins) -> T) -> Option<T> {
        let mut open = self.inodes.get_mut(&ino).filter(|it| it.storing_handles > 0)?;
        let new = || Box::new(Pins::new(ino, self.twin_room.estate.clone()));
        Some(action(open.pins.get_or_insert_with(new)))
    }

    /// Whether [`Self::pins`] has been asked for since the file could last not be mapped for writing.
    pub(crate) fn has_pins(&self, ino: Ino) -> bool {
        self.inodes.get(&ino).is_some_and(|open| open.pins.is_some())
    }

    /// Notes the thread that has written to `ino`, which is `None` for a mapping's pages.
    pub(crate) fn note_writer(&self, ino: Ino, thread: Option<Thread>, is_rewrite: bool) {
        // Stores are taken to be those of whoever has begun the rewrite.
        if thread.is_none() && is_rewrite {
            return;
        }
        let known = self
            .inodes
            .get(&ino)
            .filter(|it| it.last_writer == thread)
            .and_then(|it| it.last_rewriter);
        // It is looked up now, since the thread may end long before its process closes the file.
        let process = known.or_else(|| thread.filter(|_| is_rewrite)?.leader());
        if let Some(mut open) = self.inodes.get_mut(&ino) {
            (open.last_writer, open.last_rewriter) = (thread, process);
        }
    }

    /// The first thread of the process that last wrote to `ino`, if that was part of a rewrite.
    pub(super) fn last_rewriter(&self, ino: Ino) -> Option<Thread> {
        self.inodes.get(&ino)?.last_rewriter
    }

    /// Whether `thread` may belong to the process that last wrote to `ino`.
    pub(crate) fn author(&self, ino: Ino, thread: Thread) -> Author {
        let writer = self.inodes.get(&ino).and_then(|it| Some((it.last_writer?, it.last_rewriter)));
        let is_apart = |(writer, leader): (Thread, Option<Thread>)| {
            Some(leader.or_else(|| Some(writer.process()?.leader))? != thread.process()?.leader)
        };
        match writer.filter(|(writer, _)| *writer != thread).and_then(is_apart) {
            Some(true) => Author::Bystander,
            _ => Author::Writer,
        }
    }
}
