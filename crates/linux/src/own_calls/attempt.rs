//! Giving up on a call that waits for an inode's lock.
//!
//! No call only tries for that lock, and a thread that waits for it cannot be called back. But recent kernels
//! let a fatal signal end the wait of a `chown`. So the call is made by a process that has itself killed.

use std::ffi::{c_int, c_void};
use std::mem::zeroed;
use std::ptr::null_mut;
use std::time::Duration;

use rustix::process::{Signal, set_parent_process_death_signal};

const PATIENCE: Duration = Duration::from_millis(100);
const STACK_BYTES: usize = 256 << 10;

/// Runs `prepare` and then `call` in a process that shares this thread's memory and descriptors, and returns
/// whether they have ended in time.
///
/// # Safety
///
/// `call` may be ended at any point, so it must neither take a lock nor allocate.
pub(super) unsafe fn attempt(mut prepare: impl FnMut(), call: impl Fn()) -> bool {
    extern "C" fn enter(work: *mut c_void) -> c_int {
        // SAFETY: it is the reference below, whose thread stands still until this process has ended.
        unsafe { (*work.cast::<&mut dyn FnMut()>())() };
        0
    }
    let mut has_ended = false;
    let mut work: &mut dyn FnMut() = &mut || {
        // Or it could wait for ever for a lock that one of a killed daemon's threads had.
        let _ = set_parent_process_death_signal(Some(Signal::KILL));
        prepare();
        if arrange_kill() {
            call();
            has_ended = true;
        }
    };
    let mut stack = vec![0_u128; STACK_BYTES / size_of::<u128>()];
    let flags = libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_VFORK;
    // SAFETY: the process has a stack of its own. It may use this thread's variables, since that stands still.
    unsafe {
        let top = stack.as_mut_ptr_range().end.cast();
        let process = libc::clone(enter, top, flags, (&raw mut work).cast());
        if process > 0 {
            // It sends no signal at its end, so nobody else takes it for their child.
            libc::waitpid(process, null_mut(), libc::__WCLONE);
        }
    }
    has_ended
}

/// The time counts from here, so that none is spent in waiting for a processor to begin on.
fn arrange_kill() -> bool {
    // SAFETY: zeros are valid in both structures, and the kernel's id for a timer is one `int`.
    unsafe {
        let (mut event, mut time): (libc::sigevent, libc::itimerspec) = (zeroed(), zeroed());
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        time.it_value.tv_nsec = PATIENCE.subsec_nanos().into();
        let (mut timer, unwanted) = (0 as c_int, null_mut::<libc::itimerspec>());
        libc::syscall(
            libc::SYS_timer_create,
            libc::CLOCK_MONOTONIC,
            &raw const event,
            &raw mut timer,
        ) == 0
            && libc::syscall(libc::SYS_timer_settime, timer, 0, &raw const time, unwanted) == 0
    }
}
