//! Who binds a member's TCP or UDP socket, once the host's port has been reserved.
//!
//! A security module judges whoever makes the call, so a confined member makes its own. That can be tried only once,
//! and its end is not reported. So the keeper rehearses it on a likeness of the socket, and then watches the caller.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use socket2::{Domain, Socket};

use super::call::{Answer, Call};
use crate::net::namespace::Namespace;
use crate::net::owners::owner_of;
use crate::net::sockets::{local_address, set_option};

/// Since Linux 6.3, which is before Landlock had rules for ports. It serves both families.
const IP_LOCAL_PORT_RANGE: i32 = 51;
const LOOK_INTERVAL: Duration = Duration::from_micros(50);
/// Other members' calls on ports wait meanwhile, so a caller that gets no processor is given up.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(in crate::net) struct Binder<'a>(Option<OwnCall<'a>>);

#[derive(Clone, Copy)]
struct OwnCall<'a> {
    call: &'a Call,
    asked: SocketAddr,
    namespace: &'a Namespace,
}

impl<'a> Binder<'a> {
    pub(in crate::net) const KEEPER: Self = Self(None);

    /// Exchanges `member` for a likeness, since the caller will go on while that is held, and its `close` must be the last.
    pub(super) fn caller(
        call: &'a Call,
        member: Socket,
        asked: SocketAddr,
        namespace: &'a Namespace,
    ) -> io::Result<(Self, Socket)> {
        if local_address(&member)?.port() != 0 {
            return Err(Errno::INVAL.into());
        }
        Ok((Self(Some(OwnCall { call, asked, namespace })), likeness(&member, namespace)?))
    }

    /// Has the member's socket bound as `bind` would bind it. After `EADDRINUSE` it may be asked again.
    pub(in crate::net) fn bind(
        self,
        socket: &Socket,
        address: SocketAddr,
        bind: impl Fn(&Socket, SocketAddr) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(OwnCall { call, asked, namespace }) = self.0 else { return bind(socket, address) };
        let (member, rehearsal) = (call.socket()?, likeness(socket, namespace)?);
        let is_bound = |it: &Socket| local_address(it).is_ok_and(|at| at.port() == address.port());
        if offer_only(&rehearsal, address.port()).is_err() && asked.port() == 0 {
            // `listen` or a first datagram would give it such a port too.
            return bind(&member, address);
        }
        bind(&rehearsal, asked)?;
        if !is_bound(&rehearsal) {
            // The host picks its ports from a wider range.
            return Err(Errno::ADDRINUSE.into());
        }
        member.set_reuse_address(rehearsal.reuse_address()?)?;
        drop(rehearsal);
        _ = offer_only(&member, address.port());
        let is_allowed = go_ahead(call, || is_bound(&member));
        _ = offer_only(&member, 0);
        if is_allowed { Ok(()) } else { Err(Errno::ACCESS.into()) }
    }
}

/// A new socket that would claim as much of a port as `member`.
fn likeness(member: &Socket, namespace: &Namespace) -> io::Result<Socket> {
    let (domain, owner) = (member.domain()?, owner_of(member)?);
    let socket = namespace.socket_of(owner, domain, member.r#type()?)?;
    socket.set_reuse_address(member.reuse_address()?)?;
    socket.set_reuse_port(member.reuse_port()?)?;
    if domain == Domain::IPV6 {
        socket.set_only_v6(member.only_v6()?)?;
    }
    Ok(socket)
}

/// Decides which port the kernel picks if any will do. With 0 it is free again.
fn offer_only(socket: &Socket, port: u16) -> io::Result<()> {
    set_option(socket, libc::SOL_IP, IP_LOCAL_PORT_RANGE, i32::from(port) << 16 | i32::from(port))
}

/// Lets the call go ahead, and waits until it `has_succeeded` or has ended. It neither sleeps nor runs the program's code.
fn go_ahead(call: &Call, has_succeeded: impl Fn() -> bool) -> bool {
    let (began, before) = (Instant::now(), progress(call).map_or(0, |(_, ticks)| ticks));
    call.clone().answer(Ok(Answer::GoAhead));
    let is_in_call = || matches!(progress(call), Some(('R' | 'D', ticks)) if ticks < before + 2);
    while !has_succeeded() && is_in_call() && began.elapsed() < PATIENCE {
        std::thread::sleep(LOOK_INTERVAL);
    }
    has_succeeded()
}

/// The calling thread's state, and the clock ticks that it has spent outside the kernel.
fn progress(call: &Call) -> Option<(char, u64)> {
    let line = fs::read(format!("/proc/{0}/task/{0}/stat", call.thread())).ok()?;
    let line = String::from_utf8_lossy(&line);
    let mut fields = line.rsplit_once(')')?.1.split_whitespace();
    Some((fields.next()?.parse().ok()?, fields.nth(10)?.parse().ok()?))
}
