//! Changing a file's bytes.

use bytes::Bytes;
use fuser::{FallocateFlags, WriteFlags};
use tarn_fs::{Errno, Handle, Position, Result};

use super::Adapter;
use crate::threads::Thread;
use crate::write_calls::Piece;

/// A WRITE request.
pub(crate) struct Write {
    pub(crate) thread: Thread,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) flags: WriteFlags,
    /// The descriptor's `O_` flags.
    pub(crate) open_flags: i32,
}

impl Adapter {
    /// Returns how much was written, which is all of it.
    pub(crate) async fn write(&self, handle: Handle, write: Write) -> Result<u32> {
        let Write { thread, offset, data, flags, open_flags } = write;
        let (file, length) = (self.file(handle)?, data.len() as u32);
        let _holding = self.notifier.holding(file.ino);
        let make_room = self.filesystem.commit_if_crowded(handle);
        if flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            // Pages of a shared mapping, which belong to no call.
            file.write_calls.if_idle(make_room).await?;
            return self
                .filesystem
                .write(handle, Position::At(offset), data)
                .await
                .map(|()| length);
        }
        let end = offset + u64::from(length);
        let turn =
            file.write_calls.admit(Piece { thread, handle, start: offset, end }, make_room).await?;
        if flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) && self.nodes.is_set_id(file.ino) {
            self.drop_privileges(file.ino).await?;
        }
        // The kernel's idea of the end is only as new as its last look.
        let appends = open_flags & libc::O_APPEND != 0;
        let position = if appends { Position::End } else { Position::At(offset) };
        self.filesystem.write(handle, position, data).await?;
        self.nodes.sizes(file.ino, |sizes| sizes.note_written_to(end));
        drop(turn);
        // `RWF_DSYNC`, which the kernel honours only for writes through its cache.
        if file.access.is_direct && open_flags & libc::O_DSYNC != 0 {
            self.sync(handle).await?;
        }
        Ok(length)
    }

    pub(crate) async fn allocate(
        &self,
        handle: Handle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
    ) -> Result<()> {
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        if !(zeroing | FallocateFlags::FALLOC_FL_KEEP_SIZE).contains(mode) {
            return Err(Errno(libc::EOPNOTSUPP));
        }
        // The turn keeps a commit from falling between the two halves.
        let file = self.file(handle)?;
        let _turn = file.write_calls.while_locked().await;
        if mode.intersects(zeroing) {
            self.filesystem.punch_hole(handle, offset, length).await?;
        }
        if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) {
            self.filesystem.grow(handle, offset + length).await?;
            self.nodes.sizes(file.ino, |sizes| sizes.note_written_to(offset + length));
        }
        self.cache.changed_here(file.ino);
        Ok(())
    }
}
