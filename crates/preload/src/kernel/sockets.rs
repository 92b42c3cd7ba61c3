//! Whether a call on a socket would wait.

use core::ffi::c_int;

use super::system_call;

const POLL: usize = 7;
const GETSOCKOPT: usize = 55;
const FCNTL: usize = 72;
const POLLIN: c_int = 1;

pub(crate) fn is_nonblocking(socket: c_int) -> bool {
    const F_GETFL: usize = 3;
    const O_NONBLOCK: isize = 0o4000;
    // SAFETY: it touches no memory.
    let flags = unsafe { system_call!(FCNTL, socket, F_GETFL) };
    flags > 0 && flags & O_NONBLOCK != 0
}

pub(crate) fn is_datagram(socket: c_int) -> bool {
    const SOL_SOCKET: usize = 1;
    const SO_TYPE: usize = 3;
    const SOCK_DGRAM: c_int = 2;
    let (mut kind, mut length): (c_int, u32) = (0, 4);
    // SAFETY: it keeps within those two.
    unsafe {
        system_call!(GETSOCKOPT, socket, SOL_SOCKET, SO_TYPE, &raw mut kind, &raw mut length)
    };
    kind == SOCK_DGRAM
}

/// A `poll` that finds something is never interrupted.
pub(crate) fn is_readable(socket: c_int) -> bool {
    let mut entry = [socket, POLLIN];
    // SAFETY: that is the layout of one `pollfd`.
    unsafe { system_call!(POLL, &raw mut entry, 1, 0) == 1 }
}
