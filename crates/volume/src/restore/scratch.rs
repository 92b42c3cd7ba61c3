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

/// One whose command was killed after it had [kept](Scratch::keep) it.
pub(crate) struct Kept {
    pub(crate) scratch: Scratch,
    _lock: File,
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

    /// Gives the lock if it had been kept.
    fn remove_if_abandoned(&self, parent: &File) -> io::Result<Option<File>> {
        let mut lock = self.open_lock(parent, OFlags::RDONLY | OFlags::NONBLOCK)?;
        let found = lock.metadata()?;
        if !found.is_file()
            || (found.uid(), found.mode() & 0o1777) != (geteuid().as_raw(), LOCK_MODE)
        {
            return Ok(None);
        }
        flock(&lock, FlockOperation::NonBlockingLockExclusive)?;
        let mut ino = [0; 8];
        if lock.metadata()?.len() == 0 {
            // Nothing had been copied, so the directory is empty if it is there.
            _ = fs::remove_dir(path_of(parent).join(self.name_while_copying()));
            return self.remove_lock(parent).map(|()| None);
        }
        lock.read_exact(&mut ino)?;
        let open = |ending| match open_directory(parent, self.name_with(ending).as_ref()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok::<_, io::Error>(None),
            Ok(it) if it.metadata()?.ino() != u64::from_le_bytes(ino) => Ok(None),
            opened => opened.map(Some),
        };
        if open(COPYING)?.is_some() {
            self.rename(parent, DISCARDED)?;
        }
        if open("")?.is_some() {
            return Ok(Some(lock));
        }
        if let Some(directory) = open(DISCARDED)? {
            let mut entries = fs::read_dir(path_of(&directory))?;
            entries.try_for_each(|entry| remove(&directory, &entry?.file_name()))?;
            fs::remove_dir(path_of(parent).join(self.name_with(DISCARDED)))?;
        }
        self.remove_lock(parent).map(|()| None)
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

/// Removes, as far as it can, the unfinished copies that the caller's killed commands have left in `parent`. Gives the finished ones.
pub(crate) fn clear_abandoned(parent: &File, prefix: &str) -> Vec<Kept> {
    let entries = fs::read_dir(path_of(parent)).into_iter().flatten().flatten();
    let names = entries.filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(LOCK)?.into()));
    let mut kept = Vec::new();
    for name in Vec::from_iter(names.filter(|name: &String| name.starts_with(prefix))) {
        let scratch = Scratch { name };
        match scratch.remove_if_abandoned(parent) {
            Ok(found) => kept.extend(found.map(|_lock| Kept { scratch, _lock })),
            Err(error) => tracing::info!("leaving {}: {error}", scratch.name),
        }
    }
    kept
}
