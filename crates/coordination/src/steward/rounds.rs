//! Rounds in which the steward tells every mount the others' news, and each mount acknowledges it.
//!
//! They run beside the PUTs that they belong to, and are several times quicker, so gathering
//! announcements for a few milliseconds costs a close nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tarn_format::{Key, WriterId};
use tarn_host::Moment;

use super::peer::{Peer, Standing};
use super::peers::Peers;
use super::renewal::Renewal;
use super::table::LeaseTable;
use super::unknown_readers::UnknownReaders;
use crate::message::{Message, ToMount};
use crate::previews::{News, UNAWAITED};
use crate::timing;

#[derive(Default)]
pub(super) struct Rounds {
    gathered: News,
    /// The last batch that each writer has announced since the last round began.
    announced: BTreeMap<WriterId, u64>,
    open: VecDeque<Round>,
    /// When each mount was first told of a file since it last answered.
    alerted_at: BTreeMap<WriterId, Moment>,
    begun: u64,
    begun_at: Moment,
    /// Until when no further slow answer is logged.
    quiet_until: Moment,
}

struct Round {
    number: u64,
    begun_at: Moment,
    announced: BTreeMap<WriterId, u64>,
    /// What the mounts' kernels must be told of.
    alerts: News,
    /// The mounts that have not answered, each with the time at which its read lease ends. It need
    /// not be waited for beyond that, since any later read lease reaches it after this round's
    /// news.
    awaited: BTreeMap<WriterId, Moment>,
}

impl Rounds {
    pub(super) fn answered(&mut self, now: Moment, writer: WriterId, number: u64) {
        self.alerted_at.remove(&writer);
        if let Some(round) = self.open.iter_mut().find(|round| round.number == number) {
            round.awaited.remove(&writer);
            let delay = now - round.begun_at;
            if delay > timing::EXCHANGE && now >= self.quiet_until {
                self.quiet_until = now + timing::COMPLAINT;
                tracing::warn!(%writer, ?delay, "a slow mount is holding up the others' closes");
            }
        }
    }

    /// Stops waiting for `writer`, which has dropped everything that it had cached.
    pub(super) fn excuse(&mut self, writer: WriterId) {
        self.alerted_at.remove(&writer);
        for round in &mut self.open {
            round.awaited.remove(&writer);
        }
    }

    /// Stops waiting for a mount that has joined again, except to tell its kernel. Its welcome brings
    /// the rest of the news.
    pub(super) fn note_joined(&mut self, writer: WriterId) {
        self.alerted_at.remove(&writer);
        for round in self.open.iter_mut().filter(|round| !round.alerts.has_alerts()) {
            round.awaited.remove(&writer);
        }
    }

    /// Tells a mount that has just been welcomed of the files that closes are still waiting for.
    pub(super) fn repeat_to(&mut self, now: Moment, peer: &mut Peer) {
        for round in self.open.iter_mut().filter(|round| round.alerts.has_alerts()) {
            if let Some(until) = round.awaited.get_mut(&peer.record.writer) {
                *until = (*until).max(now + timing::READ_LEASE);
                let news = round.alerts.clone();
                peer.send(&ToMount::Preview { round: round.number, news });
            }
        }
    }

    /// Adds `writer`'s news of its batches up to `sequence` to the next round.
    pub(super) fn gather(&mut self, writer: WriterId, sequence: u64, news: News) {
        self.gathered.files.extend(news.files);
        self.gathered.given_away.extend(news.given_away);
        self.gathered.previews.extend(news.previews);
        self.announced.insert(writer, sequence);
    }

    /// When the next round is due, if there is news and a commit takes `commit_time`. Rounds follow
    /// each other more closely on a quick store, where a close would notice the wait. Each round
    /// costs two messages for every mount, which sets the shortest interval.
    ///
    /// A `chown` waits for no PUT, so it would notice any gathering.
    pub(super) fn next_at(&self, commit_time: Duration, peers: &Peers) -> Option<Moment> {
        if self.open.is_empty() && !self.gathered.given_away.is_empty() {
            return Some(self.begun_at);
        }
        let floor = timing::ROUND_PER_MOUNT * peers.len() as u32;
        let spacing = (commit_time / 2).max(floor).min(timing::ROUND);
        (!self.announced.is_empty()).then_some(self.begun_at + spacing)
    }

    pub(super) fn begin(&mut self, now: Moment, peers: &mut Peers, table: &LeaseTable) {
        self.begun += 1;
        self.begun_at = now;
        let announced = std::mem::take(&mut self.announced);
        let news = std::mem::take(&mut self.gathered);
        let has_files = news.has_alerts();
        let alerts = News { previews: Vec::new(), ..news.clone() };
        let directories: Vec<_> = news.previews.iter().map(|preview| preview.key.ino()).collect();
        let may_read = table.holders_of(directories.into_iter().map(Key::first_of));
        let unawaited = ToMount::Preview { round: UNAWAITED, news: news.clone() }.encode();
        let message = ToMount::Preview { round: self.begun, news }.encode();
        let mut awaited = BTreeMap::new();
        for peer in peers.iter_mut() {
            let writer = peer.record.writer;
            let is_told_by_welcome = peer.standing == Standing::Joined && !has_files;
            if announced.keys().all(|other| *other == writer) || is_told_by_welcome {
                continue;
            }
            if peer.standing == Standing::Present && !has_files && !may_read(peer.record.seat) {
                // This mount cannot read these tallies without a grant, and any grant will reach it
                // after them. So the round need not wait for it.
                peer.defer(unawaited.clone());
            } else {
                peer.send_encoded(message.clone());
                let mut until = peer.valid_until;
                // An idle mount has no read lease to wait out, but its kernel may be serving a
                // file.
                if has_files && peer.standing == Standing::Present {
                    let alerted_at = *self.alerted_at.entry(writer).or_insert(now);
                    until = until.max(alerted_at + timing::READ_LEASE);
                }
                awaited.insert(writer, until);
            }
        }
        self.open.push_back(Round {
            number: self.begun,
            begun_at: now,
            announced,
            alerts,
            awaited,
        });
    }

    /// Ends the rounds that wait for nobody, and tells the writers whose news they carried.
    pub(super) fn finish(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        renewal: &Renewal,
        unknown_readers: &UnknownReaders,
    ) {
        // A mount needs a read lease to find out what to tell its kernel. So it is not given up for
        // the time in which it could get none.
        let has_had_time = renewal.has_served_for(now, timing::READ_LEASE);
        let is_over = |round: &Round, peers: &Peers| {
            !unknown_readers.may_have_any_of(&round.alerts.files)
                && round.awaited.iter().all(|(writer, until)| {
                    let is_present =
                        peers.get(*writer).is_some_and(|it| it.standing == Standing::Present);
                    now >= *until && (has_had_time || !round.alerts.has_alerts() || !is_present)
                })
        };
        while let Some(round) = self.open.pop_front_if(|round| is_over(round, peers)) {
            if !round.awaited.is_empty() {
                tracing::debug!("previews have waited out a mount that did not answer");
            }
            for (writer, sequence) in round.announced {
                if let Some(peer) = peers.get_mut(writer) {
                    peer.send(&ToMount::Announced { sequence });
                }
            }
        }
    }
}
