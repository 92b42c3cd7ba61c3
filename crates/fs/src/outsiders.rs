//! What the programs that are in no run are told of those that are (journal/run-volume.md).

use std::sync::Arc;

use tarn_coordination::Mark;
use tarn_format::{Ino, Key, Part};

use crate::Result;
use crate::context::Context;

/// Keeps the closes of runs from outsiders until they are durable.
pub struct Outsiders {
    context: Arc<Context>,
}

impl Outsiders {
    pub(crate) fn new(context: Arc<Context>) -> Self {
        Self { context }
    }

    /// Waits until everything before `mark` is durable. It may be dropped.
    pub async fn await_mark(&self, mark: Mark) -> Result<()> {
        Ok(self.context.mount.await_mark(mark).await?)
    }

    /// The mark of the last close in a run, unless it is durable.
    pub fn last_close(&self) -> Option<Mark> {
        self.context.mount.deferred()
    }

    /// Whether a handle that no member has opened is open on `ino`.
    pub fn have_open(&self, ino: Ino) -> bool {
        self.context.open.openers(|openers| openers.has_outsider(ino))
    }

    /// Whether an outsider and a member have the directory `ino` open, or any one directory.
    pub fn share_directory(&self, ino: Option<Ino>) -> bool {
        self.context.open.openers(|openers| openers.share_directory(ino))
    }

    /// Has the running call answer for showing the bytes of `file` to an outsider.
    pub fn show_bytes(&self, file: Ino) {
        self.context.mount.show(&Key::first_of(file));
    }

    /// The same for showing that no member holds the kernel's lock on `directory` any more.
    pub fn show_lock(&self, directory: Ino) {
        self.context.mount.show(&Key::new(directory, Part::Locks));
    }
}
