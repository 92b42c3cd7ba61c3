//! A mount's life: attached to a directory, serving a filesystem, stopped.

mod connection;
mod place;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_fs::Filesystem;

pub use self::place::Place;
use crate::adapter::Adapter;
use crate::meter::Timings;
use crate::mount_lock::MountLock;
use crate::mount_table::{MountEntry, Unmount};
use crate::notifier::Notifier;
use crate::own_calls::OwnCalls;
use crate::readers::Readers;
use crate::replay;
use crate::requests::Dispatcher;
use crate::sentinel::Sentinel;

/// How a mount appears to the kernel.
#[derive(Clone, Debug)]
pub struct MountOptions {
    /// The volume's URL, for the mount table.
    pub source: String,
    /// Have the kernel refuse every change.
    pub read_only: bool,
    /// The volume never changes, so the kernel may keep its pages when the daemon has gone.
    pub is_snapshot: bool,
}

/// A mount whose requests wait, since it has no filesystem yet. Dropping it unmounts it.
///
/// Attaching comes first so that a bad mount point is found before the volume is touched.
pub struct Mount {
    device: File,
    attachment: Attachment,
    sentinel: Sentinel,
    is_read_only: bool,
}

/// A mount that is answering requests.
pub struct Serving {
    attachment: Attachment,
    dispatcher: &'static Dispatcher,
    readers: &'static Readers,
}

/// A mount's place in the tree, which it leaves when this is dropped.
struct Attachment {
    entry: MountEntry,
    id: Option<Vec<u8>>,
    notifier: Arc<Notifier>,
    /// Taken when it is about to leave.
    lock: Option<MountLock>,
}

impl Mount {
    /// Mounts on `directory`, a path from [`resolve`](crate::resolve). Root lets other users in.
    ///
    /// The caller holds the directory's [`MountLock`], or a rival's mount could be taken for this one.
    /// The mount stops working when the calling thread ends. The program must have called
    /// [`serve_if_sentinel`](crate::serve_if_sentinel).
    pub fn attach(directory: &Path, options: MountOptions) -> io::Result<Self> {
        let device = connection::open(directory, &options)?;
        let entry = MountEntry::at(directory)?
            .ok_or_else(|| io::Error::other("the new mount is not in the mount table"))?;
        let notifier =
            Notifier::new(device.as_fd()).inspect_err(|_| _ = entry.unmount(Unmount::Detach))?;
        let attachment =
            Attachment { id: entry.id(), entry, notifier: Arc::new(notifier), lock: None };
        connection::negotiate(&device)?;
        let sentinel = Sentinel::new(!options.is_snapshot)?;
        if let Err(error) = sentinel.post(&attachment.entry, attachment.notifier.device()) {
            tracing::warn!(
                %error,
                "there is no sentinel, so if this daemon is paused or killed, mappings may show old bytes \
                 and its mount may need `tarn umount`"
            );
        }
        Ok(Self { device, attachment, sentinel, is_read_only: options.read_only })
    }

    /// How the kernel lists this mount.
    pub fn entry(&self) -> &MountEntry {
        &self.attachment.entry
    }

    /// Where it is.
    pub fn place(&self) -> Place {
        let Attachment { entry, notifier, .. } = &self.attachment;
        Place { entry: entry.clone(), notifier: notifier.clone() }
    }

    /// Starts answering. Requests that must wait become tasks of the current runtime.
    pub fn serve(self, filesystem: Arc<Filesystem>) -> io::Result<Serving> {
        let Self { device, attachment, sentinel, is_read_only } = self;
        let Attachment { entry, notifier, .. } = &attachment;
        let devices = [device.as_fd(), notifier.device()].map(|it| it.as_raw_fd());
        let own_calls = OwnCalls::new(entry.clone(), devices);
        let adapter = Adapter::new(filesystem, notifier.clone(), own_calls, sentinel);
        // A process serves one mount until it exits, so requests may borrow all this for good.
        let dispatcher = &*Box::leak(Box::new(Dispatcher::new(adapter, entry.clone(), device)?));
        let locks = &dispatcher.adapter.cache.filesystem.locks;
        locks.finish_releases_with(Box::new(|ino| Box::pin(dispatcher.finish_releases(ino))));
        let quotas = &dispatcher.adapter.cache.filesystem.quotas;
        quotas.outlast_releases_with(Box::new(|| dispatcher.intake.catch_up().boxed()));
        tokio::spawn(dispatcher.adapter.keep_watch());
        // On a read-only mount, the kernel would refuse the calls that raise inotify events.
        if !is_read_only {
            tokio::spawn(replay::follow_changes(dispatcher.adapter.replay, &entry.device));
        }
        Ok(Serving { readers: Readers::start(dispatcher)?, dispatcher, attachment })
    }
}

impl Serving {
    /// Returns a function that gives the timings of the requests so far.
    pub fn timings(&self) -> impl Fn() -> Vec<Timings> + use<> {
        let dispatcher = self.dispatcher;
        || dispatcher.meter.read()
    }

    /// Returns a function that makes the kernel forget every inode that is not in use, and gives
    /// the number that are left.
    pub fn shedder(&self) -> impl Fn() -> BoxFuture<'static, usize> + use<> {
        let namespace = self.dispatcher.adapter.namespace;
        || namespace.shed_inodes().boxed()
    }

    /// Serves until somebody unmounts, or until `stop` ends, which unmounts even a busy mount.
    ///
    /// When this returns, no `write()` call is half-way through and no new one can start, so every
    /// file may be committed. And the kernel has no pages that would go out of date.
    pub async fn until(mut self, stop: impl Future<Output = ()>) {
        tokio::select! {
            () = self.readers.ended() => {}
            () = stop => {
                // Holding on makes the mount busy, which would fail a `tarn umount` that has the lock.
                self.attachment.lock();
                self.dispatcher.adapter.cache.own_calls.hold_on();
            }
        }
        drop(self.attachment);
        self.dispatcher.adapter.handles.stop_writes().await;
        self.dispatcher.adapter.handles.withdraw_pages().await;
    }
}

impl Attachment {
    /// Takes the lock of the directory on which the mount is now.
    fn lock(&mut self) {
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
        self.lock();
        // Our mount may have been detached already, and another may be in its place. Once our
        // connection has ended, that other mount can even have our device number.
        let detached = match MountEntry::at(&self.entry.directory) {
            Ok(Some(uppermost)) if uppermost == self.entry && self.notifier.is_connected() => {
                self.entry.unmount(Unmount::Detach)
            }
            outcome => outcome.map(drop),
        };
        if let Err(error) = detached {
            tracing::error!(%error, "cannot unmount");
        }
    }
}
