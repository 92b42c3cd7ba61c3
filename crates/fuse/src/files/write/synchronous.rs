//! A direct, synchronous call of several pieces.
//!
//! To commit each piece would let a crash tear the call. To commit at the last could be too late, since
//! the kernel returns the earlier pieces' count if that one fails. So the rest of the call is fetched from
//! its caller's memory, and all of it is saved before the first piece is answered.

use bytes::Bytes;
use tarn_fs::{Handle, Result};

use super::meaning::Meaning;
use super::{Write, Writes};
use crate::open_files::OpenFile;

impl Writes {
    /// Saves the call that begins with `first`, or as much of it as can be fetched and staged.
    pub(super) async fn save_call(
        &self,
        (handle, file): (Handle, &OpenFile),
        first: Write,
        meaning: Meaning,
        calls_before: u64,
    ) -> Result<u32> {
        let piece = meaning.piece;
        let template = Write { data: Bytes::new().into(), ..first };
        let length = self.write_piece((handle, file), first, meaning).await?;
        let (mut end, mut is_whole) = (piece.bytes().end, !piece.may_have_sequel());
        while let Some(data) = file.write_calls.fetch_sequel().await {
            let next = Write { offset: end, data: data.into(), ..template };
            let meaning = self.meaning_of((handle, file), &next, true).await;
            let piece = meaning.piece;
            if self.write_piece((handle, file), next, meaning).await.is_err() {
                break;
            }
            (end, is_whole) = (piece.bytes().end, !piece.may_have_sequel());
        }
        self.save_change((handle, file), template.caller).await?;
        file.write_calls.note_saved(piece, calls_before, end, is_whole);
        Ok(length)
    }
}
