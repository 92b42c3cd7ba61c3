//! Seeing the SYNs and datagrams that members send, and making packets that seem to come from their peers.

use std::io::{self, Read};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::net::UnixDatagram;

use etherparse::{
    IpHeaders, NetSlice, PacketBuilder, PacketBuilderStep, SlicedPacket, TcpHeader, TransportSlice,
};
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use parking_lot::Mutex;
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::filter::{Program, attach, load_byte, load_word, mask, step, verdict, when};
use super::namespace::Namespace;
use super::sockets::{Flow, register, set_option};

/// The mark on the keeper's own packets inside.
pub(super) const KEEPERS: u32 = 0x7461_726e;
const KEEP: u32 = u32::MAX;
const DROP: u32 = 0;
const MARK: i32 = libc::SKF_AD_OFF + libc::SKF_AD_MARK;
const PROTOCOL: i32 = libc::SKF_AD_OFF + libc::SKF_AD_PROTOCOL;
const TCP_FLAGS: i32 = 13;
const SYN: u32 = 0x02;
const ACK: u32 = 0x10;
/// The tap puts a `virtio_net_hdr` before each frame, with the size of its segments at this offset.
const SEGMENT_SIZE: usize = 4;
const VIRTIO_HEADER: usize = 10;
const LINK_HEADER: i32 = 14;
const HOPS: u8 = 64;
const TAP_BYTES: i32 = 8 << 20;

pub(super) enum Packet<'a> {
    Syn(Flow, TcpHeader),
    Datagram(Flow, &'a [u8]),
}

pub(super) struct Packets {
    tap: AsyncFd<Socket>,
    buffer: Mutex<Vec<u8>>,
    raw_v4: Socket,
    raw_v6: Option<Socket>,
}

impl Packets {
    pub(super) fn new(namespace: &Namespace) -> io::Result<Packets> {
        let everything = (libc::ETH_P_ALL as u16).to_be().into();
        let tap = namespace.socket(Domain::PACKET, Type::RAW, everything)?;
        set_option(&tap, libc::SOL_PACKET, libc::PACKET_VNET_HDR, 1)?;
        // The loopback device shows each packet as it goes, and again as it comes.
        set_option(&tap, libc::SOL_PACKET, libc::PACKET_IGNORE_OUTGOING, 1)?;
        // Only root may go past the host's limit.
        set_option(&tap, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, TAP_BYTES)
            .or_else(|_| tap.set_recv_buffer_size(TAP_BYTES as usize))?;
        attach(&tap, &syns_and_datagrams())?;
        let raw = |domain| {
            let socket = namespace.socket(domain, Type::RAW, libc::IPPROTO_RAW)?;
            socket.set_mark(KEEPERS).map(|()| socket)
        };
        Ok(Packets {
            tap: register(tap)?,
            buffer: Mutex::new(vec![0; 65 << 10]),
            raw_v4: raw(Domain::IPV4)?,
            raw_v6: namespace.has_ipv6.then(|| raw(Domain::IPV6)).transpose()?,
        })
    }

    pub(super) async fn next(&self, handle: impl Fn(Packet)) -> io::Result<()> {
        match self.tap.async_io(Interest::READABLE, |_| self.take(&handle)).await {
            // The kernel has dropped a packet whose segments it cannot describe.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            taken => taken,
        }
    }

    /// Handles a packet, if one is waiting.
    pub(super) fn take(&self, handle: impl Fn(Packet)) -> io::Result<()> {
        let mut buffer = self.buffer.lock();
        let length = self.tap.get_ref().read(&mut buffer)?;
        let segment = u16::from_ne_bytes([buffer[SEGMENT_SIZE], buffer[SEGMENT_SIZE + 1]]);
        match buffer.get(VIRTIO_HEADER + LINK_HEADER as usize..length).and_then(parse) {
            // The datagrams of one call with UDP_SEGMENT, as QUIC makes, travel as one packet.
            Some(Packet::Datagram(flow, payload)) if segment > 0 => {
                payload
                    .chunks(segment.into())
                    .for_each(|payload| handle(Packet::Datagram(flow, payload)));
            }
            packet => packet.into_iter().for_each(handle),
        }
        Ok(())
    }

    /// Closing a packet socket waits out two RCU grace periods, which would hold up the exit of every run
    /// (journal/run.md). A socket that has been sent to itself is left to the kernel's collector, with all that it holds.
    pub(super) fn leave_to_kernel(&self) -> io::Result<()> {
        let (sender, holder) = UnixDatagram::pair()?;
        let held = [self.tap.as_raw_fd(), holder.into_raw_fd()];
        sendmsg::<()>(
            sender.as_raw_fd(),
            &[],
            &[ControlMessage::ScmRights(&held)],
            MsgFlags::empty(),
            None,
        )?;
        Ok(())
    }

    pub(super) fn inject(&self, packet: &Packet) -> io::Result<()> {
        self.send(packet.flow(), &packet.bytes()?)
    }

    /// Answers a packet so that its sender gets `error`.
    pub(super) fn refuse(&self, packet: &Packet, error: Errno) -> io::Result<()> {
        let (back, mut answer) = (packet.flow().reversed(), Vec::new());
        let built = if let (Packet::Syn(_, syn), Errno::CONNREFUSED) = (packet, error) {
            let reset = ip(back).tcp(back.from.port(), back.to.port(), 0, 0).rst();
            reset.ack(syn.sequence_number.wrapping_add(1)).write(&mut answer, &[])
        } else {
            // The codes of "destination unreachable" in ICMP and in ICMPv6.
            let (v4, v6) = match error {
                Errno::CONNREFUSED => (3, 4),
                Errno::NETUNREACH => (0, 0),
                Errno::ACCESS | Errno::PERM => (13, 1),
                _ => (1, 3),
            };
            match back.to {
                SocketAddr::V4(_) => {
                    ip(back).icmpv4_raw(3, v4, [0; 4]).write(&mut answer, &packet.bytes()?)
                }
                SocketAddr::V6(_) => {
                    ip(back).icmpv6_raw(1, v6, [0; 4]).write(&mut answer, &packet.bytes()?)
                }
            }
        };
        built.map_err(io::Error::other)?;
        self.send(back, &answer)
    }

    fn send(&self, flow: Flow, bytes: &[u8]) -> io::Result<()> {
        let raw = if flow.to.is_ipv4() {
            &self.raw_v4
        } else {
            self.raw_v6.as_ref().ok_or(Errno::AFNOSUPPORT)?
        };
        raw.send_to(bytes, &SocketAddr::new(flow.to.ip(), 0).into()).map(drop)
    }
}

impl Packet<'_> {
    fn flow(&self) -> Flow {
        let (Packet::Syn(flow, _) | Packet::Datagram(flow, _)) = self;
        *flow
    }

    fn bytes(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let built = match self {
            Packet::Syn(flow, syn) => ip(*flow).tcp_header(syn.clone()).write(&mut bytes, &[]),
            Packet::Datagram(flow, payload) => {
                ip(*flow).udp(flow.from.port(), flow.to.port()).write(&mut bytes, payload)
            }
        };
        built.map(|()| bytes).map_err(io::Error::other)
    }
}

fn ip(flow: Flow) -> PacketBuilderStep<IpHeaders> {
    match (flow.from.ip(), flow.to.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => PacketBuilder::ipv4(from.octets(), to.octets(), HOPS),
        (from, to) => PacketBuilder::ipv6(as_v6(from).octets(), as_v6(to).octets(), HOPS),
    }
}

pub(super) fn as_v6(address: IpAddr) -> Ipv6Addr {
    match address {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    }
}

fn parse(bytes: &[u8]) -> Option<Packet<'_>> {
    let packet = SlicedPacket::from_ip(bytes).ok()?;
    let (from, to): (IpAddr, IpAddr) = match packet.net? {
        NetSlice::Ipv4(ip) => (ip.header().source().into(), ip.header().destination().into()),
        NetSlice::Ipv6(ip) => (ip.header().source().into(), ip.header().destination().into()),
        NetSlice::Arp(_) => return None,
    };
    let flow =
        |source, destination| Flow { from: (from, source).into(), to: (to, destination).into() };
    match packet.transport? {
        TransportSlice::Tcp(tcp) => {
            Some(Packet::Syn(flow(tcp.source_port(), tcp.destination_port()), tcp.to_header()))
        }
        TransportSlice::Udp(udp) => {
            Some(Packet::Datagram(flow(udp.source_port(), udp.destination_port()), udp.payload()))
        }
        _ => None,
    }
}

fn if_keepers(outcome: u32) -> Program {
    [load_word(MARK), when(KEEPERS, &[verdict(outcome)])].concat()
}

fn syns_and_datagrams() -> [Program; 5] {
    let by_transport = |protocol_at: i32, load_flags| {
        let tcp = [load_flags, mask(SYN | ACK), when(SYN, &[verdict(KEEP)]), verdict(DROP)];
        let udp = when(libc::IPPROTO_UDP as u32, &[verdict(KEEP)]);
        [
            load_byte(LINK_HEADER + protocol_at),
            udp,
            when(libc::IPPROTO_TCP as u32, &tcp),
            verdict(DROP),
        ]
    };
    let skip_header = step(libc::BPF_LDX | libc::BPF_B | libc::BPF_MSH, LINK_HEADER as u32);
    let flags = LINK_HEADER + TCP_FLAGS;
    let v4_flags = [skip_header, step(libc::BPF_LD | libc::BPF_B | libc::BPF_IND, flags as u32)];
    [
        if_keepers(DROP),
        load_word(PROTOCOL),
        when(libc::ETH_P_IP as u32, &by_transport(9, v4_flags.concat())),
        when(libc::ETH_P_IPV6 as u32, &by_transport(6, load_byte(40 + flags))),
        verdict(DROP),
    ]
}

/// Has a listener ignore each SYN until the keeper repeats it.
pub(super) fn hold_syns(listener: &Socket) -> io::Result<()> {
    let drop_syn = when(SYN, &[verdict(DROP)]);
    attach(listener, &[if_keepers(KEEP), load_byte(TCP_FLAGS), mask(SYN), drop_syn, verdict(KEEP)])
}

/// Keeps a socket that is bound to any address from getting what members send to its port on other
/// machines, since those are local too. A DNS forwarder would be asked its own questions.
pub(super) fn ignore_other_machines(socket: &Socket, namespace: &Namespace) -> io::Result<()> {
    /// A filter's size is limited. Members reach a host with more addresses by the first of them.
    const MOST_ADDRESSES: usize = 64;
    let keep_if_to = |address: IpAddr| {
        let (protocol, at) =
            if address.is_ipv4() { (libc::ETH_P_IP, 16) } else { (libc::ETH_P_IPV6, 24) };
        let mut program = verdict(KEEP);
        for (index, word) in (0..).zip(super::sockets::octets(address).as_chunks().0) {
            let load = load_word(libc::SKF_NET_OFF + at + 4 * index);
            program = [load, when(u32::from_be_bytes(*word), &[program])].concat();
        }
        [load_word(PROTOCOL), when(protocol as u32, &[program])].concat()
    };
    let loopback = [load_byte(libc::SKF_NET_OFF + 16), when(127, &[verdict(KEEP)])];
    let own = namespace.own_addresses().into_iter().take(MOST_ADDRESSES);
    let own = own.chain([Ipv6Addr::LOCALHOST.into()]).flat_map(keep_if_to).collect();
    attach(
        socket,
        &[
            if_keepers(KEEP),
            load_word(PROTOCOL),
            when(libc::ETH_P_IP as u32, &loopback),
            own,
            verdict(DROP),
        ],
    )
}
