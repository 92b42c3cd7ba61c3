//! Putting segments in this mount's lane.

use std::sync::Arc;

use tarn_estate::{Estate, Section};
use tarn_format::{DurableBatch, LooseBatch, ObjectId, WriterId, segment};
use tarn_host::{Moment, Task};
use tarn_store::Created;
use tokio::time::timeout;

use super::own_lane::Contents;
use super::shared::Shared;
use super::state::State;
use super::writer::Writer;
use crate::message::ToSteward;
use crate::timing::{HICCUP, RESPITE};

impl Shared {
    pub(super) fn append_segment(
        self: &Arc<Self>,
        (now, estate): (Moment, &Estate),
        writer: &mut Writer,
        batches: Vec<LooseBatch>,
        commits: usize,
        copies: u32,
    ) {
        let contents = Contents { settled_slot: writer.lane.settled_slot(), batches };
        self.send_segment((now, estate), writer, contents, (commits, copies));
    }

    pub(super) fn send_segment(
        self: &Arc<Self>,
        (now, estate): (Moment, &Estate),
        writer: &mut Writer,
        contents: Contents,
        (commits, copies): (usize, u32),
    ) {
        let (slot, contents) = (writer.lane.next_slot(), Arc::new(contents));
        let entry = estate.hold(Section::Segment, slot, || &*contents);
        let put = self.clone().put_segment(writer.id, slot, contents.clone(), copies);
        writer.lane.send(now, commits, (contents, entry), Task::spawn(&self.setup.host, put));
    }

    async fn put_segment(
        self: Arc<Self>,
        writer: WriterId,
        slot: u64,
        contents: Arc<Contents>,
        copies: u32,
    ) {
        let object = ObjectId::Segment { writer, slot };
        let (body, batches) = segment::encode(
            self.reader.framing(),
            object,
            contents.settled_slot,
            &contents.batches,
        );
        if let Err(why) = segment::decode(self.reader.framing(), object, &body) {
            // A segment that cannot be decoded must not reach the lane, where it would stop every
            // later mount from recovering the volume.
            let reason = format!("{object} could not be read back: {why}");
            return self.with_state(|state| self.lapse(state, &reason));
        }
        // A slot's bytes never change once sent, and nothing but a suspension or a lapse ends the trying.
        let (store, key) = (&self.setup.store, object.to_string());
        let created = loop {
            match store.create_racing(&key, body.clone(), copies).await {
                Ok(created) => break created,
                Err(error) => tracing::warn!("still trying to store {object}: {error}"),
            }
            tokio::time::sleep(RESPITE).await;
        };
        match created {
            Created::Won => {
                self.reader.remember(object, body);
                let mut batches = Some(batches);
                let mut land = |state: &mut State| {
                    batches.take().map(|batches| self.landed(state, writer, slot, batches))
                };
                let unless_paused = self.until(|state| {
                    let is_paused =
                        state.session.as_ref().is_some_and(|it| state.now < it.paused_until);
                    if is_paused { None } else { land(state) }
                });
                if timeout(HICCUP, unless_paused).await.is_err() {
                    self.with_state(land);
                }
            }
            Created::Taken(_) => {
                tracing::debug!("found a seal at {object}");
                self.with_state(|state| {
                    if state.writer.as_ref().is_some_and(|it| it.lane.is_in_flight(slot)) {
                        self.suspend(state, writer);
                    }
                });
            }
        }
    }

    fn landed(
        self: &Arc<Self>,
        state: &mut State,
        id: WriterId,
        slot: u64,
        batches: Vec<DurableBatch>,
    ) {
        let is_awaited = |writer: &&mut Writer| writer.id == id && writer.lane.is_in_flight(slot);
        let Some(Writer { lane, .. }) = state.writer.as_mut().filter(is_awaited) else {
            return;
        };
        let estate = state.estate.clone();
        let landing = estate.together();
        let settled = lane.land(state.now, slot, batches);
        lane.record(&estate);
        state.record_writer();
        drop(landing);
        let batches = settled.iter().flat_map(|stored| &stored.batches);
        let bytes = batches.map(|durable| durable.batch.chunk_bytes()).sum();
        let outbox = &mut state.writer.as_mut().expect("just seen").outbox;
        for stored in settled {
            // A batch that is no longer in the outbox was stored first by another lane. It may have
            // been checkpointed by now, so it is not applied again.
            for durable in stored.batches.iter().filter(|durable| outbox.remove(durable.batch.id)) {
                if durable.batch.id.writer != id {
                    tracing::trace!("stored another mount's batch first");
                }
                state.view.apply_durable(durable);
            }
            if let Some(session) = &state.session {
                session.sender.send(&ToSteward::Stored(stored));
            }
        }
        state.note_reported(bytes);
        self.progress.notify_waiters();
        self.dispatch(state);
    }
}
