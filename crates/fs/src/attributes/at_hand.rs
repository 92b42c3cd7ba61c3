//! Reading names and attributes for a [`Replica`], which is told before any of them changes.

use std::sync::Arc;

use tarn_coordination::{Party, Peek, Replica};
use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part};
use tarn_host::Moment;

use super::Inodes;
use crate::error::require;
use crate::names::list_in;
use crate::open::OpenFiles;
use crate::{Listed, Result, inode};

/// What can be read without any wait. For anything else, its methods give `None`.
pub struct AtHand<'a, 'b> {
    peek: &'a mut Peek<'b>,
    open: &'a OpenFiles,
}

impl Inodes {
    /// From now on `replica` is kept true. There is one at a time.
    pub fn keep_replica(&self, replica: Arc<dyn Replica>) {
        self.context.mount.keep_replica(replica);
    }

    /// Lets `fill` copy what `party` may know into the replica. It is called again after it has [lacked a block](AtHand::lacks_block).
    pub async fn fill_replica(&self, party: Party, mut fill: impl FnMut(AtHand<'_, '_>)) {
        let context = &self.context;
        if context.mount.has_revived() {
            context.update_losses();
        }
        context.mount.peek(party, |peek| fill(AtHand { peek, open: &context.open })).await;
    }
}

impl AtHand<'_, '_> {
    /// Whether something that was asked for has lacked only a block of the index.
    pub fn lacks_block(&self) -> bool {
        self.peek.lacks_block()
    }

    /// Until when the replica may be believed.
    pub fn valid_until(&self) -> Moment {
        self.peek.valid_until
    }

    /// Nobody has asked for what `read` reads, so no block is loaded for it, and its leases are not worth keeping from other mounts.
    pub fn guess<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        self.peek.is_use = false;
        let found = read(self);
        self.peek.is_use = true;
        found
    }

    /// The attributes of a directory that has not been removed, but for its times and its link count.
    pub fn directory(&mut self, ino: Ino) -> Option<Attributes> {
        self.peek.read(|transaction| inode::load_directory(transaction, ino))
    }

    /// Whether the replica may show the attributes of `file`, which must not be open. Writes to one change no key, and a real `stat` of
    /// one also brings the kernel's copy up to date. Nor may one that lacks writes be shown to whoever made them.
    ///
    /// A file can be opened during a fill, so the replica's other methods must wait from this call until the copy is made.
    pub fn is_plain(&self, file: Ino) -> bool {
        self.open.file(file).is_none() && !self.open.losses.is_incomplete(file)
    }

    /// What `stat` shows of `ino`, if that is a directory or [plain](Self::is_plain).
    pub fn stat(&mut self, ino: Ino) -> Option<Attributes> {
        let mut attributes = self.peek.read(|transaction| inode::load(transaction, ino))?;
        if attributes.kind != Kind::Directory {
            return Some(attributes);
        }
        self.peek.read(|transaction| {
            // A directory's times take no lease, but they travel in the same batches as its names.
            transaction.scan(&Key::family(ino, Part::Entry(b"")), 0)?;
            inode::apply_tallies(transaction, ino, &mut attributes)
        })?;
        Some(attributes)
    }

    /// What `name` refers to in `directory`, if anything.
    pub fn entry(&mut self, directory: Ino, name: &[u8]) -> Option<Option<Entry>> {
        let key = inode::entry_key(directory, name).ok()?;
        self.peek.read(|transaction| transaction.get(&key))
    }

    /// The first `limit` names in `directory`.
    pub fn list(&mut self, directory: Ino, limit: usize) -> Option<Vec<Listed>> {
        let names = Key::family(directory, Part::Entry(b""));
        self.peek.read(|transaction| -> Result<_> {
            require(transaction.has_lease_on(&names), libc::EAGAIN)?;
            list_in(transaction, &names, limit)
        })
    }
}
