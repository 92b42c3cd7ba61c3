//! Where a daemon has put its mount, as its own mount namespace shows it.

use std::sync::Arc;
use std::{fs, io};

use crate::mount_table::MountEntry;
use crate::notifier::Notifier;

/// The directory on which this process has mounted its volume.
#[derive(Clone)]
pub struct Place {
    pub(super) entry: MountEntry,
    pub(super) notifier: Arc<Notifier>,
}

impl Place {
    /// How the kernel lists the mount.
    pub fn entry(&self) -> &MountEntry {
        &self.entry
    }

    /// Whether the mount, or a copy of it, is still anywhere.
    pub fn is_connected(&self) -> bool {
        self.notifier.is_connected()
    }

    /// Where the mount still is, if only beneath another. That is where it was put, unless it has been
    /// moved, or a directory above it renamed, so that it is now `elsewhere`.
    pub fn find(&self, elsewhere: &str) -> io::Result<Option<MountEntry>> {
        let directories = self.entry.directories_in(&fs::read("/proc/self/mountinfo")?);
        let first = directories.iter().find(|it| **it == self.entry.directory);
        let found = first.or(directories.iter().find(|it| it.to_string_lossy() == elsewhere));
        // Once our connection has ended, another mount can have our device number.
        let found = found.filter(|_| self.notifier.is_connected());
        Ok(found.map(|directory| MountEntry { directory: directory.into(), ..self.entry.clone() }))
    }
}
