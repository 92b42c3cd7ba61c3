//! Reading and overwriting a file under a lock.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::mapping::Mapping;
use super::reading::read;
use super::steps::{During, checked, close, open};
use crate::history::{Commit, Lock, Outcome};

pub(super) struct Update<'a> {
    pub offset: u64,
    pub bytes: &'a [u8],
    pub lock: Lock,
    pub commit: Commit,
}

impl Update<'_> {
    /// Returns what the file held before.
    pub(super) fn write(&self, path: &Path) -> io::Result<Outcome> {
        let file = open(path, File::options().read(true).write(true).create(true))?;
        self.set_lock(&file, true)?;
        let previous = read(&file)?;
        file.write_all_at(self.bytes, self.offset).during("write")?;
        match self.commit {
            Commit::Fsync => file.sync_all().during("fsync")?,
            _ => self.set_lock(&file, false)?,
        }
        close(file).map(|()| previous)
    }

    fn set_lock(&self, file: &File, locked: bool) -> io::Result<()> {
        let set_range = |command, l_start, l_len| {
            let l_type = if locked { libc::F_WRLCK } else { libc::F_UNLCK } as _;
            let range =
                libc::flock { l_type, l_whence: libc::SEEK_SET as _, l_start, l_len, l_pid: 0 };
            // SAFETY: the descriptor is open, and `range` outlives the call.
            checked(unsafe { libc::fcntl(file.as_raw_fd(), command, &range) })
        };
        loop {
            let result = match self.lock {
                Lock::Flock if locked => file.lock(),
                Lock::Flock => file.unlock(),
                Lock::Fcntl => set_range(libc::F_SETLKW, 0, 1),
                Lock::OpenDescription => {
                    set_range(libc::F_OFD_SETLKW, self.offset as i64, self.bytes.len() as i64)
                }
            };
            if !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::Interrupted) {
                return result.during(if locked { "lock" } else { "unlock" });
            }
        }
    }
}

/// Keeps mappings from one update to the next, so that only the lock can refresh their pages.
#[derive(Default)]
pub(super) struct Locker {
    mapped: HashMap<PathBuf, (Mapping, File)>,
}

impl Locker {
    /// The first update of a file is a write, which gives it a size and makes it durable.
    pub(super) fn store(&mut self, path: &Path, update: &Update) -> io::Result<Outcome> {
        let Some(mapped) = self.mapped.remove(path) else {
            let previous = update.write(path)?;
            let file = open(path, File::options().read(true).write(true))?;
            self.mapped.insert(path.into(), (Mapping::new(&file, update.bytes.len(), true)?, file));
            return Ok(previous);
        };
        let (mapping, file) = &mapped;
        update.set_lock(file, true)?;
        let previous = mapping.load()?;
        mapping.store(update.bytes)?;
        update.set_lock(file, false)?;
        self.mapped.insert(path.into(), mapped);
        Ok(previous)
    }
}
