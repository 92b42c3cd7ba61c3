//! Whose each socket is. The keeper's stand-in for it must be the same user's, to a firewall and to a peer.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use parking_lot::Mutex;
use rustix::fs::fstat;
use rustix::process::{Gid, getegid, geteuid, getgroups};
use rustix::thread::set_thread_groups;
use socket2::Socket;

use super::maker::Maker;
use crate::user::User;

/// Far more connections than can be waiting to be dialled.
const UNUSUAL_MAX: usize = 1 << 16;

/// Whose a stand-in is, and who makes it if not this keeper.
#[derive(Clone)]
pub(super) struct Owner {
    pub(super) user: User,
    pub(super) maker: Option<Arc<Maker>>,
}

pub(super) struct Owners {
    /// The user that the command starts as.
    usual: User,
    /// By inode, the latest sockets to be used that have another group, or a maker. The census tells only a socket's user.
    unusual: Mutex<BTreeMap<u64, Owner>>,
    /// By port, since a UDP socket may be closed by the time that its datagram is seen.
    senders: Mutex<HashMap<u16, Owner>>,
}

impl Owners {
    pub(super) fn new(user: Option<User>) -> Self {
        let usual = user.unwrap_or(User { uid: geteuid().as_raw(), gid: getegid().as_raw() });
        Self { usual, unusual: Mutex::default(), senders: Mutex::default() }
    }

    /// Call it before a `member`'s socket can need a stand-in.
    pub(super) fn note(&self, member: &Socket, maker: Option<Arc<Maker>>) -> io::Result<()> {
        let (found, mut unusual) = (fstat(member)?, self.unusual.lock());
        if found.st_gid != self.usual.gid || maker.is_some() {
            if unusual.len() == UNUSUAL_MAX {
                unusual.pop_first();
            }
            let user = User { uid: found.st_uid, gid: found.st_gid };
            unusual.insert(found.st_ino, Owner { user, maker });
        }
        Ok(())
    }

    pub(super) fn of(&self, member: &Socket) -> io::Result<Owner> {
        Ok(Owner { user: owner_of(member)?, ..self.dialler(0, fstat(member)?.st_ino) })
    }

    pub(super) fn dialler(&self, uid: u32, inode: u64) -> Owner {
        let noted = self.unusual.lock().get(&inode).cloned();
        let Owner { user, maker } = noted.unwrap_or_else(|| self.usual());
        Owner { user: User { uid, ..user }, maker }
    }

    pub(super) fn note_sender(&self, port: u16, owner: Owner) {
        self.senders.lock().insert(port, owner);
    }

    pub(super) fn sender(&self, port: u16) -> Owner {
        self.senders.lock().get(&port).cloned().unwrap_or_else(|| self.usual())
    }

    fn usual(&self) -> Owner {
        Owner { user: self.usual, maker: None }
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
