//! The two sides of the gate, and the relays between them.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;
use socket2::{Domain, Socket, TcpKeepalive, Type};

use super::census::Census;
use super::namespace::Namespace;
use super::owners::{Owner, Owners};
use super::packets::Packets;
use super::reservations::Reservations;
use super::roster::Roster;
use super::sockets::{
    Flow, IP_LOCAL_PORT_RANGE, SO_PASSRIGHTS, local_address, port_range, set_option,
};
use crate::gate::Gate;
use crate::relay::{Ending, relay};
use crate::user::User;

/// A member's own probes get only as far as the keeper, which therefore probes every silent peer.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));

pub(super) struct Sides {
    pub(super) gate: Gate,
    pub(super) namespace: Namespace,
    pub(super) census: Arc<Census>,
    pub(super) packets: Packets,
    pub(super) reservations: Reservations,
    pub(super) owners: Owners,
    pub(super) ending: Arc<Ending>,
    /// The processes whose descendants are members: this one, and its guests' keepers.
    pub(super) keepers: Roster<i32>,
}

impl Sides {
    pub(super) fn new(gate: Gate, user: Option<User>) -> io::Result<Sides> {
        let namespace = Namespace::new()?;
        let (census, packets) = (Arc::new(Census::new(&namespace)?), Packets::new(&namespace)?);
        let (reservations, ending, keepers) = Default::default();
        Ok(Sides {
            gate,
            namespace,
            census,
            packets,
            reservations,
            owners: Owners::new(user),
            ending,
            keepers,
        })
    }

    pub(super) async fn pass(&self) -> io::Result<()> {
        Ok(self.gate.pass().await.map_err(|_| Errno::NETDOWN)?)
    }

    /// A new non-blocking socket on the host, of the same family as `like`.
    pub(super) fn outside(&self, owner: Owner, like: SocketAddr, kind: Type) -> io::Result<Socket> {
        let domain = Domain::for_address(like);
        let socket = match owner.maker {
            Some(maker) => maker.make(owner.user, (domain, kind), &self.namespace),
            None => owner.user.make(|| Socket::new(domain, kind.nonblocking(), None)),
        }?;
        if kind == Type::STREAM {
            socket.set_tcp_nodelay(true)?;
            socket.set_tcp_keepalive(&KEEPALIVE)?;
        }
        Ok(socket)
    }

    /// A socket on the host that will claim as much as a member's does, once it is bound to `address`.
    pub(super) fn twin(&self, member: &Socket, address: SocketAddr) -> io::Result<Socket> {
        let twin = self.outside(self.owners.of(member)?, address, member.r#type()?)?;
        twin.set_reuse_port(member.reuse_port()?)?;
        if let Some(range) = port_range(member) {
            set_option(&twin, libc::SOL_IP, IP_LOCAL_PORT_RANGE, range)?;
        }
        if address.is_ipv6() {
            twin.set_only_v6(member.only_v6()?)?;
        }
        Ok(twin)
    }

    /// Relays between two connected streams, until both are closed. A Unix socket's `users` are the member's and the peer's.
    pub(super) fn relay(
        &self,
        inside: Socket,
        outside: Socket,
        users: Option<[User; 2]>,
    ) -> impl Future<Output = io::Result<()>> + use<> {
        let (gate, census, duty) =
            (self.gate.clone(), self.census.clone(), self.ending.new_relay());
        let member = inside.peer_addr().ok().and_then(|address| address.as_socket());
        let inward = local_address(&inside).ok().zip(member).map(|(from, to)| Flow { from, to });
        let queue = {
            let census = census.clone();
            move || inward.map_or(0, |flow| census.tcp_receivers_queue(flow))
        };
        let has_left = move || inward.is_some_and(|flow| census.is_tcp_receiver_closing(flow));
        // A relay cannot carry a descriptor, so its sender gets an error, if the kernel can give one.
        for socket in [&inside, &outside]
            .into_iter()
            .filter(|it| it.domain().is_ok_and(|it| it == Domain::UNIX))
        {
            _ = set_option(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, 0);
            _ = set_option(socket, libc::SOL_SOCKET, libc::SO_PASSCRED, 1);
        }
        async move {
            inside.set_nonblocking(true)?;
            outside.set_nonblocking(true)?;
            relay(&gate, [inside.into(), outside.into()], has_left, queue, users, duty).await
        }
    }
}
