//! Opening the daemon's own files by paths that other users may have tampered with.
//!
//! A log or a cache may well be put in a directory that others can write. Root must not be led from
//! there to a file of their choice, so no symbolic link of theirs is followed, at any level.

use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, PROC_SUPER_MAGIC, fstatfs, mkdirat, openat, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

/// A descriptor that only names its file, and so neither waits nor needs a permission.
const NAMING: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

/// Finds a directory. With a `mode`, it makes those on the way that are missing.
pub(crate) fn directory(path: &Path, mode: Option<Mode>) -> io::Result<File> {
    let start = if path.is_absolute() { "/" } else { "." };
    let mut reached = File::from(openat(CWD, start, NAMING, Mode::empty())?);
    for name in path.strip_prefix("/").unwrap_or(path) {
        reached = match (step(&reached, name), mode) {
            (Err(error), Some(mode)) if error.kind() == io::ErrorKind::NotFound => {
                match mkdirat(&reached, name, mode) {
                    Ok(()) | Err(Errno::EXIST) => step(&reached, name)?,
                    Err(error) => return Err(error.into()),
                }
            }
            (next, _) => next?,
        };
    }
    Ok(reached)
}

/// Opens a private file for appending, or one that is there already if no other user put it there.
pub(crate) fn open_to_append(path: &Path) -> io::Result<File> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::ISDIR)?;
    let parent = directory(parent, Some(Mode::from_raw_mode(0o777)))?;
    let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let found = match openat(&parent, name, flags, Mode::RUSR | Mode::WUSR) {
        Err(Errno::EXIST) => step(&parent, name)?,
        created => return Ok(created?.into()),
    };
    let metadata = found.metadata()?;
    // A terminal belongs to whoever has logged in on it.
    if !is_trusted(&metadata) && !metadata.file_type().is_char_device() {
        return Err(io::Error::other("it belongs to another user"));
    }
    if metadata.is_file() && metadata.nlink() > 1 {
        return Err(io::Error::other("it has another name, and so may be some other file"));
    }
    File::options().append(true).open(path_of(&found))
}

/// A path that leads to `file` for as long as that is open, whatever is renamed.
pub(crate) fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

fn step(directory: &File, name: &OsStr) -> io::Result<File> {
    let found = File::from(openat(directory, name, NAMING | OFlags::NOFOLLOW, Mode::empty())?);
    let metadata = found.metadata()?;
    if !metadata.is_symlink() {
        return Ok(found);
    }
    if !is_trusted(&metadata) {
        let name = name.display();
        return Err(io::Error::other(format!("{name} is another user's symbolic link")));
    }
    // By now the name may be another link's. But one in /proc cannot be followed by its text.
    let followed = match fstatfs(&found)?.f_type {
        PROC_SUPER_MAGIC => openat(directory, name, NAMING, Mode::empty()),
        _ => openat(directory, readlinkat(&found, "", Vec::new())?, NAMING, Mode::empty()),
    };
    Ok(followed?.into())
}

/// In a user namespace, root's files can seem to have any owner, but `/` is one of them.
fn is_trusted(metadata: &Metadata) -> bool {
    [0, geteuid().as_raw()].contains(&metadata.uid())
        || fs::metadata("/").is_ok_and(|root| root.uid() == metadata.uid())
}
