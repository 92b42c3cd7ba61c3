//! Whether this steward is the one at fault, so that another would serve the mounts better.
//!
//! The quorum check finds a steward that is cut off. This finds one that gets through, but badly: most
//! of its links keep stalling or breaking, or the store answers another mount far sooner. An *unfit*
//! steward suspends nobody, and hands over. Safety rests on none of this. See `journal/fitness.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tarn_format::WriterId;
use tarn_host::Moment;

use super::handover;
use super::peer::{Candidacy, Peer, Standing};
use super::peers::Peers;
use super::renewal::Renewal;
use crate::election::Claim;
use crate::message::{GENERATION_SHIFT, Heartbeat, ToMount};
use crate::timing::{
    EXCHANGE, HICCUP, IDLE_ABSTENTION, LATENESS, LEASE, LINGER, RENOMINATION, RESPITE,
    SLOW_REQUEST, drift_over,
};

#[derive(Default)]
pub(super) struct Fitness {
    /// What was found, and when.
    verdict: Option<(Flaw, Moment)>,
    /// A fault that strikes every mount alike must not pass the office round and round. So a steward is not
    /// judged for a while if it has relieved an unfit one, or if nobody would relieve it.
    excused_until: Moment,
    /// Whether its links have worked for a while since it was excused, so that trouble on them is a new fault.
    have_links_worked: bool,
    /// Until this, a message may be late only because this process has been short of processor time.
    distracted_until: Moment,
    links: BTreeMap<WriterId, LinkRecord>,
    sounded_at: Moment,
    trial: Trial,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Flaw {
    Links,
    Route,
}

#[derive(Default)]
struct LinkRecord {
    /// When the last heartbeat that came promptly was sent, by its sender's clock, and when it arrived.
    prompt: Option<(Moment, Moment)>,
    /// From when until when the link has lately been stalled or broken.
    mishaps: VecDeque<Range<Moment>>,
    /// When it was first asked for a heartbeat that has yet to come.
    sounded_at: Option<Moment>,
    /// As in its last [`Heartbeat`].
    is_starved: bool,
}

/// Telling a slow route to the store from a slow store, by having other mounts try theirs.
#[derive(Default)]
struct Trial {
    turns: usize,
    next_turn_at: Moment,
    /// A mount that the store has answered at once, and when that was.
    quick: Option<(WriterId, Moment)>,
}

impl Fitness {
    pub(super) fn new(now: Moment, claim: Claim) -> Self {
        let excused_until = if claim.relieved.is_some() { now + LEASE } else { now };
        Self { excused_until, ..Self::default() }
    }

    pub(super) fn is_unfit(&self) -> bool {
        self.verdict.is_some()
    }

    /// Such a steward may never get word to a successor, and so also stands aside.
    pub(super) fn has_bad_links(&self) -> bool {
        matches!(self.verdict, Some((Flaw::Links, _)))
    }

    pub(super) fn note_distraction(&mut self, now: Moment) {
        self.distracted_until = now + HICCUP;
    }

    pub(super) fn note_heartbeat(&mut self, now: Moment, peer: &Peer, heartbeat: Heartbeat) {
        let (writer, sent) = (peer.record.writer, Moment(heartbeat.sent));
        let link = self.links.entry(writer).or_default();
        (link.sounded_at, link.is_starved) = (None, heartbeat.is_starved);
        let (was_sent, arrived) = *link.prompt.get_or_insert((sent, now));
        let due = (arrived + (sent - was_sent)).min(now);
        let is_late = now - due >= LATENESS.max(drift_over(sent - was_sent));
        if !is_late {
            link.prompt = Some((sent, now));
        }
        if heartbeat.is_starved {
            // It could not know that when it wrote the heartbeat that came late.
            link.mishaps.clear();
        } else if !heartbeat.hears_steward {
            // This shows a loss on the way there, and lateness one on the way here.
            self.note_mishap(writer, Moment(due.0.saturating_sub(HICCUP))..now);
        } else if is_late {
            self.note_mishap(writer, due..now);
        }
    }

    /// Notes that a mount which had a link to this steward has come with another, and a join of this `number`.
    pub(super) fn note_new_link(&mut self, now: Moment, peer: &Peer, number: u64) {
        // An heir's last link has ended with its predecessor, through no fault of the network.
        let is_heir = number >> GENERATION_SHIFT != peer.last_join >> GENERATION_SHIFT;
        if !is_heir && peer.is_live() && peer.last_join > 0 && !peer.is_stuck {
            let began = peer.heartbeat.map_or(peer.heard_at, |(_, arrived)| arrived);
            self.note_mishap(peer.record.writer, began..now);
        }
    }

    fn note_mishap(&mut self, writer: WriterId, mishap: Range<Moment>) {
        if mishap.end < self.distracted_until {
            return;
        }
        let mishaps = &mut self.links.entry(writer).or_default().mishaps;
        match mishaps.back_mut() {
            // All that one stall has held up arrives together, and the link may then be given up.
            Some(last) if mishap.start < last.end || mishap.end - last.end < EXCHANGE => {
                last.end = mishap.end
            }
            _ => mishaps.push_back(mishap),
        }
    }

    /// Notes that the store has taken a write of `writer`'s.
    pub(super) fn note_willing(&mut self, now: Moment, writer: WriterId, took: Duration) {
        if took < HICCUP {
            self.trial.quick = Some((writer, now));
        }
    }

    pub(super) fn advance(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        renewal: &Renewal,
        is_log_swamped: bool,
    ) {
        self.links.retain(|writer, link| {
            link.mishaps.retain(|mishap| now - mishap.end < LINGER);
            peers.get(*writer).is_some()
        });
        if let Some((_, since)) = self.verdict {
            // A successor cannot be named while a swap is out.
            if now - since > IDLE_ABSTENTION && renewal.swap_sent_at().is_none() {
                (self.verdict, self.excused_until) = (None, now + LEASE);
                self.have_links_worked = false;
            }
            return;
        }
        let is_slow_since = |since: Moment| {
            let from = if is_log_swamped { Some(since) } else { renewal.swap_sent_at() };
            let slow = SLOW_REQUEST + renewal.allowance();
            from.is_some_and(|from| renewal.watched(now, from.max(since)) >= slow)
        };
        let is_excused = now < self.excused_until;
        // The one troubled link may be its predecessor's.
        self.have_links_worked |= self.excused_until - now < LEASE - LINGER
            && self.links.values().filter(|link| !link.mishaps.is_empty()).count() <= 1;
        let flaw = if is_excused && !self.have_links_worked {
            return;
        } else if self.are_most_links_bad(now, peers) {
            tracing::warn!("the steward stands aside, since its links keep stalling or breaking");
            Flaw::Links
        } else if !is_excused && let Some(quick) = self.trial.advance(now, peers, is_slow_since) {
            tracing::warn!(
                "the steward stands aside, since the store answers another mount sooner"
            );
            peers[quick].candidacy = Candidacy::Willing;
            Flaw::Route
        } else {
            return self.sound_links(now, peers);
        };
        self.verdict = Some((flaw, now));
        peers.broadcast(&ToMount::Unfit);
    }

    /// One stalled link holds every mount up, and the rest then carry too little to be judged by. So after a
    /// mishap, all are asked for more heartbeats.
    fn sound_links(&mut self, now: Moment, peers: &mut Peers) {
        let is_recent = |mishap: &Range<Moment>| now - mishap.end < RESPITE;
        if self.mishaps().any(is_recent) && now - self.sounded_at >= LATENESS {
            self.sounded_at = now;
            self.links.values_mut().for_each(|link| _ = link.sounded_at.get_or_insert(now));
            peers.broadcast(&ToMount::RollCall);
        }
    }

    fn mishaps(&self) -> impl Iterator<Item = &Range<Moment>> {
        self.links.values().flat_map(|link| &link.mishaps)
    }

    fn are_most_links_bad(&self, now: Moment, peers: &Peers) -> bool {
        // One blip strikes every link at the same time, and has passed.
        let first_end = self.mishaps().map(|mishap| mishap.end).min();
        if !self.mishaps().any(|mishap| Some(mishap.start) >= first_end) {
            return false;
        }
        let link = |writer| self.links.get(&writer);
        let is_troubled = |writer| link(writer).is_some_and(|it| !it.mishaps.is_empty());
        let is_quiet = |peer: &Peer| {
            let sounded_at = link(peer.record.writer).and_then(|it| it.sounded_at);
            peer.standing == Standing::Absent || sounded_at.is_some_and(|at| now - at > EXCHANGE)
        };
        let others: Vec<_> = peers
            .others()
            .filter(|it| it.is_live() && !it.is_stuck && !peers.is_written_off(it))
            .collect();
        let troubled = others.iter().filter(|it| is_troubled(it.record.writer)).count();
        let bad = others.iter().filter(|it| is_troubled(it.record.writer) || is_quiet(it)).count();
        // One troubled link may be bad at either end, and a quiet one may lead to a mount that has died. The link to
        // the steward's own mount crosses no network, so if that is late, the machine is merely busy.
        let is_busy = |host| is_troubled(host) || link(host).is_some_and(|it| it.is_starved);
        troubled >= 2 && 2 * bad > others.len() && !peers.host.is_some_and(is_busy)
    }
}

impl Trial {
    /// Returns a mount that would do better, once the store has been slow for this one *after* it was quick for
    /// that. Otherwise the quick answer may only have been the first after an outage.
    fn advance(
        &mut self,
        now: Moment,
        peers: &mut Peers,
        is_slow_since: impl Fn(Moment) -> bool,
    ) -> Option<WriterId> {
        if !is_slow_since(Moment::default()) {
            return None;
        }
        let candidates = handover::candidates(now, peers).map(|peer| peer.record.writer);
        let candidates: Vec<_> = candidates.collect();
        let is_current = |(writer, at): &_| candidates.contains(writer) && now - *at < 2 * LINGER;
        if let Some((writer, at)) = self.quick.filter(is_current) {
            return is_slow_since(at).then_some(writer);
        }
        // One at a time, since the store may be overloaded.
        if now >= self.next_turn_at && !candidates.is_empty() {
            let writer = candidates[self.turns % candidates.len()];
            (self.turns, self.next_turn_at) = (self.turns + 1, now + RENOMINATION);
            peers[writer].send(&ToMount::Nominate);
        }
        None
    }
}
