//! Setting and clearing this mount's [marks], and ending losses.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tarn_coordination::{Life, Timing, Transaction};
use tarn_format::{Ino, Reason};
use tokio::time::sleep;

use crate::context::Context;
use crate::error::require;
use crate::marks::{self, Purpose};
use crate::open::OpenFile;
use crate::own_marks::{Draft, Own, Stored};
use crate::{Cause, Io, Result};

/// How many files' keys are brought up to date at once.
const UPDATES_MAX: usize = 64;

/// What a commit does to the file besides saving the changes that it has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Commit {
    /// It leaves the pieces of a call staged.
    Partial,
    Whole,
    /// It replaces all that the file had.
    Afresh,
}

impl Context {
    /// Returns once `ino` has a mark for `reason`, with a second copy. The caller has the file's turn, or has counted its fill.
    pub(crate) async fn mark(&self, ino: Ino, life: Life, reason: Reason) -> Result<()> {
        if self.open.marks.covers(ino, reason, self.mount.stint()) {
            return Ok(());
        }
        self.add_marks(ino, life, &[reason]).await
    }

    /// The same before the file is emptied of committed bytes. Returns false if earlier changes have marked it already.
    pub(crate) async fn mark_rewrite(&self, ino: Ino, life: Life) -> Result<bool> {
        if self.open.marks.covers(ino, Reason::Overwritten, self.mount.stint()) {
            return Ok(false);
        }
        self.add_marks(ino, life, &marks::REWRITE).await.map(|()| true)
    }

    async fn add_marks(&self, ino: Ino, life: Life, reasons: &[Reason]) -> Result<()> {
        Box::pin(self.edit_marks(ino, |transaction, draft| {
            require(!transaction.has_lapsed_since(life), Cause::Lapsed)?;
            reasons.iter().for_each(|reason| self.open.marks.note_marking(ino, life, *reason));
            if let Some(version) = self.open.file(ino).map(|file| file.seen.lock().version) {
                self.open.marks.note_version(ino, version);
            }
            reasons.iter().for_each(|reason| draft.add(transaction, *reason, false));
            Ok(())
        }))
        .await
    }

    /// The step of a commit that ends its own marks, and the file's losses.
    pub(crate) fn unmark(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        commit: Commit,
    ) -> Result<Stored> {
        let (mut draft, own) = (self.open.marks.draft(transaction, ino)?, transaction.writer());
        // What a mapping commits after a refused page is the rest of the same work.
        let is_still_lost = || commit != Commit::Afresh && self.open.check_closes(ino).is_err();
        draft.marks.retain(|mark| match mark.reason {
            _ if marks::is_loss(transaction, mark) => mark.writer == own && is_still_lost(),
            Reason::Mapped => true,
            _ if mark.writer == own => commit == Commit::Partial,
            // What a suspended mount has staged is older than the new bytes.
            _ => commit != Commit::Afresh || transaction.is_live(mark.writer),
        });
        self.open.marks.doubt(ino);
        draft.store(transaction)
    }

    /// Ends the losses of `ino`, for an fsync that is about to fail. If that cannot be done now, another will fail.
    pub(crate) async fn end_losses(&self, ino: Ino) {
        let ended = self.edit_marks(ino, |transaction, draft| {
            draft.marks.retain(|mark| !marks::is_loss(transaction, mark));
            Ok(())
        });
        if !self.mount.is_in_outage() && ended.await.is_ok() {
            self.mount.hurry_unless_member();
        }
    }

    /// Has the key of `ino` show this mount's losses, and none of its marks that stand for nothing.
    pub(crate) async fn update_marks(&self, ino: Ino) -> Result<()> {
        // An heir cannot tell at first what its kernel has.
        let is_mapped = || self.mount.is_inheriting() || self.open.may_have_stores(ino);
        self.update_marks_keeping(ino, is_mapped).await
    }

    /// The same for every file, as far as that can be done now.
    pub(crate) async fn update_all_marks(&self) {
        let update = |ino| async move { _ = self.update_marks(ino).await };
        stream::iter(self.open.marks.files()).for_each_concurrent(UPDATES_MAX, update).await;
    }

    /// The same on a mount whose kernel has no pages left.
    pub(crate) async fn update_marks_for_good(&self) {
        let update = |ino| async move { _ = self.update_marks_keeping(ino, || false).await };
        stream::iter(self.open.marks.files()).for_each_concurrent(UPDATES_MAX, update).await;
    }

    async fn update_marks_keeping(&self, ino: Ino, is_mapped: impl Fn() -> bool) -> Result<()> {
        let is_written = || self.open.file(ino).is_some_and(|file| is_being_written(&file));
        let is_behind = |own: Own| {
            let has_spare = own.has_staged && !is_written() || own.has_mapped && !is_mapped();
            (has_spare || own.untold.is_some()) && self.require_writer(own.life).is_ok()
        };
        if !self.open.marks.get(ino).is_some_and(is_behind) {
            return Ok(());
        }
        let has_mapped = || self.open.marks.get(ino).is_some_and(|own| own.has_mapped);
        let had_mapped = has_mapped();
        Box::pin(self.edit_marks(ino, |transaction, draft| {
            // In this order, a write or a fault that begins meanwhile is either seen here or marks the file again.
            self.open.marks.doubt(ino);
            let (is_written, is_mapped) = (is_written(), is_mapped());
            draft.marks.retain(|mark| {
                let is_needed = if mark.reason == Reason::Mapped { is_mapped } else { is_written };
                mark.writer != transaction.writer() || mark.is_lost || is_needed
            });
            Ok(())
        }))
        .await?;
        // No close waits for this, and until it is stored a fork takes the saved file for a loss.
        if had_mapped && !has_mapped() {
            self.mount.hurry_unless_member();
        }
        Ok(())
    }

    /// Updates the marks that no call waits for, through any outage. The future never ends.
    pub(crate) async fn keep_marks(self: Arc<Self>) {
        let update = async |ino| {
            if self.update_marks(ino).await.is_err() {
                sleep(Timing::READ_LEASE).await;
                self.mount.outlast_outage().await;
                self.open.marks.note_due(ino);
            }
        };
        loop {
            self.open.marks.has_due.notified().await;
            stream::iter(self.open.marks.take_due()).for_each_concurrent(UPDATES_MAX, update).await;
        }
    }

    /// Fails if `ino` has lost changes that a call cannot do without.
    pub(crate) fn require_no_loss(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        purpose: Purpose,
    ) -> Result<()> {
        let mut marks = self.open.marks.draft(transaction, ino)?.marks;
        if purpose == Purpose::Grant {
            // No program of a fork has made those changes, and they may yet be saved where they were made.
            marks.retain(|it| it.is_lost || !self.mount.is_of_an_ancestor(it.writer));
        }
        if !marks.iter().any(|it| purpose.needs(it.reason) && marks::is_loss(transaction, it)) {
            return Ok(());
        }
        transaction.confirm()?;
        self.open.marks.note_look(ino, transaction.life(), true);
        tracing::warn!(
            "inode {ino} has lost writes: write it again, remove it, or accept it as it is with \
             `sync FILE` (`tarn status` names it)"
        );
        Err(Io(Cause::LostWrites))
    }

    async fn edit_marks(
        &self,
        ino: Ino,
        edit: impl Fn(&Transaction<'_>, &mut Draft) -> Result<()>,
    ) -> Result<()> {
        let change = |transaction: &mut Transaction<'_>, _| {
            let mut draft = self.open.marks.draft(transaction, ino)?;
            edit(transaction, &mut draft)?;
            transaction.await_copy();
            draft.store(transaction)
        };
        self.change_then(change, |stored| self.open.marks.note_stored(stored)).await
    }
}

fn is_being_written(file: &OpenFile) -> bool {
    file.turn.try_lock().is_err() || !file.staged.lock().is_empty()
}
