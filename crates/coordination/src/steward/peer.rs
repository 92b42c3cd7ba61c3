//! What the steward knows about one listed writer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tarn_format::{BatchId, Ino, LooseBatch, Member, WriterId};
use tarn_host::Moment;

use super::job::{Applicant, Running};
use super::offers::Dependencies;
use super::omissions::{Needs, Recipient};
use super::outgoing::Outgoing;
use super::receipts::Receipts;
use crate::lane::Slots;
use crate::message::{Heartbeat, Message, Progress, Stored, ToMount};
use crate::timing;
use crate::weight::Weight;

/// A message of batches or excerpts ends once it has this much.
const PAGE_BYTES: usize = 1 << 20;

pub(super) struct Peer {
    /// The writer's entry in the next head.
    pub(super) record: Member,
    pub(super) standing: Standing,
    /// The first revision of the head that shows its registration or, once sealed, its end.
    pub(super) recorded_in: u64,
    /// Whether the steward knows all that this writer stored before the present epoch.
    pub(super) accounted_for: bool,
    /// What sealing its lane found, until the head records the seal.
    pub(super) last_slots: Option<Vec<Stored>>,
    /// Whether an attempt to read or seal its lane has failed.
    pub(super) has_unreadable_lane: bool,
    /// The number of its latest join.
    pub(super) last_join: u64,
    /// What that join said of its view, until it is welcomed.
    pub(super) progress: Option<Progress>,
    /// Until then, what it needs if it is to be selective from the start.
    pub(super) needs: Option<Needs>,
    pub(super) link: Option<PeerLink>,
    /// Its latest heartbeat, and when that arrived.
    pub(super) heartbeat: Option<(Heartbeat, Moment)>,
    pub(super) heard_at: Moment,
    /// For how long earlier stewards have waited for it to resume.
    pub(super) earlier_silence: Duration,
    /// The inodes of which it wants alerts, once it has said.
    pub(super) open: Option<BTreeSet<Ino>>,
    /// Until when it may answer from cache.
    pub(super) valid_until: Moment,
    /// What the steward has asked of the writer and is still waiting for, and since when.
    pub(super) demands: BTreeMap<Demand, Moment>,
    /// When the writer first joined again with a recall unanswered, if it has answered none since. Each
    /// join restarts its grace, so a mount that can dial but not answer would otherwise never run
    /// out of time.
    pub(super) in_arrears_since: Option<Moment>,
    /// Whether it has kept doing so for longer than yielding a token takes. It is then no longer believed that it is.
    pub(super) is_long_in_arrears: bool,
    /// Whether it has been believed on its present link, and so has shown that it can answer.
    pub(super) is_yielding: bool,
    /// Whether it has answered a summons, and has yet to join.
    pub(super) is_coming: bool,
    /// Whether a closed port is proof enough that it is gone.
    pub(super) is_presumed_dead: bool,
    /// Whether its process is thought to have ended.
    pub(super) is_gone: bool,
    /// Whether this machine seems to show that too. Another machine may advertise the same host, though.
    pub(super) seems_dead: bool,
    /// Whether the mount at its address denies being this writer.
    pub(super) is_disowned: bool,
    /// Whether that is certain, or it has forfeited its id, so that its locks end at once.
    pub(super) is_dead: bool,
    /// Whether it has said that it is not taking in the steward's messages.
    pub(super) is_stuck: bool,
    /// Whether an earlier steward thought so. That frees its room under a quota, and nothing else.
    pub(super) is_said_gone: bool,
    /// Whether this steward found it in a head that had stood for longer than a lease, and has not reached
    /// its machine since. If that is cut off now, the silence was its own and not an outage of the store.
    pub(super) is_long_silent: bool,
    /// Whether it has left the volume to a newcomer, and its machine has yet to answer that one's knock.
    pub(super) is_unreached: bool,
    /// Why the mount has lapsed, if it has.
    pub(super) lapse: Option<String>,
    /// As in its join.
    pub(super) doubted: Option<BatchId>,
    /// As in its last [`Join`](crate::message::Join).
    pub(super) first_writer: Option<WriterId>,
    /// False if it has said that it is a read-only mount.
    pub(super) may_store: bool,
    /// Its request to resume, until its lane can be opened again.
    pub(super) resumption: Option<Applicant>,
    /// While it is sealed (`resumption.rs`).
    pub(super) cutoffs: Vec<BatchId>,
    /// The second copies of its batches that are not on offer, each with when it arrived.
    pub(super) kept: VecDeque<(Moment, LooseBatch)>,
    pub(super) candidacy: Candidacy,
    pub(super) dependencies: Dependencies,
    /// Whether it has asked for every batch.
    pub(super) wants_all: bool,
    /// Whether it can use previews, and whether it is sending its own, unless it is to be told again.
    pub(super) has_watches: bool,
    pub(super) sends_previews: Option<bool>,
    /// Present while it is not sent every batch.
    pub(super) selective: Option<Recipient>,
    /// What it was then last told that the tail weighs, and under which revision's index.
    pub(super) told_weight: Option<(u64, Weight)>,
    /// The job that is summoning the writer, or reading its lane.
    pub(super) job: Option<Running>,
    /// What the writer's lane held while the steward was still waiting for it to join. A join
    /// discards this.
    pub(super) survey: Survey,
}

pub(super) enum Survey {
    None,
    Running(#[expect(dead_code, reason = "held to keep it running")] Running),
    Found(Slots),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It has no link. It keeps its leases, and is expected back.
    Absent,
    /// It has joined, and waits for its registration or for recovery.
    Joined,
    /// It has been welcomed.
    Present,
    /// Its lane is being sealed.
    Sealing,
    /// Its lane is sealed. Its leases are freed once the head records the seal and its
    /// read lease has run out.
    Sealed,
    /// It holds no leases. But its write lease has not run out, so it may come back with files open and locked.
    Suspended,
    /// It holds nothing, and stays listed only until its lane is checkpointed.
    Ended,
}

/// How far a mount has got towards succeeding the steward.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Candidacy {
    #[default]
    Unasked,
    Nominated {
        at: Moment,
        repeated_at: Moment,
    },
    Willing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Demand {
    /// Any message at all.
    SignOfLife,
    Join,
    Recall(u64),
    Orphans,
}

impl Demand {
    /// The reason to give for suspending a mount that has not met this demand.
    pub(super) fn neglect(self) -> &'static str {
        match self {
            Self::SignOfLife => "it did not show in time that it was alive",
            Self::Join => "it did not join in time",
            Self::Recall(_) => "it did not give back a lease in time",
            Self::Orphans => "it did not say in time which deleted files it has open",
        }
    }
}

pub(super) struct PeerLink {
    pub(super) number: u64,
    pub(super) outgoing: Outgoing,
    pub(super) receipts: Receipts,
    /// The last ticket for which the deputy has yet to answer, and since when it has owed any.
    pub(super) owed_receipt: Option<(u64, Moment)>,
    pub(super) _listener: Running,
}

impl Peer {
    pub(super) fn new(record: Member, now: Moment) -> Self {
        Self {
            record,
            standing: Standing::Absent,
            recorded_in: 0,
            accounted_for: false,
            last_slots: None,
            has_unreadable_lane: false,
            last_join: 0,
            progress: None,
            needs: None,
            link: None,
            heartbeat: None,
            heard_at: now,
            earlier_silence: Duration::ZERO,
            open: None,
            valid_until: Moment::default(),
            demands: BTreeMap::new(),
            in_arrears_since: None,
            is_long_in_arrears: false,
            is_yielding: false,
            is_coming: false,
            is_presumed_dead: false,
            is_gone: false,
            seems_dead: false,
            is_disowned: false,
            is_dead: false,
            is_stuck: false,
            is_said_gone: false,
            is_long_silent: false,
            is_unreached: false,
            lapse: None,
            doubted: None,
            first_writer: None,
            may_store: true,
            resumption: None,
            cutoffs: Vec::new(),
            kept: VecDeque::new(),
            candidacy: Candidacy::default(),
            dependencies: Dependencies::default(),
            wants_all: false,
            has_watches: false,
            sends_previews: Some(false),
            selective: None,
            told_weight: None,
            job: None,
            survey: Survey::None,
        }
    }

    pub(super) fn is_on_link(&self, number: u64) -> bool {
        self.link.as_ref().is_some_and(|link| link.number == number)
    }

    /// Whether it may still write.
    pub(super) fn is_live(&self) -> bool {
        matches!(self.standing, Standing::Absent | Standing::Joined | Standing::Present)
    }

    /// Whether its leases have been freed.
    pub(super) fn holds_nothing(&self) -> bool {
        matches!(self.standing, Standing::Suspended | Standing::Ended)
    }

    pub(super) fn is_sealed(&self) -> bool {
        self.record.end.is_some_and(|end| end.sealed)
    }

    /// Whether it is suspended, and nothing is left of it to resume. A closed port does not show that, since it may be a firewall's.
    pub(super) fn has_crashed(&self) -> bool {
        self.standing == Standing::Suspended
            && (self.is_dead || self.is_disowned || self.seems_dead || self.is_said_gone)
            && self.resumption.is_none()
    }

    /// Whether it may have files open, and cannot be asked which.
    pub(super) fn is_out_of_touch(&self) -> bool {
        matches!(self.standing, Standing::Sealing | Standing::Sealed | Standing::Suspended)
    }

    /// Whether it has yet to be given its one chance to show that its lease has not run out.
    pub(super) fn must_be_summoned(&self) -> bool {
        self.is_long_silent && !self.is_gone && self.job.is_none() && self.resumption.is_none()
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.is_live() && self.heartbeat.is_some_and(|(heartbeat, _)| heartbeat.in_use)
    }

    /// Whether it has missed a heartbeat by a clear margin.
    pub(super) fn is_silent(&self, now: Moment) -> bool {
        let interval = if self.is_in_use() { timing::HEARTBEAT } else { timing::IDLE_HEARTBEAT };
        self.is_live() && now - self.heard_at > interval + timing::HICCUP
    }

    /// Whether it holds leases that it will probably give up only by being suspended.
    pub(super) fn is_unresponsive(&self, now: Moment) -> bool {
        let is_late = |since: Moment| now - since.max(self.heard_at) > timing::MOMENT;
        !self.holds_nothing()
            && (self.link.is_none() || self.is_stuck || self.recalled_at().is_some_and(is_late))
    }

    /// Since when it has left a recall unanswered.
    pub(super) fn recalled_at(&self) -> Option<Moment> {
        let recalls = self.demands.iter().filter(|(demand, _)| matches!(demand, Demand::Recall(_)));
        recalls.map(|(_, since)| *since).min()
    }

    pub(super) fn demand(&mut self, demand: Demand, now: Moment) {
        if self.is_live() {
            self.demands.entry(demand).or_insert(now);
        }
    }

    pub(super) fn send(&mut self, message: &ToMount) {
        self.send_encoded(message.encode());
    }

    pub(super) fn send_in_pages<T>(
        &mut self,
        items: impl Iterator<Item = T>,
        size: impl Fn(&T) -> usize,
        message: impl Fn(Vec<T>) -> ToMount,
    ) {
        let mut items = items.peekable();
        while items.peek().is_some() {
            let mut bytes = 0;
            let has_room = || items.next_if(|_| bytes < PAGE_BYTES).inspect(|it| bytes += size(it));
            self.send(&message(std::iter::from_fn(has_room).collect()));
        }
    }

    pub(super) fn send_encoded(&mut self, message: Bytes) {
        if let Some(outgoing) = self.outgoing() {
            outgoing.send(message);
        }
    }

    /// Queues a message that nobody is waiting for, to be sent with the next urgent one.
    pub(super) fn defer(&mut self, message: Bytes) {
        if let Some(outgoing) = self.outgoing() {
            outgoing.defer(message);
        }
    }

    /// Sends a message if the mount has been welcomed. A mount that has not will learn the same
    /// from its welcome.
    pub(super) fn outgoing(&mut self) -> Option<&mut Outgoing> {
        let link = self.link.as_mut().filter(|_| self.standing == Standing::Present)?;
        Some(&mut link.outgoing)
    }
}
