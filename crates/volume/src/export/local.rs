//! The local system calls of an export. None follows a symbolic link that came from the volume.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{BorrowedFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{
    AtFlags, CWD, FileType, Gid, Mode, RenameFlags, Timespec, Timestamps, Uid, chmod, chownat,
    fsync, mkdirat, mknodat, renameat, renameat_with, stat, statat, symlinkat, syncfs, utimensat,
};
use rustix::io::Errno;
use rustix::process::geteuid;
use tarn_format::{Attributes, Kind, Tally, Time};
use tarn_linux::mount_table::is_in_volume;

use super::Purpose;
use super::tree::Node;
use crate::content::is_copied;
use crate::descriptor::path_of;

/// Makes an empty inode that only we can use, named by its number.
pub(super) fn make(directory: BorrowedFd<'_>, node: &Node) -> io::Result<()> {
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
        Kind::CharacterDevice => special(FileType::CharacterDevice)?,
        Kind::BlockDevice => special(FileType::BlockDevice)?,
    }
    Ok(())
}

/// Sets the owner, extended attributes, mode and times, in the order in which none undoes another.
///
/// What is not allowed or not supported here is passed over, and the first such refusal is returned. After any
/// other failure the copy is left private.
pub(super) fn finish(
    copy: BorrowedFd<'_>,
    node: &Node,
    purpose: Purpose,
) -> io::Result<Option<io::Error>> {
    let (Node { inode, attributes, .. }, path) = (node, path_of(copy));
    let (mode, disowned) = give_away(copy, attributes)?;
    // Only root can give files away, so nobody else expects that of an export.
    let mut refused = disowned.filter(|_| purpose == Purpose::Restore || geteuid().is_root());
    for (name, value) in inode.xattrs.iter().filter(|(name, _)| is_copied(name)) {
        refused = refused.or(refusal(xattr::set_deref(&path, OsStr::from_bytes(name), value))?);
    }
    if attributes.kind != Kind::Symlink {
        refused = refused.or(refusal(set_mode(&path, Mode::from_raw_mode(mode.into())))?);
    }
    let modified =
        Tally::modified_time(&inode.tallies, attributes.version).unwrap_or(attributes.modified);
    let times = Timestamps {
        last_access: timespec(attributes.accessed),
        last_modification: timespec(modified),
    };
    Ok(refused.or(refusal(utimensat(CWD, &path, &times, AtFlags::empty()))?))
}

/// Sets the owner and the group, or else the group alone. Returns the mode that is then safe, and any refusal.
fn give_away(
    copy: BorrowedFd<'_>,
    attributes: &Attributes,
) -> io::Result<(u16, Option<io::Error>)> {
    let &Attributes { uid, gid, mode, kind, .. } = attributes;
    let group = Some(Gid::from_raw_unchecked(gid));
    let chown = |owner| match chownat(copy, "", owner, group, AtFlags::EMPTY_PATH) {
        // Our user namespace does not map that owner or group.
        Err(Errno::INVAL) => Ok(Some(Errno::INVAL.into())),
        outcome => refusal(outcome),
    };
    let Some(disowned) = chown(Some(Uid::from_raw_unchecked(uid)))? else {
        return Ok((mode, None));
    };
    // Somebody else's set-user-id program must not become ours.
    let safe_mode = match chown(None)? {
        None if kind == Kind::Directory => mode & 0o3777,
        None => mode & 0o1777,
        // Anybody may be in one group and not in the other, so all get what both members and others had.
        Some(_) => {
            let common = mode & (mode >> 3) & 0o7;
            mode & 0o1700 | common << 3 | common
        }
    };
    Ok((safe_mode, Some(disowned)))
}

/// A `chmod` can succeed and set less: without `CAP_FSETID`, it drops the set-group-id bit of another
/// group's file.
fn set_mode(path: &Path, mode: Mode) -> rustix::io::Result<()> {
    chmod(path, mode)?;
    if Mode::from_raw_mode(stat(path)?.st_mode) == mode { Ok(()) } else { Err(Errno::PERM) }
}

/// Renames, but never over another file. Two of a volume's names are one where case is ignored.
pub(super) fn rename(from: &File, name: &str, to: &File, path: &Path) -> rustix::io::Result<()> {
    match renameat_with(from, name, to, path, RenameFlags::NOREPLACE) {
        // NFS does not know the flag.
        Err(Errno::INVAL) => match statat(to, path, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => renameat(from, name, to, path),
            found => found.and(Err(Errno::EXIST)),
        },
        outcome => outcome,
    }
}

/// A network filesystem may say only now that it could not store what was written.
pub(super) fn close(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is ours, and is not used again.
    Ok(unsafe { rustix::io::try_close(file.into_raw_fd()) }?)
}

/// Waits until all that has been done to the filesystem of `directory` is durable.
///
/// In a volume the `fsync` does that for every closed file, and `syncfs` would commit other programs' unfinished rewrites.
pub(super) fn sync(directory: &File) -> io::Result<()> {
    if !is_in_volume(directory)? {
        syncfs(directory)?;
    }
    match fsync(directory) {
        // Some filesystems cannot sync a directory.
        Err(Errno::INVAL | Errno::NOTSUP) => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// Tells what the caller may not do, or the filesystem cannot, from other failures.
fn refusal(outcome: Result<(), impl Into<io::Error>>) -> io::Result<Option<io::Error>> {
    match outcome.map_err(Into::into) {
        Err(error)
            if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) =>
        {
            Ok(Some(error))
        }
        outcome => outcome.map(|()| None),
    }
}

pub(crate) fn timespec(time: Time) -> Timespec {
    const SECOND: Time = 1_000_000_000;
    Timespec { tv_sec: time.div_euclid(SECOND) as i64, tv_nsec: time.rem_euclid(SECOND) as _ }
}
