//! The steward as its mounts' keeper, and as heir to what its predecessor's deputy kept.

use super::Steward;
use crate::environment::Environment;
use crate::history::Batches;
use crate::network::ToMount;
use crate::{MOUNTS_MAX, MountId, Rule};

/// The origin of the offers that a deputy brings, which it has not applied.
pub(super) const NOBODY: MountId = MOUNTS_MAX;

impl Steward {
    pub(super) fn keep(&mut self, env: &mut Environment, writer: MountId, batches: Batches) {
        let mut news = batches - self.published.batches;
        if !env.obeys(Rule::KeepCopiesOfKnownOffers) {
            news -= self.offered();
        }
        self.peer(writer).kept |= news;
        self.tell(env, writer, ToMount::Kept(batches));
    }

    pub(crate) fn keeps_for(&self, writer: MountId) -> bool {
        self.peers[writer].is_some_and(|peer| !peer.kept.is_empty())
    }

    /// Its own mount then stores them.
    pub(crate) fn offer_kept(&mut self, env: &Environment, writer: MountId) {
        let kept = std::mem::take(&mut self.peer(writer).kept);
        self.take_offers(env, writer, kept);
    }

    /// What they depend on is known only while the link lasts.
    pub(super) fn let_go_of_kept(&mut self, env: &Environment, writer: MountId) {
        match env.obeys(Rule::OfferKeptWhenLinkEnds) {
            true => self.offer_kept(env, writer),
            false => self.peer(writer).kept = Batches::default(),
        }
    }

    pub(crate) fn send_to_deputy(&self, env: &mut Environment, deputy: MountId, batches: Batches) {
        self.tell(env, deputy, ToMount::Keep(batches));
    }
}
