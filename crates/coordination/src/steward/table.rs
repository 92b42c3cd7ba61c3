//! The lease table: who holds which keys, and who is waiting. It does no I/O and has no clock.

mod arrivals;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rangemap::RangeMap;
use tarn_format::{Ino, Key, KeyRange, Part, Seat};
use tarn_host::Moment;

use self::arrivals::Arrivals;
use super::contention::Contention;
use super::seats::Seats;
use super::vacated::Vacated;
use crate::lease::{Claim, Lease, Mode, Surrender, Turn, intersection, overlap};
use crate::status::Leases;
use crate::timing;

/// How many stretches of the table a grant may grow across, each way. It bounds a grant's cost.
const GROWTH_STEPS_MAX: usize = 64;

/// A mount that holds this many names with one prefix is granted the rest of that prefix.
const PREFIX_NAMES_MIN: usize = 3;
/// No longer prefix is looked for, which bounds a grant's cost.
const PREFIX_BYTES_MAX: usize = 48;

/// After this many requests have jumped ahead of another, no more may.
const OVERTAKINGS_MAX: u32 = 32;

#[derive(Debug, Default)]
pub(super) struct LeaseTable {
    /// Keys that nobody holds have no entry.
    holders: RangeMap<Key, Holders>,
    /// The requests whose turn it is. They wait only for recalls.
    active: Vec<Request>,
    /// The requests whose turn has not come, in order of arrival.
    queued: Vec<Request>,
    arrivals: Arrivals,
    /// The seats of the silent mounts.
    silent: Seats,
    /// Whether any of the queued may have had its turn come.
    must_review: bool,
    grants: BTreeMap<Seat, GrantLog>,
    contention: Contention,
    /// For each suspended writer whose leases no other steward can have granted.
    pub(super) vacated: BTreeMap<Seat, Vacated>,
    tickets_issued: u64,
}

/// What the steward must now tell a mount.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Grant { seat: Seat, request: u64, leases: Vec<Lease> },
    Recall { seat: Seat, recall: u64, claims: Vec<Claim> },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Holders {
    seats: Seats,
    exclusive: bool,
}

#[derive(Debug)]
struct Request {
    seat: Seat,
    /// The mount's number for this request.
    id: u64,
    /// The steward's number for this request, which the recalls that it causes carry.
    ticket: u64,
    claims: Vec<Claim>,
    /// How many of the claims the mount made itself. The steward has added the rest in
    /// anticipation.
    asked: usize,
    /// The seats that have not yet answered a recall.
    recalled: Seats,
    /// How many later requests that conflict with it have been granted first.
    overtaken: u32,
    patience: Patience,
    arrived_at: Moment,
    recalls_again_at: Moment,
}

/// Whether a request's grant may be postponed (see [`LeaseTable::decide`]).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Patience {
    /// It writes, or has had a turn already, or may be holding up its mount's other calls.
    None,
    /// It has not been postponed yet.
    Whole,
    /// It has been, and is to be looked at again.
    Until(Moment),
    /// It has been, and since then no batch has become durable and no writer has asked for its keys.
    Postponed(Moment),
}

/// The grants that one mount may not have received yet. A release that it sent before it received
/// one of them must not undo that grant.
#[derive(Debug, Default)]
struct GrantLog {
    sent: u64,
    unsettled: VecDeque<(u64, Lease)>,
}

impl LeaseTable {
    /// Requests are served in the order of their arrival, except as their `turn` says.
    fn request(&mut self, now: Moment, seat: Seat, id: u64, claims: Vec<Claim>, turn: Turn) {
        for claim in claims.iter().filter(|claim| claim.mode == Mode::Exclusive) {
            if let Some(Part::Entry(_)) = claim.needed.start.part() {
                self.note_writer(now, seat, claim.needed.start.ino());
            }
        }
        self.tickets_issued += 1;
        let (ticket, asked) = (self.tickets_issued, claims.len());
        let patience = Patience::None;
        let mut request = Request {
            seat,
            id,
            ticket,
            claims,
            asked,
            recalled: Seats::default(),
            overtaken: 0,
            patience,
            arrived_at: now,
            recalls_again_at: now,
        };
        if request.writes() {
            for reader in &mut self.active {
                if matches!(reader.patience, Patience::Postponed(_))
                    && reader.conflicts_with(&request)
                {
                    reader.reconsider();
                }
            }
        } else if turn == Turn::First && !self.lacks_a_name(&request) {
            request.patience = Patience::Whole;
        }
        let is_in_the_way = |other: &Request| other.is_overdue() && other.conflicts_with(&request);
        let may_jump = || !self.active.iter().chain(&self.queued).any(is_in_the_way);
        match turn {
            Turn::Continuing if may_jump() => return self.active.insert(0, request),
            Turn::Again if may_jump() => self.queued.insert(0, request),
            _ => self.queued.push(request),
        }
        self.must_review = true;
    }

    /// Such a request may be a first lookup, during which its mount's kernel keeps the directory locked.
    fn lacks_a_name(&self, Request { seat, claims, .. }: &Request) -> bool {
        let is_held = |name| self.holders.get(name).is_some_and(|it| it.seats.has(*seat));
        claims.iter().filter_map(Claim::name).any(|name| !is_held(name))
    }

    /// `seat` is changing the names in `directory`.
    pub(super) fn note_writer(&mut self, now: Moment, seat: Seat, directory: Ino) {
        self.contention.note(now, seat, directory);
    }

    /// Adds to each request for a name a claim on the file that the name's newest `value` refers
    /// to. Otherwise the mount would learn of that file only with the grant, and would keep the
    /// name from every other mount while it asked for the file.
    pub(super) fn anticipate(&mut self, value: impl Fn(&Key) -> Option<Bytes>) {
        for Request { claims, asked, .. } in self.active.iter_mut().chain(&mut self.queued) {
            claims.truncate(*asked);
            for position in 0..*asked {
                let sequel = claims[position].sequel(&value);
                claims.extend(sequel);
            }
        }
    }

    /// Takes ranges back from a mount, except where they have been granted to it again since it
    /// decided to release them.
    pub(super) fn release(
        &mut self,
        seat: Seat,
        recall: Option<u64>,
        given: &[Surrender],
        grants_seen: u64,
    ) {
        for Surrender { range, keep_shared } in given {
            let mut left = RangeMap::new();
            left.insert(range.clone(), keep_shared.then_some(Mode::Shared));
            let log = self.grants.get(&seat).into_iter().flat_map(|log| &log.unsettled);
            let mut crossed: Vec<_> = log
                .filter(|(number, lease)| *number > grants_seen && overlap(&lease.range, range))
                .map(|(_, lease)| lease)
                .collect();
            crossed.sort_by_key(|lease| lease.mode);
            for lease in crossed {
                left.insert(intersection(&lease.range, range), Some(lease.mode));
            }
            for (range, mode) in left {
                self.update(&range, |holders| holders.lowered(seat, mode));
            }
        }
        if let Some(request) = self.active.iter_mut().find(|request| Some(request.ticket) == recall)
        {
            request.recalled = request.recalled.without(seat);
        }
    }

    pub(super) fn is_held_by(&self, seat: Seat, range: &KeyRange) -> bool {
        self.holders.gaps(range).next().is_none()
            && self.holders.overlapping(range).all(|(_, holders)| holders.seats.has(seat))
    }

    pub(super) fn exclusive_keys_of(&self, seat: Seat) -> Vec<KeyRange> {
        let held = self.holders.iter().filter(|(_, it)| it.exclusive && it.seats.has(seat));
        held.map(|(range, _)| range.clone()).collect()
    }

    pub(super) fn count(&self, seat: Seat) -> Leases {
        let held = self.holders.iter().filter(|(_, holders)| holders.seats.has(seat));
        let (exclusive, shared): (Vec<_>, Vec<_>) = held.partition(|(_, it)| it.exclusive);
        let awaited = self.active.iter().chain(&self.queued).filter(|it| it.seat == seat).count();
        let awaited = awaited + self.arrivals.count(seat);
        Leases { shared: shared.len(), exclusive: exclusive.len(), awaited }
    }

    /// Notes that no release from `seat` can cross its first `count` grants any more, so those need
    /// not be remembered.
    pub(super) fn settle_grants(&mut self, seat: Seat, count: u64) {
        if let Some(log) = self.grants.get_mut(&seat) {
            log.unsettled.retain(|(number, _)| *number > count);
        }
    }

    /// Forgets what `seat` is waiting for. What it holds stays.
    pub(super) fn cancel_requests(&mut self, seat: Seat) {
        self.active.retain(|request| request.seat != seat);
        self.queued.retain(|request| request.seat != seat);
        self.arrivals.cancel(seat);
        self.must_review = true;
    }

    /// Stops waiting for `seat` to answer. Whatever is still in the way will be recalled again.
    pub(super) fn forget_recalls(&mut self, seat: Seat) {
        self.active
            .iter_mut()
            .for_each(|request| request.recalled = request.recalled.without(seat));
    }

    /// Takes everything from `seat` but `leases`.
    pub(super) fn reset(&mut self, seat: Seat, leases: &[Lease]) {
        self.cancel_requests(seat);
        self.grants.remove(&seat);
        self.forget_recalls(seat);
        self.update(&Key::everything(), |holders| holders.lowered(seat, None));
        for Lease { range, mode } in leases {
            self.update(range, |holders| holders.raised(seat, *mode));
        }
    }

    /// Says which seats are not answering. Others may pass a request that waits for one of those, or a writer that waited
    /// for a dead reader would keep every other reader waiting too.
    pub(super) fn note_silent(&mut self, silent: impl Iterator<Item = Seat>) {
        let silent = silent.fold(Seats::default(), Seats::with);
        self.must_review |= std::mem::replace(&mut self.silent, silent) != silent;
    }

    /// Some batches have become durable, so the grants that were postponed may now be cheap.
    pub(super) fn note_durable(&mut self) {
        self.active.iter_mut().for_each(Request::reconsider);
    }

    /// Grants what can be granted, and recalls what stands in the way of the rest.
    ///
    /// A reader that no writer is waiting for is postponed, briefly, for as long as its grant
    /// `is_costly`. That function may also narrow what the claims want.
    pub(super) fn decide(
        &mut self,
        now: Moment,
        may_write: bool,
        mut is_costly: impl FnMut(Seat, &mut [Claim]) -> bool,
    ) -> Vec<Decision> {
        self.contention.expire(now);
        let mut decisions = Vec::new();
        loop {
            let mut position = 0;
            while let Some(request) = self.active.get(position) {
                let must_wait = !request.recalled.is_empty()
                    || (request.writes() && !may_write)
                    || matches!(request.patience, Patience::Postponed(until) if now < until);
                if must_wait
                    || self.recall_for(position, &mut decisions)
                    || self.postpone(now, position, &mut is_costly)
                {
                    position += 1;
                } else {
                    let mut request = self.active.remove(position);
                    if may_write {
                        self.expect_writes(&mut request);
                    }
                    for other in self.active.iter_mut().chain(&mut self.queued) {
                        let is_passed = other.ticket < request.ticket;
                        other.overtaken += u32::from(is_passed && other.conflicts_with(&request));
                    }
                    decisions.push(self.grant(request));
                    self.must_review = true;
                }
            }
            if !(self.must_review && self.promote(now, may_write)) {
                break;
            }
        }
        // Whoever has passed keeps its lease for one operation, and so is unlikely to take it to its own grave.
        // But a recall makes a lock's waiter ask again at once, so without a pause the two would spin.
        for position in 0..self.active.len() {
            let request = &self.active[position];
            if !(request.recalled & self.silent).is_empty()
                && now >= request.recalls_again_at
                && self.recall_for(position, &mut decisions)
            {
                self.active[position].recalls_again_at = now + timing::ROUND;
            }
        }
        decisions
    }

    /// Postpones the active request at `position`, which could be granted. False if it should be.
    fn postpone(
        &mut self,
        now: Moment,
        position: usize,
        is_costly: impl FnOnce(Seat, &mut [Claim]) -> bool,
    ) -> bool {
        let request = &mut self.active[position];
        let until = match request.patience {
            Patience::Whole => now + timing::POSTPONEMENT,
            Patience::Until(until) if now < until => until,
            _ => return false,
        };
        if !is_costly(request.seat, &mut request.claims) {
            return false;
        }
        let mut others = self.queued.iter().chain(&self.active);
        if others.any(|other| other.writes() && other.conflicts_with(&self.active[position])) {
            return false;
        }
        tracing::debug!("postponing a grant");
        self.active[position].patience = Patience::Postponed(until);
        true
    }

    /// Activates the queued requests whose turn has come. False if there are none.
    ///
    /// Writers take turns in order. All the readers of a key go together between two of them.
    fn promote(&mut self, now: Moment, may_write: bool) -> bool {
        let before = self.active.len();
        for request in std::mem::take(&mut self.queued) {
            let conflicts =
                |others: &[Request]| others.iter().any(|other| other.conflicts_with(&request));
            // Not for long, or mounts that kept passing it and then falling silent could starve it.
            let lets_pass = |it: &Request| {
                !(it.recalled & self.silent).is_empty() && now - it.arrived_at < timing::GRACE
            };
            let may_pass = || {
                self.active.iter().all(|it| lets_pass(it) || !it.conflicts_with(&request))
                    && request
                        .claims
                        .iter()
                        .all(|claim| self.blockers(request.seat, claim).is_empty())
            };
            let must_wait = (conflicts(&self.active) && !may_pass())
                || self.queued.iter().any(|it| it.is_overdue() && it.conflicts_with(&request))
                || (request.writes() && (!may_write || conflicts(&self.queued)));
            if must_wait { self.queued.push(request) } else { self.active.push(request) }
        }
        self.must_review = !may_write;
        self.active.len() > before
    }

    fn blockers(&self, seat: Seat, claim: &Claim) -> Seats {
        let stretches = self.holders.overlapping(&claim.needed);
        stretches.fold(Seats::default(), |seats, (_, holders)| {
            seats | holders.blocking(seat, claim.mode)
        })
    }

    /// Recalls whatever blocks the active request at `position`. False if nothing does.
    fn recall_for(&mut self, position: usize, decisions: &mut Vec<Decision>) -> bool {
        let Request { seat, claims, .. } = &self.active[position];
        let blocked = Vec::from_iter(claims.iter().map(|claim| self.blockers(*seat, claim)));
        let request = &mut self.active[position];
        let unasked =
            blocked.iter().fold(Seats::default(), |all, seats| all | *seats) & !request.recalled;
        request.recalled = request.recalled | unasked;
        for seat in unasked.iter() {
            let claims = request.claims.iter().zip(&blocked).filter(|(_, seats)| seats.has(seat));
            let claims = claims.map(|(claim, _)| claim.clone()).collect();
            decisions.push(Decision::Recall { seat, recall: request.ticket, claims });
        }
        !request.recalled.is_empty()
    }

    /// In a contended directory, a name that nobody else cares about is usually looked up in order
    /// to be made. Granting the right to write with it saves that second request.
    fn expect_writes(&self, request: &mut Request) {
        for claim in &mut request.claims {
            let is_sought = || {
                let mut others = self.active.iter().chain(&self.queued).flat_map(|it| &it.claims);
                others.any(|other| overlap(&other.needed, &claim.needed))
            };
            let is_free = |name| {
                let holders = self.holders.get(name).copied().unwrap_or_default();
                holders.blocking(request.seat, Mode::Exclusive).is_empty()
            };
            let is_likely = |name: &Key| self.contention.includes(name.ino());
            if claim.name().is_some_and(|name| is_likely(name) && is_free(name)) && !is_sought() {
                (claim.mode, claim.wanted) = (Mode::Exclusive, claim.needed.clone());
            }
        }
    }

    /// Mounts that write in one directory often begin their names differently: with a shard's number,
    /// a host or a process id. If `seat` holds several names that begin as the claimed one does, and
    /// no other mount holds any, this returns all the names that begin as those do. Names that
    /// are hashes seldom qualify, and then only for a sliver of the directory.
    fn own_prefix(&self, seat: Seat, claim: &Claim) -> Option<KeyRange> {
        let key = claim
            .name()
            .filter(|key| claim.mode == Mode::Exclusive && self.contention.includes(key.ino()))?;
        let Some(Part::Entry(name)) = key.part() else { return None };
        let prefixed = |length| names_beginning(key.ino(), &name[..length]);
        let is_own = |range: &KeyRange| {
            self.holders
                .overlapping(range)
                .all(|(_, holders)| holders.seats.without(seat).is_empty())
        };
        let mut ranges =
            (1..=name.len().min(PREFIX_BYTES_MAX)).map(prefixed).skip_while(|range| !is_own(range));
        let widest = ranges.next()?;
        let count = |range: &KeyRange| self.holders.overlapping(range).count();
        let held = Some(count(&widest)).filter(|held| *held >= PREFIX_NAMES_MIN)?;
        let narrowest = ranges.take_while(|range| count(range) == held).last().unwrap_or(widest);
        let others = self.active.iter().chain(&self.queued).filter(|request| request.seat != seat);
        let mut sought = others.flat_map(|request| &request.claims);
        (!sought.any(|other| overlap(&other.needed, &narrowest))).then_some(narrowest)
    }

    fn grant(&mut self, Request { seat, id, claims, .. }: Request) -> Decision {
        let lease = |claim| match self.own_prefix(seat, &claim) {
            Some(range) => {
                tracing::debug!("granting a prefix of names");
                Lease { range, mode: Mode::Exclusive }
            }
            None => self.grow(seat, claim),
        };
        let leases: Vec<_> = claims.into_iter().map(lease).collect();
        for lease in &leases {
            self.update(&lease.range, |holders| {
                assert!(
                    holders.blocking(seat, lease.mode).is_empty(),
                    "two mounts would hold one key"
                );
                holders.raised(seat, lease.mode)
            });
            self.vacated.values_mut().for_each(|vacated| vacated.note_grant(&lease.range));
        }
        let log = self.grants.entry(seat).or_default();
        log.sent += 1;
        log.unsettled.extend(leases.iter().map(|lease| (log.sent, lease.clone())));
        Decision::Grant { seat, request: id, leases }
    }

    /// As much of what is wanted as nobody else holds, waits for or contends over.
    fn grow(&self, seat: Seat, mut claim: Claim) -> Lease {
        if claim.wanted != claim.needed {
            self.contention.confine(&mut claim);
            self.vacated.values().for_each(|vacated| vacated.confine(&mut claim));
            let others =
                self.active.iter().chain(&self.queued).filter(|request| request.seat != seat);
            for other in others.flat_map(|request| &request.claims) {
                if other.mode.max(claim.mode) == Mode::Exclusive {
                    claim.stop_at(&other.needed);
                }
            }
            let mode = claim.mode;
            let ends_growth = |(step, (stretch, holders)): (usize, (&KeyRange, &Holders))| {
                (step == GROWTH_STEPS_MAX || !holders.blocking(seat, mode).is_empty())
                    .then(|| stretch.clone())
            };
            let below = claim.wanted.start.clone()..claim.needed.end.clone();
            let above = claim.needed.start.clone()..claim.wanted.end.clone();
            let below = self.holders.overlapping(&below).rev().enumerate().find_map(ends_growth);
            let above = self.holders.overlapping(&above).enumerate().find_map(ends_growth);
            // If the search ran out of steps inside the needed range, nothing is known of what lies
            // beyond it, so the grant does not grow on that side.
            if let Some(stretch) = below {
                claim.wanted.start = stretch.end.clamp(claim.wanted.start, claim.needed.start);
            }
            if let Some(stretch) = above {
                claim.wanted.end = stretch.start.clamp(claim.needed.end, claim.wanted.end);
            }
        }
        Lease { range: claim.wanted, mode: claim.mode }
    }

    fn update(&mut self, range: &KeyRange, change: impl Fn(Holders) -> Holders) {
        // A release may span thousands of stretches and change a few, so it copies no other's keys.
        let changed = |old| Some(change(old)).filter(|new| *new != old);
        let held = self.holders.overlapping(range).filter_map(|(stretch, holders)| {
            changed(*holders).map(|new| (intersection(stretch, range), new))
        });
        let free = (changed(Holders::default()).into_iter())
            .flat_map(|new| self.holders.gaps(range).map(move |gap| (gap, new)));
        let changed: Vec<_> = held.chain(free).collect();
        for (stretch, holders) in changed {
            match holders.seats.is_empty() {
                true => self.holders.remove(stretch),
                false => self.holders.insert(stretch, holders),
            }
        }
    }
}

impl Request {
    fn reconsider(&mut self) {
        if let Patience::Postponed(until) = self.patience {
            self.patience = Patience::Until(until);
        }
    }

    fn is_overdue(&self) -> bool {
        self.overtaken >= OVERTAKINGS_MAX
    }

    fn writes(&self) -> bool {
        self.claims.iter().any(|claim| claim.mode == Mode::Exclusive)
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        self.seat != other.seat
            && self
                .claims
                .iter()
                .any(|ours| other.claims.iter().any(|theirs| ours.conflicts_with(theirs)))
    }
}

impl Holders {
    /// The seats that must give way before `seat` can have `mode`.
    fn blocking(self, seat: Seat, mode: Mode) -> Seats {
        if self.exclusive || mode == Mode::Exclusive {
            self.seats.without(seat)
        } else {
            Seats::default()
        }
    }

    fn raised(self, seat: Seat, at_least: Mode) -> Self {
        Self {
            seats: self.seats.with(seat),
            exclusive: self.exclusive || at_least == Mode::Exclusive,
        }
    }

    fn lowered(self, seat: Seat, at_most: Option<Mode>) -> Self {
        match at_most {
            _ if !self.seats.has(seat) => self,
            Some(Mode::Exclusive) => self,
            Some(Mode::Shared) => Self { exclusive: false, ..self },
            None => Self { seats: self.seats.without(seat), exclusive: false },
        }
    }
}

/// The names in `directory` that begin with `prefix`.
fn names_beginning(directory: Ino, prefix: &[u8]) -> KeyRange {
    let name = |bytes: &[u8]| Key::new(directory, Part::Entry(bytes));
    let end = match prefix.iter().rposition(|byte| *byte < u8::MAX) {
        Some(last) => name(&[&prefix[..last], &[prefix[last] + 1]].concat()),
        None => Key::family(directory, Part::Entry(b"")).end,
    };
    name(prefix)..end
}

#[cfg(test)]
mod tests;
