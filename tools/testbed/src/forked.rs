//! Part of a test that runs as a process of its own, so that it can be killed or change identity.

use std::fs::File;
use std::io::{self, BufRead, BufReader, PipeReader, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::panic::{self, AssertUnwindSafe};

use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, kill_process, waitpid};

use crate::wait_until;

/// A child process that runs a closure. Dropping it kills it.
pub struct Forked {
    pid: Pid,
    output: BufReader<PipeReader>,
    status: Option<WaitStatus>,
}

impl Forked {
    /// Runs `work` in a child that has none of this process's descriptors but the standard three.
    /// What it writes to its argument is its output, and so is the message of a panic.
    ///
    /// No other thread may be starting or ending, since the child would inherit a lock that its own threads need.
    pub fn start(work: impl FnOnce(&mut File)) -> Self {
        let (reader, writer) = io::pipe().unwrap();
        // SAFETY: the C library keeps its allocator usable after a fork, and the child never
        // returns to the code that shares locks with other threads.
        let pid = unsafe { libc::fork() };
        assert!(pid >= 0, "cannot fork: {}", io::Error::last_os_error());
        if let Some(pid) = Pid::from_raw(pid) {
            return Self { pid, output: BufReader::new(reader), status: None };
        }
        // SAFETY: the owners of the closed descriptors are never used or dropped in the child.
        let mut output = unsafe {
            libc::dup2(writer.as_raw_fd(), 3);
            libc::syscall(libc::SYS_close_range, 4, u32::MAX, 0);
            File::from_raw_fd(3)
        };
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| work(&mut output)));
        if let Some(message) = outcome.as_ref().err().and_then(|it| it.downcast_ref::<String>()) {
            let _ = writeln!(output, "{message}");
        }
        // SAFETY: it runs none of the parent's destructors.
        unsafe { libc::_exit(outcome.is_err().into()) }
    }

    /// Its process id.
    pub fn id(&self) -> i32 {
        self.pid.as_raw_nonzero().get()
    }

    /// The next line of its output, or `None` once it has ended.
    pub fn line(&mut self) -> Option<String> {
        (&mut self.output).lines().next().map(Result::unwrap)
    }

    /// Waits for it to end, which it must do without a panic, and returns its remaining output.
    #[track_caller]
    pub fn finish(mut self) -> Vec<String> {
        let lines: Vec<_> = std::iter::from_fn(|| self.line()).collect();
        let status = self.reap();
        assert_eq!(status.exit_status(), Some(0), "the child failed: {:?}", lines.last());
        lines
    }

    /// Kills it, and returns once it is gone. It must not have ended by itself.
    #[track_caller]
    pub fn kill(mut self) {
        kill_process(self.pid, Signal::KILL).unwrap();
        let is_killed = self.reap().signaled();
        assert!(is_killed, "the child had ended: {:?}", self.output.by_ref().lines().last());
    }

    fn reap(&mut self) -> WaitStatus {
        wait_until("the child process is gone", || {
            self.status = waitpid(Some(self.pid), WaitOptions::NOHANG).unwrap().map(|it| it.1);
            self.status.is_some()
        });
        self.status.unwrap()
    }
}

impl Drop for Forked {
    fn drop(&mut self) {
        // It is not waited for, since it may be stuck on a mount that has yet to be torn down.
        if self.status.is_none() {
            let _ = kill_process(self.pid, Signal::KILL);
        }
    }
}
