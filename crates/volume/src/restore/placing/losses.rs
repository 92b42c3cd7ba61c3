//! Replacing a tree in which files have lost writes.
//!
//! Such a file cannot be renamed, nor a directory above it, until an `fsync` has reported its loss. That report is given
//! only once. So a restore takes it only for files that are about to go, and passes it on if they stay after all.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, linkat, unlinkat};
use rustix::io::Errno;

use super::find;
use crate::guarded_path::path_of;

/// The files whose losses a restore has taken the report of.
#[derive(Default)]
pub(super) struct Accepted(Vec<PathBuf>);

impl Accepted {
    /// Adds those in `tree`, which is at `path`. It takes none if one has a name outside it.
    pub(super) fn add(&mut self, tree: File, path: &Path, scratch: &File) -> io::Result<()> {
        let (device, mut names) = (scratch.metadata()?.dev(), BTreeMap::<u64, u64>::new());
        visit_files(&tree, path, device, &mut |_, found, _| {
            *names.entry(found.ino()).or_default() += 1;
            Ok(())
        })?;
        let stays = |found: &Metadata| names.get(&found.ino()).is_none_or(|it| *it < found.nlink());
        visit_files(&tree, path, device, &mut |file, found, path| {
            let why = "has lost writes, and has another name, which would stay. Accept that loss with `sync FILE`";
            match stays(found) && is_barred(file, scratch)? {
                true => Err(io::Error::other(format!("{} {why}", path.display()))),
                false => Ok(()),
            }
        })?;
        visit_files(&tree, path, device, &mut |file, found, path| {
            if !stays(found) && File::open(path_of(file)).is_ok_and(|it| it.sync_all().is_err()) {
                self.0.push(path.to_owned());
            }
            Ok(())
        })
    }

    /// Adds their names to the `error` that leaves them in place.
    pub(super) fn report_in(&self, error: io::Error) -> io::Error {
        match self.0.is_empty() {
            true => error,
            false => io::Error::new(
                error.kind(),
                format!("{error}. These files have lost writes: {:?}", self.0),
            ),
        }
    }
}

/// Passes over what the caller cannot reach, which bars no rename of theirs.
pub(super) fn visit_files(
    tree: &File,
    path: &Path,
    device: u64,
    visit: &mut dyn FnMut(&File, &Metadata, &Path) -> io::Result<()>,
) -> io::Result<()> {
    match tree.metadata()? {
        found if found.dev() != device => Ok(()),
        found if found.is_file() => visit(tree, &found, path),
        found if found.is_dir() => {
            let entries = fs::read_dir(path_of(tree)).into_iter().flatten().flatten();
            entries.map(|entry| entry.file_name()).try_for_each(|name| match find(tree, &name) {
                Ok(child) => visit_files(&child, &path.join(name), device, visit),
                Err(_) => Ok(()),
            })
        }
        _ => Ok(()),
    }
}

/// A link is barred as a rename is, and leaves the loss to be reported.
fn is_barred(file: &File, scratch: &File) -> io::Result<bool> {
    let name = format!(".tarn-probe-{}", std::process::id());
    match linkat(CWD, path_of(file), scratch, &name, AtFlags::SYMLINK_FOLLOW) {
        Ok(()) => Ok(unlinkat(scratch, &name, AtFlags::empty()).map(|()| false)?),
        Err(errno) => Ok(errno == Errno::IO),
    }
}
