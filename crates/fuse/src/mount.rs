//! A mount's life: attached to a directory, serving a filesystem, stopped.

mod testator;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_format::Ino;
use tarn_fs::Filesystem;
use tarn_linux::bequest::Deposit;
use tarn_linux::id_maps::Mappable;
use tarn_linux::mappers::Mappers;
use tarn_linux::mount::{Attachment, MountOptions, Place};
use tarn_linux::mount_table::MountEntry;
use tarn_linux::own_calls::{OwnCalls, Shelf};
use tarn_linux::readers::Readers;
use tarn_linux::sentinel::Sentinel;
use tarn_mirror::timing::SUCCESSION_TIME;
use tokio::time::{Instant, sleep_until};

pub use self::testator::Testator;
use crate::adapter::Adapter;
use crate::dispatch::{Dispatcher, Program, Timings, Vigil};
use crate::driver::Linux;
use crate::kernel_cache::KernelCache;
use crate::namespace::shedding::Held;
use crate::programs::is_named_after_database;
use crate::twins::TwinRoom;

/// A mount whose requests wait, since it has no filesystem yet. Dropping it unmounts it.
///
/// Attaching comes first so that a bad mount point is found before the volume is touched.
pub struct Mount {
    device: File,
    attachment: Attachment,
    sentinel: Sentinel,
    shelf: &'static Shelf,
    scratch: Option<File>,
    options: MountOptions,
    /// When it was taken over from a predecessor, if it was, and what keeps its calls' deadlines meanwhile.
    inherited: Option<(Instant, Vigil)>,
}

/// A mount that is answering requests.
pub struct Serving {
    attachment: Attachment,
    dispatcher: Arc<Dispatcher>,
    readers: Arc<Readers<Dispatcher>>,
    can_resend: bool,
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
        let shelf = Shelf::new()?;
        let (attachment, device) = Attachment::new(directory, &options)?;
        let sentinel = attachment.post_sentinel(&options)?;
        Ok(Self { device, attachment, sentinel, shelf, scratch, options, inherited: None })
    }

    /// The same for an heir, given its predecessor's [`Self::identity`] and connection. Dropping this one leaves it mounted.
    pub fn inherit(
        identity: (MountEntry, Option<Vec<u8>>),
        (device, deposit, vigil): (File, Deposit, Vigil),
        options: MountOptions,
        scratch: Option<File>,
    ) -> io::Result<Self> {
        let shelf = Shelf::inherit(deposit.read()?.unwrap_or_default())?;
        let (attachment, sentinel) = Attachment::inherit(identity, &device, &options, deposit)?;
        let inherited = Some((Instant::now(), vigil));
        Ok(Self { device, attachment, sentinel, shelf, scratch, options, inherited })
    }

    /// What tells this mount from any other.
    pub fn identity(&self) -> (MountEntry, Option<Vec<u8>>) {
        (self.attachment.entry.clone(), self.attachment.id.clone())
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
    ///
    /// This user's daemons share `folder`, where nobody else may write.
    pub async fn serve(self, filesystem: Arc<Filesystem>, folder: &Path) -> io::Result<Serving> {
        let Self { device, mut attachment, sentinel, shelf, scratch, options, inherited } = self;
        let estate = filesystem.succession.estate().clone();
        let twin_room = TwinRoom::new(scratch, estate.clone());
        let mut arrivals = None;
        if let Some((inherited_at, vigil)) = inherited {
            arrivals = Some(vigil.end().await?);
            sleep_until(inherited_at + SUCCESSION_TIME).await;
        }
        let Attachment { entry, notifier, .. } = &attachment;
        let devices = [device.as_fd(), notifier.device()].map(|it| it.as_raw_fd());
        let own_calls = Arc::new(OwnCalls::new(entry.clone(), devices, shelf));
        let nodes = Linux::nodes(notifier, is_named_after_database, options.read_only, estate);
        let cache =
            KernelCache::new(filesystem, nodes, notifier.clone(), own_calls, sentinel, twin_room);
        cache.spare_clean_mappings().await;
        let mappable = options.allows_id_maps.then(|| Mappable::of(entry));
        let adapter = Adapter::new(Arc::new(cache), mappable);
        tokio::spawn(adapter.replay.clone().survey_outsiders());
        // An inherited run's members would otherwise wait for the store, as if outsiders watched everything.
        if adapter.cache.filesystem.batches.has_run() {
            adapter.replay.eavesdroppers.note_run().await;
        }
        let mut inherited = adapter.inherit()?;
        let abandoned = std::mem::take(&mut inherited.abandoned);
        let dispatcher = Arc::new(Dispatcher::new(
            adapter,
            entry.clone(),
            device,
            inherited,
            options.is_strict(),
        )?);
        dispatcher.report_releases();
        tokio::spawn(dispatcher.adapter.keep_watch());
        // On a read-only mount, the kernel would refuse the calls that raise inotify events.
        if !options.read_only {
            tokio::spawn(tarn_inotify::follow_changes(
                dispatcher.adapter.replay.clone(),
                &entry.device,
                folder,
            ));
        }
        if let Some(arrivals) = arrivals {
            dispatcher.adapter.cache.filesystem.succession.finish_inheriting();
            dispatcher.take_over(abandoned, arrivals);
        }
        let (can_resend, readers) = (notifier.can_resend(), Readers::start(dispatcher.clone())?);
        (attachment.is_left_in_place, attachment.is_served) = (false, true);
        Ok(Serving { readers, dispatcher, attachment, can_resend })
    }
}

/// What a mount's requests cost.
#[derive(Clone)]
pub struct Gauges(Arc<Dispatcher>);

impl Gauges {
    /// The timings of the requests so far.
    pub fn timings(&self) -> Vec<Timings> {
        self.0.meter.read()
    }

    /// The programs that make requests in the next `period`. Those that wait longest come first.
    pub async fn programs(&self, period: Duration) -> Vec<Program> {
        self.0.callers.survey(period).await
    }
}

impl Serving {
    /// The means of having this daemon replaced.
    pub fn testator(&self) -> Testator {
        Testator { dispatcher: self.dispatcher.clone(), can_resend: self.can_resend }
    }

    /// The means of looking at its requests.
    pub fn gauges(&self) -> Gauges {
        Gauges(self.dispatcher.clone())
    }

    /// Returns a function that makes the kernel forget every inode that is not in use.
    pub fn shedder(&self) -> impl Fn() -> BoxFuture<'static, Held> + use<> {
        let namespace = self.dispatcher.adapter.namespace.clone();
        move || namespace.clone().find_held().boxed()
    }

    /// Does so whenever there are too many, and then calls `after`. It never ends.
    pub fn bound_inodes(&self, after: fn()) -> impl Future<Output = ()> + use<> {
        self.dispatcher.adapter.namespace.clone().bound_inodes(after)
    }

    /// Lists the files that have lost writes of which no call has told anybody, even once the mount has ended.
    pub fn untold_losses(&self) -> impl Fn() -> BTreeSet<Ino> + use<> {
        self.dispatcher.adapter.losers.untold()
    }

    /// Serves until somebody unmounts, or until `stop` ends, which unmounts even a busy mount.
    ///
    /// When this returns, no `write()` call is half-way through and no new one can start, so every
    /// file may be committed. And the kernel has no pages that would go out of date.
    pub async fn until(mut self, stop: impl Future<Output = ()>) {
        tokio::select! {
            () = self.readers.ended() => tracing::info!("the mount has been unmounted or aborted"),
            () = stop => {
                // Holding on makes the mount busy, which would fail a `tarn umount` that has the lock.
                self.attachment.lock();
                self.dispatcher.adapter.cache.own_calls.hold_on();
            }
        }
        self.dispatcher.adapter.cache.filesystem.batches.note_failed_calls();
        self.testator().disinherit();
        let entry = self.attachment.entry.clone();
        Mappers(self.dispatcher.adapter.cache.notifier.device()).stop_serving(&entry.device);
        drop(self.attachment);
        self.dispatcher.adapter.tables.remove_all();
        self.dispatcher.adapter.cache.withdraw_if_aborted(entry).await;
        self.dispatcher.adapter.handles.stop_writes().await;
        self.dispatcher.adapter.handles.withdraw_pages().await;
        self.dispatcher.adapter.losers.excuse_removed().await;
    }
}
