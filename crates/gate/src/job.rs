//! Job control for a command that has a terminal, which is a job of the keeper's session.

use nix::sys::signal::Signal::{SIGCONT, SIGHUP, SIGKILL, SIGTTIN, SIGTTOU};
use nix::sys::signal::{kill, killpg};
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, Pid, fork, getpid, pause, setpgid, tcgetpgrp, tcsetpgrp};
use tokio::task::JoinHandle;

use crate::launch::Session;

pub(crate) struct Job {
    session: Session,
    command: Pid,
    front: Pid,
    /// An idle child in the command's group. The kernel signals the whole group when one of it wants the
    /// keyboard, but the keeper hears only of its own children's stops, and a command may ignore that signal.
    pub(crate) witness: Option<Pid>,
    /// The process group that has the terminal whenever the run is in the foreground.
    foreground: Pid,
    /// Reports a stop, from which the front has not resumed yet.
    stop: Option<JoinHandle<()>>,
}

impl Job {
    pub(crate) fn new(session: Session, command: Pid, front: Pid) -> Self {
        let witness = start_witness(command);
        if !session.in_foreground {
            // Whoever was stopped before there was a witness tries again.
            _ = killpg(command, SIGCONT);
        }
        Self { session, command, front, witness, foreground: command, stop: None }
    }

    pub(crate) fn on_stop(&mut self, report: impl Future<Output = ()> + Send + 'static) {
        self.stop.get_or_insert_with(|| tokio::spawn(report));
    }

    /// If the front did not ask for this, somebody has continued or killed the command itself.
    pub(crate) fn on_waking(&mut self) {
        if let Some(stop) = self.stop.take() {
            stop.abort();
            _ = kill(self.front, SIGCONT);
        }
    }

    pub(crate) fn resume(&mut self, in_foreground: bool) {
        self.stop.take().inspect(|stop| stop.abort());
        let Session { terminal, in_foreground: was_in_foreground, .. } = &mut self.session;
        if in_foreground && !*was_in_foreground {
            _ = tcsetpgrp(&terminal, self.foreground)
                .or_else(|_| tcsetpgrp(&terminal, self.command));
        } else if !in_foreground && *was_in_foreground {
            self.foreground = tcgetpgrp(&terminal).unwrap_or(self.command);
            _ = tcsetpgrp(&terminal, getpid());
        }
        *was_in_foreground = in_foreground;
        _ = killpg(self.command, SIGCONT);
    }

    pub(crate) fn end(self) {
        // It must not be taken for a program that was left behind.
        self.witness.inspect(|&it| _ = kill(it, SIGKILL).and_then(|()| waitpid(it, None)));
        // When a session's leader exits, the kernel hangs up on the group in the foreground.
        if self.session.is_login {
            let group = tcgetpgrp(&self.session.terminal).ok().filter(|&group| group != getpid());
            for signal in [SIGHUP, SIGCONT] {
                _ = killpg(group.unwrap_or(self.command), signal);
            }
        }
    }
}

fn start_witness(group: Pid) -> Option<Pid> {
    // SAFETY: the child only makes system calls.
    if let ForkResult::Parent { child } = unsafe { fork() }.ok()? {
        _ = setpgid(child, group);
        return Some(child);
    }
    // SAFETY: it uses no descriptor again.
    unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0) };
    _ = nix::sys::prctl::set_pdeathsig(SIGKILL);
    _ = (SIGTTIN | SIGTTOU).thread_unblock();
    loop {
        pause();
    }
}
