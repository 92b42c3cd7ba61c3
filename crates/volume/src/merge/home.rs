//! The directory that holds a merge's [`Scratch`], out of the way of those who work in the target.
//!
//! It is `.git` in a directory that anybody may list. Git passes over that name at any depth, as do most watchers, and it
//! does not see a directory that has nothing else.

use std::fs::{self, File};
use std::io;

use rustix::fs::{AtFlags, Mode, mkdirat, unlinkat};

use super::exclusions::SCRATCH_PREFIX;
use crate::guarded_path::path_of;
use crate::restore::open_directory;
use crate::restore::scratch::Scratch;

const INNER: &str = ".git";
const ATTEMPTS_MAX: usize = 10;

pub(super) struct Home {
    name: String,
    pub(super) directory: File,
}

impl Home {
    /// Makes one in `root`, and `scratch` in that. It also gives what [`Scratch::make`] does.
    pub(super) fn make(root: &File, scratch: &Scratch) -> io::Result<(Self, (File, File))> {
        let make = || {
            let make_in = |parent: &File, name: &str, mode| match mkdirat(parent, name, mode) {
                Ok(()) | Err(rustix::io::Errno::EXIST) => open_directory(parent, name.as_ref()),
                Err(error) => Err(error.into()),
            };
            let outer = make_in(root, &scratch.name, Mode::from_raw_mode(0o755))?;
            let directory = make_in(&outer, INNER, Mode::RWXU)?;
            let made = scratch.make(&directory)?;
            io::Result::Ok((Self { name: scratch.name.clone(), directory }, made))
        };
        // Another merge removes it while it is empty.
        let is_removed =
            |it: &io::Result<_>| it.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        (1..ATTEMPTS_MAX).map(|_| make()).find(|it| !is_removed(it)).unwrap_or_else(make)
    }

    /// Those in `root` that the caller may enter.
    pub(super) fn all_in(root: &File) -> Vec<Self> {
        let open = |name: String| {
            let outer = open_directory(root, name.as_ref()).ok()?;
            Some(Self { directory: open_directory(&outer, INNER.as_ref()).ok()?, name })
        };
        names_in(root).into_iter().filter_map(open).collect()
    }
}

/// Removes the one with this `name`, if it is empty.
pub(super) fn remove(root: &File, name: &str) {
    if let Ok(outer) = open_directory(root, name.as_ref()) {
        _ = unlinkat(outer, INNER, AtFlags::REMOVEDIR);
        _ = unlinkat(root, name, AtFlags::REMOVEDIR);
    }
}

/// Removes, as far as it can, one that could not be wholly made.
pub(super) fn discard(root: &File, scratch: &Scratch) {
    for home in Home::all_in(root).iter().filter(|it| it.name == scratch.name) {
        _ = scratch.discard(&home.directory);
    }
    remove(root, &scratch.name);
}

pub(super) fn names_in(root: &File) -> Vec<String> {
    let entries = fs::read_dir(path_of(root)).into_iter().flatten().flatten();
    let names = entries.filter_map(|it| it.file_name().into_string().ok());
    // The names of release 0.2.0 that are still in use have endings.
    let is_home = |it: &String| it.strip_prefix(SCRATCH_PREFIX).is_some_and(|it| !it.contains('.'));
    names.filter(is_home).collect()
}
