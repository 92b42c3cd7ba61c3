//! A mount's life: attached to a directory, serving a filesystem, stopped.

mod sentinel;
pub(crate) mod table;

use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::{io, thread};

use fuser::{Config, InitFlags, MountOption, Session, SessionACL};
use tarn_fs::Filesystem;
use tokio::sync::oneshot;

use self::table::{MountEntry, SUBTYPE, Unmount};
use crate::adapter::Adapter;
use crate::meter::Timings;
use crate::notifier::Notifier;
use crate::own_calls::OwnCalls;
use crate::requests::{Dispatcher, Requests};

/// Threads that read requests, and answer those that need no waiting.
/// One of them serves a lone caller, while the other stands by: see `requests/lingering.rs`.
const DISPATCH_THREADS: usize = 2;

/// How a mount appears to the kernel.
#[derive(Clone, Debug)]
pub struct MountOptions {
    /// The volume's URL, for the mount table.
    pub source: String,
    /// Have the kernel refuse every change.
    pub read_only: bool,
}

/// A mount whose requests wait, since it has no filesystem yet. Dropping it unmounts it.
///
/// Attaching comes first so that a bad mount point is found before the volume is touched.
pub struct Mount {
    session: Session<Requests>,
    entry: MountEntry,
    dispatcher: Arc<OnceLock<&'static Dispatcher>>,
    notifier: Arc<Notifier>,
    can_map_direct_handles: bool,
}

/// A mount that is answering requests.
pub struct Serving {
    entry: MountEntry,
    dispatcher: &'static Dispatcher,
    notifier: Arc<Notifier>,
    ended: oneshot::Receiver<io::Result<()>>,
}

impl Mount {
    /// Mounts on `directory`, a path from [`resolve`](crate::resolve). Root lets other users in.
    ///
    /// The mount stops working when the calling thread ends.
    pub fn attach(directory: &Path, options: MountOptions) -> io::Result<Self> {
        let mut config = Config::default();
        config.n_threads = Some(DISPATCH_THREADS);
        config.mount_options = vec![
            MountOption::FSName(options.source),
            MountOption::Subtype(SUBTYPE.to_owned()),
            MountOption::DefaultPermissions,
            MountOption::NoAtime,
            if options.read_only { MountOption::RO } else { MountOption::RW },
        ];
        if rustix::process::geteuid().is_root() {
            config.acl = SessionACL::All;
        }
        let dispatcher = Arc::default();
        let offered = Arc::new(OnceLock::new());
        let requests =
            Requests { dispatcher: Arc::clone(&dispatcher), offered: Arc::clone(&offered) };
        let session = Session::new(requests, directory, &config)?;
        let entry = MountEntry::at(directory)?
            .ok_or_else(|| io::Error::other("the new mount is not in the mount table"))?;
        if let Err(error) = sentinel::post(&entry) {
            tracing::warn!(%error, "if this daemon is killed, its mount may need `tarn umount`");
        }
        let notifier = Arc::new(Notifier::new(session.as_fd())?);
        let can_map_direct_handles =
            offered.get().is_some_and(|flags| flags.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP));
        if !can_map_direct_handles {
            tracing::warn!("before Linux 6.6, a read that races another mount can return zeros");
        }
        Ok(Self { session, entry, dispatcher, notifier, can_map_direct_handles })
    }

    /// How the kernel lists this mount.
    pub fn entry(&self) -> &MountEntry {
        &self.entry
    }

    /// Starts answering. Requests that must wait become tasks of the current runtime.
    pub fn serve(self, filesystem: Arc<Filesystem>) -> io::Result<Serving> {
        let devices = [self.session.as_fd(), self.notifier.device()].map(|it| it.as_raw_fd());
        let own_calls = OwnCalls::new(self.entry.clone(), devices);
        let adapter =
            Adapter::new(filesystem, self.notifier.clone(), own_calls, self.can_map_direct_handles);
        // A process serves one mount until it exits, so requests may borrow all this for good.
        let dispatcher = &*Box::leak(Box::new(Dispatcher::new(adapter, self.notifier.clone())));
        self.dispatcher.get_or_init(|| dispatcher);
        tokio::spawn(dispatcher.adapter.keep_watch());
        let (end, ended) = oneshot::channel();
        thread::Builder::new().name("fuse".into()).spawn(|| end.send(self.session.run()))?;
        Ok(Serving { entry: self.entry, dispatcher, notifier: self.notifier, ended })
    }
}

impl Serving {
    /// What tells, whenever it is called, how the requests so far have gone.
    pub fn timings(&self) -> impl Fn() -> Vec<Timings> + use<> {
        let dispatcher = self.dispatcher;
        || dispatcher.meter.read()
    }

    /// Serves until somebody unmounts, or until `stop` ends, which unmounts even a busy mount.
    ///
    /// No file is half-way through a `write()` by then or ever after, so all may be committed.
    pub async fn until(self, stop: impl Future<Output = ()>) {
        tokio::select! {
            outcome = self.ended => if let Ok(Err(error)) = outcome {
                tracing::error!(%error, "the connection to the kernel failed");
            },
            () = stop => {
                self.dispatcher.adapter.own_calls.hold_on();
                if let Err(error) = detach(&self.entry, &self.notifier) {
                    tracing::error!(%error, "cannot unmount");
                }
            }
        }
        self.dispatcher.adapter.stop_writes().await;
    }
}

fn detach(entry: &MountEntry, notifier: &Notifier) -> io::Result<()> {
    // Ours may be detached already, with another mount in its place. That can even have our
    // device number, once our connection has ended.
    match MountEntry::at(&entry.directory)? {
        Some(uppermost) if uppermost == *entry && notifier.is_connected() => {
            entry.unmount(Unmount::Detach)
        }
        _ => Ok(()),
    }
}
