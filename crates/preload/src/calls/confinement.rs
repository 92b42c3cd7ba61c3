//! The calls by which a program confines itself in a way that no cheap system call would show.
//!
//! A new namespace changes its ids or its clock, and a filter may kill it for our system calls. So it makes only real
//! calls from then on. The next program that it executes [looks for itself](crate::sandbox).

use core::ffi::{c_char, c_int};

use super::errno::{despite_signals, result_of};
use super::stat::answer_statx;
use crate::environment::stop_preloading;
use crate::kernel::number::*;
use crate::kernel::{heed_file_ids, system_call};
use crate::sandbox::retire;
use crate::window;

stand_in!(unshare(flags: usize) -> c_int, {
    first: note(UNSHARE, flags),
});
stand_in!([setfsuid, setfsgid](value: c_int) -> c_int, {
    first: heed_file_ids(),
});
// The table may hold what the process can no longer see.
stand_in!([setuid, setgid, setreuid, setregid, setgroups, setresuid, setresgid, capset](first: usize, second: usize, third: usize) -> c_int, {
    last: window::blank(),
});
stand_in!(mlockall(flags: c_int) -> c_int, {
    first: note(MLOCKALL, 0),
});
stand_in!(setns(namespace: c_int, kind: c_int) -> c_int, {
    first: retire(),
});
stand_in!(chroot(path: *const c_char) -> c_int, {
    first: note(CHROOT, 0),
});
stand_in!(pivot_root(new: *const c_char, old: *const c_char) -> c_int, {
    first: note(PIVOT_ROOT, 0),
});
stand_in!(prctl(option: usize, second: usize, third: usize, fourth: usize, fifth: usize) -> c_int, {
    first: note(PRCTL, option),
});
stand_in!(syscall(number: usize, first: usize, second: usize, third: usize, fourth: usize, fifth: usize, sixth: usize) -> isize, {
    first: note(number, first),
    answer: match number {
        // Node calls it this way.
        STATX => answer_statx(first as _, second as _, third as _, fourth as _, fifth as _),
        // It is [supervised](super::supervised), and has no function of its own.
        LANDLOCK_RESTRICT_SELF => Some(despite_signals(|| result_of(system_call!(number, first, second)), || true)),
        _ => None,
    }
    .map(|result| result as isize),
    last: SETTING_CREDENTIALS.contains(&number).then(window::blank),
});

fn note(number: usize, first: usize) {
    const CLONE_NEWUSER: c_int = 0x1000_0000;
    const PR_SET_SECCOMP: c_int = 22;
    const PR_SET_NO_NEW_PRIVS: c_int = 38;
    match (number, first as c_int) {
        // Any other namespace is seen by each call, or is only for children.
        (UNSHARE, flags) if flags & CLONE_NEWUSER == 0 => {}
        (UNSHARE | SETNS | SECCOMP, _) | (PRCTL, PR_SET_SECCOMP | PR_SET_NO_NEW_PRIVS) => retire(),
        (SETFSUID | SETFSGID, _) => heed_file_ids(),
        (CHROOT | PIVOT_ROOT, _) => stop_preloading(),
        // A table alone is larger than the usual limit on locked memory.
        (MLOCKALL, _) => {
            retire();
            window::close();
        }
        _ => {}
    }
}
