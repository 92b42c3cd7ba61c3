//! Reading names and attributes for a [`Replica`], which is told before any of them changes.

use std::sync::Arc;

use tarn_coordination::{Party, Peek, Replica};
use tarn_format::{Attributes, Entry, Ino, Key, Kind, Part};
use tarn_host::Moment;

use super::Inodes;
use crate::error::require;
use crate::names::list_in;
use crate::open::OpenFiles;
use crate::{Listed, Result, Stat, inode, marks};

/// What can be read without any wait. For anything else, its methods give `None`.
pub struct AtHand<'a> {
    peek: Peek<'a>,
    open: &'a OpenFiles,
}

impl Inodes {
    /// From now on `replica` is kept true. There is one at a time.
    pub fn keep_replica(&self, replica: Arc<dyn Replica>) {
        self.context.mount.keep_replica(replica);
    }

    /// Lets `fill` copy what `party` may know into the replica, whose other methods must wait for it.
    pub fn fill_replica(&self, party: Party, fill: impl FnOnce(AtHand<'_>)) {
        if self.context.mount.has_revived() {
            self.context.update_losses();
        }
        self.context.mount.peek(party, |peek| fill(AtHand { peek, open: &self.context.open }));
    }

    /// When the read lease ends, if anybody may be shown `stat` until the replica is told otherwise.
    pub fn lease_on(&self, Stat { ino, attributes }: &Stat) -> Option<Moment> {
        let open = &self.context.open;
        let is_plain = attributes.kind == Kind::Directory
            || !open.may_be_written(*ino) && !open.losses.is_incomplete(*ino);
        self.for_anybody(|mut at_hand| {
            let found = is_plain.then(|| at_hand.committed(*ino))??;
            // That of a `stat` also counts this mount's losses.
            let version = attributes.version;
            (Attributes { version, ..found } == *attributes).then(|| at_hand.valid_until())
        })
    }

    /// Whether anybody may be shown `ino`, or nothing, at `name` in `directory`, until the replica is told otherwise.
    pub fn has_lease_on_name(&self, directory: Ino, name: &[u8], ino: Option<Ino>) -> bool {
        let found = self.for_anybody(|mut at_hand| at_hand.entry(directory, name));
        found.is_some_and(|entry| entry.map(|it| it.ino) == ino)
    }

    /// Whether it is known at once that no mount is writing to `file`, and that it lacks no writes.
    pub fn is_at_rest(&self, file: Ino) -> bool {
        let (open, mut marks) = (&self.context.open, None);
        self.fill_replica(Party::Mount, |mut at_hand| {
            marks = at_hand.peek.read(|transaction| marks::load(transaction, file));
        });
        marks.is_some_and(|it| it.is_empty())
            && !open.may_be_written(file)
            && !open.losses.is_incomplete(file)
    }

    fn for_anybody<T>(&self, read: impl FnOnce(AtHand<'_>) -> Option<T>) -> Option<T> {
        let mut found = None;
        self.fill_replica(Party::Outsider(None), |mut at_hand| {
            // The request that this is for has read them too.
            at_hand.begin_guessing();
            found = read(at_hand);
        });
        found
    }
}

impl AtHand<'_> {
    /// Until when the replica may be believed.
    pub fn valid_until(&self) -> Moment {
        self.peek.valid_until
    }

    /// Says that nobody has asked for what is read from now on, so its leases are not worth keeping from other mounts.
    pub fn begin_guessing(&mut self) {
        self.peek.is_use = false;
    }

    /// The attributes of a directory that has not been removed, but for its times and its link count.
    pub fn directory(&mut self, ino: Ino) -> Option<Attributes> {
        self.peek.read(|transaction| inode::load_directory(transaction, ino))
    }

    /// What `stat` shows of `ino`, unless it is an open file. Writes to one change no key, and a real `stat` of
    /// one also brings the kernel's copy up to date. Nor may one that lacks writes be shown to whoever made them.
    pub fn stat(&mut self, ino: Ino) -> Option<Attributes> {
        self.committed(ino).filter(|it| {
            it.kind == Kind::Directory
                || self.open.file(ino).is_none() && !self.open.losses.is_incomplete(ino)
        })
    }

    fn committed(&mut self, ino: Ino) -> Option<Attributes> {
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
