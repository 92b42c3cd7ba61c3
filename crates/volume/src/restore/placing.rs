//! Giving a restore's finished copies their names: all of them, or none.
//!
//! Only a directory that the caller may write can change its parent. So each copy first moves to a spare name beside
//! its place, and is exchanged from there, which asks nothing of either tree.

mod losses;

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags, RenameFlags, openat, renameat_with};
use rustix::io::Errno;

use self::losses::{Accepted, visit_files};
use super::Existing;
use crate::VolumeError;
use crate::error::At;
use crate::guarded_path::path_of;

/// The directory into which a restore goes.
pub(super) struct Destination {
    pub(super) directory: File,
    pub(super) path: PathBuf,
}

/// A copy that is on its way.
struct Arrival<'a> {
    name: &'a OsStr,
    spare_name: String,
    ino: u64,
}

impl Destination {
    /// Moves `names` here from `scratch`, and gives the spare names, under which the replaced trees now are.
    pub(super) fn receive(
        &self,
        (scratch, scratch_name): (&File, &str),
        names: &[OsString],
        existing: Existing,
    ) -> Result<Vec<String>, VolumeError> {
        let mut arrivals = Vec::new();
        for (number, name) in names.iter().enumerate() {
            let found = path_of(scratch).join(name).symlink_metadata();
            let ino = found.at(&self.path.join(name))?.ino();
            arrivals.push(Arrival { name, spare_name: format!("{scratch_name}-{number}"), ino });
        }
        let mut accepted = Accepted::default();
        for (number, arrival) in arrivals.iter().enumerate() {
            let Err(error) = self.place(scratch, arrival, existing, &mut accepted) else {
                continue;
            };
            let error = VolumeError::Local(self.path.join(arrival.name), accepted.report_in(error));
            let stuck = arrivals[..=number].iter().filter(|it| self.take_back(it).is_err());
            return Err(match stuck.count() {
                0 => error,
                _ => VolumeError::PartlyRestored(Box::new(error), self.path.join(scratch_name)),
            });
        }
        Ok(arrivals.into_iter().map(|it| it.spare_name).collect())
    }

    /// Shows `visit` the regular files at `name` or below it.
    pub(super) fn visit_files(
        &self,
        name: &OsStr,
        visit: &mut dyn FnMut(&File, &Metadata, &Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let device = self.directory.metadata()?.dev();
        visit_files(&find(&self.directory, name)?, &self.path.join(name), device, visit)
    }

    fn place(
        &self,
        scratch: &File,
        arrival: &Arrival<'_>,
        existing: Existing,
        accepted: &mut Accepted,
    ) -> io::Result<()> {
        let (Arrival { name, spare_name, .. }, here) = (arrival, &self.directory);
        let copy = find(scratch, name)?;
        let found = copy.metadata()?;
        let is_opened_up = found.is_dir() && open_up(&copy)?;
        renameat_with(scratch, *name, here, spare_name, RenameFlags::NOREPLACE)?;
        if is_opened_up {
            fs::set_permissions(path_of(&copy), found.permissions())?;
        }
        let rename = |flags| renameat_with(here, spare_name, here, *name, flags);
        match rename(RenameFlags::NOREPLACE) {
            Err(Errno::EXIST) if existing == Existing::Replace => {}
            outcome => return Ok(outcome?),
        }
        match rename(RenameFlags::EXCHANGE) {
            Err(Errno::IO) => {
                accepted.add(find(here, name)?, &self.path.join(name), scratch)?;
                rename(RenameFlags::EXCHANGE)?;
            }
            outcome => outcome?,
        }
        Ok(())
    }

    /// It goes by the inode's number, so that it removes nothing but the copy, however far that got.
    fn take_back(&self, Arrival { name, spare_name, ino }: &Arrival<'_>) -> io::Result<()> {
        let (here, spare_name) = (&self.directory, OsStr::new(spare_name));
        let ino_at = |name| match path_of(here).join(name).symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => found.map(|it| Some(it.ino())),
        };
        if ino_at(*name)? == Some(*ino) {
            let how = ino_at(spare_name)?.map_or(RenameFlags::NOREPLACE, |_| RenameFlags::EXCHANGE);
            renameat_with(here, *name, here, spare_name, how)?;
        }
        if ino_at(spare_name)? == Some(*ino) { remove(here, spare_name) } else { Ok(()) }
    }
}

/// Removes a tree if it is there, with those of its read-only directories that are the caller's.
pub(super) fn remove(parent: &File, name: &OsStr) -> io::Result<()> {
    let (path, found) = match find(parent, name) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        found => (path_of(parent).join(name), found?),
    };
    if !found.metadata()?.is_dir() {
        return fs::remove_file(path);
    }
    match fs::remove_dir_all(&path) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
        outcome => return outcome,
    }
    open_up(&found)?;
    fs::read_dir(path_of(&found))?.try_for_each(|entry| remove(&found, &entry?.file_name()))?;
    fs::remove_dir(path)
}

/// Gives the owner of a directory every right to it, and returns whether one was missing.
pub(crate) fn open_up(directory: &File) -> io::Result<bool> {
    let mode = directory.metadata()?.mode();
    let is_closed = mode & 0o700 != 0o700;
    if is_closed {
        fs::set_permissions(path_of(directory), Permissions::from_mode(mode | 0o700))?;
    }
    Ok(is_closed)
}

fn find(parent: &File, name: &OsStr) -> io::Result<File> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(parent, name, flags, Mode::empty())?.into())
}
