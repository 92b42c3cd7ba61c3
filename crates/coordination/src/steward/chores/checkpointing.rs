//! When to checkpoint the lanes into the index, and how much of them.
//!
//! A long tail goes in *parts*, each of which reaches the head before the next begins. So a change of steward loses at
//! most one part's work, and writers get room as each ends.

use std::collections::BTreeSet;

use tarn_format::{DurableBatch, Manifest, ObjectId};
use tarn_host::Moment;

use super::context::Context;
use crate::steward::job::{Job, Running};
use crate::timing;

/// These bound what a mount must read after a crash, and what every mount keeps in memory.
const UNCHECKPOINTED_SLOTS_MAX: u64 = 160;
const UNCHECKPOINTED_BYTES_MAX: usize = 16 << 20;
/// A part ends with the segment in which its files' bytes reach this.
const PART_BYTES: usize = 2 * UNCHECKPOINTED_BYTES_MAX;

pub(super) struct Checkpointing {
    running: Option<Running>,
    uncheckpointed_since: Option<Moment>,
    /// Whether the next should not wait for its time.
    pub(super) is_wanted: bool,
    /// No checkpoint starts by itself before this.
    pub(super) not_before: Moment,
    /// How many of the tail's batches the next takes, if not a part's worth.
    limit: Option<usize>,
    /// How many batches are left for its later parts, of the tail with which the present checkpoint began.
    left: usize,
    /// How many of the tail's batches a recovery has put in order. That order is not one of time, so an index with only some is no moment.
    pub(super) recovered: usize,
}

impl Checkpointing {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            running: None,
            uncheckpointed_since: None,
            is_wanted: false,
            not_before: now,
            limit: None,
            left: 0,
            recovered: 0,
        }
    }

    pub(super) fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub(super) fn is_still_wanted(&mut self, context: &Context) -> bool {
        self.is_wanted = self.is_wanted && !context.is_all_checkpointed();
        self.is_wanted
    }

    pub(super) fn is_due(&mut self, context: &Context) -> bool {
        if context.is_all_checkpointed() {
            return false;
        }
        let since = *self.uncheckpointed_since.get_or_insert(context.now);
        context.now - since >= timing::CHECKPOINTING
            || context.peers.iter().any(|peer| {
                peer.holds_nothing()
                    && peer.record.end.is_some_and(|end| end.sealed)
                    && !context.ledger.is_checkpointed(&peer.record)
            })
            || context.uncheckpointed_slots() >= UNCHECKPOINTED_SLOTS_MAX
            || context.must_checkpoint_before_handover()
            || context.ledger.tail_weight() >= UNCHECKPOINTED_BYTES_MAX
    }

    /// Adds the ledger's tail to `manifest`, leaving alone the runs that a compaction has frozen.
    pub(super) fn start(&mut self, manifest: Manifest, frozen_runs: usize, context: &mut Context) {
        (self.uncheckpointed_since, self.is_wanted) = (None, false);
        self.left = context.ledger.tail().len();
        self.start_part(manifest, frozen_runs, context);
    }

    pub(super) fn has_parts_left(&self) -> bool {
        self.left > 0
    }

    /// The same for the next part of the checkpoint that has begun.
    pub(super) fn start_part(
        &mut self,
        manifest: Manifest,
        frozen_runs: usize,
        context: &mut Context,
    ) {
        let tail = context.ledger.tail();
        // If a fast log is lost, the index is all that is left, so it must be a moment.
        let least = if context.renewal.head().log.is_some() { self.recovered } else { 0 };
        let count = self.limit.unwrap_or_else(|| part_length(tail).max(least)).min(self.left);
        self.left = if self.limit.take().is_some() { 0 } else { self.left.saturating_sub(count) };
        tracing::debug!(count, left = self.left, "starting a checkpoint");
        self.running = Some(context.actions.start(Job::Checkpoint {
            manifest,
            tail: tail[..count].to_vec(),
            watermarks: context.ledger.watermarks_after(count),
            frozen_runs,
        }));
    }

    /// Has the next checkpoint end before the first batch whose bytes were in the `lost` segments. Any later one may depend on that.
    pub(super) fn stop_short_of(&mut self, lost: &BTreeSet<ObjectId>, tail: &[DurableBatch]) {
        let is_lost = |it: &DurableBatch| !it.batch.chunks.is_empty() && lost.contains(&it.segment);
        self.limit = tail.iter().position(is_lost).filter(|count| *count > 0);
    }

    /// Has the next checkpoint take the whole tail.
    pub(super) fn forgo_parts(&mut self) {
        self.limit = Some(usize::MAX);
    }

    pub(super) fn succeeded(&mut self) {
        self.running = None;
    }

    /// The next checkpoint is due as soon as the store has had a rest.
    pub(super) fn failed(&mut self, now: Moment) {
        (self.running, self.left) = (None, 0);
        self.not_before = now + 2 * timing::RESPITE;
        self.uncheckpointed_since = Some(Moment::default());
    }
}

/// How many of the `tail`'s batches make its first part.
fn part_length(tail: &[DurableBatch]) -> usize {
    let (mut count, mut bytes) = (0, 0);
    for segment in tail.chunk_by(|one, next| one.segment == next.segment) {
        if bytes >= PART_BYTES {
            break;
        }
        count += segment.len();
        bytes += segment.iter().map(|durable| durable.batch.chunk_bytes()).sum::<usize>();
    }
    count
}
