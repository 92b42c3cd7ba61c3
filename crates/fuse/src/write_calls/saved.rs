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
    /// How many calls its thread had finished before it.
    pub(super) calls_before: u64,
}

impl Saved {
    /// Whether `piece` is the call's next, if that can be seen. A call that meets a bad address returns
    /// without a word to us, and the one after it may have the same arguments.
    pub(super) fn is_continued_by(&self, piece: Piece) -> Option<bool> {
        Some(
            piece.may_continue(&self.piece)
                && piece.writer.thread.finished_writes()? == self.calls_before,
        )
    }

    /// `None` if the kernel will send no further piece. A short count ends a call.
    pub(super) fn if_awaited(self) -> Option<Self> {
        let sent = self.piece.bytes().end;
        (sent < self.end || sent == self.end && !self.is_whole).then_some(self)
    }
}
