//! All that mounts and stewards act on besides their own state.

use smallvec::SmallVec;

use crate::history::{BatchId, Batches, History, Image};
use crate::network::{Link, ToSteward};
use crate::store::{Slot, Store};
use crate::{MOUNTS_MAX, MountId, Rule};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Environment {
    pub(crate) store: Store,
    pub(crate) links: [Option<Link>; MOUNTS_MAX],
    pub(crate) history: History,
    /// The writers that some steward has told the others to ignore the locks of.
    pub(crate) locks_broken: [bool; MOUNTS_MAX],
    /// The mounts whose sentinels have said that they are dead.
    pub(crate) wills: [bool; MOUNTS_MAX],
    /// Whether sealed writers stay listed, and how far beyond its last segment a lane resumes.
    pub(crate) resumption_gap: Option<Slot>,
    pub(crate) removed_rule: Option<Rule>,
}

impl Environment {
    pub(crate) fn obeys(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Whether sealed mounts can come back, so that it matters what has returned.
    pub(crate) fn has_resumptions(&self) -> bool {
        self.resumption_gap.is_some()
    }

    pub(crate) fn tell_steward(&mut self, from: MountId, message: ToSteward) {
        if let Some(link) = self.links[from].as_mut().filter(|link| link.is_attended) {
            link.to_steward.push(message);
        }
    }

    /// Applies the batches that were found in several lanes, as a new steward does.
    pub(crate) fn recover(&self, image: &mut Image, found: Batches) {
        let mut order: SmallVec<[BatchId; 8]> = (found - image.batches).iter().collect();
        order.sort_by_key(|id| {
            let batch = self.history.batch(*id);
            (self.obeys(Rule::RecoverInStampOrder).then_some(batch.stamp), batch.writer)
        });
        order.into_iter().for_each(|id| self.history.apply(image, id));
    }
}
