//! Every writer that the steward lists.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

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
    /// The last stretch of time in which messages from other mounts kept arriving, so that this steward was not cut off.
    pub(super) heard_throughout: Range<Moment>,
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
            heard_throughout: Range::default(),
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

    /// How much longer than usual every wait is, since the mounts are short of processor time. That takes the steward's own and most
    /// of them all. Otherwise the healthy ones do better to replace this steward, or to go on without the rest.
    pub(super) fn allowance(&self) -> Duration {
        let asked = |peer: &Peer| peer.heartbeat.and_then(|(it, _)| it.allowance_ms);
        let host = self.host.and_then(|host| self.get(host));
        let Some(own) = host.and_then(asked) else { return Duration::ZERO };
        let others = self.others().filter(|peer| peer.is_live()).map(asked);
        let mut all = Vec::from_iter(others.map(Option::unwrap_or_default).chain([own]));
        all.sort_unstable();
        Duration::from_millis(all[(all.len() - 1) / 2].into()).min(timing::ALLOWANCE_MAX)
    }

    pub(super) fn note_heard(&mut self, now: Moment, writer: WriterId) {
        if !self.is_host(writer) {
            let Range { start, end } = self.heard_throughout;
            self.heard_throughout = if now - end > timing::EXCHANGE { now } else { start }..now;
        }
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
        let sealed = counted.clone().filter(|peer| !peer.is_live()).map(|peer| peer.record.writer);
        Roster {
            sealed: Some(Vec::from_iter(sealed)).filter(|it| !it.is_empty()),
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
