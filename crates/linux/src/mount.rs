//! Attaching a FUSE connection to a directory, and taking it away again.

mod connection;
mod options;
mod place;
mod requirements;

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

pub use self::options::MountOptions;
pub use self::place::Place;
pub use self::requirements::Lack;
use self::requirements::lack_for_inspecting;
use crate::bequest::Deposit;
use crate::mount_lock::MountLock;
use crate::mount_table::{MountEntry, Unmount};
use crate::notifier::Notifier;
use crate::sentinel::Sentinel;

/// A mount's place in the tree, which it leaves when this is dropped.
pub struct Attachment {
    /// How the kernel lists the mount.
    pub entry: MountEntry,
    /// By which it is found if it has been moved.
    pub id: Option<Vec<u8>>,
    /// The way to its kernel's caches.
    pub notifier: Arc<Notifier>,
    /// Taken when it is about to leave.
    lock: Option<MountLock>,
    /// Whether dropping this leaves the mount to another daemon.
    pub is_left_in_place: bool,
    /// Whether its requests are being read. Otherwise nobody would answer the one that an unmount sends.
    pub is_served: bool,
}

impl Attachment {
    /// Mounts on `directory`, whose [`MountLock`] the caller holds. It also returns the connection.
    pub fn new(directory: &Path, options: &MountOptions) -> io::Result<(Self, File)> {
        if options.is_strict()
            && let Some(lack) = lack_for_inspecting()?
        {
            return Err(io::Error::other(lack));
        }
        let device = connection::open(directory, options)?;
        let entry = MountEntry::at(directory)?
            .ok_or_else(|| io::Error::other("the new mount is not in the mount table"))?;
        let notifier =
            Notifier::new(device.as_fd()).inspect_err(|_| _ = entry.unmount(Unmount::Detach))?;
        let attachment = Self {
            id: entry.id(),
            entry,
            notifier: Arc::new(notifier),
            lock: None,
            is_left_in_place: false,
            is_served: false,
        };
        connection::negotiate(&device, options)?;
        Ok((attachment, device))
    }

    /// Takes over a predecessor's mount, and relieves its sentinel. A failure leaves both as they are.
    pub fn inherit(
        (entry, id): (MountEntry, Option<Vec<u8>>),
        device: &File,
        options: &MountOptions,
        deposit: Deposit,
    ) -> io::Result<(Self, Sentinel)> {
        let entry = id.as_ref().and_then(|id| entry.followed(id)).unwrap_or(entry);
        let notifier = Arc::new(Notifier::new(device.as_fd())?);
        let mut sentinel = Sentinel::new(!options.is_snapshot)?;
        sentinel.post(&entry, notifier.device(), deposit)?;
        let (is_left_in_place, is_served) = (true, false);
        Ok((Self { entry, id, notifier, lock: None, is_left_in_place, is_served }, sentinel))
    }

    /// Starts the mount's sentinel. Call this on the main thread, before any request is read.
    pub fn post_sentinel(&self, options: &MountOptions) -> io::Result<Sentinel> {
        let mut sentinel = Sentinel::new(!options.is_snapshot)?;
        if let Err(error) = sentinel.post(&self.entry, self.notifier.device(), Deposit::new()?) {
            options.do_without(Lack::Sentinel(error))?;
        }
        Ok(sentinel)
    }

    /// Where it is.
    pub fn place(&self) -> Place {
        Place { entry: self.entry.clone(), notifier: self.notifier.clone() }
    }

    /// Takes the lock of the directory on which the mount is now.
    pub fn lock(&mut self) {
        if self.lock.is_none() && self.notifier.is_connected() {
            if let Some(entry) = self.id.as_ref().and_then(|id| self.entry.followed(id)) {
                self.entry = entry;
            }
            self.lock = Some(MountLock::take_if_prompt(&self.entry.directory));
        }
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        if self.is_left_in_place {
            return;
        }
        self.lock();
        // Our mount may have been detached already, and another may be in its place. Once our
        // connection has ended, that other mount can even have our device number.
        let detached = match MountEntry::at(&self.entry.directory) {
            Ok(Some(uppermost)) if uppermost == self.entry && self.notifier.is_connected() => {
                self.entry.unmount(if self.is_served { Unmount::Detach } else { Unmount::Abort })
            }
            outcome => outcome.map(drop),
        };
        if let Err(error) = detached {
            tracing::error!(%error, "cannot unmount");
        }
    }
}
