//! Finding a successor for a steward whose mount is leaving.
//!
//! The steward merely invites a mount to depose it, and serves until that has happened. Its mount
//! then joins the successor and leaves like any other, so there is no second way to recover. A
//! successor that cannot swap the head would stall everybody for seconds, so a mount is named only
//! once it has shown that it can write to the store.

use std::time::Duration;

use tarn_format::{Epoch, WriterId};
use tarn_host::Moment;

use super::peer::{Candidacy, Peer, Standing};
use super::peers::Peers;
use crate::election::{Claim, Succession};
use crate::head::Versioned;
use crate::message::{ToMount, Whereabouts};
use crate::timing;

const FAILURES_MAX: u32 = 2;

pub(super) struct Handover {
    /// How this steward came to office.
    succession: Succession,
    /// How often this mount has tried to hand over already, and had to take the office back.
    failures: u32,
    /// A random number, which varies the choice of a successor.
    luck: u64,
    successor: Option<NamedSuccessor>,
}

#[derive(Clone, Copy)]
struct NamedSuccessor {
    writer: WriterId,
    named_at: Moment,
}

impl Handover {
    pub(super) fn new(claim: Claim, luck: u64) -> Self {
        Self {
            succession: claim.succession,
            failures: claim.failed_handovers,
            luck,
            successor: None,
        }
    }

    /// Whether a mount has been handed the head. From then on the steward can record nothing.
    pub(super) fn has_successor(&self) -> bool {
        self.successor.is_some()
    }

    /// Whether to name no more successors. Each that fails stalls every mount for as long as a crash
    /// would, and a mount that could take over would have done so before the office was taken back.
    pub(super) fn is_futile(&self, now: Moment, peers: &Peers) -> bool {
        self.failures >= if candidates(now, peers).count() == 1 { 1 } else { FAILURES_MAX }
    }

    /// Asks one candidate after another whether it can succeed the steward. Returns false once all
    /// have had time to answer.
    pub(super) fn nominate_in_turn(&self, now: Moment, peers: &mut Peers) -> bool {
        last_nomination(now, peers).is_some_and(|at| now - at < timing::NOMINATION)
            || self.nominate_next(now, peers)
    }

    /// Asks every candidate, and asks again those that could not accept a while ago. That while grows
    /// with `slowness`. A repetition does not count as a nomination, or a steward that is also leaving might never give up.
    pub(super) fn nominate_all(&self, now: Moment, peers: &mut Peers, slowness: Duration) {
        let interval = timing::RENOMINATION + slowness;
        for peer in peers.iter_mut() {
            if let Candidacy::Nominated { repeated_at, .. } = &mut peer.candidacy
                && now - *repeated_at > interval
            {
                *repeated_at = now;
                peer.send(&ToMount::Nominate);
            }
        }
        while self.nominate_next(now, peers) {}
    }

    /// Returns false if no candidate is left to ask.
    fn nominate_next(&self, now: Moment, peers: &mut Peers) -> bool {
        let unasked = candidates(now, peers).filter(|peer| peer.candidacy == Candidacy::Unasked);
        let unasked: Vec<_> = unasked.map(|peer| peer.record.writer).collect();
        // If this mount took over from a silent steward, the newest candidate may be that very
        // steward, which failed to stay in office. So another is chosen at random.
        let choice = match self.succession {
            Succession::Silence(_) if unasked.len() > 1 => {
                1 + self.luck as usize % (unasked.len() - 1)
            }
            _ => 0,
        };
        let Some(&nominee) = unasked.get(choice) else { return false };
        peers[nominee].candidacy = Candidacy::Nominated { at: now, repeated_at: now };
        peers[nominee].send(&ToMount::Nominate);
        true
    }

    pub(super) fn name_successor(&mut self, now: Moment, peer: &mut Peer, committed: &Versioned) {
        let writer = peer.record.writer;
        tracing::debug!(%writer, "naming a successor");
        let (head, version) = (committed.head.encode(), committed.version.0.clone());
        peer.send(&ToMount::Succeed { head, version });
        self.successor = Some(NamedSuccessor { writer, named_at: now });
    }

    /// Sends the other mounts to the named successor once it has dropped its link, which it does when
    /// it has swapped the head. Returns whether that has happened, and so ended the term `epoch`.
    pub(super) fn finish(&self, now: Moment, peers: &mut Peers, epoch: Epoch) -> bool {
        let Some(NamedSuccessor { writer, named_at }) = self.successor else { return false };
        if peers[writer].link.is_some() && now - named_at < timing::INTERREGNUM {
            return false;
        }
        peers[writer].link = None;
        let address = peers[writer].record.address.clone();
        peers.broadcast(&ToMount::Redirect(Whereabouts { epoch: Epoch(epoch.0 + 1), address }));
        true
    }
}

/// To be called while no successor is wanted. What a mount could do then says nothing about the next time.
pub(super) fn forget_candidacies(peers: &mut Peers) {
    peers.iter_mut().for_each(|peer| peer.candidacy = Candidacy::Unasked);
}

/// A mount that has shown that it can succeed the steward.
pub(super) fn willing(now: Moment, peers: &Peers) -> Option<WriterId> {
    let willing = candidates(now, peers).find(|peer| peer.candidacy == Candidacy::Willing);
    willing.map(|peer| peer.record.writer)
}

pub(super) fn last_nomination(now: Moment, peers: &Peers) -> Option<Moment> {
    let nominations = candidates(now, peers).filter_map(|peer| match peer.candidacy {
        Candidacy::Nominated { at, .. } => Some(at),
        _ => None,
    });
    nominations.max()
}

/// The mounts that could succeed the steward. The newest comes first, since it is the least
/// likely to be the next to leave.
pub(super) fn candidates(now: Moment, peers: &Peers) -> impl Iterator<Item = &Peer> {
    peers.iter().rev().filter(move |peer| {
        !peers.is_host(peer.record.writer)
            && peer.standing == Standing::Present
            && peer.may_store
            && !peer.is_silent(now)
            && !peer.is_stuck
    })
}
