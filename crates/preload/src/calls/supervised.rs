//! The calls that a run's keeper supervises.
//!
//! Each waits for the keeper to take it, and a signal in that moment fails it with EINTR before it has done anything.
//! Programs do not expect that of a call that never waits, so it is made again, as if the signal had come just before it.

use core::cell::Cell;
use core::ffi::c_int;

use super::errno::{EAGAIN, EINTR, despite_signals, errno, fail};
use crate::kernel::sockets::{
    is_datagram, is_idle_tcp, is_nonblocking, is_readable, is_unix, set_nonblocking,
};

const IPC_NOWAIT: c_int = 0o4000;

stand_in!(raise(signal: c_int) -> c_int, {
    never_waits: true,
});
stand_in!([kill, killpg, listen](first: c_int, second: c_int) -> c_int, {
    never_waits: true,
});
stand_in!([sigqueue, tgkill, bind](first: c_int, second: usize, third: usize) -> c_int, {
    never_waits: true,
});
stand_in!([semget, semctl, msgget, msgctl](first: c_int, second: c_int, third: usize, fourth: usize) -> c_int, {
    never_waits: true,
});
stand_in!(semop(set: c_int, steps: *const [i16; 3], count: usize) -> c_int, {
    never_waits: (0..count).map(|at| *steps.add(at)).all(|[_, change, flags]| change > 0 || c_int::from(flags) & IPC_NOWAIT != 0),
});
stand_in!(connect(socket: c_int, address: usize, length: u32) -> c_int, {
    connects: socket,
});
stand_in!([accept, accept4](socket: c_int, address: usize, length: usize, flags: c_int) -> c_int, {
    never_waits: is_nonblocking(socket) || is_readable(socket),
});
stand_in!(sendmsg(socket: c_int, message: usize, flags: c_int) -> isize, {
    sends: (socket, flags),
});
stand_in!(sendmmsg(socket: c_int, messages: usize, count: u32, flags: c_int) -> c_int, {
    sends: (socket, flags),
});
stand_in!(sendto(socket: c_int, bytes: usize, count: usize, flags: c_int, address: usize, length: u32) -> isize, {
    sends: (socket, flags),
});

/// Only trying shows whether a send would wait, since `poll` knows nothing of a datagram's receiver.
fn send<T: PartialEq + From<i8>>(socket: c_int, flags: c_int, call: impl Fn(c_int) -> T) -> T {
    const MSG_DONTWAIT: c_int = 0x40;
    let tries = Cell::new(0);
    let attempt = || match tries.replace(tries.get() + 1) {
        0 => call(flags),
        _ => call(flags | MSG_DONTWAIT),
    };
    let result = despite_signals(attempt, || true);
    let lacks_room = tries.get() > 1 && result == T::from(-1) && errno() == EAGAIN;
    if lacks_room && flags & MSG_DONTWAIT == 0 && !is_nonblocking(socket) {
        fail(EINTR);
    }
    result
}

/// A program takes an interrupted `connect` for one that goes on, so one that had not begun is made again.
fn connect_despite_signals(socket: c_int, call: impl Fn() -> c_int) -> c_int {
    let never_waits = || is_nonblocking(socket) || is_datagram(socket);
    let result = despite_signals(&call, || never_waits() || is_idle_tcp(socket));
    if result == 0 || errno() != EINTR || !is_unix(socket) {
        return result;
    }
    // A Unix socket waits only if the server's queue is full, which only trying shows.
    set_nonblocking(socket, true);
    let result = despite_signals(call, || true);
    set_nonblocking(socket, false);
    if result != 0 && errno() == EAGAIN { fail(EINTR) } else { result }
}
