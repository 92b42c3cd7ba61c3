//! A member's stopped system call: its arguments, its caller, and its answer. See seccomp_unotify(2).

use std::ffi::OsStr;
use std::fs;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::offset_of;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags, ResolveFlags, open, openat2};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use rustix::thread::{CapabilitySet, capabilities};
use socket2::Socket;

use super::maker::Maker;
use crate::user::User;

pub(super) const FIND: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);
const SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP: u64 = 1;
/// The kernel does not tell the keeper when a signal comes for a caller, so it looks this often.
pub(super) const SIGNAL_POLL: Duration = Duration::from_millis(50);
/// The kernel turns this into `EINTR`, or makes the call again, as the signal's handler wishes.
const ERESTARTSYS: i32 = 512;

/// How the members under one filter have come into the run. The keeper has not seen what a guest did before that.
#[derive(Clone)]
pub(super) enum Origin {
    First,
    Guest { may_have_path_rules: bool, maker: Option<Arc<Maker>> },
}

/// The calls that one filter reports.
pub(super) struct Calls(Arc<OwnedFd>, Origin);

impl Calls {
    pub(super) fn new(listener: OwnedFd, origin: Origin) -> Calls {
        // The caller and the keeper take turns on one processor, which only makes it quicker.
        // SAFETY: the argument is a number.
        unsafe {
            libc::ioctl(
                listener.as_raw_fd(),
                libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS,
                SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP,
            )
        };
        hurry_this_thread();
        Calls(Arc::new(listener), origin)
    }
}

/// Asks for the shortest time slice, which is run soonest after waking, and so leaves signals less time to
/// interrupt a call. It takes no privilege, and kernels before 6.12 ignore it.
fn hurry_this_thread() {
    // SAFETY: it consists of numbers.
    let mut wish: libc::sched_attr = unsafe { std::mem::zeroed() };
    wish.sched_nice = rustix::process::getpriority_process(None).unwrap_or(0);
    wish.sched_runtime = 100_000;
    // SAFETY: the kernel reads a `sched_attr`.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &mut wish, 0) };
}

impl Iterator for Calls {
    type Item = Call;

    fn next(&mut self) -> Option<Call> {
        loop {
            // SAFETY: it consists of numbers.
            let mut notice: libc::seccomp_notif = unsafe { std::mem::zeroed() };
            // SAFETY: the request fills in a `seccomp_notif`.
            if unsafe {
                libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut notice)
            } == 0
            {
                return Some(Call { listener: self.0.clone(), notice, origin: self.1.clone() });
            }
            let mut listener = [PollFd::new(&self.0, PollFlags::IN)];
            if poll(&mut listener, None).is_ok() && listener[0].revents().contains(PollFlags::HUP) {
                return None;
            }
        }
    }
}

#[derive(PartialEq)]
pub(super) enum Address {
    Internet(SocketAddr),
    Path(PathBuf),
}

pub(super) enum Answer {
    /// The kernel makes the call.
    GoAhead,
    /// The keeper has made it.
    Done,
    /// The keeper has made it, and it returns this descriptor, which the caller has been given.
    Descriptor(i32),
}

#[derive(Clone)]
pub(super) struct Call {
    listener: Arc<OwnedFd>,
    notice: libc::seccomp_notif,
    pub(super) origin: Origin,
}

impl Call {
    pub(super) fn number(&self) -> i64 {
        super::policy::native_number(&self.notice.data)
    }

    pub(super) fn arguments(&self) -> [u64; 6] {
        self.notice.data.args
    }

    /// The caller's real ids, with which the kernel stamps what it sends.
    pub(super) fn user(&self) -> io::Result<User> {
        let real = |name| field(self.thread(), "status", name);
        let (uid, gid) = real("Uid").zip(real("Gid")).ok_or(Errno::SRCH)?;
        self.ensure_waiting().map(|()| User { uid, gid })
    }

    /// Who makes the stand-ins for the caller's sockets, if not this keeper.
    pub(super) fn maker(&self) -> Option<Arc<Maker>> {
        match &self.origin {
            Origin::First => None,
            Origin::Guest { maker, .. } => maker.clone(),
        }
    }

    pub(super) fn thread(&self) -> i32 {
        self.notice.pid as i32
    }

    pub(super) fn answer(self, outcome: io::Result<Answer>) {
        let mut response =
            libc::seccomp_notif_resp { id: self.notice.id, val: 0, error: 0, flags: 0 };
        match outcome {
            Ok(Answer::GoAhead) => response.flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
            Ok(Answer::Done) => {}
            Ok(Answer::Descriptor(number)) => response.val = number.into(),
            Err(error) => response.error = -error.raw_os_error().unwrap_or(libc::EIO),
        }
        // SAFETY: the request reads a `seccomp_notif_resp`. It fails only if the caller has been killed.
        unsafe {
            libc::ioctl(self.listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &mut response)
        };
    }

    /// Gives the caller a socket, in the place of its descriptor `number`, or else under the first that is free.
    pub(super) fn give(&self, socket: &Socket, number: Option<i32>, flags: i32) -> io::Result<i32> {
        let gift = libc::seccomp_notif_addfd {
            id: self.notice.id,
            flags: number.map_or(0, |_| libc::SECCOMP_ADDFD_FLAG_SETFD as u32),
            srcfd: socket.as_raw_fd() as u32,
            newfd: number.unwrap_or(0) as u32,
            newfd_flags: flags as u32,
        };
        // SAFETY: the request reads a `seccomp_notif_addfd`.
        let given = unsafe {
            libc::ioctl(self.listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_ADDFD, &gift)
        };
        Ok(nix::Error::result(given)?)
    }

    /// Fails if the caller has been killed, after which its id may be another's.
    pub(super) fn ensure_waiting(&self) -> io::Result<()> {
        // SAFETY: the request reads a `u64`.
        let valid = unsafe {
            libc::ioctl(
                self.listener.as_raw_fd(),
                libc::SECCOMP_IOCTL_NOTIF_ID_VALID,
                &self.notice.id,
            )
        };
        Ok(nix::Error::result(valid).map(drop)?)
    }

    /// Fails if a signal has come, which moves the caller from an interruptible sleep to one that only death can end.
    pub(super) fn yield_to_signal(&self) -> io::Result<()> {
        match field(self.thread(), "status", "State") {
            Some('D') => Err(io::Error::from_raw_os_error(ERESTARTSYS)),
            _ => Ok(()),
        }
    }

    /// A copy of the descriptor that is the first argument.
    pub(super) fn descriptor(&self) -> io::Result<OwnedFd> {
        self.descriptor_of(&self.caller()?)
    }

    /// A pidfd, by which the caller can still be reached once it has been answered.
    pub(super) fn caller(&self) -> io::Result<OwnedFd> {
        let open = |id, flags| {
            pidfd_open(Pid::from_raw(id).ok_or(Errno::SRCH)?, PidfdFlags::from_bits_retain(flags))
        };
        let caller = match open(self.thread(), libc::PIDFD_THREAD) {
            // Before Linux 6.9, only a whole process could be opened.
            Err(Errno::INVAL) => {
                open(field(self.thread(), "status", "Tgid").ok_or(Errno::SRCH)?, 0)
            }
            caller => caller,
        }?;
        self.ensure_waiting().map(|()| caller)
    }

    pub(super) fn descriptor_of(&self, caller: &OwnedFd) -> io::Result<OwnedFd> {
        let number = i32::try_from(self.arguments()[0] as u32).map_err(|_| Errno::BADF)?;
        Ok(pidfd_getfd(caller, number, PidfdGetfdFlags::empty())?)
    }

    /// Where /proc shows the descriptor that is the first argument.
    pub(super) fn descriptor_link(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", self.thread(), self.arguments()[0] as u32).into()
    }

    pub(super) fn socket(&self) -> io::Result<Socket> {
        self.descriptor().map(Socket::from)
    }

    pub(super) fn read(&self, at: u64, bytes: &mut [u8]) -> io::Result<()> {
        let remote = RemoteIoVec { base: at as usize, len: bytes.len() };
        let caller = nix::unistd::Pid::from_raw(self.thread());
        let length = process_vm_readv(caller, &mut [IoSliceMut::new(bytes)], &[remote])?;
        if length == remote.len { Ok(()) } else { Err(Errno::FAULT.into()) }
    }

    pub(super) fn write(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.ensure_waiting()?;
        let remote = RemoteIoVec { base: at as usize, len: bytes.len() };
        let length = process_vm_writev(
            nix::unistd::Pid::from_raw(self.thread()),
            &[IoSlice::new(bytes)],
            &[remote],
        )?;
        if length == remote.len { Ok(()) } else { Err(Errno::FAULT.into()) }
    }

    /// Reads a socket's address, unless it is of a kind that cannot lead outside, or the kernel will reject it.
    pub(super) fn address(&self, at: u64, length: u64) -> io::Result<Option<Address>> {
        let mut bytes = [0; size_of::<libc::sockaddr_storage>()];
        let length = length as u32 as usize;
        if at == 0 || length == 0 || length > bytes.len() {
            return Ok(None);
        }
        self.read(at, &mut bytes[..length])?;
        let port = u16::from_be_bytes(part(&bytes, 2));
        Ok(match i32::from(u16::from_ne_bytes(part(&bytes, 0))) {
            libc::AF_INET if length >= 16 => {
                Some(Address::Internet((part::<4>(&bytes, 4), port).into()))
            }
            libc::AF_INET6 if length >= 24 => {
                Some(Address::Internet((part::<16>(&bytes, 8), port).into()))
            }
            libc::AF_UNIX => {
                let path =
                    bytes[2..].split(|&byte| byte == 0).next().filter(|path| !path.is_empty());
                path.map(|path| Address::Path(OsStr::from_bytes(path).into()))
            }
            _ => None,
        })
    }

    /// The addresses in one `msghdr`, or in an array of `mmsghdr`.
    pub(super) fn addresses_of_messages(&self, at: u64, count: u32) -> io::Result<Vec<Address>> {
        let Some(others) = (count as usize).min(libc::UIO_MAXIOV as usize).checked_sub(1) else {
            return Ok(Vec::new());
        };
        let mut headers = vec![0; others * size_of::<libc::mmsghdr>() + size_of::<libc::msghdr>()];
        self.read(at, &mut headers)?;
        let mut addresses = Vec::new();
        for header in headers.chunks(size_of::<libc::mmsghdr>()) {
            let name = u64::from_ne_bytes(part(header, offset_of!(libc::msghdr, msg_name)));
            let length = u32::from_ne_bytes(part(header, offset_of!(libc::msghdr, msg_namelen)));
            // Here the kernel shortens a length that it would reject elsewhere.
            addresses.extend(
                self.address(name, length.min(size_of::<libc::sockaddr_storage>() as u32).into())?,
            );
        }
        addresses.dedup();
        Ok(addresses)
    }

    /// Begins to find the file that a path names for the caller. It goes only as far as the caller's own root, working
    /// directory or descriptor, for which that needs no right.
    pub(super) fn start_of(&self, path: &Path) -> io::Result<Lookup> {
        let caller = PathBuf::from(format!("/proc/{}", self.thread()));
        // Programs go through /proc/self/fd when a path is too long for an address.
        let own =
            [("/proc/self", ""), ("/proc/thread-self", ""), ("/dev/fd", "fd"), ("/proc", "..")];
        let own = own.iter().find_map(|(prefix, below)| {
            Some(Path::new(below).join(path.strip_prefix(prefix).ok()?))
        });
        let (path, resolve) = match own {
            Some(path) => (path, ResolveFlags::empty()),
            None if path.is_relative() => (Path::new("cwd").join(path), ResolveFlags::empty()),
            None => (
                Path::new("root").join(path.strip_prefix("/").unwrap_or(path)),
                ResolveFlags::IN_ROOT,
            ),
        };
        let (start, rest): (PathBuf, PathBuf) = {
            let length = if path.starts_with("fd") { 2 } else { 1 };
            (path.iter().take(length).collect(), path.iter().skip(length).collect())
        };
        Ok(Lookup { start: open(caller.join(start), FIND, Mode::empty())?, rest, resolve })
    }

    pub(super) fn may_bind_low_ports(&self) -> io::Result<bool> {
        Ok(self.capabilities()?.contains(CapabilitySet::NET_BIND_SERVICE))
    }

    /// Those that count where the keeper is. Anybody has them all in a user namespace of their own.
    pub(super) fn capabilities(&self) -> io::Result<CapabilitySet> {
        let effective = capabilities(Pid::from_raw(self.thread()))?.effective;
        let count = effective.is_empty()
            || fs::read_link(format!("/proc/{}/ns/user", self.thread()))?
                == fs::read_link("/proc/self/ns/user")?;
        Ok(if count { effective } else { CapabilitySet::empty() })
    }
}

/// What is left of a path, and where that starts.
pub(super) struct Lookup {
    start: OwnedFd,
    rest: PathBuf,
    resolve: ResolveFlags,
}

impl Lookup {
    /// Finds the file, with the calling thread's rights.
    pub(super) fn finish(&self) -> io::Result<OwnedFd> {
        if self.rest.as_os_str().is_empty() {
            return self.start.try_clone();
        }
        loop {
            match openat2(&self.start, &self.rest, FIND, Mode::empty(), self.resolve) {
                // Something was renamed while it followed a `..`.
                Err(Errno::AGAIN) => {}
                found => return Ok(found?),
            }
        }
    }
}

/// The first word of a line such as `PPid: 7`, in one of a process's files under /proc.
pub(super) fn field<T: std::str::FromStr>(process: i32, file: &str, name: &str) -> Option<T> {
    let text = fs::read(format!("/proc/{process}/{file}")).ok()?;
    let text = String::from_utf8_lossy(&text);
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
    value.split_whitespace().next()?.parse().ok()
}

fn part<const LENGTH: usize>(bytes: &[u8], at: usize) -> [u8; LENGTH] {
    std::array::from_fn(|index| bytes[at + index])
}
