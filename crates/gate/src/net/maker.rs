//! The sockets on the host that stand in for those of a guest in another cgroup.
//!
//! A socket stays in the cgroup of the process that has made it, and a firewall can go by that. So the guest's keeper makes them.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::io::Errno;
use socket2::{Domain, SockRef, Socket, Type};

use super::namespace::Namespace;
use crate::link::Link;
use crate::user::User;

/// The guest may have been stopped.
const PATIENCE: Duration = Duration::from_secs(2);

/// An owner's user and group, a domain and a type. It comes with a link for the answer.
type Order = (u32, u32, i32, i32);

/// The first keeper's end.
pub(crate) struct Maker(Link);

impl Maker {
    pub(crate) fn new(guest: Link) -> io::Result<Self> {
        SockRef::from(&guest).set_write_timeout(Some(PATIENCE)).map(|()| Self(guest))
    }

    /// A non-blocking socket of `owner`, on the host of `namespace`.
    pub(super) fn make(
        &self,
        owner: User,
        (domain, kind): (Domain, Type),
        namespace: &Namespace,
    ) -> io::Result<Socket> {
        let (answer, its_end) = Link::pair()?;
        SockRef::from(&answer).set_read_timeout(Some(PATIENCE))?;
        let order: Order = (owner.uid, owner.gid, domain.into(), kind.into());
        self.0.send_with_descriptors(&order, &[its_end.as_fd()]);
        drop(its_end);
        let (_, [socket]) = answer.receive_with_descriptors::<bool, 1>().ok_or(Errno::NETDOWN)?;
        // The guest closes its own copy first.
        answer.receive::<bool>();
        let socket = Socket::from(socket);
        if (socket.domain()?, socket.r#type()?) != (domain, kind) || !namespace.is_hosts(&socket)? {
            return Err(Errno::NETDOWN.into());
        }
        socket.set_nonblocking(true).map(|()| socket)
    }

    /// The guest's side, which returns once the first keeper has gone.
    pub(crate) fn serve(first: &Link) {
        while let Some(((uid, gid, domain, kind), [answer])) =
            first.receive_with_descriptors::<Order, 1>()
        {
            let answer = Link::from(answer);
            let make = || Socket::new(domain.into(), kind.into(), None);
            if let Ok(socket) = (User { uid, gid }).make(make) {
                answer.send_with_descriptors(&true, &[socket.as_fd()]);
            }
        }
    }
}
