//! This mount's lane: several PUTs in flight, acknowledged strictly in order.

use std::collections::VecDeque;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tarn_estate::{Entry, Estate, Section};
use tarn_format::{DurableBatch, LooseBatch};
use tarn_host::{Moment, Task};

use super::pacing::{Pacing, Role};
use crate::lane::WINDOW;
use crate::message::Stored;
use crate::timing::TRIP;

/// A successor must read every slot that is not checkpointed before anybody is served. So once a lane
/// has four times as many as start a checkpoint, its commits share fewer segments until one has ended.
const LONG_LANE_SLOTS: usize = 640;

#[derive(Default)]
pub(super) struct OwnLane {
    /// The slots up to this one are in the store.
    settled_slot: u64,
    /// The PUTs for the slots after `settled_slot`, in order.
    in_flight: VecDeque<Flight>,
    pub(super) pacing: Pacing,
    /// Settled slots that are not known to be checkpointed, for the next steward.
    uncheckpointed: VecDeque<Stored>,
    /// The estate's entry for each of those.
    entries: VecDeque<Entry>,
}

/// What a segment is made from.
#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Contents {
    #[n(0)] pub(super) settled_slot: u64,
    #[n(1)] pub(super) batches: Vec<LooseBatch>,
}

struct Flight {
    _put: Task,
    contents: Arc<Contents>,
    entry: Entry,
    sent: Moment,
    commits: usize,
    /// The segment's batches, once its PUT has landed.
    batches: Option<Vec<DurableBatch>>,
}

impl OwnLane {
    /// A lane whose next segment goes in the slot after `settled_slot`.
    pub(super) fn after(settled_slot: u64) -> Self {
        Self { settled_slot, ..Self::default() }
    }

    /// Whether `slot` is awaited. A PUT can outlive the suspension that gave it up.
    pub(super) fn is_in_flight(&self, slot: u64) -> bool {
        (1..=self.in_flight.len() as u64).contains(&slot.saturating_sub(self.settled_slot))
    }

    /// When a segment of so many `commits` may leave; `None` while the window is full.
    pub(super) fn opens_at(&self, role: Role, commits: usize, tempo: u32) -> Option<Moment> {
        let paced = self.pacing.next_at(role, self.is_sending(), commits, tempo);
        let is_long = self.uncheckpointed.len() >= LONG_LANE_SLOTS * tempo as usize;
        let slowed = is_long.then(|| self.pacing.last_sent() + TRIP);
        self.has_room().then(|| paced.max(slowed.unwrap_or_default()))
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

    pub(super) fn uncheckpointed_after(&self, slot: u64) -> impl Iterator<Item = Stored> {
        self.uncheckpointed.iter().filter(move |stored| stored.slot > slot).cloned()
    }

    /// The slot that the next segment goes in.
    pub(super) fn next_slot(&self) -> u64 {
        self.settled_slot + self.in_flight.len() as u64 + 1
    }

    pub(super) fn send(
        &mut self,
        sent: Moment,
        commits: usize,
        (contents, entry): (Arc<Contents>, Entry),
        put: Task,
    ) {
        self.in_flight.push_back(Flight {
            _put: put,
            contents,
            entry,
            sent,
            commits,
            batches: None,
        });
    }

    /// Records the slots that `estate` lacks.
    pub(super) fn record(&mut self, estate: &Estate) {
        let settled = self.uncheckpointed.iter().zip(&mut self.entries).rev();
        for (stored, entry) in settled.take_while(|(_, entry)| !entry.is_kept()) {
            *entry = estate.hold(Section::Stored, stored.slot, || stored);
        }
        let flights = self.in_flight.iter_mut().zip(self.settled_slot + 1..);
        for (flight, slot) in flights.filter(|(flight, _)| !flight.entry.is_kept()) {
            flight.entry = estate.hold(Section::Segment, slot, || &*flight.contents);
        }
    }

    /// Takes in one of a predecessor's settled slots.
    pub(super) fn inherit(&mut self, stored: Stored, entry: Entry) {
        self.uncheckpointed.push_back(stored);
        self.entries.push_back(entry);
    }

    /// Notes that `slot` has landed, and returns the slots that are settled by that.
    pub(super) fn land(
        &mut self,
        now: Moment,
        slot: u64,
        batches: Vec<DurableBatch>,
    ) -> Vec<Stored> {
        let flight = &mut self.in_flight[(slot - self.settled_slot - 1) as usize];
        flight.batches = Some(batches);
        self.pacing.note_latency(now - flight.sent);
        let landed = self.in_flight.iter().take_while(|flight| flight.batches.is_some());
        self.pacing.note_overtaken(now, landed.count().saturating_sub(1));
        let mut settled = Vec::new();
        while let Some(Flight { commits, batches: Some(batches), .. }) =
            self.in_flight.pop_front_if(|it| it.batches.is_some())
        {
            self.settled_slot += 1;
            self.pacing.note_landed(now, commits);
            settled.push(Stored { slot: self.settled_slot, batches });
        }
        self.uncheckpointed.extend(settled.iter().cloned());
        self.entries.resize_with(self.uncheckpointed.len(), Entry::default);
        settled
    }

    /// Takes out the batches of the slots up to `slot`.
    pub(super) fn take_checkpointed(
        &mut self,
        slot: u64,
    ) -> impl Iterator<Item = DurableBatch> + use<> {
        let later = self
            .uncheckpointed
            .split_off(self.uncheckpointed.partition_point(|it| it.slot <= slot));
        self.entries.drain(..self.uncheckpointed.len());
        std::mem::replace(&mut self.uncheckpointed, later)
            .into_iter()
            .flat_map(|stored| stored.batches)
    }
}
