//! The two sides of the gate, and the relays between them.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rustix::io::Errno;
use socket2::{Domain, Socket, TcpKeepalive, Type};
use tokio_util::sync::CancellationToken;
use tokio_util::task::task_tracker::{TaskTracker, TaskTrackerToken};

use super::census::Census;
use super::namespace::Namespace;
use super::packets::Packets;
use super::sockets::User;
use crate::gate::Gate;
use crate::relay::relay;

/// A member's own probes get only as far as the keeper, which therefore probes every silent peer.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));

pub(super) struct Sides {
    pub(super) gate: Gate,
    pub(super) namespace: Namespace,
    pub(super) census: Census,
    pub(super) packets: Packets,
    user: Option<User>,
    relays: TaskTracker,
    deserted: CancellationToken,
}

impl Sides {
    pub(super) fn new(gate: Gate, user: Option<User>) -> io::Result<Sides> {
        let namespace = Namespace::new()?;
        let (census, packets) = (Census::new(&namespace)?, Packets::new(&namespace)?);
        let (relays, deserted) = Default::default();
        Ok(Sides { gate, namespace, census, packets, user, relays, deserted })
    }

    pub(super) async fn pass(&self) -> io::Result<()> {
        Ok(self.gate.pass().await.map_err(|_| Errno::NETDOWN)?)
    }

    /// A new non-blocking socket on the host, of the same family as `like`.
    pub(super) fn outside(&self, like: SocketAddr, kind: Type) -> io::Result<Socket> {
        let make = || Socket::new(Domain::for_address(like), kind.nonblocking(), None);
        let socket = self.user.map_or_else(make, |user| user.make(make))?;
        if kind == Type::STREAM {
            socket.set_tcp_nodelay(true)?;
            socket.set_tcp_keepalive(&KEEPALIVE)?;
        }
        Ok(socket)
    }

    /// A socket on the host that will claim as much as a member's does, once it is bound to `address`.
    pub(super) fn twin(&self, member: &Socket, address: SocketAddr) -> io::Result<Socket> {
        let twin = self.outside(address, member.r#type()?)?;
        twin.set_reuse_port(member.reuse_port()?)?;
        if address.is_ipv6() {
            twin.set_only_v6(member.only_v6()?)?;
        }
        Ok(twin)
    }

    /// Relays between two connected streams, in the background.
    pub(super) fn join(&self, inside: Socket, outside: Socket) {
        let (gate, deserted) = (self.gate.clone(), self.deserted.clone());
        self.relays.spawn(async move {
            inside.set_nonblocking(true)?;
            outside.set_nonblocking(true)?;
            relay(&gate, inside.into(), outside.into(), deserted.cancelled()).await
        });
    }

    /// Counts as a relay while it is held, since a member may write and exit before its relay has begun.
    pub(super) fn coming_relay(&self) -> TaskTrackerToken {
        self.relays.token()
    }

    pub(super) async fn finish_relays(&self) {
        self.deserted.cancel();
        self.relays.close();
        self.relays.wait().await;
    }
}
