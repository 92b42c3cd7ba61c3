//! The table of a writer's calls that are [in flight](super::in_flight).

use std::collections::BTreeMap;

use tarn_format::{BatchId, KeyRange};
use tarn_host::Moment;

use super::reversal::Reversal;
use crate::lease::overlap;

/// One writer's calls in flight, by the tickets of their batches.
#[derive(Default)]
pub(super) struct InFlight {
    calls: BTreeMap<u64, Call>,
    /// Rises whenever one ends.
    pub(super) ended: u64,
    /// Whether a transaction is waiting for the next to end.
    pub(super) is_awaited: bool,
    /// The calls up to this ticket may have stopped counting on the keeper, and wait as for the store.
    last_late: u64,
}

struct Call {
    sequence: u64,
    written: Vec<KeyRange>,
    /// Present for as long as no other mount can have acted on the change.
    reversal: Option<Reversal>,
}

/// What a call knows of its own change.
#[derive(Clone, Copy)]
pub(super) struct Flight {
    pub(super) batch: BatchId,
    pub(super) ticket: u64,
    pub(super) began: Moment,
    /// Whether its call must not fail while it is undecided.
    pub(super) is_awaited: bool,
    /// Whether a program in no run will act on it once it has returned.
    pub(super) is_told: bool,
}

impl InFlight {
    pub(super) fn add(
        &mut self,
        flight: Flight,
        written: Vec<KeyRange>,
        reversal: Option<Reversal>,
    ) {
        self.calls
            .insert(flight.ticket, Call { sequence: flight.batch.sequence, written, reversal });
    }

    /// Notes that another mount may now be given `range`.
    pub(super) fn note_shown(&mut self, range: &KeyRange) {
        for call in self.calls.values_mut() {
            call.reversal.take_if(|_| call.written.iter().any(|written| overlap(written, range)));
        }
    }

    pub(super) fn take_reversal(&mut self, ticket: u64) -> Option<Reversal> {
        self.calls.get_mut(&ticket)?.reversal.take()
    }

    /// Returns false if that call's change has been voided.
    pub(super) fn end(&mut self, ticket: u64) -> bool {
        let stands = self.calls.remove(&ticket).is_some();
        self.ended += u64::from(stands);
        stands
    }

    pub(super) fn last_ticket(&self) -> u64 {
        self.calls.last_key_value().map_or(0, |(ticket, _)| *ticket)
    }

    pub(super) fn note_late(&mut self) {
        self.last_late = self.last_late.max(self.last_ticket());
    }

    pub(super) fn has_late(&self) -> bool {
        self.calls.first_key_value().is_some_and(|(ticket, _)| *ticket <= self.last_late)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub(super) fn has_written(&self, range: &KeyRange) -> bool {
        self.calls.values().flat_map(|call| &call.written).any(|written| overlap(written, range))
    }

    /// Voids the changes in the batches after `sequence`.
    pub(super) fn void_after(&mut self, sequence: u64) {
        self.calls.retain(|_, call| call.sequence <= sequence);
        self.ended += 1;
    }
}
