//! Entering [losses](crate::losses) in their record, and consulting it for the calls that confirm.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tarn_coordination::{CallerId, Life};
use tarn_format::Ino;

use super::{OpenFiles, OpenHandle};
use crate::error::require;
use crate::losses::Loss;
use crate::losses::hearing::{Descriptor, Listener};
use crate::{Cause, Handle, Result};

/// What is known of the caller of a `syncfs`.
pub struct Syncer<'a> {
    /// What it was called on.
    pub descriptor: Descriptor,
    /// The inode behind that.
    pub ino: Option<Ino>,
    /// Whether a thread belongs to its process.
    pub has_thread: &'a dyn Fn(CallerId) -> bool,
}

impl OpenFiles {
    /// Records that `ino` has lost writes. If they are staged, call it before discarding them.
    pub(crate) fn note_loss(&self, ino: Ino, loss: Loss) {
        if let Some(file) = self.file(ino) {
            file.staged.lock().is_fresh_start = false;
        }
        self.losses.note(ino);
        self.losses.record(&self.estate);
        for open in self.handles_of(ino) {
            let is_own = match loss {
                Loss::Discarded => open.has_staged(),
                Loss::Refused(_) => open.may_have_stored(),
            };
            open.losses.lock().note(loss, is_own);
            open.record();
        }
        if let Some(life) = self.file(ino).map(|file| file.life()) {
            match loss {
                Loss::Discarded => self.marks.note_discard(ino, life, self.may_have_stores(ino)),
                Loss::Refused(_) => self.marks.note_refusal(ino, life),
            }
        }
    }

    /// Notes that `ino` has been written afresh here, or that another mount has ended its loss.
    pub(crate) fn note_made_up(&self, ino: Ino) {
        if self.losses.note_rewritten(ino) {
            self.losses.record(&self.estate);
        }
    }

    /// Enters the writes that were staged before `life`, which stay staged until their handles are released.
    pub(crate) fn enter_doomed(&self, life: Life) {
        let mut entered_in = self.doomed_entered_in.lock();
        if std::mem::replace(&mut *entered_in, life) != life {
            let doomed =
                self.files().into_iter().filter(|it| it.life() < life && self.has_staged(it.ino));
            doomed.for_each(|file| self.losses.enter(file.ino));
            self.losses.record(&self.estate);
        }
    }

    /// Notes that `ino` has lost its last name.
    pub(crate) fn note_removed(&self, ino: Ino) {
        match self.tables.lock().files.get(&ino) {
            Some((file, _)) => file.is_removed.store(true, Ordering::Relaxed),
            None => self.forget_losses(ino),
        }
    }

    pub(super) fn forget_losses(&self, ino: Ino) {
        self.marks.forget(ino);
        if self.losses.take(ino) {
            self.losses.record(&self.estate);
        }
    }

    /// Fails stores that come through `open` as its writes would fail, unless they may be those of a
    /// program that has lost writes too, and has been told so through another handle.
    pub(crate) fn check_stores(&self, open: &OpenHandle) -> Result<()> {
        let may_store = |other: &Arc<OpenHandle>| {
            other.may_have_stored() && other.losses.lock().has_been_told()
        };
        let own = open.losses.lock().check_write();
        own.or_else(|error| require(self.handles_of(open.file.ino).iter().any(may_store), error))
    }

    /// Fails if `ino` lacks writes of this mount's, and no fsync has said so. Ask after seeing that nothing is staged.
    pub(crate) fn require_complete(&self, ino: Ino) -> Result<()> {
        self.handles_of(ino).iter().try_for_each(|open| open.losses.lock().check_stores())?;
        require(!self.losses.is_incomplete(ino), Cause::LostWrites)
    }

    /// Fails as the close of any of the file's handles would.
    pub(crate) fn check_closes(&self, ino: Ino) -> Result<()> {
        self.handles_of(ino).iter().try_for_each(|open| open.losses.lock().check_close())
    }

    /// Fails if the file has lost writes that an fsync through `open` must report.
    pub(crate) fn report_loss(&self, open: &OpenHandle) -> Result<()> {
        let is_unreported = self.losses.take(open.file.ino);
        let outcome = open.losses.lock().report().and(require(!is_unreported, Cause::LostWrites));
        outcome.inspect_err(|_| {
            self.losses.record(&self.estate);
            open.record();
        })
    }

    /// Fails if any file has lost writes that this `syncfs` must report.
    pub(crate) fn report_losses_to(&self, syncer: Syncer<'_>) -> Result<()> {
        let mut handles = syncer.ino.map(|ino| self.handles_of(ino)).unwrap_or_default();
        if handles.is_empty() {
            handles.extend(self.tables.lock().handles.values().cloned());
        }
        let own = handles.iter().find(|open| open.opened_by.is_some_and(syncer.has_thread));
        let listener = Listener {
            descriptor: syncer.descriptor,
            oldest: own.or(handles.first()).map(|open| open.handle),
            latest_issued: Handle(self.tables.lock().handles_issued),
            surely_hears: syncer.descriptor.1.is_some() || own.is_some(),
        };
        require(!self.losses.tell(listener), Cause::LostWrites)
            .inspect_err(|_| self.losses.record(&self.estate))
    }
}
