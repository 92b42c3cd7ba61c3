//! LMDB on a read-only mount.
//!
//! It cannot open its lock file there, takes that to mean that nobody can write, and reads with no lock at all. A writer on
//! another mount would reuse the pages that it is reading. So it is refused while another mount has the database open.
//! Nothing can keep a later writer out, so it gets no more pages once the file has changed.

use tarn_format::{Ino, LockFamily};
use tarn_fs::{Errno, Handle, LockRequest, Result};
use tarn_linux::dentry::Dentry;

use super::{Lmdb, MAGIC};

/// `mdb_env_open` begins by reading a header. These are its lengths with 64 and with 32 bits, and where each has the magic number.
const HEADERS: [(u32, u64); 2] = [(152, 16), (92, 12)];
/// It conflicts with the lock that each of a database's users has.
const SOLE_USE: LockRequest = LockRequest {
    owner: 0,
    pid: 0,
    family: LockFamily::Range,
    exclusive: true,
    excludes_other_mounts: false,
    first: 0,
    last: 0,
};

impl Lmdb {
    /// Fails if a `read` of a file's first `length` bytes would open a database that is in use elsewhere.
    pub(crate) async fn admit_start_read(&self, handle: Handle, length: u32) -> Result<()> {
        match HEADERS.iter().find(|(header, _)| *header == length) {
            Some((_, magic)) if self.has_no_locks() => {
                Box::pin(self.admit_reader(handle, *magic)).await
            }
            _ => Ok(()),
        }
    }

    /// Fails if a reader began at another `version` of the file. All mappings share their pages, so this goes for any handle.
    pub(crate) fn admit_pages(&self, ino: Ino, version: u64) -> Result<()> {
        let outdated = || {
            self.cache.files.find(|file| {
                file.ino == ino && file.lmdb_version.get().is_some_and(|it| *it != version)
            })
        };
        if self.has_no_locks() && outdated().is_some() {
            tracing::warn!(
                "another mount has changed the LMDB database in inode {ino} under a reader"
            );
            return Err(Errno(libc::EBUSY));
        }
        Ok(())
    }

    fn has_no_locks(&self) -> bool {
        self.cache.filesystem.handles.are_read_only() && !self.cache.filesystem.never_changes
    }

    async fn admit_reader(&self, handle: Handle, magic: u64) -> Result<()> {
        let (filesystem, file) = (&self.cache.filesystem, self.cache.files.get(handle)?);
        let start = filesystem.reads.read(handle, magic, MAGIC.len() as u32).await?;
        if start.bytes != MAGIC[..] {
            return Ok(());
        }
        // With none, its users have locks of their own.
        let Some(lock_file) = self.lock_file_of(file.ino).await? else { return Ok(()) };
        if filesystem.locks.lasting_conflict(lock_file, SOLE_USE).await?.is_some() {
            return Err(Errno(libc::EBUSY));
        }
        self.admit_pages(file.ino, start.version)?;
        let _ = file.lmdb_version.set(start.version);
        self.cache.files.record(handle, &file);
        Ok(())
    }

    async fn lock_file_of(&self, ino: Ino) -> Result<Option<Ino>> {
        let nodes = &self.cache.nodes;
        let Some(Dentry { directory, name }) =
            nodes.last_path_of(ino.into()).into_iter().flatten().next()
        else {
            return Ok(None);
        };
        let usual = (name == b"data.mdb").then(|| b"lock.mdb".to_vec());
        for name in usual.into_iter().chain([[&name[..], b"-lock"].concat()]) {
            match self.cache.filesystem.names.lookup(nodes.ino(directory), &name).await {
                Err(Errno(libc::ENOENT | libc::ENAMETOOLONG)) => {}
                found => return Ok(Some(found?.ino)),
            }
        }
        Ok(None)
    }
}
