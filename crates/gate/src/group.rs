//! Gives a command a process group that it does not lead.
//!
//! A leader is refused a session of its own. The program `setsid` then forks, and succeeds before its work is done.

use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::errno::Errno;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::{Pid, getpid, setpgid};

/// The group is named after a child that ends at once.
pub(crate) fn set_apart(command: &mut Command) -> &mut Command {
    let leave = || {
        // SAFETY: with no flags this is a `fork` whose child sends no SIGCHLD, which the command could inherit.
        let founder = match Errno::result(unsafe { libc::syscall(libc::SYS_clone, 0, 0, 0, 0, 0) })?
        {
            // SAFETY: it only ends that child.
            0 => unsafe { libc::_exit(0) },
            child => Pid::from_raw(child as i32),
        };
        let joined = setpgid(founder, founder).and_then(|()| setpgid(getpid(), founder));
        waitpid(founder, Some(WaitPidFlag::__WCLONE))?;
        Ok(joined?)
    };
    // SAFETY: it only makes system calls.
    unsafe { command.pre_exec(leave) }
}
