//! What one mount asks another, through the steward, about the writes that no recall reaches.

use minicbor::{Decode, Encode};
use tarn_format::{Ino, WriterId};

/// Asks `holder` to commit what it has written to a file.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Question {
    #[n(0)] pub(crate) asker: WriterId,
    #[n(1)] pub(crate) holder: WriterId,
    #[n(2)] pub(crate) ino: Ino,
    #[n(3)] pub(crate) number: u64,
    /// If set, it is to make all its batches durable instead. A holder or a steward of release 0.2.0 drops this, so
    /// only an answer that still has it says that this has been done.
    #[n(4)] pub(crate) is_for_all: Option<bool>,
}
