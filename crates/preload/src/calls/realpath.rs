//! `realpath`, which would otherwise walk to each name in turn. Compilers and linkers call it for every file that they are given.

use core::ffi::{CStr, c_char};
use core::ptr::null_mut;

use super::errno::{ENOENT, fail};
use crate::kernel::{self, AT_FDCWD};
use crate::next::Next;
use crate::walk::{Answer, Need, names_in, resolve};
use crate::{environment, sandbox};

/// Longer paths are left to the real call.
const PATH_BYTES_MAX: usize = 1024;

stand_in!(realpath(path: *const c_char, out: *mut c_char) -> *mut c_char, {
    answer: answer(path, out),
});
stand_in!(canonicalize_file_name(path: *const c_char) -> *mut c_char, {
    answer: answer(path, null_mut()),
});

/// # Safety
///
/// `path` must be null or a string, and `out` null or have room for any path.
unsafe fn answer(path: *const c_char, out: *mut c_char) -> Option<*mut c_char> {
    static STRDUP: Next = Next::new();
    let root = environment::root().filter(|_| !path.is_null())?;
    // SAFETY: see above. Both arrays end with a zero.
    unsafe {
        let whole = absolute(root, CStr::from_ptr(path).to_bytes())?;
        if let Answer::Absent = resolve(AT_FDCWD, whole.as_ptr().cast(), 0, Need::Existence)? {
            // The real call leaves the part that exists in `out`.
            out.is_null().then(|| fail(ENOENT))?;
            return Some(null_mut());
        }
        let plain = without_dots(CStr::from_bytes_until_nul(&whole).ok()?.to_bytes())?;
        let plain = CStr::from_bytes_until_nul(&plain).ok()?;
        if out.is_null() {
            type Strdup = Option<unsafe extern "C" fn(*const c_char) -> *mut c_char>;
            return Some(core::mem::transmute::<usize, Strdup>(STRDUP.get("strdup").0)?(
                plain.as_ptr(),
            ));
        }
        out.copy_from(plain.as_ptr(), plain.count_bytes() + 1);
        Some(out)
    }
}

/// `path` as a string that begins with `root`, if it can be, and no symbolic link leads there.
fn absolute(root: &CStr, path: &[u8]) -> Option<[u8; PATH_BYTES_MAX + 1]> {
    let mut whole = [0; _];
    let is_in_root = |path: &[u8]| {
        path.strip_prefix(root.to_bytes()).is_some_and(|rest| matches!(rest, [] | [b'/', ..]))
    };
    let start = match path.first()? {
        b'/' if !is_in_root(path) => return None,
        _ if !sandbox::allows_calls() => return None,
        b'/' => kernel::has_no_link(root).then_some(0)?,
        _ => {
            let length = kernel::working_directory(&mut whole).filter(|it| is_in_root(it))?.len();
            *whole.get_mut(length)? = b'/';
            length + 1
        }
    };
    whole[..PATH_BYTES_MAX].get_mut(start..start + path.len())?.copy_from_slice(path);
    Some(whole)
}

/// A walk gives no answer for a path that has a symbolic link, so `..` simply undoes the name before it.
fn without_dots(path: &[u8]) -> Option<[u8; PATH_BYTES_MAX + 1]> {
    let (mut plain, mut length) = ([0; _], 0);
    for name in names_in(path) {
        match name {
            b"." => {}
            b".." => length = plain.get(..length)?.iter().rposition(|byte| *byte == b'/')?,
            _ => {
                for byte in b"/".iter().chain(name) {
                    *plain.get_mut(length)? = *byte;
                    length += 1;
                }
            }
        }
    }
    *plain.get_mut(length)? = 0;
    (length > 0).then_some(plain)
}
