//! Finding out whether this process's seccomp filters would kill a program for the library's system calls.

use std::{fs, io};

use libc::*;
use rustix::process::{DumpableBehavior, Pid, WaitOptions, set_dumpable_behavior, waitpid};

/// Those that a loader does not make too. With zeros for arguments, none does anything.
const CALLS: [c_long; 12] = [
    SYS_statx,
    SYS_openat2,
    SYS_getxattr,
    SYS_getcwd,
    SYS_madvise,
    SYS_clock_gettime,
    SYS_getgroups,
    SYS_getresuid,
    SYS_getresgid,
    SYS_capget,
    SYS_STATMOUNT,
    SYS_LISTMOUNT,
];
const SYS_STATMOUNT: c_long = 457;
const SYS_LISTMOUNT: c_long = 458;

/// How many filters there are, if all are harmless, and otherwise 0.
pub(super) fn count_harmless() -> u32 {
    let status = fs::read_to_string("/proc/thread-self/status").unwrap_or_default();
    let count = status.lines().find_map(|it| it.strip_prefix("Seccomp_filters:\t")?.parse().ok());
    count.filter(|count| *count > 0 && child_survives().unwrap_or(false)).unwrap_or(0)
}

fn child_survives() -> io::Result<bool> {
    // SAFETY: the child only makes system calls, which touch no memory.
    let child = unsafe {
        let child = fork();
        if child == 0 {
            _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
            CALLS.into_iter().for_each(|call| _ = syscall(call, 0u64, 0u64, 0u64, 0u64, 0u64));
            _exit(0);
        }
        Pid::from_raw(child.max(0)).ok_or_else(io::Error::last_os_error)?
    };
    Ok(waitpid(Some(child), WaitOptions::empty())?.is_some_and(|(_, status)| status.exited()))
}
