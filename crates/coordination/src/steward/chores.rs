//! When to checkpoint and compact, and how their results reach the head.
//!
//! One change to the index is on its way to the head at a time. A compaction works on the runs that
//! were there when it began, so checkpoints carry on above it.

mod checkpointing;
mod collection;
mod compaction;
mod context;
mod dating;
mod garbage;
mod neglect;
mod requests;
mod thinning;
mod weighing;

use std::collections::BTreeSet;

use tarn_format::{BatchId, Garbage, Head, History, Manifest, Member, ObjectId, Place, Purge};
use tarn_host::Moment;
use tarn_upkeep::{Revision, Upkeep, UpkeepError, record};

use self::checkpointing::Checkpointing;
use self::collection::{Collections, Pass};
use self::compaction::{Compaction, must_spare_orphans};
pub(super) use self::context::Context;
use self::dating::Dating;
use self::garbage::{GarbageList, slots_except};
use self::neglect::Neglect;
use self::requests::Requests;
use self::thinning::Thinning;
use self::weighing::Weighing;
use super::job::{Action, Finished};
use super::ledger::Ledger;
use super::offers::Offers;
use super::peer::Standing;
use super::peers::Peers;
use super::renewal::Renewal;
use crate::election::Claim;
use crate::lane::slots_beyond_seal;
use crate::message::{ToMount, Watermark};
use crate::timing;

pub(super) struct Chores {
    /// The index that the next head will name.
    manifest: Manifest,
    /// The segments that it still depends on.
    pub(super) stranded: BTreeSet<ObjectId>,
    /// The committed head's index has been the same since this revision, or earlier.
    index_revision: u64,
    staged: Option<PendingRevision>,
    pub(super) dating: Dating,
    checked_at: Moment,
    checkpointing: Checkpointing,
    pub(super) compaction: Compaction,
    neglect: Option<Neglect>,
    pub(super) collections: Collections,
    pub(super) requests: Requests,
    pub(super) garbage: GarbageList,
    pub(super) thinning: Thinning,
    weighing: Weighing,
    /// Whether a pass has failed since this was last cleared.
    pub(super) has_failed: bool,
}

/// A change to the index that the head does not show yet.
struct PendingRevision {
    revision: u64,
    batches: usize,
    watermarks: Vec<Watermark>,
}

impl Chores {
    /// `head` is the one with which the steward took over.
    pub(super) fn new(now: Moment, head: &Head, claim: Claim) -> Self {
        Self {
            manifest: head.manifest.clone(),
            stranded: head.stranded.clone(),
            // Taking over changed nothing but the steward.
            index_revision: head.revision - 1,
            staged: None,
            dating: Dating::new(now),
            checked_at: Moment::default(),
            checkpointing: Checkpointing::new(now),
            compaction: Compaction::idle(now),
            neglect: Neglect::of(now, head, claim.succession),
            collections: Collections::default(),
            requests: Requests::default(),
            garbage: GarbageList::inherited(head, claim),
            thinning: Thinning::new(head),
            weighing: Weighing::default(),
            has_failed: false,
        }
    }

    pub(super) fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub(super) fn index_revision(&self) -> u64 {
        self.index_revision
    }

    pub(super) fn set_hint(&mut self, hint: Place, renewal: &mut Renewal) {
        if let Some(replaced) = self.manifest.hint.replace(hint) {
            let garbage = Garbage { slots: Vec::new(), objects: vec![replaced.object] };
            self.garbage.add(renewal.record_in_time(), garbage);
        }
    }

    /// Notes that a recovery has just put the `ledger`'s tail in order.
    pub(super) fn note_recovered(&mut self, ledger: &Ledger) {
        self.checkpointing.recovered = ledger.tail().len();
    }

    pub(super) fn put_off_checkpointing(&mut self, until: Moment) {
        self.checkpointing.not_before = until;
    }

    /// Has all that is durable now checkpointed as soon as can be.
    pub(super) fn hasten_checkpoint(&mut self) {
        self.checkpointing.is_wanted = true;
    }

    pub(super) fn is_working(&self) -> bool {
        self.checkpointing.is_running()
            || self.compaction.is_running()
            || self.thinning.is_running()
            || self.weighing.is_running()
    }

    /// Whether a compaction is wanted now, so that the dead should not be waited for.
    pub(super) fn is_urgent(&self) -> bool {
        self.collections.is_busy() || self.neglect.is_some()
    }

    /// Whether crash after crash has kept the volume from being compacted, and this session must do that first.
    pub(super) fn is_overdue(&self, now: Moment, peers: &Peers) -> bool {
        self.neglect.as_ref().is_some_and(|neglect| neglect.holds_writes(now, peers))
    }

    pub(super) fn holds_writes(&self, now: Moment, peers: &Peers) -> bool {
        now < self.garbage.holds_writes_until
            || (self.is_overdue(now, peers) && self.compaction_is_due(peers))
    }

    /// Whether a checkpoint or a compaction may start from the committed index.
    pub(super) fn index_is_settled(&self) -> bool {
        !self.checkpointing.is_running() && self.staged.is_none()
    }

    /// No compaction starts while it would have to spare every orphan, since it would leave the
    /// next one due at once.
    pub(super) fn compaction_is_due(&self, peers: &Peers) -> bool {
        let is_purging = self.thinning.history.purge == Some(Purge::Scrubbing);
        (is_purging || Upkeep::compaction_is_due(&self.manifest)) && !must_spare_orphans(peers)
    }

    /// The same for a volume that is being closed, which may be for good.
    pub(super) fn last_compaction_is_due(&self, peers: &Peers) -> bool {
        self.compaction_is_due(peers)
            || Upkeep::is_wasteful_fork(&self.manifest) && !must_spare_orphans(peers)
    }

    /// Whether all the batches of a writer whose lane has ended are in the index. This is false
    /// while a checkpoint is under way, since finishing that would set the writer's watermark back
    /// to what it was.
    pub(super) fn is_checkpointed_for_good(
        &self,
        member: &Member,
        ledger: &Ledger,
        offers: &Offers,
    ) -> bool {
        !self.checkpointing.is_running()
            && ledger.is_checkpointed(member)
            && !offers.has_any_of(member.writer)
    }

    pub(super) fn advance(&mut self, context: &mut Context) {
        let now = context.now;
        self.compaction.finish_asking(context);
        self.dismiss_checkpointed_members(context);
        self.thinning.start_if_due(&self.manifest, context.actions);
        self.advance_weighing(context);
        if self.dating.advance(&mut self.thinning.history, context) {
            record_soon(context);
        }
        if !self.index_is_settled() {
            return;
        }
        if let Some(compacted) = self.compaction.take_result(now) {
            self.neglect = None;
            self.thinning.is_wanted = true;
            self.garbage.retry_pinned(context.renewal.head().revision);
            return self.stage(compacted.apply(&self.manifest), 0, Vec::new(), context);
        }
        if self.checkpointing.has_parts_left() {
            let (manifest, frozen_runs) = (self.manifest.clone(), self.compaction.frozen_runs());
            return self.checkpointing.start_part(manifest, frozen_runs, context);
        }
        let compaction_is_due = self.compaction_is_due(context.peers);
        self.collections.begin();
        if !self.is_working() {
            match self.collections.advance(
                (&self.manifest, &self.thinning.history),
                &self.garbage,
                compaction_is_due,
                context,
            ) {
                Some(Pass::Checkpoint) => return self.start_checkpoint(context),
                Some(Pass::Compaction) => return self.start_compaction(context),
                None => {}
            }
        }
        let is_undated = self.thinning.history.time == History::UNDATED;
        let is_being_dated = is_undated && self.dating.is_pending();
        let wants_point = (self.requests.advance(context) || is_undated && self.dating.is_due(now))
            && !is_being_dated;
        let is_requested = self.checkpointing.is_still_wanted(context)
            || wants_point && !context.is_all_checkpointed()
            || self.dating.is_pausing();
        if wants_point && !is_requested && is_undated && self.dating.may_try_again(now) {
            self.dating.begin(context);
        }
        if !is_requested && now - self.checked_at < timing::MOMENT {
            return;
        }
        self.checked_at = now;
        // A steward that is leaving chooses its own moment, while it can still ask every mount.
        let has_rested = self.compaction.has_rested(now) || self.neglect.is_some();
        let may_compact = has_rested && context.retiring_since.is_none();
        if !self.is_working() && may_compact && compaction_is_due {
            self.start_compaction(context);
        }
        if now >= self.checkpointing.not_before
            && (is_requested || self.checkpointing.is_due(context))
            && (!wants_point || self.dating.prepare(context))
        {
            self.start_checkpoint(context);
        }
    }

    fn advance_weighing(&mut self, context: &mut Context) {
        if self.index_is_settled()
            && let Some(weighed) = self.weighing.result.take()
        {
            let was_due = Upkeep::arrears(&self.manifest, 0) > 0;
            weighed.apply(&mut self.manifest.totals);
            if !was_due && Upkeep::arrears(&self.manifest, 0) > 0 {
                // The compaction must start from a head that has dropped these writers, or it finds no leak.
                self.stage(Revision::keeping(self.manifest.clone()), 0, Vec::new(), context);
            } else {
                record_soon(context);
            }
        }
        if self.weighing.is_due() {
            let head = Head {
                manifest: self.manifest.clone(),
                history: Some(Box::new(self.thinning.history.clone())),
                garbage: self.garbage.all(),
                ..context.renewal.head().clone()
            };
            self.weighing.start(Box::new(head), context.actions);
        }
    }

    pub(super) fn start_checkpoint(&mut self, context: &mut Context) {
        self.dating.begin(context);
        self.checkpointing.start(self.manifest.clone(), self.compaction.frozen_runs(), context);
    }

    /// For a steward that does no other chore yet.
    pub(super) fn checkpoint_if_needed(&mut self, context: &mut Context) {
        let may_start = self.index_is_settled() && context.now >= self.checkpointing.not_before;
        if may_start && !context.is_all_checkpointed() {
            self.start_checkpoint(context);
        }
    }

    pub(super) fn start_compaction(&mut self, context: &mut Context) {
        self.compaction.start(context);
    }

    pub(super) fn finish(&mut self, finished: Finished, context: &mut Context) {
        match finished {
            // A compaction may delete a stranded segment, which must by then be no part of a lane.
            Finished::Checkpoint { revision: Ok(revision), watermarks, .. }
                if !revision.stranded.iter().all(|it| is_within(&watermarks, *it)) =>
            {
                self.checkpointing.failed(context.now);
                self.checkpointing.forgo_parts();
            }
            Finished::Checkpoint { revision: Ok(revision), batches, watermarks } => {
                self.checkpointing.succeeded();
                self.stage(*revision, batches, watermarks, context);
            }
            Finished::Checkpoint { revision: Err(error), .. } => {
                self.checkpointing.failed(context.now);
                if let UpkeepError::LostWithLog(segments) = &error {
                    self.checkpointing.stop_short_of(segments, context.ledger.tail());
                }
                self.abandon("checkpoint", &error, context.peers);
            }
            Finished::Survey(Ok(survey)) => self.compaction.surveyed(survey, context),
            Finished::Compaction(Ok(compacted)) => self.compaction.rewritten(compacted),
            Finished::Survey(Err(error)) | Finished::Compaction(Err(error)) => {
                (self.compaction, self.neglect) = (Compaction::idle(context.now), None);
                self.abandon("compaction", &error, context.peers);
            }
            Finished::Thinning(Ok(thinned)) => {
                let garbage =
                    Garbage { slots: Vec::new(), objects: self.thinning.succeeded(*thinned) };
                self.garbage.add(context.renewal.record_in_time(), garbage);
            }
            Finished::Thinning(Err(error)) => {
                self.thinning.failed();
                tracing::error!("a thinning of the history failed: {error}");
            }
            Finished::Look(look) => self.dating.note_look(look, context),
            Finished::Weighing(weighed) => {
                let complain =
                    |error: &_| tracing::warn!("cannot weigh what a crash left: {error}");
                self.weighing.end(weighed.inspect_err(complain).ok());
            }
        }
    }

    pub(super) fn finish_deletion(&mut self, spared: Option<Vec<ObjectId>>, context: &mut Context) {
        if spared.is_some() || context.renewal.head().steward.is_none() {
            return self.garbage.deleted(spared.unwrap_or_default(), context.peers);
        }
        let is_awaited = self.collections.set_back(context.peers);
        let pause = if is_awaited { timing::RESPITE } else { timing::LEASE };
        self.garbage.retry_at(context.now + pause);
    }

    fn abandon(&mut self, chore: &str, error: &UpkeepError, peers: &mut Peers) {
        tracing::error!("a {chore} failed: {error}");
        self.has_failed = true;
        self.collections.set_back(peers);
    }

    fn stage(
        &mut self,
        mut revision: Revision,
        batches: usize,
        watermarks: Vec<Watermark>,
        context: &mut Context,
    ) {
        let (replaced, is_new) = ((&self.manifest, &self.stranded), revision.changed.is_some());
        record(&mut self.thinning.history, context.renewal.head(), replaced, &mut revision);
        self.dating.note_staged(batches, is_new, &mut self.thinning.history);
        self.dating.advance(&mut self.thinning.history, context);
        let Revision { manifest, garbage, stranded, cleared, .. } = revision;
        let (mut slots, objects) = (Vec::new(), garbage.into_keys().collect());
        for watermark in &watermarks {
            let record = &mut context.peers[watermark.writer].record;
            let checkpointed = record.checkpointed_slot + 1..watermark.slot + 1;
            slots.extend(slots_except(watermark.writer, checkpointed, &stranded));
            (record.checkpointed_slot, record.checkpointed_sequence) =
                (watermark.slot, watermark.sequence);
        }
        self.manifest = manifest;
        self.stranded = &(&self.stranded - &cleared) | &stranded;
        let revision = record_soon(context);
        self.garbage.add(revision, Garbage { slots, objects });
        self.staged = Some(PendingRevision { revision, batches, watermarks });
        self.thinning.has_failed = false;
        self.thinning.start_if_due(&self.manifest, context.actions);
    }

    /// Tells the mounts of a new index once the head names it.
    pub(super) fn publish_committed_index(&mut self, context: &mut Context) {
        let head = context.renewal.head();
        if let Some(PendingRevision { batches, watermarks, .. }) =
            self.staged.take_if(|staged| staged.revision <= head.revision)
        {
            self.index_revision = head.revision;
            self.checkpointing.recovered = self.checkpointing.recovered.saturating_sub(batches);
            context.actions.push(Action::Discard(context.ledger.take_checkpointed(batches)));
            let manifest = head.manifest.clone();
            context.peers.broadcast(&ToMount::Checkpointed { manifest, watermarks });
        }
    }

    /// Forgets the writers that have ended, once their lanes are all checkpointed.
    fn dismiss_checkpointed_members(&mut self, context: &mut Context) {
        let Context { peers, ledger, offers, renewal, .. } = context;
        let done = peers.iter().filter(|peer| {
            peer.standing == Standing::Ended
                && self.is_checkpointed_for_good(&peer.record, ledger, offers)
        });
        for record in done.map(|peer| peer.record.clone()).collect::<Vec<_>>() {
            peers.remove(record.writer);
            self.garbage.forget_pinned(record.writer);
            ledger.dismiss(record.writer);
            offers.dismiss(record.writer, peers.iter_mut().map(|peer| &mut peer.dependencies));
            let revision = renewal.record_in_time();
            if let Some(end) = record.end.filter(|end| end.sealed) {
                peers.note_cutoff(BatchId {
                    writer: record.writer,
                    sequence: record.checkpointed_sequence,
                });
                // Its locks count until the head has dropped it.
                renewal.record_promptly();
                self.manifest.totals.sealed_lanes += 1;
                self.weighing.waiting.push(record.writer);
                let slots = vec![(record.writer, slots_beyond_seal(end.last_slot))];
                self.garbage.add(revision, Garbage { slots, objects: Vec::new() });
            }
        }
    }
}

fn is_within(watermarks: &[Watermark], segment: ObjectId) -> bool {
    let ObjectId::Segment { writer, slot } = segment else { return true };
    watermarks.iter().all(|it| it.writer != writer || slot <= it.slot)
}

/// A steward that is leaving records a change with its last swap, and so needs no extra one.
fn record_soon(context: &mut Context) -> u64 {
    match context.retiring_since {
        Some(_) => context.renewal.record_in_time(),
        None => context.renewal.record_promptly(),
    }
}
