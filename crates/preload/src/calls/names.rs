//! The calls that often need no more than to know whether a name exists, as when a program searches a path.

use core::ffi::{c_char, c_int};

use super::errno::{EINVAL, ENOENT, fail};
use crate::kernel::{AT_FDCWD, AT_SYMLINK_NOFOLLOW};
use crate::walk::{Answer, Need, resolve};

stand_in!([open, open64](path: *const c_char, flags: c_int, mode: u32) -> c_int, {
    answer: answer_open(AT_FDCWD, path, flags),
});
stand_in!([openat, openat64](at: c_int, path: *const c_char, flags: c_int, mode: u32) -> c_int, {
    answer: answer_open(at, path, flags),
});
stand_in!(access(path: *const c_char, mode: c_int) -> c_int, {
    answer: answer_access(AT_FDCWD, path, mode, 0),
});
stand_in!(faccessat(at: c_int, path: *const c_char, mode: c_int, flags: c_int) -> c_int, {
    answer: answer_access(at, path, mode, flags),
});
stand_in!(readlink(path: *const c_char, out: *mut u8, room: usize) -> isize, {
    answer: answer_readlink(AT_FDCWD, path, room),
});
stand_in!(readlinkat(at: c_int, path: *const c_char, out: *mut u8, room: usize) -> isize, {
    answer: answer_readlink(at, path, room),
});

/// # Safety
///
/// `path` must be null or a string, here and below.
unsafe fn answer_open(at: c_int, path: *const c_char, flags: c_int) -> Option<c_int> {
    /// The access modes, `O_NOCTTY`, `O_APPEND`, `O_NONBLOCK`, `O_LARGEFILE`, `O_DIRECTORY`, `O_NOFOLLOW` and `O_CLOEXEC`.
    const HARMLESS: c_int = 0o2706403;
    // SAFETY: see above.
    (flags & !HARMLESS == 0).then(|| unsafe { resolve(at, path, 0, Need::Absence) })??;
    Some(fail(ENOENT))
}

unsafe fn answer_access(
    at: c_int,
    path: *const c_char,
    mode: c_int,
    flags: c_int,
) -> Option<c_int> {
    const AT_EACCESS: c_int = 0x200;
    let is_valid = mode & !0o7 == 0 && flags & !(AT_EACCESS | AT_SYMLINK_NOFOLLOW) == 0;
    // SAFETY: see above.
    match is_valid.then(|| unsafe { resolve(at, path, flags, Need::Existence) })?? {
        Answer::Absent => Some(fail(ENOENT)),
        Answer::Found(..) => (mode == 0).then_some(0),
    }
}

unsafe fn answer_readlink(at: c_int, path: *const c_char, room: usize) -> Option<isize> {
    // SAFETY: see above.
    let answer =
        (room as c_int > 0).then(|| unsafe { resolve(at, path, 0, Need::Existence) })??;
    // A walk that would have to follow a link gives no answer, so what has been found is none.
    Some(fail(if let Answer::Absent = answer { ENOENT } else { EINVAL }) as isize)
}
