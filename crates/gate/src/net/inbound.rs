//! Members' TCP servers. Each listener has a *twin* at the same address on the host, whose connections are dialled again inside.
//!
//! That a port has opened or closed is news too, so twins do both only on passing the gate.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::sync::{Mutex, oneshot};
use tokio::task::JoinHandle;

use super::binder::Binder;
use super::outbound::Outbound;
use super::packets::KEEPERS;
use super::sides::Sides;
use super::sockets::{canonical, dial, is_in_use, local_address, on_a_free_port, register};

/// How long a twin waits when the host is out of descriptors, or has taken its port.
const RETRY: Duration = Duration::from_millis(100);

pub(super) struct Inbound {
    sides: Arc<Sides>,
    outbound: Arc<Outbound>,
    /// The task that owns each twin.
    twins: Mutex<HashMap<SocketAddr, JoinHandle<io::Result<()>>>>,
}

impl Inbound {
    pub(super) fn new(sides: Arc<Sides>, outbound: Arc<Outbound>) -> Inbound {
        Inbound { sides, outbound, twins: Mutex::default() }
    }

    /// Binds a member's socket, if the host would have.
    pub(super) async fn bind(
        &self,
        member: &Socket,
        address: SocketAddr,
        binder: Binder<'_>,
    ) -> io::Result<()> {
        self.prune(Some(address.port())).await?;
        let twins = self.twins.lock().await;
        on_a_free_port(address.port(), || {
            self.sides.reservations.add(member, address, |is_reserved| {
                let is_ours = is_reserved || twins.contains_key(&address);
                let twin = (!is_ours).then(|| self.reserve(member, address)).transpose()?;
                let address = twin.as_ref().map_or(Ok(address), local_address)?;
                self.outbound.make_way(address.port(), || {
                    binder.bind(member, address, bind_past_connections)
                })?;
                Ok(twin)
            })
        })
    }

    /// Has a member's socket listen. Other members can connect at once, and outsiders before they can be told to.
    pub(super) async fn listen(&self, member: &Socket) -> io::Result<()> {
        if local_address(member)?.port() == 0 {
            self.bind(member, local_address(member)?, Binder::KEEPER).await?;
        }
        let address = local_address(member)?;
        self.prune(Some(address.port())).await?;
        let mut twins = self.twins.lock().await;
        self.sides.reservations.redeem(address);
        let twin =
            (!twins.contains_key(&address)).then(|| self.reserve(member, address)).transpose()?;
        // The queue is as long as the twin's, or each burst from there would overflow it and lose a second.
        self.outbound.make_way(address.port(), || member.listen(i32::MAX))?;
        if let Some(twin) = twin {
            twin.set_reuse_address(true)?;
            let (open, opened) = oneshot::channel();
            self.sides.gate.on_passing(move || {
                _ = twin.listen(i32::MAX);
                _ = open.send(twin);
            });
            twins.insert(address, tokio::spawn(serve(self.sides.clone(), opened)));
        }
        Ok(())
    }

    fn reserve(&self, member: &Socket, address: SocketAddr) -> io::Result<Socket> {
        let twin = self.sides.twin(member, address)?;
        twin.set_reuse_address(member.reuse_address()?)?;
        bind_past_connections(&twin, address).map(|()| twin)
    }

    /// Closes the twins whose sockets have closed, on one port or on all.
    pub(super) async fn prune(&self, port: Option<u16>) -> io::Result<()> {
        let frees_ports = self.sides.reservations.has_unused(&self.sides.census, port);
        let twins = self.twins.lock().await;
        let chosen = twins.iter().filter(|(at, _)| port.is_none_or(|port| at.port() == port));
        let mut orphans: Vec<_> = chosen.map(|(at, task)| (*at, task.id())).collect();
        if !orphans.is_empty() {
            let listeners = self.outbound.members_listeners()?;
            orphans.retain(|(at, _)| !listeners.contains(at));
        }
        drop(twins);
        if orphans.is_empty() && !frees_ports {
            return Ok(());
        }
        self.sides.pass().await?;
        let mut twins = self.twins.lock().await;
        let closed: Vec<_> =
            twins.extract_if(|at, task| orphans.contains(&(*at, task.id()))).collect();
        for (_, task) in closed {
            task.abort();
            _ = task.await;
        }
        Ok(())
    }
}

/// Binds, and takes the port for itself if it can. Connections that the keeper has or had on that port do not stop it.
fn bind_past_connections(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    let bound = socket.bind(&address.into());
    if !is_in_use(&bound) || socket.reuse_address()? {
        return bound;
    }
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).inspect_err(|_| _ = socket.set_reuse_address(false))
}

async fn serve(sides: Arc<Sides>, opened: oneshot::Receiver<Socket>) -> io::Result<()> {
    let twin = opened.await.map_err(io::Error::other)?;
    while twin.listen(i32::MAX).is_err() {
        tokio::time::sleep(RETRY).await;
    }
    let twin = register(twin)?;
    loop {
        let Ok((outside, peer)) = twin.async_io(Interest::READABLE, Socket::accept).await else {
            tokio::time::sleep(RETRY).await;
            continue;
        };
        let Some(peer) = peer.as_socket() else { continue };
        let (sides, coming) = (sides.clone(), sides.ending.coming_relay());
        // A member may accept it and close its listener, which ends this task, before the dial has returned.
        let admission = tokio::spawn(async move {
            let _coming = coming;
            admit(&sides, canonical(peer), outside).await
        });
        admission.await??;
    }
}

async fn admit(sides: &Sides, peer: SocketAddr, outside: Socket) -> io::Result<()> {
    match dial_inside(sides, peer, &outside).await {
        Ok(inside) => _ = tokio::spawn(sides.relay(inside, outside, None)),
        Err(_) => {
            _ = outside.set_linger(Some(Duration::ZERO));
            sides.pass().await?;
        }
    }
    Ok(())
}

/// Dials from the peer's own address, so that a server which trusts only loopback is not deceived.
async fn dial_inside(sides: &Sides, peer: SocketAddr, outside: &Socket) -> io::Result<Socket> {
    let to = canonical(local_address(outside)?);
    let dial_from = |from: SocketAddr| async move {
        let socket = sides.namespace.socket(Domain::for_address(to), Type::STREAM, 0)?;
        socket.set_mark(KEEPERS)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_reuse_address(true)?;
        socket.set_freebind_v4(true)?;
        socket.bind(&from.into())?;
        dial(socket, to).await
    };
    match dial_from(peer).await {
        // A member has accepted it, and reset it at once.
        Err(error) if matches!(error.raw_os_error(), Some(libc::ECONNRESET | libc::EPIPE)) => {
            Err(error)
        }
        // Its port may be taken inside.
        Err(_) => dial_from((peer.ip(), 0).into()).await,
        connected => connected,
    }
}
