//! The caller's terminal, and the pseudo-terminal that the command has in its place.
//!
//! While the run has *taken* the keyboard, the caller's terminal is raw, and the command is in the
//! foreground of its own. Otherwise the command is in the background there, so the kernel stops it when it
//! first reads or sets a mode. That is how a run in a pipeline leaves the keyboard to a pager.

mod succession;

use std::ffi::OsStr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;
use std::{env, io};

use nix::sys::signal::Signal;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat, lstat};
use rustix::io::Errno;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::stdio::{stderr, stdin, stdout};
use rustix::termios::{
    LocalModes, OptionalActions, SpecialCodeIndex, Termios, isatty, tcgetattr, tcgetwinsize,
    tcsetattr, tcsetwinsize, ttyname,
};

use self::succession::Place;
use crate::relay::{Channel, Kind, is_deserted};

/// As much as a terminal's queue of input holds.
const INPUT_BYTES: usize = 4096;
/// Marks the raw modes that a run has set, for other runs on the same terminal. Linux gives this code no meaning.
const RAW_MARK: (SpecialCodeIndex, u8) = (SpecialCodeIndex::VSWTC, 0xf4);

pub(crate) struct Terminal {
    outer: OwnedFd,
    master: OwnedFd,
    /// Whether to take the keyboard whenever the run is in the foreground.
    is_wanted: bool,
    was_ever_taken: bool,
    /// The outer terminal's own modes, while the keyboard is taken.
    saved: Option<Termios>,
    /// Among the runs that have taken it.
    place: Option<Place>,
    /// Whether other programs of a pipeline write to the outer terminal, and need its processing of newlines.
    is_piped: bool,
    /// What has been typed, and the inner terminal has had no room for.
    typed: Vec<u8>,
}

impl Terminal {
    /// Also returns the command's side. `None` if the caller has no terminal.
    pub(crate) fn open() -> io::Result<Option<(Self, OwnedFd)>> {
        let Some(outer) = find_outer()? else { return Ok(None) };
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let master = openpt(flags)?;
        unlockpt(&master)?;
        let slave = ioctl_tiocgptpeer(&master, flags)?;
        rustix::io::ioctl_fionbio(&master, true)?;
        if let Some(modes) = Some(tcgetattr(&outer)?).filter(|modes| !is_a_runs(modes)) {
            tcsetattr(&slave, OptionalActions::Now, &modes)?;
        }
        let is_piped = [stdout(), stderr()].into_iter().flat_map(fstat).any(|stat| {
            matches!(FileType::from_raw_mode(stat.st_mode), FileType::Fifo | FileType::Socket)
        });
        let is_wanted = device(stdin()) == device(&outer) && !is_piped;
        let terminal = Self {
            outer,
            master,
            is_wanted,
            was_ever_taken: false,
            saved: None,
            place: None,
            is_piped,
            typed: Vec::new(),
        };
        terminal.copy_size();
        Ok(Some((terminal, slave)))
    }

    pub(crate) fn is_behind(&self, descriptor: impl AsFd) -> bool {
        device(descriptor).is_some_and(|it| Some(it) == device(&self.outer))
    }

    /// Has each variable that names the caller's terminal, as `GPG_TTY` does, name the command's `own`. What is written
    /// to the caller's by its path is not held.
    pub(crate) fn replace_its_path(&self, command: &mut Command, own: &OwnedFd) {
        let (Some(outer), Ok(own)) = (device(&self.outer), ttyname(own, Vec::new())) else {
            return;
        };
        let is_outer = |path: &OsStr| {
            let is_device = |it: Stat| {
                FileType::from_raw_mode(it.st_mode) == FileType::CharacterDevice
                    && it.st_rdev == u64::from(outer)
            };
            path.as_bytes().starts_with(b"/dev/") && lstat(path).is_ok_and(is_device)
        };
        for (name, _) in env::vars_os().filter(|(_, value)| is_outer(value)) {
            if command.get_envs().all(|(changed, _)| changed != name) {
                command.env(name, OsStr::from_bytes(own.as_bytes()));
            }
        }
    }

    /// For the keeper, which carries the output.
    pub(crate) fn into_channel(self) -> Channel {
        Channel { kind: Kind::Terminal, inside: self.master, outside: self.outer }
    }

    pub(crate) fn copy_size(&self) {
        _ = tcgetwinsize(&self.outer).and_then(|size| tcsetwinsize(&self.master, size));
    }

    pub(crate) fn want(&mut self) {
        self.is_wanted = true;
    }

    pub(crate) fn is_taken(&self) -> bool {
        self.saved.is_some()
    }

    /// A terminal that is not the controlling one has no background.
    pub(crate) fn is_in_foreground(&self) -> bool {
        // A group that is led from another pid namespace has the number 0, which only libc allows.
        nix::unistd::tcgetpgrp(&self.outer).ok().is_none_or(|it| it == nix::unistd::getpgrp())
    }

    /// Takes the keyboard if it is wanted and may be had, and says whether it is taken.
    pub(crate) fn take(&mut self) -> bool {
        if !self.is_wanted || !self.is_in_foreground() {
            self.give_back();
        } else if let Ok(mut modes) = tcgetattr(&self.outer) {
            if self.place.is_none() {
                self.place =
                    device(&self.outer).and_then(|it| Place::take(it, !is_a_runs(&modes)).ok());
            }
            // Until now the outer terminal may have had the modes of a shell's line editor.
            if !std::mem::replace(&mut self.was_ever_taken, true) && !is_a_runs(&modes) {
                _ = tcsetattr(&self.master, OptionalActions::Now, &modes);
            }
            self.read_whole_lines(&modes);
            self.saved.take_if(|saved| is_a_runs(saved));
            let saved = self.saved.get_or_insert(modes.clone());
            modes.make_raw();
            modes.special_codes[RAW_MARK.0] = RAW_MARK.1;
            if self.is_piped {
                modes.output_modes = saved.output_modes;
            }
            _ = tcsetattr(&self.outer, OptionalActions::Now, &modes);
        }
        self.is_taken()
    }

    pub(crate) fn give_back(&mut self) {
        let Some(modes) = self.saved.take() else { return };
        let place = self.place.take();
        let restore = |modes: &Termios| {
            if self.is_in_foreground() && !is_a_runs(modes) {
                _ = tcsetattr(&self.outer, OptionalActions::Now, modes);
            }
        };
        match place {
            Some(place) => place.leave(modes, restore),
            None => restore(&modes),
        }
    }

    /// An end of file that was typed ahead would become a zero byte in raw mode.
    fn read_whole_lines(&mut self, modes: &Termios) {
        let mut line = [0; INPUT_BYTES];
        while modes.local_modes.contains(LocalModes::ICANON) && self.typed.len() < INPUT_BYTES {
            let mut outer = [PollFd::new(&self.outer, PollFlags::IN)];
            _ = poll(&mut outer, Some(&Timespec::default()));
            if outer[0].revents() != PollFlags::IN {
                return;
            }
            match rustix::io::read(&self.outer, &mut line) {
                Ok(0) => self.typed.push(modes.special_codes[SpecialCodeIndex::VEOF]),
                Ok(length) => self.typed.extend(&line[..length]),
                Err(_) => return,
            }
        }
    }

    /// What [`carry_input`](Self::carry_input) waits for. A hang-up is always among it.
    pub(crate) fn awaited(&self) -> Vec<PollFd<'_>> {
        let outer = |events| PollFd::new(&self.outer, events);
        match (self.typed.is_empty(), self.is_taken()) {
            (true, true) => vec![outer(PollFlags::IN)],
            (true, false) => vec![outer(PollFlags::empty())],
            (false, _) => {
                vec![outer(PollFlags::empty()), PollFd::new(&self.master, PollFlags::OUT)]
            }
        }
    }

    pub(crate) fn has_hung_up(&self) -> bool {
        is_deserted(&self.outer)
    }

    /// Passes on what has been typed. Returns the signal that a key in it stands for, if it ends programs.
    pub(crate) fn carry_input(&mut self) -> Option<Signal> {
        let mut keys = [0; INPUT_BYTES];
        let mut length = 0;
        if self.typed.is_empty() && self.is_taken() {
            match rustix::io::read(&self.outer, &mut keys) {
                Ok(read) => length = read,
                Err(Errno::AGAIN | Errno::INTR) => {}
                // Somebody has put the run in the background.
                Err(_) => self.give_back(),
            }
            self.typed.extend(&keys[..length]);
        }
        match rustix::io::write(&self.master, &self.typed) {
            Ok(written) => _ = self.typed.drain(..written),
            Err(Errno::AGAIN | Errno::INTR) if !is_deserted(&self.master) => {}
            Err(_) => self.typed.clear(),
        }
        let codes = &self.saved.as_ref()?.special_codes;
        [(SpecialCodeIndex::VINTR, Signal::SIGINT), (SpecialCodeIndex::VQUIT, Signal::SIGQUIT)]
            .into_iter()
            .find_map(|(key, signal)| keys[..length].contains(&codes[key]).then_some(signal))
    }
}

fn is_a_runs(modes: &Termios) -> bool {
    // `stty sane` need not clear the mark of a run that was killed.
    modes.special_codes[RAW_MARK.0] == RAW_MARK.1 && !modes.local_modes.contains(LocalModes::ISIG)
}

/// The terminal of the standard streams, or else the controlling one, which `/dev/tty` would reach.
fn find_outer() -> io::Result<Option<OwnedFd>> {
    let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let controlling = rustix::fs::open("/dev/tty", flags, 0.into()).ok();
    let standard = [stdin(), stdout(), stderr()].into_iter().find(|stream| {
        isatty(stream) && fcntl_getfl(stream).is_ok_and(|flags| flags.contains(OFlags::RDWR))
    });
    match standard {
        Some(stream) if device(stream) != controlling.as_ref().and_then(device) => {
            stream.try_clone_to_owned().map(Some)
        }
        _ => Ok(controlling),
    }
}

/// Which terminal this is, even if it was opened as `/dev/tty`.
fn device(descriptor: impl AsFd) -> Option<libc::c_uint> {
    let (number, mut device) = (descriptor.as_fd().as_raw_fd(), 0);
    // SAFETY: on a terminal, it writes one integer.
    (isatty(&descriptor) && unsafe { libc::ioctl(number, libc::TIOCGDEV, &mut device) } == 0)
        .then_some(device)
}
