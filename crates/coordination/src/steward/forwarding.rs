//! Passing on the second copies of the mounts that share the steward's machine.
//!
//! That machine's end would take such a change together with its copy. So while a writer is on another, the steward
//! forwards each copy to its deputy there, after the offers on which that may depend, and answers the maker only when the deputy has.

use tarn_format::{LooseBatch, WriterId};
use tarn_host::{Moment, machine_of};

use super::Steward;
use super::offers::Dependencies;
use super::peer::Demand;
use crate::message::{Keep, ToMount};
use crate::timing;

impl Steward {
    /// Decides whose copies are forwarded. A deputy that `is_new` has none of them.
    pub(super) fn advance_forwarding(&mut self, is_new: bool) {
        if is_new {
            self.forwarded_offers = Dependencies::default();
        }
        let deputy = self.deputy_writer();
        let exposed = self.own_machine().filter(|_| self.has_distant_writer());
        let (mut changes, mut is_late) = (Vec::new(), false);
        for peer in self.peers.others() {
            let Some(link) = &peer.link else { continue };
            let is_exposed = exposed == Some(machine_of(&peer.record.address));
            if is_exposed != link.receipts.are_forwarded() || is_exposed && is_new {
                changes.push((peer.record.writer, is_exposed));
            } else if let Some((_, since)) = link.owed_receipt {
                is_late |= self.now - since > timing::MOMENT;
            }
        }
        if let Some(deputy) = deputy.filter(|_| is_late) {
            self.peers[deputy].demand(Demand::SignOfLife, self.now);
        }
        for (writer, is_exposed) in changes {
            let peer = &mut self.peers[writer];
            let link = peer.link.as_mut().expect("just seen");
            link.receipts.set_forwarded(is_exposed);
            let receipt = link.owed_receipt.take().map(|(ticket, _)| ticket);
            if is_exposed {
                let batches = peer.kept.iter().map(|(_, loose)| loose.clone()).collect();
                self.forward(writer, Keep { batches, receipt });
            } else if let Some(ticket) = receipt.filter(|_| self.is_keeping) {
                link.outgoing.answer(&ToMount::Kept(ticket));
            }
        }
    }

    /// If the deputy has just gone, the next review sends its successor all of this.
    pub(super) fn forward(&mut self, maker: WriterId, Keep { batches, receipt }: Keep) {
        let Some(link) = &mut self.peers[maker].link else { return };
        let since = |owed: Option<(u64, Moment)>| owed.map_or(self.now, |(_, since)| since);
        link.owed_receipt = receipt.map(|it| (it, since(link.owed_receipt))).or(link.owed_receipt);
        let (link, deputy) = (link.number, self.deputy_writer());
        let Some(outgoing) = deputy.and_then(|deputy| self.peers[deputy].outgoing()) else {
            return;
        };
        let offers = self.offers.all_for(&mut self.forwarded_offers).into_iter().cloned();
        let batches = Vec::<LooseBatch>::from_iter(offers.chain(batches));
        if !batches.is_empty() || receipt.is_some() {
            outgoing.answer(&ToMount::KeepFor { link, keep: Keep { batches, receipt } });
        }
    }

    /// Passes on the answer of `deputy` to the maker that is on `link`.
    pub(super) fn handle_kept_for(&mut self, deputy: WriterId, link: u64, ticket: u64) {
        if !self.is_deputy(&self.peers[deputy]) {
            return;
        }
        let mut links = self.peers.iter_mut().filter_map(|peer| peer.link.as_mut());
        if let Some(link) = links.find(|it| it.number == link) {
            let still_owed = link.owed_receipt.filter(|(owed, _)| *owed > ticket);
            link.owed_receipt = still_owed.map(|(owed, _)| (owed, self.now));
            link.outgoing.answer(&ToMount::Kept(ticket));
        }
    }

    fn deputy_writer(&self) -> Option<WriterId> {
        self.peers.iter().find(|peer| self.is_deputy(peer)).map(|peer| peer.record.writer)
    }
}
