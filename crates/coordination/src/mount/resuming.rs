//! Coming back from a suspension.
//!
//! A suspended mount keeps its outbox as it was. It tells the steward what it had returned or carried, and is let back
//! only if all of that has survived, or can still be stored as if it had been slow (`steward/resumption.rs`).

use std::collections::BTreeMap;

use tarn_format::{BatchId, Key, LooseBatch};
use tarn_host::Link;

use super::own_lane::OwnLane;
use super::writer::Writer;
use crate::message::{Resumption, Watermark, Welcome};

/// The same message brings this mount's own batches again, as offers.
const OUTBOX_BYTES_MAX: usize = Link::MESSAGE_BYTES_MAX / 4;

impl Writer {
    /// What to ask of a steward, and the batches to offer it.
    pub(super) fn ask_to_resume(&self) -> (Resumption, Vec<LooseBatch>) {
        let (mut carried, mut offers) = (BTreeMap::new(), Vec::new());
        for pending in self.outbox.closed() {
            let id @ BatchId { writer, sequence } = pending.loose.batch.id;
            if writer != self.id {
                carried.insert(writer, id);
            } else if sequence <= self.promised_by_suspension {
                offers.push(pending.loose.clone());
            }
        }
        let (slot, carried) = (self.lane.settled_slot(), carried.into_values().collect());
        let brought = self.outbox.closed().filter(|_| self.outbox.bytes() <= OUTBOX_BYTES_MAX);
        let mut outbox = Vec::from_iter(brought.map(|pending| pending.loose.clone()));
        while outbox.pop_if(|last| last.batch.id.writer == self.id).is_some() {}
        (Resumption { slot, carried, outbox }, offers)
    }

    /// Carries on from where the head says that this writer's lane stands.
    ///
    /// False if a batch is void, although its call has given up waiting since, and so can no longer run again.
    pub(super) fn resume(&mut self, welcome: &Welcome) -> bool {
        let watermark = welcome.watermarks.iter().find(|watermark| watermark.writer == self.id);
        let Watermark { sequence, slot, .. } =
            *watermark.expect("a writer is welcomed once it is listed");
        let last = sequence.max(self.promised_by_suspension);
        if self.outbox.promised > last {
            return false;
        }
        tracing::info!(
            writer = self.id.0,
            sequence = last,
            "resuming after the batches that survived"
        );
        self.outbox.resume_after(last);
        self.last_told = self.last_told.min(last);
        self.in_flight.void_after(last);
        self.in_flight.note_shown(&Key::everything());
        self.recorded_news.retain(|(sequence, _)| *sequence <= last);
        self.unannounced.retain(|(first, _)| *first <= last);
        (self.lane, self.is_suspended) = (OwnLane::after(slot), false);
        true
    }
}
