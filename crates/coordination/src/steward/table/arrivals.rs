//! The requests that have yet to enter the table.
//!
//! The table compares each request with all the others, so a backlog of thousands would keep the steward from renewing the
//! head. They wait here instead, at no cost, and enter in slices (`journal/backlogs.md`).

use std::collections::VecDeque;

use tarn_format::Seat;
use tarn_host::Moment;

use super::{LeaseTable, Patience, Request};
use crate::lease::{Claim, Mode, Turn};
use crate::timing;

/// The most requests that are served at once. Those that are postponed, or held up for long, do not count.
const SLICE: usize = 128;

#[derive(Debug, Default)]
pub(super) struct Arrivals {
    /// These are apart, since readers go on while nobody may write.
    readers: VecDeque<Arrival>,
    writers: VecDeque<Arrival>,
    received: u64,
}

#[derive(Debug)]
struct Arrival {
    number: u64,
    seat: Seat,
    id: u64,
    claims: Vec<Claim>,
}

impl Arrivals {
    pub(super) fn count(&self, seat: Seat) -> usize {
        self.readers.iter().chain(&self.writers).filter(|it| it.seat == seat).count()
    }

    pub(super) fn cancel(&mut self, seat: Seat) {
        self.readers.retain(|it| it.seat != seat);
        self.writers.retain(|it| it.seat != seat);
    }

    fn has_any(&self, may_write: bool) -> bool {
        !self.readers.is_empty() || (may_write && !self.writers.is_empty())
    }

    fn take(&mut self, may_write: bool) -> Option<Arrival> {
        let is_first = |writer: &mut Arrival| {
            may_write && self.readers.front().is_none_or(|reader| writer.number < reader.number)
        };
        self.writers.pop_front_if(is_first).or_else(|| self.readers.pop_front())
    }
}

impl LeaseTable {
    /// Takes in a mount's request. One that has had a turn already may be holding others up, and enters at once.
    pub(in crate::steward) fn receive(
        &mut self,
        now: Moment,
        seat: Seat,
        id: u64,
        claims: Vec<Claim>,
        turn: Turn,
    ) {
        if turn != Turn::First {
            return self.request(now, seat, id, claims, turn);
        }
        let Arrivals { readers, writers, received } = &mut self.arrivals;
        *received += 1;
        let writes = claims.iter().any(|claim| claim.mode == Mode::Exclusive);
        if writes { writers } else { readers }.push_back(Arrival {
            number: *received,
            seat,
            id,
            claims,
        });
    }

    /// Lets the next slice enter.
    pub(in crate::steward) fn admit(&mut self, now: Moment, may_write: bool) {
        for _ in 0..self.room(now, may_write) {
            let Some(Arrival { seat, id, claims, .. }) = self.arrivals.take(may_write) else {
                break;
            };
            self.request(now, seat, id, claims, Turn::First);
        }
    }

    /// How many of the waiting requests could enter now, at most.
    pub(in crate::steward) fn room(&self, now: Moment, may_write: bool) -> usize {
        if !self.arrivals.has_any(may_write) {
            return 0;
        }
        let counts = |request: &&Request| {
            now - request.arrived_at < timing::MOMENT
                && matches!(request.patience, Patience::None | Patience::Whole)
        };
        SLICE.saturating_sub(self.active.iter().chain(&self.queued).filter(counts).count())
    }

    pub(in crate::steward) fn has_backlog(&self) -> bool {
        self.arrivals.readers.len() + self.arrivals.writers.len() > SLICE
    }
}
