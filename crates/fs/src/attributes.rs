//! Reading and setting an inode's attributes.

use bytes::Bytes;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, Ino, Key, Kind, Part, Time};

use crate::errno::require;
use crate::limits::FILE_BYTES_MAX;
use crate::{Errno, Filesystem, Handle, OpenMode, Result, inode};

/// An inode as `stat` shows it, this mount's staged writes included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stat {
    /// Its number.
    pub ino: Ino,
    /// Its attributes. Committed bytes are unchanged for as long as `version` is, and a commit
    /// by this mount changes it too, as does a lapse.
    pub attributes: Attributes,
}

/// The attributes to change.
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "these are the fields of `Attributes`")]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub accessed: Option<SetTime>,
    pub modified: Option<SetTime>,
    /// Bits to take out of the mode, whatever the others are.
    pub cleared_mode: u16,
}

impl AttributeChanges {
    /// Whether it sets no attribute to a value of its own.
    pub fn is_empty(&self) -> bool {
        let Self { mode, uid, gid, size, accessed, modified, cleared_mode: _ } = self;
        mode.is_none()
            && uid.or(*gid).is_none()
            && size.is_none()
            && accessed.or(*modified).is_none()
    }
}

/// A time to set.
#[derive(Clone, Copy, Debug)]
pub enum SetTime {
    /// The present.
    Now,
    /// This one.
    To(Time),
}

impl Filesystem {
    /// The attributes of `ino`; ESTALE if it is gone.
    pub async fn stat(&self, ino: Ino) -> Result<Stat> {
        self.inspect(|transaction| self.stat_in(transaction, ino)).await
    }

    /// A symbolic link's target.
    pub async fn read_link(&self, ino: Ino) -> Result<Bytes> {
        self.inspect(|transaction| {
            inode::load(transaction, ino)?;
            transaction.get_bytes(&Key::new(ino, Part::Target))?.ok_or(Errno(libc::EINVAL))
        })
        .await
    }

    /// Changes attributes. A change of size through a `handle` is staged with its writes.
    pub async fn set_attributes(
        &self,
        ino: Ino,
        handle: Option<Handle>,
        mut changes: AttributeChanges,
    ) -> Result<Stat> {
        if let Some(size) = changes.size {
            match handle {
                Some(handle) => self.truncate(handle, size).await?,
                None => self.truncate_by_name(ino, size).await?,
            }
            // The truncation brings its own time, which must not be published ahead of it.
            changes.modified.take_if(|time| matches!(time, SetTime::Now));
        }
        let modified = changes.modified;
        let sets_nothing = AttributeChanges { size: None, ..changes }.is_empty();
        self.change(|transaction, now| {
            let old = inode::load(transaction, ino)?;
            let mut new = changed(&old, &changes, now);
            if sets_nothing && changes.size.is_some() && new.mode == old.mode {
                return self.stat_in(transaction, ino);
            }
            if old.kind == Kind::Directory && modified.is_some() {
                // Starts a new generation of tallies, or the old ones would override the time.
                new.version = self.host.random();
            }
            inode::store(transaction, ino, &new);
            if let (Some(file), Some(_)) = (self.open.file(ino), modified) {
                // Reading first means that nothing can fail once the staged time has been changed.
                self.stat_in(transaction, ino)?;
                transaction.confirm()?;
                file.staged.lock().set_modified(new.modified);
            }
            self.stat_in(transaction, ino)
        })
        .await
    }

    async fn truncate_by_name(&self, ino: Ino, size: u64) -> Result<()> {
        let (handle, _) = self.open(ino, OpenMode { write: true, truncate: false }).await?;
        let truncated = async {
            self.truncate(handle, size).await?;
            self.commit(handle).await
        };
        let truncated = truncated.await;
        self.open.remove(handle);
        truncated
    }

    pub(crate) fn stat_in(&self, transaction: &mut Transaction<'_>, ino: Ino) -> Result<Stat> {
        let mut attributes = inode::load(transaction, ino)?;
        if attributes.kind == Kind::Directory {
            inode::apply_tallies(transaction, ino, &mut attributes)?;
            return Ok(Stat { ino, attributes });
        }
        // The kernel's pages may hold writes that a lapse has lost.
        attributes.version ^= transaction.lapses();
        if let Some(file) = self.open.file(ino) {
            let staged = file.staged.lock();
            if !transaction.has_lapsed_since(staged.life) {
                staged.show_in(&mut attributes, self.host.wall_clock_ns());
                // Another mount's commit can push staged appends over the limit. Their own commit
                // will say so, but the kernel would give up on an inode of such a size.
                attributes.size = attributes.size.min(FILE_BYTES_MAX);
                attributes.allocated = attributes.allocated.min(FILE_BYTES_MAX);
            }
        }
        Ok(Stat { ino, attributes })
    }
}

fn changed(old: &Attributes, changes: &AttributeChanges, now: Time) -> Attributes {
    let time = |time| match time {
        SetTime::Now => now,
        SetTime::To(time) => time,
    };
    Attributes {
        mode: changes.mode.map_or(old.mode, |mode| mode & 0o7777) & !changes.cleared_mode,
        uid: changes.uid.unwrap_or(old.uid),
        gid: changes.gid.unwrap_or(old.gid),
        accessed: changes.accessed.map_or(old.accessed, time),
        modified: changes.modified.map_or(old.modified, time),
        changed: now,
        ..old.clone()
    }
}

/// Only a regular file has bytes.
pub(crate) fn require_file(attributes: &Attributes) -> Result<()> {
    require(attributes.kind != Kind::Directory, libc::EISDIR)?;
    require(attributes.kind == Kind::File, libc::EINVAL)
}
