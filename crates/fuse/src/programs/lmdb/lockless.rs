//! LMDB on a read-only mount.
//!
//! It cannot open its lock file there, takes that to mean that nobody can write, and reads with no lock at all. A writer on
//! another mount would reuse the pages that it is reading. So it is refused while another mount has the database open,
//! and its mount posts a sign that has later writers refused. That takes keys that may write, and a daemon of f13bc70f
//! ignores it, so the reader also gets no more pages once the file has changed.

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
            Some((_, magic)) => Box::pin(self.admit_writer(handle, *magic)).await,
            None => Ok(()),
        }
    }

    /// Lets writers in again after the reader that had `handle`. Returns false if an outage has kept it from that.
    pub(crate) async fn note_reader_gone(&self, handle: Handle, ino: Ino) -> bool {
        let filesystem = &self.cache.filesystem;
        filesystem.locks.remove_sign(ino, handle).await.is_ok() || !filesystem.is_in_outage()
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
        let (locks, file) = (&self.cache.filesystem.locks, self.cache.files.get(handle)?);
        let Some(version) = self.version_of_database(handle, magic).await? else { return Ok(()) };
        // With none, its users have locks of their own.
        let Some(lock_file) = self.lock_file_of(file.ino).await? else { return Ok(()) };
        let require_unused = async || match locks.lasting_conflict(lock_file, SOLE_USE).await? {
            Some(_) => Err(Errno(libc::EBUSY)),
            None => Ok(()),
        };
        // The sign of a reader that is refused would turn that mount's next writer away.
        require_unused().await?;
        self.admit_pages(file.ino, version)?;
        // An heir knows by this that there may be a sign to remove.
        let _ = file.lmdb_version.set(version);
        self.cache.files.record(handle, &file);
        if locks.post_sign(file.ino, handle).await.is_ok() {
            // A writer takes its lock before it looks for a sign, so one of the two sees the other.
            require_unused().await?;
        }
        let version = self.version_of_database(handle, magic).await?;
        self.admit_pages(file.ino, version.ok_or(Errno(libc::EBUSY))?)
    }

    async fn admit_writer(&self, handle: Handle, magic: u64) -> Result<()> {
        let file = self.cache.files.get(handle)?;
        let is_refused = file.access.writes
            && self.version_of_database(handle, magic).await?.is_some()
            && self.cache.filesystem.locks.has_sign(file.ino, handle).await?;
        if is_refused { Err(Errno(libc::EBUSY)) } else { Ok(()) }
    }

    /// `None` unless the file has the magic number at `magic`.
    async fn version_of_database(&self, handle: Handle, magic: u64) -> Result<Option<u64>> {
        let start = self.cache.filesystem.reads.read(handle, magic, MAGIC.len() as u32).await?;
        Ok((start.bytes == MAGIC[..]).then_some(start.version))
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
