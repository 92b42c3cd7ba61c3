//! Which address to tell the other mounts.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use tarn_host::blocking;
use tokio::time::timeout;

const LOOKUP_DEADLINE: Duration = Duration::from_secs(2);
/// Reserved for documentation, so the route to it is the default route.
const ELSEWHERE: IpAddr = IpAddr::V4(Ipv4Addr::new(198, 51, 100, 1));

/// This machine's address on the way to the store. Every mount can reach the store, so on a flat
/// network every mount can reach this address. If the store is on loopback, so are they.
pub(crate) async fn facing(store_endpoint: &str) -> IpAddr {
    let mut targets = resolve(store_endpoint).await.unwrap_or_default();
    targets.sort_by_key(IpAddr::is_ipv6);
    let source = targets.into_iter().chain([ELSEWHERE]).find_map(|target| source_for(target).ok());
    source.unwrap_or(Ipv4Addr::LOCALHOST.into())
}

/// If this machine no longer has `address`, the one from which it now reaches that network.
pub(crate) fn in_place_of(address: SocketAddr) -> Option<SocketAddr> {
    let bound = UdpSocket::bind((address.ip(), 0));
    bound.err().filter(|error| error.kind() == io::ErrorKind::AddrNotAvailable)?;
    Some((source_for(address.ip()).ok()?, address.port()).into())
}

async fn resolve(endpoint: &str) -> Option<Vec<IpAddr>> {
    let uri: http::Uri = endpoint.parse().ok()?;
    let found = timeout(LOOKUP_DEADLINE, blocking::resolve(&format!("{}:0", uri.host()?))).await;
    Some(found.ok()?.ok()?.iter().map(SocketAddr::ip).collect())
}

/// Connecting a UDP socket consults the routing table and sends nothing.
fn source_for(target: IpAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind(all_interfaces(target))?;
    socket.connect((target, 9))?;
    Ok(socket.local_addr()?.ip())
}

/// A free port on every interface of the same family as `address`.
pub(crate) fn all_interfaces(address: IpAddr) -> SocketAddr {
    match address {
        IpAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        IpAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    }
}

/// Completes what the user gave, a host with or without a port, with the port we listen on.
pub(crate) fn with_port(advertised: &str, port: u16) -> String {
    if let Ok(address) = advertised.trim_matches(['[', ']']).parse() {
        return SocketAddr::new(address, port).to_string();
    }
    match advertised.rsplit_once(':') {
        Some((host, "0")) => format!("{host}:{port}"),
        Some(_) => advertised.to_owned(),
        None => format!("{advertised}:{port}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_added_only_where_there_is_none() {
        for (given, expected) in [
            ("worker", "worker:7"),
            ("worker:0", "worker:7"),
            ("worker:80", "worker:80"),
            ("10.0.0.1", "10.0.0.1:7"),
            ("fd00::1", "[fd00::1]:7"),
            ("[fd00::1]", "[fd00::1]:7"),
            ("[fd00::1]:80", "[fd00::1]:80"),
        ] {
            assert_eq!(with_port(given, 7), expected);
        }
    }
}
