//! Getting a descriptor of an inode, from any other descriptor in the mount.
//!
//! An inode is opened by its node id, which takes no lock but needs privilege. Without that, a file is
//! opened under a made-up name that is too long to be a real one, and our reply to that lookup is the
//! file. The kernel allows a directory only one name, so it is opened by the path at which the kernel
//! has it.

use std::iter::successors;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

use rustix::fs::{Mode, OFlags, ResolveFlags, openat, openat2};

use crate::dentry::{Dentry, NodeId};

/// The length of a made-up name.
pub const NAME_BYTES: usize = 256;
/// The type of the kernel's file handles for FUSE, which hold a node id and a generation.
const FILEID_INO64_GEN: u32 = 0x81;
const PATH_ONLY: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// What a call is made on.
#[derive(Clone, PartialEq, Eq)]
pub enum Target {
    /// A file of which only the node is known.
    File(NodeId),
    /// A file that is to be locked. Nobody who holds the root's lock waits for that, so it needs no
    /// other way in than its made-up name.
    FileToLock(NodeId),
    /// A file, with a dentry that it has had, and those of the directories above.
    FileAt(NodeId, Vec<Dentry>),
    /// A file of which the caller has a descriptor.
    HeldFile(NodeId),
    /// A directory, with its dentry, its parent's and so on up, as far as they are known.
    Directory(NodeId, Vec<Dentry>),
}

impl Target {
    pub(super) fn node(&self) -> NodeId {
        let (Self::File(node)
        | Self::FileToLock(node)
        | Self::FileAt(node, _)
        | Self::HeldFile(node)
        | Self::Directory(node, _)) = self;
        *node
    }

    /// Opens the target, starting from `start`, which must be in our mount.
    pub(super) fn open_from(&self, start: OwnedFd) -> Option<OwnedFd> {
        match self {
            _ if node_of(&start) == Some(self.node()) => Some(start),
            Self::File(node) => {
                open_by_number(start.as_fd(), *node).or_else(|| open_by_name(start, *node))
            }
            Self::FileToLock(node) => open_by_name(start, *node),
            Self::FileAt(node, dentries) => walk(start, *node, dentries),
            Self::HeldFile(_) => None,
            Self::Directory(node, dentries) => {
                open_by_number(start.as_fd(), *node).or_else(|| walk(start, *node, dentries))
            }
        }
    }
}

fn open_by_name(start: OwnedFd, NodeId(number): NodeId) -> Option<OwnedFd> {
    openat(start, format!("{number:0NAME_BYTES$}"), PATH_ONLY, Mode::empty()).ok()
}

/// Goes up from `start` until it reaches an ancestor of `goal`, and then down along `dentries`.
fn walk(start: OwnedFd, goal: NodeId, dentries: &[Dentry]) -> Option<OwnedFd> {
    let parent =
        |at: &OwnedFd| step(at, b"..").ok().filter(|parent| node_of(parent) != node_of(at));
    let (fork, depth) = successors(Some(start), parent).find_map(|at| {
        let node = node_of(&at)?;
        let mut lineage = [goal].into_iter().chain(dentries.iter().map(|dentry| dentry.directory));
        Some((at, lineage.position(|ancestor| ancestor == node)?))
    })?;
    let end =
        dentries[..depth].iter().rev().try_fold(fork, |at, dentry| step(&at, &dentry.name).ok())?;
    (node_of(&end) == Some(goal)).then_some(end)
}

/// Looks `name` up, and stays within the mount.
pub fn step(directory: impl AsFd, name: &[u8]) -> rustix::io::Result<OwnedFd> {
    openat2(directory, name, PATH_ONLY, Mode::empty(), ResolveFlags::NO_XDEV)
}

/// The node behind a descriptor, found without any request to the daemon. An inode number would not
/// do, since a directory can have several nodes.
pub fn node_of(opened: &OwnedFd) -> Option<NodeId> {
    let (mut handle, mut mount) = ([12_u32, 0, 0, 0, 0], 0);
    // SAFETY: `handle` is a `struct file_handle` with room for 12 bytes, and the path is a C string.
    let outcome = unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            opened.as_raw_fd(),
            c"".as_ptr(),
            &raw mut handle,
            &raw mut mount,
            libc::AT_EMPTY_PATH,
        )
    };
    (outcome == 0).then(|| NodeId(u64::from(handle[2]) << 32 | u64::from(handle[3])))
}

/// Opens an inode by its node id, which needs `CAP_DAC_READ_SEARCH`.
pub fn open_by_number(start: BorrowedFd<'_>, NodeId(number): NodeId) -> Option<OwnedFd> {
    let start = openat(start, ".", OFlags::CLOEXEC, Mode::empty()).ok()?;
    let handle = [12, FILEID_INO64_GEN, (number >> 32) as u32, number as u32, 0];
    let flags = (OFlags::PATH | OFlags::CLOEXEC).bits();
    // SAFETY: `handle` is a `struct file_handle` of 12 bytes, and the descriptor is a new one.
    unsafe {
        let opened =
            libc::syscall(libc::SYS_open_by_handle_at, start.as_raw_fd(), &raw const handle, flags);
        (opened >= 0).then(|| OwnedFd::from_raw_fd(opened as RawFd))
    }
}
