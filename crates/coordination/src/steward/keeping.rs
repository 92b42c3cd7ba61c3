//! Keeping the mounts' second copies, and choosing the deputy that keeps those of the steward's own mount.
//!
//! A maker nearly always stores its batches itself, so a copy costs only memory. It becomes an offer if the maker is slow
//! to, or may be lost, or this steward is about to go.

use tarn_format::{LooseBatch, WriterId};
use tarn_host::machine_of;

use super::Steward;
use super::offers::Dependencies;
use super::peer::{Demand, Peer, Standing};
use crate::keeper::Keeper;
use crate::message::{Keep, ToMount};
use crate::timing;

impl Steward {
    pub(super) fn handle_keep(&mut self, writer: WriterId, Keep { batches, receipt }: Keep) {
        let peer = &mut self.peers[writer];
        peer.kept.extend(batches.into_iter().map(|loose| (self.now, loose)));
        if let Some((ticket, outgoing)) = receipt.zip(peer.outgoing()) {
            outgoing.answer(&ToMount::Kept(ticket));
        }
    }

    /// Passes on a deputy's answer. A former deputy's says nothing of how far the present one has got.
    pub(super) fn handle_kept(&mut self, deputy: WriterId, ticket: u64) {
        if self.deputy_link.is_some_and(|link| self.peers[deputy].is_on_link(link)) {
            self.tell_host(&ToMount::Kept(ticket));
        }
    }

    pub(super) fn forget_published_copies(&mut self) {
        for peer in self.peers.iter_mut() {
            while peer.kept.pop_front_if(|(_, it)| self.ledger.is_published(it.batch.id)).is_some()
            {
            }
        }
    }

    pub(super) fn offer_kept(&mut self, writer: WriterId) {
        let kept = Vec::from_iter(self.peers[writer].kept.drain(..).map(|(_, loose)| loose));
        self.take_offers(Some(writer), kept);
    }

    pub(super) fn offer_overdue_copies(&mut self) {
        let is_leaving = self.handover.has_successor();
        let is_overdue = |peer: &&Peer| {
            peer.kept
                .front()
                .is_some_and(|(since, _)| is_leaving || self.now - *since > timing::FLUSH)
        };
        let overdue =
            Vec::from_iter(self.peers.iter().filter(is_overdue).map(|it| it.record.writer));
        overdue.into_iter().for_each(|writer| self.offer_kept(writer));
    }

    /// Takes in batches that are not known to be durable, and that `origin` has made or carries. Those that a deputy has
    /// kept have no origin, since no mount that is here need have applied them.
    pub(super) fn take_offers(&mut self, origin: Option<WriterId>, offers: Vec<LooseBatch>) {
        if let Some(recovery) = &mut self.recovery {
            return recovery.offers.push((origin, offers));
        }
        let mut nobody = Dependencies::default();
        let origin = origin.map_or(&mut nobody, |writer| &mut self.peers[writer].dependencies);
        for loose in offers.into_iter().filter(|loose| !self.ledger.is_published(loose.batch.id)) {
            self.offers.insert(self.now, loose, origin);
        }
    }

    /// The deputy stays unless another is fitter, since a new one must be sent all that is not durable.
    pub(super) fn appoint_deputy(&mut self) {
        let Some(host) = self.peers.host.and_then(|host| self.peers.get(host)) else { return };
        let machine = machine_of(&host.record.address);
        let writers = || self.peers.others().filter(|peer| peer.is_live() && peer.may_store);
        let fittest = writers().filter(|it| it.standing == Standing::Present).min_by_key(|peer| {
            let is_late = peer.is_stuck
                || peer.is_silent(self.now)
                || peer.demands.contains_key(&Demand::SignOfLife);
            let is_deputy = self.deputy_link.is_some_and(|link| peer.is_on_link(link));
            (is_late, machine_of(&peer.record.address) == machine, !is_deputy)
        });
        let link = fittest.and_then(|peer| peer.link.as_ref());
        let keeper = match fittest.zip(link) {
            Some((peer, link)) => Keeper::At {
                writer: peer.record.writer,
                link: link.outgoing.downgrade(),
                number: link.number,
            },
            None if writers().next().is_some() => Keeper::Missing,
            None => Keeper::Needless,
        };
        let link = link.map(|link| link.number);
        let mut deputy = self.deputy.lock();
        if link != self.deputy_link
            || std::mem::discriminant(&keeper) != std::mem::discriminant(&deputy)
        {
            (*deputy, self.deputy_link) = (keeper, link);
            drop(deputy);
            self.tell_host(&ToMount::NewKeeper);
        }
    }

    fn tell_host(&mut self, message: &ToMount) {
        if let Some(host) = self.peers.host.and_then(|host| self.peers.get_mut(host)) {
            host.send(message);
        }
    }
}
