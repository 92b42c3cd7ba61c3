//! What one mount asks another, through the steward, about the writes that no recall reaches.

use minicbor::{Decode, Encode};
use tarn_format::{Ino, WriterId};

/// Asks `holder` to commit what it has written to a file, or with no `ino`, to make all its batches durable.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Question {
    #[n(0)] pub(crate) asker: WriterId,
    #[n(1)] pub(crate) holder: WriterId,
    #[n(2)] pub(crate) ino: Option<Ino>,
    #[n(3)] pub(crate) number: u64,
}
