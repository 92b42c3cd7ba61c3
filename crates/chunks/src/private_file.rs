//! The files in a cache's directory, which several users may share.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags};

/// Opens or makes this user's file of that `name`.
pub fn open_private(directory: &Path, name: &str) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let user = rustix::process::geteuid().as_raw();
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let path = directory.join(format!("{name}-{user}"));
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    // Checksums stop accidents, not forgery; and a planted link must not get a file overwritten.
    let found = file.metadata()?;
    if !found.is_file() || found.uid() != user || found.mode() & 0o77 != 0 || found.nlink() > 1 {
        return Err(io::Error::other("the cache file is not private to this user"));
    }
    Ok(file)
}
