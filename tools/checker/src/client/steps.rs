//! Steps that many actions share, and what their errors mean.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::fd::IntoRawFd;
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::history::{Commit, Outcome};

pub(super) fn finish_names(paths: &[&Path], commit: Commit) -> io::Result<Outcome> {
    if commit == Commit::Fsync {
        for directory in paths.iter().filter_map(|path| path.parent()) {
            File::open(directory).during("opendir")?.sync_all().during("fsync of directory")?;
        }
    }
    Ok(Outcome::Done)
}

pub(super) fn open(path: &Path, options: &OpenOptions) -> io::Result<File> {
    with_parent(path, || options.open(path).during("open"))
}

pub(super) fn with_parent<T>(path: &Path, create: impl Fn() -> io::Result<T>) -> io::Result<T> {
    match create() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            make_parent(path).and_then(|()| create())
        }
        other => other,
    }
}

pub(super) fn make_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().expect("paths are inside the mount");
    // Its error is not an answer about `path`, so it must not pass for a refusal.
    fs::create_dir_all(parent).map_err(|error| io::Error::other(format!("mkdir -p: {error}")))
}

/// Unlike dropping the file, this reports errors.
pub(super) fn close(file: File) -> io::Result<()> {
    // SAFETY: `into_raw_fd` hands over the descriptor, so it is closed only here.
    checked(unsafe { libc::close(file.into_raw_fd()) }).during("close")
}

/// Each close of a dup asks for a commit, which must not catch half of the write.
pub(super) fn while_closing_dups(
    file: &File,
    write: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let (started, writing) = (Barrier::new(2), AtomicBool::new(true));
    thread::scope(|scope| {
        scope.spawn(|| {
            started.wait();
            while writing.load(Ordering::Relaxed) {
                drop(file.try_clone());
            }
        });
        started.wait();
        let written = write();
        writing.store(false, Ordering::Relaxed);
        written
    })
}

pub(super) fn checked(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub(super) fn unless_absent<T>(
    first: io::Result<T>,
    rest: impl FnOnce(T) -> io::Result<Outcome>,
) -> io::Result<Outcome> {
    match first {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Outcome::Absent),
        other => rest(other?),
    }
}

pub(super) fn unless_exists<T>(
    first: io::Result<T>,
    rest: impl FnOnce(T) -> io::Result<Outcome>,
) -> io::Result<Outcome> {
    match first {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(Outcome::Exists),
        other => rest(other?),
    }
}

pub(super) trait During<T> {
    /// Adds the name of the system call to its error.
    fn during(self, call: &str) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> During<T> for Result<T, E> {
    fn during(self, call: &str) -> io::Result<T> {
        self.map_err(E::into)
            .map_err(|error| io::Error::new(error.kind(), format!("{call}: {error}")))
    }
}
