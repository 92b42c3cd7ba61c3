//! A device that shows the host's addresses, for programs that look for one that is not on a loopback device.
//!
//! It carries nothing. It is one end of a veth pair, which more kernels have than have a dummy device.

use std::io;
use std::net::IpAddr;

use socket2::Socket;

use super::netlink::{attribute, request};
use super::sockets::{family, octets};

const VETH_INFO_PEER: u16 = 1;
const IFLA_INET6_ADDR_GEN_MODE: u16 = 8;
const IN6_ADDR_GEN_MODE_NONE: u8 = 1;
/// Tunnel modules put devices of their own in every namespace, at the first indexes.
const SHOWN: u32 = 100;
const PEER: u32 = 101;

pub(super) fn show(netlink: &Socket, addresses: &[IpAddr], has_ipv6: bool) -> io::Result<()> {
    let named = |index, name: &[u8]| [link(index, 0), attribute(libc::IFLA_IFNAME, name)].concat();
    let peer = attribute(VETH_INFO_PEER, &named(PEER, b"tarn0\0"));
    let kind = [attribute(libc::IFLA_INFO_KIND, b"veth"), attribute(libc::IFLA_INFO_DATA, &peer)];
    let kind = attribute(libc::IFLA_LINKINFO, &kind.concat());
    match request(
        netlink,
        libc::RTM_NEWLINK,
        libc::NLM_F_CREATE,
        &[&named(SHOWN, b"eth0\0"), &kind],
    ) {
        // The network works without it.
        Err(error) if error.raw_os_error() == Some(libc::EOPNOTSUPP) => return Ok(()),
        made => made?,
    };
    for device in [PEER, SHOWN] {
        if has_ipv6 {
            // A link-local address would be one that the host does not have.
            let mode = attribute(IFLA_INET6_ADDR_GEN_MODE, &[IN6_ADDR_GEN_MODE_NONE]);
            let mode = attribute(libc::IFLA_AF_SPEC, &attribute(libc::AF_INET6 as u16, &mode));
            request(netlink, libc::RTM_SETLINK, 0, &[&link(device, 0), &mode])?;
        }
        raise(netlink, device)?;
    }
    // Asking makes the kernel mark it as running now, and not in a moment.
    request(netlink, libc::RTM_GETLINK, 0, &[&link(SHOWN, 0)])?;
    // The kernel lists IPv6 addresses newest first.
    let (v4, v6): (Vec<IpAddr>, _) = addresses.iter().partition(|address| address.is_ipv4());
    v4.iter().chain(v6.iter().rev()).try_for_each(|address| add_address(netlink, SHOWN, *address))
}

pub(super) fn raise(netlink: &Socket, device: u32) -> io::Result<()> {
    request(netlink, libc::RTM_SETLINK, 0, &[&link(device, libc::IFF_UP as u32)]).map(drop)
}

pub(super) fn add_address(netlink: &Socket, device: u32, address: IpAddr) -> io::Result<()> {
    let bytes = octets(address);
    let header = [family(address), 8 * bytes.len() as u8, libc::IFA_F_NODAD as u8, 0];
    let local = attribute(libc::IFA_LOCAL, &bytes);
    let flags = libc::NLM_F_CREATE | libc::NLM_F_REPLACE;
    request(netlink, libc::RTM_NEWADDR, flags, &[&header, &device.to_ne_bytes(), &local]).map(drop)
}

/// A `struct ifinfomsg` that sets these flags.
fn link(device: u32, flags: u32) -> Vec<u8> {
    [0, device, flags, flags].map(u32::to_ne_bytes).concat()
}
