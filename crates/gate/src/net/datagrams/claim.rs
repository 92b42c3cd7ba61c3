//! The address that a member's UDP socket has, as far as the keeper knows it.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Claim {
    pub(super) address: SocketAddr,
    pub(super) both_families: bool,
    /// Otherwise it is only known to have sent from that address.
    pub(super) is_bound: bool,
}

impl Claim {
    pub(super) fn covers(self, address: IpAddr) -> bool {
        let own = self.address.ip().to_canonical();
        own == address
            || own.is_unspecified() && (self.both_families || own.is_ipv4() == address.is_ipv4())
    }

    /// Whether its socket could be one of those that have these addresses, by port.
    pub(super) fn is_among(self, sockets: &HashMap<u16, Vec<IpAddr>>) -> bool {
        let own = self.address.ip();
        sockets.get(&self.address.port()).into_iter().flatten().any(|found| match self.is_bound {
            // Connecting gives an address to a socket that was bound to any.
            true => *found == own || own.is_unspecified() && own.is_ipv4() == found.is_ipv4(),
            false => {
                found.to_canonical() == own
                    || found.to_canonical().is_unspecified() && (found.is_ipv6() || own.is_ipv4())
            }
        })
    }
}
