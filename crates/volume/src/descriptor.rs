//! Naming an open inode, for the system calls that take only a path.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::PathBuf;

/// A short path that leads to exactly this inode, wherever it is now.
///
/// If the inode is a symbolic link, following this path ends at the link and not at its target.
pub(crate) fn path_of(inode: BorrowedFd<'_>) -> PathBuf {
    format!("/proc/self/fd/{}", inode.as_raw_fd()).into()
}
