//! Sending a second copy of each change to this mount's [keeper](crate::keeper).
//!
//! The others may go on without a mount that stalls, but not without the changes that it has returned. So each is in the
//! keeper's socket before its call returns, and the call waits for the answer too, unless it is one of a [burst](super::bursts).

use std::time::Duration;

use tarn_format::BatchId;
use tarn_host::Moment;

use super::bursts::{Queue, Subject};
use super::call_context::{CallerId, Party};
use super::flights::Flight;
use super::outbox::OFFER_BYTES_MAX;
use super::reversal::Reversal;
use super::session::Copies;
use super::shared::Mount;
use super::state::State;
use crate::keeper::Keeper;
use crate::lease::{Lease, Mode};
use crate::message::{Keep, ToMount, ToSteward};
use crate::timing::{BURST_LEAD, MOMENT};

/// Why copies are being sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urge {
    /// No more than has to be. A call that is waiting, or a full window, still gets its answer.
    Routine,
    /// The same, and they may wait in the socket for those that follow.
    Group,
    /// The steward must have all of them now, however long they hold up the link.
    Offer,
}

impl Mount {
    /// Whether no other mount keeps this one's changes, so that a crash takes back those that are not stored.
    pub fn is_lone(&self) -> bool {
        matches!(self.shared.state.read().keeper(), Keeper::Needless)
    }
}

impl State {
    pub(super) fn keeper(&self) -> Keeper {
        match &self.session {
            Some(session) if session.hosts_steward => self.deputy.lock().clone(),
            Some(session) => Keeper::At {
                writer: self.roster.steward,
                link: session.sender.downgrade(),
                number: 0,
            },
            None => Keeper::Missing,
        }
    }

    /// Closes `batch`, whose one change was made under `leases`, and sends its copy. Returns it if its call must wait,
    /// as one with no `subject` always must.
    pub(super) fn copy_change(
        &mut self,
        batch: BatchId,
        subject: Option<Subject>,
        leases: Vec<Lease>,
        reversal: Option<Reversal>,
    ) -> Option<Flight> {
        self.close_open_batch();
        let is_answered = self.session.as_ref()?.copies.lag(self.now) < BURST_LEAD;
        let is_burst = subject.is_some_and(|subject| {
            self.bursts.count(self.now, subject)
                || self.bursts.is_crowded(self.now, Queue::of(&leases))
        });
        tracing::trace!(caller = ?CallerId::current(), is_burst, is_answered, "copying a change");
        // Nobody outside a run has heard of its changes. They count as unanswered from now, so a cut can lose no more.
        let urge = if Party::current().is_member() { Urge::Group } else { Urge::Routine };
        if is_burst && is_answered && self.send_copies(urge) {
            return None;
        }
        let writer = self.writer.as_mut()?;
        let flight = Flight {
            batch,
            ticket: writer.outbox.last_own_ticket,
            began: self.now,
            is_awaited: false,
            is_told: false,
        };
        if writer.outbox.closed().next_back().is_some_and(|last| last.bytes > OFFER_BYTES_MAX)
            && !Party::current().is_member()
        {
            // It is worth a PUT of its own, and a durable close must not wait for the two transfers in turn.
            writer.outbox.close_within(self.now, Duration::ZERO);
        }
        let written = leases.into_iter().filter(|lease| lease.mode == Mode::Exclusive);
        writer.in_flight.add(flight, written.map(|lease| lease.range).collect(), reversal);
        self.send_copies(Urge::Routine);
        Some(flight)
    }

    /// Whether the store may well be quicker than the keeper.
    pub(super) fn is_keeper_late(&self) -> bool {
        let is_late =
            |copies: &Copies| copies.asked > copies.kept && self.now - copies.asked_at >= MOMENT;
        matches!(self.keeper(), Keeper::Missing)
            || self.session.as_ref().is_some_and(|session| is_late(&session.copies))
    }

    /// Sends the keeper the closed batches that it lacks. Returns whether the last is now in the socket.
    pub(super) fn send_copies(&mut self, urge: Urge) -> bool {
        let Keeper::At { link, number, .. } = self.keeper() else { return false };
        let (Some(writer), Some(session), Some(link)) =
            (&self.writer, &mut self.session, link.upgrade())
        else {
            return false;
        };
        let (copies, last, mut batches) =
            (&mut session.copies, writer.outbox.last_own_ticket, Vec::new());
        if copies.number != number {
            *copies = Copies { number, ..Copies::default() };
        }
        for pending in writer.outbox.after(copies.sent).take_while(|it| it.ticket <= last) {
            // More would hold up the lease messages that queue behind it.
            if copies.unanswered_bytes >= OFFER_BYTES_MAX && urge != Urge::Offer {
                break;
            }
            copies.sent = pending.ticket;
            // The steward has all that is on offer. A deputy needs whatever this mount's own batches may depend on.
            if session.hosts_steward || !pending.offered {
                copies.unanswered.push_back((pending.ticket, self.now, pending.bytes));
                copies.unanswered_bytes += pending.bytes;
                batches.push(pending.loose.clone());
            }
        }
        let is_awaited = writer.in_flight.last_ticket().min(copies.sent) > copies.asked;
        // A burst asks only now and then, since each answer wakes both sides once more.
        let is_behind = copies.asked <= copies.kept
            && (copies.lag(self.now) >= BURST_LEAD / 4
                || copies.unanswered_bytes >= OFFER_BYTES_MAX / 4);
        let ends_group = copies.group_ends_at.is_some_and(|at| at <= self.now);
        let receipt = (is_awaited || is_behind || ends_group).then_some(copies.sent);
        if batches.is_empty() && receipt.is_none() {
            return false;
        }
        if let Some(ticket) = receipt {
            if copies.asked <= copies.kept {
                copies.asked_at = self.now;
            }
            copies.asked = ticket;
        }
        let is_grouped = urge == Urge::Group && receipt.is_none();
        copies.group_ends_at =
            is_grouped.then(|| copies.group_ends_at.unwrap_or(self.now + BURST_LEAD / 4));
        let keep = Keep { batches, receipt };
        let is_written = match (session.hosts_steward, is_grouped) {
            (true, true) => link.send_grouped(&ToMount::Keep(keep)),
            (true, false) => link.send_now(&ToMount::Keep(keep)),
            (false, true) => link.send_grouped(&ToSteward::Keep(keep)),
            (false, false) => link.send_now(&ToSteward::Keep(keep)),
        };
        let is_all_written = is_written && copies.sent == last;
        self.send_previews();
        is_all_written
    }

    pub(super) fn group_ends_at(&self) -> Option<Moment> {
        self.session.as_ref()?.copies.group_ends_at
    }

    /// Has a group of copies leave the socket, if it is time. Otherwise it returns when that will be.
    pub(super) fn end_group_if_due(&mut self) -> Option<Moment> {
        if self.group_ends_at()? <= self.now {
            tracing::debug!("ending a group of copies");
            self.send_copies(Urge::Routine);
            // Their keeper may have gone.
            self.session.as_mut()?.copies.group_ends_at = None;
        }
        self.group_ends_at()
    }

    pub(super) fn note_kept(&mut self, ticket: u64) {
        let Some(session) = &mut self.session else { return };
        let copies = &mut session.copies;
        (copies.kept, copies.asked_at) = (copies.kept.max(ticket), self.now);
        while let Some((_, _, bytes)) = copies.unanswered.pop_front_if(|it| it.0 <= ticket) {
            copies.unanswered_bytes -= bytes;
        }
        self.send_copies(Urge::Routine);
    }

    /// Sends a new keeper all that is not durable.
    pub(super) fn start_copying(&mut self) {
        self.close_open_batch();
        self.send_copies(Urge::Routine);
    }
}
