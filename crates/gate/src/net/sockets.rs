//! Small helpers for sockets and their addresses.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;

use rustix::io::Errno;
use socket2::Socket;
use tokio::io::unix::AsyncFd;

/// Since Linux 6.16.
pub(super) const SO_PASSRIGHTS: i32 = 83;
/// Since Linux 6.3, which is before Landlock had rules for ports. It serves both families.
pub(super) const IP_LOCAL_PORT_RANGE: i32 = 51;

/// For work that changes its thread for good.
pub(super) fn on_a_spare_thread<T: Send>(
    work: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, work)?;
        thread.join().map_err(|_| Errno::IO)?
    })
}

/// The two ends of a connection or a datagram, in one family.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Flow {
    pub(super) from: SocketAddr,
    pub(super) to: SocketAddr,
}

impl Flow {
    pub(super) fn reversed(self) -> Flow {
        Flow { from: self.to, to: self.from }
    }
}

/// The address as packets carry it: `::ffff:10.0.0.1` is `10.0.0.1`.
pub(super) fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

pub(super) fn loopback_like(address: IpAddr) -> IpAddr {
    if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() }
}

pub(super) fn family(address: IpAddr) -> u8 {
    (if address.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 }) as u8
}

pub(super) fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().into(),
        IpAddr::V6(address) => address.octets().into(),
    }
}

pub(super) fn local_address(socket: &Socket) -> io::Result<SocketAddr> {
    Ok(socket.local_addr()?.as_socket().ok_or(Errno::AFNOSUPPORT)?)
}

/// Sets an option that `socket2` lacks.
pub(super) fn set_option(socket: &Socket, level: i32, name: i32, value: i32) -> io::Result<()> {
    // SAFETY: the kernel reads the four bytes of `value`.
    let set =
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), 4) };
    Ok(nix::Error::result(set).map(drop)?)
}

/// Its [`IP_LOCAL_PORT_RANGE`], if it has one.
pub(super) fn port_range(socket: &Socket) -> Option<i32> {
    let (mut range, mut length) = (0, 4);
    let (socket, value) = (socket.as_raw_fd(), (&raw mut range).cast());
    // SAFETY: the kernel writes the four bytes of `range`.
    unsafe { libc::getsockopt(socket, libc::SOL_IP, IP_LOCAL_PORT_RANGE, value, &mut length) };
    (range != 0).then_some(range)
}

pub(super) fn register(socket: Socket) -> io::Result<AsyncFd<Socket>> {
    // SAFETY: a `Socket` owns its descriptor.
    Ok(unsafe { AsyncFd::register(socket) }?)
}

pub(super) async fn dial(socket: Socket, address: SocketAddr) -> io::Result<Socket> {
    let stream = tokio::net::TcpSocket::from_std_stream(socket.into()).connect(address).await?;
    Ok(stream.into_std()?.into())
}

pub(super) fn is_in_use<T>(outcome: &io::Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse)
}

/// Binds on both sides. If any port will do, it tries again when the host picks one that is taken inside.
pub(super) fn on_a_free_port<T>(
    port: u16,
    mut bind: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let attempts = if port == 0 { 100 } else { 1 };
    let bound = (0..attempts).map(|_| bind()).find(|outcome| !is_in_use(outcome));
    bound.unwrap_or_else(|| Err(Errno::ADDRINUSE.into()))
}
