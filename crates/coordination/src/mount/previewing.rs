//! Telling mounts that have inotify watches of batches before they are durable ([why](../../../../journal/prompt-events.md)).
//!
//! A *preview* is a batch without its bytes. Its maker sends it through the steward once its keeper has been sent a copy, so
//! it will be stored unless a second fault strikes. It enters no view, and nothing is answered from it but what to raise an
//! event for. A batch that is not previewed is heard of when it is durable.

use std::sync::Arc;

use bytes::Bytes;
use tarn_format::{Batch, BatchId, DurableBatch, Key};

use super::listeners::Fed;
use super::shared::Mount;
use super::state::State;
use crate::message::ToSteward;

impl Mount {
    /// What a preview has set the key of a `name` to, if that is later than all that this mount's view has of it.
    pub fn previewed(&self, name: &Key) -> Option<Option<Bytes>> {
        let state = self.shared.state.read();
        let last = state.session.as_ref()?.previews.last_to_change(name);
        let last = last.filter(|batch| !state.view.has_applied(batch.id))?;
        let (_, value) = last.changes_in(&name.alone()).next()?;
        Some(value.clone())
    }
}

impl State {
    /// Sends previews of this mount's batches, and of those that they follow, if any are wanted and none is withheld.
    pub(super) fn send_previews(&mut self) {
        let (Some(writer), Some(session)) = (&self.writer, &mut self.session) else { return };
        let Some(previewed) = session.previewed_ticket else { return };
        if writer.outbox.pending_mark().is_some() {
            return;
        }
        let copied = writer.outbox.after(previewed);
        let copied = Vec::from_iter(copied.take_while(|it| it.ticket <= session.copies.sent));
        if let Some(last) = copied.iter().rposition(|it| it.loose.batch.id.writer == writer.id) {
            session.previewed_ticket = Some(copied[last].ticket);
            let batches = copied[..=last].iter().map(|it| it.loose.batch.clone());
            session.sender.send(&ToSteward::Previews(batches.collect()));
        }
    }

    pub(super) fn take_previews(&mut self, batches: Vec<Arc<Batch>>) {
        let Some(session) = self.session.as_mut().filter(|it| !it.is_selective) else { return };
        for batch in session.previews.sequel(&self.published, batches) {
            self.taps.retain(|tap| !tap.is_early || tap.tell(Fed::now(&batch)));
            session.previews.add(batch);
        }
    }

    /// Gives the feeds batches that have become durable, but for those that a feed has had as previews.
    pub(super) fn feed_durable(&mut self, batches: &[DurableBatch]) {
        for DurableBatch { batch, .. } in batches {
            let Some(session) = self.session.as_mut().filter(|it| !it.is_selective) else { return };
            match session.previews.take(batch.id) {
                Some(preview) if preview != *batch => self.withdraw_previews(),
                Some(_) => {
                    self.taps.retain(|tap| tap.is_early || tap.tell(Fed::now(batch)));
                    continue;
                }
                None => {}
            }
            self.taps.retain(|tap| tap.tell(Fed::now(batch)));
        }
    }

    /// Call it with each new roster. The batches of a writer that is no longer at work may never be stored.
    pub(super) fn doubt_previews(&mut self) {
        let Some(session) = &self.session else { return };
        let is_at_work = |id: &BatchId| self.roster.members.iter().any(|it| it.0 == id.writer);
        if !session.previews.ids().all(is_at_work) {
            self.withdraw_previews();
        }
    }

    /// Ends the feeds that have had previews which may not be confirmed.
    pub(super) fn withdraw_previews(&mut self) {
        let previews = self.session.as_mut().map(|it| std::mem::take(&mut it.previews));
        if previews.is_some_and(|it| it.ids().next().is_some()) {
            tracing::debug!("withdrawing previews");
            self.taps.retain(|tap| !tap.is_early);
        }
    }
}
