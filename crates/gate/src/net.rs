//! The run's network: a namespace with no way out but the keeper's relays.
//!
//! Every address is local inside, so the keeper can play any peer. It learns what members mean to do
//! from their [`calls`] and their [`packets`], and does the same outside once the gate has been passed.
//! Whatever it does not relay goes nowhere. journal/run-network.md has the alternatives.

mod binder;
mod call;
mod calls;
mod census;
mod datagrams;
mod device;
mod filter;
mod inbound;
mod kept;
mod maker;
mod namespace;
mod netlink;
mod outbound;
mod owners;
mod packets;
mod policy;
mod reservations;
mod roster;
mod sides;
mod sockets;
mod unix;

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustix::thread::{CapabilitySet, capabilities};

use crate::gate::Gate;
pub use crate::user::User;
use call::Origin;
use calls::Supervisor;
pub(crate) use calls::{Entrance, hides_landlock_rules};
use census::Closings;
use datagrams::Datagrams;
use inbound::Inbound;
use kept::KeptSockets;
pub(crate) use maker::Maker;
use outbound::Outbound;
use packets::{Packet, TAP_PACKETS, Tap};
use sides::Sides;
use unix::UnixSockets;

/// However many sockets close, the namespace is searched for unused ports no more often than this.
const PRUNING_PAUSE: Duration = Duration::from_millis(20);

/// What a run's network may do.
pub struct NetworkOptions {
    /// The paths of Unix sockets outside the run that members may use, unheld.
    pub exempt_sockets: Vec<PathBuf>,
    /// The user that the command starts as, if not the keeper's.
    pub user: Option<User>,
    /// Told of each Unix socket outside the run that a member is refused, once.
    pub on_refusal: Box<dyn Fn(&Path) + Send + Sync>,
}

/// A run's network. Its members must all stay descendants of the process that has started them.
pub struct Network {
    supervisor: Arc<Supervisor>,
    entrance: Arc<Entrance>,
}

impl Network {
    /// Makes the namespace, and serves it on the current runtime.
    pub async fn start(gate: Gate, options: NetworkOptions) -> io::Result<Network> {
        let needed = CapabilitySet::SYS_ADMIN
            | CapabilitySet::SYS_PTRACE
            | CapabilitySet::NET_ADMIN
            | CapabilitySet::NET_RAW;
        if let Some((name, _)) = (needed - capabilities(None)?.effective).iter_names().next() {
            let reason = format!("holding the network takes the capability CAP_{name}");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
        }
        let sides = Arc::new(Sides::new(gate, options.user)?);
        // A member that finds a free port by binding it, and closes it, may then name it to an outsider.
        let (before, after) = (Arc::downgrade(&sides), Arc::downgrade(&sides));
        sides.gate.around_each_barrier(
            move || _ = before.upgrade().map(|it| it.reservations.mark_unused(&it.census)),
            move || _ = after.upgrade().map(|it| it.reservations.free_marked()),
        );
        let outbound = Arc::new(Outbound::new(sides.clone()));
        let supervisor = Arc::new(Supervisor {
            inbound: Inbound::new(sides.clone(), outbound.clone()),
            outbound,
            datagrams: Datagrams::new(sides.clone()),
            unix: UnixSockets::new(sides.clone(), options.exempt_sockets, options.on_refusal),
            kept: Arc::new(KeptSockets::new(sides.clone())),
            confinement: Default::default(),
            sides,
        });
        tokio::spawn(supervisor.kept.clone().watch());
        tokio::spawn(prune(supervisor.clone(), Closings::new(&supervisor.sides.namespace)?));
        for tap in &supervisor.sides.packets.taps {
            tokio::spawn(carry_packets(supervisor.clone(), tap.clone()));
        }
        Ok(Network {
            entrance: Arc::new(Entrance::new(supervisor.clone(), None, Origin::First)?),
            supervisor,
        })
    }

    /// A step for `pre_exec` that makes the child a member. It must come before the child gives up
    /// its privileges, and children must take it one at a time. It fails with `EBUSY` inside another run.
    pub fn entrance(&self) -> impl Fn() -> io::Result<()> + Send + Sync + use<> {
        let entrance = self.entrance.clone();
        move || entrance.enter()
    }

    /// The parts of an [`Entrance`] for another `process`, which is a keeper of members until it closes them.
    pub(crate) fn guest_entrance(
        &self,
        process: i32,
        another_user: Option<u32>,
        maker: Option<Maker>,
    ) -> io::Result<[OwnedFd; 2]> {
        let may_have_path_rules = calls::may_bring_path_rules(process);
        let origin = Origin::Guest { may_have_path_rules, maker: maker.map(Arc::new) };
        Entrance::new(self.supervisor.clone(), another_user, origin).map(Entrance::into_parts)
    }

    /// Makes these sockets exempt too, until the result is dropped.
    pub(crate) fn exempt(&self, sockets: Vec<PathBuf>) -> impl Sized + use<> {
        self.supervisor.unix.guests_exempt.add(sockets)
    }

    /// Waits until members' datagrams have left, and the ports and paths that they have closed are closed outside too.
    pub(crate) async fn free_ports(&self) {
        let Supervisor { sides, inbound, datagrams, kept, .. } = &*self.supervisor;
        for tap in &sides.packets.taps {
            // Other members may go on sending.
            _ = (0..TAP_PACKETS)
                .try_for_each(|_| tap.take(|packet| carry(&self.supervisor, packet)));
        }
        _ = tokio::join!(
            sides.pass(),
            inbound.prune(None),
            datagrams.prune(None),
            kept.prune(None)
        );
    }

    /// Waits until all that members have sent has left, and frees their ports. Call it once the last has ended.
    /// It does not wait for a peer that has stopped reading.
    pub async fn drain(&self) {
        tokio::join!(biased; self.free_ports(), self.supervisor.sides.ending.after_members());
    }

    /// The same for what members have sent by now, though they may go on.
    pub async fn flush(&self) {
        self.supervisor.sides.ending.after_command().await;
    }

    /// Whether either has left bytes for such a peer.
    pub fn has_stalled_peers(&self) -> bool {
        self.supervisor.sides.ending.has_stalled_peers()
    }

    /// Whether the keeper's death would cut short such a stream that a member has finished.
    pub fn holds_a_finished_stream(&self) -> bool {
        self.supervisor.sides.ending.holds_a_finished_stream()
    }

    /// Waits until those peers have taken the rest, or have gone.
    pub async fn outlast_stalled_peers(&self) {
        self.supervisor.sides.ending.outlast_stalled_peers().await;
    }
}

async fn carry_packets(supervisor: Arc<Supervisor>, tap: Arc<Tap>) {
    while tap.next(|packet| carry(&supervisor, packet)).await.is_ok() {}
}

fn carry(supervisor: &Arc<Supervisor>, packet: Packet) {
    match packet {
        // Like any router, the keeper drops what it cannot carry.
        Packet::Datagram(flow, payload) => _ = supervisor.datagrams.send(flow, payload),
        Packet::Syn(flow, syn) => {
            if supervisor.outbound.hold(flow, syn) {
                let supervisor = supervisor.clone();
                tokio::spawn(async move {
                    // The twin of a listener that has just closed must not answer for it.
                    _ = supervisor.inbound.prune(Some(flow.to.port())).await;
                    supervisor.outbound.connect(flow).await;
                });
            }
        }
    }
}

async fn prune(supervisor: Arc<Supervisor>, closings: Closings) {
    loop {
        tokio::select! {
            () = closings.next() => {}
            () = supervisor.datagrams.opened() => {}
        }
        _ = tokio::join!(supervisor.inbound.prune(None), supervisor.datagrams.prune(None));
        tokio::time::sleep(PRUNING_PAUSE).await;
    }
}
