//! `socket` and `socketpair`, for a member that has no right to enter the namespace. The keeper makes its sockets there.

use std::{fs, io};

use rustix::io::Errno;
use socket2::Socket;

use super::confinement::has_own_label;
use crate::net::call::{Answer, Call};
use crate::net::namespace::Namespace;

pub(super) fn make(call: &Call, namespace: &Namespace) -> io::Result<Answer> {
    let network = |process| fs::read_link(format!("/proc/{process}/ns/net"));
    // It is in a sandbox that has a network of its own.
    if network(call.thread())? != network(std::process::id() as i32)? {
        return Ok(Answer::GoAhead);
    } else if has_own_label(call) {
        // A security module would judge the keeper, and give the socket the keeper's label.
        return Err(Errno::ACCESS.into());
    }
    let [domain, kind, protocol] = std::array::from_fn(|index| call.arguments()[index] as i32);
    let give = |socket: &Socket| call.give(socket, None, kind & libc::SOCK_CLOEXEC);
    let (owner, domain, kind, protocol) =
        (call.user()?, domain.into(), kind.into(), Some(protocol.into()));
    if call.number() == libc::SYS_socket {
        let socket = namespace.make_as(owner, move || Socket::new(domain, kind, protocol))?;
        return give(&socket).map(Answer::Descriptor);
    }
    let pair = namespace.make_as(owner, move || Socket::pair(domain, kind, protocol))?;
    let numbers = [give(&pair.0)?, give(&pair.1)?];
    call.write(call.arguments()[3], numbers.map(i32::to_ne_bytes).as_flattened())?;
    Ok(Answer::Done)
}
