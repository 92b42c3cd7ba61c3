//! Whether this library may make system calls that its program would not have made.
//!
//! A filter may kill the program for one, and an emulator such as Valgrind complains of those that it does not know.

use core::sync::atomic::AtomicU8;
use core::sync::atomic::Ordering::SeqCst;

use crate::{environment, kernel, next};

/// Until either is set, nobody has looked.
const FREE: u8 = 1;
const CONFINED: u8 = 2;

static STATE: AtomicU8 = AtomicU8::new(0);

/// Call this before any system call. It makes only those that the loader has made already.
pub(crate) fn allows_calls() -> bool {
    if STATE.load(SeqCst) == 0 {
        let is_free = next::has_vdso()
            && count_filters().is_some_and(|count| count <= environment::harmless_filters());
        STATE.fetch_or(if is_free { FREE } else { CONFINED }, SeqCst);
    }
    STATE.load(SeqCst) == FREE
}

/// From now on this program and its forks make only real calls.
pub(crate) fn retire() {
    STATE.store(CONFINED, SeqCst);
}

/// Filters outlast `exec`, and whoever has installed one may not have loaded this library.
#[inline(never)]
fn count_filters() -> Option<u32> {
    const LABEL: &[u8] = b"\nSeccomp_filters:\t";
    let (mut matched, mut count) = (0, 0);
    kernel::read_file(c"/proc/thread-self/status", |byte| match LABEL.get(matched) {
        None if byte.is_ascii_digit() => count = 10 * count + u32::from(byte - b'0'),
        Some(next) if *next == byte => matched += 1,
        _ => matched = usize::from(byte == b'\n'),
    })?;
    Some(count)
}
