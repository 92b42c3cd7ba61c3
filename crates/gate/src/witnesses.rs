//! Passes a signal on to the command, or to its whole process group if it was sent to the whole of ours.
//!
//! The kernel does not say which, so an idle child stays in the group. Another stays outside it, since whoever picks
//! processes by their name or their program, as `pkill` does, signals both of them and not the command.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{SigSet, Signal, kill, killpg};
use nix::unistd::{ForkResult, Pid, fork, getpgid, getpgrp, getpid, setpgid};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{PidfdFlags, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid};

/// A witness may have been stopped. Without its answer, a signal is passed on.
const PATIENCE: Duration = Duration::from_secs(2);
/// In the place of a signal, this has a witness forget all that it has had, and answer nothing.
const FORGET: u8 = 0;
/// This is followed by the command's id, for the outside witness to [guard](stand_guard) once its parent has died.
const GUARD: u8 = u8::MAX;
/// This has a witness stop blocking signals, so that it dies of any that is fatal by default.
const EXPOSE: u8 = GUARD - 1;
const NO_SENDER: i32 = -1;

pub(crate) struct Witnesses {
    in_group: Witness,
    outside: Witness,
}

impl Witnesses {
    /// This process must have one thread, and have blocked the signals that it will ask about.
    pub(crate) fn start(command: &mut Command) -> io::Result<Self> {
        let in_group = Witness::start(None)?;
        let outside = Witness::start(Some(&in_group.line))?;
        let line = in_group.line.try_clone()?;
        // What came before there was a command has not reached it. The question only waits for the witness.
        let forget = move || {
            _ = (&line).write_all(&[FORGET]).and_then(|()| sender_of(&line, libc::SIGCHLD));
            Ok(())
        };
        // SAFETY: it only makes system calls.
        unsafe { command.pre_exec(forget) };
        Ok(Self { in_group, outside })
    }

    /// Has the command's own group die with ours, since a SIGKILL cannot be passed on.
    pub(crate) fn guard(&self, command: &mut Command) -> io::Result<()> {
        let line = self.outside.line.try_clone()?;
        let announce = move || {
            (&line).write_all(&[GUARD])?;
            (&line).write_all(&getpid().as_raw().to_ne_bytes())
        };
        // SAFETY: it only makes system calls.
        unsafe { command.pre_exec(announce) };
        Ok(())
    }

    /// Call this once for each signal that comes. A command with a group of its own gets each exactly once.
    pub(crate) fn pass_on(&self, command: Pid, signal: Signal, sender: i32) {
        let senders = [&self.in_group, &self.outside].map(|it| sender_of(&it.line, signal as i32));
        let was_to_group = matches!(senders, [Ok(in_group), Ok(outside)] if in_group == sender && outside != sender);
        _ = match getpgid(Some(command)) {
            Ok(group) if was_to_group && group == getpgrp() => Ok(()),
            Ok(group) if was_to_group => killpg(group, signal),
            _ => kill(command, signal),
        };
    }
}

struct Witness {
    line: UnixStream,
    process: OwnedFd,
}

impl Witness {
    /// One that is given the line of the witness `in_group` leaves the group.
    fn start(in_group: Option<&UnixStream>) -> io::Result<Self> {
        let (line, its_line) = UnixStream::pair()?;
        line.set_read_timeout(Some(PATIENCE))?;
        // SAFETY: the child only makes system calls.
        let ForkResult::Parent { child } = unsafe { fork() }? else { testify(&its_line, in_group) };
        if in_group.is_some() {
            setpgid(child, child)?;
        }
        let child = rustix::process::Pid::from_raw(child.as_raw()).expect("a child has an id");
        Ok(Self { line, process: pidfd_open(child, PidfdFlags::empty())? })
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        _ = pidfd_send_signal(&self.process, rustix::process::Signal::KILL);
        _ = poll(
            &mut [PollFd::new(&self.process, PollFlags::IN)],
            PATIENCE.try_into().ok().as_ref(),
        );
        _ = waitid(
            WaitId::PidFd(self.process.as_fd()),
            WaitIdOptions::EXITED | WaitIdOptions::NOHANG,
        );
    }
}

/// Who has sent a witness `signal` since it was last asked.
fn sender_of(mut line: &UnixStream, signal: i32) -> io::Result<i32> {
    let mut sender = [0; 4];
    let answered = line.write_all(&[signal as u8]).and_then(|()| line.read_exact(&mut sender));
    // A late answer must not be taken for the next one.
    answered.inspect_err(|_| _ = line.shutdown(std::net::Shutdown::Both))?;
    Ok(i32::from_ne_bytes(sender))
}

fn testify(mut line: &UnixStream, in_group: Option<&UnixStream>) -> ! {
    _ = SigSet::all().thread_block();
    _ = nix::sys::prctl::set_name(c"tarn-witness");
    _ = rustix::process::chdir(c"/");
    let mut kept = [line, in_group.unwrap_or(line)].map(|it| it.as_raw_fd() as u32);
    kept.sort_unstable();
    // The kernel refuses a range that is empty.
    for (first, last) in [(0, kept[0] - 1), (kept[0] + 1, kept[1] - 1), (kept[1] + 1, u32::MAX)] {
        // SAFETY: it uses none of them again.
        unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) };
    }
    let (mut asked, mut guarded) = ([0], None);
    while line.read_exact(&mut asked).is_ok() {
        match Signal::try_from(i32::from(asked[0])) {
            Ok(signal) => {
                _ = line.write_all(&take(signal.into()).unwrap_or(NO_SENDER).to_ne_bytes())
            }
            Err(_) if asked == [GUARD] => guarded = read_process(line),
            Err(_) if asked == [EXPOSE] => _ = SigSet::all().thread_unblock(),
            Err(_) => while take(SigSet::all()).is_some() {},
        }
    }
    if let Some((in_group, command)) = in_group.zip(guarded) {
        stand_guard(in_group, command);
    }
    // SAFETY: it only ends this process.
    unsafe { libc::_exit(0) }
}

fn read_process(mut line: &UnixStream) -> Option<(Pid, OwnedFd)> {
    let mut id = [0; 4];
    line.read_exact(&mut id).ok()?;
    let id = i32::from_ne_bytes(id);
    let process = pidfd_open(rustix::process::Pid::from_raw(id)?, PidfdFlags::empty()).ok()?;
    Some((Pid::from_raw(id), process))
}

/// Kills the command's group if the witness `in_group` dies first. `timeout` kills its child, and only then its group.
fn stand_guard(mut in_group: &UnixStream, (command, process): (Pid, OwnedFd)) {
    _ = in_group.write_all(&[EXPOSE]);
    let mut ends =
        [PollFd::new(&in_group, PollFlags::empty()), PollFd::new(&process, PollFlags::IN)];
    if retry_on_intr(|| poll(&mut ends, None)).is_ok() && ends[1].revents().is_empty() {
        _ = getpgid(Some(command)).and_then(|group| killpg(group, Signal::SIGKILL));
    }
}

/// Takes one of these signals if it is pending, and gives its sender.
fn take(signals: SigSet) -> Option<i32> {
    // SAFETY: all zeros are valid for both structures, and the call writes only the first.
    unsafe {
        let (mut details, at_once): (libc::siginfo_t, libc::timespec) = std::mem::zeroed();
        (libc::sigtimedwait(signals.as_ref(), &mut details, &at_once) > 0).then(|| details.si_pid())
    }
}
