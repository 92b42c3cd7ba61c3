//! Which sockets exist inside, by sock_diag(7). The keeper holds none of the members' TCP or UDP sockets, or they could not close them.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use parking_lot::Mutex;
use rustix::net::netlink::SocketAddrNetlink;
use socket2::{Socket, Type};
use tokio::io::unix::AsyncFd;

use super::namespace::{LOOPBACK, Namespace};
use super::netlink::{find_attribute, request, word};
use super::sockets::{Flow, family, octets, register};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const UDIAG_SHOW_VFS: u32 = 2;
const UNIX_DIAG_VFS: u16 = 1;
const INET_DIAG_SHUTDOWN: u16 = 8;
const INET_DIAG_MSG_BYTES: usize = 72;
const SHUT_BOTH_WAYS: u8 = 3;
/// TCP and UDP, over IPv4 and IPv6.
const DESTROY_GROUPS: u32 = 0b1111;
const SYN_SENT: u8 = 2;
pub(super) const LISTENING: u8 = 10;
const BOUND_INACTIVE: u8 = 13;

fn open(namespace: &Namespace) -> io::Result<Socket> {
    namespace.socket(libc::AF_NETLINK.into(), Type::RAW, libc::NETLINK_SOCK_DIAG)
}

/// A file that a Unix socket is bound to.
pub(super) struct BoundFile {
    pub(super) device: (u32, u32),
    /// The low half of the file's number.
    pub(super) inode: u32,
    /// The inode of the socket itself.
    pub(super) socket: u64,
}

pub(super) struct Census(Mutex<Socket>);

impl Census {
    /// Fails if the kernel lacks a part of sock_diag, which later would look like there being no such socket.
    pub(super) fn new(namespace: &Namespace) -> io::Result<Census> {
        let census = Census(Mutex::new(open(namespace)?));
        let tried = census.tcp_listeners().and(census.udp_sockets()).and(census.unix_files());
        let lacking = |error| format!("the kernel needs tcp_diag, udp_diag and unix_diag: {error}");
        tried.map(|_| census).map_err(|error| io::Error::other(lacking(error)))
    }

    /// That of the namespace which a member's socket is in.
    pub(super) fn beside(namespace: &Namespace, member: &Socket) -> io::Result<Census> {
        let socket = namespace.socket_beside(
            member,
            libc::AF_NETLINK.into(),
            Type::RAW,
            libc::NETLINK_SOCK_DIAG,
        )?;
        Ok(Census(Mutex::new(socket)))
    }

    /// The state of the socket that would get a TCP segment.
    pub(super) fn tcp_receiver(&self, flow: Flow) -> io::Result<Option<u8>> {
        Ok(self.look_up(libc::IPPROTO_TCP, flow.reversed())?.map(|socket| socket[1]))
    }

    /// Whether that socket has been closed, and lives on only to send the rest.
    pub(super) fn is_tcp_receiver_closing(&self, flow: Flow) -> bool {
        let Ok(Some(socket)) = self.look_up(libc::IPPROTO_TCP, flow.reversed()) else {
            return false;
        };
        find_attribute(&socket[INET_DIAG_MSG_BYTES..], INET_DIAG_SHUTDOWN)
            == Some(&[SHUT_BOTH_WAYS])
    }

    /// How much that socket has been given to send, and has not had confirmed.
    pub(super) fn tcp_receivers_queue(&self, flow: Flow) -> usize {
        let socket = self.look_up(libc::IPPROTO_TCP, flow.reversed()).ok().flatten();
        socket.map_or(0, |socket| word(&socket, 60) as usize)
    }

    /// The user and the inode of the socket that is waiting to be connected along `flow`.
    pub(super) fn dialler(&self, flow: Flow) -> io::Result<Option<(u32, u64)>> {
        let socket = self.look_up(libc::IPPROTO_TCP, flow)?.filter(|socket| socket[1] == SYN_SENT);
        Ok(socket.map(|socket| (word(&socket, 64), word(&socket, 68).into())))
    }

    pub(super) fn has_udp_receiver(&self, flow: Flow) -> io::Result<bool> {
        // The kernel takes the two ends the other way round than for TCP.
        Ok(self.look_up(libc::IPPROTO_UDP, flow)?.is_some())
    }

    pub(super) fn tcp_listeners(&self) -> io::Result<HashSet<SocketAddr>> {
        self.list(libc::IPPROTO_TCP, 1 << LISTENING)
    }

    /// The TCP sockets that have a port, and neither listen nor are connected. Before Linux 6.8, only those that are dialling.
    pub(super) fn tcp_bound(&self) -> io::Result<HashSet<SocketAddr>> {
        self.list(libc::IPPROTO_TCP, 1 << BOUND_INACTIVE | 1 << SYN_SENT)
    }

    /// Whether the socket with that inode, of the same kind as `like`, has been bound. Before Linux 6.8 only UDP's show.
    pub(super) fn is_bound(&self, like: &Socket, inode: u64) -> io::Result<bool> {
        let (protocol, states) = match like.r#type()? {
            Type::STREAM => (libc::IPPROTO_TCP, 1 << BOUND_INACTIVE),
            _ => (libc::IPPROTO_UDP, u32::MAX),
        };
        let sockets = self.dump(like.domain()?.into(), protocol, states)?;
        Ok(sockets.iter().any(|socket| word(socket, 68) == inode as u32))
    }

    /// Their addresses, by port.
    pub(super) fn udp_sockets(&self) -> io::Result<HashMap<u16, Vec<IpAddr>>> {
        let mut sockets = HashMap::<_, Vec<_>>::new();
        for address in self.list(libc::IPPROTO_UDP, u32::MAX)? {
            sockets.entry(address.port()).or_default().push(address.ip());
        }
        Ok(sockets)
    }

    pub(super) fn unix_files(&self) -> io::Result<Vec<BoundFile>> {
        let query = [u32::MAX, 0, UDIAG_SHOW_VFS, 0, 0].map(u32::to_ne_bytes);
        let sockets =
            self.ask(libc::NLM_F_DUMP, &[&[libc::AF_UNIX as u8, 0, 0, 0], query.as_flattened()])?;
        let files = sockets.iter().filter_map(|socket| {
            let file = find_attribute(&socket[16..], UNIX_DIAG_VFS)?;
            let device = (word(file, 4) >> 20, word(file, 4) & 0xf_ffff);
            Some(BoundFile { device, inode: word(file, 0), socket: word(socket, 4).into() })
        });
        Ok(files.collect())
    }

    fn look_up(&self, protocol: i32, Flow { from, to }: Flow) -> io::Result<Option<Vec<u8>>> {
        let padded = |end: SocketAddr| [octets(end.ip()), vec![0; 12]].concat();
        // struct inet_diag_req_v2, for any state and any cookie.
        let query: [&[u8]; _] = [
            &[family(to.ip()), protocol as u8, 0, 0],
            &[0xff; 4],
            &from.port().to_be_bytes(),
            &to.port().to_be_bytes(),
            &padded(from)[..16],
            &padded(to)[..16],
            &LOOPBACK.to_ne_bytes(),
            &[0xff; 8],
        ];
        match self.ask(0, &query) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            sockets => Ok(sockets?.pop()),
        }
    }

    fn list(&self, protocol: i32, states: u32) -> io::Result<HashSet<SocketAddr>> {
        let mut addresses = HashSet::new();
        for family in [libc::AF_INET, libc::AF_INET6] {
            for socket in self.dump(family, protocol, states)? {
                let octet = |index: usize| socket[8 + index];
                let address = match family {
                    libc::AF_INET => IpAddr::from(std::array::from_fn::<_, 4, _>(octet)),
                    _ => IpAddr::from(std::array::from_fn::<_, 16, _>(octet)),
                };
                addresses
                    .insert(SocketAddr::new(address, u16::from_be_bytes([socket[4], socket[5]])));
            }
        }
        Ok(addresses)
    }

    /// Each is a `struct inet_diag_msg`.
    fn dump(&self, family: i32, protocol: i32, states: u32) -> io::Result<Vec<Vec<u8>>> {
        let kind = [family as u8, protocol as u8, 0, 0];
        self.ask(libc::NLM_F_DUMP, &[&kind, &states.to_ne_bytes(), &[0; 48]])
    }

    fn ask(&self, flags: i32, query: &[&[u8]]) -> io::Result<Vec<Vec<u8>>> {
        request(&self.0.lock(), SOCK_DIAG_BY_FAMILY, flags, query)
    }
}

/// Tells when TCP or UDP sockets inside have closed, so that an idle run polls nothing.
pub(super) struct Closings(AsyncFd<Socket>);

impl Closings {
    pub(super) fn new(namespace: &Namespace) -> io::Result<Closings> {
        let socket = open(namespace)?;
        rustix::net::bind(&socket, &SocketAddrNetlink::new(0, DESTROY_GROUPS))?;
        register(socket).map(Closings)
    }

    pub(super) async fn next(&self) {
        if let Ok(mut ready) = self.0.readable().await {
            // An overflow says as much as a message does.
            while ready.try_io(|socket| socket.get_ref().read(&mut [0])).is_ok() {}
        }
    }
}
