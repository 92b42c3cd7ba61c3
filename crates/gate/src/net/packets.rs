//! Seeing the SYNs and datagrams that members send, and making packets that seem to come from their peers.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use etherparse::{IpHeaders, Ipv4Slice, PacketBuilder, PacketBuilderStep, TcpHeader, UdpSlice};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn6, recvmsg};
use parking_lot::Mutex;
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::device::disable_on_loopback;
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
const HOPS: u8 = 64;
const TAP_BYTES: i32 = 8 << 20;
/// The kernel doubles that size, and counts over 512 bytes for any packet.
pub(super) const TAP_PACKETS: i32 = TAP_BYTES / 256;

pub(super) enum Packet<'a> {
    Syn(Flow, TcpHeader),
    Datagram(Flow, &'a [u8]),
}

/// A raw socket, which gets a copy of each SYN or each datagram of one family. One packet socket would see
/// them all, but closing it waits out two RCU grace periods, which would hold up the exit of every run.
pub(super) struct Tap {
    socket: AsyncFd<Socket>,
    domain: Domain,
    protocol: i32,
    buffer: Mutex<Vec<u8>>,
}

impl Tap {
    fn new(namespace: &Namespace, domain: Domain, protocol: i32) -> io::Result<Tap> {
        let socket = namespace.socket(domain, Type::RAW, protocol)?;
        // Only root may go past the host's limit.
        set_option(&socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, TAP_BYTES)
            .or_else(|_| socket.set_recv_buffer_size(TAP_BYTES as usize))?;
        if domain == Domain::IPV6 {
            set_option(&socket, libc::SOL_IPV6, libc::IPV6_RECVPKTINFO, 1)?;
        }
        let wanted = if protocol == libc::IPPROTO_TCP { syns(domain) } else { verdict(KEEP) };
        attach(&socket, &[if_keepers(DROP), wanted])?;
        Ok(Tap {
            socket: register(socket)?,
            domain,
            protocol,
            buffer: Mutex::new(vec![0; 1 << 16]),
        })
    }

    pub(super) async fn next(&self, handle: impl Fn(Packet)) -> io::Result<()> {
        self.socket.async_io(Interest::READABLE, |_| self.take(&handle)).await
    }

    /// Handles a packet, if one is waiting.
    pub(super) fn take(&self, handle: impl Fn(Packet)) -> io::Result<()> {
        let (mut buffer, mut control) = (self.buffer.lock(), nix::cmsg_space!(libc::in6_pktinfo));
        let (socket, mut parts) = (self.socket.as_raw_fd(), [IoSliceMut::new(&mut buffer)]);
        let message =
            recvmsg::<SockaddrIn6>(socket, &mut parts, Some(&mut control), MsgFlags::empty())?;
        let length = message.bytes;
        // Only IPv4's raw sockets get the packet's header.
        let packet = if self.domain == Domain::IPV4 {
            Ipv4Slice::from_slice(&buffer[..length]).ok().and_then(|ip| {
                let (from, to) = (ip.header().source(), ip.header().destination());
                self.parse(from.into(), to.into(), ip.payload().payload)
            })
        } else if let Some(ControlMessageOwned::Ipv6PacketInfo(to)) = message.cmsgs()?.next()
            && let Some(from) = message.address
        {
            self.parse(from.ip().into(), to.ipi6_addr.s6_addr.into(), &buffer[..length])
        } else {
            None
        };
        packet.into_iter().for_each(handle);
        Ok(())
    }

    fn parse<'a>(&self, from: IpAddr, to: IpAddr, bytes: &'a [u8]) -> Option<Packet<'a>> {
        let flow = |source, destination| Flow {
            from: (from, source).into(),
            to: (to, destination).into(),
        };
        Some(if self.protocol == libc::IPPROTO_TCP {
            let (syn, _) = TcpHeader::from_slice(bytes).ok()?;
            Packet::Syn(flow(syn.source_port, syn.destination_port), syn)
        } else {
            let udp = UdpSlice::from_slice(bytes).ok()?;
            Packet::Datagram(flow(udp.source_port(), udp.destination_port()), udp.payload())
        })
    }
}

pub(super) struct Packets {
    pub(super) taps: Vec<Arc<Tap>>,
    raw_v4: Socket,
    raw_v6: Option<Socket>,
}

impl Packets {
    pub(super) fn new(namespace: &Namespace) -> io::Result<Packets> {
        let mut taps = Vec::new();
        let mut open = |domain| {
            for protocol in [libc::IPPROTO_TCP, libc::IPPROTO_UDP] {
                taps.push(Arc::new(Tap::new(namespace, domain, protocol)?));
            }
            let socket = namespace.socket(domain, Type::RAW, libc::IPPROTO_RAW)?;
            socket.set_mark(KEEPERS).map(|()| socket)
        };
        let raw_v4 = open(Domain::IPV4)?;
        let raw_v6 = namespace.has_ipv6.then(|| open(Domain::IPV6)).transpose()?;
        // The datagrams of one call with UDP_SEGMENT, as QUIC makes, would reach a tap as one.
        disable_on_loopback(&raw_v4, c"tx-udp-segmentation")?;
        Ok(Packets { taps, raw_v4, raw_v6 })
    }

    /// Handles every datagram that the taps have now, but does not chase a member that goes on sending.
    pub(super) fn take_datagrams(&self, handle: impl Fn(Flow, &[u8])) {
        let handle = |packet: Packet| {
            if let Packet::Datagram(flow, payload) = packet {
                handle(flow, payload);
            }
        };
        for tap in self.taps.iter().filter(|tap| tap.protocol == libc::IPPROTO_UDP) {
            _ = (0..TAP_PACKETS).try_for_each(|_| tap.take(handle));
        }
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

fn if_keepers(outcome: u32) -> Program {
    [load_word(MARK), when(KEEPERS, &[verdict(outcome)])].concat()
}

fn syns(domain: Domain) -> Program {
    let load_flags = if domain == Domain::IPV4 {
        let skip_header = step(libc::BPF_LDX | libc::BPF_B | libc::BPF_MSH, 0);
        [skip_header, step(libc::BPF_LD | libc::BPF_B | libc::BPF_IND, TCP_FLAGS as u32)].concat()
    } else {
        load_byte(TCP_FLAGS)
    };
    [load_flags, mask(SYN | ACK), when(SYN, &[verdict(KEEP)]), verdict(DROP)].concat()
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
