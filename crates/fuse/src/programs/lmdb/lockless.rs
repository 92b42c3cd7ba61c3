//! LMDB on a read-only mount, or through a read-only bind mount.
//!
//! It cannot open its lock file there, takes that to mean that nobody can write, and reads with no lock at all. A writer
//! would reuse the pages that it is reading. So it is refused, unless the mount is of a snapshot or a point.

use tarn_fs::{Errno, Handle, Result};
use tarn_linux::threads::Thread;

use super::{Lmdb, MAGIC};

/// `mdb_env_open` begins by reading a header. These are its lengths with 64 and with 32 bits, and where each has the magic number.
const HEADERS: [(u32, u64); 2] = [(152, 16), (92, 12)];

impl Lmdb {
    /// Fails if `caller`'s `read` of a file's first `length` bytes would open a database with no lock.
    pub(crate) async fn admit_start_read(
        &self,
        handle: Handle,
        caller: Thread,
        length: u32,
    ) -> Result<()> {
        match HEADERS.iter().find(|(header, _)| *header == length) {
            Some((_, magic)) => Box::pin(self.admit_header_read(handle, caller, *magic)).await,
            None => Ok(()),
        }
    }

    async fn admit_header_read(&self, handle: Handle, caller: Thread, magic: u64) -> Result<()> {
        let (filesystem, file) = (&self.cache.filesystem, self.cache.files.get(handle)?);
        if filesystem.never_changes
            || file.access.writes
            || filesystem.reads.read(handle, magic, MAGIC.len() as u32).await?.bytes != MAGIC[..]
        {
            return Ok(());
        }
        let ino = file.ino;
        let look = move || caller.has_open_through_read_only_mount(ino.0);
        if !filesystem.handles.are_read_only()
            && self.cache.oversight.looks.at(caller, look).await == Some(false)
        {
            return Ok(());
        }
        tracing::warn!(
            "refusing the LMDB database in inode {ino} to a reader that can take no lock; \
             give it a writable mount, or mount a snapshot"
        );
        Err(Errno(libc::EBUSY))
    }
}
