//! Opens a file from a kept descriptor of its directory, so that the kernel walks one name.

use core::ffi::{CStr, c_char, c_int};
use core::sync::atomic::AtomicI32;
use core::sync::atomic::Ordering::SeqCst;

use crate::kernel::{self, system_call};
use crate::walk::{Answer, Need, resolve};

const CLOSE: usize = 3;
const FCNTL: usize = 72;
const OPENAT: usize = 257;
const F_GETFL: usize = 3;
const F_DUPFD_CLOEXEC: usize = 1030;
const O_PATH: isize = 0o10000000;
const O_CLOEXEC: isize = 0o2000000;
const LOWEST_DESCRIPTOR: usize = 900;

/// By inode number. A thread takes one out while it uses it.
static KEPT: [AtomicI32; 61] = [const { AtomicI32::new(0) }; _];

/// The result of the system call, if the table vouches for the directory.
///
/// # Safety
///
/// `path` must be null or a string.
pub(crate) unsafe fn open(
    at: c_int,
    path: *const c_char,
    flags: c_int,
    mode: u32,
) -> Option<isize> {
    // SAFETY: see above. A descriptor is closed only if it still looks like ours.
    unsafe {
        let bytes = CStr::from_ptr(path.as_ref()?).to_bytes();
        let slash =
            bytes.iter().rposition(|byte| *byte == b'/').filter(|at| at + 1 < bytes.len())?;
        let mut parent = [0u8; 513];
        parent[..512].get_mut(..=slash)?.copy_from_slice(&bytes[..=slash]);
        let Answer::Found(wanted, _) = resolve(at, parent.as_ptr().cast(), 0, Need::Existence)?
        else {
            return None;
        };
        let slot = &KEPT[wanted.ino as usize % KEPT.len()];
        let place_of =
            |file| kernel::place(file, c"").filter(|it| file != 0 && it.mount == wanted.mount);
        let discard = |file: c_int| {
            if place_of(file).is_some() && system_call!(FCNTL, file, F_GETFL) == O_PATH {
                system_call!(CLOSE, file);
            }
        };
        let mut kept = slot.swap(0, SeqCst);
        if place_of(kept).is_none_or(|it| it.ino != wanted.ino) {
            discard(kept);
            let low =
                usize::try_from(system_call!(OPENAT, at, parent.as_ptr(), O_PATH | O_CLOEXEC))
                    .ok()?;
            let high = system_call!(FCNTL, low, F_DUPFD_CLOEXEC, LOWEST_DESCRIPTOR);
            system_call!(CLOSE, low);
            kept = (high > 0).then_some(high as c_int)?;
        }
        let result = system_call!(OPENAT, kept, path.add(slash + 1), flags, mode);
        discard(slot.swap(kept, SeqCst));
        Some(result)
    }
}
