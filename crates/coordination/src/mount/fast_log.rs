//! Having a writer's part of a fast log moved to the main bucket, before its process ends.
//!
//! The log may have been lost without anybody knowing yet. That process's memory then has the only copy.

use super::shared::{Mount, Shared};
use super::state::State;
use crate::Unavailable;
use crate::message::{ToSteward, Watermark};

impl Mount {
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

    pub(super) fn ask_for_checkpoint(&mut self) {
        if let Some(session) = &mut self.session
            && !std::mem::replace(&mut session.awaits_checkpoint, true)
        {
            session.sender.send(&ToSteward::Checkpoint);
        }
    }
}
