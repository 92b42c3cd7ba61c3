//! A user at a real terminal.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{LocalModes, Winsize, tcgetattr, tcsetwinsize};
use tarn_testbed::Mount;

use crate::Rig;

const PATIENCE: Timespec = Timespec { tv_sec: 30, tv_nsec: 0 };

/// Dropping it hangs up.
pub(crate) struct Pty {
    master: File,
    leader: Child,
    unread: Vec<u8>,
}

impl Pty {
    /// `command` leads the terminal's session, as a login shell does.
    pub(crate) fn login(rig: &Rig, mount: &Mount<'_>, command: &str) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let master = openpt(flags).unwrap();
        unlockpt(&master).unwrap();
        tcsetwinsize(&master, size(24, 200)).unwrap();
        let slave = || ioctl_tiocgptpeer(&master, flags).unwrap();
        let mut bash = Command::new("bash");
        bash.args(["-c", &format!("{}; PS1='ready> ' exec {command}", rig.preamble())])
            .current_dir(mount.path());
        bash.envs([("TERM", "dumb"), ("HISTFILE", ""), ("LC_ALL", "C")]);
        bash.stdin(slave()).stdout(slave()).stderr(slave());
        let lead = || {
            rustix::process::setsid()?;
            for signal in [
                libc::SIGHUP,
                libc::SIGINT,
                libc::SIGQUIT,
                libc::SIGTSTP,
                libc::SIGTTIN,
                libc::SIGTTOU,
            ] {
                // SAFETY: the default action runs no code. A test runner in the background ignores some.
                unsafe { libc::signal(signal, libc::SIG_DFL) };
            }
            Ok(rustix::process::ioctl_tiocsctty(rustix::stdio::stdin())?)
        };
        // SAFETY: it only makes system calls.
        let leader = unsafe { bash.pre_exec(lead) }.spawn().unwrap();
        Self { master: master.into(), leader, unread: Vec::new() }
    }

    /// An interactive shell in no run, at its prompt.
    pub(crate) fn shell(rig: &Rig, mount: &Mount<'_>) -> Self {
        let mut pty = Self::login(rig, mount, "bash --norc -ib");
        pty.expect("ready> ");
        pty
    }

    pub(crate) fn press(&mut self, keys: &str) -> &mut Self {
        self.master.write_all(keys.as_bytes()).unwrap();
        self
    }

    /// Returns what was shown before `text`.
    #[track_caller]
    pub(crate) fn expect(&mut self, text: &str) -> String {
        loop {
            let shown = String::from_utf8_lossy(&self.unread).into_owned();
            if let Some((before, after)) = shown.split_once(text) {
                self.unread = after.into();
                return before.to_owned();
            }
            let mut bytes = [0; 4096];
            let is_ready =
                poll(&mut [PollFd::new(&self.master, PollFlags::IN)], Some(&PATIENCE)) == Ok(1);
            let length = if is_ready { self.master.read(&mut bytes).unwrap_or(0) } else { 0 };
            assert!(length > 0, "the terminal shows {shown:?}, and not {text:?}");
            self.unread.extend(&bytes[..length]);
        }
    }

    pub(crate) fn resize(&self, rows: u16, columns: u16) {
        tcsetwinsize(&self.master, size(rows, columns)).unwrap();
    }

    pub(crate) fn is_raw(&self) -> bool {
        !tcgetattr(&self.master).unwrap().local_modes.contains(LocalModes::ISIG)
    }

    pub(crate) fn wait(&mut self) -> ExitStatus {
        self.leader.wait().unwrap()
    }

    pub(crate) fn hang_up(mut self) -> ExitStatus {
        drop(self.master);
        self.leader.wait().unwrap()
    }
}

fn size(ws_row: u16, ws_col: u16) -> Winsize {
    Winsize { ws_row, ws_col, ws_xpixel: 0, ws_ypixel: 0 }
}
