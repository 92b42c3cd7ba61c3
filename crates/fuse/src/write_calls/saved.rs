//! A call that has been saved before the kernel has sent all its pieces.

use super::piece::Piece;

#[derive(Clone, Copy)]
pub(super) struct Saved {
    /// The last piece that the kernel has sent.
    pub(super) piece: Piece,
    /// Where the saved bytes end.
    pub(super) end: u64,
    /// The call has no others.
    pub(super) is_whole: bool,
    /// Its descriptor's position for as long as it lasts.
    position: Option<u64>,
}

impl Saved {
    /// Its caller must be waiting for our reply to `piece`.
    pub(super) fn new(piece: Piece, end: u64, is_whole: bool) -> Self {
        Self { piece, end, is_whole, position: piece.intent.position(piece.writer.thread) }
    }

    /// The call once `piece` has been sent, if that is its next. A call that meets a bad address returns
    /// without a word to us, and the one after it may have the same arguments.
    pub(super) fn continued_by(self, piece: Piece) -> Option<Self> {
        let sent = self.piece.bytes().end;
        let has_returned = || {
            self.position.is_some_and(|position| position != sent)
                && self.piece.intent.position(piece.writer.thread) == Some(sent)
        };
        (piece.may_continue(&self.piece) && !has_returned()).then_some(Self { piece, ..self })
    }

    /// `None` if the kernel will send no further piece. A short count ends a call.
    pub(super) fn if_awaited(self) -> Option<Self> {
        let sent = self.piece.bytes().end;
        (sent < self.end || sent == self.end && !self.is_whole).then_some(self)
    }
}
