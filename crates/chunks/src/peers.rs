//! Fetching through other mounts, so that the store sends the same bytes once and not 25 times.
//!
//! Each stripe of each object has one mount responsible for it, which fetches it on behalf of the
//! others. Mounts may disagree on who that is: it costs bytes, and nothing else.

mod connection;
pub(crate) mod wire;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::{Epoch, ObjectId, WriterId};
use tarn_host::{HostRef, Network};

pub(crate) use connection::{Connection, NoAnswer};

use crate::Peer;
use crate::span::{STRIPE_SPANS, Stretch, digest};

pub(crate) struct Peers {
    host: HostRef,
    network: Arc<dyn Network>,
    roster: Mutex<Roster>,
}

#[derive(Default)]
struct Roster {
    me: WriterId,
    steward: WriterId,
    epoch: Option<Epoch>,
    addresses: BTreeMap<WriterId, String>,
    connections: BTreeMap<WriterId, Arc<Connection>>,
}

impl Peers {
    pub(crate) fn new(host: HostRef, network: Arc<dyn Network>) -> Self {
        Self { host, network, roster: Mutex::default() }
    }

    pub(crate) fn set_members(&self, me: WriterId, steward: WriterId, peers: Vec<Peer>) {
        let addresses: BTreeMap<_, _> =
            peers.into_iter().map(|peer| (peer.writer, peer.address)).collect();
        let mut roster = self.roster.lock();
        roster.connections.retain(|writer, _| addresses.contains_key(writer));
        (roster.me, roster.steward, roster.addresses) = (me, steward, addresses);
    }

    pub(crate) fn set_epoch(&self, epoch: Epoch) {
        self.roster.lock().epoch = Some(epoch);
    }

    pub(crate) fn is_alone(&self) -> bool {
        let roster = self.roster.lock();
        roster.addresses.keys().all(|writer| *writer == roster.me)
    }

    /// The connection to the mount responsible for `stretch`, unless that is this one.
    pub(crate) fn responsible_for(&self, stretch: Stretch) -> Option<Arc<Connection>> {
        let mut roster = self.roster.lock();
        let writer = roster.owner(stretch)?;
        self.connection_to(&mut roster, writer)
    }

    /// The connection to the other mount that stored `object`, if it has time for small requests.
    pub(crate) fn author_of(&self, object: ObjectId) -> Option<Arc<Connection>> {
        let mut roster = self.roster.lock();
        let writer = roster.author(object)?;
        self.connection_to(&mut roster, writer).filter(|author| author.is_at_ease())
    }

    fn connection_to(&self, roster: &mut Roster, writer: WriterId) -> Option<Arc<Connection>> {
        if writer == roster.me {
            return None;
        }
        if roster.connections.get(&writer).is_none_or(|known| known.is_worth_replacing()) {
            let address = roster.addresses[&writer].clone();
            let connection = Connection::open(&self.host, self.network.clone(), address);
            roster.connections.insert(writer, Arc::new(connection));
        }
        Some(roster.connections[&writer].clone())
    }
}

impl Roster {
    fn owner(&self, stretch: Stretch) -> Option<WriterId> {
        // Rendezvous hashing: a mount that comes or goes moves only its own share.
        let rank =
            |writer: &WriterId| digest((stretch.object, stretch.start / STRIPE_SPANS, writer));
        self.author(stretch.object).or_else(|| self.addresses.keys().copied().max_by_key(rank))
    }

    /// Whoever stored an object lately still has it. The steward needs the index anyway.
    fn author(&self, object: ObjectId) -> Option<WriterId> {
        let author = match object {
            ObjectId::Segment { writer, .. } | ObjectId::Pack { writer, .. } => Some(writer),
            ObjectId::Repack { epoch, .. } => (self.epoch == Some(epoch)).then_some(self.steward),
            ObjectId::Run { .. } | ObjectId::Hint { .. } => Some(self.steward),
            ObjectId::Archive { .. } => None,
        };
        author.filter(|writer| self.addresses.contains_key(writer))
    }
}
