//! Appends events to a history file.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};

use super::{
    Action, Event, Fault, Hearing, Inspection, Notice, OperationId, Outcome, Subject, now,
};

/// Writes each event with one unbuffered call, so that SIGKILL loses none, and threads and
/// processes can share a file.
pub(crate) struct Recorder {
    file: File,
    next_id: AtomicU64,
}

impl Recorder {
    pub(crate) fn open(path: &Path, first_id: OperationId) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file, next_id: AtomicU64::new(first_id.0) })
    }

    /// For anything but operations.
    pub(crate) fn for_notes(path: &Path) -> Result<Self> {
        Self::open(path, OperationId(0))
    }

    /// Records the start, runs `perform`, and records its outcome.
    pub(crate) fn operation(
        &self,
        path: &str,
        action: &Action,
        perform: impl FnOnce(OperationId) -> Outcome,
    ) -> Outcome {
        let id = OperationId(self.next_id.fetch_add(1, Ordering::Relaxed));
        self.write(&Event::Began { id, at: now(), path: path.into(), action: action.clone() });
        let outcome = perform(id);
        self.write(&Event::Ended { id, at: now(), outcome: outcome.clone() });
        outcome
    }

    pub(crate) fn fault(&self, fault: Fault) {
        self.write(&Event::Fault(fault));
    }

    pub(crate) fn inspection(&self, subject: Subject, passed: bool, detail: String) {
        self.write(&Event::Inspection(Inspection { subject, passed, detail }));
    }

    pub(crate) fn notice(&self, notice: Notice) {
        self.write(&Event::Notice(notice));
    }

    pub(crate) fn hearing(&self, hearing: Hearing) {
        self.write(&Event::Hearing(hearing));
    }

    fn write(&self, event: &Event) {
        // The newline comes first, since another process may have been killed in the middle of its line.
        let mut line = vec![b'\n'];
        serde_json::to_writer(&mut line, event).expect("events are plain data");
        (&self.file).write_all(&line).expect("a history with gaps cannot be judged");
    }
}
