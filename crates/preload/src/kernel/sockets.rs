//! Whether a call on a socket would wait.

use core::ffi::c_int;

use super::system_call;

const POLL: usize = 7;
const IOCTL: usize = 16;
const GETSOCKOPT: usize = 55;
const FCNTL: usize = 72;
const POLLIN: c_int = 1;
const SOL_SOCKET: usize = 1;

pub(crate) fn is_nonblocking(socket: c_int) -> bool {
    const F_GETFL: usize = 3;
    const O_NONBLOCK: isize = 0o4000;
    // SAFETY: it touches no memory.
    let flags = unsafe { system_call!(FCNTL, socket, F_GETFL) };
    flags > 0 && flags & O_NONBLOCK != 0
}

pub(crate) fn set_nonblocking(socket: c_int, is_on: bool) {
    const FIONBIO: usize = 0x5421;
    let value = c_int::from(is_on);
    // SAFETY: it reads that integer.
    unsafe { system_call!(IOCTL, socket, FIONBIO, &raw const value) };
}

pub(crate) fn is_datagram(socket: c_int) -> bool {
    const SO_TYPE: usize = 3;
    const SOCK_DGRAM: c_int = 2;
    option(socket, SOL_SOCKET, SO_TYPE) == SOCK_DGRAM
}

pub(crate) fn is_unix(socket: c_int) -> bool {
    const SO_DOMAIN: usize = 39;
    const AF_UNIX: c_int = 1;
    option(socket, SOL_SOCKET, SO_DOMAIN) == AF_UNIX
}

/// Whether it is a TCP socket that is neither connected nor dialling.
pub(crate) fn is_idle_tcp(socket: c_int) -> bool {
    const SOL_TCP: usize = 6;
    const TCP_INFO: usize = 11;
    const TCP_CLOSE: u8 = 7;
    option(socket, SOL_TCP, TCP_INFO).to_ne_bytes()[0] == TCP_CLOSE
}

/// The first four bytes of an option, or 0.
fn option(socket: c_int, level: usize, name: usize) -> c_int {
    let (mut value, mut length): (c_int, u32) = (0, 4);
    // SAFETY: it keeps within those two.
    unsafe { system_call!(GETSOCKOPT, socket, level, name, &raw mut value, &raw mut length) };
    value
}

/// A `poll` that finds something is never interrupted.
pub(crate) fn is_readable(socket: c_int) -> bool {
    let mut entry = [socket, POLLIN];
    // SAFETY: that is the layout of one `pollfd`.
    unsafe { system_call!(POLL, &raw mut entry, 1, 0) == 1 }
}
