//! Reading.

use std::time::Duration;

use bytes::Bytes;
use rustix::param::page_size;
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result};
use tokio::time::timeout;

use super::Adapter;
use crate::own_calls::Target;

const REFRESH_PATIENCE: Duration = Duration::from_millis(2);

/// A READ request.
pub(crate) struct Read {
    pub(crate) offset: u64,
    pub(crate) length: u32,
    /// It goes straight to its caller. The others fill pages, for a mapping or a `splice`.
    pub(crate) is_direct: bool,
}

impl Adapter {
    pub(crate) async fn read(&'static self, handle: Handle, read: Read) -> Result<Bytes> {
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
        if bytes.len().next_multiple_of(page_size()) < length as usize {
            return Err(self.refuse_pages_past_the_end(ino).await);
        }
        Ok(bytes)
    }

    /// The file has shrunk. The kernel would fill such pages with zeros, and might keep its old size.
    /// After an error it asks for them one by one, and then gives a mapping SIGBUS.
    async fn refuse_pages_past_the_end(&'static self, ino: Ino) -> Errno {
        // That call ends only after our reply, since a smaller size makes it wait for these pages.
        let refresh = self.own_calls.refresh_attributes(Target::File(ino));
        let _ = timeout(REFRESH_PATIENCE, refresh).await;
        // A `sendfile` that is tried again finds the new end.
        Errno(libc::EINTR)
    }
}
