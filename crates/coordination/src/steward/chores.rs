//! When to fold and sweep, and how their results reach the head.
//!
//! One change to the index is on its way to the head at a time. A sweep works on the runs that
//! were there when it began, so folds carry on above it.

mod collection;
mod folding;
mod sweeping;

use tarn_format::{Garbage, WriterId};
use tarn_host::{Moment, Task};
use tarn_upkeep::{Revision, Survey, Swept, UpkeepError};

use self::collection::Collection;
use self::sweeping::Sweep;
use super::Steward;
use crate::message::{Mark, ToMount};
use crate::timing;

pub(super) struct Chores {
    folding: Option<Task>,
    sweep: Sweep,
    /// The runs that the sweep in progress is rewriting.
    frozen_runs: usize,
    staged: Option<Staged>,
    unfolded_since: Option<Moment>,
    checked_at: Moment,
    next_fold_at: Moment,
    next_sweep_at: Moment,
    collection: Option<Collection>,
    /// Mounts that have asked for a collection that has not begun.
    collectors: Vec<WriterId>,
    /// Whether a pass has failed since this was last cleared.
    pub(super) has_failed: bool,
}

pub(super) enum Finished {
    Fold { revision: Result<Revision, UpkeepError>, batches: usize, marks: Vec<Mark> },
    Survey(Result<Box<Survey>, UpkeepError>),
    Sweep(Result<Box<Swept>, UpkeepError>),
}

/// A change to the index that the head does not show yet.
struct Staged {
    revision: u64,
    batches: usize,
    marks: Vec<Mark>,
}

impl Chores {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            folding: None,
            sweep: Sweep::Idle,
            frozen_runs: 0,
            staged: None,
            unfolded_since: None,
            checked_at: Moment::default(),
            next_fold_at: now,
            next_sweep_at: now + timing::FIRST_SWEEP,
            collection: None,
            collectors: Vec::new(),
            has_failed: false,
        }
    }

    pub(super) fn put_off_folding(&mut self, until: Moment) {
        self.next_fold_at = until;
    }

    pub(super) fn collect_for(&mut self, writer: WriterId) {
        self.collectors.push(writer);
    }

    pub(super) fn is_collecting(&self) -> bool {
        self.collection.is_some() || !self.collectors.is_empty()
    }

    pub(super) fn is_working(&self) -> bool {
        self.folding.is_some() || !matches!(self.sweep, Sweep::Idle)
    }

    /// Whether a fold or a sweep may start from the committed index.
    pub(super) fn index_is_settled(&self) -> bool {
        self.folding.is_none() && self.staged.is_none()
    }
}

impl Steward {
    pub(super) fn advance_chores(&mut self) {
        self.finish_poll();
        self.dismiss_folded_members();
        if !self.chores.index_is_settled() {
            return;
        }
        match std::mem::replace(&mut self.chores.sweep, Sweep::Idle) {
            Sweep::Done(swept) => {
                self.chores.frozen_runs = 0;
                self.chores.next_sweep_at = self.now + timing::SWEEP_SPACING;
                return self.stage(swept.apply(&self.manifest), 0, Vec::new());
            }
            other => self.chores.sweep = other,
        }
        if self.advance_collection() || self.now - self.chores.checked_at < timing::MOMENT {
            return;
        }
        self.chores.checked_at = self.now;
        if !self.chores.is_working() && self.now >= self.chores.next_sweep_at && self.sweep_is_due()
        {
            self.start_sweep();
        }
        if self.now >= self.chores.next_fold_at && self.fold_is_due() {
            self.start_fold();
        }
    }

    pub(super) fn handle_chore(&mut self, finished: Finished) {
        match finished {
            Finished::Fold { revision, batches, marks } => {
                self.chores.folding = None;
                match revision {
                    Ok(revision) => self.stage(revision, batches, marks),
                    Err(error) => {
                        self.chores.next_fold_at = self.now + 2 * timing::RESPITE;
                        self.chores.unfolded_since = Some(Moment::default());
                        self.abandon("fold", &error);
                    }
                }
            }
            Finished::Survey(Ok(survey)) => {
                let condemned = survey.orphans().into_iter().collect();
                self.chores.sweep = Sweep::Polling { survey, condemned };
                let writers: Vec<_> = self.peers.keys().copied().collect();
                writers.into_iter().for_each(|writer| self.poll_for_orphans(writer));
            }
            Finished::Sweep(Ok(swept)) => self.chores.sweep = Sweep::Done(swept),
            Finished::Survey(Err(error)) | Finished::Sweep(Err(error)) => {
                self.chores.sweep = Sweep::Idle;
                self.chores.frozen_runs = 0;
                self.chores.next_sweep_at = self.now + timing::FIRST_SWEEP;
                self.abandon("sweep", &error);
            }
        }
    }

    fn abandon(&mut self, chore: &str, error: &UpkeepError) {
        tracing::error!("a {chore} failed: {error}");
        self.chores.has_failed = true;
        self.set_collection_back();
    }

    fn stage(
        &mut self,
        Revision { manifest, garbage: objects }: Revision,
        batches: usize,
        marks: Vec<Mark>,
    ) {
        let mut slots = Vec::new();
        for mark in &marks {
            let record = &mut self.peer(mark.writer).record;
            if mark.slot > record.folded_slot {
                slots.push((mark.writer, record.folded_slot + 1..mark.slot + 1));
            }
            (record.folded_slot, record.folded_sequence) = (mark.slot, mark.sequence);
        }
        self.manifest = manifest;
        // A mount that is leaving records this with its last swap.
        let revision =
            if self.retirement.is_some() { self.record_in_time() } else { self.record_promptly() };
        self.garbage.add(revision, Garbage { slots, objects });
        self.chores.staged = Some(Staged { revision, batches, marks });
    }

    /// Tells the mounts of a new index once the head names it.
    pub(super) fn publish_committed_index(&mut self) {
        let head = &self.committed.head;
        if let Some(Staged { batches, marks, .. }) =
            self.chores.staged.take_if(|staged| staged.revision <= head.revision)
        {
            self.index_revision = head.revision;
            self.setup.discard(self.ledger.take_folded(batches).into_iter());
            self.broadcast(&ToMount::Folded { manifest: head.manifest.clone(), marks });
        }
    }
}
