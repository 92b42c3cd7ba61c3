//! A mount's life: attached to a directory, serving a filesystem, stopped.

mod sentinel;
pub(crate) mod table;

use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use fuser::{Config, MountOption, Session, SessionACL};
use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_fs::Filesystem;
use tokio::sync::oneshot;

use self::table::{MountEntry, SUBTYPE, Unmount};
use crate::adapter::Adapter;
use crate::meter::Timings;
use crate::notifier::Notifier;
use crate::own_calls::OwnCalls;
use crate::requests::{Dispatcher, Requests};
use crate::threads::Thread;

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
        let requests = Requests { dispatcher: Arc::clone(&dispatcher) };
        let session = Session::new(requests, directory, &config)?;
        let entry = MountEntry::at(directory)?
            .ok_or_else(|| io::Error::other("the new mount is not in the mount table"))?;
        if let Err(error) = sentinel::post(&entry) {
            tracing::warn!(%error, "if this daemon is killed, its mount may need `tarn umount`");
        }
        let notifier = Arc::new(Notifier::new(session.as_fd())?);
        Ok(Self { session, entry, dispatcher, notifier })
    }

    /// How the kernel lists this mount.
    pub fn entry(&self) -> &MountEntry {
        &self.entry
    }

    /// Starts answering. Requests that must wait become tasks of the current runtime.
    pub fn serve(self, filesystem: Arc<Filesystem>) -> io::Result<Serving> {
        let devices = [self.session.as_fd(), self.notifier.device()].map(|it| it.as_raw_fd());
        let own_calls = OwnCalls::new(self.entry.clone(), devices);
        let adapter = Adapter::new(filesystem, self.notifier.clone(), own_calls);
        // A process serves one mount until it exits, so requests may borrow all this for good.
        let dispatcher = &*Box::leak(Box::new(Dispatcher::new(adapter, self.notifier.clone())));
        self.dispatcher.get_or_init(|| dispatcher);
        tokio::spawn(dispatcher.adapter.keep_watch());
        let (end, mut ended) = oneshot::channel();
        let session = thread::Builder::new().name("fuse".into());
        let session = session.spawn(|| end.send(self.session.run())).map_err(no_thread)?;
        // If it cannot start all its threads it unmounts, and by then must not have been called ready.
        while !Thread::exists_here(&format!("fuser-{}", DISPATCH_THREADS - 1)) {
            if session.is_finished() {
                ended.try_recv().map_err(io::Error::other)?.map_err(no_thread)?;
                break;
            }
            thread::sleep(Duration::from_micros(100));
        }
        Ok(Serving { entry: self.entry, dispatcher, notifier: self.notifier, ended })
    }
}

impl Serving {
    /// What tells, whenever it is called, how the requests so far have gone.
    pub fn timings(&self) -> impl Fn() -> Vec<Timings> + use<> {
        let dispatcher = self.dispatcher;
        || dispatcher.meter.read()
    }

    /// What has the kernel forget every inode that is not in use, and tells how many are left.
    pub fn shedder(&self) -> impl Fn() -> BoxFuture<'static, usize> + use<> {
        let adapter = &self.dispatcher.adapter;
        || adapter.shed_inodes().boxed()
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

fn no_thread(error: io::Error) -> io::Error {
    io::Error::other(format!("cannot start a thread: {error}"))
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
