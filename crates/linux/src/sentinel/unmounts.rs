//! Letting an unmount end though the daemon is paused or dead.
//!
//! Whoever lets go of a `fuseblk` mount last waits for the reply to a DESTROY, and cannot be killed. The kernel
//! then aborts the connection, as it does at once for a plain mount. So nothing is lost by doing that for it.

use std::time::Duration;
use std::{io, ptr, thread};

use linux_raw_sys::general::{F_OWNER_TID, F_SETOWN_EX, f_owner_ex};
use rustix::io::Errno;

use super::signals::set_of;
use crate::device::is_connected;
use crate::notifier::message_to_probe;

/// A busy mount is looked at no more often than this, and an idle one never.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

/// Returns once the connection has ended. It needs a thread of its own.
pub(super) fn abort_once_unmounted() {
    let requests = set_of(&[libc::SIGIO]);
    let owner = f_owner_ex { type_: F_OWNER_TID as _, pid: rustix::thread::gettid().as_raw_pid() };
    // SAFETY: they read one whole set, and one owner.
    unsafe {
        libc::pthread_sigmask(libc::SIG_BLOCK, &requests, ptr::null_mut());
        libc::fcntl(libc::STDIN_FILENO, F_SETOWN_EX as _, &raw const owner);
    }
    // A `poll` would be woken for every request that the daemon then took first.
    let signal_requests = |is_on: libc::c_int| {
        // SAFETY: it reads one number.
        unsafe { libc::ioctl(libc::STDIN_FILENO, libc::FIOASYNC, &raw const is_on) };
    };
    loop {
        signal_requests(1);
        if !is_connected(io::stdin()) {
            return;
        }
        if rustix::io::write(io::stdin(), &message_to_probe()) == Err(Errno::NOENT) {
            let _ = rustix::io::write(io::stdout(), b"1");
            return;
        }
        // SAFETY: it reads one whole set.
        unsafe { libc::sigwaitinfo(&requests, ptr::null_mut()) };
        signal_requests(0);
        thread::sleep(LOOK_INTERVAL);
    }
}
