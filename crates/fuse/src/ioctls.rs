//! What commands ask of a mount by `ioctl` on one of its directories.
//!
//! Unlike the daemon's socket, that reaches the daemon from any user and any container that can see the
//! mount. This file has the numbers and the caller's side; `adapter/ioctls.rs` has the daemon's.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use rustix::ioctl::opcode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tarn_fs::BatchTag;

use crate::timing::OUTAGE_REST;

const GROUP: u8 = b'T';

pub(crate) const BEGIN_BATCH: u32 = opcode::read::<u64>(GROUP, 0x10) as _;
pub(crate) const END_BATCH: u32 = opcode::write::<u64>(GROUP, 0x11) as _;
// 0x12 and 0x13 have been released, and must not be used again.
pub(crate) const COUNT_LOSSES: u32 = opcode::read::<u64>(GROUP, 0x14) as _;
pub(crate) const BEGIN_RUN: u32 = opcode::read::<u64>(GROUP, 0x15) as _;
pub(crate) const SHARE_RUN: u32 = opcode::write::<u64>(GROUP, 0x1b) as _;
pub(crate) const SETTLE_RUN: u32 = opcode::none(GROUP, 0x16) as _;
pub(crate) const BARRIER: u32 = opcode::none(GROUP, 0x17) as _;
pub(crate) const AWAIT_FAILURE: u32 = opcode::none(GROUP, 0x18) as _;
pub(crate) const NEST_RUN: u32 = opcode::write::<u64>(GROUP, 0x19) as _;
pub(crate) const DEFER_SYNCS: u32 = opcode::none(GROUP, 0x1a) as _;
pub(crate) const KEEP_RUN: u32 = opcode::none(GROUP, 0x1c) as _;
pub(crate) const CANCEL_RUN: u32 = opcode::none(GROUP, 0x1d) as _;
pub(crate) const ABORT_RUN: u32 = opcode::none(GROUP, 0x1e) as _;
pub(crate) const IS_IN_RUN: u32 = opcode::read::<u64>(GROUP, 0x1f) as _;
pub(crate) const HAS_FAILED_CALL: u32 = opcode::read::<u64>(GROUP, 0x29) as _;
pub(crate) const CATCH_UP: u32 = opcode::none(GROUP, 0x28) as _;

/// The resource limit that carries a process's [`BatchTag`].
///
/// Linux has ignored this limit since 2.4.25, yet every child inherits it, through `exec`, `setsid`, a
/// cleared environment and a new namespace. Setting it takes no privilege, and reading it one system call.
pub(crate) const TAG_LIMIT: Resource = Resource::Locks;

/// A batch on one mount. Dropping it makes its members' closes durable again, and confirms nothing.
pub struct Batch {
    directory: File,
    tag: BatchTag,
}

impl Batch {
    /// Begins a batch on the mount that `directory` is in.
    ///
    /// Fails with ENOTTY if that is not Tarn, with EPERM if its daemon cannot see this process, and with
    /// ESRCH if it cannot find this process in `/proc`.
    pub fn begin(directory: File) -> io::Result<Self> {
        Self::begin_by(BEGIN_BATCH, directory)
    }

    fn begin_by(number: u32, directory: File) -> io::Result<Self> {
        Ok(Self { tag: BatchTag(ask(&directory, number)?), directory })
    }

    /// Returns a function that makes this process, or a descendant that calls it, a member of the batch, along with its
    /// future descendants. That function may be called between `fork` and `exec`. If a hard limit
    /// keeps a process from joining, its closes are simply durable as usual.
    pub fn joiner(&self) -> impl Fn() + use<> {
        let limit = Rlimit { current: Some(self.tag.0), ..getrlimit(TAG_LIMIT) };
        move || _ = setrlimit(TAG_LIMIT, limit)
    }

    /// Returns once all that the members have written is durable, or fails if that cannot be.
    pub fn end(mut self) -> io::Result<()> {
        request(&self.directory, END_BATCH, &mut self.tag.0)
    }
}

/// A batch whose closes no program outside a run learns of, through the volume, until they are durable. Its owner must hold
/// all else that leaves its members at [`Self::barrier`]. Dropping it makes their closes durable again.
pub struct Run(Batch);

impl Run {
    /// Begins a run on the mount that `directory` is in. It fails as [`Batch::begin`] does, and with EIO if the mount has lapsed.
    pub fn begin(directory: File) -> io::Result<Self> {
        Batch::begin_by(BEGIN_RUN, directory).map(Self)
    }

    /// See [`Batch::joiner`].
    pub fn joiner(&self) -> impl Fn() + use<> {
        self.0.joiner()
    }

    /// Makes members of all the calling process's descendants, even those that reset their limits, as `su` does, and of no
    /// others. It must have none yet. If this fails, only those that have the tag are members.
    pub fn note_keeper(&self) -> io::Result<()> {
        self.wait(KEEP_RUN)
    }

    /// Whether this process is a member of a run on the mount that `directory` is in.
    pub fn surrounds_caller(directory: &File) -> bool {
        ask(directory, IS_IN_RUN).is_ok_and(|it| it != 0)
    }

    /// Has the daemon forget the run that was begun on `directory`, or on a copy of it, and has had no member.
    pub fn cancel(directory: &File) -> io::Result<()> {
        request(directory, CANCEL_RUN, &mut ())
    }

    /// Ends the run and its guests': members can change nothing more, and their unfinished rewrites are not saved.
    pub fn abort(&self) -> io::Result<()> {
        self.wait(ABORT_RUN)
    }

    /// Whether the mount may have failed a member's call because it could not serve, as in a long outage or as it stops.
    pub fn has_failed_call(&self) -> bool {
        match ask(&self.0.directory, HAS_FAILED_CALL) {
            Ok(answer) => answer != 0,
            Err(error) => error.raw_os_error() != Some(libc::ENOTTY),
        }
    }

    /// What another run names it by.
    pub fn tag(&self) -> u64 {
        self.0.tag.0
    }

    /// Has the run with the tag `outer` answer for this one's losses too. The same user must have begun both, unless that one is shared.
    pub fn nest_in(&self, mut outer: u64) -> io::Result<()> {
        request(&self.0.directory, NEST_RUN, &mut outer)
    }

    /// Lets `user` nest runs in this one.
    pub fn share_with(&self, user: u32) -> io::Result<()> {
        request(&self.0.directory, SHARE_RUN, &mut u64::from(user))
    }

    /// Has members' `fsync` return without waiting for the store, as their closes do.
    pub fn defer_syncs(&self) -> io::Result<()> {
        request(&self.0.directory, DEFER_SYNCS, &mut ())
    }

    /// Blocks, through any outage, until all that the mount had made or applied at the call is durable.
    ///
    /// An error is final: the mount has lapsed or ended, so a close that had returned may be lost.
    pub fn barrier(&self) -> io::Result<()> {
        self.wait(BARRIER)
    }

    /// Blocks until [`Self::barrier`] would fail.
    pub fn await_failure(&self) -> io::Error {
        self.wait(AWAIT_FAILURE).err().unwrap_or_else(|| io::ErrorKind::InvalidData.into())
    }

    /// Commits what members have left in files that they have closed, and passes the barrier. It fails if any of their
    /// writes has been lost, as [`Batch::end`] does. The run goes on.
    pub fn settle(&self) -> io::Result<()> {
        let committed = self.wait(SETTLE_RUN);
        self.barrier().and(committed)
    }

    /// The daemon gives up a wait at any signal, so that its caller can be killed.
    fn wait(&self, number: u32) -> io::Result<()> {
        loop {
            match request(&self.0.directory, number, &mut ()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    std::thread::sleep(OUTAGE_REST);
                }
                outcome => return outcome,
            }
        }
    }
}

/// A number that rises whenever writes may have been lost on the mount that `directory` is in.
pub fn count_losses(directory: &File) -> io::Result<u64> {
    ask(directory, COUNT_LOSSES)
}

/// Blocks until the inotify watches on the mount that `directory` is in have been told of every change that has returned
/// on any mount. It fails with EROFS on a mount that raises no such events.
pub fn catch_up(directory: &File) -> io::Result<()> {
    loop {
        match request(directory, CATCH_UP, &mut ()) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}

fn ask(directory: &File, number: u32) -> io::Result<u64> {
    let mut answer = 0u64;
    request(directory, number, &mut answer).map(|()| answer)
}

fn request<T>(directory: &File, number: u32, argument: &mut T) -> io::Result<()> {
    // SAFETY: each number above states the size of its argument, which is all that the kernel touches.
    match unsafe { libc::ioctl(directory.as_raw_fd(), number as _, std::ptr::from_mut(argument)) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
