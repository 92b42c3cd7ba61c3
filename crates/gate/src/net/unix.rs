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

use super::census::Census;
use super::owners::as_peer_of;
use super::roster::Roster;
use super::sides::Sides;
use super::sockets::{SO_PASSRIGHTS, set_option};
use crate::cookie::cookie;
use crate::user::User;

/// The C library tries these by itself, and does without them. Holding them would stall it in an outage.
const PROBED: [&str; 7] = [
    "/dev/log",
    "/run/nscd",
    "/run/systemd/journal",
    "/run/systemd/resolve",
    "/run/systemd/userdb",
    "/var/lib/sss/pipes",
    "/var/run/nscd",
];

/// A connection to a listener, and its address.
type Client = (Socket, SockAddr);

/// Where the socket at a path is.
pub(super) enum Place {
    Exempt,
    /// The connections that a listener has accepted count as bound to its file too.
    Inside {
        sockets: Vec<u64>,
    },
    Outside,
}

pub(super) struct UnixSockets {
    sides: Arc<Sides>,
    exempt: Vec<PathBuf>,
    pub(super) guests_exempt: Roster<Vec<PathBuf>>,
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
            guests_exempt: Roster::default(),
            on_refusal,
            refused: Mutex::default(),
            accepting: Mutex::default(),
        }
    }

    pub(super) fn locate(&self, member: &Socket, file: &OwnedFd) -> io::Result<Place> {
        let wanted = fstat(file)?;
        // Looked up each time, since an agent that restarts makes a new file.
        let guests = self.guests_exempt.all().concat();
        let mut exempt = self.exempt.iter().chain(&guests).filter_map(|path| stat(path).ok());
        if exempt.any(|exempt| (exempt.st_dev, exempt.st_ino) == (wanted.st_dev, wanted.st_ino)) {
            return Ok(Place::Exempt);
        }
        // Twice, since a member may bind it between the two questions.
        for _ in 0..2 {
            let sockets = self.bound_inside(member, file)?;
            if !sockets.is_empty() {
                return Ok(Place::Inside { sockets });
            }
            ensure_bound(file)?;
        }
        Ok(Place::Outside)
    }

    /// The error for a socket outside that cannot be held.
    pub(super) fn refuse(&self, path: &Path) -> io::Error {
        if !is_probed(path) && self.refused.lock().insert(path.into()) {
            (self.on_refusal)(path);
        }
        Errno::ACCESS.into()
    }

    /// Connects a member's socket to a relay to `outside`, with that server's user and group.
    pub(super) fn join(&self, member: &Socket, user: User, outside: Socket) -> io::Result<()> {
        let stand_in = self.sides.namespace.socket_beside(member, Domain::UNIX, Type::STREAM, 0)?;
        // The kernel picks an abstract name.
        stand_in.bind(&SockAddr::unix("")?)?;
        let (peer, ()) = as_peer_of(&outside, || stand_in.listen(i32::MAX))?;
        member.connect(&stand_in.local_addr()?)?;
        loop {
            let (inside, _) = stand_in.accept()?;
            // Any member can connect to an abstract name.
            if getsockopt(&inside, PeerCredentials)?.pid() as u32 == std::process::id() {
                tokio::spawn(self.sides.relay(inside, outside, Some([user, peer])));
                return Ok(());
            }
        }
    }

    /// The sockets that are bound to `file` in the run's namespace, or in that of the member's sandbox.
    fn bound_inside(&self, member: &Socket, file: &OwnedFd) -> io::Result<Vec<u64>> {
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
        let search = |census: &Census| {
            let bound = census.unix_files()?.into_iter();
            let found =
                bound.filter(|it| it.inode == file.stx_ino as u32 && is_its_filesystem(it.device));
            io::Result::Ok(found.map(|it| it.socket).collect::<Vec<_>>())
        };
        let Sides { namespace, census, .. } = &*self.sides;
        let is_sandboxed = !namespace.contains(member)? && !namespace.is_hosts(member)?;
        match search(census)? {
            found if found.is_empty() && is_sandboxed => {
                search(&Census::beside(namespace, member)?)
            }
            found => Ok(found),
        }
    }

    /// Takes the next connection from a member's listener, without waiting for one.
    ///
    /// It leaves the queue only once `reserve` has found room for a placeholder, which looks like a client that
    /// has left. That is all that the member gets for one that cannot be relayed.
    pub(super) fn accept(
        &self,
        listener: &Socket,
        user: User,
        reserve: impl FnOnce(&Socket) -> io::Result<i32>,
    ) -> io::Result<Option<(i32, Option<Client>)>> {
        let _alone = self.accepting.lock();
        let mut queue = [PollFd::new(listener, PollFlags::IN | PollFlags::RDHUP)];
        if poll(&mut queue, Some(&Timespec::default()))? == 0 {
            return Ok(None);
        }
        // One that has been shut down is always readable, so only trying tells whether it has a client.
        let is_shut = queue[0].revents().contains(PollFlags::RDHUP);
        let taken = is_shut.then(|| listener.accept()).transpose()?;
        let number = reserve(&Socket::pair(Domain::UNIX, listener.r#type()?, None)?.0)?;
        let client = taken.or_else(|| listener.accept().ok()).and_then(|(accepted, peer)| {
            let screened = accepted.try_clone().and_then(|copy| self.screen(listener, user, copy));
            if screened.is_err() {
                self.sides.gate.on_passing(move || drop(accepted));
            }
            Some((screened.ok()?, peer))
        });
        Ok(Some((number, client)))
    }

    /// What a member gets for a connection to its listener: the connection itself if a member made it,
    /// and otherwise a relay, with the outsider's user and group. It fails for one that cannot be relayed.
    fn screen(&self, listener: &Socket, user: User, accepted: Socket) -> io::Result<Socket> {
        // The kernel makes both ends in the namespace of whoever connects.
        if self.sides.namespace.contains(&accepted)? || cookie(&accepted)? == cookie(listener)? {
            return Ok(accepted);
        } else if accepted.r#type()? != Type::STREAM {
            return Err(Errno::PROTOTYPE.into());
        }
        let (peer, (members, keepers)) =
            as_peer_of(&accepted, || Socket::pair(Domain::UNIX, Type::STREAM, None))?;
        tokio::spawn(self.sides.relay(keepers, accepted, Some([user, peer])));
        Ok(members)
    }
}

pub(super) fn is_probed(path: &Path) -> bool {
    PROBED.iter().any(|probed| path.starts_with(probed))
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

/// Readies a datagram socket for being bound to a path. Outsiders' datagrams will come straight to it, and what a
/// member wrote to a descriptor in one would not be held. It fails if the kernel cannot keep those out.
pub(super) fn refuse_descriptors(socket: &Socket) -> io::Result<()> {
    Ok(set_option(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, 0).map_err(|_| Errno::ACCESS)?)
}
