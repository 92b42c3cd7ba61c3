//! Keeping a signal that asks for an orderly end until an heir is listening. If it killed that heir, another would be started.

use std::{io, mem, ptr};

use libc::{SIGHUP, SIGINT, SIGTERM, c_int};

const STOP_SIGNALS: [c_int; 3] = [SIGHUP, SIGINT, SIGTERM];

/// Blocks those, and no others.
pub(super) fn hold_stop_signals() -> io::Result<()> {
    // SAFETY: it reads one whole set.
    unsafe { libc::sigprocmask(libc::SIG_SETMASK, &set_of(&STOP_SIGNALS), ptr::null_mut()) };
    Ok(())
}

/// A daemon must call this on its main thread, once it handles SIGHUP, SIGINT and SIGTERM.
pub fn admit_stop_signals() {
    // SAFETY: it reads one whole set.
    unsafe { libc::pthread_sigmask(libc::SIG_UNBLOCK, &set_of(&STOP_SIGNALS), ptr::null_mut()) };
}

pub(super) fn set_of(signals: &[c_int]) -> libc::sigset_t {
    // SAFETY: all zeros are the empty set, and adding to it writes nothing else.
    unsafe {
        let mut set = mem::zeroed();
        signals.iter().for_each(|signal| _ = libc::sigaddset(&mut set, *signal));
        set
    }
}
