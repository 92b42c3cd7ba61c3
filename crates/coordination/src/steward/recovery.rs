//! The start of a term: every writer that the head lists must join, or be sealed.
//!
//! No mount is welcomed until all their lanes are accounted for. The steward cannot know which leases
//! a sealed writer held, and that writer may still be answering from its cache. So if any writer was
//! sealed, no exclusive lease is granted and no round ends until the old steward's read leases have
//! run out. Shared leases are granted meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use tarn_format::{DurableBatch, Epoch, LooseBatch, WriterId};
use tarn_host::Moment;

use super::ledger::{Gap, Ledger};
use super::vacated::changes_quota;
use crate::election::Claim;
use crate::message::Memoir;
use crate::timing;

/// The batches that a recovery has found so far.
pub(super) struct Recovery {
    pub(super) began: Moment,
    /// The first id that this steward gives out.
    pub(super) first_newcomer: WriterId,
    /// From when the predecessor's silence is counted.
    silent_since: Moment,
    /// As in [`Claim`].
    pub(super) is_first_successor: bool,
    /// As in [`Claim`].
    pub(super) allowance: Duration,
    /// As in [`Claim`]. Its links may be bad, so the others do not wait long for it to join.
    pub(super) relieved: Option<WriterId>,
    /// When another mount last joined, or answered its summons.
    pub(super) last_answered_at: Option<Moment>,
    /// Whether a roll call has gone unanswered, so that this steward may have been the one cut off.
    pub(super) has_been_in_doubt: bool,
    /// The batches that have been found, and not yet published.
    pub(super) durable: Vec<DurableBatch>,
    pub(super) published: Vec<DurableBatch>,
    /// Whether any that is no longer in `durable` changes the quota.
    pub(super) changes_quota: bool,
    /// As in [`super::rescue`].
    pub(super) next_rescue_at: Moment,
    /// What each join brought. Some of it may turn out to be durable, and older than the rest.
    pub(super) offers: Vec<(Option<WriterId>, Vec<LooseBatch>)>,
    pub(super) memoirs: BTreeMap<Epoch, Memoir>,
}

impl Recovery {
    pub(super) fn new(now: Moment, claim: Claim, first_newcomer: WriterId) -> Self {
        let Claim { silent_since, is_first_successor, allowance, relieved, .. } = claim;
        let (durable, published, offers, memoirs) = Default::default();
        Self {
            began: now,
            first_newcomer,
            silent_since,
            is_first_successor,
            allowance,
            relieved,
            last_answered_at: None,
            has_been_in_doubt: false,
            durable,
            published,
            changes_quota: false,
            next_rescue_at: now,
            offers,
            memoirs,
        }
    }

    /// Merges the batches that have been found by Lamport stamp, which orders each after all that its writer had seen.
    pub(super) fn publish(&mut self, ledger: &mut Ledger) -> Result<(), Gap> {
        let mut durable = std::mem::take(&mut self.durable);
        durable.sort_by_key(|durable| (durable.batch.stamp, durable.batch.id));
        self.changes_quota |= changes_quota(&durable);
        self.published.extend(ledger.publish(durable)?);
        Ok(())
    }

    /// How much longer than usual the predecessor was silent before this began.
    pub(super) fn delay(&self) -> Duration {
        self.began - (self.silent_since + timing::PATIENCE)
    }

    /// How long a mount has to answer its summons after the last steward has fallen silent.
    ///
    /// Every mount has been waiting since then, so a mount that fell silent together with the
    /// steward should not cost them a second grace. For the old steward's own mount, which
    /// `is_predecessor`, that silence is known. For any other it is a guess, so that mount gets
    /// longer.
    ///
    /// Both get longer still if the remaining mounts were slow to join, since their machines may be
    /// overloaded, or the fault may be this steward's.
    pub(super) fn grace(&self, is_predecessor: bool) -> Duration {
        let others_took = self.last_answered_at.map(|at| at - self.began);
        let least = match (is_predecessor, others_took) {
            (true, took) => 2 * timing::MOMENT + took.unwrap_or_default(),
            (false, Some(took)) if !self.has_been_in_doubt => {
                timing::HICCUP + timing::MOMENT + 2 * took
            }
            (false, _) => timing::GRACE,
        };
        (self.silent_since + timing::GRACE - self.began).max(least).min(timing::GRACE)
    }
}
