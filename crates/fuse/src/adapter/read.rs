//! Reading.

use bytes::Bytes;
use tarn_fs::{Handle, Result};

use super::Adapter;

/// A READ request.
pub(crate) struct Read {
    pub(crate) offset: u64,
    pub(crate) length: u32,
    /// It goes straight to its caller. The others fill the pages of a mapping.
    pub(crate) is_direct: bool,
}

impl Adapter {
    pub(crate) async fn read(&self, handle: Handle, read: Read) -> Result<Bytes> {
        let Read { offset, length, is_direct } = read;
        let ino = self.file(handle)?.ino;
        if is_direct {
            // A mapping must not go on showing less than a `read` has.
            if self.nodes.may_be_mapped(ino) {
                self.drop_old_pages(&self.filesystem.stat(ino).await?).await;
            }
            return self.filesystem.read(handle, offset, length).await;
        }
        let _holding = self.notifier.holding(ino);
        self.nodes.note_pages_made(ino);
        let bytes = self.filesystem.read(handle, offset, length).await?;
        if bytes.len() < length as usize {
            self.nodes.copy(ino, |copy| copy.note_short_page(offset + bytes.len() as u64));
        }
        Ok(bytes)
    }
}
