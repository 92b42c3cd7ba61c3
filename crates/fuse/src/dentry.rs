//! How the kernel refers to inodes and to names.

use tarn_format::Ino;

/// The kernel's number for one of its inodes. That is a file's own number, but a directory may have
/// several nodes (see `nodes/directories.rs`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct NodeId(pub(crate) u64);

/// A name in a directory.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Dentry {
    pub(crate) directory: NodeId,
    pub(crate) name: Vec<u8>,
}

impl NodeId {
    pub(crate) const ROOT: Self = Self(Ino::ROOT.0);
}

/// The node of a file, or the first node of a directory.
impl From<Ino> for NodeId {
    fn from(Ino(number): Ino) -> Self {
        Self(number)
    }
}
