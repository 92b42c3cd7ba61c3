//! Descriptors of the connection to the kernel, and threads that must not keep them open.
//!
//! When the daemon is killed, closing a descriptor fails the requests that were read through it,
//! and closing the last ends the connection. But a thread that is stuck in the kernel cannot be
//! killed, and would keep them all open, for ever if what it waits for is one of those requests.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::thread;

use tokio::sync::oneshot::{self, Receiver};

const FUSE_DEV_IOC_CLONE: u32 = 0x8004_e500;

/// A descriptor of the same connection that closes independently, which a `dup` does not.
pub(crate) fn reopen(device: BorrowedFd<'_>) -> io::Result<OwnedFd> {
    let (clone, number) = (File::options().write(true).open("/dev/fuse")?, device.as_raw_fd());
    // SAFETY: it reads one 32-bit number.
    match unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE as _, &raw const number) } {
        0 => Ok(clone.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Does `work` on a new thread for which `devices` are closed. It fails if `work` gives nothing.
pub(crate) fn without<T: Send + 'static, const N: usize>(
    devices: [RawFd; N],
    name: &str,
    work: impl FnOnce() -> Option<T> + Send + 'static,
) -> Receiver<T> {
    let (end, ended) = oneshot::channel();
    let _ = thread::Builder::new().name(name.into()).spawn(move || {
        for device in devices {
            // SAFETY: this thread first gets a table of its own, and never uses these descriptors.
            unsafe {
                libc::syscall(libc::SYS_close_range, device, device, libc::CLOSE_RANGE_UNSHARE)
            };
        }
        work().map(|outcome| end.send(outcome));
    });
    ended
}
