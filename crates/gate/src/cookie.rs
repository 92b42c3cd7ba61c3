//! The number by which the kernel tells network namespaces apart.

use std::io;
use std::os::fd::AsRawFd;

use socket2::Socket;

/// Identifies the namespace that a socket is in.
pub(crate) fn cookie(socket: &Socket) -> io::Result<u64> {
    let (mut cookie, mut length) = (0u64, 8);
    let (socket, value) = (socket.as_raw_fd(), (&raw mut cookie).cast());
    // SAFETY: the kernel writes the eight bytes of `cookie`.
    let got = unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_NETNS_COOKIE, value, &mut length)
    };
    nix::Error::result(got)?;
    Ok(cookie)
}
