//! The batches that mounts have handed over before they are durable, and who must carry which.

use super::copies::NOBODY;
use super::{Standing, Steward};
use crate::environment::Environment;
use crate::history::{BatchId, Batches};
use crate::network::ToMount;
use crate::{Key, MountId, Rule};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Offer {
    pub(crate) batch: BatchId,
    /// Itself included. This is the steward's reckoning, which the checks compare with the truth.
    depends_on: Batches,
}

/// One mount's part in the offers. It is lost with the link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Dependencies {
    /// What its next batch may depend on.
    depends_on: Batches,
    sent: Batches,
}

impl Steward {
    pub(crate) fn offered(&self) -> Batches {
        self.offers.iter().map(|offer| offer.batch).collect()
    }

    pub(super) fn take_offers(&mut self, env: &Environment, origin: MountId, batches: Batches) {
        if let Some(recovery) = self.recovery.as_mut().filter(|_| env.obeys(Rule::SetOffersAside)) {
            // A mount may join a deposed steward again and again.
            let is_news = !batches.is_empty() && !recovery.offers.contains(&(origin, batches));
            return recovery.offers.extend(is_news.then_some((origin, batches)));
        }
        let listed = self.listed(env);
        let news = match env.obeys(Rule::IgnoreOffersOfUnlisted) {
            true => (batches & listed) - self.published.batches,
            false => batches - (self.published.batches & listed),
        };
        let mut dependencies = match origin {
            NOBODY => Dependencies::default(),
            _ => self.peer(origin).dependencies,
        };
        news.iter().for_each(|batch| self.take_offer(env, &mut dependencies, batch));
        if origin != NOBODY {
            let peer = self.peer(origin);
            peer.dependencies = dependencies;
            peer.kept -= batches;
        }
    }

    fn take_offer(&mut self, env: &Environment, dependencies: &mut Dependencies, batch: BatchId) {
        let is_known = self.offered().contains(batch);
        if is_known && !env.obeys(Rule::DependOnKnownOffers) {
            return;
        }
        let itself = Batches::only(batch);
        let depends_on = dependencies.depends_on | itself;
        dependencies.sent |= itself;
        if env.obeys(Rule::DependOnEarlierOffers) {
            dependencies.depends_on = depends_on;
        }
        if !is_known || !env.obeys(Rule::KeepPlaceOfKnownOffers) {
            self.offers.retain(|offer| offer.batch != batch);
            self.offers.push(Offer { batch, depends_on });
            self.last_writes[env.history.batch(batch).key] = Some(batch);
        }
    }

    /// The code leaves durable batches in its frontiers, where they have no effect.
    pub(super) fn forget_offers(&mut self, durable: Batches) {
        self.offers.retain(|offer| !durable.contains(offer.batch));
        self.last_writes = self.last_writes.map(|last| last.filter(|id| !durable.contains(*id)));
        self.offers.iter_mut().for_each(|offer| offer.depends_on -= durable);
        for peer in self.peers.iter_mut().flatten() {
            peer.dependencies.depends_on -= durable;
            peer.dependencies.sent -= durable;
            peer.kept -= durable;
        }
    }

    /// Sends what `to` must have before it may use `key`: the last offer to write that, and
    /// whatever that offer depends on. Other offers stay behind, however much earlier they are.
    pub(super) fn carry_for(&mut self, env: &mut Environment, to: MountId, key: Key) {
        let last = self.offers.iter().find(|offer| Some(offer.batch) == self.last_writes[key]);
        if let Some(&Offer { depends_on, .. }) = last {
            if env.obeys(Rule::DependOnGrantedOffers) {
                self.peer(to).dependencies.depends_on |= depends_on;
            }
            self.carry(env, to, depends_on);
        }
    }

    /// Sends whichever of `wanted` `to` does not have, in the order in which they arrived.
    pub(super) fn carry(&mut self, env: &mut Environment, to: MountId, wanted: Batches) {
        if !self.is(to, Standing::Present) {
            return;
        }
        let dependencies = &mut self.peer(to).dependencies;
        let unsent = wanted - dependencies.sent;
        dependencies.sent |= unsent;
        for offer in self.offers.iter().filter(|offer| unsent.contains(offer.batch)) {
            self.tell(env, to, ToMount::Carry(offer.batch));
        }
    }
}
