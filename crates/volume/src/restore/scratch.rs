//! The private directory into which a restore or a merge copies, and which the next removes if that one was killed.
//!
//! The lock on a file beside it tells the living from the dead, but a command that has stalled can lose its lock. So the
//! copy is placed, or removed, only by whoever has renamed it away from its name with [`COPYING`].

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;

use rustix::fs::{FlockOperation, Mode, OFlags, RenameFlags};
use rustix::fs::{flock, mkdirat, openat, renameat_with};
use rustix::io::Errno;
use rustix::process::geteuid;
use tarn_host::HostRef;

use super::open_directory;
use super::placing::remove;
use crate::guarded_path::path_of;

const COPYING: &str = ".copying";
const DISCARDED: &str = ".discarded";
/// This file holds the directory's inode number, since others may be able to give its name to any of the caller's.
const LOCK: &str = ".lock";
/// They cannot give a file of the caller's the sticky bit.
const LOCK_MODE: u32 = 0o1600;

pub(crate) struct Scratch {
    /// What it is called once the copy is whole.
    pub(crate) name: String,
}

/// One whose command was killed. No other command touches it.
pub(crate) struct Abandoned {
    pub(crate) scratch: Scratch,
    lock: File,
}

impl Scratch {
    pub(crate) fn named_at_random(prefix: &str, host: &HostRef) -> Self {
        Self { name: format!("{prefix}{:016x}", host.random()) }
    }

    /// All that its restore may have to remove, in order.
    pub(crate) fn names(&self) -> [String; 3] {
        ["", COPYING, LOCK].map(|ending| self.name_with(ending))
    }

    pub(crate) fn name_while_copying(&self) -> String {
        self.name_with(COPYING)
    }

    /// Makes it durably. Gives the directory, and the lock, which is to be held until that has been [kept](Self::keep).
    pub(crate) fn make(&self, parent: &File) -> io::Result<(File, File)> {
        let mut lock = self.open_lock(parent, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)?;
        flock(&lock, FlockOperation::LockExclusive)?;
        let name = self.name_while_copying();
        mkdirat(parent, &name, Mode::RWXU)?;
        let directory = open_directory(parent, name.as_ref())?;
        lock.write_all(&directory.metadata()?.ino().to_le_bytes())?;
        lock.sync_all()?;
        Ok((directory, lock))
    }

    /// Puts it out of other commands' reach, and fails if one has taken it.
    pub(crate) fn keep(&self, parent: &File) -> io::Result<()> {
        self.rename(parent, "")
    }

    /// Removes it, kept or not, with all that it holds. If this is cut short, nobody takes the rest for a kept one.
    pub(crate) fn discard(&self, parent: &File) -> io::Result<()> {
        let discarded = self.name_with(DISCARDED);
        for name in [self.name_while_copying(), self.name.clone()] {
            match renameat_with(parent, name, parent, &discarded, RenameFlags::NOREPLACE) {
                Ok(()) | Err(Errno::NOENT) => {}
                Err(error) => return Err(error.into()),
            }
        }
        remove(parent, discarded.as_ref())?;
        self.remove_lock(parent)
    }

    pub(crate) fn remove_lock(&self, parent: &File) -> io::Result<()> {
        remove(parent, self.name_with(LOCK).as_ref())
    }

    /// The directory, if it is the caller's and has not been kept. Its command may be alive.
    pub(crate) fn open_unkept(&self, parent: &File) -> io::Result<Option<File>> {
        self.open(parent, COPYING)?.map_or_else(|| self.open(parent, DISCARDED), |it| Ok(Some(it)))
    }

    /// Takes it from its command, if that was the caller's and has ended.
    pub(crate) fn take_over(&self, parent: &File) -> io::Result<Abandoned> {
        let lock = self.open_own_lock(parent)?;
        flock(&lock, FlockOperation::NonBlockingLockExclusive)?;
        if self.open(parent, COPYING)?.is_some() {
            self.rename(parent, DISCARDED)?;
        }
        Ok(Abandoned { scratch: Self { name: self.name.clone() }, lock })
    }

    fn open(&self, parent: &File, ending: &str) -> io::Result<Option<File>> {
        let mut ino = Vec::new();
        self.open_own_lock(parent)?.take(8).read_to_end(&mut ino)?;
        match open_directory(parent, self.name_with(ending).as_ref()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Ok(it) if ino != it.metadata()?.ino().to_le_bytes() => Ok(None),
            opened => opened.map(Some),
        }
    }

    fn open_own_lock(&self, parent: &File) -> io::Result<File> {
        let lock = self.open_lock(parent, OFlags::RDONLY | OFlags::NONBLOCK)?;
        let found = lock.metadata()?;
        let is_own = (found.uid(), found.mode() & 0o1777) == (geteuid().as_raw(), LOCK_MODE);
        (found.is_file() && is_own).then_some(lock).ok_or(io::ErrorKind::PermissionDenied.into())
    }

    fn open_lock(&self, parent: &File, flags: OFlags) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(openat(parent, self.name_with(LOCK), flags, Mode::from_raw_mode(LOCK_MODE))?.into())
    }

    fn rename(&self, parent: &File, ending: &str) -> io::Result<()> {
        let (old, new) = (self.name_while_copying(), self.name_with(ending));
        Ok(renameat_with(parent, old, parent, new, RenameFlags::NOREPLACE)?)
    }

    fn name_with(&self, ending: &str) -> String {
        format!("{}{ending}", self.name)
    }
}

impl Abandoned {
    /// Removes it, unless it had been [kept](Scratch::keep). Returns whether it has.
    pub(crate) fn clear(&self, parent: &File) -> io::Result<bool> {
        let scratch = &self.scratch;
        if self.lock.metadata()?.len() == 0 {
            // Nothing had been copied, so the directory is empty if it is there.
            _ = fs::remove_dir(path_of(parent).join(scratch.name_while_copying()));
        } else if scratch.open(parent, "")?.is_some() {
            return Ok(false);
        } else if let Some(directory) = scratch.open(parent, DISCARDED)? {
            let mut entries = fs::read_dir(path_of(&directory))?;
            entries.try_for_each(|entry| remove(&directory, &entry?.file_name()))?;
            fs::remove_dir(path_of(parent).join(scratch.name_with(DISCARDED)))?;
        }
        scratch.remove_lock(parent).map(|()| true)
    }
}

/// Those that have a lock in `parent`, whoever has made them.
pub(crate) fn all_in(parent: &File, prefix: &str) -> Vec<Scratch> {
    let entries = fs::read_dir(path_of(parent)).into_iter().flatten().flatten();
    let names = entries.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(LOCK)?.into()));
    names.filter(|name: &String| name.starts_with(prefix)).map(|name| Scratch { name }).collect()
}
