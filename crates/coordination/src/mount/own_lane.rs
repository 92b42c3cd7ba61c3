//! Appending to this mount's lane: several PUTs in flight, acknowledged strictly in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tarn_format::{DurableBatch, Epoch, LooseBatch, ObjectId, WriterId, segment};
use tarn_host::{Moment, Task};
use tarn_store::Created;

use super::Shared;
use super::state::{State, Writer};
use crate::Timing;
use crate::lane::WINDOW;
use crate::message::{Stored, ToSteward};

/// The first few commits leave at once. Beyond that they wait a little, and share a PUT.
const UNPACED_PUTS: usize = 4;
const PACE: Duration = Duration::from_millis(6);
/// The shared lane's pace, which sets what a busy volume pays. Segments are acknowledged in order,
/// so two copies of each at this pace are quicker than twice as many segments.
const SHARED_PACE: Duration = Duration::from_millis(24);
/// A commit that comes this soon after the last one landed was probably waiting for it.
const BACK_TO_BACK: Duration = Duration::from_millis(60);
/// After this many of those in a row, the store's latency is what a program's time is going on.
const STREAK_TO_RACE: u32 = 2;
const COPIES_RACED: u32 = 2;
/// If they also come one at a time and this close, each millisecond saved on one is saved on the
/// whole job, so more copies are worth their price.
const IN_SERIES: Duration = Duration::from_millis(15);
const COPIES_IN_SERIES: u32 = 4;

/// What a lane is being used for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// Every mount commits to its own.
    Private,
    /// It carries every mount's small batches.
    Shared,
    /// It takes what is too large for the shared lane, or too slow there.
    Overflow,
}

#[derive(Default)]
pub(super) struct OwnLane {
    /// The slots up to this one are in the store.
    settled_slot: u64,
    /// The slots after it.
    in_flight: VecDeque<Flight>,
    last_sent: Moment,
    last_landed: Moment,
    /// How many segments in a row have been sent back to back.
    streak: u32,
    /// How many in a row have been sent in series.
    series: u32,
    /// Settled slots that are not known to be folded, for the next steward.
    unfolded: VecDeque<Stored>,
    /// The epoch in which its writer was last welcomed.
    epoch: Option<Epoch>,
    /// When to look for a seal that an earlier steward may have left.
    probe_at: Option<Moment>,
}

struct Flight {
    _put: Task,
    /// Set once it has landed.
    batches: Option<Vec<DurableBatch>>,
}

impl OwnLane {
    /// When the next segment may leave; `None` while the window is full.
    pub(super) fn opens_at(&self, role: Role) -> Option<Moment> {
        let pace = match self.in_flight.len() {
            flying if flying as u64 >= WINDOW => return None,

            _ if role == Role::Shared => SHARED_PACE,
            flying if flying < UNPACED_PUTS => Duration::ZERO,
            _ => PACE,
        };
        Some(self.last_sent + pace)
    }

    /// How many copies the segment that leaves now is worth.
    fn copies_of_next(&mut self, now: Moment, role: Role) -> u32 {
        let gap = now - self.last_landed;
        let count = |run: u32, goes_on| if goes_on { run.saturating_add(1) } else { 0 };
        self.streak = count(self.streak, gap < BACK_TO_BACK);
        self.series = count(self.series, gap < IN_SERIES && !self.is_sending());
        match role {
            Role::Private if self.series >= STREAK_TO_RACE => COPIES_IN_SERIES,
            Role::Private if self.streak >= STREAK_TO_RACE => COPIES_RACED,
            Role::Shared => COPIES_RACED,
            Role::Private | Role::Overflow => 1,
        }
    }

    pub(super) fn is_sending(&self) -> bool {
        !self.in_flight.is_empty()
    }

    pub(super) fn settled_slot(&self) -> u64 {
        self.settled_slot
    }

    pub(super) fn unfolded_after(&self, slot: u64) -> impl Iterator<Item = Stored> {
        self.unfolded.iter().filter(move |stored| stored.slot > slot).cloned()
    }

    pub(super) fn note_welcome(&mut self, now: Moment, epoch: Epoch) {
        if self.epoch.replace(epoch).is_some_and(|last| last != epoch) {
            // By then no earlier steward is sending seals any more.
            self.probe_at = Some(now + Timing::VALIDITY);
        }
    }

    pub(super) fn note_folded(&mut self, slot: u64) {
        self.unfolded.retain(|stored| stored.slot > slot);
    }
}

impl Shared {
    /// A steward may seal a lane and be replaced before the head records that. Its writer is then
    /// taken back, and would lapse at its next commit, perhaps hours later. An empty segment finds
    /// such a seal while there may be nothing to lose, and takes the slot from one that is late.
    pub(super) fn probe_lane(self: &Arc<Self>, state: &mut State) {
        let (now, Some(writer)) = (state.now, &mut state.writer) else { return };
        let may_send = self.setup.may_store
            && !state.is_leaving
            && writer.lane.opens_at(Role::Overflow).is_some();
        if may_send && writer.lane.probe_at.take_if(|at| *at <= now).is_some() {
            tracing::debug!("probing this mount's lane for a seal");
            self.append_segment(now, writer, Vec::new(), Role::Overflow);
        }
    }

    pub(super) fn append_segment(
        self: &Arc<Self>,
        now: Moment,
        writer: &mut Writer,
        batches: Vec<LooseBatch>,
        role: Role,
    ) {
        let lane = &mut writer.lane;
        let copies = lane.copies_of_next(now, role);
        let slot = lane.settled_slot + lane.in_flight.len() as u64 + 1;
        let put = self.clone().put_segment(writer.id, slot, lane.settled_slot, batches, copies);
        lane.in_flight
            .push_back(Flight { _put: Task::spawn(&self.setup.host, put), batches: None });
        lane.last_sent = now;
    }

    async fn put_segment(
        self: Arc<Self>,
        writer: WriterId,
        slot: u64,
        settled_slot: u64,
        batches: Vec<LooseBatch>,
        copies: u32,
    ) {
        let object = ObjectId::Segment { writer, slot };
        let (body, batches) = segment::encode(self.reader.volume(), object, settled_slot, &batches);
        // A slot's bytes never change once sent, and nothing but a lapse ends the trying.
        let (store, key) = (&self.setup.store, object.to_string());
        let created = loop {
            match store.create_racing(&key, body.clone(), copies).await {
                Ok(created) => break created,
                Err(error) => tracing::warn!("still trying to store {object}: {error}"),
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        match created {
            Created::Won => {
                self.reader.remember(object, body);
                self.with_state(|state| self.landed(state, writer, slot, batches));
            }
            Created::Taken(_) => {
                tracing::debug!("found a seal at {object}");
                self.with_state(|state| self.evicted(state, writer));
            }
        }
    }

    fn landed(
        self: &Arc<Self>,
        state: &mut State,
        id: WriterId,
        slot: u64,
        batches: Vec<DurableBatch>,
    ) {
        let Some(Writer { lane, outbox, .. }) =
            state.writer.as_mut().filter(|writer| writer.id == id)
        else {
            return;
        };
        lane.in_flight[(slot - lane.settled_slot - 1) as usize].batches = Some(batches);
        while let Some(batches) =
            lane.in_flight.front_mut().and_then(|flight| flight.batches.take())
        {
            lane.in_flight.pop_front();
            lane.settled_slot += 1;
            lane.last_landed = state.now;
            // A batch that another lane stored first may be folded by now, and is left alone.
            for durable in batches.iter().filter(|durable| outbox.remove(durable.batch.id)) {
                if durable.batch.id.writer != id {
                    tracing::trace!("stored another mount's batch first");
                }
                state.view.apply_durable(durable);
            }
            let stored = Stored { slot: lane.settled_slot, batches };
            if let Some(session) = &state.session {
                session.sender.send(&ToSteward::Stored(stored.clone()));
            }
            lane.unfolded.push_back(stored);
        }
        self.progress.notify_waiters();
        self.dispatch(state);
    }
}
