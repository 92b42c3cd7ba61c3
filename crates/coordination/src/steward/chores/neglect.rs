//! Catching up on a volume whose stewards have all ended before they could compact it.
//!
//! A new steward usually puts its first compaction off, so as not to slow a resume down. If every
//! session is shorter than that and ends in a crash, the volume would grow without bound.

use tarn_format::Head;
use tarn_host::Moment;
use tarn_upkeep::Upkeep;

use crate::election::Succession;
use crate::steward::peer::Peer;
use crate::steward::peers::Peers;
use crate::timing;

/// How many times over a compaction must be due to start at once, and for writes to wait for it.
const ARREARS_TO_HURRY: u64 = 2;
const ARREARS_TO_HOLD_WRITES: u64 = 3;

/// Lasts until the term's first compaction has ended.
pub(super) struct Neglect {
    holds_writes_until: Moment,
}

impl Neglect {
    /// `head` is the one with which the steward took over.
    pub(super) fn of(now: Moment, head: &Head, succession: Succession) -> Option<Self> {
        // The mounts that a newcomer finds listed have most likely crashed, and have yet to be counted.
        let crashed = if succession.is_by_a_newcomer() { head.members.len() as u64 } else { 0 };
        let arrears = Upkeep::arrears(&head.manifest, crashed);
        let has_crashed_before = head.manifest.totals.sealed_lanes > 0
            || head.members.iter().any(|member| member.end.is_some_and(|end| end.sealed));
        // Only waiting makes a session outlast the compaction. It is not asked of a volume's first
        // crash since its last one, nor of a steward that was already serving programs.
        let holds_writes = arrears >= ARREARS_TO_HOLD_WRITES
            && has_crashed_before
            && succession.is_by_a_newcomer();
        let holds_writes_until = if holds_writes { now + timing::FIRST_COMPACTION } else { now };
        (arrears >= ARREARS_TO_HURRY).then_some(Self { holds_writes_until })
    }

    /// A mount that has outlived the last steward is in mid-session, and is not held up.
    pub(super) fn holds_writes(&self, now: Moment, peers: &Peers) -> bool {
        let has_survived = |peer: &Peer| peer.is_live() && Some(peer.record.writer) < peers.host;
        now < self.holds_writes_until && !peers.iter().any(has_survived)
    }
}
