//! How the kernel refers to inodes and to names.

/// The kernel's number for one of its inodes. That is a file's own number, but a directory may have
/// several nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u64);

/// A name in a directory.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Dentry {
    /// The node that holds the name.
    pub directory: NodeId,
    /// One component of a path.
    pub name: Vec<u8>,
}

impl NodeId {
    /// The mount's root.
    pub const ROOT: Self = Self(fuse_abi::linux::FUSE_ROOT_ID);
}

/// An inode's number gives the node of a file, or the first node of a directory.
impl<Number: Into<u64>> From<Number> for NodeId {
    fn from(number: Number) -> Self {
        Self(number.into())
    }
}
