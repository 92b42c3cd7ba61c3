//! The start of a term: every writer that the head lists must join, or be sealed.
//!
//! Nothing is granted until all their lanes are accounted for.

use std::time::Duration;

use tarn_format::{DurableBatch, Head, LooseBatch, WriterId};
use tarn_host::Moment;

use super::peer::{Peer, Standing};
use super::{End, Steward};
use crate::Timing;

/// The least that is left of a predecessor's grace after the others have already waited for it.
const PREDECESSOR_GRACE: Duration = Duration::from_millis(300);
/// Time for busy mounts to work off what has piled up, without a fold to compete with.
const BACKLOG: Duration = Duration::from_secs(1);

/// What became of the last steward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Succession {
    /// It stepped down.
    Vacancy,
    /// A newcomer found its port closed, so other closed ports are taken for dead mounts too.
    Crash,
    /// It let the head stand still.
    Silence(WriterId),
    /// A newcomer watched the head stand for longer than even an idle steward lets it, and in all
    /// that time no other mount took over.
    Desertion,
    /// The head has stood for so long that every writer in it has lapsed.
    Abandonment,
}

/// What has been found so far.
#[derive(Default)]
pub(super) struct Recovery {
    pub(super) durable: Vec<DurableBatch>,
    /// What each join brought. Some of it may turn out to be durable, and older than the rest.
    pub(super) offers: Vec<(WriterId, Vec<LooseBatch>)>,
}

impl Steward {
    /// Every listed writer must now join, and say which leases it holds, or be sealed.
    pub(super) fn begin_recovery(&mut self, troubled_since: Moment) {
        let succession = self.succession;
        let Head { members, .. } = self.committed.head.clone();
        for member in members {
            let (writer, end) = (member.writer, member.end);
            self.ledger.admit(&member);
            let mut peer = Peer::new(member, self.now);
            peer.valid_until = self.inherited_validity;
            let is_predecessor =
                matches!(succession, Succession::Silence(silent) if silent == writer);
            if is_predecessor {
                peer.grace = (troubled_since + Timing::GRACE - self.now).max(PREDECESSOR_GRACE);
            }
            peer.is_presumed_dead =
                is_predecessor || matches!(succession, Succession::Crash | Succession::Desertion);
            self.peers.insert(writer, peer);
            if let Some(end) = end {
                let may_return = end.sealed && succession != Succession::Abandonment;
                self.peer(writer).standing =
                    if may_return { Standing::Suspended } else { Standing::Ended };
                self.peer(writer).valid_until = Moment::default();
                self.read_lane(writer, Duration::ZERO);
            } else if Some(writer) != self.host_writer
                && matches!(succession, Succession::Abandonment)
            {
                self.seal(writer, "its lease ran out long ago");
            } else if is_predecessor {
                self.survey_lane(writer);
            }
        }
    }

    /// Merges what the lanes held, once all are known. Stamps order a batch after all it saw.
    pub(super) fn advance_recovery(&mut self) -> Result<(), End> {
        let is_complete = self.peers.values().all(|peer| peer.accounted_for);
        if let Some(Recovery { mut durable, offers }) = self.recovery.take_if(|_| is_complete) {
            tracing::debug!(batches = durable.len(), "every lane is accounted for");
            durable.sort_by_key(|durable| (durable.batch.stamp, durable.batch.id));
            self.ledger.publish(durable)?;
            offers.into_iter().for_each(|(writer, offers)| self.take_offers(writer, offers));
            if self.traffic.shares_lane() {
                self.chores.put_off_folding(self.now + BACKLOG);
            }
        }
        Ok(())
    }
}
