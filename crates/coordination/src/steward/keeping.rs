//! Keeping the mounts' second copies, and choosing the deputy that keeps those of the steward's own mount ([the rule](crate::keeper)).
//!
//! A maker nearly always stores its batches itself, so a copy costs only memory. It becomes an offer if the maker is slow
//! to, or may be lost, or this steward is about to go.

use tarn_format::{LooseBatch, WriterId};
use tarn_host::machine_of;

use super::Steward;
use super::job::Event;
use super::offers::Dependencies;
use super::peer::{Demand, Peer, Standing};
use crate::keeper::Keeper;
use crate::message::{Keep, ToMount, ToSteward};
use crate::timing;

impl Steward {
    pub(super) fn handle_keep(&mut self, writer: WriterId, Keep { batches, mut receipt }: Keep) {
        if self.peers[writer].link.as_ref().is_some_and(|link| link.receipts.are_forwarded()) {
            self.forward(writer, Keep { batches: batches.clone(), receipt: receipt.take() });
        }
        let peer = &mut self.peers[writer];
        peer.kept.extend(batches.into_iter().map(|loose| (self.now, loose)));
        peer.link.iter().for_each(|link| link.receipts.note_taken_in());
        if let Some((ticket, outgoing)) = receipt.filter(|_| self.is_keeping).zip(peer.outgoing()) {
            outgoing.answer(&ToMount::Kept(ticket));
        }
    }

    /// Passes on a deputy's answer. A former deputy's says nothing of how far the present one has got.
    pub(super) fn handle_kept(&mut self, deputy: WriterId, ticket: u64) {
        if self.is_deputy(&self.peers[deputy]) {
            self.tell_host(&ToMount::Kept(ticket));
        }
    }

    pub(super) fn is_deputy(&self, peer: &Peer) -> bool {
        self.copy_links.first().is_some_and(|link| peer.is_on_link(*link))
    }

    pub(super) fn forget_published_copies(&mut self) {
        for peer in self.peers.iter_mut() {
            while peer.kept.pop_front_if(|(_, it)| self.ledger.is_published(it.batch.id)).is_some()
            {
            }
        }
    }

    pub(super) fn has_unstored(&self) -> bool {
        let mut copies = self.peers.iter().flat_map(|peer| &peer.kept);
        !self.offers.is_empty() || copies.any(|(_, it)| !self.ledger.is_published(it.batch.id))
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

    /// The deputy stays unless another is fitter, since a new one must be sent all that is not durable. Returns whether it is new.
    pub(super) fn appoint_deputy(&mut self) -> bool {
        if self.own_machine().is_none() {
            return false;
        }
        let needs_distant = self.has_distant_writer();
        let live = || self.peers.others().filter(|peer| peer.is_live());
        let is_lone = !live().any(|peer| peer.may_store);
        let present = live().filter(|it| it.standing == Standing::Present);
        let candidates = present.filter(|peer| match needs_distant {
            true => self.is_distant_writer(peer),
            false => peer.may_store || is_lone,
        });
        let mut chosen = Vec::from_iter(candidates.filter_map(|it| Some((it, it.link.as_ref()?))));
        chosen.sort_by_cached_key(|(peer, _)| {
            // Under load any keeper is late now and then, and a new one must first catch up with every batch.
            let is_suspect = |since| !self.is_busy() || self.now - since > timing::EXCHANGE;
            let is_late = peer.is_stuck
                || peer.is_silent(self.now)
                || peer.demands.get(&Demand::SignOfLife).copied().is_some_and(is_suspect);
            (is_late, !self.is_deputy(peer))
        });
        chosen.truncate(1);
        let keeper = match chosen.first() {
            Some((peer, link)) => Keeper::At {
                writer: peer.record.writer,
                link: link.outgoing.downgrade(),
                number: self.appointments + 1,
            },
            None if live().next().is_some() => Keeper::Missing,
            None => Keeper::Needless,
        };
        let links = Vec::from_iter(chosen.iter().map(|(_, link)| link.number));
        let mut deputy = self.deputy.lock();
        let is_new = links != self.copy_links
            || std::mem::discriminant(&keeper) != std::mem::discriminant(&deputy);
        if is_new {
            (*deputy, self.copy_links) = (keeper, links);
            self.appointments += 1;
            drop(deputy);
            self.tell_host(&ToMount::NewKeeper);
        }
        is_new
    }

    pub(super) fn own_machine(&self) -> Option<&str> {
        Some(machine_of(&self.peers.get(self.peers.host?)?.record.address))
    }

    /// Whether a mount could go on without all those of the steward's machine.
    pub(super) fn has_distant_writer(&self) -> bool {
        self.peers.others().any(|peer| self.is_distant_writer(peer))
    }

    fn is_distant_writer(&self, peer: &Peer) -> bool {
        peer.is_live()
            && peer.may_store
            && Some(machine_of(&peer.record.address)) != self.own_machine()
    }

    /// Every copy and offer that it has, for its mount's heir.
    pub(super) fn copies(&self) -> Vec<LooseBatch> {
        let kept = self.peers.iter().flat_map(|peer| &peer.kept).map(|(_, loose)| loose);
        let offers = self.offers.all_for(&mut Dependencies::default());
        let all = offers.into_iter().chain(kept);
        all.filter(|loose| !self.ledger.is_published(loose.batch.id)).cloned().collect()
    }

    fn tell_host(&mut self, message: &ToMount) {
        if let Some(host) = self.peers.host.and_then(|host| self.peers.get_mut(host)) {
            host.send(message);
        }
    }
}

impl Event {
    pub(super) fn is_about_copies(&self) -> bool {
        use ToSteward::{Keep, Kept, KeptFor, Previews};
        let Self::Heard { message: Some(message), .. } = self else { return false };
        matches!(message, Keep(_) | Kept(_) | KeptFor { .. } | Previews(_))
    }

    /// Whether it can make nothing urgent but a lease or a round.
    pub(super) fn is_routine(&self) -> bool {
        use ToSteward::{Acquire, Announce, Heartbeat, Heeded, Offer, Open, Release, Stored};
        let Self::Heard { message: Some(message), .. } = self else { return false };
        self.is_about_copies()
            || matches!(message, Acquire { .. } | Release { .. } | Offer(_) | Stored(_))
            || matches!(message, Announce { .. } | Heeded { .. } | Open { .. } | Heartbeat(_))
            || matches!(message, ToSteward::SoFar { .. })
    }
}
