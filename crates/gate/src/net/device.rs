//! The devices inside: `lo`, and one that shows the host's addresses to programs that pass `lo` over.
//!
//! The second carries nothing. It is one end of a veth pair, which more kernels have than have a dummy device.

use std::ffi::CStr;
use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use socket2::Socket;

use super::netlink::{attribute, request, word};
use super::sockets::{family, octets};

const VETH_INFO_PEER: u16 = 1;
const IFLA_INET6_ADDR_GEN_MODE: u16 = 8;
const IN6_ADDR_GEN_MODE_NONE: u8 = 1;
const ETHTOOL_GSTRINGS: u32 = 0x1b;
const ETHTOOL_GFEATURES: u32 = 0x3a;
const ETHTOOL_SFEATURES: u32 = 0x3b;
const ETH_SS_FEATURES: u32 = 4;
const ETH_GSTRING_LEN: usize = 32;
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

/// Does what `ethtool --features lo FEATURE off` would in the socket's namespace.
pub(super) fn disable_on_loopback(socket: &Socket, feature: &CStr) -> io::Result<()> {
    let ask = |command: &[u32], room: usize| {
        let words = command.iter().flat_map(|word| word.to_ne_bytes());
        let mut bytes: Vec<_> = words.chain(vec![0; room]).collect();
        let ifr_name = std::array::from_fn(|at| *b"lo".get(at).unwrap_or(&0) as libc::c_char);
        let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_data: bytes.as_mut_ptr().cast() };
        let mut request = libc::ifreq { ifr_name, ifr_ifru };
        // SAFETY: each command below leaves room for its answer.
        let asked =
            unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &mut request) };
        nix::Error::result(asked).map(|_| bytes)
    };
    // Features come in blocks of 32, and only their names are the same in every kernel.
    let blocks = word(&ask(&[ETHTOOL_GFEATURES, 0], 0)?, 4);
    let names =
        ask(&[ETHTOOL_GSTRINGS, ETH_SS_FEATURES, 0], blocks as usize * 32 * ETH_GSTRING_LEN)?;
    let mut change = vec![ETHTOOL_SFEATURES, blocks];
    for block in names[12..].chunks(32 * ETH_GSTRING_LEN) {
        let mut names = block.chunks(ETH_GSTRING_LEN);
        let bit = names.position(|name| name.starts_with(feature.to_bytes_with_nul()));
        change.extend([bit.map_or(0, |bit| 1 << bit), 0]);
    }
    Ok(ask(&change, 0).map(drop)?)
}

/// A `struct ifinfomsg` that sets these flags.
fn link(device: u32, flags: u32) -> Vec<u8> {
    [0, device, flags, flags].map(u32::to_ne_bytes).concat()
}
