//! What a mount gives up when it takes itself for sealed, and what it learns when it resumes.
//!
//! To run a voided call again is an ordinary write, under leases that are granted anew.

use super::{Mount, Stage};
use crate::Rule;
use crate::environment::Environment;
use crate::history::Batches;
use crate::store::{Object, Slot};

impl Mount {
    /// Its outbox stays as it is.
    pub(crate) fn suspend(&mut self, env: &Environment) {
        let flights = (self.slot_of(0)..).zip(&self.in_flight);
        let unlanded = flights.filter(|(_, flight)| !flight.has_landed);
        let drops_kept = env.obeys(Rule::SuspendedDeputyDropsItsCopies);
        *self = Self {
            stage: Stage::Suspended,
            epoch: self.epoch,
            stamp: self.stamp,
            sequence: self.sequence,
            outbox: self.outbox,
            kept: if drops_kept { Batches::default() } else { self.kept },
            late_puts: unlanded.map(|(slot, flight)| (slot, flight.batches)).collect(),
            settled: std::mem::take(&mut self.settled),
            ..Self::new(self.id, self.has_read_only_keys)
        };
    }

    pub(crate) fn land_late(&mut self, env: &mut Environment, put: usize) {
        let (slot, batches) = self.late_puts.remove(put);
        env.store.lanes[self.id].create(slot, Object::Segment(batches));
    }

    /// Its own batches that have returned, and are not known to be durable.
    pub(crate) fn promised(&self, env: &Environment) -> Batches {
        self.outbox & env.history.made_by(self.id) & env.history.returned
    }

    pub(crate) fn carried(&self, env: &Environment) -> Batches {
        self.outbox - env.history.made_by(self.id)
    }

    /// It goes by numbers alone, and uses those of its voided batches again.
    pub(super) fn resume(&mut self, env: &mut Environment, published: Batches, next_slot: Slot) {
        let history = &env.history;
        let last = history.watermark(self.id, published | self.promised(env));
        let own = self.outbox & history.made_by(self.id);
        let voided = own & history.matching(|batch| batch.sequence > last);
        env.history.disowned |= voided;
        env.history.returned |= own - voided;
        (self.outbox, self.sequence) = (own - voided, last);
        self.settled.resize(next_slot.into(), Batches::default());
        self.stage = Stage::Working;
    }
}
