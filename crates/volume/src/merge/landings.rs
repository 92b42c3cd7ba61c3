//! Walking long paths from directories on the way.
//!
//! The daemon answers each name of a path, so to walk every path from the top would take the square of a tree's depth.

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;

/// So many of the longest names fit in one path.
pub(super) const NAMES_PER_CALL: usize = 15;
const LANDINGS_MAX: usize = 128;

/// The directories that were last passed, at every [`NAMES_PER_CALL`] names. Each path ends in a slash.
#[derive(Default)]
pub(super) struct Landings(VecDeque<(Vec<u8>, Arc<File>)>);

impl Landings {
    /// The last directory above `path` from which one call leads there, and the rest of the way.
    pub(super) fn nearest<'a>(
        &mut self,
        root: &File,
        path: &'a Path,
    ) -> io::Result<Option<(Arc<File>, &'a Path)>> {
        let path = path.as_os_str().as_bytes();
        let part = |bytes: &'a [u8]| Path::new(OsStr::from_bytes(bytes));
        let known = self.0.iter().filter(|(above, _)| path.starts_with(above));
        let (mut walked, mut reached) = match known.max_by_key(|(above, _)| above.len()) {
            Some((above, landing)) => (above.len(), landing.clone()),
            None => (0, Arc::new(root.try_clone()?)),
        };
        let slashes = (walked..path.len()).filter(|it| path[*it] == b'/');
        for slash in slashes.skip(NAMES_PER_CALL - 1).step_by(NAMES_PER_CALL) {
            reached = match walk(&reached, part(&path[walked..slash]))? {
                Some(found) if found.metadata()?.is_dir() => Arc::new(found),
                _ => return Ok(None),
            };
            walked = slash + 1;
            if self.0.len() == LANDINGS_MAX {
                self.0.pop_front();
            }
            self.0.push_back((path[..walked].to_vec(), reached.clone()));
        }
        Ok(Some((reached, part(&path[walked..]))))
    }
}

/// Takes hold of what at most [`NAMES_PER_CALL`] `names` lead to, through no link and into no other mount.
pub(super) fn walk(from: &File, names: &Path) -> io::Result<Option<File>> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let rules = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV | ResolveFlags::BENEATH;
    match openat2(from, names, flags, Mode::empty(), rules) {
        Ok(found) => Ok(Some(found.into())),
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
        Err(Errno::XDEV) => {
            let why = "it is a mount point. Unmount it, or leave it out with --exclude";
            Err(io::Error::new(io::ErrorKind::ResourceBusy, why))
        }
        Err(error) => Err(error.into()),
    }
}
