//! Getting a descriptor of an inode, from any other descriptor in the mount.
//!
//! An inode is opened by its node id, which takes no lock but needs privilege. Without that, a file is
//! opened under a made-up name that is too long to be a real one, and our reply to that lookup is the
//! file. The kernel allows a directory only one name, so it is opened by the path at which the kernel
//! has it.

use std::iter::successors;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::{io, thread};

use rustix::fs::{Mode, OFlags, ResolveFlags, open, openat, openat2};
use rustix::process::{chdir, fchdir};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::dentry::{Dentry, NodeId};
use crate::threads::Thread;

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

/// Whether an inode can surely be opened by its node id. That takes `CAP_DAC_READ_SEARCH` in the first user namespace, and no filter.
pub fn may_open_by_number() -> bool {
    // A filter could kill the daemon for trying.
    if Thread::current().read("status").is_none_or(|status| !status.contains("\nSeccomp:\t0")) {
        return false;
    }
    // No handle is good in `/proc`, and only those who may use handles are told so.
    let probe = || {
        let elsewhere = open("/proc", PATH_ONLY, Mode::empty())?;
        try_to_open_by_number(elsewhere.as_fd(), NodeId::ROOT)
    };
    let outcome = thread::Builder::new().spawn(probe).map(|thread| thread.join());
    matches!(outcome, Ok(Ok(Err(error))) if error.raw_os_error() == Some(libc::ESTALE))
}

/// Opens an inode by its node id, which needs [privilege](may_open_by_number). The thread is left with a working directory of its own.
pub fn open_by_number(start: BorrowedFd<'_>, node: NodeId) -> Option<OwnedFd> {
    try_to_open_by_number(start, node).ok()
}

fn try_to_open_by_number(start: BorrowedFd<'_>, NodeId(number): NodeId) -> io::Result<OwnedFd> {
    // The kernel takes no `O_PATH` descriptor for the mount, and a watch would hear of any other.
    // SAFETY: the thread still shares its descriptors.
    unsafe { unshare_unsafe(UnshareFlags::FS) }?;
    fchdir(start)?;
    let handle = [12, FILEID_INO64_GEN, (number >> 32) as u32, number as u32, 0];
    let flags = (OFlags::PATH | OFlags::CLOEXEC).bits();
    // SAFETY: `handle` is a `struct file_handle` of 12 bytes, and the descriptor is a new one.
    let opened = unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, &raw const handle, flags) {
            ..0 => Err(io::Error::last_os_error()),
            opened => Ok(OwnedFd::from_raw_fd(opened as RawFd)),
        }
    };
    // It would keep the mount busy.
    let _ = chdir("/");
    opened
}
