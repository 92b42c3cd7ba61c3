//! Finding out whether an index shows the volume as it was at one moment. Only such an index is *dated*, and is a point.
//!
//! A commit is confirmed as soon as its own lane has it, so the steward may hear of a later one first. So as a checkpoint
//! begins, the steward asks every writer how far its lane has got, and looks in the store for one that does not answer. If
//! none is further than the steward knew, the tail had all that had been confirmed by then.
//!
//! On a busy volume some lane often is. So before it tries again, the steward has the writers put off confirming anything
//! until they have been asked. Only progress rests on that pause.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tarn_format::{History, Level, Millis, WriterId};
use tarn_host::Moment;

use super::context::Context;
use crate::message::ToMount;
use crate::steward::job::{Job, Look, Running};
use crate::steward::peer::{Demand, Peer, Standing};
use crate::timing::{CHECKPOINTING, EXCHANGE, TRIP};

pub(in crate::steward) struct Dating {
    questions: u64,
    check: Option<Check>,
    /// Those that have been asked to pause, and when.
    pause: Option<(Moment, BTreeSet<WriterId>)>,
    /// How many checks in a row have failed.
    failures: u32,
    retry_at: Moment,
    /// When a point is next worth a pause, and a checkpoint of its own.
    due_at: Moment,
}

/// Whether the tail was a moment when it `began`.
struct Check {
    began: Moment,
    time: Millis,
    /// How many of that tail's batches are not yet in the next head's index.
    batches_left: usize,
    /// The writers that have yet to be cleared, each with the last slot that was known and any look at the next.
    lanes: BTreeMap<WriterId, (u64, Option<Running>)>,
}

impl Dating {
    pub(super) fn new(now: Moment) -> Self {
        let due_at = now + CHECKPOINTING / 2;
        Self { questions: 0, check: None, pause: None, failures: 0, retry_at: now, due_at }
    }

    /// Begins to check the ledger's tail as it is now.
    pub(super) fn begin(&mut self, context: &mut Context) {
        self.ask(false, context);
        let writers = context.peers.iter().filter(|peer| may_confirm(peer));
        let lane = |writer| (writer, (context.ledger.watermark(writer).slot, None));
        let lanes = writers.map(|peer| lane(peer.record.writer)).collect();
        let (began, time, batches_left) = (context.now, context.clock, context.ledger.tail().len());
        (self.check, self.pause) = (Some(Check { began, time, batches_left, lanes }), None);
    }

    fn ask(&mut self, pauses: bool, context: &mut Context) {
        self.questions += 1;
        let question = ToMount::HowFar { question: self.questions, pauses };
        let writers = context.peers.iter_mut().filter(|peer| may_confirm(peer));
        writers.for_each(|peer| peer.send(&question));
    }

    /// Whether the index may yet be dated as it is.
    pub(super) fn is_pending(&self) -> bool {
        self.check.as_ref().is_some_and(|check| check.batches_left == 0)
    }

    pub(super) fn is_due(&self, now: Moment) -> bool {
        now >= self.due_at.max(self.retry_at)
    }

    pub(super) fn may_try_again(&self, now: Moment) -> bool {
        now >= self.retry_at
    }

    /// Has the writers pause if the last check has failed. Returns whether it is time to begin the next.
    pub(super) fn prepare(&mut self, context: &mut Context) -> bool {
        if self.failures > 0 && self.pause.is_none() {
            self.ask(true, context);
            let asked =
                context.peers.iter().filter(|it| may_confirm(it) && may_answer(it, context));
            self.pause = Some((context.now, asked.map(|it| it.record.writer).collect()));
        }
        let patience = self.backoff().min(EXCHANGE);
        self.pause.as_ref().is_none_or(|(at, left)| left.is_empty() || context.now - *at > patience)
    }

    pub(super) fn is_pausing(&self) -> bool {
        self.pause.is_some()
    }

    fn backoff(&self) -> Duration {
        (TRIP / 2 * (1 << self.failures.min(16))).min(CHECKPOINTING)
    }

    /// Takes in that `writer` had confirmed nothing beyond `slot` when it heard `question`.
    pub(in crate::steward) fn hear(&mut self, writer: WriterId, question: u64, slot: u64) {
        if question != self.questions {
            return;
        }
        if let Some((_, left)) = &mut self.pause {
            left.remove(&writer);
        } else if let Some((known, _)) = self.check.as_mut().and_then(|it| it.lanes.remove(&writer))
            && slot > known
        {
            self.fail(writer);
        }
    }

    /// Takes in whether the store had a segment in the slot after those that were known of `writer`, or could not say.
    pub(super) fn note_look(&mut self, look: Look, context: &mut Context) {
        let Look { writer, question, is_further } = look;
        let (check, now) =
            (self.check.as_mut().filter(|_| question == self.questions), context.now);
        let Some((known, _)) = check.and_then(|it| it.lanes.remove(&writer)) else { return };
        // A slot that has been reported since may have been deleted too.
        let is_reported =
            context.peers.get(writer).is_none() || context.ledger.watermark(writer).slot > known;
        if is_further == Some(true) && !is_reported {
            // There can be no point until it has reported that segment, or has been sealed.
            context.peers[writer].demand(Demand::SignOfLife, now);
        }
        if is_further != Some(false) || is_reported {
            self.fail(writer);
        }
    }

    fn fail(&mut self, writer: WriterId) {
        let Some(check) = self.check.take() else { return };
        tracing::debug!(%writer, "an index is no point, since a lane had got further");
        self.failures += 1;
        self.retry_at = check.began + self.backoff();
    }

    /// Notes that the next head's index has so many more `batches`. If that has made it a new point of `history`, it is undated.
    pub(super) fn note_staged(&mut self, batches: usize, is_new: bool, history: &mut History) {
        self.check.take_if(|check| check.batches_left < batches);
        self.check.iter_mut().for_each(|check| check.batches_left -= batches);
        if is_new {
            let time = std::mem::replace(&mut history.time, History::UNDATED);
            self.check.iter_mut().for_each(|check| check.time = time);
        }
    }

    /// Looks in the store for the writers that are late. Returns whether it has dated the index of `history`.
    pub(super) fn advance(&mut self, history: &mut History, context: &mut Context) -> bool {
        let Some(check) = &mut self.check else { return false };
        for (&writer, (slot, look)) in check.lanes.iter_mut().filter(|(_, it)| it.1.is_none()) {
            // A look would find the segments that a slow writer has only put off confirming.
            let is_late = context.now - check.began > EXCHANGE
                || !context.peers.get(writer).is_some_and(|peer| may_answer(peer, context));
            let job = Job::LookAtSlot { writer, slot: *slot + 1, question: self.questions };
            *look = is_late.then(|| context.actions.start(job));
        }
        let is_passed = |check: &mut Check| check.lanes.is_empty() && check.batches_left == 0;
        let Some(check) = self.check.take_if(is_passed) else { return false };
        (self.failures, self.due_at) = (0, check.began + CHECKPOINTING / 2);
        history.date(check.time)
    }
}

/// Whether it may have confirmed a commit that the steward has not heard of. Release 0.2.0 cannot be asked, and is left out.
fn may_confirm(peer: &Peer) -> bool {
    let is_known = peer.record.end.is_some() && peer.accounted_for && peer.last_slots.is_none();
    !is_known && !peer.record.is_read_only && peer.record.levels.contains(Level::THIRD)
}

fn may_answer(peer: &Peer, context: &Context) -> bool {
    peer.standing == Standing::Present && !peer.is_silent(context.now)
}
