//! Having a writer's part of a fast log moved to the main bucket, before its process ends.
//!
//! The log may have been lost without anybody knowing yet. That process's memory then has the only copy.

use tarn_format::Head;
use tokio::time::sleep;

use super::shared::{Mount, Shared};
use super::state::State;
use crate::Unavailable;
use crate::head::{self, Precedence};
use crate::message::{ToSteward, Watermark};
use crate::timing::{COMPLAINT, EXCHANGE};

impl Mount {
    /// Whether the fast log answers, if there is one.
    pub async fn is_log_up(&self) -> bool {
        self.shared.setup.store.check_log().await.is_ok()
    }

    /// Waits until nothing that this mount has changed or stored so far needs the fast log. Free if there is none.
    pub async fn clear_fast_log(&self) -> Result<(), Unavailable> {
        let shared = &self.shared;
        if !shared.writes_to_fast_log() || self.check_lease().is_err() {
            return Ok(());
        }
        self.store_changes().await?;
        let Some(stored) = shared.with_state(|state| state.stored_beyond_index()) else {
            return Ok(());
        };
        let _waiting = shared.waiting();
        let check = |state: &mut State| {
            let writer = state.writer.as_ref().filter(|writer| writer.id == stored.writer);
            if writer.is_none_or(|writer| writer.has_in_index(stored)) {
                return Some(());
            }
            state.ask_for_checkpoint();
            None
        };
        shared.wait(check).await
    }
}

impl Shared {
    /// Waits until the head shows that no lane which this mount has left without a goodbye needs the fast log.
    pub(super) async fn outlast_abandoned_lanes(&self) {
        let lanes = self.with_state(|state| state.abandoned_lanes.clone());
        let is_clear = |head: &Head| {
            lanes.iter().all(|(writer, last)| {
                head.member(*writer)
                    .is_none_or(|it| it.is_checkpointed() && it.checkpointed_sequence >= *last)
            })
        };
        while self.writes_to_fast_log() && !lanes.is_empty() && !self.setup.store.is_superseded() {
            match head::read(&self.setup, Precedence::Last, COMPLAINT).await {
                Ok((current, _)) if is_clear(&current.head) => break,
                _ => sleep(EXCHANGE).await,
            }
        }
    }

    pub(super) fn writes_to_fast_log(&self) -> bool {
        self.setup.may_store && self.setup.store.fast_log().is_some()
    }
}

impl State {
    /// How far this writer's batches and its lane are durable, unless the index holds all that.
    pub(super) fn stored_beyond_index(&self) -> Option<Watermark> {
        let writer = self.writer.as_ref()?;
        let (sequence, slot) = (writer.outbox.sequence_through(0), writer.lane.settled_slot());
        Some(Watermark { writer: writer.id, sequence, slot }).filter(|it| !writer.has_in_index(*it))
    }

    /// To be called before this mount gives up its id, unless a steward has let it go with all of it in the index.
    pub(super) fn abandon_lane(&mut self) {
        let lane = self.writer.as_ref().map(|it| (it.id, it.outbox.sequence_through(0)));
        self.abandoned_lanes.extend(lane);
    }

    /// Takes in a checkpoint's `watermarks`, which say nothing of the writers that came after it had begun.
    pub(super) fn forget_dismissed_lanes(&mut self, watermarks: &[Watermark]) {
        let listed = || watermarks.iter().map(|it| it.writer);
        self.abandoned_lanes.retain(|writer, _| {
            listed().any(|it| it == *writer) || listed().all(|it| it < *writer)
        });
    }

    pub(super) fn ask_for_checkpoint(&mut self) {
        if let Some(session) = &mut self.session
            && !std::mem::replace(&mut session.awaits_checkpoint, true)
        {
            session.sender.send(&ToSteward::Checkpoint);
        }
    }
}
