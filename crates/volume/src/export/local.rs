//! The local system calls of an export. None follows a symbolic link that came from the volume.

use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::{
    AtFlags, CWD, FileType, Gid, Mode, Timespec, Timestamps, Uid, chmod, chownat, mkdirat, mknodat,
    symlinkat, utimensat,
};
use tarn_format::{Kind, RebuildableMark, Tally, Time};

use super::tree::Node;
use crate::descriptor::path_of;

/// Makes an empty inode that only we can use, named by its number. Says whether that was allowed.
pub(super) fn make(directory: BorrowedFd<'_>, node: &Node<'_>) -> io::Result<bool> {
    let (name, device) = (node.inode.ino.to_string(), node.attributes.device.into());
    let special = |kind| mknodat(directory, &name, kind, Mode::RUSR, device);
    match node.attributes.kind {
        Kind::Directory => mkdirat(directory, &name, Mode::RWXU)?,
        Kind::Symlink => {
            symlinkat(node.inode.target.as_deref().unwrap_or_default(), directory, &name)?
        }
        Kind::File => special(FileType::RegularFile)?,
        Kind::Fifo => special(FileType::Fifo)?,
        Kind::Socket => special(FileType::Socket)?,
        Kind::CharacterDevice => return if_allowed(special(FileType::CharacterDevice)),
        Kind::BlockDevice => return if_allowed(special(FileType::BlockDevice)),
    }
    Ok(true)
}

/// Sets the owner, extended attributes, mode and times, in the order in which none undoes another.
pub(super) fn finish(copy: BorrowedFd<'_>, node: &Node<'_>) -> io::Result<()> {
    let (Node { inode, attributes, .. }, path) = (node, path_of(copy));
    let uid = Uid::from_raw_unchecked(attributes.uid);
    let gid = Gid::from_raw_unchecked(attributes.gid);
    let owned = if_allowed(chownat(copy, "", Some(uid), Some(gid), AtFlags::EMPTY_PATH))?;
    // A mark names an inode of this volume, so it would mean nothing in a copy.
    for (name, value) in
        inode.xattrs.iter().filter(|it| RebuildableMark::from_xattr(&it.0).is_none())
    {
        if_allowed(xattr::set_deref(&path, OsStr::from_bytes(name), value))?;
    }
    if attributes.kind != Kind::Symlink {
        // Somebody else's set-user-id program must not become ours.
        let mode = attributes.mode & if owned { 0o7777 } else { 0o1777 };
        if_allowed(chmod(&path, Mode::from_raw_mode(mode.into())))?;
    }
    let modified =
        Tally::modified_time(&inode.tallies, attributes.version).unwrap_or(attributes.modified);
    let times = Timestamps {
        last_access: timespec(attributes.accessed),
        last_modification: timespec(modified),
    };
    if_allowed(utimensat(CWD, &path, &times, AtFlags::empty())).map(drop)
}

fn if_allowed(outcome: Result<(), impl Into<io::Error>>) -> io::Result<bool> {
    match outcome.map_err(Into::into) {
        Err(error)
            if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) =>
        {
            Ok(false)
        }
        outcome => outcome.map(|()| true),
    }
}

fn timespec(time: Time) -> Timespec {
    const SECOND: Time = 1_000_000_000;
    Timespec { tv_sec: time.div_euclid(SECOND) as i64, tv_nsec: time.rem_euclid(SECOND) as _ }
}
