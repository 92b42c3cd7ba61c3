//! Whose each socket is. The keeper's stand-in for it must be the same user's, to a firewall and to a peer.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::fd::AsRawFd;

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use parking_lot::Mutex;
use rustix::fs::fstat;
use rustix::process::{Gid, getegid, geteuid, getgroups};
use rustix::thread::set_thread_groups;
use socket2::Socket;

use crate::user::User;

/// Far more connections than can be waiting to be dialled.
const DIALLERS_MAX: usize = 1 << 16;

pub(super) struct Owners {
    /// The user that the command starts as.
    usual: User,
    /// By inode, the latest TCP sockets to be connected that have another group. The census tells only a socket's user.
    groups: Mutex<BTreeMap<u64, u32>>,
    /// By port, since a UDP socket may be closed by the time that its datagram is seen.
    senders: Mutex<HashMap<u16, User>>,
}

impl Owners {
    pub(super) fn new(user: Option<User>) -> Self {
        let usual = user.unwrap_or(User { uid: geteuid().as_raw(), gid: getegid().as_raw() });
        Self { usual, groups: Mutex::default(), senders: Mutex::default() }
    }

    pub(super) fn note_dialler(&self, member: &Socket) -> io::Result<()> {
        let (found, mut groups) = (fstat(member)?, self.groups.lock());
        if found.st_gid != self.usual.gid {
            if groups.len() == DIALLERS_MAX {
                groups.pop_first();
            }
            groups.insert(found.st_ino, found.st_gid);
        }
        Ok(())
    }

    pub(super) fn dialler(&self, uid: u32, inode: u64) -> User {
        User { uid, gid: self.groups.lock().get(&inode).copied().unwrap_or(self.usual.gid) }
    }

    pub(super) fn note_sender(&self, port: u16, owner: User) {
        self.senders.lock().insert(port, owner);
    }

    pub(super) fn sender(&self, port: u16) -> User {
        self.senders.lock().get(&port).copied().unwrap_or(self.usual)
    }
}

pub(super) fn owner_of(socket: &Socket) -> io::Result<User> {
    Ok(fstat(socket).map(|found| User { uid: found.st_uid, gid: found.st_gid })?)
}

/// Makes sockets as the peer of the Unix `socket` would, with all its groups. Also gives that peer.
pub(super) fn as_peer_of<T>(
    socket: &Socket,
    make: impl FnOnce() -> io::Result<T>,
) -> io::Result<(User, T)> {
    let peer = getsockopt(socket, PeerCredentials)?;
    let peer = User { uid: peer.uid(), gid: peer.gid() };
    let (own, its) = (getgroups()?, peer_groups(socket)?);
    match (own != its).then(|| set_thread_groups(&its)) {
        Some(Ok(())) => {}
        Some(Err(error)) if peer.uid != geteuid().as_raw() => return Err(error.into()),
        // A keeper that may not change its groups can still pass for its own user.
        _ => return Ok((peer, peer.make(make)?)),
    }
    let made = peer.make(make);
    set_thread_groups(&own)?;
    Ok((peer, made?))
}

fn peer_groups(socket: &Socket) -> io::Result<Vec<Gid>> {
    const GROUPS_MAX: usize = 1 << 16;
    let mut groups: Vec<libc::gid_t> = vec![0; GROUPS_MAX];
    let (mut bytes, place) = (size_of_val(&*groups) as libc::socklen_t, groups.as_mut_ptr().cast());
    // SAFETY: `place` has room for that many bytes.
    nix::errno::Errno::result(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERGROUPS,
            place,
            &mut bytes,
        )
    })?;
    groups.truncate(bytes as usize / size_of::<libc::gid_t>());
    Ok(groups.into_iter().map(Gid::from_raw).collect())
}
