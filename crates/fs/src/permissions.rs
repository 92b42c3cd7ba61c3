//! Asking, within a transaction, whether its caller may make the change.
//!
//! Another mount can change a mode, an owner or what a name refers to at any moment. So only a check
//! against the values that the transaction itself has read still holds when the change is made.

use tarn_coordination::Transaction;
use tarn_format::{Attributes, Entry, Ino, Key, Part};

use crate::{AttributeChanges, NewNode, RenameMode, Result, Stat, inode};

/// What the caller of a change may do. The mount is locked during each method, so none may wait.
///
/// A transaction may be run several times, and only its last run is sure to show current values.
pub trait Permissions: Sync {
    /// Fails unless `node` may be made in `directory`, and returns the mode that it may have.
    fn make(&self, directory: &Stat, node: &NewNode) -> Result<u16>;

    /// Fails unless `file` may be given another name in `directory`.
    fn link(&self, file: &Stat, directory: &Stat) -> Result<()>;

    /// Fails unless the name at `place` may be removed.
    fn remove(&self, place: &Place<'_>) -> Result<()>;

    /// Fails unless what is at `from` may be moved to `to`.
    fn rename(&self, from: &Place<'_>, to: &Place<'_>, mode: RenameMode) -> Result<()>;

    /// Fails unless `changes` may be made, and returns them less any set-id bits that must go.
    /// A change of size has been made by then, and needs no permission.
    fn set_attributes(&self, inode: &Stat, changes: AttributeChanges) -> Result<AttributeChanges>;

    /// Fails unless the extended attribute `name` may be set, or removed.
    fn change_xattr(&self, inode: &Stat, name: &[u8], is_removal: bool) -> Result<()>;

    /// Whether the caller owns `inode`, or may open it if it is a file, or search it if it is a directory.
    fn has_access(&self, inode: &Attributes) -> bool;
}

/// A name in a directory.
pub struct Place<'a> {
    /// The directory.
    pub directory: Stat,
    /// The name.
    pub name: &'a [u8],
    /// What it refers to, unless it is free.
    pub occupant: Option<Stat>,
}

impl<'a> Place<'a> {
    /// The place of the entry `key`, whose value is `entry`.
    pub(crate) fn load(
        transaction: &mut Transaction<'_>,
        key: &'a Key,
        entry: Option<Entry>,
    ) -> Result<Self> {
        let stat =
            |ino: Ino| inode::load(transaction, ino).map(|attributes| Stat { ino, attributes });
        let occupant = entry.map(|entry| entry.ino).map(stat).transpose()?;
        let attributes = inode::load_directory(transaction, key.ino())?;
        let name = if let Some(Part::Entry(name)) = key.part() { name } else { b"" };
        Ok(Self { directory: Stat { ino: key.ino(), attributes }, name, occupant })
    }
}

/// A caller who may do anything.
pub struct Trusted;

impl Permissions for Trusted {
    fn has_access(&self, _: &Attributes) -> bool {
        true
    }

    fn make(&self, _: &Stat, node: &NewNode) -> Result<u16> {
        Ok(node.mode)
    }

    fn link(&self, _: &Stat, _: &Stat) -> Result<()> {
        Ok(())
    }

    fn remove(&self, _: &Place<'_>) -> Result<()> {
        Ok(())
    }

    fn rename(&self, _: &Place<'_>, _: &Place<'_>, _: RenameMode) -> Result<()> {
        Ok(())
    }

    fn set_attributes(&self, _: &Stat, changes: AttributeChanges) -> Result<AttributeChanges> {
        Ok(changes)
    }

    fn change_xattr(&self, _: &Stat, _: &[u8], _: bool) -> Result<()> {
        Ok(())
    }
}
