//! Telling an `ftruncate` from the kernel's own truncation after a failed write.
//!
//! If an asynchronous write beyond the end of a file fails, the kernel truncates the file to the size
//! that it knows, in case part of that write was done. None was. But other mounts may have added to
//! the file since the kernel learnt that size, and the request looks just like an `ftruncate`.

use tarn_fs::{Errno, Handle, Result};
use tarn_linux::threads::Thread;

use super::InodeAttributes;

impl InodeAttributes {
    /// The size to set, if any, when the kernel asks for `size` through `handle`.
    pub(super) async fn size_meant(
        &self,
        thread: Thread,
        handle: Handle,
        size: u64,
    ) -> Result<Option<u64>> {
        let file = self.files.get(handle)?;
        let ino = file.ino;
        if !self.nodes.copy(ino, |copy| copy.may_have_ended_at(size, file.opened_after)) {
            return Ok(Some(size));
        }
        let call = thread.waiting_call().await;
        if call.is_some_and(|call| call.truncates_descriptor()) {
            return Ok(Some(size));
        }
        if self.filesystem.inodes.stat(ino).await?.attributes.size == size {
            // An `ftruncate` would change only the times, as does this.
            return self.filesystem.writes.grow(handle, 0).await.map(|()| None);
        }
        // The kernel ignores this error. A program can try again, and is believed once the kernel
        // has the true size, which it can take only after our reply.
        drop(self.cache.mirror.start_catching_up(ino, Some(thread)));
        Err(Errno(libc::EINTR))
    }
}
