//! Running a command with no gate, so that whoever started us can treat this process as that command.
//!
//! On a terminal the command stays in our process group, so that it has the keyboard, and job control stops and
//! continues both of us. Otherwise it has its own, and so gets each signal through this process alone.

use std::fs::File;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{self, Command, ExitStatus};
use std::{io, mem};

use libc::SIGCHLD;
use nix::sys::signal::{SigSet, Signal};
use rustix::process::{DumpableBehavior, Pid, WaitOptions, set_dumpable_behavior, wait};

use crate::group;
use crate::signals::Blocked;
use crate::witnesses::Witnesses;

/// Runs `command` to its end. This process must have one thread, and those signals stay blocked in it.
pub fn run(mut command: Command) -> io::Result<ExitStatus> {
    let blocked = Blocked::new(&[])?;
    let is_apart = File::open("/dev/tty").is_err();
    if is_apart {
        group::set_apart(&mut command);
    }
    let witnesses = Witnesses::start(&mut command)?;
    if is_apart {
        witnesses.guard(&mut command)?;
    }
    // SAFETY: it makes two system calls.
    let child = Pid::from_child(&unsafe { command.pre_exec(move || blocked.restore()) }.spawn()?);
    loop {
        // SAFETY: all zeros are a valid `siginfo_t`, which is all that the call writes.
        let (signal, sender) = unsafe {
            let mut details: libc::siginfo_t = mem::zeroed();
            (libc::sigwaitinfo(blocked.awaited.as_ref(), &mut details), details.si_pid())
        };
        if signal == SIGCHLD {
            // As the first process of a container, this one also inherits the orphans.
            while let Some((ended, status)) = wait(WaitOptions::NOHANG)? {
                if ended == child {
                    return Ok(ExitStatus::from_raw(status.as_raw()));
                }
            }
        } else if let Ok(signal) = Signal::try_from(signal) {
            // The child has not been reaped, so the id is still its own.
            witnesses.pass_on(nix::unistd::Pid::from_raw(child.as_raw_pid()), signal, sender);
        }
    }
}

/// Ends this process as the command ended. A shell stops its script only for a death by SIGINT.
pub fn exit_like(status: ExitStatus) -> ! {
    let Some(signal) = status.signal() else { process::exit(status.code().unwrap_or(1)) };
    // The command has left its own core dump.
    let _ = set_dumpable_behavior(DumpableBehavior::NotDumpable);
    // SAFETY: the default action runs no code.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
    _ = Signal::try_from(signal).and_then(|signal| SigSet::from(signal).thread_unblock());
    // The first process of a container is immune to its own signals.
    process::exit(128 + signal)
}
