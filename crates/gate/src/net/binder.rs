//! Who binds a member's TCP or UDP socket, once the host's port has been reserved.
//!
//! A security module judges whoever makes the call, so a confined member makes its own. That can be tried only once,
//! and its end is not reported. So the keeper rehearses it on a likeness of the socket, and then watches the caller.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::fstat;
use rustix::io::Errno;
use socket2::{Domain, Socket};

use super::call::{Answer, Call};
use super::namespace::Namespace;
use super::owners::owner_of;
use super::sides::Sides;
use super::sockets::{IP_LOCAL_PORT_RANGE, local_address, port_range, set_option};

const LOOK_INTERVAL: Duration = Duration::from_micros(50);
/// Other members' calls on ports wait meanwhile, so a caller that gets no processor is given up.
const PATIENCE: Duration = Duration::from_secs(10);
/// A wait for one of the kernel's locks looks like that of a next call to the keeper, once a signal has come.
const LOCK_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(super) struct Binder<'a>(Option<OwnCall<'a>>);

#[derive(Clone, Copy)]
struct OwnCall<'a> {
    call: &'a Call,
    asked: SocketAddr,
    sides: &'a Sides,
}

impl<'a> Binder<'a> {
    pub(super) const KEEPER: Self = Self(None);

    /// Exchanges `member` for a likeness, since the caller will go on while that is held, and its `close` must be the last.
    pub(super) fn caller(
        call: &'a Call,
        member: Socket,
        asked: SocketAddr,
        sides: &'a Sides,
    ) -> io::Result<(Self, Socket)> {
        if local_address(&member)?.port() != 0 {
            return Err(Errno::INVAL.into());
        }
        Ok((Self(Some(OwnCall { call, asked, sides })), likeness(&member, &sides.namespace)?))
    }

    /// Has the member's socket bound as `bind` would bind it. After `EADDRINUSE` it may be asked again.
    pub(super) fn bind(
        self,
        socket: &Socket,
        address: SocketAddr,
        bind: impl Fn(&Socket, SocketAddr) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(OwnCall { call, asked, sides }) = self.0 else { return bind(socket, address) };
        let (member, rehearsal) = (call.socket()?, likeness(socket, &sides.namespace)?);
        if offer_only(&rehearsal, address.port()).is_err() && asked.port() == 0 {
            // `listen` or a first datagram would give it such a port too.
            return bind(&member, address);
        }
        bind(&rehearsal, asked)?;
        if local_address(&rehearsal)?.port() != address.port() {
            // The host picks its ports from a wider range.
            return Err(Errno::ADDRINUSE.into());
        }
        member.set_reuse_address(rehearsal.reuse_address()?)?;
        let is_steered = asked.port() == 0 && offer_only(&member, address.port()).is_ok();
        let (inode, caller) = (fstat(&member)?.st_ino, call.caller()?);
        drop((member, rehearsal));

        let is_open = || {
            fs::read_link(call.descriptor_link())
                .is_ok_and(|it| it == Path::new(&format!("socket:[{inode}]")))
        };
        // One that has been closed may have had its port, which is then freed like any other.
        let is_refused =
            !go_ahead(call, || sides.census.is_bound(socket, inode).unwrap_or(false) || !is_open());
        // A copy could outlast the caller's `close`, so none is taken only to tidy an option that has no more effect.
        if is_steered
            && let Some(range) = port_range(socket).or(is_refused.then_some(0))
            && is_open()
            && let Ok(member) = call.descriptor_of(&caller)
        {
            _ = set_option(&member.into(), libc::SOL_IP, IP_LOCAL_PORT_RANGE, range);
        }
        if is_refused { Err(Errno::ACCESS.into()) } else { Ok(()) }
    }
}

/// A new socket that would claim as much of a port as `member`.
fn likeness(member: &Socket, namespace: &Namespace) -> io::Result<Socket> {
    let (domain, owner) = (member.domain()?, owner_of(member)?);
    let kind = member.r#type()?;
    let socket = namespace.make_as(owner, move || Socket::new(domain, kind, None))?;
    socket.set_reuse_address(member.reuse_address()?)?;
    socket.set_reuse_port(member.reuse_port()?)?;
    if let Some(range) = port_range(member) {
        set_option(&socket, libc::SOL_IP, IP_LOCAL_PORT_RANGE, range)?;
    }
    if domain == Domain::IPV6 {
        socket.set_only_v6(member.only_v6()?)?;
    }
    Ok(socket)
}

/// Decides which port the kernel picks if any will do.
fn offer_only(socket: &Socket, port: u16) -> io::Result<()> {
    set_option(socket, libc::SOL_IP, IP_LOCAL_PORT_RANGE, i32::from(port) << 16 | i32::from(port))
}

/// Lets the call go ahead, and waits until it `has_succeeded` or has ended. It neither sleeps nor runs the program's code.
fn go_ahead(call: &Call, has_succeeded: impl Fn() -> bool) -> bool {
    let (began, before) = (Instant::now(), progress(call).map_or(0, |(_, ticks)| ticks));
    call.clone().answer(Ok(Answer::GoAhead));
    let is_in_call = || match progress(call) {
        Some(('R', ticks)) => ticks < before + 2 && began.elapsed() < PATIENCE,
        Some(('D', _)) => began.elapsed() < LOCK_PATIENCE,
        _ => false,
    };
    while !has_succeeded() && is_in_call() {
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
