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

    /// Whether the mount is still there, if only beneath another.
    pub fn is_occupied(&self) -> io::Result<bool> {
        let directories = self.entry.directories_in(&fs::read("/proc/self/mountinfo")?);
        // Once our connection has ended, another mount can have our device number.
        Ok(directories.iter().any(|it| *it == self.entry.directory) && self.notifier.is_connected())
    }
}
