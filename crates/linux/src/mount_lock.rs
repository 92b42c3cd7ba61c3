//! Keeps one user's commands and daemons from changing what is mounted on a directory at once.
//!
//! The kernel mounts and unmounts by path. So what a process has found on a directory is what it acts on
//! only if no rival acts in between.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;
use std::{io, thread};

use rustix::process::geteuid;

/// A holder takes a few seconds at most, unless it has been paused.
const TRIES: u32 = 4000;
const BRIEF_TRIES: u32 = 200;
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// A POSIX lock on one byte of a file that no other user can open, and so none can hold up.
///
/// It is the process's: a child does not inherit it, and taking it a second time does not wait.
#[must_use]
pub struct MountLock {
    _file: Option<File>,
}

impl MountLock {
    /// Waits for the lock on `directory`, a path from [`resolve`](crate::mount_table::resolve). A user who has no
    /// runtime directory to write in goes without.
    pub fn take(directory: &Path) -> io::Result<Self> {
        Self::take_within(directory, TRIES)
    }

    /// The same for a daemon that is stopping, and has changes to save. It soon goes without.
    pub(crate) fn take_if_prompt(directory: &Path) -> Self {
        Self::take_within(directory, BRIEF_TRIES).unwrap_or(Self { _file: None })
    }

    fn take_within(directory: &Path, tries: u32) -> io::Result<Self> {
        let Ok(file) = open() else { return Ok(Self { _file: None }) };
        let byte = byte_for(directory);
        for _ in 0..tries {
            match try_lock(&file, byte) {
                Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)) => {
                    thread::sleep(RETRY_INTERVAL);
                }
                outcome => return Ok(Self { _file: outcome.ok().map(|()| file) }),
            }
        }
        Err(io::Error::other("another process is still mounting or unmounting there"))
    }
}

fn open() -> io::Result<File> {
    let path = match geteuid().as_raw() {
        0 => "/run/tarn.lock".to_owned(),
        user => format!("/run/user/{user}/tarn.lock"),
    };
    let flags = libc::O_CREAT | libc::O_NOFOLLOW;
    File::options().write(true).custom_flags(flags).mode(0o600).open(path)
}

/// From the FNV-1a hash of the mount namespace and the path, on which all builds agree.
fn byte_for(directory: &Path) -> libc::off_t {
    let mix = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    let namespace = fs::read_link("/proc/self/ns/mnt").unwrap_or_default();
    let bytes = namespace.as_os_str().as_bytes().iter().chain(directory.as_os_str().as_bytes());
    (bytes.fold(0xcbf2_9ce4_8422_2325, mix) >> 2) as libc::off_t
}

fn try_lock(file: &File, byte: libc::off_t) -> io::Result<()> {
    let (l_type, l_whence) = (libc::F_WRLCK as _, libc::SEEK_SET as _);
    let lock = libc::flock { l_type, l_whence, l_start: byte, l_len: 1, l_pid: 0 };
    // SAFETY: the descriptor is open, and the call only reads `lock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLK, &raw const lock) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
