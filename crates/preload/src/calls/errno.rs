//! Failing as the C library does.

use core::ffi::c_int;

pub(super) const ENOENT: c_int = 2;
pub(super) const EINVAL: c_int = 22;
pub(super) const ENOSYS: c_int = 38;

unsafe extern "C" {
    safe fn __errno_location() -> *mut c_int;
}

pub(super) fn fail(errno: c_int) -> c_int {
    // SAFETY: it is the calling thread's own.
    unsafe { *__errno_location() = errno };
    -1
}

pub(super) fn result_of(system_call: isize) -> c_int {
    if system_call < 0 { fail(-system_call as c_int) } else { system_call as c_int }
}
