//! Connections that delay, stall and break as TCP's do, and never reorder or skip a message.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::select;
use parking_lot::Mutex;
use tarn_host::{Channel, DialError, Link, Network, Outlet, Secret, machine_of};
use tokio::sync::mpsc::{
    UnboundedReceiver, UnboundedSender, WeakUnboundedSender, unbounded_channel,
};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::process::Process;
use crate::dice::Dice;
use crate::history::ProcessId;

/// How often a packet that gets no answer is sent again.
const RETRANSMISSION: Duration = Duration::from_millis(200);
const HANDSHAKE_POLL: Duration = Duration::from_millis(20);

/// All the machines' wires.
pub(crate) struct Switch {
    dice: Dice,
    delay_max_ms: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ports: BTreeMap<String, Arc<Port>>,
    cuts: Vec<Cut>,
    connections: Vec<([ProcessId; 2], Weak<CancellationToken>)>,
}

/// Traffic between one process and all others that does not get through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cut {
    pub(crate) process: ProcessId,
    pub(crate) kind: CutKind,
}

/// What a cut does to the packets of the mount that it is aimed at.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutKind {
    /// It hears nothing.
    Deaf,
    /// It is not heard.
    Mute,
    /// Neither.
    Both,
    /// It cannot talk to every second mount, in either direction.
    Partial,
    /// Some are held up for seconds, while those of other connections get through.
    Laggy,
    /// A firewall breaks its connections and refuses new ones, in both directions.
    Refusing,
    /// The same, but it hears nothing, so its peers think it gone while it thinks all is well.
    HalfOpen,
    /// Like `Refusing`, and each side takes the other for dead, as on two machines that advertise one host.
    Misleading,
}

/// One process's endpoint.
pub(crate) struct Port {
    switch: Arc<Switch>,
    process: Arc<Process>,
    address: String,
    has_secret: AtomicBool,
    control: Backlog,
    bulk: Backlog,
}

struct Backlog(UnboundedSender<Link>, tokio::sync::Mutex<UnboundedReceiver<Link>>);

/// One end's socket. What a mount has written to that is delivered, whatever becomes of its process.
#[derive(Debug)]
struct Socket {
    queue: WeakUnboundedSender<Bytes>,
    /// Whether all that is queued has been written.
    is_written: AtomicBool,
}

impl Outlet for Socket {
    fn send_now(&self, message: Bytes) -> bool {
        self.is_written.store(true, Ordering::Relaxed);
        self.queue.upgrade().is_some_and(|queue| queue.send(message).is_ok())
    }
}

impl Switch {
    pub(crate) fn new(dice: &Dice, delay_max_ms: u64) -> Arc<Self> {
        Arc::new(Self { dice: dice.clone(), delay_max_ms, state: Mutex::default() })
    }

    /// Gives `process` the address, which a dead process may have had.
    pub(crate) fn plug(self: &Arc<Self>, process: Arc<Process>, address: String) -> Arc<Port> {
        let port = self.port(process, address.clone());
        self.state.lock().ports.insert(address, port.clone());
        port
    }

    /// An endpoint that can call others, and that nobody can call.
    pub(crate) fn port(self: &Arc<Self>, process: Arc<Process>, address: String) -> Arc<Port> {
        let backlog = || {
            let (sender, receiver) = unbounded_channel();
            Backlog(sender, receiver.into())
        };
        Arc::new(Port {
            switch: self.clone(),
            process,
            address,
            has_secret: AtomicBool::new(false),
            control: backlog(),
            bulk: backlog(),
        })
    }

    pub(crate) fn unplug_all(&self) {
        self.state.lock().ports.clear();
    }

    pub(crate) fn cut(&self, cut: Cut) {
        self.state.lock().cuts.push(cut);
        if matches!(cut.kind, CutKind::Refusing | CutKind::HalfOpen | CutKind::Misleading) {
            self.break_connections(cut.process, 1.0);
        }
    }

    pub(crate) fn mend(&self, cut: Cut) {
        let cuts = &mut self.state.lock().cuts;
        cuts.remove(cuts.iter().position(|made| *made == cut).expect("it was cut"));
    }

    /// Resets each of `process`'s connections with this chance, losing whatever is on its way.
    pub(crate) fn break_connections(&self, process: ProcessId, chance: f64) {
        for (ends, reset) in &self.state.lock().connections {
            if ends.contains(&process) && self.dice.chance(chance) {
                reset.upgrade().inspect(|reset| reset.cancel());
            }
        }
    }

    fn is_cut(&self, from: ProcessId, to: ProcessId) -> bool {
        self.state.lock().cuts.iter().any(|cut| match cut.kind {
            CutKind::Deaf | CutKind::HalfOpen => cut.process == to,
            CutKind::Mute => cut.process == from,
            CutKind::Both => cut.process == from || cut.process == to,
            CutKind::Partial => [from, to].contains(&cut.process) && (from + to) % 2 == 1,
            CutKind::Laggy | CutKind::Refusing | CutKind::Misleading => false,
        })
    }

    fn has_cut(&self, kind: CutKind, ends: [ProcessId; 2]) -> bool {
        self.state.lock().cuts.iter().any(|cut| cut.kind == kind && ends.contains(&cut.process))
    }

    /// Whether a living mount passes for a dead one. Safety must not rest on telling them apart.
    fn misleads(&self, ends: [ProcessId; 2]) -> bool {
        self.has_cut(CutKind::HalfOpen, ends) || self.has_cut(CutKind::Misleading, ends)
    }

    /// Takes as long as a packet does.
    async fn travel(&self, from: ProcessId, to: ProcessId) {
        sleep(self.dice.millis(0, self.delay_max_ms)).await;
        let mut lag = Duration::ZERO;
        if self.has_cut(CutKind::Laggy, [from, to]) && self.dice.chance(0.3) {
            lag = self.dice.millis(0, self.dice.pick(&[500, 4000, 20_000]));
        }
        while self.is_cut(from, to) || (!lag.is_zero() && self.has_cut(CutKind::Laggy, [from, to]))
        {
            lag = lag.saturating_sub(RETRANSMISSION);
            sleep(RETRANSMISSION).await;
        }
    }

    fn connect(self: &Arc<Self>, caller: &Arc<Process>, callee: &Arc<Process>) -> (Link, Link) {
        let ((mut ours, near), (far, mut theirs)) = (Link::pair(), Link::pair());
        let reset = Arc::new(CancellationToken::new());
        for (from, to, end, sent, delivered) in [
            (caller, callee.id, &mut ours, near.incoming, far.outgoing),
            (callee, caller.id, &mut theirs, far.incoming, near.outgoing),
        ] {
            let socket =
                Arc::new(Socket { queue: end.outgoing.downgrade(), is_written: false.into() });
            end.outlet = Some(Arc::downgrade(&socket) as _);
            let (switch, from, reset) = (self.clone(), from.clone(), reset.clone());
            tokio::spawn(async move {
                select(
                    pin!(reset.cancelled()),
                    pin!(switch.pump((&from, &socket), to, sent, &delivered)),
                )
                .await;
                // The end of a connection is a packet like any other, so one side may learn of it late.
                switch.travel(from.id, to).await;
            });
        }
        let connections = &mut self.state.lock().connections;
        connections.retain(|(_, reset)| reset.strong_count() > 0);
        connections.push(([caller.id, callee.id], Arc::downgrade(&reset)));
        (ours, theirs)
    }

    /// Delivers one side's messages until it closes or dies.
    async fn pump(
        &self,
        (from, socket): (&Process, &Socket),
        to: ProcessId,
        mut sent: UnboundedReceiver<Bytes>,
        delivered: &UnboundedSender<Bytes>,
    ) {
        let mut messages = Vec::new();
        while sent.recv_many(&mut messages, usize::MAX).await > 0 {
            // The daemon's own tasks write the rest, so a pause holds that back.
            while from.is_paused() && !from.is_dead() && !socket.is_written.load(Ordering::Relaxed)
            {
                sleep(HANDSHAKE_POLL).await;
            }
            if socket.is_written.swap(false, Ordering::Relaxed) {
                messages.extend(std::iter::from_fn(|| sent.try_recv().ok()));
            } else if from.is_dead() {
                return;
            }
            self.travel(from.id, to).await;
            if messages.iter().any(|message| message.len() > Link::MESSAGE_BYTES_MAX) {
                return tracing::error!("closing a link whose message is too long");
            }
            // A sender has room for more once its buffer is freed, whatever the receiver keeps.
            messages.drain(..).for_each(|sent| _ = delivered.send(Bytes::copy_from_slice(&sent)));
        }
    }
}

impl Port {
    /// Makes a round trip to the port at `address`, which answers once it `is_ready`.
    async fn reach(
        &self,
        address: &str,
        is_ready: fn(&Self) -> bool,
    ) -> Result<Arc<Self>, DialError> {
        let switch = &self.switch;
        let callee = switch.state.lock().ports[address].clone();
        let ends = [self.process.id, callee.process.id];
        if switch.has_cut(CutKind::Refusing, ends) || switch.misleads(ends) {
            sleep(switch.dice.millis(0, switch.delay_max_ms)).await;
            return Err(DialError::Refused);
        }
        switch.travel(ends[0], ends[1]).await;
        while !is_ready(&callee) && !callee.process.is_dead() {
            sleep(HANDSHAKE_POLL).await;
        }
        switch.travel(ends[1], ends[0]).await;
        if callee.process.is_dead() { Err(DialError::Refused) } else { Ok(callee) }
    }

    fn backlog(&self, channel: Channel) -> &Backlog {
        match channel {
            Channel::Control => &self.control,
            Channel::Bulk => &self.bulk,
        }
    }

    fn can_shake_hands(&self) -> bool {
        self.has_secret.load(Ordering::Relaxed) && !self.process.is_paused()
    }
}

#[async_trait]
impl Network for Port {
    fn address(&self) -> String {
        self.address.clone()
    }

    fn trust(&self, _: &Secret) {
        self.has_secret.store(true, Ordering::Relaxed);
    }

    async fn dial(&self, address: &str, channel: Channel) -> Result<Link, DialError> {
        let (switch, callee) = (&self.switch, self.reach(address, Port::can_shake_hands).await?);
        let (ours, theirs) = switch.connect(&self.process, &callee.process);
        let _ = callee.backlog(channel).0.send(theirs);
        Ok(ours)
    }

    async fn knock(&self, address: &str) -> Result<(), DialError> {
        self.reach(address, |_| true).await.map(drop)
    }

    fn namespace(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(machine_of(&self.address))
    }

    fn has_died(&self, address: &str) -> bool {
        let peer = self.switch.state.lock().ports[address].process.clone();
        machine_of(address) == machine_of(&self.address)
            && (peer.is_dead() || self.switch.misleads([self.process.id, peer.id]))
    }

    async fn accept(&self, channel: Channel) -> Link {
        self.backlog(channel).1.lock().await.recv().await.expect("the port holds the sender")
    }
}
