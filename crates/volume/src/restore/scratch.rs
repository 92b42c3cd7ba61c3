//! The private directory into which a restore copies, and which the next restore removes if that one was killed.
//!
//! The lock on a file beside it tells the living from the dead, but a restore that has stalled can lose its lock. So the
//! copy is placed, or removed, only by whoever has renamed it away from its name with [`COPYING`].

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;

use rustix::fs::{FlockOperation, Mode, OFlags, RenameFlags};
use rustix::fs::{flock, mkdirat, openat, renameat_with};
use rustix::process::geteuid;
use tarn_host::HostRef;

use super::open_directory;
use super::placing::remove;
use crate::guarded_path::path_of;

const PREFIX: &str = ".tarn-restore-";
const COPYING: &str = ".copying";
const DISCARDED: &str = ".discarded";
/// This file holds the directory's inode number, since others may be able to give its name to any of the caller's.
const LOCK: &str = ".lock";
/// They cannot give a file of the caller's the sticky bit.
const LOCK_MODE: u32 = 0o1600;

pub(super) struct Scratch {
    /// What it is called once the copy is whole.
    pub(super) name: String,
}

impl Scratch {
    pub(super) fn named_at_random(host: &HostRef) -> Self {
        Self { name: format!("{PREFIX}{:016x}", host.random()) }
    }

    /// All that its restore may have to remove, in order.
    pub(super) fn names(&self) -> [String; 3] {
        ["", COPYING, LOCK].map(|ending| self.name_with(ending))
    }

    pub(super) fn name_while_copying(&self) -> String {
        self.name_with(COPYING)
    }

    /// Gives the directory, and the lock, which is to be held until that has been [kept](Self::keep).
    pub(super) fn make(&self, parent: &File) -> io::Result<(File, File)> {
        let name = self.name_while_copying();
        mkdirat(parent, &name, Mode::RWXU)?;
        let directory = open_directory(parent, name.as_ref())?;
        let mut lock = self.open_lock(parent, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)?;
        flock(&lock, FlockOperation::LockExclusive)?;
        lock.write_all(&directory.metadata()?.ino().to_le_bytes())?;
        lock.sync_all()?;
        Ok((directory, lock))
    }

    /// Puts it out of other restores' reach, and fails if one has taken it.
    pub(super) fn keep(&self, parent: &File) -> io::Result<()> {
        self.rename(parent, "")
    }

    fn remove_if_abandoned(&self, parent: &File) -> io::Result<()> {
        let mut lock = self.open_lock(parent, OFlags::RDONLY | OFlags::NONBLOCK)?;
        let found = lock.metadata()?;
        if !found.is_file()
            || (found.uid(), found.mode() & 0o1777) != (geteuid().as_raw(), LOCK_MODE)
        {
            return Ok(());
        }
        flock(&lock, FlockOperation::NonBlockingLockExclusive)?;
        let mut ino = [0; 8];
        lock.read_exact(&mut ino)?;
        let open = |ending| match open_directory(parent, self.name_with(ending).as_ref()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok::<_, io::Error>(None),
            Ok(it) if it.metadata()?.ino() != u64::from_le_bytes(ino) => Ok(None),
            opened => opened.map(Some),
        };
        if open(COPYING)?.is_some() {
            self.rename(parent, DISCARDED)?;
        }
        if let Some(directory) = open(DISCARDED)? {
            let mut entries = fs::read_dir(path_of(&directory))?;
            entries.try_for_each(|entry| remove(&directory, &entry?.file_name()))?;
            fs::remove_dir(path_of(parent).join(self.name_with(DISCARDED)))?;
        }
        fs::remove_file(path_of(parent).join(self.name_with(LOCK)))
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

/// Removes, as far as it can, the unfinished copies that the caller's killed restores have left in `parent`.
pub(super) fn remove_abandoned(parent: &File) {
    let entries = fs::read_dir(path_of(parent)).into_iter().flatten().flatten();
    let names = entries.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(LOCK)?.into()));
    for name in Vec::from_iter(names.filter(|name: &String| name.starts_with(PREFIX))) {
        let scratch = Scratch { name };
        if let Err(error) = scratch.remove_if_abandoned(parent) {
            tracing::info!("leaving {}: {error}", scratch.name);
        }
    }
}
