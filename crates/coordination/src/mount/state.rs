//! What a mount knows. Transactions, and the steward's messages, each hold the lock on all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tarn_chunks::Reader;
use tarn_estate::Estate;
use tarn_format::{Epoch, Head, Ino, Key, KeyRange, Term, WriterId};
use tarn_host::{Moment, Secret, Task};
use tokio::sync::{mpsc, oneshot, watch};

use super::budget::Budget;
use super::bursts::Bursts;
use super::deputy::Kept;
use super::doubt::Doubt;
use super::headway::Headway;
use super::holdings::Holdings;
use super::in_use::Stake;
use super::listeners::{Alert, Batches, FeedPosition, Interest, Tap};
use super::liveness::Liveness;
use super::outbox::Loss;
use super::session::Session;
use super::view::View;
use super::window::{Standstill, Window};
use super::writer::{Life, Writer};
use crate::MountError;
use crate::keeper::Deputy;
use crate::message::{Roster, ToSteward};
use crate::steward::Memoirs;
use crate::timing::drift_over;

/// Where a mount is in falling asleep and waking (see `dormancy.rs`).
#[derive(Clone, Copy)]
pub(super) enum Dormancy {
    /// It has never slept.
    Awake,
    /// It is leaving in order to sleep. An operation has been waiting since `roused_at`.
    Leaving {
        roused_at: Option<Moment>,
    },
    Asleep,
    /// It has slept, so anything may have been done to the volume since it first read the head.
    Woken,
}

/// The last life in which an inode lost changes.
#[derive(Clone, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct EarlierLoss {
    #[n(0)] pub(super) life: Life,
    #[n(1)] pub(super) is_reported: bool,
}

/// The lost writes for which a mount has [stopped](super::stop).
#[derive(Clone, Default, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Stop {
    #[n(0)] pub(super) files: BTreeSet<Ino>,
    /// Whether a program in no run has made or seen any of their lost writes.
    #[n(1)] pub(super) is_told: bool,
    /// Present once a close of those writes has failed unheard, so that its program takes them to be saved.
    #[n(2)] pub(super) has_misled: Option<bool>,
}

pub(super) struct State {
    /// The time when the lock was taken.
    pub(super) now: Moment,
    pub(super) view: View,
    /// As in the first head that this mount read, in whichever process.
    pub(super) secret: Secret,
    /// The last term that it knew of when it started or fell asleep. An heir's first head must follow from that.
    pub(super) term: Option<Term>,
    pub(super) writer: Option<Writer>,
    pub(super) session: Option<Session>,
    /// What a read-only mount has instead of a session while no steward is at work.
    pub(super) polling: Option<Polling>,
    pub(super) last_look: Look,
    /// Rises whenever the link is given up, so that what still comes from an old one is ignored.
    pub(super) link_number: u64,
    /// The highest epoch heard of. A steward of a lower one is never believed.
    pub(super) epoch: Epoch,
    /// What the last steward to welcome this mount said of its read leases, and its epoch.
    pub(super) read_lease_max: Option<(Epoch, Duration)>,
    /// The last revision of that steward's head to have been read, and when the read leases that it allows end.
    pub(super) read_leases_end: Option<(u64, Moment)>,
    pub(super) roster: Roster,
    /// Set while mounts that the roster cannot list may have pages of files older than this writer.
    pub(super) first_new_writer: Option<WriterId>,
    /// Set by the steward that this mount last started.
    pub(super) deputy: Deputy,
    pub(super) memoirs: Memoirs,
    /// What this mount keeps as a deputy itself.
    pub(super) kept: Kept,
    pub(super) bursts: Bursts,
    /// The writers that will never be back, for as long as a steward may still list them.
    pub(super) dead: BTreeSet<WriterId>,
    /// The same for those that were missing from this machine when this mount started.
    pub(super) missing: BTreeSet<WriterId>,
    /// The writers that this mount has been, and that may not be all in the index, each with its last durable batch.
    pub(super) abandoned_lanes: BTreeMap<WriterId, u64>,
    /// Whether small batches go to the shared lane, as the steward last said.
    pub(super) shares_lane: bool,
    /// Present if the volume's requests are capped.
    pub(super) budget: Option<Budget>,

    /// When this mount last changed anything.
    pub(super) changed_at: Option<Moment>,
    /// Why this mount may no longer write.
    pub(super) lapse: Option<String>,
    /// The inodes whose changes were lost to the lapse, each with the gravest.
    pub(super) lost: BTreeMap<Ino, Loss>,
    /// See [`Mount::lost_changes`](super::Mount::lost_changes).
    pub(super) lost_changes: BTreeSet<Key>,
    /// Whether a program in no run may have acted on any of them.
    pub(super) is_loss_told: bool,
    /// The commits among them, until they are handed over. Their marks may have gone with them.
    pub(super) lost_commits: Vec<(Ino, u64)>,
    /// Set until a steward has had the chance to say that those changes have survived.
    pub(super) doubt: Option<Doubt>,
    pub(super) stop: Option<Stop>,
    /// How many stops have come and gone without a lapse.
    pub(super) stops_ended: u64,
    pub(super) revives_unasked: bool,
    /// Whether a control plane has said that this mount is gone, so that its lapse ends only if that is asked for.
    pub(super) is_expelled: bool,
    /// As in a [`Join`](crate::message::Join).
    pub(super) first_writer: Option<WriterId>,
    /// Whether the present lapse may end, whatever it has lost.
    pub(super) is_revival_asked: bool,
    pub(super) life: Life,
    /// The number of the present [spell](super::Spell).
    pub(super) spells: watch::Sender<u64>,
    /// The inodes whose changes were lost in earlier lives.
    pub(super) lost_earlier: BTreeMap<Ino, EarlierLoss>,
    /// The open inodes with changes that this mount was carrying when its id expired, until its next welcome.
    pub(super) dropped: BTreeSet<Ino>,
    pub(super) mount_failure: Option<MountError>,
    /// Whether this mount last became the steward while every seat was taken.
    pub(super) took_office_unseated: bool,
    /// Whether, as it was starting, a steward's machine answered and its process did not.
    pub(super) has_found_stall: bool,
    pub(super) window: Window,
    pub(super) standstill: Option<Standstill>,
    pub(super) headway: Option<Headway>,
    /// The last commits are being made, which comes before leaving.
    pub(super) is_unmounting: bool,
    /// It is leaving or has left, either for good or to sleep.
    pub(super) is_leaving: bool,
    pub(super) dormancy: Dormancy,
    pub(super) fell_asleep_at: Moment,

    pub(super) liveness: Arc<Mutex<Liveness>>,
    /// When a transaction last ran.
    pub(super) used_at: Moment,
    pub(super) requests_made: u64,
    /// When it last had to ask for an exclusive lease.
    pub(super) asked_to_write_at: Option<Moment>,
    pub(super) recalls_received: u64,
    pub(super) ticker_wakes_at: Moment,
    /// Dropping a sender wakes whoever watches its key.
    pub(super) watches: BTreeMap<Key, Vec<oneshot::Sender<()>>>,
    pub(super) taps: Vec<Tap>,
    /// Whoever needs every batch holds a clone.
    pub(super) interest: Interest,
    pub(super) alerts: Option<mpsc::UnboundedSender<Alert>>,
    /// The alerts that wait for an heir's listener, since its kernel has files open from the start.
    pub(super) early_alerts: Option<mpsc::UnboundedReceiver<Alert>>,
    /// Dropping a sender ends the wait for another mount to finish its releases of locks.
    pub(super) release_questions: BTreeMap<u64, oneshot::Sender<()>>,
    pub(super) collections: Vec<oneshot::Sender<bool>>,

    pub(super) estate: Estate,
    /// How many processes have been this mount before this one.
    pub(super) generation: u64,
    /// Stands in for a predecessor's stakes, until its programs' files have been taken over.
    pub(super) inherited_stake: Option<Stake>,
    /// How far the taps have got, and how far the reader that an heir must stand in for has.
    pub(super) published: FeedPosition,
    pub(super) followed: Option<FeedPosition>,
    /// The batches since a predecessor's reader stopped.
    pub(super) inherited_feed: Option<(Batches, bool)>,
}

/// The number of a look, counted as they begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Look(pub(super) u64);

/// The state of a read-only mount that is polling the store (see `polling.rs`).
pub(super) struct Polling {
    /// The latest look that the view shows.
    pub(super) confirmed_by: Look,
    /// The latest look that an operation is waiting for.
    pub(super) awaited: Look,
    /// Whether looks take so long that one after another would leave gaps between their terms.
    pub(super) is_slow: bool,
    /// A transaction needs leases and a writer, so polling provides a shared lease on all
    /// keys, and a placeholder writer.
    pub(super) holdings: Holdings,
    pub(super) nobody: Writer,
    pub(super) _looking: Task,
}

impl State {
    pub(super) fn new(reader: Reader, head: &Head, now: Moment, estate: Estate) -> Self {
        let (alerts, early_alerts) = estate.is_inherited().then(mpsc::unbounded_channel).unzip();
        Self {
            now,
            view: View::new(reader, &head.manifest),
            secret: head.secret,
            term: None,
            writer: None,
            session: None,
            polling: None,
            last_look: Look::default(),
            link_number: 0,
            epoch: head.epoch,
            read_lease_max: None,
            read_leases_end: None,
            roster: Roster::default(),
            first_new_writer: None,
            deputy: Deputy::default(),
            memoirs: Memoirs::default(),
            kept: Kept::default(),
            bursts: Bursts::default(),
            dead: BTreeSet::new(),
            missing: BTreeSet::new(),
            abandoned_lanes: BTreeMap::new(),
            shares_lane: false,
            budget: None,
            changed_at: None,
            lapse: None,
            lost: BTreeMap::new(),
            lost_changes: BTreeSet::new(),
            is_loss_told: false,
            stop: None,
            stops_ended: 0,
            lost_commits: Vec::new(),
            doubt: None,
            revives_unasked: false,
            is_expelled: false,
            first_writer: None,
            is_revival_asked: false,
            life: Life::default(),
            spells: watch::Sender::default(),
            lost_earlier: BTreeMap::new(),
            dropped: BTreeSet::new(),
            mount_failure: None,
            took_office_unseated: false,
            has_found_stall: false,
            window: Window::default(),
            standstill: None,
            headway: None,
            is_unmounting: false,
            is_leaving: false,
            dormancy: Dormancy::Awake,
            fell_asleep_at: now,
            used_at: now,
            liveness: Arc::new(Mutex::new(Liveness::new(now))),
            requests_made: 0,
            asked_to_write_at: None,
            recalls_received: 0,
            ticker_wakes_at: now,
            watches: BTreeMap::new(),
            taps: Vec::new(),
            interest: Interest::default(),
            alerts,
            early_alerts,
            release_questions: BTreeMap::new(),
            collections: Vec::new(),
            estate,
            generation: 0,
            inherited_stake: None,
            published: FeedPosition::default(),
            followed: None,
            inherited_feed: None,
        }
    }

    pub(super) fn writer_id(&self) -> Option<WriterId> {
        self.writer.as_ref().map(|writer| writer.id)
    }

    /// Takes in a `head` that has just been read.
    pub(super) fn note_head(&mut self, head: &Head) {
        self.hear_of(head.epoch);
        self.writer.iter().for_each(|it| Headway::note(&mut self.headway, self.now, it, head));
        if let Some((_, longest)) = self.read_lease_max.filter(|(epoch, _)| *epoch == head.epoch)
            && self.read_leases_end.is_none_or(|(revision, _)| revision < head.revision)
        {
            let longest = longest.max(head.long_read_lease());
            self.read_leases_end = Some((head.revision, self.now + longest + drift_over(longest)));
        }
    }

    pub(super) fn hear_of(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    pub(super) fn send(&self, message: &ToSteward) {
        if let Some(session) = &self.session {
            session.sender.send(message);
        }
    }

    /// Sends an answer, unless the link that asked for it has been given up.
    pub(super) fn send_on(&self, link_number: u64, message: &ToSteward) {
        if self.link_number == link_number {
            self.send(message);
        }
    }

    /// Whether this mount may answer from what it knows.
    pub(super) fn has_read_lease(&self) -> bool {
        !self.is_dormant()
            && self.session.as_ref().is_some_and(|session| self.now < session.valid_until)
    }

    pub(super) fn is_in_touch(&self) -> bool {
        self.liveness.lock().is_in_touch(self.now)
    }

    pub(super) fn is_mounting(&self) -> bool {
        self.liveness.lock().is_mounting()
    }

    /// Whether this mount is asleep, or falling asleep.
    pub(super) fn is_dormant(&self) -> bool {
        matches!(self.dormancy, Dormancy::Leaving { .. } | Dormancy::Asleep)
    }

    pub(super) fn is_leaving_for_good(&self) -> bool {
        self.is_leaving && !self.is_dormant()
    }

    pub(super) fn has_woken(&self) -> bool {
        matches!(self.dormancy, Dormancy::Woken)
    }

    /// Whether it has slept, and has not been served since.
    pub(super) fn is_waking(&self) -> bool {
        self.has_woken() && self.is_mounting()
    }

    /// Whether it cannot wake, for a reason that is no outage.
    pub(super) fn is_turned_away(&self) -> bool {
        self.mount_failure.as_ref().is_some_and(MountError::is_lasting) && self.is_waking()
    }

    pub(super) fn is_served(&self) -> bool {
        self.polling.is_some() || self.liveness.lock().is_served(self.now)
    }

    pub(super) fn wake_watchers(&mut self, range: &KeyRange) {
        self.watches.extract_if(range.clone(), |_, _| true).for_each(drop);
    }
}
