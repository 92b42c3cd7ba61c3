//! The scheduler's classes and affinities, for a follower. The daemon's first thread keeps the usual ones.

use std::os::unix::thread::JoinHandleExt;
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

/// Whether a thread that enters the idle class could be brought back. That takes the right to be less
/// nice, which is harmless to try.
pub(super) fn may_leave_idle_class() -> bool {
    let try_less_nice = |usual| {
        let outcome = setpriority_process(Some(gettid()), usual - 1);
        outcome.and(setpriority_process(Some(gettid()), usual))
    };
    class_of(getpid()) == libc::SCHED_OTHER
        && getpriority_process(Some(gettid())).and_then(try_less_nice).is_ok()
}

/// In ascending order.
pub(super) fn usable_processors() -> impl Iterator<Item = usize> {
    let usual = sched_getaffinity(Some(getpid())).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(move |processor| usual.is_set(*processor))
}

/// Pins the calling thread, and lets every other thread go before it. A failure costs only speed.
pub(super) fn enter_idle_class_on(processor: usize) {
    let mut only = CpuSet::new();
    only.set(processor);
    if sched_setaffinity(None, &only).is_ok() {
        set_class(gettid(), libc::SCHED_IDLE);
    }
}

/// Gives the calling thread the daemon's usual class and processors. Call it on every new thread that a
/// request may have started, since a thread inherits those of its maker, which could be a follower.
pub(super) fn reset_scheduling() {
    restore(gettid());
}

/// The same for any thread of the daemon. A sentinel has the same usual ones, so it may call this too.
pub(crate) fn restore(thread: Pid) {
    if class_of(thread) == libc::SCHED_IDLE && class_of(getpid()) == libc::SCHED_OTHER {
        set_class(thread, libc::SCHED_OTHER);
    }
    if let Ok(usual) = sched_getaffinity(Some(getpid())) {
        let _ = sched_setaffinity(Some(thread), &usual);
    }
}

/// How much processor time `thread` has had.
pub(super) fn time_used(thread: &JoinHandle<()>) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: the thread has not been joined, and each call writes only to its last argument.
    let is_read = unsafe {
        libc::pthread_getcpuclockid(thread.as_pthread_t() as _, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

fn class_of(thread: Pid) -> i32 {
    // SAFETY: it takes only a number.
    unsafe { libc::sched_getscheduler(thread.as_raw_pid()) }
}

fn set_class(thread: Pid, class: i32) {
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` outlives the call.
    unsafe { libc::sched_setscheduler(thread.as_raw_pid(), class, &parameters) };
}

/// Asks for the shortest time slice. Since Linux 6.12 the calling thread then goes first when it wakes on a
/// busy processor, though it gets no larger share. That needs no privilege, and older kernels ignore it.
pub(super) fn hurry_wake_ups() {
    const SLICE_NANOSECONDS: u64 = 100_000;
    let Ok(niceness) = getpriority_process(Some(gettid())) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: SLICE_NANOSECONDS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` outlives the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
