//! The [`Stamp`] of a file, and the condition that a merge puts on a rename with it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use tarn_coordination::Transaction;
use tarn_format::{Attributes, Entry, FileLock, Ino, Key, Kind, Part, Stamp};

use super::Names;
use crate::commit::Collected;
use crate::error::require;
use crate::marks::Purpose;
use crate::{Cause, Io, Result, inode, xattr};

/// SQLite locks some of these bytes of a database during a transaction, and in WAL mode for as long as it has that open.
const SQLITE_LOCKS: Range<u64> = 0x4000_0000..0x4000_0200;

impl Names {
    /// The stamp of `ino`. EAGAIN while a writer is suspended, since its appends may have no mark, and EBUSY for a database
    /// that is in use, since its commits go to another file.
    pub async fn stamp(&self, ino: Ino) -> Result<Stamp> {
        self.context.inspect(|transaction| self.stamp_in(transaction, ino)).await
    }

    /// ECANCELED unless `file` has that stamp, with the writes of every mount. It fails as [`Self::stamp`] does too.
    pub(super) fn require_stamp(
        &self,
        transaction: &mut Transaction<'_>,
        (file, stamp): (Entry, Stamp),
        collected: &mut Collected,
    ) -> Result<()> {
        require(self.stamp_in(transaction, file.ino)? == stamp, libc::ECANCELED)?;
        if file.kind != Kind::File {
            return Ok(());
        }
        require(!self.context.open.has_staged(file.ino), libc::ECANCELED)?;
        // What this brings is committed, and the transaction then runs again.
        match self.commits.collect_in(transaction, (file.ino, Purpose::Replace), collected) {
            // Writes that are lost already keep no file from going.
            Err(Io(Cause::LostWrites)) => Ok(()),
            collected => collected,
        }
    }

    fn stamp_in(&self, transaction: &mut Transaction<'_>, ino: Ino) -> Result<Stamp> {
        require(!transaction.has_absent_writers(), libc::EAGAIN)?;
        let locks: Vec<FileLock> =
            transaction.get(&Key::new(ino, Part::Locks))?.unwrap_or_default();
        let is_sqlites =
            |it: &FileLock| SQLITE_LOCKS.contains(&it.first) && transaction.is_listed(it.writer);
        require(!locks.iter().any(is_sqlites), libc::EBUSY)?;
        let Attributes { version, size, mode, uid, gid, .. } = inode::load(transaction, ino)?;
        // Without a key, whoever may not read the extended attributes could test guesses at them.
        let key = self.stamp_key.get_or_init(|| self.context.host.random());
        let mut hasher = DefaultHasher::new();
        (key, ino, version, size, mode, uid, gid, xattr::all(transaction, ino)?).hash(&mut hasher);
        Ok(Stamp(hasher.finish()))
    }
}
