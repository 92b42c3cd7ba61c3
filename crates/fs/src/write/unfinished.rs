//! A `write()` call that comes in several pieces, and may have to be taken back.

use std::ops::Range;

use tarn_format::Ino;

use super::Writes;
use crate::losses::Loss;
use crate::staged::Position;
use crate::{Cause, Io};

impl Writes {
    /// Notes that a call is about to write `length` bytes to `ino` in several pieces, so that
    /// [`Self::roll_back`] can undo it. A commit ends the savepoint, as does any edit but a write.
    pub fn set_savepoint(&self, ino: Ino, position: Position, length: u64) {
        if let Some(file) = self.context.open.file(ino) {
            file.staged.lock().set_savepoint(position, length);
        }
    }

    /// Keeps what has been written since the savepoint.
    pub fn release_savepoint(&self, ino: Ino) {
        if let Some(file) = self.context.open.file(ino) {
            file.staged.lock().savepoint = None;
        }
    }

    /// Undoes the call that the savepoint was set for.
    pub async fn roll_back(&self, ino: Ino) {
        if let Some(file) = self.context.open.file(ino) {
            let _turn = file.turn.lock().await;
            let has_lost_stores = {
                let mut staged = file.staged.lock();
                file.lost_pages.lock().note_discard(staged.pages_with_call());
                staged.has_stores_in_call() & staged.roll_back().is_some()
            };
            if has_lost_stores {
                tracing::warn!("stores to inode {ino} were made over a write that was then killed");
                self.context.open.note_loss(ino, Loss::Refused(Io(Cause::LostWrites).errno()));
            }
        }
    }

    /// Whether [`Self::withhold`] has anything to do.
    pub fn would_withhold(&self, ino: Ino, pages: &Range<u64>) -> bool {
        self.context.open.file(ino).is_some_and(|file| {
            !file.staged.lock().to_withhold(pages, file.seen.lock().size).is_empty()
        })
    }

    /// Takes the call's bytes out of `pages` until it ends, as far as that can go unnoticed.
    pub async fn withhold(&self, ino: Ino, pages: &Range<u64>) {
        let Some(file) = self.context.open.file(ino) else { return };
        let _turn = file.turn.lock().await;
        let mut staged = file.staged.lock();
        let parts = staged.to_withhold(pages, file.seen.lock().size);
        staged.withhold(&parts);
    }

    /// Puts those bytes back, as any later edit or commit would. Returns false instead if their savepoint still stands.
    pub async fn stop_withholding(&self, ino: Ino) -> bool {
        let Some(file) = self.context.open.file(ino) else { return true };
        let _turn = file.turn.lock().await;
        let mut staged = file.staged.lock();
        (!staged.is_withholding()).then(|| staged.put_back_withheld()).is_some()
    }

    /// Notes that a program is being shown `bytes`, which may be the call's.
    pub fn note_shown(&self, ino: Ino, bytes: Range<u64>) {
        if let Some(file) = self.context.open.file(ino) {
            file.staged.lock().note_shown(bytes);
        }
    }
}
