//! Descriptors of the connection to the kernel, and threads that must not keep them open.
//!
//! When the daemon is killed, closing a descriptor fails the requests that were read through it,
//! and closing the last ends the connection. But a thread that is stuck in the kernel cannot be
//! killed, and would keep them all open, for ever if what it waits for is one of those requests.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount,
    fsopen,
};
use tokio::sync::oneshot::{self, Receiver};
use tokio::time::sleep;

const FUSE_DEV_IOC_CLONE: u32 = 0x8004_e500;
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// A descriptor of the same connection that closes independently, which a `dup` does not.
pub(crate) fn reopen(device: BorrowedFd<'_>) -> io::Result<OwnedFd> {
    let (clone, number) = (File::options().write(true).open("/dev/fuse")?, device.as_raw_fd());
    // SAFETY: it reads one 32-bit number.
    match unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE as _, &raw const number) } {
        0 => Ok(clone.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A thread's own copies of the descriptors. It must drop them before it may wait for a request.
pub(crate) struct Copies<const N: usize>([RawFd; N]);

/// Starts `work` on a new thread, as soon as the machine has one. The result fails if it gives nothing.
pub(crate) async fn apart<T: Send + 'static, const N: usize>(
    devices: [RawFd; N],
    name: &str,
    work: impl FnOnce(Copies<N>) -> Option<T> + Send + 'static,
) -> Receiver<T> {
    // From here on this is a task. A thread that a follower started would inherit its low priority.
    tokio::task::yield_now().await;
    let (end, ended) = oneshot::channel();
    let job = Arc::new(Mutex::new(Some(move || {
        // SAFETY: it closes nothing, and only gives this thread a table of descriptors of its own.
        unsafe { close_apart(u32::MAX) };
        work(Copies(devices)).map(|outcome| end.send(outcome));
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

impl<const N: usize> Copies<N> {
    /// The root of a second mount of the connection, which nobody else can see. It needs root.
    pub(crate) fn mount_again(&self) -> Option<OwnedFd> {
        let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC).ok()?;
        fsconfig_set_string(&context, "fd", self.0[0].to_string()).ok()?;
        fsconfig_create(&context).ok()?;
        fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty()).ok()
    }
}

impl<const N: usize> Drop for Copies<N> {
    fn drop(&mut self) {
        // SAFETY: nothing else on this thread uses them.
        self.0.into_iter().for_each(|device| unsafe { close_apart(device as u32) });
    }
}

/// Closes a descriptor for this thread alone.
unsafe fn close_apart(number: u32) {
    // SAFETY: the caller's.
    unsafe { libc::syscall(libc::SYS_close_range, number, number, libc::CLOSE_RANGE_UNSHARE) };
}
