//! The descriptors that the command would inherit, and what it gets in the place of each.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::fs::fchown;
use std::os::unix::net::UnixStream;

use rustix::fs::{
    AtFlags, FileType, MemfdFlags, OFlags, SeekFrom, StatxFlags, fcntl_getfl, fstat, makedev,
    memfd_create, seek, sendfile, statx, tell,
};
use rustix::io::Errno;
use rustix::net::SocketType;
use rustix::net::sockopt::{socket_acceptconn, socket_type};

use crate::plan::{Failure, Plan};
use crate::relay::{Channel, Kind};
use crate::terminal::Terminal;

/// null, zero, full, random and urandom.
const MUTE_DEVICES: [(u32, u32); 5] = [(1, 3), (1, 5), (1, 7), (1, 8), (1, 9)];

const COPIED_BYTES_MAX: i64 = 256 << 20;

/// A device and an inode. Descriptors of one file share a relay, which keeps their writes in order.
type FileId = (u64, u64);

#[derive(Clone, Copy)]
enum Treatment {
    AsItIs,
    /// Standard input that could also be written.
    ReopenToRead,
    Terminal,
    Output(FileId),
    Socket(FileId),
}

pub(crate) struct Inherited(Vec<(RawFd, Treatment)>);

impl Inherited {
    pub(crate) fn survey(plan: &Plan, terminal: Option<&Terminal>) -> Result<Self, Failure> {
        let mut treatments = Vec::new();
        for entry in fs::read_dir("/proc/self/fd")? {
            let Ok(number) = entry?.file_name().to_string_lossy().parse() else { continue };
            // Whatever this program has opened itself is closed on `exec`.
            if rustix::io::fcntl_getfd(borrow(number)).is_ok_and(|flags| flags.is_empty()) {
                treatments.push((number, treatment(number, plan, terminal)?));
            }
        }
        // A socket that is read under any of its numbers stays a socket under all.
        treatments.sort_by_key(|(_, treatment)| !matches!(treatment, Treatment::Socket(_)));
        Ok(Self(treatments))
    }

    pub(crate) fn stand_ins(
        &self,
        terminal: Option<&OwnedFd>,
        owner: Option<u32>,
    ) -> io::Result<StandIns> {
        let (mut channels, mut stand_ins) = (Vec::new(), HashMap::<FileId, OwnedFd>::new());
        let mut numbered = Vec::new();
        for &(number, treatment) in &self.0 {
            let stand_in = match treatment {
                Treatment::AsItIs => continue,
                Treatment::Terminal => terminal.expect("the survey has seen it").try_clone()?,
                Treatment::ReopenToRead => reopen_to_read(number)?,
                Treatment::Output(file) | Treatment::Socket(file) => {
                    if let Entry::Vacant(vacancy) = stand_ins.entry(file) {
                        let (kind, inside, stand_in) = if let Treatment::Socket(_) = treatment {
                            let ends = UnixStream::pair()?;
                            (Kind::Socket, ends.0.into(), ends.1.into())
                        } else {
                            let ends = io::pipe()?;
                            (Kind::Output(number), ends.0.into(), ends.1.into())
                        };
                        let outside = borrow(number).try_clone_to_owned()?;
                        channels.push(Channel { kind, inside, outside });
                        vacancy.insert(stand_in);
                    }
                    stand_ins[&file].try_clone()?
                }
            };
            numbered.push((number, stand_in));
        }
        // Only the owner can open one again, as `/dev/stdout`.
        stand_ins.values().chain(terminal).try_for_each(|it| fchown(it, owner, None))?;
        Ok(StandIns { numbered, channels })
    }

    /// For the keeper, which must keep nothing open for longer than the members do.
    pub(crate) fn close_all(&self) {
        self.0.iter().for_each(|&(number, _)| close(number));
    }

    /// For the front, so that a reader sees the end when the command closes its output. It keeps standard
    /// error for its own messages, and the inputs, whose writers would learn early of the command's end.
    pub(crate) fn close_outputs(&self, lent: &Lent) {
        for &(number, treatment) in &self.0 {
            if matches!(treatment, Treatment::Output(_) | Treatment::Socket(_))
                && number != 2
                && !lent.0.iter().any(|it| it.0 == number)
            {
                close(number);
            }
        }
    }
}

/// What the command gets under each number, and the relays' ends of those.
pub(crate) struct StandIns {
    numbered: Vec<(RawFd, OwnedFd)>,
    channels: Vec<Channel>,
}

/// The caller's own standard outputs, which get their numbers back when this is dropped.
#[derive(Default)]
pub(crate) struct Lent(Vec<(RawFd, OwnedFd)>);

/// The stand-in for a file that is standard input, and the position at which it began.
pub(crate) struct Bookmark(OwnedFd, u64);

impl Bookmark {
    /// Has the caller read on from where members have stopped.
    pub(crate) fn hand_back(self) {
        if let Some(position) = tell(&self.0).ok().filter(|it| *it != self.1) {
            _ = seek(borrow(0), SeekFrom::Start(position));
        }
    }
}

impl StandIns {
    pub(crate) fn bookmark(&self) -> Option<Bookmark> {
        let (_, input) = self.numbered.iter().find(|it| it.0 == 0)?;
        let position = tell(input).ok()?;
        Some(Bookmark(input.try_clone().ok()?, position))
    }

    /// Puts them under their numbers in this process, for a child to inherit.
    pub(crate) fn install(self) -> io::Result<Vec<Channel>> {
        self.numbered.iter().try_for_each(|(number, stand_in)| put(stand_in, *number))?;
        Ok(self.channels)
    }

    /// The same for standard output and error alone, and only for a while.
    pub(crate) fn lend_outputs(&self) -> io::Result<Lent> {
        let mut lent = Lent::default();
        for (number, stand_in) in self.numbered.iter().filter(|it| matches!(it.0, 1 | 2)) {
            lent.0.push((*number, borrow(*number).try_clone_to_owned()?));
            put(stand_in, *number)?;
        }
        Ok(lent)
    }
}

impl Lent {
    /// Gives up the stand-ins, whose relays could not end otherwise.
    pub(crate) fn close(&self) {
        self.0.iter().for_each(|(number, _)| close(*number));
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        self.0.iter().for_each(|(number, own)| _ = put(own, *number));
    }
}

fn treatment(
    number: RawFd,
    plan: &Plan,
    terminal: Option<&Terminal>,
) -> Result<Treatment, Failure> {
    let descriptor = borrow(number);
    if plan.exempt_descriptors.contains(&number) {
        return Ok(Treatment::AsItIs);
    } else if terminal.is_some_and(|terminal| terminal.is_behind(descriptor)) {
        return Ok(Treatment::Terminal);
    }
    let access = fcntl_getfl(descriptor).map_err(io::Error::from)? & OFlags::RWMODE;
    if access == OFlags::RDONLY {
        return Ok(Treatment::AsItIs);
    }
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let stat = statx(descriptor, "", flags, StatxFlags::TYPE | StatxFlags::INO)
        .map_err(io::Error::from)?;
    let file = (makedev(stat.stx_dev_major, stat.stx_dev_minor), stat.stx_ino);
    let is_mute = MUTE_DEVICES.contains(&(stat.stx_rdev_major, stat.stx_rdev_minor));
    let refuse = |kind: &str| Err(Failure::Unholdable(number, kind.to_owned()));
    let kind = FileType::from_raw_mode(stat.stx_mode.into());
    match kind {
        // The filesystem takes it for the caller's alone, and so would not know that a member shares its pages.
        FileType::RegularFile if file.0 == plan.gated_device && access == OFlags::RDWR => {
            Err(Failure::Mappable(number))
        }
        FileType::RegularFile if file.0 == plan.gated_device => Ok(Treatment::AsItIs),
        FileType::RegularFile if number == 0 && access == OFlags::RDWR => {
            Ok(Treatment::ReopenToRead)
        }
        // It may be there to be locked, and a lock on a pipe would exclude nobody.
        FileType::RegularFile if number > 2 => refuse("a writable file on another filesystem"),
        FileType::CharacterDevice if is_mute => Ok(Treatment::AsItIs),
        FileType::Socket if socket_acceptconn(descriptor) == Ok(true) => {
            refuse("a listening socket")
        }
        FileType::Socket if socket_type(descriptor) == Ok(SocketType::STREAM) => {
            // What arrives on a socket that is only the command's output is the caller's to read.
            Ok(if let 1 | 2 = number { Treatment::Output(file) } else { Treatment::Socket(file) })
        }
        FileType::Socket => refuse("a socket that is not a stream"),
        FileType::RegularFile
        | FileType::Fifo
        | FileType::CharacterDevice
        | FileType::BlockDevice => match number {
            _ if access == OFlags::WRONLY => Ok(Treatment::Output(file)),
            0 => Ok(Treatment::ReopenToRead),
            1 | 2 => Ok(Treatment::Output(file)),
            _ => refuse("open for both reading and writing"),
        },
        _ => refuse("not a file, a pipe or a socket"),
    }
}

fn reopen_to_read(number: RawFd) -> io::Result<OwnedFd> {
    let flags = OFlags::RDONLY | OFlags::NOCTTY | OFlags::CLOEXEC;
    let reopen = |number| rustix::fs::open(format!("/proc/self/fd/{number}"), flags, 0.into());
    let copy = match reopen(number) {
        Err(Errno::ACCESS) => reopen(copy_to_memory(number)?.as_raw_fd()),
        reopened => reopened,
    }?;
    _ = tell(borrow(number)).and_then(|position| seek(&copy, SeekFrom::Start(position)));
    Ok(copy)
}

/// For a file that this user may not open, such as another's temporary one.
fn copy_to_memory(number: RawFd) -> io::Result<OwnedFd> {
    let stat = fstat(borrow(number))?;
    if !FileType::from_raw_mode(stat.st_mode).is_file() || stat.st_size > COPIED_BYTES_MAX {
        return Err(io::Error::other(format!(
            "this user may not open descriptor {number} again to read it; give it as a pipe, or read-only"
        )));
    }
    let (copy, mut position) = (memfd_create("input", MemfdFlags::CLOEXEC)?, 0);
    while sendfile(&copy, borrow(number), Some(&mut position), COPIED_BYTES_MAX as usize)? > 0 {}
    Ok(copy)
}

fn borrow(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: nothing in this program owns an inherited descriptor, and none is used after `close`.
    unsafe { BorrowedFd::borrow_raw(number) }
}

fn put(stand_in: impl AsFd, number: RawFd) -> io::Result<()> {
    // SAFETY: as for `borrow`.
    nix::errno::Errno::result(unsafe { libc::dup2(stand_in.as_fd().as_raw_fd(), number) })?;
    Ok(())
}

fn close(number: RawFd) {
    if number > 2 {
        // SAFETY: as for `borrow`.
        unsafe { libc::close(number) };
    } else if let Ok(null) = File::options().read(true).write(true).open("/dev/null") {
        _ = put(null, number);
    }
}
