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
use tarn_linux::mount_table::MountEntry;
use tarn_linux::own_calls::OwnCalls;
use tarn_linux::readers::Readers;
use tarn_linux::sentinel::Sentinel;

use crate::adapter::Adapter;
use crate::dispatch::{Dispatcher, Timings};
use crate::driver::Linux;
use crate::kernel_cache::KernelCache;
use crate::programs::is_named_after_database;
use crate::twins::TwinRoom;

/// A mount whose requests wait, since it has no filesystem yet. Dropping it unmounts it.
///
/// Attaching comes first so that a bad mount point is found before the volume is touched.
pub struct Mount {
    device: File,
    attachment: Attachment,
    sentinel: Sentinel,
    twin_room: TwinRoom,
    is_read_only: bool,
}

/// A mount that is answering requests.
pub struct Serving {
    attachment: Attachment,
    dispatcher: Arc<Dispatcher>,
    readers: Arc<Readers<Dispatcher>>,
}

impl Mount {
    /// Mounts on `directory`, a path from [`resolve`](crate::resolve). Root lets other users in.
    ///
    /// The caller holds the directory's [`MountLock`](crate::MountLock), or a rival's mount could be taken for this one.
    /// The mount stops working when the calling thread ends. The program must have called
    /// [`serve_if_sentinel`](crate::serve_if_sentinel).
    ///
    /// `scratch` is an empty, private file outside the mount, for the copies of mapped pages. Without one, large mappings are slow.
    pub fn attach(
        directory: &Path,
        options: MountOptions,
        scratch: Option<File>,
    ) -> io::Result<Self> {
        let (attachment, device) = Attachment::new(directory, &options)?;
        let sentinel = attachment.post_sentinel(&options)?;
        let twin_room = TwinRoom::new(scratch);
        Ok(Self { device, attachment, sentinel, twin_room, is_read_only: options.read_only })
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
        let Self { device, attachment, sentinel, twin_room, is_read_only } = self;
        let Attachment { entry, notifier, .. } = &attachment;
        let devices = [device.as_fd(), notifier.device()].map(|it| it.as_raw_fd());
        let own_calls = Arc::new(OwnCalls::new(entry.clone(), devices));
        let nodes = Linux::nodes(notifier, is_named_after_database);
        let cache =
            KernelCache::new(filesystem, nodes, notifier.clone(), own_calls, sentinel, twin_room);
        let adapter = Adapter::new(Arc::new(cache));
        let dispatcher = Arc::new(Dispatcher::new(adapter, entry.clone(), device)?);
        dispatcher.report_releases();
        tokio::spawn(dispatcher.adapter.keep_watch());
        // On a read-only mount, the kernel would refuse the calls that raise inotify events.
        if !is_read_only {
            tokio::spawn(tarn_inotify::follow_changes(
                dispatcher.adapter.replay.clone(),
                &entry.device,
            ));
        }
        Ok(Serving { readers: Readers::start(dispatcher.clone())?, dispatcher, attachment })
    }
}

impl Serving {
    /// Returns a function that gives the timings of the requests so far.
    pub fn timings(&self) -> impl Fn() -> Vec<Timings> + use<> {
        let dispatcher = self.dispatcher.clone();
        move || dispatcher.meter.read()
    }

    /// Returns a function that makes the kernel forget every inode that is not in use, and gives
    /// the number that are left.
    pub fn shedder(&self) -> impl Fn() -> BoxFuture<'static, usize> + use<> {
        let namespace = self.dispatcher.adapter.namespace.clone();
        move || namespace.clone().shed_inodes().boxed()
    }

    /// Does so whenever there are too many, and then calls `after`. It never ends.
    pub fn bound_inodes(&self, after: fn()) -> impl Future<Output = ()> + use<> {
        self.dispatcher.adapter.namespace.clone().bound_inodes(after)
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
        self.dispatcher.adapter.tables.remove_all();
        self.dispatcher.adapter.handles.stop_writes().await;
        self.dispatcher.adapter.handles.withdraw_pages().await;
    }
}
