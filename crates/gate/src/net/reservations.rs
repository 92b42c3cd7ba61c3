//! The host's TCP ports that members have bound, and do not yet listen on or dial from.
//!
//! That a port is free is news, so it is freed only after a barrier that began when it was unused.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;

use parking_lot::Mutex;
use socket2::Socket;

use super::census::Census;
use super::sockets::{is_in_use, local_address};

#[derive(Default)]
pub(super) struct Reservations(Mutex<HashMap<SocketAddr, Reservation>>);

struct Reservation {
    /// The socket that is bound to the address on the host.
    twin: Socket,
    /// Whether it has been unused since before the current barrier.
    is_marked: bool,
}

impl Reservations {
    /// Reserves `address` for `member`. `bind` is told whether it is reserved already, binds the member, and returns any new twin.
    pub(super) fn add(
        &self,
        member: &Socket,
        address: SocketAddr,
        bind: impl Fn(bool) -> io::Result<Option<Socket>>,
    ) -> io::Result<()> {
        let mut all = self.0.lock();
        let bind = || bind(all.contains_key(&address));
        let mut bound = bind();
        if is_in_use(&bound) {
            let on_port = all.iter().filter(|(at, _)| at.port() == address.port());
            bound = sharing_like(member, on_port.map(|(_, it)| &it.twin), bind);
        }
        if let Some(twin) = bound? {
            all.insert(local_address(&twin)?, Reservation { twin, is_marked: false });
        } else if let Some(reservation) = all.get_mut(&address) {
            reservation.is_marked = false;
        }
        Ok(())
    }

    /// Frees the port for a socket that has come to have `address`, and says whether it was reserved.
    pub(super) fn redeem(&self, address: SocketAddr) -> bool {
        let mut all = self.0.lock();
        all.remove(&address)
            .or_else(|| Some(all.extract_if(|at, _| covers(*at, address)).next()?.1))
            .is_some()
    }

    /// Whether a barrier would free anything, on one port or on all.
    pub(super) fn has_unused(&self, census: &Census, port: Option<u16>) -> bool {
        let all = self.0.lock();
        let chosen = all.keys().filter(|at| port.is_none_or(|port| at.port() == port));
        !unused(census, chosen.copied().collect()).is_empty()
    }

    pub(super) fn mark_unused(&self, census: &Census) {
        let mut all = self.0.lock();
        for address in unused(census, all.keys().copied().collect()) {
            all.entry(address).and_modify(|it| it.is_marked = true);
        }
    }

    pub(super) fn free_marked(&self) {
        self.0.lock().retain(|_, it| !it.is_marked);
    }
}

/// Those of `reserved` whose sockets have closed, or have connected within the run.
fn unused(census: &Census, mut reserved: Vec<SocketAddr>) -> Vec<SocketAddr> {
    if !reserved.is_empty() {
        let Ok(bound) = census.tcp_bound() else { return Vec::new() };
        reserved.retain(|at| !bound.contains(at) && !bound.iter().any(|it| covers(*at, *it)));
    }
    reserved
}

/// Lets `twins` share their port as `member` does, since their own sockets may have got such an option after binding.
/// The run's kernel knows whether they have. If it refuses `bind`, the twins are left as they were.
fn sharing_like<'a, T>(
    member: &Socket,
    twins: impl Iterator<Item = &'a Socket>,
    bind: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let mut before = Vec::new();
    for twin in twins {
        let (address, port) = (twin.reuse_address()?, twin.reuse_port()?);
        twin.set_reuse_address(address || member.reuse_address()?)?;
        twin.set_reuse_port(port || member.reuse_port()?)?;
        before.push((twin, address, port));
    }
    bind().inspect_err(|_| {
        for (twin, address, port) in before {
            _ = twin.set_reuse_address(address).and(twin.set_reuse_port(port));
        }
    })
}

/// Dialling gives an address to a socket that was bound to any.
fn covers(reserved: SocketAddr, address: SocketAddr) -> bool {
    let own = reserved.ip().to_canonical();
    reserved.port() == address.port()
        && (own == address.ip().to_canonical()
            || own.is_unspecified() && !address.ip().is_unspecified())
}
