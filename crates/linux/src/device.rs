//! Descriptors of the connection to the kernel, and threads that must not keep them open.
//!
//! When the daemon is killed, the kernel closes its descriptors. Closing one fails the requests
//! that were read through it, and closing the last ends the connection. But a thread that is stuck
//! inside the kernel cannot be killed, and it keeps the whole table of descriptors open. If that
//! thread is waiting for one of those very requests, the mount hangs for ever. So a thread that may
//! get stuck is given a table of its own, from which it removes the connection.

use std::cell::Cell;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen,
};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
use tokio::sync::Semaphore;
use tokio::sync::oneshot::{self, Receiver};
use tokio::time::sleep;

use crate::loop_device::node_of;
use crate::mount_table::MountEntry;

const FUSE_DEV_IOC_CLONE: u32 = 0x8004_e500;
const RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// How many threads may work on one kind of [`Errand`] at once.
const THREADS_MAX: usize = 512;

/// Each thread closes its copies of these, and so has room for its errand even if the daemon has no descriptor free.
static SPARES: LazyLock<Vec<OwnedFd>> =
    LazyLock::new(|| (0..4).flat_map(|_| eventfd(0, EventfdFlags::CLOEXEC)).collect());

/// The number of each [`Withheld`].
static WITHHELD: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

thread_local! {
    /// Whether this thread has dropped its [`Copies`]. Their numbers may since stand for anything here.
    static LACKS_COPIES: Cell<bool> = const { Cell::new(false) };
}

/// What a thread is started for. Callers decide how many are needed and for how long, so each kind
/// has a limit. The limits are separate, since a thread of one kind may wait for one of another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    /// Waiting for the kernel's lock on a file, which a writer may keep for as long as it likes.
    Lock,
    /// A call that needs no lock.
    Call,
    /// A call that needs an inode's lock.
    LockingCall,
    /// The same for a file that is open, whose lock a stalled writer may have.
    LockingOpenFile,
    /// The same for any inode, if no request needs that call.
    Precaution,
    /// The same for one that has had no other thread, and soon gives up.
    Attempt,
    /// A series of calls from the root.
    ManyCalls,
    /// A notification that needs no directory's lock.
    Notification,
    /// A notification that needs a directory's lock.
    LockingNotification,
    /// A notification that raises a file's size, which a request that holds a page may wait for.
    Raising,
}

impl Errand {
    fn thread_name(self) -> &'static str {
        match self {
            Self::Lock
            | Self::Call
            | Self::LockingCall
            | Self::LockingOpenFile
            | Self::Precaution
            | Self::Attempt => "own-call",
            Self::ManyCalls => "own-calls",
            Self::Notification | Self::LockingNotification | Self::Raising => "notification",
        }
    }
}

/// Opens a second descriptor of the same connection, which unlike a `dup` closes independently of
/// the first.
pub(crate) fn reopen(device: BorrowedFd<'_>) -> io::Result<OwnedFd> {
    let (clone, number) =
        (File::options().read(true).write(true).open("/dev/fuse")?, device.as_raw_fd());
    // SAFETY: it reads one 32-bit number.
    match unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE as _, &raw const number) } {
        0 => Ok(clone.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Runs `call`, which must never block, with `device`. A thread that has given up its own copy borrows the first thread's.
pub(crate) fn from_any_thread<T>(device: &File, call: impl FnOnce(&File) -> T) -> io::Result<T> {
    if !LACKS_COPIES.get() {
        return Ok(call(device));
    }
    let process = pidfd_open(getpid(), PidfdFlags::empty())?;
    Ok(call(&pidfd_getfd(process, device.as_raw_fd(), PidfdGetfdFlags::empty())?.into()))
}

/// False once the mount has gone, or its connection has been aborted.
pub(crate) fn is_connected(device: impl AsFd) -> bool {
    let mut errors = [PollFd::new(&device, PollFlags::empty())];
    poll(&mut errors, Some(&Timespec::default())) == Ok(0)
}

/// A descriptor of our mount namespace. One must be kept wherever a descriptor of the connection is.
///
/// A process that dies leaves its namespace before its files are closed. If it is the last, as when a container is killed,
/// it would wait for ever for the reply to a `fuseblk` mount's DESTROY. This puts the namespace's end after those closes.
pub fn hold_namespace() -> io::Result<File> {
    File::open("/proc/self/ns/mnt")
}

/// A descriptor that can keep the connection open, and that no errand needs. Their threads close it at once.
pub(crate) struct Withheld(OwnedFd);

impl Withheld {
    pub(crate) fn new(descriptor: impl Into<OwnedFd>) -> Self {
        let descriptor = descriptor.into();
        WITHHELD.lock().push(descriptor.as_raw_fd());
        Self(descriptor)
    }
}

impl AsFd for Withheld {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for Withheld {
    fn drop(&mut self) {
        WITHHELD.lock().retain(|number| *number != self.0.as_raw_fd());
    }
}

/// A thread's own copies of the connection's descriptors. The thread must drop them before it makes
/// any call that may wait for a request.
pub(crate) struct Copies<const N: usize>([RawFd; N]);

/// Starts the threads for errands, within their limits.
pub(crate) struct Errands<const N: usize> {
    /// The descriptors of the connection that such a thread must not keep.
    devices: [RawFd; N],
    places: [Arc<Semaphore>; Errand::Raising as usize + 1],
}

impl<const N: usize> Errands<N> {
    pub(crate) fn new(devices: [RawFd; N]) -> Self {
        LazyLock::force(&SPARES);
        Self { devices, places: std::array::from_fn(|_| Arc::new(Semaphore::new(THREADS_MAX))) }
    }

    pub(crate) fn is_crowded(&self, errand: Errand) -> bool {
        self.places[errand as usize].available_permits() == 0
    }

    /// Starts `work` on a new thread with its own table of descriptors, once its errand's limit allows
    /// and the machine can spare a thread. The receiver gives an error if `work` returns `None`.
    pub(crate) async fn start<T: Send + 'static>(
        &self,
        errand: Errand,
        work: impl FnOnce(Copies<N>) -> Option<T> + Send + 'static,
    ) -> Receiver<T> {
        // Yielding moves the caller from a reader thread to the runtime. A thread that a follower
        // started would inherit the follower's low priority.
        tokio::task::yield_now().await;
        let (name, devices) = (errand.thread_name(), self.devices);
        let place = self.places[errand as usize].clone().acquire_owned().await;
        let (end, ended) = oneshot::channel();
        let job = Arc::new(Mutex::new(Some(move || {
            // SAFETY: it closes nothing, and only gives this thread a table of descriptors of its own.
            unsafe { close_apart(u32::MAX) };
            // SAFETY: nothing uses them.
            SPARES.iter().for_each(|spare| unsafe { close_apart(spare.as_raw_fd() as u32) });
            // SAFETY: no errand uses them.
            WITHHELD.lock().iter().for_each(|number| unsafe { close_apart(*number as u32) });
            work(Copies(devices)).map(|outcome| end.send(outcome));
            drop(place);
        })));
        loop {
            let job = job.clone();
            let run = move || job.lock().take().map(|job| job());
            match thread::Builder::new().name(name.into()).spawn(run) {
                Ok(_) => return ended,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}

impl<const N: usize> Copies<N> {
    /// Mounts the connection a second time, outside the directory tree, and returns that mount's
    /// root. Only root may do this.
    pub(crate) fn mount_again(&self, entry: &MountEntry) -> Option<OwnedFd> {
        let mount = |kind, key, value: &str, access| {
            let context = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC).ok()?;
            fsconfig_set_string(&context, key, value).ok()?;
            fsconfig_set_flag(&context, access).ok()?;
            fsconfig_create(&context).ok()?;
            fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty()).ok()
        };
        let Some(number) = entry.block_device() else {
            return mount("fuse", "fd", &self.0[0].to_string(), "rw");
        };
        // Once our connection has ended, another mount can have our device.
        // SAFETY: it is open until this is dropped.
        let is_ours = || is_connected(unsafe { BorrowedFd::borrow_raw(self.0[0]) });
        let node = node_of(number).ok().filter(|_| is_ours())?;
        let path = format!("/proc/thread-self/fd/{}", node.as_raw_fd());
        // The access must be that of the first mount, which may have been remounted.
        let root = ["rw", "ro"].into_iter().find_map(|it| mount("fuseblk", "source", &path, it));
        root.filter(|_| is_ours())
    }
}

impl<const N: usize> Drop for Copies<N> {
    fn drop(&mut self) {
        LACKS_COPIES.set(true);
        // SAFETY: nothing else on this thread uses them.
        self.0.into_iter().for_each(|device| unsafe { close_apart(device as u32) });
    }
}

/// Closes a descriptor for this thread alone.
unsafe fn close_apart(number: u32) {
    // SAFETY: the caller guarantees that nothing on this thread uses the descriptor.
    unsafe { libc::syscall(libc::SYS_close_range, number, number, libc::CLOSE_RANGE_UNSHARE) };
}
