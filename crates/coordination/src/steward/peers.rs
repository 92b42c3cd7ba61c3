//! Every writer that the steward lists.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use tarn_format::{Seat, WriterId};
use tarn_host::Moment;

use super::peer::{Demand, Peer, Standing};
use crate::election::Succession;
use crate::message::{Message, Roster, ToMount};
use crate::timing;

pub(super) struct Peers {
    by_writer: BTreeMap<WriterId, Peer>,
    by_seat: BTreeMap<Seat, WriterId>,
    /// The mount in this process, whose lane stores what is on offer.
    pub(super) host: Option<WriterId>,
    /// As in [`Roster`].
    pub(super) revivable: Vec<WriterId>,
    /// When a quorum check last found that enough mounts hear this steward.
    pub(super) supported_at: Moment,
    /// When all deferred messages were last sent.
    flushed_at: Moment,
}

impl Peers {
    pub(super) fn new(host: Option<WriterId>) -> Self {
        Self {
            by_writer: BTreeMap::new(),
            by_seat: BTreeMap::new(),
            host,
            revivable: Vec::new(),
            supported_at: Moment::default(),
            flushed_at: Moment::default(),
        }
    }

    pub(super) fn insert(&mut self, peer: Peer) {
        self.by_seat.insert(peer.record.seat, peer.record.writer);
        self.by_writer.insert(peer.record.writer, peer);
    }

    pub(super) fn remove(&mut self, writer: WriterId) {
        self.by_writer.remove(&writer).map(|peer| self.by_seat.remove(&peer.record.seat));
    }

    pub(super) fn get(&self, writer: WriterId) -> Option<&Peer> {
        self.by_writer.get(&writer)
    }

    pub(super) fn get_mut(&mut self, writer: WriterId) -> Option<&mut Peer> {
        self.by_writer.get_mut(&writer)
    }

    pub(super) fn in_seat(&mut self, seat: Seat) -> &mut Peer {
        let peer = self.by_seat.get(&seat).and_then(|writer| self.by_writer.get_mut(writer));
        peer.expect("only listed writers hold leases")
    }

    pub(super) fn len(&self) -> usize {
        self.by_writer.len()
    }

    /// From the oldest to the newest.
    pub(super) fn iter(&self) -> impl DoubleEndedIterator<Item = &Peer> + Clone {
        self.by_writer.values()
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.by_writer.values_mut()
    }

    pub(super) fn writers(&self) -> Vec<WriterId> {
        self.by_writer.keys().copied().collect()
    }

    pub(super) fn is_host(&self, writer: WriterId) -> bool {
        self.host == Some(writer)
    }

    /// The mounts, other than the steward's own, that hold something or have asked to resume.
    pub(super) fn others(&self) -> impl Iterator<Item = &Peer> {
        self.iter().filter(|peer| {
            !self.is_host(peer.record.writer)
                && (!peer.holds_nothing() || peer.resumption.is_some())
        })
    }

    /// The mounts that could replace the steward. A silent predecessor that has not joined yet is
    /// not one of them.
    pub(super) fn rivals(&self, succession: Succession) -> impl Iterator<Item = &Peer> {
        self.others().filter(move |peer| {
            let is_predecessor = succession == Succession::Silence(peer.record.writer);
            peer.is_live()
                && peer.may_store
                && peer.in_arrears_since.is_none()
                && !peer.is_stuck
                && !self.is_written_off(peer)
                && (peer.accounted_for || !is_predecessor)
        })
    }

    /// Whether `peer` has long been silent while the rest were not, and so says nothing more about this steward's links.
    /// Machines that have vanished stay listed for a write lease, and could soon outnumber the living.
    pub(super) fn is_written_off(&self, peer: &Peer) -> bool {
        self.supported_at - peer.heard_at > timing::LINGER
    }

    /// Once one stuck mount is holding something up, all the stuck get their grace together. Each would
    /// otherwise be found out only when its turn came for the same lease.
    pub(super) fn question_the_stuck(&mut self, now: Moment) {
        if self.iter().any(|peer| peer.is_stuck && !peer.demands.is_empty()) {
            let stuck = self.iter_mut().filter(|peer| peer.is_stuck);
            stuck.for_each(|peer| peer.demand(Demand::SignOfLife, now));
        }
    }

    pub(super) fn crashed(&self) -> Vec<WriterId> {
        self.iter().filter(|peer| peer.has_crashed()).map(|peer| peer.record.writer).collect()
    }

    pub(super) fn roster(&self, has_strays: bool) -> Roster {
        let counted = self.iter().filter(|peer| !peer.holds_nothing());
        let suspended = self.iter().filter(|peer| peer.standing == Standing::Suspended);
        Roster {
            crashed: self.crashed(),
            suspended: suspended.map(|peer| peer.record.writer).collect(),
            steward: self.host.unwrap_or_default(),
            members: counted
                .map(|peer| (peer.record.writer, peer.record.address.clone()))
                .collect(),
            has_strays,
            revivable: self.revivable.clone(),
        }
    }

    pub(super) fn broadcast(&mut self, message: &ToMount) {
        let encoded = message.encode();
        self.iter_mut().for_each(|peer| peer.send_encoded(encoded.clone()));
    }

    /// Only watchers wait for deferred messages. They hear of a lone change at once, and of a stream
    /// of changes at intervals.
    pub(super) fn flush_deferred(&mut self, now: Moment) {
        if now - self.flushed_at >= timing::DEFERRAL {
            for outgoing in self.by_writer.values_mut().filter_map(Peer::outgoing) {
                if outgoing.flush() {
                    self.flushed_at = now;
                }
            }
        }
    }
}

impl Index<WriterId> for Peers {
    type Output = Peer;

    fn index(&self, writer: WriterId) -> &Peer {
        self.get(writer).expect("only listed writers are spoken of")
    }
}

impl IndexMut<WriterId> for Peers {
    fn index_mut(&mut self, writer: WriterId) -> &mut Peer {
        self.get_mut(writer).expect("only listed writers are spoken of")
    }
}
