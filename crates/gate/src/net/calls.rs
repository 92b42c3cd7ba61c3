//! Answers the system calls by which members could reach the outside, which seccomp stops and reports.
//!
//! It guards against accidents. A member that changes an address while its call is being judged, or that
//! has the privilege to enter another namespace, can get round it.

mod accept;
mod confinement;
mod entrance;
mod guise;
mod making;
mod reach;
mod signals;

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;

use rustix::io::Errno;
use socket2::{Domain, Protocol, Socket, Type};

use super::binder::Binder;
use super::call::{Address, Answer, Call, Calls, Origin};
use super::datagrams::Datagrams;
use super::inbound::Inbound;
use super::kept::KeptSockets;
use super::outbound::Outbound;
use super::packets::ignore_other_machines;
use super::policy;
use super::sides::Sides;
use super::sockets::{canonical, local_address, loopback_like};
use super::unix::{UnixSockets, refuse_descriptors};
pub(crate) use confinement::hides_landlock_rules;
pub(super) use confinement::may_bring_path_rules;
use confinement::{Confinement, Rules, has_own_label};
pub(crate) use entrance::Entrance;

pub(super) struct Supervisor {
    pub(super) sides: Arc<Sides>,
    pub(super) outbound: Arc<Outbound>,
    pub(super) inbound: Inbound,
    pub(super) datagrams: Datagrams,
    pub(super) unix: UnixSockets,
    pub(super) kept: Arc<KeptSockets>,
    pub(super) confinement: Confinement,
}

/// What is left to do for a call, and may take long.
enum Work {
    Make,
    Bind(Kind, Socket, SocketAddr),
    Listen(Socket),
    ListenAtPath,
    Accept,
    Reach(Vec<PathBuf>),
    Signal,
    Ipc,
    Confine,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Tcp,
    Udp,
    Unix,
    /// Exempt, or confined by its namespace.
    Other,
}

impl Supervisor {
    /// Answers calls until the last process that can make them has ended. A signal can interrupt a call
    /// until it has been taken, so nothing slow is done here.
    fn supervise(self: Arc<Self>, listener: OwnedFd, origin: Origin) {
        for call in Calls::new(listener, origin) {
            match self.judge(&call) {
                Ok(Some(work)) => drop(tokio::spawn(self.clone().finish(call, work))),
                judged => call.answer(judged.map(|_| Answer::GoAhead)),
            }
        }
    }

    fn judge(&self, call: &Call) -> io::Result<Option<Work>> {
        let [_, second, third, _, fifth, sixth] = call.arguments();
        match call.number() {
            libc::SYS_connect => {
                self.reach(call, call.address(second, third)?.into_iter().collect())
            }
            libc::SYS_sendto => self.reach(call, call.address(fifth, sixth)?.into_iter().collect()),
            libc::SYS_sendmsg => self.reach(call, call.addresses_of_messages(second, 1)?),
            libc::SYS_sendmmsg => {
                self.reach(call, call.addresses_of_messages(second, third as u32)?)
            }
            libc::SYS_bind => match call.address(second, third)? {
                Some(Address::Internet(address)) => self.bind(call, address),
                Some(Address::Path(_)) => self.bind_to_path(call).map(|()| None),
                None => Ok(None),
            },
            libc::SYS_listen => {
                let socket = call.socket()?;
                if self.is_open_to_outsiders(&socket)? && !socket.is_listener()? {
                    self.kept.keep(socket, call.descriptor_link())?;
                    return Ok(Some(Work::ListenAtPath));
                }
                self.sides.owners.note(&socket, call.maker())?;
                Ok((self.kind(&socket)? == Kind::Tcp).then_some(Work::Listen(socket)))
            }
            libc::SYS_accept | libc::SYS_accept4 => {
                let socket = call.socket()?;
                let screened = self.is_open_to_outsiders(&socket)? && socket.is_listener()?;
                Ok(screened.then_some(Work::Accept))
            }
            libc::SYS_socket | libc::SYS_socketpair => Ok(Some(Work::Make)),
            libc::SYS_landlock_restrict_self => Ok(Some(Work::Confine)),
            number if policy::IPC_CALLS.contains(&number) => Ok(Some(Work::Ipc)),
            _ => Ok((!signals::is_for_own_process(call)).then_some(Work::Signal)),
        }
    }

    /// No namespace confines a Unix socket that has a path.
    fn is_open_to_outsiders(&self, socket: &Socket) -> io::Result<bool> {
        Ok(socket.domain()? == Domain::UNIX
            && socket.local_addr()?.as_pathname().is_some()
            && !self.sides.namespace.is_hosts(socket)?)
    }

    fn reach(&self, call: &Call, addresses: Vec<Address>) -> io::Result<Option<Work>> {
        if addresses.is_empty() {
            return Ok(None);
        }
        let socket = call.socket()?;
        let (kind, mut paths) = (self.kind(&socket)?, Vec::new());
        // Its first datagram binds it to any address.
        if kind == Kind::Udp
            && call.number() != libc::SYS_connect
            && local_address(&socket)?.port() == 0
        {
            ignore_other_machines(&socket, &self.sides.namespace)?;
        }
        let (owners, mut sends) = (&self.sides.owners, false);
        for address in addresses {
            match (kind, address) {
                (Kind::Unix, Address::Path(path)) => paths.push(path),
                (Kind::Tcp | Kind::Udp, Address::Internet(to)) => {
                    let mut to = canonical(to);
                    if to.ip().is_unspecified() {
                        to.set_ip(loopback_like(to.ip()));
                    } else if !self.sides.namespace.is_own(to.ip()) {
                        self.sides.namespace.follow_route(to)?;
                    }
                    match kind {
                        Kind::Tcp => {
                            owners.note(&socket, call.maker()).and(self.outbound.expect(to))?
                        }
                        _ => self.datagrams.expect(to)?,
                    }
                    sends = kind == Kind::Udp;
                }
                _ => {}
            }
        }
        if sends {
            self.prepare_sender(call, socket)?;
        }
        Ok((!paths.is_empty()).then_some(Work::Reach(paths)))
    }

    /// A UDP socket's port must be free on the host too, or it would get what members send to a server there.
    fn prepare_sender(&self, call: &Call, socket: Socket) -> io::Result<()> {
        self.sides.owners.note(&socket, call.maker())?;
        let (owner, address) = (self.sides.owners.of(&socket)?, local_address(&socket)?);
        let port = match address.port() {
            0 => self.binder(call, socket, address).and_then(|(binder, socket)| {
                self.datagrams.bind_implicitly(&socket, address, binder)
            }),
            port => Ok(port),
        };
        match port.map(|port| self.sides.owners.note_sender(port, owner)) {
            // Another thread's call has been quicker.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            noted => noted,
        }
    }

    /// A confined member's call is answered as its socket is bound, and the kernel ignores a second answer.
    fn binder<'a>(
        &'a self,
        call: &'a Call,
        socket: Socket,
        address: SocketAddr,
    ) -> io::Result<(Binder<'a>, Socket)> {
        let (binder, socket) = match self.confinement.may_have(call, Rules::Ports) {
            true => Binder::caller(call, socket, address, &self.sides)?,
            false => (Binder::KEEPER, socket),
        };
        self.sides.owners.note(&socket, call.maker()).map(|()| (binder, socket))
    }

    fn bind(&self, call: &Call, address: SocketAddr) -> io::Result<Option<Work>> {
        let socket = call.socket()?;
        let work = match self.kind(&socket)? {
            _ if socket.domain()? != Domain::for_address(address) => return Ok(None),
            kind @ (Kind::Tcp | Kind::Udp) => Work::Bind(kind, socket, address),
            Kind::Unix | Kind::Other => return Ok(None),
        };
        // The keeper binds for the member, so the kernel would judge the wrong one.
        if (1..self.sides.namespace.first_open_port).contains(&address.port())
            && !call.may_bind_low_ports()?
        {
            return Err(Errno::ACCESS.into());
        }
        Ok(Some(work))
    }

    /// Outsiders can reach a datagram socket as soon as it has a path, and any other once it listens.
    fn bind_to_path(&self, call: &Call) -> io::Result<()> {
        let socket = call.socket()?;
        if socket.domain()? == Domain::UNIX && socket.r#type()? == Type::DGRAM {
            refuse_descriptors(&socket)?;
            self.kept.keep(socket, call.descriptor_link())?;
        }
        Ok(())
    }

    fn kind(&self, socket: &Socket) -> io::Result<Kind> {
        Ok(match socket.domain()? {
            Domain::UNIX => Kind::Unix,
            Domain::IPV4 | Domain::IPV6 if self.sides.namespace.contains(socket)? => {
                match (socket.r#type()?, socket.protocol()?) {
                    (Type::STREAM, Some(Protocol::TCP)) => Kind::Tcp,
                    (Type::DGRAM, Some(Protocol::UDP)) => Kind::Udp,
                    _ => Kind::Other,
                }
            }
            _ => Kind::Other,
        })
    }

    /// The keeper's copy of a socket is closed before the answer, so that the member's next `close` is the last.
    async fn finish(self: Arc<Self>, call: Call, work: Work) {
        let outcome = match work {
            Work::Bind(kind, socket, address) => {
                self.bind_both_sides(&call, kind, socket, address).await.map(|()| Answer::Done)
            }
            Work::Make => making::make(&call, &self.sides.namespace),
            Work::Confine => {
                self.confinement.note(&call);
                Ok(Answer::GoAhead)
            }
            // The keeper makes these two for the member, so a security module would judge the wrong one.
            Work::Listen(_) | Work::Accept if has_own_label(&call) => Err(Errno::ACCESS.into()),
            Work::Listen(socket) => self.inbound.listen(&socket).await.map(|()| Answer::Done),
            // An outsider's `connect` succeeds from then on, and that is how it waits for a server to be ready.
            Work::ListenAtPath => self.sides.pass().await.map(|()| Answer::GoAhead),
            Work::Accept => accept::accept(&call, &self.unix).await,
            Work::Signal if signals::stays_inside(&call, &self.sides.keepers.all()) => {
                Ok(Answer::GoAhead)
            }
            Work::Signal | Work::Ipc => self.sides.pass().await.map(|()| Answer::GoAhead),
            Work::Reach(paths) => reach::reach(&self, &call, paths).await,
        };
        call.answer(outcome);
    }

    async fn bind_both_sides(
        &self,
        call: &Call,
        kind: Kind,
        socket: Socket,
        address: SocketAddr,
    ) -> io::Result<()> {
        if kind == Kind::Udp && address.ip().is_unspecified() {
            ignore_other_machines(&socket, &self.sides.namespace)?;
        }
        let (binder, socket) = self.binder(call, socket, address)?;
        match kind {
            Kind::Udp => self.datagrams.bind(&socket, address, binder).await,
            _ => self.inbound.bind(&socket, address, binder).await,
        }
    }
}
