//! The marks that make directories rebuildable.
//!
//! They are all kept as extended attributes of the root, under names that no program can use. So they
//! can be listed without a search, and one lease tells a mount that there are none.

use crate::{Ino, Key, KeyRange, Part};

const PREFIX: &[u8] = b"system.tarn.rebuildable.";

/// A name whose directory is rebuildable. Its value (`u64`) is the user whose directory that must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RebuildableMark<'a> {
    /// The directory that has the name.
    pub parent: Ino,
    /// The name, which need not exist.
    pub name: &'a [u8],
}

impl<'a> RebuildableMark<'a> {
    /// The mark that an extended attribute of this name is, if any.
    pub fn from_xattr(name: &'a [u8]) -> Option<Self> {
        let (parent, rest) = name.strip_prefix(PREFIX)?.split_at_checked(16)?;
        let parent = Ino(u64::from_str_radix(str::from_utf8(parent).ok()?, 16).ok()?);
        Some(Self { parent, name: rest.strip_prefix(b"/")? })
    }

    /// The mark that is stored under `key`, if any.
    pub fn from_key(key: &'a Key) -> Option<Self> {
        match key.part()? {
            Part::Xattr(name) if key.ino() == Ino::ROOT => Self::from_xattr(name),
            _ => None,
        }
    }

    /// Where it is stored.
    pub fn key(self) -> Key {
        key_of(&[format!("{:016x}/", self.parent.0).as_bytes(), self.name].concat())
    }

    /// The key of the directory entry that it marks.
    pub fn entry(self) -> Key {
        Key::new(self.parent, Part::Entry(self.name))
    }

    /// The keys of every mark.
    pub fn all() -> KeyRange {
        key_of(b"0")..key_of(b"g")
    }

    /// The keys of the marks on the names in `parent`.
    pub fn all_in(parent: Ino) -> KeyRange {
        // The digit zero is the byte after the slash.
        Self { parent, name: b"" }.key()..key_of(format!("{:016x}0", parent.0).as_bytes())
    }
}

fn key_of(suffix: &[u8]) -> Key {
    Key::new(Ino::ROOT, Part::Xattr(&[PREFIX, suffix].concat()))
}
