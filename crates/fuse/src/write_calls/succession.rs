//! Leaving to an heir a call that has been saved at its first piece.
//!
//! If a later piece failed, the call would return a short count, and its program would append the rest again. The kernel
//! does not say when it has had the last reply, so the record stays until the file's next such call.

use minicbor::{Decode, Encode};
use tarn_estate::{Entry, Estate, Id, Section};
use tarn_fs::Handle;
use tarn_linux::threads::Thread;

use super::WriteCalls;
use super::piece::Piece;
use super::saved::Saved;

#[derive(Clone, Copy, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct SavedCall {
    #[n(0)] thread: u32,
    #[n(1)] calls_before: u64,
    #[n(2)] start: u64,
    #[n(3)] end: u64,
    #[n(4)] is_whole: bool,
}

/// What the estate has of one file.
#[derive(Default)]
pub(super) struct Recorded {
    _entry: Entry,
    inherited: Option<(Handle, SavedCall)>,
}

impl SavedCall {
    /// Whether the piece that `writer` sends for `offset`, through the same handle, is one of this call's.
    pub(crate) fn includes(&self, writer: Thread, offset: u64) -> bool {
        writer == Thread(self.thread)
            && (self.start..=self.end).contains(&offset)
            && writer.finished_writes() == Some(self.calls_before)
    }
}

impl WriteCalls {
    /// Call this before the first piece is answered.
    pub(super) fn record(&self, &Saved { piece, end, is_whole, calls_before }: &Saved) {
        let (Thread(thread), start) = (piece.writer.thread, piece.bytes().start);
        let call = || SavedCall { thread, calls_before, start, end, is_whole };
        let mut recorded = self.recorded.lock();
        // The last call's entry may have the same id, so it goes first.
        *recorded = Recorded::default();
        let _entry = self.estate().hold(Section::SavedCall, Id(self.ino.0, piece.handle.0), call);
        *recorded = Recorded { _entry, inherited: None };
    }

    pub(crate) fn inherit(&self, handle: Handle, call: SavedCall) {
        let _entry = self.estate().adopt(Section::SavedCall, Id(self.ino.0, handle.0));
        *self.recorded.lock() = Recorded { _entry, inherited: Some((handle, call)) };
    }

    /// The call that a predecessor has saved, if the piece that `writer` sends for `offset` is one of it.
    pub(crate) fn inherited_call(
        &self,
        handle: Handle,
        writer: Thread,
        offset: u64,
    ) -> Option<SavedCall> {
        let (through, call) = self.recorded.lock().inherited?;
        (through == handle && call.includes(writer, offset)).then_some(call)
    }

    pub(super) fn saved_by_predecessor(&self, piece: Piece) -> Option<Saved> {
        let SavedCall { end, is_whole, calls_before, .. } =
            self.inherited_call(piece.handle, piece.writer.thread, piece.bytes().start)?;
        Some(Saved { piece: piece.start(), end, is_whole, calls_before })
    }

    fn estate(&self) -> &Estate {
        self.oversight.filesystem.succession.estate()
    }
}
