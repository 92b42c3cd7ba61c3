//! A mount's life: attached to a directory, serving a filesystem, stopped.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_fs::Filesystem;
use tarn_linux::mount::{Attachment, MountOptions, Place};
use tarn_linux::readers::Readers;

use crate::adapter::Adapter;
use crate::meter::Timings;
use crate::mount_table::MountEntry;
use crate::own_calls::OwnCalls;
use crate::replay;
use crate::requests::Dispatcher;
use crate::sentinel::Sentinel;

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
    readers: Arc<Readers<&'static Dispatcher>>,
}

impl Mount {
    /// Mounts on `directory`, a path from [`resolve`](crate::resolve). Root lets other users in.
    ///
    /// The caller holds the directory's [`MountLock`], or a rival's mount could be taken for this one.
    /// The mount stops working when the calling thread ends. The program must have called
    /// [`serve_if_sentinel`](crate::serve_if_sentinel).
    pub fn attach(directory: &Path, options: MountOptions) -> io::Result<Self> {
        let (attachment, device) = Attachment::new(directory, &options)?;
        let sentinel = attachment.post_sentinel(&options)?;
        Ok(Self { device, attachment, sentinel, is_read_only: options.read_only })
    }

    /// A file in memory, which the sentinel hands back to this program after the daemon's death.
    pub fn will(&self) -> io::Result<File> {
        self.sentinel.will.try_clone()
    }

    /// How the kernel lists this mount.
    pub fn entry(&self) -> &MountEntry {
        &self.attachment.entry
    }

    /// Where it is.
    pub fn place(&self) -> Place {
        self.attachment.place()
    }

    /// Starts answering. Requests that must wait become tasks of the current runtime.
    pub fn serve(self, filesystem: Arc<Filesystem>) -> io::Result<Serving> {
        let Self { device, attachment, sentinel, is_read_only } = self;
        let Attachment { entry, notifier, .. } = &attachment;
        let devices = [device.as_fd(), notifier.device()].map(|it| it.as_raw_fd());
        let own_calls = Arc::new(OwnCalls::new(entry.clone(), devices));
        let adapter = Adapter::new(filesystem, notifier.clone(), own_calls, sentinel);
        // A process serves one mount until it exits, so requests may borrow all this for good.
        let dispatcher = &*Box::leak(Box::new(Dispatcher::new(adapter, entry.clone(), device)?));
        let locks = &dispatcher.adapter.cache.filesystem.locks;
        locks.finish_releases_with(Box::new(|ino| Box::pin(dispatcher.finish_releases(ino))));
        let quotas = &dispatcher.adapter.cache.filesystem.quotas;
        quotas.outlast_releases_with(Box::new(|| dispatcher.channel.catch_up().boxed()));
        tokio::spawn(dispatcher.adapter.keep_watch());
        // On a read-only mount, the kernel would refuse the calls that raise inotify events.
        if !is_read_only {
            tokio::spawn(replay::follow_changes(dispatcher.adapter.replay, &entry.device));
        }
        Ok(Serving { readers: Readers::start(Arc::new(dispatcher))?, dispatcher, attachment })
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
