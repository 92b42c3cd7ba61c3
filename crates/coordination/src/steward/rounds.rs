//! Rounds in which every mount is shown the others' previews, and says so.
//!
//! They run beside the PUTs that they belong to, and are several times quicker, so gathering
//! announcements for a few milliseconds costs a close nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tarn_format::WriterId;
use tarn_host::Moment;

use super::Steward;
use crate::message::{Message, ToMount};
use crate::previews::Preview;

pub(super) const SPACING: Duration = Duration::from_millis(16);
/// An answer that takes longer than this has outlasted any usual PUT.
const TARDY: Duration = Duration::from_millis(250);
const COMPLAINT_SPACING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Rounds {
    gathered: Vec<Preview>,
    /// The last batch that each writer has announced since the last round began.
    announced: BTreeMap<WriterId, u64>,
    open: VecDeque<Round>,
    begun: u64,
    begun_at: Moment,
    /// Until when no further slow answer is logged.
    quiet_until: Moment,
}

struct Round {
    number: u64,
    begun_at: Moment,
    announced: BTreeMap<WriterId, u64>,
    /// Who has not answered, and when that stops mattering: later validity follows the preview.
    awaited: BTreeMap<WriterId, Moment>,
}

impl Rounds {
    pub(super) fn has_pending(&self) -> bool {
        !self.announced.is_empty()
    }

    pub(super) fn answered(&mut self, now: Moment, writer: WriterId, number: u64) {
        if let Some(round) = self.open.iter_mut().find(|round| round.number == number) {
            round.awaited.remove(&writer);
            let delay = now - round.begun_at;
            if delay > TARDY && now >= self.quiet_until {
                self.quiet_until = now + COMPLAINT_SPACING;
                tracing::warn!(%writer, ?delay, "a slow mount is holding up the others' closes");
            }
        }
    }

    /// `writer` has dropped everything that it cached.
    pub(super) fn excuse(&mut self, writer: WriterId) {
        for round in &mut self.open {
            round.awaited.remove(&writer);
        }
    }
}

impl Steward {
    pub(super) fn handle_announcement(
        &mut self,
        writer: WriterId,
        sequence: u64,
        previews: Vec<Preview>,
    ) {
        self.rounds.announced.insert(writer, sequence);
        let seat = self.peer(writer).record.seat;
        for preview in previews {
            self.table.note_writer(self.now, seat, preview.key.ino());
            if !self.ledger.is_published(preview.batch) {
                self.previews.insert(preview.clone());
            }
            self.rounds.gathered.push(preview);
        }
    }

    pub(super) fn advance_rounds(&mut self) {
        let now = self.now;
        if self.rounds.has_pending() && now - self.rounds.begun_at >= SPACING {
            self.begin_round();
        }
        let is_over = |round: &mut Round| {
            now >= self.strays_until && round.awaited.values().all(|until| now >= *until)
        };
        while let Some(round) = self.rounds.open.pop_front_if(is_over) {
            if !round.awaited.is_empty() {
                tracing::debug!("previews have waited out a mount that did not answer");
            }
            for (writer, sequence) in round.announced {
                if let Some(peer) = self.peers.get(&writer) {
                    peer.send(&ToMount::Announced { sequence });
                }
            }
        }
    }

    fn begin_round(&mut self) {
        let rounds = &mut self.rounds;
        rounds.begun += 1;
        rounds.begun_at = self.now;
        let announced = std::mem::take(&mut rounds.announced);
        let message = ToMount::Preview {
            round: rounds.begun,
            previews: std::mem::take(&mut rounds.gathered),
        }
        .encode();
        let mut awaited = BTreeMap::new();
        for (writer, peer) in &self.peers {
            if announced.keys().any(|other| other != writer)
                && peer.standing != super::Standing::Joined
            {
                peer.send_encoded(message.clone());
                awaited.insert(*writer, peer.valid_until);
            }
        }
        rounds.open.push_back(Round {
            number: rounds.begun,
            begun_at: self.now,
            announced,
            awaited,
        });
    }
}
