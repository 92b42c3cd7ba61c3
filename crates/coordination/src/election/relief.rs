//! When to take over from a steward that is at work, but keeps no [register of unsaved writes](crate::unsaved).
//!
//! Under such a steward no other mount would hear of a loss. A mount that knows of none leaves it alone.

use tarn_format::Head;
use tarn_host::Moment;

use super::Facts;
use crate::timing::RESPITE;

/// So many claims are made at once, since each can lose to a renewal.
const PROMPT_CLAIMS: u32 = 3;
const DOUBLINGS_MAX: u32 = 9;

/// Later claims come ever more seldom: this mount may be unable to win the office, or to keep it.
#[derive(Default)]
pub(super) struct Relief {
    claims: u32,
    next_at: Moment,
}

impl Relief {
    pub(super) fn is_due(&self, facts: &Facts) -> bool {
        facts.unheeding_term == Some(facts.epoch) && facts.now >= self.next_at
    }

    /// Whether to claim `head` now. Only its steward can tell whether a suspended writer may resume, so those come first.
    pub(super) fn claims(&mut self, facts: &Facts, head: &Head) -> bool {
        let has_suspended = head.members.iter().any(|it| it.end.is_some_and(|end| end.sealed));
        let claims = self.is_due(facts) && head.epoch == facts.epoch && !has_suspended;
        if claims {
            tracing::info!("taking over from a steward that would tell no mount of lost writes");
            self.claims += 1;
            let doublings = (self.claims + 1).saturating_sub(PROMPT_CLAIMS).min(DOUBLINGS_MAX);
            self.next_at = facts.now + RESPITE * ((1 << doublings) - 1);
        }
        claims
    }
}
