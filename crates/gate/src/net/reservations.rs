//! The host's TCP ports that members have bound, and do not yet listen on or dial from.

use std::collections::HashMap;
use std::net::SocketAddr;

use parking_lot::Mutex;
use socket2::Socket;

use super::census::Census;

/// For each address, the socket that is bound to it on the host.
#[derive(Default)]
pub(super) struct Reservations(Mutex<HashMap<SocketAddr, Socket>>);

impl Reservations {
    pub(super) fn has(&self, address: SocketAddr) -> bool {
        self.0.lock().contains_key(&address)
    }

    pub(super) fn add(&self, address: SocketAddr, twin: Socket) {
        self.0.lock().insert(address, twin);
    }

    /// Frees the port for a socket that has come to have `address`, and says whether it was reserved.
    pub(super) fn redeem(&self, address: SocketAddr) -> bool {
        let mut all = self.0.lock();
        all.remove(&address)
            .or_else(|| Some(all.extract_if(|at, _| covers(*at, address)).next()?.1))
            .is_some()
    }

    /// Frees the ports of sockets that have closed, or have connected within the run.
    pub(super) fn prune(&self, census: &Census) {
        let mut all = self.0.lock();
        if !all.is_empty()
            && let Ok(bound) = census.tcp_bound()
        {
            all.retain(|at, _| {
                bound.contains(at) || bound.iter().any(|address| covers(*at, *address))
            });
        }
    }
}

/// Dialling gives an address to a socket that was bound to any.
fn covers(reserved: SocketAddr, address: SocketAddr) -> bool {
    let own = reserved.ip().to_canonical();
    reserved.port() == address.port()
        && (own == address.ip().to_canonical()
            || own.is_unspecified() && !address.ip().is_unspecified())
}
