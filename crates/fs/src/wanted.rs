//! What a caller can ask for: new attributes, a new inode, or a kind of rename.

use tarn_format::{Attributes, Kind, Time};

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

    /// Whether it may let anybody do more with a file that has `old` attributes.
    pub(crate) fn grants(&self, old: &Attributes) -> bool {
        self.mode.is_some_and(|mode| mode & 0o7777 & !old.mode != 0)
            || self.uid.is_some_and(|uid| uid != old.uid)
            || self.gid.is_some_and(|gid| gid != old.gid)
    }

    /// Whether it gives a modification time other than the present.
    pub(crate) fn sets_time(&self) -> bool {
        matches!(self.modified, Some(SetTime::To(_)))
    }

    /// Whether all that it does to a file with `old` attributes is to take permissions away.
    pub(crate) fn only_restricts(&self, old: &Attributes) -> bool {
        self.mode.is_some_and(|mode| mode & 0o7777 & !old.mode == 0)
            && Self { mode: None, ..*self }.is_empty()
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

/// An inode to create.
#[derive(Clone, Debug)]
pub struct NewNode {
    /// Its type.
    pub kind: Kind,
    /// Its mode, with the umask applied.
    pub mode: u16,
    /// Its owner.
    pub uid: u32,
    /// Its group, unless the directory is set-group-id.
    pub gid: u32,
    /// A device's number.
    pub device: u32,
    /// A symbolic link's target.
    pub target: Vec<u8>,
}

/// What a rename does about a name that is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RenameMode {
    /// Replace it.
    Replace,
    /// Fail.
    NoReplace,
    /// Swap the two.
    Exchange,
}
