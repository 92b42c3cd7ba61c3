//! The connections between the mounts of a volume.

use std::fmt::Debug;
use std::sync::Weak;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::mpsc;

use crate::HostRef;

/// The key that a volume's mounts prove to each other. It is stored in the volume.
pub type Secret = [u8; 32];

/// What a connection is for. Bulk data never delays a lease, because it has its own connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// Leases, commits and heartbeats.
    Control,
    /// Cached bytes, fetched from a peer instead of the store.
    Bulk,
}

/// An authenticated connection that delivers whole messages in order, until it breaks.
///
/// Dropping `outgoing` closes it, once what was sent has been written out.
#[derive(Debug)]
pub struct Link {
    /// Messages to the peer. The protocols above bound how much they queue.
    pub outgoing: mpsc::UnboundedSender<Bytes>,
    /// Messages from the peer. Ends when the connection does.
    pub incoming: mpsc::UnboundedReceiver<Bytes>,
    /// A quicker way to send, if the connection leaves this process.
    pub outlet: Option<Weak<dyn Outlet>>,
    /// Runs tasks beside the one that reads the socket, which then wakes no other thread for them.
    pub host: Option<HostRef>,
}

/// Sends on the caller's own thread. What is in a socket is delivered even if this process is then stopped.
pub trait Outlet: Debug + Send + Sync {
    /// Sends `message` after all that is queued. Returns whether it is all in the socket. If not, the rest follows.
    fn send_now(&self, message: Bytes) -> bool;

    /// The same, but the machine may keep it until another kind of send, or for 200 ms, so that several share a packet.
    fn send_grouped(&self, message: Bytes) -> bool {
        self.send_now(message)
    }
}

impl Link {
    /// The largest message that a link carries.
    pub const MESSAGE_BYTES_MAX: usize = 64 << 20;

    /// Two ends of a connection inside one process.
    pub fn pair() -> (Self, Self) {
        let (to_right, from_left) = mpsc::unbounded_channel();
        let (to_left, from_right) = mpsc::unbounded_channel();
        (
            Self { outgoing: to_right, incoming: from_right, outlet: None, host: None },
            Self { outgoing: to_left, incoming: from_left, outlet: None, host: None },
        )
    }
}

/// Why a peer could not be reached.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DialError {
    /// The machine answered, and no mount of this volume listens there: the peer is gone.
    Refused,
    /// Anything else. The peer may be alive.
    Unreachable(String),
}

/// One mount's endpoint on the network that joins the mounts of a volume.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// The address at which other mounts reach this one. It can change.
    fn address(&self) -> String;

    /// Supplies the volume's secret. Until then connections wait, in both directions.
    fn trust(&self, secret: &Secret);

    /// Connects to a peer. It may never return, so callers set a deadline.
    async fn dial(&self, address: &str, channel: Channel) -> Result<Link, DialError>;

    /// Finds out whether the peer's machine takes a connection for it, as it does even while the peer's
    /// process is stopped. It may never return.
    async fn knock(&self, address: &str) -> Result<(), DialError> {
        self.dial(address, Channel::Control).await.map(drop)
    }

    /// A digest of the kernel's boot and the network namespace. Two machines may advertise one host.
    fn namespace(&self) -> u64 {
        0
    }

    /// Whether the process at `address` has ended, provided that it had this [`Self::namespace`]. A refusal cannot show
    /// that, since a firewall or a wrong address refuses too.
    fn has_died(&self, _address: &str) -> bool {
        false
    }

    /// Where a steward should run, if not among the other tasks.
    fn stewards_host(&self) -> Option<HostRef> {
        None
    }

    /// Gives that host and the control links that have been accepted threads of their own, or takes those back.
    fn set_busy(&self, _is_busy: bool) {}

    /// Waits for the next peer that dials `channel`. Cancelling it loses no connection.
    async fn accept(&self, channel: Channel) -> Link;
}

/// An address without its port.
pub fn machine_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(machine, _)| machine)
}
