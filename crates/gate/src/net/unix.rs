//! Unix sockets with a path, which no namespace confines.

use std::collections::HashSet;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, StatxFlags, fstat, stat, statx};
use rustix::io::Errno;
use socket2::{Domain, SockAddr, Socket, Type};

use super::namespace::cookie;
use super::sides::Sides;
use super::sockets::{User, set_option};

/// Since Linux 6.16.
const SO_PASSRIGHTS: i32 = 83;

/// The C library tries these by itself, and does without them.
const PROBED: [&str; 7] = [
    "/dev/log",
    "/run/nscd",
    "/run/systemd/journal",
    "/run/systemd/resolve",
    "/run/systemd/userdb",
    "/var/lib/sss/pipes",
    "/var/run/nscd",
];

pub(super) struct UnixSockets {
    sides: Arc<Sides>,
    exempt: Vec<PathBuf>,
    on_refusal: Box<dyn Fn(&Path) + Send + Sync>,
    refused: Mutex<HashSet<PathBuf>>,
    /// A member's listener may be a blocking one, so nobody may take its connection between a poll and an accept.
    accepting: Mutex<()>,
}

impl UnixSockets {
    pub(super) fn new(
        sides: Arc<Sides>,
        exempt: Vec<PathBuf>,
        on_refusal: Box<dyn Fn(&Path) + Send + Sync>,
    ) -> UnixSockets {
        UnixSockets {
            sides,
            exempt,
            on_refusal,
            refused: Mutex::default(),
            accepting: Mutex::default(),
        }
    }

    /// Fails unless a member may reach the socket at `file`, which it calls `path`.
    pub(super) fn permit(&self, file: &OwnedFd, path: &Path) -> io::Result<()> {
        let wanted = fstat(file)?;
        // Looked up each time, since an agent that restarts makes a new file.
        let mut exempt = self.exempt.iter().filter_map(|path| stat(path).ok());
        if exempt.any(|exempt| (exempt.st_dev, exempt.st_ino) == (wanted.st_dev, wanted.st_ino)) {
            return Ok(());
        }
        // Twice, since a member may bind it between the two questions.
        for _ in 0..2 {
            if self.is_inside(file)? {
                return Ok(());
            }
            ensure_bound(file)?;
        }
        if !PROBED.iter().any(|probed| path.starts_with(probed))
            && self.refused.lock().insert(path.into())
        {
            (self.on_refusal)(path);
        }
        Err(Errno::ACCESS.into())
    }

    fn is_inside(&self, file: &OwnedFd) -> io::Result<bool> {
        let file = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::INO | StatxFlags::MNT_ID)?;
        let is_its_filesystem = |(major, minor)| {
            // On btrfs and overlayfs, `stat` gives another number than the filesystem's own.
            let (mount, device) = (file.stx_mnt_id.to_string(), format!("{major}:{minor}"));
            let is_its_mount =
                |line: &str| line.split(' ').step_by(2).take(2).eq([&*mount, &*device]);
            (major, minor) == (file.stx_dev_major, file.stx_dev_minor)
                || std::fs::read("/proc/self/mountinfo")
                    .is_ok_and(|mounts| String::from_utf8_lossy(&mounts).lines().any(is_its_mount))
        };
        let mut bound = self.sides.census.unix_files()?.into_iter();
        Ok(bound.any(|(device, inode)| inode == file.stx_ino as u32 && is_its_filesystem(device)))
    }

    /// Takes the next connection from a member's listener, without waiting for one.
    pub(super) fn accept(&self, listener: &Socket) -> io::Result<Option<(Socket, SockAddr)>> {
        let _alone = self.accepting.lock();
        while poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default()))? > 0 {
            let (accepted, peer) = listener.accept()?;
            match self.screen(listener, accepted.try_clone()?) {
                Ok(socket) => return Ok(Some((socket, peer))),
                Err(_) => self.sides.gate.on_passing(move || drop(accepted)),
            }
        }
        Ok(None)
    }

    /// What a member gets for a connection to its listener: the connection itself if a member made it,
    /// and otherwise a relay, with the outsider's user and group. It fails for one that cannot be relayed.
    fn screen(&self, listener: &Socket, accepted: Socket) -> io::Result<Socket> {
        // The kernel makes both ends in the namespace of whoever connects.
        if self.sides.namespace.contains(&accepted)? || cookie(&accepted)? == cookie(listener)? {
            return Ok(accepted);
        } else if accepted.r#type()? != Type::STREAM {
            return Err(Errno::PROTOTYPE.into());
        }
        let peer = getsockopt(&accepted, PeerCredentials)?;
        let peer = User { uid: peer.uid(), gid: peer.gid() };
        let (members, keepers) = peer.make(|| Socket::pair(Domain::UNIX, Type::STREAM, None))?;
        self.sides.join(keepers, accepted);
        Ok(members)
    }
}

/// Gives `ECONNREFUSED` for a file that a dead server has left, which is how its successor knows to replace it.
/// A server does not notice a datagram socket that connects and sends nothing.
fn ensure_bound(file: &OwnedFd) -> io::Result<()> {
    let address = SockAddr::unix(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    match Socket::new(Domain::UNIX, Type::DGRAM, None)?.connect(&address) {
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => Err(error),
        _ => Ok(()),
    }
}

/// Readies a socket for being bound to a path. Outsiders' datagrams will come straight to it, and what a
/// member wrote to a descriptor in one would not be held. It fails if the kernel cannot keep those out.
pub(super) fn refuse_descriptors(socket: &Socket) -> io::Result<()> {
    if socket.domain()? == Domain::UNIX && socket.r#type()? == Type::DGRAM {
        set_option(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, 0).map_err(|_| Errno::ACCESS)?;
    }
    Ok(())
}
