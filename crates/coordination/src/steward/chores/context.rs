//! The other parts of the steward, as the chores see them.

use tarn_format::{Member, Millis};
use tarn_host::Moment;

use crate::steward::job::Actions;
use crate::steward::ledger::Ledger;
use crate::steward::offers::Offers;
use crate::steward::peers::Peers;
use crate::steward::renewal::Renewal;
use crate::timing;

/// About a second of the shared lane.
const HANDOVER_SLOTS_MAX: u64 = 40;

pub(in crate::steward) struct Context<'a> {
    pub now: Moment,
    pub clock: Millis,
    /// Since when the steward's own mount has been leaving.
    pub retiring_since: Option<Moment>,
    pub peers: &'a mut Peers,
    pub ledger: &'a mut Ledger,
    pub offers: &'a mut Offers,
    pub renewal: &'a mut Renewal,
    pub actions: &'a mut Actions,
}

impl Context<'_> {
    pub(in crate::steward) fn is_all_checkpointed(&self) -> bool {
        self.peers.iter().all(|peer| self.ledger.is_checkpointed(&peer.record))
    }

    /// Whether to checkpoint before handing over. Every mount waits while the successor is told of
    /// the uncheckpointed slots, so there should be few. But a checkpoint may fail or be outrun, so a
    /// handover waits for one only for a while.
    pub(in crate::steward) fn must_checkpoint_before_handover(&self) -> bool {
        self.retiring_since.is_some_and(|since| self.now - since < timing::RESPITE)
            && self.uncheckpointed_slots() >= HANDOVER_SLOTS_MAX
    }

    pub(super) fn uncheckpointed_slots(&self) -> u64 {
        let uncheckpointed =
            |record: &Member| self.ledger.watermark(record.writer).slot - record.checkpointed_slot;
        self.peers.iter().map(|peer| uncheckpointed(&peer.record)).sum()
    }
}
