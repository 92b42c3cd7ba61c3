//! Following a writer from its suspension until it has stored again all that it lost.
//!
//! The roster lists it as absent for that long. The other mounts then report which inodes their programs
//! use, and the steward passes that on (`mount/uses.rs`). It sends them a copy too, which outlasts its term.

use std::collections::BTreeSet;

use tarn_format::{Ino, WriterId};

use super::Steward;
use super::peer::{Peer, Standing};
use super::peers::Peers;
use crate::lane::RESUMPTION_GAP;
use crate::message::{Absence, Account, Gap, Join, Message, ToMount, Use};

/// The most uses in one message.
const USES_MAX: usize = 100_000;

/// What the steward keeps about an absence, through any number of links and suspensions.
#[derive(Default)]
pub(super) struct Backlog {
    resumed_after: Option<u64>,
    pub(super) has_lapsed: bool,
    uses: BTreeSet<(Ino, Use)>,
    /// Present if the absence may have begun under an earlier steward.
    pub(super) inheritance: Option<Inheritance>,
}

/// What a backlog lacks because the steward has changed.
#[derive(Default)]
pub(super) struct Inheritance {
    /// As in [`Account`].
    pub(super) unheard: Option<BTreeSet<WriterId>>,
    /// Those of them that may have opened files unheard. `None` if anybody may have.
    pub(super) openers: Option<BTreeSet<WriterId>>,
    /// As in [`Account`], until the writer's join shows when its absence began.
    pub(super) since: Option<u64>,
    /// Where this steward first sealed the writer's lane, if it has.
    pub(super) sealed_at: Option<u64>,
}

impl Peer {
    pub(super) fn absence(&self) -> Option<Absence> {
        let Backlog { resumed_after, has_lapsed, .. } = self.backlog;
        let has_lapsed = has_lapsed || self.standing == Standing::Ended;
        (self.standing == Standing::Suspended || resumed_after.is_some()).then_some(Absence {
            writer: self.record.writer,
            resumed_after,
            has_lapsed,
        })
    }

    /// Whether only `other` can tell this writer of an open. Its closed port is then not believed, since
    /// that may be a firewall's.
    fn lacks_opens_of(&self, other: &Peer) -> bool {
        let may_have_opened = |it: &Inheritance| {
            it.openers.as_ref().is_none_or(|openers| openers.contains(&other.record.writer))
        };
        other.last_join == 0 && self.backlog.inheritance.as_ref().is_some_and(may_have_opened)
    }

    /// Sends all the uses so far to a writer that has just been welcomed.
    pub(super) fn send_uses(&mut self) {
        let uses: Vec<_> = self.backlog.uses.iter().copied().collect();
        let absent = self.record.writer;
        for uses in uses.chunks(USES_MAX) {
            self.send(&ToMount::Used { absent, uses: uses.to_vec() });
        }
    }

    /// What the other mounts are to keep about its absence, if it may yet make changes again.
    pub(super) fn account(&self) -> Option<Account> {
        self.absence().filter(|absence| !absence.has_lapsed)?;
        let nobody = Some(BTreeSet::new());
        let (unheard, since) = match &self.backlog.inheritance {
            None => (nobody, None),
            // Most likely that seal began the absence, and then this steward has missed nothing.
            Some(it) if it.unheard != nobody && it.sealed_at.is_some() => (nobody, it.sealed_at),
            Some(it) => (it.unheard.clone(), it.since),
        };
        let uses = self.backlog.uses.iter().copied().filter(|(_, how)| *how != Use::Read).collect();
        Some(Account {
            absent: self.record.writer,
            uses,
            unheard,
            since,
            missed: self.missed.clone(),
        })
    }
}

impl Peers {
    /// Whether a redo may yet have to wait for `gone`, though its process is thought to have ended.
    pub(super) fn is_awaited(&self, gone: &Peer) -> bool {
        let may_redo =
            |peer: &&Peer| peer.absence().is_some_and(|it| !it.has_lapsed) && !peer.is_gone;
        self.iter().filter(may_redo).any(|absent| absent.lacks_opens_of(gone))
    }

    pub(super) fn gap_of(&self, absent: &Peer) -> Option<Gap> {
        absent.absence()?;
        let may_return = |writer: &WriterId| {
            let peer =
                self.get(*writer).filter(|peer| !peer.is_gone || absent.lacks_opens_of(peer));
            peer.is_some_and(|peer| peer.is_out_of_touch() && !peer.backlog.has_lapsed)
        };
        let Inheritance { unheard, .. } = absent.backlog.inheritance.as_ref()?;
        // An open for writing shows in no lane, so whoever has yet to join this steward may have one to report.
        let mut unjoined = self.iter().filter(|it| it.last_join == 0).map(|it| it.record.writer);
        if unjoined.any(|writer| writer != absent.record.writer && may_return(&writer)) {
            return Some(Gap::Awaited);
        }
        unheard.as_ref().is_none_or(|unheard| !unheard.is_empty()).then_some(Gap::Lost)
    }
}

impl Steward {
    /// Takes in what a join says of its own mount's absence.
    pub(super) fn note_absence(&mut self, writer: WriterId, join: &Join) {
        let survived = join.suspended_at.map(|_| self.ledger.watermark(writer).sequence);
        let backlog = &mut self.peers[writer].backlog;
        match join.resumed_after.or(survived) {
            None => *backlog = Backlog::default(),
            resumed_after => backlog.resumed_after = resumed_after,
        }
        let began_at = |sealed_at: u64| {
            join.resumed_after.is_none()
                && join.suspended_at.is_some_and(|slot| sealed_at < slot + RESUMPTION_GAP)
        };
        backlog.inheritance.take_if(|it| it.sealed_at.take().is_some_and(began_at));
        if let Some(inheritance) = &mut backlog.inheritance
            && !inheritance.since.take().is_none_or(began_at)
        {
            (inheritance.unheard, inheritance.openers) = (None, None);
        }
    }

    pub(super) fn handle_uses(&mut self, absent: WriterId, mut uses: Vec<(Ino, Use)>) {
        // Until a writer has joined this steward, it may turn out to be in the middle of redoing.
        let may_be_absent = |peer: &&mut Peer| {
            peer.absence().is_some() || !peer.accounted_for || peer.is_out_of_touch()
        };
        let Some(peer) = self.peers.get_mut(absent).filter(may_be_absent) else { return };
        uses.retain(|it| peer.backlog.uses.insert(*it));
        let copied: Vec<_> = uses.iter().copied().filter(|(_, how)| *how != Use::Read).collect();
        if !uses.is_empty() {
            peer.send(&ToMount::Used { absent, uses });
        }
        if !copied.is_empty() {
            let message = ToMount::Used { absent, uses: copied }.encode();
            let others = self.peers.iter_mut().filter(|peer| peer.record.writer != absent);
            others.for_each(|peer| peer.defer(message.clone()));
        }
    }

    pub(super) fn handle_redone(&mut self, writer: WriterId) {
        self.peers[writer].backlog = Backlog::default();
        self.broadcast_roster();
    }
}
