//! The variables that turn this library on.

use core::ffi::{CStr, c_char, c_int};
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicU8, AtomicU32, AtomicUsize};

use crate::imports;

/// A copy of `TARN_TABLE`, since programs overwrite their environment to set their titles.
static ROOT: [AtomicU8; 512] = [const { AtomicU8::new(0) }; _];
static ROOT_BYTES: AtomicUsize = AtomicUsize::new(0);
static HARMLESS_FILTERS: AtomicU32 = AtomicU32::new(0);

unsafe extern "C" {
    static environ: *const *mut c_char;
}

#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: unsafe extern "C" fn(c_int, usize, *const *mut c_char) = note_root;

unsafe extern "C" fn note_root(_: c_int, _: usize, variables: *const *mut c_char) {
    if !imports::are_bound() {
        return;
    }
    // SAFETY: glibc passes the environment.
    let Some(root) = (unsafe { value(variables, b"TARN_TABLE=") }) else { return };
    if root.starts_with(b"/") && root.len() < ROOT.len() {
        ROOT.iter().zip(&*root).for_each(|(copy, byte)| copy.store(*byte, Relaxed));
        ROOT_BYTES.store(root.len(), Release);
    }
    // SAFETY: the same.
    let digits = unsafe { value(variables, b"TARN_TABLE_FILTERS=") }.unwrap_or_default();
    let count = str::from_utf8(digits).ok().and_then(|it| it.parse().ok());
    HARMLESS_FILTERS.store(count.unwrap_or(0), Relaxed);
}

/// How many seccomp filters are known to spare this library's system calls.
pub(crate) fn harmless_filters() -> u32 {
    HARMLESS_FILTERS.load(Relaxed)
}

/// The path of the mount.
pub(crate) fn root() -> Option<&'static CStr> {
    let length = Some(ROOT_BYTES.load(Acquire)).filter(|length| *length > 0)?;
    // SAFETY: that many bytes of a string have been copied, a zero follows, and none changes again.
    Some(unsafe {
        CStr::from_bytes_with_nul_unchecked(core::slice::from_raw_parts(
            ROOT.as_ptr().cast(),
            length + 1,
        ))
    })
}

/// Takes this library out of `LD_PRELOAD`. Under another root, every program would complain that it is missing.
pub(crate) fn stop_preloading() {
    // SAFETY: as with `unsetenv`, the program must not be changing its environment meanwhile.
    let Some(list) = (unsafe { value(environ, b"LD_PRELOAD=") }) else { return };
    let libraries = list.split_mut(|byte| b": ".contains(byte));
    libraries
        .filter(|it| it.ends_with(tarn_table::LIBRARY.as_bytes()))
        .for_each(|it| it.fill(b' '));
}

/// # Safety
///
/// `variables` must be null or an environment, which nobody else uses while the result lives.
unsafe fn value<'a>(mut variables: *const *mut c_char, prefix: &[u8]) -> Option<&'a mut [u8]> {
    loop {
        // SAFETY: it is an array of strings that ends with a null.
        unsafe {
            let variable = variables.as_ref().copied().filter(|it| !it.is_null())?;
            if prefix.iter().enumerate().all(|(at, byte)| *variable.add(at) as u8 == *byte) {
                let value = variable.add(prefix.len());
                let length = CStr::from_ptr(value).count_bytes();
                return Some(core::slice::from_raw_parts_mut(value.cast(), length));
            }
            variables = variables.add(1);
        }
    }
}
