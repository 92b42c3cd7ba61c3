//! Appending to this mount's lane: several PUTs in flight, acknowledged strictly in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tarn_format::{DurableBatch, LooseBatch, ObjectId, WriterId, segment};
use tarn_host::{Moment, Task};
use tarn_store::Created;

use super::Shared;
use super::pacing::{Pacing, Role};
use super::state::{State, Writer};
use crate::lane::WINDOW;
use crate::message::{Stored, ToSteward};

#[derive(Default)]
pub(super) struct OwnLane {
    /// The slots up to this one are in the store.
    settled_slot: u64,
    /// The slots after it.
    in_flight: VecDeque<Flight>,
    pub(super) pacing: Pacing,
    /// Settled slots that are not known to be folded, for the next steward.
    unfolded: VecDeque<Stored>,
}

struct Flight {
    _put: Task,
    /// Set once it has landed.
    batches: Option<Vec<DurableBatch>>,
}

impl OwnLane {
    /// A lane whose next segment goes in the slot after `settled_slot`.
    pub(super) fn after(settled_slot: u64) -> Self {
        Self { settled_slot, ..Self::default() }
    }

    /// Whether `slot` is awaited. A PUT can outlive the suspension that gave it up.
    fn is_in_flight(&self, slot: u64) -> bool {
        (1..=self.in_flight.len() as u64).contains(&slot.saturating_sub(self.settled_slot))
    }

    /// When a segment of so many `batches` may leave; `None` while the window is full.
    pub(super) fn opens_at(&self, role: Role, batches: usize, tempo: u32) -> Option<Moment> {
        self.has_room().then(|| self.pacing.next_at(role, self.is_sending(), batches, tempo))
    }

    fn has_room(&self) -> bool {
        (self.in_flight.len() as u64) < WINDOW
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

    /// Takes out the batches of the slots up to `slot`.
    pub(super) fn take_folded(&mut self, slot: u64) -> impl Iterator<Item = DurableBatch> + use<> {
        let later = self.unfolded.split_off(self.unfolded.partition_point(|it| it.slot <= slot));
        std::mem::replace(&mut self.unfolded, later).into_iter().flat_map(|stored| stored.batches)
    }
}

impl Shared {
    pub(super) fn append_segment(
        self: &Arc<Self>,
        now: Moment,
        writer: &mut Writer,
        batches: Vec<LooseBatch>,
        role: Role,
    ) {
        let lane = &mut writer.lane;
        let copies = lane.pacing.send(now, role, lane.is_sending(), batches.len());
        let slot = lane.settled_slot + lane.in_flight.len() as u64 + 1;
        let put = self.clone().put_segment(writer.id, slot, lane.settled_slot, batches, copies);
        lane.in_flight
            .push_back(Flight { _put: Task::spawn(&self.setup.host, put), batches: None });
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
        if let Err(why) = segment::decode(self.reader.volume(), object, &body) {
            // In the lane it would stop every later mount from recovering the volume.
            let reason = format!("{object} could not be read back: {why}");
            return self.with_state(|state| self.lapse(state, &reason));
        }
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
                self.with_state(|state| {
                    if state.writer.as_ref().is_some_and(|it| it.lane.is_in_flight(slot)) {
                        self.suspend(state, writer);
                    }
                });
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
        let is_awaited = |writer: &&mut Writer| writer.id == id && writer.lane.is_in_flight(slot);
        let Some(Writer { lane, outbox, .. }) = state.writer.as_mut().filter(is_awaited) else {
            return;
        };
        lane.in_flight[(slot - lane.settled_slot - 1) as usize].batches = Some(batches);
        while let Some(batches) =
            lane.in_flight.front_mut().and_then(|flight| flight.batches.take())
        {
            lane.in_flight.pop_front();
            lane.settled_slot += 1;
            lane.pacing.note_landed(state.now, batches.len());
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
