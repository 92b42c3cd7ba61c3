//! What a mount knows, and the three ways in which it can lose some of it.
//!
//! A broken link costs its validity. A suspension also costs its leases, and the work of making
//! again what it had not stored. A lapse costs those changes, and so the right to write.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tarn_chunks::Reader;
use tarn_format::{BatchId, Epoch, Head, Ino, Key, KeyRange, Seat, WriterId};
use tarn_host::Moment;
use tokio::sync::{mpsc, oneshot};

use super::Shared;
use super::alerts::Alert;
use super::feed::Tap;
use super::holdings::Holdings;
use super::outbox::Outbox;
use super::own_lane::OwnLane;
use super::revival::Life;
use super::session::Session;
use super::supervisor::Signal;
use super::view::View;
use super::vigil::{Look, Vigil};
use crate::message::{Roster, ToSteward};
use crate::previews::News;
use crate::{MountError, Timing};

/// A mount in use that has less validity than this has missed a renewal.
const VALIDITY_LOW: Duration = Duration::from_millis(900);
/// A steward that leaves a heartbeat unanswered for longer may have renewed the head and not said
/// so. Every wait for it runs from when that renewal is first seen.
const ANSWER: Duration = Duration::from_millis(100);
/// How long the steward has to renew the head for a mount that was idle.
const WAKING: Duration = Duration::from_millis(400);
/// A lease this old has missed even an idle steward's renewals.
const LEASE_AGE_HIGH: Duration = Duration::from_secs(10);

pub(super) struct State {
    /// The time when the lock was taken.
    pub(super) now: Moment,
    pub(super) view: View,
    pub(super) writer: Option<Writer>,
    pub(super) session: Option<Session>,
    /// What a visitor has instead of a session while no steward is at work.
    pub(super) vigil: Option<Vigil>,
    pub(super) last_look: Look,
    /// Rises whenever the link is given up, so that what still comes from an old one is ignored.
    pub(super) link_number: u64,
    /// The highest epoch heard of. A steward of a lower one is never believed.
    pub(super) epoch: Epoch,
    /// The latest revision of the head that a steward has spoken of, and when it first did.
    pub(super) revision: Option<(u64, Moment)>,
    pub(super) roster: Roster,
    /// Whether the last steward to say had small batches ride in its lane.
    pub(super) shares_lane: bool,

    /// When the last heartbeat that any steward answered had been sent.
    pub(super) answered_at: Moment,
    /// `None` until the first renewal.
    pub(super) lease_until: Option<Moment>,
    /// Why this mount may no longer write.
    pub(super) lapse: Option<String>,
    /// The inodes whose changes were lost to the lapse.
    pub(super) lost: BTreeSet<Ino>,
    pub(super) may_revive: bool,
    pub(super) life: Life,
    /// What earlier lives lost, until an fsync has said so.
    pub(super) lost_earlier: BTreeSet<Ino>,
    pub(super) mount_failure: Option<MountError>,
    pub(super) is_leaving: bool,

    pub(super) used_at: Moment,
    pub(super) in_use_since: Moment,
    pub(super) operations_waiting: usize,
    pub(super) requests_made: u64,
    pub(super) recalls_received: u64,
    pub(super) ticker_wakes_at: Moment,
    /// Dropping a sender wakes whoever watches its key.
    pub(super) watches: BTreeMap<Key, Vec<oneshot::Sender<()>>>,
    pub(super) taps: Vec<Tap>,
    pub(super) alerts: Option<mpsc::UnboundedSender<Alert>>,
    pub(super) collections: Vec<oneshot::Sender<bool>>,
}

/// What belongs to one registration.
pub(super) struct Writer {
    pub(super) id: WriterId,
    pub(super) seat: Seat,
    pub(super) inodes_created: u32,
    pub(super) outbox: Outbox,
    pub(super) lane: OwnLane,
    /// Between two links: the leases that it held. They are good for as long as the head lists it.
    pub(super) retained: Holdings,
    /// The files that the open batch changes, and that were not private.
    pub(super) changed_files: Vec<Ino>,
    /// The news of each batch that not every mount has had.
    pub(super) unannounced: VecDeque<(u64, News)>,
    /// Whether it knows that its lane is sealed, and has yet to be welcomed back.
    pub(super) is_suspended: bool,
    /// How often it has been suspended.
    pub(super) suspensions: u64,
    /// When it last changed anything.
    pub(super) changed_at: Option<Moment>,
}

/// A writer, between one suspension or resumption and the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Identity {
    pub(super) writer: WriterId,
    pub(super) is_suspended: bool,
    suspensions: u64,
}

impl Writer {
    pub(super) fn new(id: WriterId, seat: Seat) -> Self {
        Self {
            id,
            seat,
            inodes_created: 0,
            outbox: Outbox::new(BatchId { writer: id, sequence: 1 }),
            lane: OwnLane::default(),
            retained: Holdings::default(),
            changed_files: Vec::new(),
            unannounced: VecDeque::new(),
            is_suspended: false,
            suspensions: 0,
            changed_at: None,
        }
    }

    /// The keys of the inodes that it has yet to create.
    pub(super) fn fresh_keys(&self) -> KeyRange {
        Key::first_of(Ino::new(self.id, self.inodes_created))
            ..Key::first_of(Ino::new(WriterId(self.id.0 + 1), 0))
    }
}

impl State {
    pub(super) fn new(reader: Reader, head: &Head, now: Moment) -> Self {
        Self {
            now,
            view: View::new(reader, &head.manifest),
            writer: None,
            session: None,
            vigil: None,
            last_look: Look::default(),
            link_number: 0,
            epoch: head.epoch,
            revision: None,
            roster: Roster::default(),
            shares_lane: false,
            answered_at: now,
            lease_until: None,
            lapse: None,
            lost: BTreeSet::new(),
            may_revive: false,
            life: Life::default(),
            lost_earlier: BTreeSet::new(),
            mount_failure: None,
            is_leaving: false,
            used_at: now,
            in_use_since: now,
            operations_waiting: 0,
            requests_made: 0,
            recalls_received: 0,
            ticker_wakes_at: now,
            watches: BTreeMap::new(),
            taps: Vec::new(),
            alerts: None,
            collections: Vec::new(),
        }
    }

    pub(super) fn writer_id(&self) -> Option<WriterId> {
        self.writer.as_ref().map(|writer| writer.id)
    }

    pub(super) fn identity(&self) -> Option<Identity> {
        let Writer { id: writer, is_suspended, suspensions, .. } = *self.writer.as_ref()?;
        Some(Identity { writer, is_suspended, suspensions })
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
    pub(super) fn is_valid(&self) -> bool {
        self.has_validity() && !self.must_redo()
    }

    pub(super) fn has_validity(&self) -> bool {
        self.session.as_ref().is_some_and(|session| self.now < session.valid_until)
    }

    /// Whether the view lacks changes that programs have been told of.
    pub(super) fn must_redo(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.outbox.redo.is_pending())
    }

    /// Whether the steward has been answering. If not, this mount may soon be suspended, so it
    /// makes no more changes and stores those that it has made at once.
    pub(super) fn is_in_touch(&self) -> bool {
        self.session.as_ref().is_some_and(|session| {
            let interval =
                if self.is_in_use() { Timing::HEARTBEAT } else { Timing::IDLE_HEARTBEAT };
            self.now - session.renewed_for < interval + Timing::HICCUP
        })
    }

    pub(super) fn is_in_use(&self) -> bool {
        self.now - self.used_at < Timing::LINGER || self.operations_waiting > 0 || self.is_leaving
    }

    /// Whether the steward is giving this mount all that it should.
    pub(super) fn is_served(&self) -> bool {
        let Some(session) = &self.session else { return self.vigil.is_some() };
        let has_validity =
            session.valid_until - self.now > VALIDITY_LOW || self.now - self.in_use_since < WAKING;
        let has_lease =
            self.lease_until.is_some_and(|until| until - self.now > Timing::LEASE - LEASE_AGE_HIGH);
        let is_ignored = session.unanswered_since.is_some_and(|since| self.now - since >= ANSWER);
        // A steward that is cut off stands aside only briefly, so even an idle mount must notice.
        has_lease
            && if self.is_in_use() {
                has_validity && !is_ignored
            } else {
                session.hears_steward(self.now)
            }
    }

    pub(super) fn wake_watchers(&mut self, range: &KeyRange) {
        self.watches.retain(|key, _| !range.contains(key));
    }
}

impl Shared {
    /// Notes an operation. An idle mount has no validity, so it must ask at once.
    pub(super) fn note_use(&self, state: &mut State) {
        let was_idle = !state.is_in_use();
        state.used_at = state.now;
        if was_idle {
            state.in_use_since = state.now;
            self.send_heartbeat(state);
            self.rearm.notify_one();
        }
    }

    /// Gives up the link, or the vigil. What is not durable now goes to this mount's own lane.
    pub(super) fn disconnect(&self, state: &mut State) {
        state.link_number += 1;
        state.vigil = None;
        if let (Some(session), Some(writer)) = (state.session.take(), &mut state.writer) {
            if self.setup.may_store {
                writer.retained = session.holdings;
            } else {
                // It cannot store what it carries, so it gives up the leases that came with that.
                writer.outbox.abandon_carried();
            }
        }
        state.watches.clear();
        self.rearm.notify_one();
        self.progress.notify_waiters();
    }

    /// Stops using the lane and the leases of `writer`, which is sealed, and asks to resume.
    pub(super) fn suspend(&self, state: &mut State, writer: WriterId) {
        if !self.setup.may_store || state.is_leaving {
            return self.expire(state, writer);
        }
        let is_news = |current: &Writer| current.id == writer && !current.is_suspended;
        if !state.writer.as_ref().is_some_and(is_news) {
            return;
        }
        tracing::warn!(%writer, "this mount has been suspended, and will ask to resume");
        self.disconnect(state);
        let writer = state.writer.as_mut().expect("just seen");
        writer.outbox.redo.suspend(&state.view, writer.seat);
        writer.outbox.restart(writer.outbox.open_id());
        writer.lane = OwnLane::after(writer.lane.settled_slot());
        (writer.retained, writer.changed_files) = Default::default();
        (writer.is_suspended, writer.suspensions) = (true, writer.suspensions + 1);
        self.signal(Signal::Restart);
    }

    /// Carries on as a new writer, since the id of `writer` is no longer kept for it.
    pub(super) fn expire(&self, state: &mut State, writer: WriterId) {
        if state.writer_id() != Some(writer) {
            return;
        }
        // A mount that was given up early, being taken for dead, loses only what it still holds.
        let ended = state.lease_until.unwrap_or(state.now);
        let renewed_at = Moment(ended.0.saturating_sub(Timing::LEASE));
        let as_of = if ended < state.now { renewed_at } else { state.now + Timing::LEASE };
        if self.holds_write_lease(state, as_of) {
            self.lapse(state, "it was suspended, and did not come back within its lease");
        } else {
            tracing::info!(%writer, "this mount's lane has ended, and it had nothing to lose");
            self.start_afresh(state);
        }
    }

    /// Whether this mount has a write lease to lose: it has unsaved changes, locks or files open
    /// for writing, or it changed something in the lease's length before `as_of`.
    pub(super) fn holds_write_lease(&self, state: &State, as_of: Moment) -> bool {
        let has_changed = |writer: &Writer| {
            writer.outbox.redo.has_changes()
                || writer.changed_at.is_some_and(|at| as_of - at < Timing::LEASE)
        };
        state.lapse.is_none()
            && (self.in_use.has_stakes() || state.writer.as_ref().is_some_and(has_changed))
    }

    pub(super) fn lapse(&self, state: &mut State, reason: &str) {
        let until = if state.may_revive { "has rejoined" } else { "is mounted again" };
        tracing::error!("this mount has lapsed, and refuses writes until it {until}: {reason}");
        state.lapse = Some(reason.into());
        self.in_use.forfeit_stakes();
        state.lost.extend(state.writer.iter().flat_map(|writer| writer.outbox.inodes()));
        self.start_afresh(state);
    }

    fn start_afresh(&self, state: &mut State) {
        state.writer = None;
        self.disconnect(state);
        self.signal(Signal::Restart);
    }
}
