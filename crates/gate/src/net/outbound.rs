//! TCP connections that members make to the outside.
//!
//! Before a member's `connect` goes ahead, a *stand-in* listens inside at the very address. It ignores
//! the SYN, so the member waits just as it would for a distant peer. The keeper passes the gate and dials
//! outside. Then it repeats the SYN, or answers with the error that it met.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use etherparse::TcpHeader;
use parking_lot::Mutex;
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tokio_util::sync::CancellationToken;

use super::census::LISTENING;
use super::packets::{Packet, hold_syns};
use super::sides::Sides;
use super::sockets::{Flow, dial, set_option};

/// Further SYNs are dropped, and their senders repeat them.
const MOST_ATTEMPTS: usize = 16_384;
/// A stand-in closes once it has gone unused for this long.
const IDLE: Duration = Duration::from_secs(3);
const TCP_REPAIR_OFF_NO_WP: i32 = -1;

pub(super) struct Outbound {
    sides: Arc<Sides>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    stand_ins: HashMap<SocketAddr, StandIn>,
    attempts: HashMap<Flow, Attempt>,
    /// The connections that have the member's own port on the host, and what tells of the end of each.
    from_own_port: HashMap<Flow, CancellationToken>,
    expiring: bool,
}

struct StandIn {
    listener: Socket,
    used: bool,
}

struct Attempt {
    syn: TcpHeader,
    accepted: Option<Socket>,
}

/// Holds a connection's entry in [`State::from_own_port`].
struct OwnPort<'a> {
    state: &'a Mutex<State>,
    flow: Flow,
}

impl Drop for OwnPort<'_> {
    fn drop(&mut self) {
        self.state.lock().from_own_port.remove(&self.flow).inspect(CancellationToken::cancel);
    }
}

impl Outbound {
    pub(super) fn new(sides: Arc<Sides>) -> Outbound {
        Outbound { sides, state: Mutex::default() }
    }

    /// Prepares for a member's connection to `to`.
    pub(super) fn expect(self: &Arc<Self>, to: SocketAddr) -> io::Result<()> {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.expiring, true) {
            tokio::spawn(self.clone().expire());
        }
        self.stand_in(&mut state, to)
    }

    fn stand_in(&self, state: &mut State, to: SocketAddr) -> io::Result<()> {
        if let Some(stand_in) = state.stand_ins.get_mut(&to) {
            stand_in.used = true;
            return Ok(());
        }
        let Sides { namespace, census, .. } = &*self.sides;
        let any = Flow { from: (to.ip(), 0).into(), to };
        if to.port() == 0 || namespace.is_own(to.ip()) && census.tcp_receiver(any)?.is_some() {
            return Ok(());
        }
        let listener = namespace.socket(Domain::for_address(to), Type::STREAM, 0)?;
        // Repair mode overrides conflicts: a proxy on 0.0.0.0:443 must still reach port 443 elsewhere.
        set_option(&listener, libc::SOL_TCP, libc::TCP_REPAIR, 1)?;
        listener.set_tcp_nodelay(true)?;
        hold_syns(&listener)?;
        // IPv6 does not count an address as its own for being routed to it. The option serves both families.
        listener.set_freebind_v4(true)?;
        listener.bind(&to.into())?;
        listener.listen(i32::MAX)?;
        state.stand_ins.insert(to, StandIn { listener, used: true });
        Ok(())
    }

    /// Takes the stand-ins off a port while a member's socket claims it.
    pub(super) fn make_way<T>(&self, port: u16, claim: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        let displaced: Vec<_> =
            state.stand_ins.keys().copied().filter(|at| at.port() == port).collect();
        displaced.iter().for_each(|&at| state.close(at));
        let claimed = claim();
        for at in displaced {
            // Without it, those who wait are refused.
            _ = self.stand_in(&mut state, at);
        }
        claimed
    }

    /// Where sockets other than stand-ins listen.
    pub(super) fn members_listeners(&self) -> io::Result<HashSet<SocketAddr>> {
        let state = self.state.lock();
        let mut listeners = self.sides.census.tcp_listeners()?;
        listeners.retain(|at| !state.stand_ins.contains_key(at));
        Ok(listeners)
    }

    async fn expire(self: Arc<Self>) {
        loop {
            tokio::time::sleep(IDLE).await;
            let state = &mut *self.state.lock();
            for flow in state.attempts.keys() {
                state.stand_ins.entry(flow.to).and_modify(|stand_in| stand_in.used = true);
            }
            let stand_ins = state.stand_ins.iter_mut();
            let idle = stand_ins
                .filter_map(|(at, stand_in)| (!std::mem::take(&mut stand_in.used)).then_some(*at));
            idle.collect::<Vec<_>>().into_iter().for_each(|at| state.close(at));
            if state.stand_ins.is_empty() {
                state.expiring = false;
                return;
            }
        }
    }

    /// Notes a SYN. If it begins a connection to the outside, the caller must [`connect`](Self::connect) it.
    pub(super) fn hold(&self, flow: Flow, syn: TcpHeader) -> bool {
        let State { stand_ins, attempts, .. } = &mut *self.state.lock();
        let Some(stand_in) = stand_ins.get_mut(&flow.to) else { return false };
        stand_in.used = true;
        if let Some(attempt) = attempts.get_mut(&flow) {
            attempt.syn = syn;
            return false;
        }
        attempts.len() < MOST_ATTEMPTS
            && attempts.insert(flow, Attempt { syn, accepted: None }).is_none()
    }

    /// Makes the connection, and relays it to its end.
    pub(super) async fn connect(&self, flow: Flow) {
        // The member's last connection may still have these addresses on the host.
        let last = self.state.lock().from_own_port.get(&flow).cloned();
        if let Some(last) = last {
            last.cancelled().await;
        }
        let mut own_port = None;
        let connected = async {
            let outside = self.dial_outside(flow, &mut own_port).await?;
            let coming = self.sides.ending.coming_relay();
            // The peer must not take a connection that was never made for one that was empty.
            let inside = self
                .admit(flow)
                .await
                .inspect_err(|_| _ = outside.set_linger(Some(Duration::ZERO)))?;
            io::Result::Ok((inside, outside, coming))
        };
        let connected = connected.await;
        let Some(Attempt { syn, .. }) = self.state.lock().attempts.remove(&flow) else { return };
        match connected.map_err(|error| Errno::from_io_error(&error)) {
            Ok((inside, outside, coming)) => {
                let relay = self.sides.relay(inside, outside, None);
                drop(coming);
                _ = Box::pin(relay).await;
            }
            // The member has given up, or soon will.
            Err(None | Some(Errno::TIMEDOUT)) => {}
            Err(Some(error)) => _ = self.sides.packets.refuse(&Packet::Syn(flow, syn), error),
        }
    }

    async fn dial_outside<'a>(
        &'a self,
        flow: Flow,
        own_port: &mut Option<OwnPort<'a>>,
    ) -> io::Result<Socket> {
        self.sides.pass().await?;
        let (uid, inode) = self.sides.census.dialler(flow)?.ok_or(Errno::TIMEDOUT)?;
        let socket =
            self.sides.outside(self.sides.owners.dialler(uid, inode), flow.to, Type::STREAM)?;
        set_option(&socket, libc::SOL_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1)?;
        if self.sides.reservations.redeem(flow.from) {
            self.state.lock().from_own_port.entry(flow).or_default();
            *own_port = Some(OwnPort { state: &self.state, flow });
            socket.set_reuse_address(true)?;
            socket.set_reuse_port(true)?;
            socket.bind(&flow.from.into())?;
        } else {
            socket.bind(&SocketAddr::new(flow.from.ip(), 0).into())?;
        }
        dial(socket, flow.to).await
    }

    /// Lets the member's handshake finish. Unless the kernel is very busy, it has by the time the SYN is sent.
    async fn admit(&self, flow: Flow) -> io::Result<Socket> {
        let mut waiting = true;
        for round in 0..15 {
            if let Some(socket) = self.offer(flow, waiting)? {
                return Ok(socket);
            } else if !waiting {
                break;
            }
            tokio::time::sleep(Duration::from_millis(1 << round)).await;
            waiting = self
                .sides
                .census
                .tcp_receiver(flow.reversed())?
                .is_some_and(|state| state != LISTENING);
        }
        Err(Errno::TIMEDOUT.into())
    }

    fn offer(&self, flow: Flow, repeat_syn: bool) -> io::Result<Option<Socket>> {
        let mut state = self.state.lock();
        if let Some(attempt) = state.attempts.get(&flow).filter(|_| repeat_syn) {
            self.sides.packets.inject(&Packet::Syn(flow, attempt.syn.clone()))?;
        }
        if !state.stand_ins.contains_key(&flow.to) {
            // A member has begun to listen there, and now has the SYN.
            return Err(Errno::TIMEDOUT.into());
        }
        state.collect(flow.to);
        Ok(state.attempts.get_mut(&flow).and_then(|attempt| attempt.accepted.take()))
    }
}

impl State {
    /// Hands the connections that a stand-in has to their attempts, and resets any others.
    fn collect(&mut self, to: SocketAddr) {
        let Some(stand_in) = self.stand_ins.get(&to) else { return };
        while let Ok((socket, from)) = stand_in.listener.accept() {
            let usable = set_option(&socket, libc::SOL_TCP, libc::TCP_REPAIR, TCP_REPAIR_OFF_NO_WP)
                .and_then(|()| socket.set_reuse_address(true));
            match from.as_socket().and_then(|from| self.attempts.get_mut(&Flow { from, to })) {
                Some(attempt) if usable.is_ok() => attempt.accepted = Some(socket),
                _ => _ = socket.set_linger(Some(Duration::ZERO)),
            }
        }
    }

    fn close(&mut self, at: SocketAddr) {
        self.collect(at);
        self.stand_ins.remove(&at);
    }
}
