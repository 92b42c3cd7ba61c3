//! UDP. Each socket inside that is bound, or sends to the outside, has a *twin* on the host.

mod claim;

use std::collections::HashMap;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg,
};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use socket2::{Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinHandle;

use self::claim::Claim;
use super::binder::Binder;
use super::packets::{Packet, as_v6};
use super::sides::Sides;
use super::sockets::{Flow, canonical, local_address, on_a_free_port, register, set_option};

/// Datagrams beyond this many bytes at the gate are dropped.
const MOST_HELD: usize = 8 << 20;
/// What holding a datagram takes besides its bytes.
const OVERHEAD: usize = 256;
/// No twin closes in an outage, when look-ups must not use up the host's ports, or the keeper's descriptors.
const MOST_PORTS_FOR_CLIENTS: usize = 2048;

pub(super) struct Datagrams {
    sides: Arc<Sides>,
    /// By their port inside, the newest last.
    twins: Mutex<HashMap<u16, Vec<Twin>>>,
    /// By port, the sockets that may have received a datagram whose copy a tap still has, and the peer of each connected sender.
    receivers: Mutex<HashMap<u16, HashMap<Claim, Option<SocketAddr>>>>,
    /// Held while receivers are forgotten, so that none is bound again and closed meanwhile.
    forgetting: Mutex<()>,
    /// Held while twins close, so that whoever finds one gone also finds its port free.
    closing: tokio::sync::Mutex<()>,
    room: Arc<Semaphore>,
    opened: Notify,
}

struct Twin {
    claim: Claim,
    socket: Arc<AsyncFd<Socket>>,
    receiver: JoinHandle<()>,
}

impl Datagrams {
    pub(super) fn new(sides: Arc<Sides>) -> Datagrams {
        let (twins, receivers, forgetting, closing, opened) = Default::default();
        Datagrams {
            sides,
            twins,
            receivers,
            forgetting,
            closing,
            room: Arc::new(Semaphore::new(MOST_HELD)),
            opened,
        }
    }

    /// Binds a member's socket, and its twin to the same address.
    pub(super) async fn bind(
        &self,
        member: &Socket,
        address: SocketAddr,
        binder: Binder<'_>,
    ) -> io::Result<()> {
        self.prune(Some(address.port())).await?;
        let _closed = self.closing.lock().await;
        self.bind_with_twin(member, address, binder, usize::MAX).map(drop)
    }

    /// The same for a socket that is about to send or connect with no port. Gives that port.
    pub(super) fn bind_implicitly(
        &self,
        member: &Socket,
        address: SocketAddr,
        binder: Binder<'_>,
    ) -> io::Result<u16> {
        let share = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize / 8);
        self.bind_with_twin(member, address, binder, MOST_PORTS_FOR_CLIENTS.min(share))
    }

    /// With twins on `most_ports` already, the new one only shows that the host's port is free.
    fn bind_with_twin(
        &self,
        member: &Socket,
        address: SocketAddr,
        binder: Binder<'_>,
        most_ports: usize,
    ) -> io::Result<u16> {
        let both_families = address.is_ipv6() && !member.only_v6()?;
        let claim = |address| Claim { address, both_families, is_bound: true };
        let bind_inside = |address: SocketAddr| {
            let mut receivers = self.receivers.lock();
            binder.bind(member, address, |socket, address| socket.bind(&address.into()))?;
            receivers.entry(address.port()).or_default().insert(claim(address), None);
            io::Result::Ok(())
        };
        let mut twins = self.twins.lock();
        if twins
            .get(&address.port())
            .into_iter()
            .flatten()
            .any(|twin| twin.claim.address == address)
        {
            return bind_inside(address).map(|()| address.port());
        }
        let (socket, address) = on_a_free_port(address.port(), || {
            let socket = self.sides.twin(member, address)?;
            socket.set_reuse_address(member.reuse_address()?)?;
            let address = bind_outside(&socket, address)?;
            bind_inside(address)?;
            Ok((socket, address))
        })?;
        if twins.len() < most_ports {
            twins.entry(address.port()).or_default().push(self.open(socket, claim(address))?);
        }
        Ok(address.port())
    }

    /// Prepares for a member's datagram to `to`, which must go outside if the socket there has closed.
    pub(super) fn expect(&self, to: SocketAddr) -> io::Result<()> {
        match self.had_receiver(to, |_| true) && !self.hears_anybody(to)? {
            true => self.forget_closed(Some(to.port())),
            false => Ok(()),
        }
    }

    fn hears_anybody(&self, to: SocketAddr) -> io::Result<bool> {
        self.sides.census.has_udp_receiver(Flow { from: (to.ip(), 0).into(), to })
    }

    /// A connected sender counts only if its peer `is_source`, since an outsider may have the same port on the host.
    fn had_receiver(&self, to: SocketAddr, is_source: impl Fn(SocketAddr) -> bool) -> bool {
        let covers = |claims: &HashMap<Claim, Option<SocketAddr>>| {
            claims.iter().any(|(claim, peer)| claim.covers(to.ip()) && peer.is_none_or(&is_source))
        };
        self.sides.namespace.is_own(to.ip())
            && self.receivers.lock().get(&to.port()).is_some_and(covers)
    }

    /// Forgets the receivers that have closed, on one port or on all, once the taps have no copy of what they got.
    fn forget_closed(&self, port: Option<u16>) -> io::Result<()> {
        let _alone = self.forgetting.lock();
        let mut closed: Vec<Claim> =
            on_port(&self.receivers.lock(), port).map(|(claim, _)| *claim).collect();
        self.retain_closed(&mut closed, |claim| *claim)?;
        if closed.is_empty() {
            return Ok(());
        }
        self.sides.packets.take_datagrams(|flow, payload| _ = self.send(flow, payload));
        let mut receivers = self.receivers.lock();
        self.retain_closed(&mut closed, |claim| *claim)?;
        for claim in closed {
            receivers.entry(claim.address.port()).and_modify(|claims| _ = claims.remove(&claim));
        }
        receivers.retain(|_, claims| !claims.is_empty());
        Ok(())
    }

    fn retain_closed<T>(&self, all: &mut Vec<T>, claim: impl Fn(&T) -> Claim) -> io::Result<()> {
        if !all.is_empty() {
            let sockets = self.sides.census.udp_sockets()?;
            all.retain(|it| !claim(it).is_among(&sockets));
        }
        Ok(())
    }

    /// Notes that the sender of `flow` can receive. The copies of what an earlier peer sent it have left the tap by now.
    fn note_sender(&self, sender: Claim, flow: Flow) -> io::Result<()> {
        let mut receivers = self.receivers.lock();
        let claims = receivers.entry(flow.from.port()).or_default();
        if claims.get(&sender).is_none_or(|peer| peer.is_some_and(|peer| peer != flow.to)) {
            // In this order, a socket that closes meanwhile is not taken for a connected one.
            let is_connected = !self.hears_anybody(flow.from)?
                && self.sides.census.has_udp_receiver(flow.reversed())?;
            claims.insert(sender, is_connected.then_some(flow.to));
            self.opened.notify_one();
        }
        Ok(())
    }

    /// Sends a member's datagram on, after the gate, unless it was for another member.
    pub(super) fn send(&self, flow: Flow, payload: &[u8]) -> io::Result<()> {
        let sender = Claim { address: flow.from, both_families: false, is_bound: false };
        self.note_sender(sender, flow)?;
        if self.had_receiver(flow.to, |peer| peer == flow.from)
            || self.sides.namespace.is_own(flow.to.ip())
                && self.sides.census.has_udp_receiver(flow)?
        {
            return Ok(());
        }
        let mut twins = self.twins.lock();
        let twins = twins.entry(flow.from.port()).or_default();
        let found = twins.iter().rposition(|twin| twin.claim.covers(flow.from.ip()));
        // A new twin counts too, so that look-ups in an outage do not use up the keeper's descriptors.
        let cost = payload.len() + if found.is_some() { OVERHEAD } else { 16 * OVERHEAD };
        let room =
            self.room.clone().try_acquire_many_owned(cost as u32).map_err(io::Error::other)?;
        if found.is_none() {
            let owner = self.sides.owners.sender(flow.from.port());
            let socket = self.sides.outside(owner, flow.from, Type::DGRAM)?;
            // A member may tell others its port, so the twin has the same one if that is free.
            bind_outside(&socket, flow.from)
                .or_else(|_| bind_outside(&socket, (flow.from.ip(), 0).into()))?;
            twins.push(self.open(socket, sender)?);
            self.opened.notify_one();
        }
        let twin = &twins[found.unwrap_or(twins.len() - 1)];
        let (socket, ipv6, payload) =
            (twin.socket.clone(), twin.claim.address.is_ipv6(), payload.to_vec());
        self.sides.gate.on_passing(move || {
            // The first try may only collect the error of an earlier datagram.
            let send = || send_from(socket.get_ref(), ipv6, flow, &payload);
            _ = send().or_else(|_| send());
            drop(room);
        });
        Ok(())
    }

    /// Returns when a twin has been opened for a socket that may have closed already.
    pub(super) async fn opened(&self) {
        self.opened.notified().await;
    }

    fn open(&self, socket: Socket, claim: Claim) -> io::Result<Twin> {
        let socket = Arc::new(register(socket)?);
        let receiver =
            tokio::spawn(receive(self.sides.clone(), socket.clone(), claim.address.port()));
        Ok(Twin { claim, socket, receiver })
    }

    /// Closes the twins whose sockets have closed, on one port or on all.
    pub(super) async fn prune(&self, port: Option<u16>) -> io::Result<()> {
        self.forget_closed(port)?;
        let mut orphans: Vec<_> = on_port(&self.twins.lock(), port)
            .map(|twin| (twin.claim, twin.receiver.id()))
            .collect();
        self.retain_closed(&mut orphans, |(claim, _)| *claim)?;
        if orphans.is_empty() {
            return Ok(());
        }
        self.sides.pass().await?;
        let _closing = self.closing.lock().await;
        let mut closed = Vec::new();
        {
            let mut twins = self.twins.lock();
            // A new socket may have been given the port meanwhile, and be using the twin.
            self.retain_closed(&mut orphans, |(claim, _)| *claim)?;
            for (claim, id) in orphans {
                let on_port = twins.entry(claim.address.port()).or_default();
                closed.extend(on_port.extract_if(.., |twin| twin.receiver.id() == id));
            }
            twins.retain(|_, on_port| !on_port.is_empty());
        }
        for twin in closed {
            twin.receiver.abort();
            _ = twin.receiver.await;
        }
        Ok(())
    }
}

/// What a table has for one port, or for all.
fn on_port<'a, T>(
    table: &'a HashMap<u16, T>,
    port: Option<u16>,
) -> impl Iterator<Item = <&'a T as IntoIterator>::Item>
where
    &'a T: IntoIterator,
{
    table
        .iter()
        .filter(move |(at, _)| port.is_none_or(|port| **at == port))
        .flat_map(|(_, all)| all)
}

fn bind_outside(socket: &Socket, address: SocketAddr) -> io::Result<SocketAddr> {
    // All that was held goes in one burst.
    socket.set_send_buffer_size(MOST_HELD)?;
    set_option(socket, libc::SOL_IP, libc::IP_RECVERR, 1)?;
    if address.is_ipv6() {
        set_option(socket, libc::SOL_IPV6, libc::IPV6_RECVERR, 1)?;
        set_option(socket, libc::SOL_IPV6, libc::IPV6_RECVPKTINFO, 1)?;
    } else {
        set_option(socket, libc::SOL_IP, libc::IP_PKTINFO, 1)?;
    }
    socket.bind(&address.into())?;
    local_address(socket)
}

fn send_from(socket: &Socket, ipv6: bool, flow: Flow, payload: &[u8]) -> nix::Result<usize> {
    let send = |source: ControlMessage, to: SocketAddr| {
        let to = SockaddrStorage::from(to);
        sendmsg(
            socket.as_raw_fd(),
            &[IoSlice::new(payload)],
            &[source],
            MsgFlags::empty(),
            Some(&to),
        )
    };
    if let (IpAddr::V4(from), false) = (flow.from.ip(), ipv6) {
        let from = libc::in_addr { s_addr: from.to_bits().to_be() };
        let source = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: from, ipi_addr: from };
        send(ControlMessage::Ipv4PacketInfo(&source), flow.to)
    } else {
        let from = libc::in6_addr { s6_addr: as_v6(flow.from.ip()).octets() };
        let source = libc::in6_pktinfo { ipi6_addr: from, ipi6_ifindex: 0 };
        send(ControlMessage::Ipv6PacketInfo(&source), (as_v6(flow.to.ip()), flow.to.port()).into())
    }
}

async fn receive(sides: Arc<Sides>, twin: Arc<AsyncFd<Socket>>, port: u16) {
    let either = |twin: &Socket| {
        let deliver = |flags| deliver(&sides, twin, port, flags);
        match deliver(MsgFlags::empty()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                deliver(MsgFlags::MSG_ERRQUEUE)
            }
            // An error is in the queue of errors too, with the address that it is about.
            _ => Ok(()),
        }
    };
    while twin.async_io(Interest::READABLE | Interest::ERROR, either).await.is_ok() {}
}

/// Brings in a datagram, or an error that one has met on its way out.
fn deliver(sides: &Sides, twin: &Socket, port: u16, flags: MsgFlags) -> io::Result<()> {
    let (mut payload, mut control) = ([0; 1 << 16], nix::cmsg_space!([u8; 256]));
    let mut parts = [IoSliceMut::new(&mut payload)];
    let message =
        recvmsg::<SockaddrStorage>(twin.as_raw_fd(), &mut parts, Some(&mut control), flags)?;
    let peer = message.address.and_then(|peer| {
        let v4 = peer.as_sockaddr_in().map(|&v4| SocketAddr::from(v4));
        v4.or(peer.as_sockaddr_in6().map(|&v6| canonical(v6.into())))
    });
    let (mut local, mut error) = (None, None);
    for control in message.cmsgs().into_iter().flatten() {
        match control {
            ControlMessageOwned::Ipv4PacketInfo(to) => {
                local = Some(IpAddr::from(to.ipi_addr.s_addr.to_ne_bytes()))
            }
            ControlMessageOwned::Ipv6PacketInfo(to) => {
                local = Some(IpAddr::from(to.ipi6_addr.s6_addr).to_canonical())
            }
            ControlMessageOwned::Ipv4RecvErr(met, _) | ControlMessageOwned::Ipv6RecvErr(met, _) => {
                error = Some(Errno::from_raw_os_error(met.ee_errno as i32));
            }
            _ => {}
        }
    }
    let (Some(from), Some(local), length) = (peer, local, message.bytes) else { return Ok(()) };
    let flow = Flow { from, to: (local, port).into() };
    _ = match error {
        None => sides.packets.inject(&Packet::Datagram(flow, &payload[..length])),
        // The host has learnt the path's limit, and will send the next in fragments.
        Some(Errno::MSGSIZE) => Ok(()),
        Some(error) => sides.packets.refuse(&Packet::Datagram(flow.reversed(), &[]), error),
    };
    Ok(())
}
