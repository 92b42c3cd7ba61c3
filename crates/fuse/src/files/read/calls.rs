//! Has each `read()` call show one commit.
//!
//! The kernel splits a large call into pieces, as it does a `write()`, and another mount's commit can
//! fall between two. So the file's layout is kept from a call's first piece to its last. Only the calling
//! thread shows which those are, and a new call must not be given an old layout.

use std::collections::HashMap;
use std::ops::Range;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::Layout;
use tarn_linux::threads::{Buffers, Looks, Thread};

use crate::write_calls::is_short_piece;

/// The calls that have more pieces to send. One that fails stays until its thread reads again, or has ended.
#[derive(Default)]
pub(crate) struct ReadCalls(Mutex<HashMap<Thread, ReadCall>>);

pub(crate) struct ReadCall {
    pub(crate) bytes: Range<u64>,
    pub(crate) layout: Layout,
}

impl ReadCalls {
    /// Call it for every piece, before anything can fail.
    pub(crate) fn take(&self, thread: Thread) -> Option<ReadCall> {
        self.0.lock().remove(&thread)
    }

    pub(crate) fn keep(&self, thread: Thread, call: ReadCall) {
        self.0.lock().insert(thread, call);
    }

    /// Frees the layouts of calls whose threads were killed.
    pub(crate) fn forget_ended(&self) {
        self.0.lock().retain(|thread, _| !thread.is_gone());
    }
}

/// Whether a piece of this length can be followed by another, whatever its call.
pub(crate) fn may_have_sequel(length: usize) -> bool {
    !is_short_piece(length, usize::MAX)
}

/// All the bytes of `ino` that `thread`'s call asks for, unless it cannot be seen. This may also give
/// nothing for a call's only piece, which it tells by its `length`, but never if that `may_continue` a call.
pub(crate) async fn bytes_asked(
    looks: &Looks,
    thread: Thread,
    ino: Ino,
    length: usize,
    may_continue: bool,
) -> Option<Range<u64>> {
    let is_only_piece = match thread.waiting_call().await?.read_buffers()? {
        Buffers::One { length: asked, .. } => asked == length as u64,
        buffers => !may_continue && is_short_piece(length, buffers.count()),
    };
    if is_only_piece {
        return None;
    }
    let call = looks.at(thread, move || thread.reading(ino.0)).await?;
    let asked = call.buffers.iter().map(|it| it.end - it.start).fold(0, u64::saturating_add);
    Some(call.offset..call.offset.saturating_add(asked))
}
