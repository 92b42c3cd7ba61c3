//! `tarn rebuildable`

use std::fs;
use std::io::ErrorKind;
use std::path::{self, Path, PathBuf};

use tarn_api::Kind;
use tarn_fuse::{count_losses, set_rebuildable};

use crate::failure::Failure;
use crate::mount_point::{not_in_a_mount, open_directory};

#[derive(clap::Args)]
#[command(after_help = "\
Below such a directory, on every mount, a close is seen at once but does not wait for the store. A crash
can lose the last moments of work there, though never part of a close. fsync still waits.

The mark is on the name, so it also covers a directory that is removed and made again. `tarn status DIR`
lists the marks.

Examples:
  tarn rebuildable node_modules target .venv
  tarn rebuildable --remove target")]
// A mark saves the wait at each close, as a batch does; its own gain was not measured. No directory
// has one by default, because a crash can then lose closed files there. Mark those that a build or
// an install can make again. See `journal/batches.md`.
pub(crate) struct Args {
    /// Directories of your own in a mount. Those that do not exist are made
    #[arg(required = true, value_name = "DIR")]
    dirs: Vec<PathBuf>,
    /// Remove their marks
    #[arg(long)]
    remove: bool,
}

pub(crate) fn run(Args { dirs, remove }: Args) -> Result<(), Failure> {
    let action = if remove { "cannot remove a mark" } else { "cannot mark a directory" };
    dirs.iter().try_for_each(|dir| set(dir, !remove)).map_err(|failure| failure.during(action))
}

fn set(given: &Path, is_rebuildable: bool) -> Result<(), Failure> {
    let at = |error| Failure::at(given, error);
    let path = fs::canonicalize(given).or_else(|_| path::absolute(given)).map_err(at)?;
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
        return Err(not_in_a_mount(given));
    };
    let parent = open_directory(parent)?;
    let mut outcome = set_rebuildable(&parent, name, is_rebuildable);
    if is_rebuildable && outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        outcome = fs::create_dir_all(&path).and_then(|()| set_rebuildable(&parent, name, true));
    }
    outcome.and_then(|()| parent.sync_all()).map_err(|error| match error.raw_os_error() {
        Some(libc::EOPNOTSUPP) if count_losses(&parent).is_ok() => {
            Failure::new("the mount's daemon is of an earlier release")
                .hint("Use that release's command, or `tarn upgrade` the mount.")
        }
        Some(libc::EOPNOTSUPP) => not_in_a_mount(given)
            .hint("A mount's root cannot be marked. For that, mount with --async-close."),
        Some(libc::ENODATA) => {
            Failure::of(Kind::Absent, format!("{} has no mark", given.display()))
                .hint("`tarn status DIR` lists the marks.")
        }
        Some(libc::EPERM) => at(error).hint("Only the directory's owner, or root, may do that."),
        Some(libc::EBUSY) => at(error).hint(
            "Something is mounted on it or below it, or the daemon cannot see this program's mounts, as in a chroot.",
        ),
        Some(libc::ENOSPC) => Failure::new("the volume has as many marks as it may")
            .hint("Remove some, or mark a directory that holds several."),
        _ => at(error),
    })
}
