//! A command's end of the socket.

use std::fs::{self, File};
use std::io::{self, BufRead, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{Pid, Signal, pidfd_send_signal};
use serde::de::DeserializeOwned;
use tarn_api::Kind;
use tarn_fuse::MountEntry;
use tarn_volume::guarded_path::path_of;

use super::{
    AWAIT_EXIT, IDENTIFY, Identity, KEYS, SAVED, SEND, STOP, UPGRADE, VACATE, socket_folder,
};
use crate::access::Variables;
use crate::failure::Failure;
use crate::observer::Question;

/// Longer than a request for the status takes to give up on the store.
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);
/// That answer comes from memory, and [`Daemon::vacate`] makes sure of it later.
const IDLENESS_PATIENCE: Duration = Duration::from_millis(500);

/// A connection to a mount's daemon, good for one request.
pub(crate) struct Daemon {
    stream: UnixStream,
    /// Unknown if it is in another pid namespace.
    process: Option<(Pid, OwnedFd)>,
    /// The socket's inode, which leads to the daemon's heirs too. Its name may come to be another mount's.
    socket: File,
}

impl Daemon {
    pub(crate) fn connect(mount: &MountEntry) -> Result<Self, Failure> {
        let path = socket_folder(mount.owner).join(&mount.device);
        let socket = File::options().read(true).custom_flags(libc::O_PATH).open(&path);
        let (daemon, user) = socket.and_then(Self::dial).map_err(|error| match error.kind() {
            io::ErrorKind::ConnectionRefused => {
                Failure::of(Kind::Unreachable, "the mount's daemon has died")
                    .hint("Mount again, or clear the mount away with `tarn umount`.")
            }
            _ => Failure::at(&path, error)
                .during("the mount's daemon cannot be reached")
                .hint("Run this as the user who mounted the volume, in the same container."),
        })?;
        // The folder is the owner's, who can make that name lead to anybody's socket.
        if user != mount.owner {
            let path = path.display();
            return Err(Failure::new(format!("{path} leads to a process of another user")).hint(
                "`findmnt -t fuse.tarn,fuseblk.tarn` shows who made the mount, as its user_id.",
            ));
        }
        Ok(daemon)
    }

    /// Also gives the user who listens.
    fn dial(socket: File) -> io::Result<(Self, u32)> {
        let stream = UnixStream::connect(path_of(&socket))?;
        let peer: libc::ucred = socket_option(&stream, libc::SO_PEERCRED)?;
        let process = Pid::from_raw(peer.pid).zip(peer_process(&stream));
        Ok((Self { stream, process, socket }, peer.uid))
    }

    pub(crate) fn pid(&self) -> Option<Pid> {
        self.process.as_ref().map(|(pid, _)| *pid)
    }

    /// The one answer to `question`.
    pub(crate) fn ask<T: DeserializeOwned>(self, question: Question) -> Result<T, Failure> {
        self.stream.set_read_timeout(Some(ANSWER_PATIENCE))?;
        self.follow(question).next().ok_or_else(silence)
    }

    /// Whether it says that a program has a file open. One that is paused says nothing.
    pub(crate) fn has_open_files(self) -> Option<bool> {
        let _ = self.stream.set_read_timeout(Some(IDLENESS_PATIENCE));
        self.follow::<bool>(Question::IsIdle).next().map(|is_idle| !is_idle)
    }

    /// The answers to `question`, for as long as they come.
    pub(crate) fn follow<T: DeserializeOwned>(
        mut self,
        question: Question,
    ) -> impl Iterator<Item = T> {
        // A daemon that has hung up already gives none, like one that does so a moment later.
        let _ = writeln!(self.stream, "{}", serde_json::json!(question));
        let lines = io::BufReader::new(self.stream).lines();
        lines.map_while(|line| serde_json::from_str(&line.ok()?).ok())
    }

    /// Whether SIGKILL has been sent to it or its main thread has ended, if we can see that.
    pub(crate) fn was_killed(&self) -> Option<bool> {
        let (pid, _) = self.process.as_ref()?;
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:\t"))?;
        let is_doomed = u64::from_str_radix(pending, 16).ok()? >> (libc::SIGKILL - 1) & 1 == 1;
        Some(is_doomed || status.contains("\nState:\tZ"))
    }

    /// Fails unless the daemon's own mount has gone with the one on `unmounted`, or can follow it now.
    pub(crate) fn vacate(mut self, unmounted: &Path) -> Result<(), Failure> {
        // A daemon that hangs up is exiting already.
        let _ = writeln!(self.stream, "{VACATE}{}", serde_json::json!(unmounted.to_string_lossy()));
        self.await_refusal()
    }

    fn await_refusal(mut self) -> Result<(), Failure> {
        let mut refusal = String::new();
        let _ = self.stream.read_to_string(&mut refusal);
        if refusal.is_empty() { Ok(()) } else { Err(Failure::relayed(&refusal)) }
    }

    /// Returns once the daemon has ended so that `program` can replace it, and fails if it goes on.
    pub(crate) fn upgrade(mut self, program: &File) -> Result<(), Failure> {
        writeln!(self.stream, "{UPGRADE}")?;
        self.stream.set_read_timeout(Some(ANSWER_PATIENCE))?;
        self.stream.read_exact(&mut [0]).map_err(|_| silence())?;
        self.stream.set_read_timeout(None)?;
        let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (program, mut rights) = ([program.as_fd()], SendAncillaryBuffer::new(&mut room));
        rights.push(SendAncillaryMessage::ScmRights(&program));
        sendmsg(&self.stream, &[IoSlice::new(&[SEND])], &mut rights, SendFlags::empty())
            .map_err(io::Error::from)?;
        self.await_refusal()
    }

    /// Returns whether they were new.
    pub(crate) fn give_keys(mut self, keys: &Variables) -> Result<bool, Failure> {
        self.stream.set_read_timeout(Some(ANSWER_PATIENCE))?;
        writeln!(self.stream, "{KEYS}{}", serde_json::json!(keys)).map_err(|_| silence())?;
        let answer: Result<_, _> = serde_json::from_reader(self.stream).map_err(|_| silence())?;
        answer.map_err(Failure)
    }

    /// Waits for a daemon that is still starting.
    pub(crate) fn identify(mut self) -> Result<Identity, Failure> {
        writeln!(self.stream, "{IDENTIFY}")?;
        serde_json::from_reader(self.stream).map_err(|_| silence())
    }

    pub(crate) fn signal(&self, signal: Signal) {
        self.process.iter().for_each(|(_, process)| _ = pidfd_send_signal(process, signal));
    }

    /// To be called before whatever makes it exit.
    pub(crate) fn watch_for_exit(mut self) -> Result<Self, Failure> {
        writeln!(self.stream, "{AWAIT_EXIT}")?;
        Ok(self)
    }

    /// Returns once the process is gone, and any heir of it, with a failure unless everything was saved.
    pub(crate) fn wait_for_exit(mut self) -> Result<(), Failure> {
        loop {
            // A copy of the mount in some other namespace would keep it serving for ever.
            self.signal(Signal::TERM);
            // That process may have been replaced before the connection was taken. One that hangs up is exiting.
            let _ = writeln!(self.stream, "{STOP}");
            let socket = self.socket.try_clone()?;
            if let Some(verdict) = self.await_verdict() {
                return verdict;
            }
            let heir = Self::dial(socket).ok().and_then(|(it, _)| it.watch_for_exit().ok());
            self = heir.ok_or_else(|| {
                Failure::new("the daemon died before it had saved everything")
                    .hint("Whatever close or fsync confirmed is safe.")
            })?;
        }
    }

    /// The same without asking it to stop. It gives nothing if the daemon has died, or has been replaced.
    pub(crate) fn await_verdict(mut self) -> Option<Result<(), Failure>> {
        let mut verdict = String::new();
        let _ = self.stream.read_to_string(&mut verdict);
        if let Some((_, process)) = &self.process {
            let _ = poll(&mut [PollFd::new(process, PollFlags::IN)], None);
        }
        match &*verdict {
            SAVED => Some(Ok(())),
            "" => None,
            failure => Some(Err(Failure::relayed(failure))),
        }
    }
}

fn silence() -> Failure {
    Failure::of(Kind::Unreachable, "the mount's daemon does not answer")
        .hint("It may be paused, still starting, or another version of Tarn.")
}

/// The very process that began to listen. If that has gone, its id may by now be anybody's.
fn peer_process(stream: &UnixStream) -> Option<OwnedFd> {
    let descriptor: RawFd = socket_option(stream, libc::SO_PEERPIDFD).ok()?;
    // SAFETY: the kernel has just opened it for us.
    Some(unsafe { OwnedFd::from_raw_fd(descriptor) })
}

/// `T` is the option's type in C. This does not go through rustix, whose credentials cannot hold the
/// 0 that stands for a process out of sight.
fn socket_option<T>(stream: &UnixStream, option: libc::c_int) -> io::Result<T> {
    let (mut value, mut length) = (MaybeUninit::<T>::zeroed(), size_of::<T>() as libc::socklen_t);
    let (socket, place) = (stream.as_raw_fd(), value.as_mut_ptr().cast());
    // SAFETY: `place` points to `length` writable bytes, and any bytes are valid in such a type.
    unsafe {
        match libc::getsockopt(socket, libc::SOL_SOCKET, option, place, &mut length) {
            0 => Ok(value.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
