//! What a table says of an inode, and of a name.

/// The attributes that `stat` shows.
#[expect(missing_docs, reason = "they are those of `struct stat`")]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Stat {
    pub mode: u32,
    pub links: u32,
    pub uid: u32,
    pub gid: u32,
    pub device: u32,
    pub block_bytes: u32,
    pub size: u64,
    pub blocks: u64,
    /// The seconds and nanoseconds of the last access, modification and change.
    pub times: [[i64; 2]; 3],
}

/// What is known of an inode. By default that is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Inode {
    /// Which of the constants below hold.
    pub facts: u64,
    /// Only the names of this edition count, so raising it voids all that are in a directory.
    pub edition: u64,
    /// The directory that a directory is in.
    pub parent: u64,
    /// Its attributes, as far as `facts` vouches for them.
    pub stat: Stat,
}

impl Inode {
    /// All of `stat` is true.
    pub const WHOLE: u64 = 1;
    /// It is a directory that the table's readers may search. Its mode and its parent are true.
    pub const SEARCHABLE: u64 = 2;
    /// They may list it.
    pub const READABLE: u64 = 4;
    /// A name that has no record of this edition is absent.
    pub const LISTED: u64 = 8;

    /// Whether `fact` holds.
    pub fn is(&self, fact: u64) -> bool {
        self.facts & fact != 0
    }
}

/// What is known of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct Name {
    /// See [`Inode::edition`].
    pub edition: u64,
    /// What it names.
    pub ino: u64,
    /// The type bits of that inode's mode, or one of the constants below.
    pub kind: u64,
}

impl Name {
    /// It may name anything, or nothing.
    pub const UNKNOWN: u64 = 0;
    /// It names nothing.
    pub const ABSENT: u64 = 1;
}

/// The value of a record.
///
/// # Safety
///
/// It must consist of whole, aligned words, with no padding, of which any values are valid.
pub(crate) unsafe trait Value: Copy {
    const WORDS: usize = size_of::<Self>() / 8;

    fn zeroed() -> Self {
        // SAFETY: see the trait.
        unsafe { core::mem::zeroed() }
    }

    fn words(&mut self) -> &mut [u64] {
        // SAFETY: see the trait.
        unsafe { core::slice::from_raw_parts_mut(core::ptr::from_mut(self).cast(), Self::WORDS) }
    }
}

// SAFETY: its fields are integers, and the narrow ones come in pairs.
unsafe impl Value for Inode {}
// SAFETY: its fields are words.
unsafe impl Value for Name {}
