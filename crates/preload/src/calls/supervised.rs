//! The calls that a run's keeper supervises.
//!
//! Each waits for the keeper to take it, and a signal in that moment fails it with EINTR before it has done anything.
//! Programs do not expect that of a call that never waits, so it is made again, as if the signal had come just before it.

use core::ffi::c_int;

use crate::kernel::sockets::{POLLIN, POLLOUT, is_datagram, is_nonblocking, is_ready};

stand_in!(raise(signal: c_int) -> c_int, {
    never_waits: true,
});
stand_in!([kill, killpg, listen](first: c_int, second: c_int) -> c_int, {
    never_waits: true,
});
stand_in!([sigqueue, tgkill, bind](first: c_int, second: usize, third: usize) -> c_int, {
    never_waits: true,
});
stand_in!(connect(socket: c_int, address: usize, length: u32) -> c_int, {
    never_waits: is_nonblocking(socket) || is_datagram(socket),
});
stand_in!([accept, accept4](socket: c_int, address: usize, length: usize, flags: c_int) -> c_int, {
    never_waits: is_nonblocking(socket) || is_ready(socket, POLLIN),
});
stand_in!(sendmsg(socket: c_int, message: usize, flags: c_int) -> isize, {
    never_waits: sends_at_once(socket, flags),
});
stand_in!(sendmmsg(socket: c_int, messages: usize, count: u32, flags: c_int) -> c_int, {
    never_waits: sends_at_once(socket, flags),
});
stand_in!(sendto(socket: c_int, bytes: usize, count: usize, flags: c_int, address: usize, length: u32) -> isize, {
    never_waits: sends_at_once(socket, flags),
});

fn sends_at_once(socket: c_int, flags: c_int) -> bool {
    const MSG_DONTWAIT: c_int = 0x40;
    flags & MSG_DONTWAIT != 0 || is_nonblocking(socket) || is_ready(socket, POLLOUT)
}
