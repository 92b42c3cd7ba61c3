//! Rounds in which the steward alerts mounts to the others' news, and each of those acknowledges it.
//!
//! They run beside the PUTs that they belong to, and are several times quicker, so gathering announcements for a few
//! milliseconds costs a close nothing. Each announcement waits only for the mounts that it concerns, and for no
//! earlier one. So a silent mount holds up only the closes of the files that it has open (`journal/deaths.md`).

use std::collections::BTreeMap;
use std::time::Duration;

use tarn_format::WriterId;
use tarn_host::Moment;

use super::peer::{Peer, Standing};
use super::peers::Peers;
use super::renewal::Renewal;
use super::unknown_readers::UnknownReaders;
use crate::message::ToMount;
use crate::news::News;
use crate::timing;

#[derive(Default)]
pub(super) struct Rounds {
    gathered: Vec<Announcement>,
    open: Vec<Announcement>,
    /// When each mount was first alerted since it last answered.
    alerted_at: BTreeMap<WriterId, Moment>,
    begun: u64,
    begun_at: Moment,
    /// Until when no further slow answer is logged.
    quiet_until: Moment,
}

struct Announcement {
    writer: WriterId,
    sequence: u64,
    news: News,
    round: u64,
    /// The mounts that have not answered, each with the time at which its read lease ends. It need
    /// not be waited for beyond that, since any later read lease reaches it after this news.
    awaited: BTreeMap<WriterId, Moment>,
}

impl Rounds {
    pub(super) fn answered(&mut self, now: Moment, writer: WriterId, round: u64) {
        for announcement in self.open.iter_mut().filter(|it| it.round == round) {
            announcement.awaited.remove(&writer);
        }
        let delay = now - self.alerted_at.remove(&writer).unwrap_or(now);
        if delay > timing::EXCHANGE && now >= self.quiet_until {
            self.quiet_until = now + timing::COMPLAINT;
            tracing::warn!(%writer, ?delay, "a slow mount is holding up the others' closes");
        }
    }

    /// Stops waiting for `writer`, which has dropped everything that it had cached.
    pub(super) fn excuse(&mut self, writer: WriterId) {
        self.alerted_at.remove(&writer);
        for announcement in &mut self.open {
            announcement.awaited.remove(&writer);
        }
    }

    /// A mount that has joined again repeats its announcements, whose numbers may by then mean other batches.
    pub(super) fn note_joined(&mut self, writer: WriterId) {
        self.alerted_at.remove(&writer);
        self.gathered.retain(|it| it.writer != writer);
        self.open.retain(|it| it.writer != writer);
    }

    /// Tells a mount that has just been welcomed of the files that closes are still waiting for.
    pub(super) fn repeat_to(&mut self, now: Moment, peer: &mut Peer) {
        let mut rounds = BTreeMap::<_, News>::new();
        for announcement in &mut self.open {
            if let Some(until) = announcement.awaited.get_mut(&peer.record.writer) {
                *until = (*until).max(now + timing::READ_LEASE);
                rounds.entry(announcement.round).or_default().add(&announcement.news);
            }
        }
        rounds.into_iter().for_each(|(round, news)| peer.send(&ToMount::Alert { round, news }));
    }

    /// Adds `writer`'s news of its batches from `sequence` to the next round, if it needs one.
    pub(super) fn gather(
        &mut self,
        (writer, sequence): (WriterId, u64),
        news: News,
        peers: &Peers,
    ) {
        let announcement =
            Announcement { writer, sequence, news, round: 0, awaited: BTreeMap::new() };
        match peers.iter().any(|peer| announcement.concerns(peer)) {
            true => self.gathered.push(announcement),
            false => self.open.push(announcement),
        }
    }

    /// When the next round is due, if there is news and a commit takes `commit_time`. Rounds follow
    /// each other more closely on a quick store, where a close would notice the wait. Each round
    /// can cost two messages for every mount, which sets the shortest interval.
    ///
    /// A `chown` waits for no PUT, so it would notice any gathering.
    pub(super) fn next_at(&self, commit_time: Duration, peers: &Peers) -> Option<Moment> {
        if self.open.is_empty() && self.gathered.iter().any(|it| !it.news.given_away.is_empty()) {
            return Some(self.begun_at);
        }
        let floor = timing::ROUND_PER_MOUNT * peers.len() as u32;
        let spacing = (commit_time / 2).max(floor).min(timing::ROUND);
        (!self.gathered.is_empty()).then_some(self.begun_at + spacing)
    }

    pub(super) fn begin(&mut self, now: Moment, peers: &mut Peers) {
        (self.begun, self.begun_at) = (self.begun + 1, now);
        for peer in peers.iter_mut() {
            let (writer, mut news) = (peer.record.writer, News::default());
            for announcement in self.gathered.iter_mut().filter(|it| it.concerns(peer)) {
                let alerted_at = *self.alerted_at.entry(writer).or_insert(now);
                let until = match (announcement.is_open_on(peer), peer.standing) {
                    // An idle mount has no read lease to wait out, but its kernel may be serving a file.
                    (true, Standing::Present) => {
                        peer.valid_until.max(alerted_at + timing::READ_LEASE)
                    }
                    (true, _) => peer.valid_until,
                    // Its daemon checks again whatever its kernel allows by the old owner, so this is only a courtesy.
                    (false, Standing::Present) => alerted_at + timing::EXCHANGE,
                    (false, _) => now,
                };
                announcement.awaited.insert(writer, until);
                announcement.round = self.begun;
                news.add(&announcement.news);
            }
            if !news.is_empty() {
                peer.send(&ToMount::Alert { round: self.begun, news });
            }
        }
        self.open.append(&mut self.gathered);
    }

    /// Ends the announcements that wait for nobody, and tells their writers.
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
        let is_over = |announcement: &mut Announcement| {
            let needs_time =
                |peer: &Peer| peer.standing == Standing::Present && announcement.is_open_on(peer);
            !unknown_readers.may_have_any_of(&announcement.news.files)
                && announcement.awaited.iter().all(|(writer, until)| {
                    now >= *until && (has_had_time || !peers.get(*writer).is_some_and(needs_time))
                })
        };
        let over = Vec::from_iter(self.open.extract_if(.., is_over));
        for Announcement { writer, sequence, awaited, .. } in over {
            if !awaited.is_empty() {
                tracing::debug!("an alert has waited out a mount that did not answer");
            }
            if let Some(peer) = peers.get_mut(writer) {
                peer.send(&ToMount::Announced { sequence });
            }
        }
    }
}

impl Announcement {
    fn concerns(&self, peer: &Peer) -> bool {
        peer.record.writer != self.writer
            && !peer.holds_nothing()
            && (self.news.is_for_all || self.is_open_on(peer))
    }

    fn is_open_on(&self, peer: &Peer) -> bool {
        peer.open.as_ref().is_none_or(|open| self.news.inodes().any(|ino| open.contains(ino)))
    }
}
