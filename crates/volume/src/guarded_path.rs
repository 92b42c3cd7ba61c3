//! Opening the daemon's own files, and an export's target, by paths that other users may have tampered with.
//!
//! A log or a cache may well be put in a directory that others can write. Root must not be led from
//! there to a file of their choice, so a symbolic link of theirs is followed, at any level, only to
//! what is their own. A link of root's may lead through one of theirs, so its text is walked too.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, PROC_SUPER_MAGIC, fstatfs, mkdirat, openat, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

/// A descriptor that only names its file, and so neither waits nor needs a permission.
const NAMING: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

/// As many as the kernel follows in one path.
const LINKS_MAX: u32 = 40;

/// Finds a directory. With a `mode`, it makes those on the way that are missing.
pub fn directory(path: &Path, mode: Option<Mode>) -> io::Result<File> {
    Walk::default().along(&start_of(path)?, path, mode)
}

/// Opens a private file for appending, or one that is there already if no other user put it there.
pub fn open_to_append(path: &Path) -> io::Result<File> {
    let (mut walk, mut path) = (Walk::default(), path.to_owned());
    let (mut parent, mut mode) = (start_of(&path)?, Some(Mode::from_raw_mode(0o777)));
    let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let found = loop {
        let (folder, name) = path.parent().zip(path.file_name()).ok_or(Errno::ISDIR)?;
        parent = walk.along(&parent, folder, mode.take())?;
        let found = match openat(&parent, name, flags, Mode::RUSR | Mode::WUSR) {
            Err(Errno::EXIST) => find(&parent, name)?,
            created => return Ok(created?.into()),
        };
        // A link of ours may name a log that is yet to be made.
        match walk.text_of(&found)? {
            Some(text) if is_trusted(&found.metadata()?) => path = text,
            _ => break walk.follow(&parent, name, found)?,
        }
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
pub fn path_of(file: &File) -> PathBuf {
    crate::descriptor::path_of(file.as_fd())
}

/// The resolving of one path, a name at a time.
#[derive(Default)]
struct Walk {
    links: u32,
    /// How many links in /proc it has followed.
    jumps: u32,
}

impl Walk {
    fn along(&mut self, start: &File, path: &Path, mode: Option<Mode>) -> io::Result<File> {
        let mut reached = start.try_clone()?;
        // The first name of an absolute path is `/`, which leads to the root from anywhere.
        for name in path {
            let found = match (find(&reached, name), mode) {
                (Err(Errno::NOENT), Some(mode)) => match mkdirat(&reached, name, mode) {
                    Ok(()) | Err(Errno::EXIST) => find(&reached, name)?,
                    Err(error) => return Err(error.into()),
                },
                (found, _) => found?,
            };
            reached = self.follow(&reached, name, found)?;
        }
        Ok(reached)
    }

    /// Where that leads which was `found` under `name`. By now the name may be another link's.
    fn follow(&mut self, directory: &File, name: &OsStr, found: File) -> io::Result<File> {
        let (link, jumps) = (found.metadata()?, self.jumps);
        let reached = match self.text_of(&found)? {
            Some(text) => self.along(directory, &text, None)?,
            None if link.is_symlink() => {
                self.jumps += 1;
                openat(directory, name, NAMING, Mode::empty())?.into()
            }
            None => return Ok(found),
        };
        // /proc leads into mount namespaces, and in their own a user can bind anything anywhere.
        if !is_trusted(&link) && (self.jumps > jumps || reached.metadata()?.uid() != link.uid()) {
            let name = name.display();
            return Err(io::Error::other(format!("{name} is another user's symbolic link")));
        }
        Ok(reached)
    }

    /// The text of a link, unless it is one in /proc, which cannot be followed by that.
    fn text_of(&mut self, found: &File) -> io::Result<Option<PathBuf>> {
        if !found.metadata()?.is_symlink() || fstatfs(found)?.f_type == PROC_SUPER_MAGIC {
            return Ok(None);
        }
        self.links += 1;
        if self.links > LINKS_MAX {
            return Err(Errno::LOOP.into());
        }
        Ok(Some(OsString::from_vec(readlinkat(found, "", Vec::new())?.into_bytes()).into()))
    }
}

/// An absolute path needs no right to the working directory.
fn start_of(path: &Path) -> io::Result<File> {
    Ok(openat(CWD, if path.is_absolute() { "/" } else { "." }, NAMING, Mode::empty())?.into())
}

fn find(directory: &File, name: &OsStr) -> rustix::io::Result<File> {
    openat(directory, name, NAMING | OFlags::NOFOLLOW, Mode::empty()).map(File::from)
}

/// In a user namespace, root's files can seem to have any owner, but `/` is one of them.
fn is_trusted(metadata: &Metadata) -> bool {
    [0, geteuid().as_raw()].contains(&metadata.uid())
        || fs::metadata("/").is_ok_and(|root| root.uid() == metadata.uid())
}
