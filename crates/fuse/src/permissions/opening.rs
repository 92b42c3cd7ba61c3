//! Checking an open again on a cached mount, whose kernel can go by a mode or an owner that has outlived its lease.

use tarn_format::Kind;
use tarn_fs::{Errno, Result};
use tarn_linux::dentry::NodeId;
use tarn_mirror::Protection;

use crate::caller::{Caller, SEARCH};
use crate::kernel_cache::KernelCache;

/// Fails unless `caller` may have `access` to `node`, where [`SEARCH`] runs a file.
pub(crate) async fn require_opening(
    cache: &KernelCache,
    caller: Caller,
    node: NodeId,
    access: u16,
) -> Result<()> {
    if !cache.is_cached() || caller.is_own() {
        return Ok(());
    }
    let inode = cache.filesystem.inodes.stat(cache.nodes.ino(node)).await?.attributes;
    let actual = Protection::from(&inode);
    let (is_only_one, is_latest) = cache.nodes.copy(node, |copy| {
        (copy.all_checked(|it| it == actual), copy.protection() == Some(actual))
    });
    // No capability lets anybody run a file that has no such bit.
    let is_inert = access == SEARCH && inode.kind != Kind::Directory && inode.mode & 0o111 == 0;
    if is_only_one || !is_inert && caller.may_access(&inode, access) {
        Ok(())
    } else if caller.is_fully_seen() {
        Err(Errno(libc::EACCES))
    } else {
        // Only the kernel knows its rights. That starts the call again, and then asks for the attributes.
        if is_latest { Ok(()) } else { Err(Errno(libc::ESTALE)) }
    }
}
