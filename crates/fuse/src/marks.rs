//! Marking a directory as rebuildable.
//!
//! The request is a `setxattr` on its parent, with its name for the value. The kernel refuses that through a read-only
//! mount, where it would pass an `ioctl` on. No attribute is stored.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::{XattrFlags, fsetxattr};
use tarn_format::Ino;
use tarn_fs::{Errno, Filesystem, Result};
use tarn_linux::mount_table::MountEntry;

use crate::caller::{Caller, SEARCH};
use crate::covered::covered;

pub(crate) const MARK: &[u8] = b"system.tarn.mark";
pub(crate) const UNMARK: &[u8] = b"system.tarn.unmark";

/// Marks the directory `name` in `parent` as rebuildable, or removes that mark. Any other filesystem gives EOPNOTSUPP.
pub fn set_rebuildable(parent: &File, name: &OsStr, is_rebuildable: bool) -> io::Result<()> {
    let request = if is_rebuildable { MARK } else { UNMARK };
    Ok(fsetxattr(parent, request, name.as_bytes(), XattrFlags::empty())?)
}

/// The daemon's side.
pub(crate) async fn answer(
    filesystem: &Filesystem,
    mount: &MountEntry,
    caller: Caller,
    (parent, name): (Ino, &[u8]),
    is_rebuildable: bool,
) -> Result<()> {
    if !caller.may_access(&filesystem.inodes.stat(parent).await?.attributes, SEARCH) {
        return Err(Errno(libc::EACCES));
    }
    // The kernel has judged only the parent's mount, and another may have a part read-only, or hide it.
    if is_rebuildable {
        let covered = covered(filesystem, mount, caller.thread, parent).await?;
        if covered.ok_or(Errno(libc::EBUSY))?.has_any_from(filesystem, (parent, name)).await? {
            return Err(Errno(libc::EBUSY));
        }
    }
    let may_act_as = |owner| caller.may_act_as(owner);
    match is_rebuildable {
        true => filesystem.rebuildable.mark(parent, name, may_act_as).await,
        false => filesystem.rebuildable.unmark(parent, name, may_act_as).await,
    }
}
