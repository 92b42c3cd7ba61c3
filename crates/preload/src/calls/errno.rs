//! Failing as the C library does.

use core::ffi::c_int;

pub(super) const ENOENT: c_int = 2;
pub(super) const EINTR: c_int = 4;
pub(super) const EAGAIN: c_int = 11;
pub(super) const EINVAL: c_int = 22;
pub(super) const ENOSYS: c_int = 38;

unsafe extern "C" {
    safe fn __errno_location() -> *mut c_int;
}

pub(super) fn errno() -> c_int {
    // SAFETY: it is the calling thread's own.
    unsafe { *__errno_location() }
}

pub(super) fn fail(errno: c_int) -> c_int {
    // SAFETY: it is the calling thread's own.
    unsafe { *__errno_location() = errno };
    -1
}

/// Repeats `call` for as long as it is interrupted and `may_repeat`.
pub(super) fn despite_signals<T: PartialEq + From<i8>>(
    call: impl Fn() -> T,
    may_repeat: impl Fn() -> bool,
) -> T {
    let before = errno();
    loop {
        match call() {
            result if result == T::from(-1) && errno() == EINTR && may_repeat() => _ = fail(before),
            result => return result,
        }
    }
}

pub(super) fn result_of(system_call: isize) -> c_int {
    if system_call < 0 { fail(-system_call as c_int) } else { system_call as c_int }
}
