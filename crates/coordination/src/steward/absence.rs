//! Following a writer from its suspension until it has stored again all that it lost.
//!
//! The roster lists it as absent for that long. The other mounts then report which inodes their programs
//! use, and the steward passes that on (`mount/uses.rs`).

use std::collections::BTreeSet;

use tarn_format::{Ino, WriterId};

use super::Steward;
use super::peer::{Peer, Standing};
use crate::message::{Absence, Join, ToMount, Use};

/// The most uses in one message.
const USES_MAX: usize = 100_000;

/// What the steward keeps about an absence, through any number of links and suspensions.
#[derive(Default)]
pub(super) struct Backlog {
    resumed_after: Option<u64>,
    pub(super) has_lapsed: bool,
    uses: BTreeSet<(Ino, Use)>,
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

    /// Sends all the uses so far to a writer that has just been welcomed.
    pub(super) fn send_uses(&mut self) {
        let uses: Vec<_> = self.backlog.uses.iter().copied().collect();
        uses.chunks(USES_MAX).for_each(|uses| self.send(&ToMount::Used(uses.to_vec())));
    }
}

impl Steward {
    /// Takes in what a join says of absences, its own mount's and others'.
    pub(super) fn note_absences(&mut self, writer: WriterId, join: &Join) {
        let survived = join.suspended_at.map(|_| self.ledger.watermark(writer).sequence);
        let backlog = &mut self.peers[writer].backlog;
        match join.resumed_after.or(survived) {
            None => *backlog = Backlog::default(),
            resumed_after => backlog.resumed_after = resumed_after,
        }
        for (absent, written) in &join.written {
            self.handle_uses(*absent, written.iter().map(|ino| (*ino, Use::Write)).collect());
        }
    }

    pub(super) fn handle_uses(&mut self, absent: WriterId, mut uses: Vec<(Ino, Use)>) {
        // Until a writer has joined this steward, it may turn out to be in the middle of redoing.
        let may_be_absent = |peer: &&mut Peer| peer.absence().is_some() || !peer.accounted_for;
        let Some(peer) = self.peers.get_mut(absent).filter(may_be_absent) else { return };
        uses.retain(|it| peer.backlog.uses.insert(*it));
        if !uses.is_empty() {
            peer.send(&ToMount::Used(uses));
        }
    }

    pub(super) fn handle_redone(&mut self, writer: WriterId) {
        self.peers[writer].backlog = Backlog::default();
        self.broadcast_roster();
    }
}
