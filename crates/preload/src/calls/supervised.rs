//! The calls that a run's keeper supervises.
//!
//! Each waits for the keeper to take it, and a signal in that moment fails it with EINTR before it has done anything.
//! Programs do not expect that of a call that never waits, so it is made again, as if the signal had come just before it.

use core::cell::Cell;
use core::ffi::c_int;

use super::errno::{EAGAIN, EINTR, EINVAL, despite_signals, errno, fail};
use crate::kernel::sockets::{
    is_datagram, is_idle_tcp, is_nonblocking, is_readable, is_unix, set_nonblocking,
};

const IPC_NOWAIT: c_int = 0o4000;
const MQ_OPEN: usize = 240;
const MQ_UNLINK: usize = 241;
const MQ_TIMEDSEND: usize = 242;
const MQ_TIMEDRECEIVE: usize = 243;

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
stand_in!([semop, semtimedop](set: c_int, steps: *const [i16; 3], count: usize, limit: usize) -> c_int, {
    never_waits: (0..count).map(|at| *steps.add(at)).all(|[_, change, flags]| change > 0 || c_int::from(flags) & IPC_NOWAIT != 0),
});
stand_in!(msgsnd(queue: c_int, message: usize, length: usize, flags: c_int) -> c_int, {
    never_waits: flags & IPC_NOWAIT != 0,
});
stand_in!(msgrcv(queue: c_int, message: usize, length: usize, kind: isize, flags: c_int) -> isize, {
    never_waits: flags & IPC_NOWAIT != 0,
});
// Before glibc 2.34 these are in librt, which is not found if it was loaded after the C library.
stand_in!([mq_open, __mq_open_2](name: *const u8, flags: c_int, mode: u32, limits: usize) -> c_int, {
    first: if *name != b'/' { return fail(EINVAL) },
    otherwise: (MQ_OPEN, name.add(1), flags, mode, limits),
    never_waits: true,
});
stand_in!(mq_unlink(name: *const u8) -> c_int, {
    first: if *name != b'/' { return fail(EINVAL) },
    otherwise: (MQ_UNLINK, name.add(1)),
    never_waits: true,
});
stand_in!(mq_send(queue: c_int, message: usize, length: usize, priority: u32) -> c_int, {
    otherwise: (MQ_TIMEDSEND, queue, message, length, priority, 0),
    never_waits: is_nonblocking(queue),
});
stand_in!(mq_timedsend(queue: c_int, message: usize, length: usize, priority: u32, limit: usize) -> c_int, {
    otherwise: (MQ_TIMEDSEND, queue, message, length, priority, limit),
    never_waits: is_nonblocking(queue),
});
stand_in!(mq_receive(queue: c_int, message: usize, length: usize, priority: usize) -> isize, {
    otherwise: (MQ_TIMEDRECEIVE, queue, message, length, priority, 0),
    never_waits: is_nonblocking(queue),
});
stand_in!(mq_timedreceive(queue: c_int, message: usize, length: usize, priority: usize, limit: usize) -> isize, {
    otherwise: (MQ_TIMEDRECEIVE, queue, message, length, priority, limit),
    never_waits: is_nonblocking(queue),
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
